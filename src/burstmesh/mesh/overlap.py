"""Moves the pool among the open steps that have a stored weight version.

Once the pool has delivered its shards of a step, it computes the next one while the peers exchange,
evaluate and commit the first. It returns at once if an older step gets new shards, or is retracted.
"""

from burstmesh.mesh import pipeline
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.messages import PoolReport
from burstmesh.mesh.step import OpenSteps
from burstmesh.training.partial import StepId


class StepOverlap:
    def __init__(self, context: MeshContext, steps: OpenSteps, contribution: Contribution) -> None:
        self._replica, self._catch_up = context.replica, context.catch_up
        self._steps, self._contribution = steps, contribution

    def publish_version(self, last_step: int) -> None:
        """Give the pool the weights of the step, up to `last_step`, that it should compute now."""
        step_ids = [
            step_id
            for step_id in self._replica.get_stored_versions()
            if step_id.step <= last_step
            and (
                step_id.step > self._catch_up.known_step or self._steps.get_step(step_id.step).plan
            )
        ]
        publication = self._replica.publication
        pool_step = publication.pool_step_id.step if publication else 0
        loaded_steps = (s.step for s in step_ids if s in self._steps.get_step(s.step).own_results)
        latest_step = max([pool_step, *loaded_steps])
        if step_id := pipeline.select_pool_step(step_ids, latest_step, self._has_work):
            self._replica.publish_version(step_id)

    def order_transfers(self) -> None:
        """Links are FIFO, so a step's chunks leave only after this peer's of every earlier step."""
        is_deferred = False
        for step_id in self._replica.get_stored_versions():
            all_reduce = self._steps.get_all_reduce(step_id)
            all_reduce.set_deferred(is_deferred)
            is_deferred |= all_reduce.has_unfinished_own_chunks

    def build_report(self) -> PoolReport:
        """Return the fields on the pool's progress."""
        working_step = self._contribution.working_step
        computed = {working_step: tuple(self._contribution.computed)}
        for step_id in self._replica.get_stored_versions():
            if step := self._steps.find_step(step_id.step):
                if results := step.own_results.get(step_id):
                    computed[step.number] = tuple(results.computed)
                if step.number < working_step and not step.get_all_reduce(step_id).is_complete:
                    working_step = step.number
        later_steps = {step: shards for step, shards in computed.items() if step > working_step}
        return PoolReport(working_step, computed.get(working_step, ()), later_steps=later_steps)

    def _has_work(self, step_id: StepId) -> bool:
        step = self._steps.get_step(step_id.step)
        if step.get_all_reduce(step_id).is_complete:
            return False
        is_planned = step.plan and step.plan.assignments
        return not is_planned or self._contribution.has_work(step, step_id)
