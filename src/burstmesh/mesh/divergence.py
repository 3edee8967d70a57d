"""Tells a run that has diverged from a lab that miscomputes.

A pool reports a failure once different hosts of its own found a shard's gradient not finite. The
leader then gives those shards to another lab. Every peer relays the failures that it knows, and
halts once two labs have failed on the same shards of the committed state. One lab's failure, on
which two of its workers agree, suffices only if all other members only vote.
Peers may know different configurations of a member that is down, so they relay the verdict too.
A lab withdraws a failure once it would compute those shards again, as after a restart.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import combinations

from msgspec.structs import replace

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.messages import Failure, Heartbeat, ShardRange
from burstmesh.runtime import Runtime
from burstmesh.training.partial import StepId

HALT_DELAY_S = 1.0
"""A peer keeps running for this long, so that its heartbeats make the others halt too."""
CATCH_UP_TIMEOUT_S = 300.0
"""A reachable member that lags is awaited until it has made no progress for this long."""

logger = logging.getLogger(__name__)


def is_overlapping(first: ShardRange, second: ShardRange) -> bool:
    return first[0] < second[1] and second[0] < first[1]


class CatchUpTracker:
    """Tells a peer that is about to halt whether a member still fetches from it."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._progress: dict[str, tuple[tuple[int, int], float]] = {}
        """Each lagging member's highest (committed step, fetched items), and when that grew."""

    def is_member_catching_up(self, peers: Mapping[str, Heartbeat], step: int) -> bool:
        now, is_catching_up = self._runtime.get_time(), False
        for name, heartbeat in peers.items():
            if heartbeat.committed_step < step <= heartbeat.last_step:
                progress = heartbeat.committed_step, heartbeat.fetch.fetched_item_count
                if name not in self._progress or self._progress[name][0] < progress:
                    self._progress[name] = progress, now
                is_catching_up |= now - self._progress[name][1] < CATCH_UP_TIMEOUT_S
        return is_catching_up


class Divergence:
    def __init__(self, runtime: Runtime, consensus: Consensus, halt: Callable[[str], None]) -> None:
        self.verdict: tuple[Failure, ...] = ()
        """It outlasts the links, since members halt in turn."""
        self._runtime = runtime
        self._consensus = consensus
        self._halt = halt
        self._failures: dict[Failure, None] = {}
        self._withdrawn: dict[Failure, None] = {}
        self._catch_up = CatchUpTracker(runtime)
        self._step_id = StepId(0, b"")
        """That of the first step that is not committed."""
        self._confirmed_at = 0.0

    @property
    def failures(self) -> tuple[Failure, ...]:
        return tuple(self._failures)

    @property
    def withdrawn_failures(self) -> tuple[Failure, ...]:
        return tuple(self._withdrawn)

    def add_failures(self, failures: Iterable[Failure]) -> None:
        self._failures |= self._select_open(f for f in failures if f not in self._withdrawn)

    def withdraw_failures(self, failures: Iterable[Failure]) -> None:
        self._withdrawn |= self._select_open(failures)
        self._failures = {f: None for f in self._failures if f not in self._withdrawn}
        if not self._is_valid(self.verdict):
            self.verdict = ()

    def check_step(self, member_names: Collection[str], peers: Mapping[str, Heartbeat]) -> None:
        """Halt if the step after the committed one has diverged. `peers` includes this one."""
        self._record_vote_only_members(member_names, peers)
        now = self._runtime.get_time()
        if not self.verdict:
            verdicts = (h.faults.divergence_verdict for h in peers.values())
            relayed = next(filter(self._is_valid, verdicts), ())
            self.verdict, self._confirmed_at = relayed or self._find_verdict(member_names), now
        elif self._catch_up.is_member_catching_up(peers, self._step_id.step - 1):
            self._confirmed_at = now
        elif now - self._confirmed_at >= HALT_DELAY_S:
            reports = "; ".join(f"{failure.name}: {failure.message}" for failure in self.verdict)
            self._halt(f"the run has diverged. {reports}")

    def _select_open(self, failures: Iterable[Failure]) -> dict[Failure, None]:
        return {f: None for f in failures if f.step_id.step >= self._step_id.step}

    def _is_valid(self, verdict: tuple[Failure, ...]) -> bool:
        is_current = bool(verdict) and verdict[0].step_id == self._step_id
        return is_current and self._withdrawn.keys().isdisjoint(verdict)

    def _record_vote_only_members(
        self, member_names: Collection[str], peers: Mapping[str, Heartbeat]
    ) -> None:
        """The vote state keeps them, since a member may be down when this peer starts again."""
        state = self._consensus.state
        names = set(state.vote_only_members).intersection(member_names) - peers.keys()
        names |= {
            n for n, h in peers.items() if h.pool.is_vote_only and not h.pool.capacity.worker_count
        }
        self._consensus.state = replace(state, vote_only_members=tuple(sorted(names)))

    def _find_verdict(self, member_names: Collection[str]) -> tuple[Failure, ...]:
        failures = [
            f for f in self._failures if f.step_id == self._step_id and f.name in member_names
        ]
        computing = set(member_names).difference(
            self._consensus.state.vote_only_members, self._consensus.absent_names
        )
        lab_count = len(computing | {failure.name for failure in failures})
        agreements = (
            group
            for group in combinations(failures, 1 if lab_count == 1 else 2)
            if len({failure.name for failure in group}) == len(group)
            and is_overlapping(group[0].shards, group[-1].shards)
        )
        return next(agreements, ())

    def start_step(self, step_id: StepId) -> None:
        """Name the labs whose failures the commit of the previous step refutes."""
        for failure in self._failures:
            if failure.step_id == self._step_id and step_id.step > self._step_id.step:
                self._runtime.record_event("faulty_lab", failure.step_id.step, lab=failure.name)
                logger.warning(
                    "the hosts of %s are suspect: another lab computed shards %d to %d, for which "
                    "they reported: %s",
                    failure.name,
                    failure.shards[0],
                    failure.shards[1] - 1,
                    failure.message,
                )
        if step_id != self._step_id:
            self._step_id, self.verdict = step_id, ()
        self._failures = self._select_open(self._failures)
        self._withdrawn = self._select_open(self._withdrawn)
