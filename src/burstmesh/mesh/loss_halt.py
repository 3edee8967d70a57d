"""Halts a peer whose log shows a diverged loss.

The diverged step counts as the run's last, so no later one commits unless an amendment lifts the
verdict. The peer exits only after the other members have had time to commit that step too, and
not while a member is catching up or approves such an amendment.
"""

import math
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from burstmesh.config.run import Amendments, RunConfig
from burstmesh.mesh.divergence import HALT_DELAY_S
from burstmesh.mesh.messages import Heartbeat
from burstmesh.runtime import Runtime
from burstmesh.storage.log import RecordLog
from burstmesh.training.loss_guard import LossDivergence, LossGuard

MEMBER_TIMEOUT_S = 20.0
CATCH_UP_TIMEOUT_S = 300.0
"""A reachable member that lags is awaited until it has made no progress for this long."""


class LossHalt:
    def __init__(self, runtime: Runtime, log: RecordLog, halt: Callable[[str], None]) -> None:
        self.verdict: LossDivergence | None = None
        self._runtime = runtime
        self._log = log
        self._guard = LossGuard(log.read_record)
        self._halt = halt
        self._deadline = math.inf
        self._progress: dict[str, tuple[tuple[int, int], float]] = {}
        """Each lagging member's highest (committed step, fetched items), and when that grew."""

    def judge_step(self, run: RunConfig, committed_step: int) -> None:
        self.verdict, self._deadline = self._guard.find_divergence(run, committed_step), math.inf

    def check_deadline(
        self,
        run: RunConfig,
        member_steps: list[int],
        approved_lists: Iterable[Amendments],
        peers: Mapping[str, Heartbeat],
    ) -> None:
        """`member_steps` holds each other member's committed step, or -1 if it is unreachable."""
        if not (verdict := self.verdict):
            return
        approved_runs = (replace(run, amendments=amendments) for amendments in approved_lists)
        is_lifted = any(not self._guard.find_divergence(r, verdict.step) for r in approved_runs)
        is_awaited = self._is_member_catching_up(peers, verdict.step)
        if is_lifted or is_awaited or max(member_steps, default=0) > verdict.step:
            self._deadline = math.inf
            return
        is_unanimous, now = all(s == verdict.step for s in member_steps), self._runtime.get_time()
        # A member's copy of a damaged record may change the verdict.
        is_repairable = member_steps and self._log.list_damaged_steps()
        delay_s = HALT_DELAY_S if is_unanimous and not is_repairable else MEMBER_TIMEOUT_S
        self._deadline = min(self._deadline, now + delay_s)
        if now >= self._deadline:
            self._halt(str(verdict))

    def _is_member_catching_up(self, peers: Mapping[str, Heartbeat], step: int) -> bool:
        now, is_catching_up = self._runtime.get_time(), False
        for name, heartbeat in peers.items():
            if heartbeat.committed_step < step <= heartbeat.last_step:
                progress = heartbeat.committed_step, heartbeat.fetch.fetched_item_count
                if name not in self._progress or self._progress[name][0] < progress:
                    self._progress[name] = progress, now
                is_catching_up |= now - self._progress[name][1] < CATCH_UP_TIMEOUT_S
        return is_catching_up
