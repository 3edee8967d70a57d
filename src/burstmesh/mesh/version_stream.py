"""Gives the pool each chunk of a weight version as soon as the evaluation has computed it.

The version's id covers every chunk, so the step opens without one. No sum leaves until the
evaluation has verified its inputs and the step has got its id.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.replication.evaluation import PendingVersion
from burstmesh.mesh.step import OpenSteps
from burstmesh.mesh.step_contribution import StepContribution
from burstmesh.training.partial import StepId
from burstmesh.training.versions import WeightVersion


class VersionStream:
    def __init__(self, context: MeshContext, steps: OpenSteps, contribution: Contribution) -> None:
        self._context, self._replica = context, context.replica
        self._steps, self._contribution = steps, contribution
        self._opened: tuple[StepContribution, PendingVersion] | None = None

    def open_step(self, number: int, selected: Sequence[StepId]) -> None:
        """Open step `number`, if its version is pending and fits in the pool beside `selected`."""
        contribution, pending = self._contribution, self._replica.pending_version
        if not pending or pending.step != number or len(selected) >= contribution.max_open_steps:
            return
        step = self._steps.get_step(number)
        if step.own_results or any(work.step is step for work in contribution.open_steps):
            return  # A repeated evaluation should give the version that the pool has had.
        for work in [work for work in contribution.open_steps if work.step_id not in selected]:
            contribution.close_step(work, is_cancelled=False)
        pool_step_id = self._replica.create_pool_step_id(number)
        self._opened = contribution.open_step(pool_step_id, None, pending.buffers[0]), pending
        pending.on_buffer = partial(contribution.publish_weights, pool_step_id)
        for chunk_index, buffer in enumerate(pending.buffers[1:], 1):
            pending.on_buffer(chunk_index, buffer)
        self._context.schedule_update()

    def assign_step_id(
        self,
        versions: Mapping[StepId, WeightVersion],
        add_version_check: Callable[[StepContribution, WeightVersion], None],
    ) -> None:
        """Set the step's id once `versions` has its version, or close it if that is discarded."""
        if not self._opened or self._opened[1] is self._replica.pending_version:
            return
        (work, pending), self._opened = self._opened, None
        if work not in self._contribution.open_steps:
            return
        for step_id, version in versions.items():
            if version is pending.version:
                add_version_check(work, version)
                work.set_step_id(step_id)
                self._contribution.resume_work()
                return
        self._contribution.close_step(work)
