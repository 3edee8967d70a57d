"""Takes the open steps from their weights, through plans and the all-reduce, to their commit."""

import itertools
import logging
from collections.abc import Collection
from functools import partial

from msgspec.structs import asdict, replace

from burstmesh.config.amendments import find_first_change, get_settings_id
from burstmesh.mesh.all_reduce import AllReduce, check_shard_range
from burstmesh.mesh.consensus.decision import StepDecision
from burstmesh.mesh.context import MAX_STEP, MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.mesh.faults import FaultMonitor
from burstmesh.mesh.gross_errors import GrossErrorGate
from burstmesh.mesh.member_tracker import MemberTracker
from burstmesh.mesh.messages import Failure, FinishedChunk, Heartbeat, Plan, PoolSum
from burstmesh.mesh.overlap import StepOverlap
from burstmesh.mesh.pipeline import get_min_committed_step
from burstmesh.mesh.planning.delivery import is_assignment_finished
from burstmesh.mesh.planning.planner import Planner
from burstmesh.mesh.planning.speed_meter import SpeedMeter
from burstmesh.mesh.repetitions import Repetitions
from burstmesh.mesh.replication.recomputation import Recomputation
from burstmesh.mesh.replication.replica import Publication
from burstmesh.mesh.replication.verified_state import CHANGED_CHUNK_FAULT
from burstmesh.mesh.step import MeshStep, OpenSteps
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.mesh.tokens.supply import TokenSupply
from burstmesh.runtime import Buffer
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.kernel_jobs import KernelJobs

logger = logging.getLogger(__name__)

RETRACTION_WARNING = (
    "step %d: retracting its sums, since %s; if the leader has already proposed the "
    "step, check it with `burstmesh verify --recompute`"
)


