"""Opens and closes the pool's steps, and gives it the stored weight versions.

The pool has the oldest steps in which it has work, as many as it can hold. So it computes the next
step while the peers exchange, evaluate and commit one. It returns at once if an older step gets new
shards or a required repetition, or is retracted.
"""

from collections.abc import Sequence
from functools import partial

from burstmesh.mesh import pipeline
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.messages import PoolReport
from burstmesh.mesh.step import OpenSteps
from burstmesh.mesh.step_contribution import StepContribution
from burstmesh.mesh.version_stream import VersionStream
from burstmesh.training.partial import StepId
from burstmesh.training.versions import WeightVersion


class StepOverlap:
    def __init__(self, context: MeshContext, steps: OpenSteps, contribution: Contribution) -> None:
        self._context, self._replica, self._catch_up = context, context.replica, context.catch_up
        self._steps, self._contribution = steps, contribution
        self._stream = VersionStream(context, steps, contribution)

    def update_pool(self, last_step: int) -> None:
        """Give the pool the steps with stored versions, up to `last_step`, that it should have."""
        versions = self._replica.get_stored_versions()
        self._stream.assign_step_id(versions, self._add_version_check)
        if not versions:
            return
        open_steps, get_step = self._contribution.open_steps, self._steps.get_step
        next_step_id = self._replica.next_step_id
        if next_step_id not in versions and get_step(next_step_id.step).has_required_repetition:
            return  # That step uses the master weights, which replace all open steps.
        step_ids = [
            s
            for s in versions
            if s.step <= last_step and (s.step > self._catch_up.known_step or get_step(s.step).plan)
        ]
        loaded_steps = [s.step for s in step_ids if s in get_step(s.step).own_results]
        loaded_steps += [self._replica.published_step, *(work.step.number for work in open_steps)]
        selected = pipeline.select_pool_steps(step_ids, max(loaded_steps), self._has_work)[
            : self._contribution.max_open_steps
        ]
        selected = [s for s in selected if self._has_same_model(s.step, selected[0].step)]
        if selected:
            self._close_other_steps(selected)
        for step_id in selected:
            is_open = any(work.step_id == step_id for work in open_steps)
            if not is_open and self._replica.verify_scalars():
                self._publish_version(step_id, versions[step_id])
        if step_ids and step_ids[-1].step < last_step:
            self._stream.open_step(step_ids[-1].step + 1, selected)

    def build_report(self) -> PoolReport:
        """Return the fields on the pool's progress."""
        computed = {w.step.number: tuple(w.results.computed) for w in self._contribution.open_steps}
        working_step = max(computed, default=0)
        for step_id in self._replica.get_stored_versions():
            if step := self._steps.find_step(step_id.step):
                if results := step.own_results.get(step_id):
                    computed[step.number] = tuple(results.computed)
                if step.number < working_step and not step.get_all_reduce(step_id).is_complete:
                    working_step = step.number
        later_steps = {step: shards for step, shards in computed.items() if step > working_step}
        return PoolReport(working_step, computed.get(working_step, ()), later_steps=later_steps)

    def _has_same_model(self, step: int, other_step: int) -> bool:
        """A pool's workers have one model, so all its open steps do."""
        get_settings = self._replica.run.get_settings
        return get_settings(step).model == get_settings(other_step).model

    def _has_work(self, step_id: StepId) -> bool:
        step = self._steps.get_step(step_id.step)
        if step.has_required_repetition:
            return True
        if step.get_all_reduce(step_id).is_complete:
            return False
        is_planned = step.plan and step.plan.assignments
        return not is_planned or self._contribution.has_work(step, step_id)

    def _close_other_steps(self, selected: Sequence[StepId]) -> None:
        """A later step stays if there is room, since its candidate state may be evaluated again."""
        contribution = self._contribution
        spare_count = contribution.max_open_steps - len(selected)
        for work in [work for work in contribution.open_steps if work.step_id not in selected]:
            is_later = work.step.number > selected[-1].step
            if (
                is_later
                and spare_count
                and self._has_same_model(work.step.number, selected[0].step)
            ):
                spare_count -= 1
                continue
            contribution.close_step(work, is_cancelled=work.step.number >= selected[0].step)

    def _publish_version(self, step_id: StepId, version: WeightVersion) -> None:
        replica, contribution = self._replica, self._contribution
        pool_step_id, chunks = (
            replica.create_pool_step_id(step_id.step),
            replica.state.layout.chunks,
        )
        if replica.published_step > step_id.step:
            contribution.cancel_work(replica.published_step)
        replica.discard_publication()
        work = contribution.open_step(pool_step_id, step_id, version.get_buffer(chunks[0]))
        for chunk in chunks[1:]:
            contribution.publish_weights(pool_step_id, chunk.index, version.get_buffer(chunk))
        self._context.schedule_update()
        self._add_version_check(work, version)

    def _add_version_check(self, work: StepContribution, version: WeightVersion) -> None:
        """`version` is checked after the pool has copied it, so no bit can flip in between.

        That has its own queue, since a pass over the state can take many seconds.
        """
        replica, contribution, pool_step_id = self._replica, self._contribution, work.pool_step_id
        step = pool_step_id.step

        def finish_check(is_intact: bool) -> None:
            if (checked := contribution.find_step(pool_step_id)) and is_intact:
                checked.verify_weights = None
                contribution.resume_work()
            elif checked:
                replica.report_fault(f"the weights of step {step} have changed in memory")

        submit = self._context.runtime.submit
        work.verify_weights = partial(submit, "versions", version.is_intact, finish_check)
