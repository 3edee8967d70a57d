"""Halts a peer whose log shows a diverged loss.

The diverged step counts as the run's last, so no later one commits unless an amendment lifts the
verdict. The peer exits only after the other members have had time to commit that step too, and
not while a member is catching up or approves such an amendment.
"""

import math
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from burstmesh.config.run import Amendments, RunConfig
from burstmesh.mesh.divergence import HALT_DELAY_S, CatchUpTracker
from burstmesh.mesh.messages import Heartbeat
from burstmesh.runtime import Runtime
from burstmesh.storage.log import RecordLog
from burstmesh.training.loss_guard import LossDivergence, LossGuard

MEMBER_TIMEOUT_S = 20.0


class LossHalt:
    def __init__(self, runtime: Runtime, log: RecordLog, halt: Callable[[str], None]) -> None:
        self.verdict: LossDivergence | None = None
        self._runtime = runtime
        self._log = log
        self._guard = LossGuard(log.read_record)
        self._halt = halt
        self._deadline = math.inf
        self._catch_up = CatchUpTracker(runtime)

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
        is_awaited = self._catch_up.is_member_catching_up(peers, verdict.step)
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