class StepDriver:
    def __init__(
        self,
        context: MeshContext,
        pool: WorkerPool,
        decisions: DecisionTracker,
        members: MemberTracker,
        faults: FaultMonitor,
    ) -> None:
        self._context, self._pool, self._decisions = context, pool, decisions
        self._members, self._faults = members, faults
        self._consensus, self._catch_up = context.consensus, context.catch_up
        self._runtime = runtime = context.runtime
        self._replica = replica = context.replica
        self._neighbors = neighbors = context.neighbors
        self._layout = replica.state.layout
        self._failure_ids = itertools.count(context.settings.nonce)
        self._all_reduce_jobs = KernelJobs(runtime, ["all_reduce-0", "all_reduce-1"])
        self._coding_jobs = KernelJobs(runtime, ["coding"])
        log, membership = context.store.log, context.membership

        self.run = replica.state.run
        """The replica's, once all work under other settings has been dropped."""
        self.steps = OpenSteps(replica.head.step, self._create_all_reduce)
        self.planner = Planner(runtime, self.run, self._layout, self.steps.get_plans)
        self.speed = SpeedMeter(context, self.steps.get_plans)

        self.tokens = TokenSupply(
            runtime, neighbors, replica, context.ports.corpus, lambda: membership.names
        )
        self.contribution = Contribution(
            runtime, neighbors, pool, self.tokens, self.steps, len(self._layout.gradient_chunks)
        )
        self.contribution.set_run(self.run, 1)
        self.contribution.on_progress = self._handle_pool_progress
        self.overlap = StepOverlap(context, self.steps, self.contribution)
        self.repetitions = Repetitions(
            context, pool, self.steps, self.contribution, self._is_in_window, self.decide_step
        )
        self.gate = GrossErrorGate(
            context,
            self.steps,
            lambda: self.contribution.get_capacity().worker_count,
            self.repetitions.handle_request,
            self.decide_step,
        )
        self.decision = StepDecision(
            runtime,
            log,
            replica,
            context.consensus,
            context.catch_up,
            lambda: self.last_step,
            decisions,
            membership,
            context.control,
        )
        self._recomputation = Recomputation(log, replica, membership, neighbors)

    @property
    def last_step(self) -> int:
        """A later step that is committed, or has a vote and so may be, shows an extension."""
        last_step = max(self._expected_last_step, self._catch_up.known_step, self.accepted_step)
        return min(self._context.settings.step_limit, last_step)

    @property
    def _expected_last_step(self) -> int:
        verdict = self._faults.loss_halt.verdict
        return verdict.step if verdict else self.run.last_step

    @property
    def accepted_step(self) -> int:
        """The latest step for which this peer or a reachable member holds a vote."""
        reachable, names = self._neighbors.reachable, self._consensus.members
        steps = (reachable[name].vote.accepted_step for name in names if name in reachable)
        return max(self._consensus.accepted_step, max(steps, default=0))

    @property
    def is_step_expected(self) -> bool:
        """Whether the next step is committed, or exists under the expected amendments."""
        return self._replica.step <= max(self._expected_last_step, self._catch_up.known_step)

    @property
    def is_finished(self) -> bool:
        return self._replica.head.step >= self.last_step

    def start_step(self) -> None:
        """Move every component to the step after the replica's committed one."""
        self._follow_run()
        self.gate.handle_commit()
        self.steps.close_steps(self._replica.head.step)
        self._catch_up.handle_commit()
        self.decision.start_step()
        self._faults.start_step(self.run)
        if self._replica.get_stored_versions():  # Its chunks may have arrived long ago.
            all_reduce = self.steps.get_all_reduce(self._replica.next_step_id)
            for gradient_index in all_reduce.digests:
                self._measure_chunk(all_reduce, gradient_index)
        self._follow_members()

    def decide_step(self) -> None:
        """Take the next step as far toward its commit as the present facts allow."""
        replica, catch_up = self._replica, self._catch_up
        self._follow_epochs()
        has_amendments = self._select_amendments()
        self.contribution.forward_sums()
        self.repetitions.send_requests()
        if replica.fault and not catch_up.download:
            replica.restore_state()
        elif not (self.is_finished or catch_up.continue_download() or replica.fault):
            is_due = has_amendments and self.is_step_expected
            if is_due:
                self._check_gradient()
                self.overlap.update_pool(self.last_step)
            if is_due and not (replica.fault or self._has_unsaved_announcements()):
                self.decision.advance_step(self.steps.get_step(replica.step))
        self._context.vote_writer.flush()
        self.speed.follow_optimizer_pass()

    def handle_tick(self) -> None:
        catch_up = self._catch_up
        record = self._consensus.chosen or catch_up.get_record()
        if not (self.is_finished or catch_up.download or record):
            catch_up.request_records()
        if self._recomputation.is_needed and self._replica.step not in self.steps.get_plans():
            self._update_pool_activity()
            self.adopt_plan(self._recomputation.create_plan())
        if not catch_up.download:
            self._replica.write_requested_snapshot()
        self.repetitions.expire_requests()
        self.tokens.update_transfers()
        self.decide_step()

    def handle_fault(self) -> None:
        """Drop all work, and retract the streams that the replica's fault has interrupted."""
        for work in self.contribution.open_steps:
            if work.streamed:
                self.retract_step(work.step, "this peer restores its state after a fault")
        self.contribution.cancel_work()
        for step in self.steps:
            step.discard_sums()

    def handle_log_repair(self) -> None:
        self._faults.loss_halt.judge_step(self.run, self._replica.head.step)
        if self._members.uncertain_step:
            self._follow_members()

    def handle_weights(self, publication: Publication, chunk_index: int, weights: Buffer) -> None:
        """Master weights follow the previous step's gradient, so they replace all open steps."""
        pool_step_id, contribution = publication.pool_step_id, self.contribution
        if chunk_index:
            contribution.publish_weights(pool_step_id, chunk_index, weights)
        elif self._is_step_in_window(pool_step_id.step):
            for work in list(contribution.open_steps):
                contribution.close_step(work, is_cancelled=False)
            contribution.open_step(pool_step_id, publication.step_id, weights)
            self._context.schedule_update()
        else:
            contribution.cancel_work()
            self._replica.discard_publication()

    def handle_weights_verified(self, pool_step_id: StepId, step_id: StepId) -> None:
        work = self.contribution.find_step(pool_step_id)
        if work and self._is_step_in_window(step_id.step):
            work.set_step_id(step_id)
            self.contribution.resume_work()

    def handle_chunk(self, sender: str, message: PoolSum | FinishedChunk, packed: Buffer) -> None:
        """A chunk of a new epoch may arrive before any heartbeat that announces it."""
        step_id = message.step_id
        if self._is_in_window(step_id) and message.epoch > self.steps.get_step(step_id.step).epoch:
            self.steps.get_step(step_id.step).request_epoch(message.epoch)
            self.decide_step()
        if self._is_in_window(step_id) and not self._replica.fault:
            self.steps.get_all_reduce(step_id).handle_message(sender, message, packed)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        self.steps.handle_heartbeat(sender, heartbeat)
        if any(step.is_retracted for step in self.steps):
            self.decide_step()

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        step = self.steps.find_step(step_id.step)
        if step and self.contribution.is_streamed(step_id, shards):
            self.retract_step(step, "this pool has failed after its first sums")
        self.withdraw_stale_failures()
        failures = self.contribution.handle_pool_failure(step_id, shards, message)
        self._faults.divergence.add_failures(
            replace(failure, failure_id=next(self._failure_ids)) for failure in failures
        )

    def withdraw_stale_failures(self) -> None:
        """A failure lasts exactly as long as this lab declines to compute its shards again."""

        def is_stale(failure: Failure) -> bool:
            step = self.steps.find_step(failure.step_id.step)
            results = step.own_results.get(failure.step_id) if step else None
            return not results or (failure.shards, False) not in results.abandoned

        divergence, name = self._faults.divergence, self._neighbors.name
        own = (failure for failure in divergence.failures if failure.name == name)
        divergence.withdraw_failures(list(filter(is_stale, own)))

    def repeat_failed_shards(self) -> None:
        """Call this after a fault of a machine, since its workers may have agreed on a failure."""
        failed = [r for step in self.steps for r in step.own_results.values() if r.abandoned]
        for results in failed:
            results.abandoned.clear()
        if failed:
            self.withdraw_stale_failures()
            self._runtime.call_later(0, self.contribution.follow_plans)
            self._runtime.call_later(0, self.decide_step)

    def adopt_plan(self, plan: Plan) -> None:
        known = self.steps.get_plans().get(plan.step)
        if not self._is_in_window(plan) or (known and known.version >= plan.version):
            return
        for assignment in plan.assignments:
            check_shard_range(self.run, plan.step, assignment.shards)
        name, speed = self._neighbors.name, self.speed.build_report()
        self._runtime.record_event(
            "plan",
            plan.step,
            shard_count=plan.count_shards(name),
            owned_chunk_count=len(plan.owners.get(name, ())),
            link_bytes_per_s=speed.uplink.bytes_per_s,
            downlink_bytes_per_s=speed.downlink.bytes_per_s,
            lan_bytes_per_s=speed.lan_bytes_per_s,
            **(asdict(speed.cpu) if speed.cpu else {}),
        )
        self.steps.get_step(plan.step).set_plan(plan)
        self.tokens.record_plan(plan)
        self.contribution.follow_plans()
        self._schedule_overlap()

    def retract_sums(self, numbers: Collection[int], reason: str) -> None:
        """Compute this lab's shards of the steps `numbers` again, unless they have committed."""
        for step in self.steps.list_steps(numbers):
            if step.has_own_sums:
                self.retract_step(step, reason)
            else:  # A new epoch would only repeat other labs' work.
                step.are_own_sums_retracted = True
                self._runtime.call_later(0, self.decide_step)

    def retract_step(self, step: MeshStep, reason: str) -> None:
        """A proposed record may already be chosen, so it keeps its gradient."""
        step.are_own_sums_retracted = True
        if not step.is_retracted:
            logger.warning(RETRACTION_WARNING, step.number, reason)
            step.request_retraction()
            self._runtime.call_later(0, self.decide_step)

    def _check_gradient(self) -> None:
        """Run the gate, and let the pool return to the next step if a repetition needs that.

        The gradient of a record has passed the gate of the leader that proposed it.
        """
        replica, step = self._replica, self.steps.get_step(self._replica.step)
        is_new = not self.decision.get_record() and self._context.store.log.head.step < step.number
        self.gate.check_gradient(can_propose=is_new and self._consensus.is_leader)
        has_moved_on = replica.published_step > step.number and not replica.state.versions
        if is_new and has_moved_on and step.has_required_repetition:
            self._restart_step(step)

    def _handle_pool_progress(self) -> None:
        """The others defer later sums until they hear of it, and a busy peer's ticks are rare."""
        if self._replica.get_stored_versions():
            self._context.schedule_heartbeat()
        self._schedule_overlap()

    def _schedule_overlap(self) -> None:
        if self._replica.get_stored_versions():
            self._runtime.call_later(0, self.decide_step)

    def _follow_members(self) -> None:
        self._members.advance_consensus()
        self._update_pool_activity()
        self._context.schedule_update()
        self.decide_step()

    def _update_pool_activity(self) -> None:
        is_computing = self._consensus.is_member or self._recomputation.is_needed
        self._pool.set_active(is_computing and not self.is_finished)

    def _select_amendments(self) -> bool:
        """Return whether the replica has the amendments that the next step needs."""
        record = self.decision.get_record()
        amendments = record.amendments if record else self._decisions.select_amendments()
        self._replica.expect_amendments(amendments)
        if self._follow_run():
            self.decision.start_step()
            self._faults.start_step(self.run)
            self._update_pool_activity()
            self._context.schedule_update()
        return self.run.amendments == amendments

    def _follow_run(self) -> bool:
        """Adopt the replica's amendments, and drop all work whose settings they change."""
        previous, self.run = self.run.amendments, self._replica.run
        if self.run.amendments == previous:
            return False
        first_step = find_first_change(previous, self.run.amendments) or MAX_STEP
        self._runtime.record_event("amendments", self._replica.step)
        self.planner.set_run(self.run, first_step)
        self.contribution.set_run(self.run, first_step)
        self.steps.discard_work(first_step)
        return True

    def _follow_epochs(self) -> None:
        """Start the next epoch of each retracted step, and drop the work that depends on it."""
        for step in self.steps:
            work = next((w for w in self.contribution.open_steps if w.step is step), None)
            if not step.is_retracted:
                is_discarded, step.are_own_sums_retracted = step.are_own_sums_retracted, False
                if is_discarded and work:
                    work.discard_buffered_sums()
                    self.contribution.resume_work()
                continue
            self._runtime.record_event("retraction", step.number)
            # The evaluation of a complete gradient may already be replacing the pool's weights.
            keeps_work = not (step.are_own_sums_retracted or step.is_complete)
            own_results = step.own_results
            step.start_next_epoch()
            self.planner.set_run(self.run, step.number)  # The assignments are timed afresh.
            if keeps_work and work:
                work.start_epoch()
                self.contribution.resume_work()
            elif keeps_work and own_results:
                for step_id, results in own_results.items():
                    self.contribution.resend_results(step, step_id, results)
            elif not self._replica.fault:  # A fault has dropped all work already.
                self._restart_step(step)
            self._context.schedule_heartbeat()

    def _restart_step(self, step: MeshStep) -> None:
        """Close `step` in the pool, and the steps whose weights come from its gradient."""
        replica, open_steps = self._replica, list(self.contribution.open_steps)
        is_open = any(work.step is step for work in open_steps)
        if step.number == replica.step or (is_open and step.number == replica.published_step):
            replica.discard_candidate()
        elif not is_open:
            return
        for work in open_steps:
            if work.step is step or work.step_id not in replica.get_stored_versions():
                self.contribution.close_step(work)

    def _create_all_reduce(self, step: MeshStep, step_id: StepId) -> AllReduce:
        return AllReduce(
            self._runtime,
            self.run,
            self._layout,
            self._neighbors,
            step_id,
            step.epoch,
            self._all_reduce_jobs,
            self._coding_jobs,
            self.speed.has_backlog,
            partial(self._is_collecting_sum, step.number - 1),
            self._add_chunk,
            partial(self._replica.report_fault, CHANGED_CHUNK_FAULT),
            partial(self.retract_step, step),
        )

    def _is_collecting_sum(self, number: int, name: str) -> bool:
        """Return whether step `number` waits for the pool of reachable member `name`.

        That pool's sum shares the member's interface, where later steps' sums would delay it.
        """
        step, heartbeat = self.steps.find_step(number), self._neighbors.reachable[name]
        if not (step and step.plan) or step.is_complete:
            return False
        awaited = (a for a in step.plan.assignments if a.name == name and not a.is_probe)
        return not all(is_assignment_finished(a, number, heartbeat) for a in awaited)

    def _add_chunk(self, all_reduce: AllReduce, gradient_index: int, packed: Buffer) -> None:
        step_id, digests = all_reduce.step_id, all_reduce.digests
        self._replica.add_chunk(step_id.step, digests[gradient_index], packed)
        if all_reduce.is_complete and (step := self.steps.find_step(step_id.step)):
            step.is_complete = True
        if is_next := step_id == self._replica.next_step_id:
            self._measure_chunk(all_reduce, gradient_index)
        if all_reduce.is_complete and (is_next or step_id in self._replica.get_stored_versions()):
            self._runtime.record_event("gradient_complete", step_id.step)
            self._runtime.call_later(0, self.decide_step)

    def _measure_chunk(self, all_reduce: AllReduce, gradient_index: int) -> None:
        if chunk := self._layout.gradient_chunks[gradient_index].chunk:
            indices, digests = self._layout.chunk_gradient_indices[chunk.index], all_reduce.digests
            if all(index in digests for index in indices):
                self._replica.measure_ahead(chunk, tuple(digests[index] for index in indices))

    def _has_unsaved_announcements(self) -> bool:
        """Whoever serves a change of members must still know whom the old members superseded.

        A peer that the change leaves alone must still know of any later change.
        """
        record, vote_writer = self.decision.get_record(), self._context.vote_writer
        return bool(record and record.members) and not vote_writer.are_announcements_saved

    def _is_in_window(self, work: StepId | Plan) -> bool:
        """Work under other settings has other shards, so it is dropped, and sent again later."""
        settings_id = get_settings_id(self.run.amendments, work.step)
        return self._is_step_in_window(work.step) and work.settings_id == settings_id

    def _is_step_in_window(self, step: int) -> bool:
        committed_step = self._replica.head.step
        return get_min_committed_step(self.run, step) <= committed_step < step <= self.last_step
