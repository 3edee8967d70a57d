"""Tells a run that has diverged from a lab that miscomputes.

A pool reports a failure once different hosts of its own found a shard's gradient not finite. The
leader then gives those shards to another lab. Every peer relays the failures that it knows, and
halts once two labs have failed on the same shards of the committed state. One lab's failure, on
which two of its workers agree, suffices only if all other members are configured only to vote.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import combinations

from burstmesh.mesh.messages import Failure, Heartbeat, ShardRange
from burstmesh.runtime import Runtime
from burstmesh.training.partial import StepId

HALT_DELAY_S = 1.0
"""A peer keeps running for this long, so that its heartbeats make the others halt too."""

logger = logging.getLogger(__name__)


def is_overlapping(first: ShardRange, second: ShardRange) -> bool:
    return first[0] < second[1] and second[0] < first[1]


class Divergence:
    def __init__(self, runtime: Runtime, halt: Callable[[str], None]) -> None:
        self._runtime = runtime
        self._halt = halt
        self._failures: dict[Failure, None] = {}
        self._step_id = StepId(0, b"")
        """That of the first step that is not committed."""
        self._confirmed_at: float | None = None
        self._is_vote_only: dict[str, bool] = {}
        """By each member's latest heartbeat. It outlasts the link, since members halt in turn."""

    @property
    def failures(self) -> tuple[Failure, ...]:
        return tuple(self._failures)

    def add_failures(self, failures: Iterable[Failure]) -> None:
        self._failures |= {f: None for f in failures if f.step_id.step >= self._step_id.step}

    def check_step(self, member_names: Collection[str], peers: Mapping[str, Heartbeat]) -> None:
        """Halt if the step after the committed one has diverged. `peers` includes this one."""
        self._is_vote_only |= {
            name: h.is_vote_only and not h.capacity.worker_count for name, h in peers.items()
        }
        failures = [
            f for f in self._failures if f.step_id == self._step_id and f.name in member_names
        ]
        computing = {name for name in member_names if not self._is_vote_only.get(name)}
        lab_count = len(computing | {failure.name for failure in failures})
        agreements = (
            group
            for group in combinations(failures, 1 if lab_count == 1 else 2)
            if len({failure.name for failure in group}) == len(group)
            and is_overlapping(group[0].shards, group[-1].shards)
        )
        group, now = next(agreements, None), self._runtime.get_time()
        if group is None:
            self._confirmed_at = None
        elif self._confirmed_at is None:
            self._confirmed_at = now
        elif now - self._confirmed_at >= HALT_DELAY_S:
            reports = "; ".join(f"{failure.name}: {failure.message}" for failure in group)
            self._halt(f"the run has diverged. {reports}")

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
        self._step_id = step_id
        self._failures = {f: None for f in self._failures if f.step_id.step >= step_id.step}
