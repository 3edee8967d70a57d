"""Takes a peer's next step from its gradient to a proposal, a vote and the commit."""

import logging
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from burstmesh.errors import MiscomputationError
from burstmesh.mesh.consensus.control import ControlLog
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.replication.catch_up import CatchUp
from burstmesh.mesh.replication.recomputation import rebuild_record
from burstmesh.mesh.replication.replica import MAX_RESTORE_COUNT, Replica
from burstmesh.mesh.step import MeshStep
from burstmesh.runtime import Runtime
from burstmesh.storage.log import RecordLog
from burstmesh.storage.lone_member import LostStepError
from burstmesh.training.record import StepRecord, hash_record

FETCH_DELAY_S = 1.0
"""A record's missing chunks are fetched once the all-reduce has delivered none for this long."""
BACKLOG_FETCH_DELAY_S = 5.0
"""The same while an owner has data queued for this peer, and later steps keep the links full.

A needless reply then takes the bandwidth with which the peer would catch up.
"""
LOST_STEP_TIMEOUT_S = 60.0
"""A mesh that cannot recompute a logged step exits after this long, if no member holds the step."""

logger = logging.getLogger(__name__)


class StepDecision:
    """When two peers compute different records from one gradient, each computes it again.

    The faulty one is that whose two results differ, or whose result a majority contradicts. A lone
    member has nobody to disagree with, so it computes every record twice.
    """

    def __init__(
        self,
        runtime: Runtime,
        log: RecordLog,
        replica: Replica,
        consensus: Consensus,
        catch_up: CatchUp,
        get_last_step: Callable[[], int],
        decisions: DecisionTracker,
        membership: Membership,
        control: ControlLog,
    ) -> None:
        self.rejected_hash: bytes | None = None
        """The hash of a proposal for the next step that this peer has twice failed to reproduce."""
        self._runtime = runtime
        self._log = log
        self._replica = replica
        self._consensus = consensus
        self._catch_up = catch_up
        self._get_last_step = get_last_step
        self._decisions = decisions
        self._membership = membership
        self._control = control
        self._disputed: StepRecord | None = None
        """This peer's first result for a gradient that it has evaluated again."""
        self._restore_count = 0
        self.lost_step = 0
        """See `FaultReport.lost_step`."""
        self._lost_since: float | None = None
        """Since when every member has waited for the next step, which none holds or reproduces."""

    def handle_commit(self) -> None:
        self._restore_count, self._lost_since, self.lost_step = 0, None, 0

    def start_step(self) -> None:
        self.rejected_hash = self._disputed = None

    def get_record(self) -> StepRecord | None:
        """Return the record of the next step that this peer has to reproduce, if it knows one."""
        return self._get_chosen_record() or self._consensus.get_needed_record()

    @property
    def is_next_step_undecided(self) -> bool:
        """Whether no reachable member's log, nor a fork's parent, is known to have that step."""
        return not (
            self._log.head.step >= self._replica.step
            or self._catch_up.log_exchange.list_holders()
            or self._decisions.lacks_fork_step
        )

    def advance_step(self, step: MeshStep) -> None:
        """Do what the present facts allow for the replica's next step. Calls are idempotent.

        The replica must have the amendments of `get_record`.
        """
        consensus, replica = self._consensus, self._replica
        chosen = self._get_chosen_record()
        record = self.get_record()
        lag = self._catch_up.known_step - replica.head.step
        # With a delay, the others can commit the following step while its chunks are in transit.
        is_behind = lag > (2 if replica.state.versions and step.plan else 1)
        if is_behind:
            self._catch_up.prefetch_steps()

        all_reduce = step.get_all_reduce(replica.next_step_id)
        digests = all_reduce.get_gradient_digests()
        if digests is None:
            self._check_unplanned_step(is_planned=bool(step.plan or consensus.ballot))
        if record and replica.find_missing(record.step, record.gradient_hashes):
            # Missing chunks are usually in transit, unless this peer lags or finished others.
            idle_s = self._runtime.get_time() - all_reduce.progress_at
            is_late = idle_s > FETCH_DELAY_S or (chosen and not all_reduce.digests)
            if replica.state.versions and all_reduce.has_backlogged_owner():
                is_late = idle_s > BACKLOG_FETCH_DELAY_S
            if is_late or is_behind or digests:
                self._catch_up.request_gradient(record)
            if chosen and digests:
                self._refuse_lone_recomputation()
            if chosen:
                digests = None
        elif record:
            digests = replica.state.layout.convert_from_record_order(record.gradient_hashes)
            # The pool now moves on, so this peer can serve the step only from finished chunks.
            for index in all_reduce.list_unfinished():
                packed = replica.get_chunk(replica.step, digests[index]) or b""
                all_reduce.add_finished(index, digests[index], packed)
        if digests is None:
            if lag <= 0 or step.plan:
                replica.publish_weights()
            return

        if record is None and step.has_required_repetition and not replica.state.versions:
            replica.publish_weights()  # An evaluation would replace the pool's weights.
            return
        needs_weights = lag <= 1 and replica.step < self._get_last_step()
        computed = replica.evaluate_gradient(digests, needs_weights)
        if computed is None:
            return
        if self._is_disputed(computed) and computed != self._disputed:
            replica.report_fault(f"two evaluations of step {computed.step} differ")
            return
        if len(consensus.members) == 1 and not (chosen or self._is_disputed(computed)):
            self._dispute_result(computed)
            return
        if record is None and (self._log.head.step >= replica.step or not consensus.is_member):
            self._complete_record(computed)
        elif record is None and consensus.is_leader:
            if not all_reduce.has_passed_gate or step.is_retracted:
                return
            if self._decisions.is_awaiting_approval or self._decisions.is_fork_undecided:
                return
            if not (self.is_next_step_undecided and self._control.allows_new_step):
                return
            entries = self._log.get_control_entries(replica.head.step)
            members = self._decisions.find_approved_members()
            record = replace(computed, members=members, control_entries=entries)
            if record.parent_id != consensus.state.head:  # The core has yet to learn of an entry.
                return
            if self._decisions.state.position != record.parent_id.position:
                return
            consensus.propose(record)
            self._runtime.record_event("new_proposal", record.step)
        elif record and record is consensus.inherited and _has_same_gradient(record, computed):
            record = _copy_agreed_fields(record, computed)
            consensus.propose(record)
        if record and _has_same_gradient(record, computed):
            self._confirm_record(record, computed, is_chosen=record is chosen)

    def check_rejections(self, peers: Mapping[str, Heartbeat]) -> None:
        """React to the rejections of this leader's proposal by `peers`, which include this one."""
        proposal = self._consensus.proposal
        record = proposal.record if proposal else None
        if not (
            isinstance(record, StepRecord) and any(h.vote.rejected_hash for h in peers.values())
        ):
            return
        record_hash = hash_record(record)
        names = [name for name, h in peers.items() if h.vote.rejected_hash == record_hash]
        voter_count = sum(h.is_ready for name, h in peers.items() if name not in names)
        if names and voter_count < get_majority(len(self._consensus.members)):
            detail = f"{', '.join(names)} rejected its checksum of step {record.step}"
            self._replica.report_fault(detail)
        elif names and not self._is_disputed(record):
            self._dispute_result(replace(record, members=None, control_entries=()))

    def _get_chosen_record(self) -> StepRecord | None:
        chosen = self._consensus.chosen
        return chosen if isinstance(chosen, StepRecord) else self._catch_up.get_record()

    def _check_unplanned_step(self, is_planned: bool) -> None:
        """Raise LostStepError once no member has held or computed the next, logged step for long.

        A leader may be waiting for workers. None is elected if a member that the recovery needs has
        pinned later members.
        """
        is_lone = len(self._membership.pinned_members) == 1
        if is_planned or is_lone or not self._catch_up.is_step_unavailable:
            self._lost_since, self.lost_step = None, 0
        elif self._poll_lost_step():
            step = self._replica.step
            raise LostStepError(f"step {step} is logged, but no leader computes it", step - 1)

    def _complete_record(self, computed: StepRecord) -> None:
        """Use `computed` as the next step's record if this peer has only that record's hash.

        No member may have the complete one, as after a whole mesh has been restored.
        """
        amendment_lists = self._decisions.list_possible_lists()
        approvals = self._decisions.own.preview.approvals.values()
        member_lists = [a.members for a in approvals if isinstance(a, ApproveMembers)]
        if record := rebuild_record(
            computed, self._log, self._membership, amendment_lists, member_lists
        ):
            self._catch_up.add_record(record)
        else:
            self._refuse_lone_recomputation()

    def _refuse_lone_recomputation(self) -> None:
        """Raise LostStepError unless another member may yet supply the next, committed step."""
        step = self._replica.step
        is_lone = len(self._membership.pinned_members) == 1
        if step <= self._log.head.step and (is_lone or self._poll_lost_step()):
            cause = f"the record of step {step} is lost"
            if self._log.read_record(step):
                cause = (
                    f"recomputing step {step} gives another result than its record, as it can "
                    "with a faulty worker, or with PyTorch on another CPU type"
                )
            raise LostStepError(cause, step - 1)

    def _poll_lost_step(self) -> bool:
        """Return whether all members have reported the same `lost_step` for LOST_STEP_TIMEOUT_S.

        Members without its record could decide that step again once its holders have exited.
        One may become unreachable in the second half of that time, since it may have exited.
        """
        self.lost_step = self._replica.step if self._log.read_record(self._replica.step) else 0
        steps = self._catch_up.member_lost_steps | {self._consensus.name: self.lost_step}
        now = self._runtime.get_time()
        lost_since = now if self._lost_since is None else self._lost_since
        is_complete = all(member.name in steps for member in self._membership.pinned_members)
        is_lost = (
            len(set(steps.values())) == 1
            and self.lost_step > 0
            and (is_complete or now - lost_since > LOST_STEP_TIMEOUT_S / 2)
        )
        self._lost_since = lost_since if is_lost else None
        return is_lost and now - lost_since > LOST_STEP_TIMEOUT_S

    def _confirm_record(self, record: StepRecord, computed: StepRecord, is_chosen: bool) -> None:
        """Vote for `record`, or commit it, if this peer computed the same from its gradient."""
        is_reproduced = _copy_agreed_fields(record, computed) == record
        if not is_chosen:
            self._consensus.mark_stored(record, is_reproduced)
        if is_reproduced:
            self.rejected_hash = None
            if is_chosen and not self._replica.is_busy:
                self._replica.commit(record)
        elif is_chosen:
            message = f"a majority has committed another result for step {record.step}"
            self._restore_count += 1
            if self._restore_count > MAX_RESTORE_COUNT:
                raise MiscomputationError(message)
            self._replica.report_fault(message)
        elif not self._is_disputed(computed):
            self._dispute_result(computed)
        elif self.rejected_hash != hash_record(record):
            self.rejected_hash = hash_record(record)
            logger.error(
                "rejecting the proposal for step %d: its checksum is %s, but its gradient gives %s",
                record.step,
                record.checksum.hex(),
                computed.checksum.hex(),
            )

    def _is_disputed(self, record: StepRecord) -> bool:
        return self._disputed is not None and _has_same_gradient(self._disputed, record)

    def _dispute_result(self, computed: StepRecord) -> None:
        self._disputed = computed
        self._replica.repeat_evaluation()


def _copy_agreed_fields(record: StepRecord, computed: StepRecord) -> StepRecord:
    """Return `computed` with the fields of `record` that no computation yields."""
    return replace(computed, members=record.members, control_entries=record.control_entries)


def _has_same_gradient(first: StepRecord, second: StepRecord) -> bool:
    return first.gradient_hashes == second.gradient_hashes
