"""Follows the decisions in a running peer's log, and submits its lab's requests."""

import itertools
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from burstmesh.config.amendments import find_past_change, list_added_streams
from burstmesh.config.run import Amendments
from burstmesh.mesh.consensus.lost_records import list_member_changes
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.consensus.paxos import get_majority, has_new_majority, is_superseded
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    ApproveMembers,
    Command,
    Withdraw,
)
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.mesh.decisions.state import DecisionState, LogReplay
from burstmesh.mesh.messages import DecisionReport, Heartbeat
from burstmesh.pool.fault_records import FaultRecords

MAX_SUBMITTED_COUNT = 16
"""Of a lab's requests other than approvals, the peer submits the latest ones first."""
_REQUEST_ID_OFFSET = 1 << 32
"""Separates these ids from those of the process's fences, which also count from its nonce."""


class DecisionTracker:
    def __init__(self, context: MeshContext) -> None:
        self.on_change: list[Callable[[], None]] = []
        """Called when `own` has a new decision or a new state of the lab."""
        self._context, self._log, self._replica = context, context.store.log, context.replica
        self._membership = membership = context.membership
        self.fork_step = membership.fork_point.step if membership.fork_point else None
        self._replay = LogReplay(self._log, membership.founders, self.fork_step)
        self._log_key = self._get_log_key()
        file = context.ports.request_file
        self.own = LabDecisions(membership.own_member, self._read_state(), file)
        self._request_ids = itertools.count(context.settings.nonce + _REQUEST_ID_OFFSET)
        self._confirmed_steps: tuple[int, int] | None = None
        self._submit_requests()

    @property
    def state(self) -> DecisionState:
        return self.own.state

    @property
    def has_lost_steps(self) -> bool:
        """Whether `state` comes from a log with gaps."""
        return bool(self._log_key[-1])

    @property
    def lacks_entries(self) -> bool:
        """Whether a record that this log has lost may hold entries that a reachable member has."""
        counts = (h.decisions.entry_count for h in self._context.neighbors.reachable.values())
        return self.has_lost_steps and max(counts, default=0) > self._entry_count

    @property
    def is_current(self) -> bool:
        """Whether the log has every decision from before this process, even after a restore."""
        membership, consensus = self._membership, self._context.consensus
        step = max(membership.pinned_members_step, membership.announced_step)
        # A lone member may need workers to recompute its change of address before it recovers.
        if len(membership.pinned_members) == 1 and membership.get_pinned_record_hash(step):
            return True
        is_recovered = consensus.state.is_recovered and not consensus.has_accepted_entry
        return is_recovered and not self.lacks_entries

    @property
    def is_awaiting_approval(self) -> bool:
        """Whether this peer or a reachable member has submitted an approval that is not logged."""
        reachable, consensus = self._context.neighbors.reachable, self._context.consensus
        names = (name for name in consensus.members if name not in consensus.absent_names)
        reports = {name: reachable[name].decisions for name in names if name in reachable}
        return not self._context.control.is_full and any(
            (name, request_id) not in self._log.request_slots
            for name, report in (reports | {consensus.name: self.build_report()}).items()
            for request_id in report.approval_ids
        )

    @property
    def lacks_fork_step(self) -> bool:
        """Whether the next step is the parent's, which only another member can supply."""
        is_shared = len(self._membership.pinned_members) > 1
        return is_shared and self._log.head.step < (self.fork_step or 0)

    @property
    def is_fork_undecided(self) -> bool:
        """Whether the next step is a fork's first and no list has a majority, or is earlier."""
        return self.lacks_fork_step or self.state.is_fork_undecided

    @property
    def is_run_finished(self) -> bool:
        """Whether a majority has shown that no extension follows the last step.

        This outlasts the links, since the labs stop their peers one at a time.
        """
        return self._confirmed_steps == (self._replica.head.step, self._replica.run.last_step)

    def save_file(self, file: RequestFile, on_saved: Callable[[], None] | None = None) -> None:
        """Replace the lab's requests. They take effect in `own` at once."""
        self._context.disk.submit(partial(self._context.ports.save_request_file, file), on_saved)
        self._set_decisions(self.state, file)

    def save_fault_records(self, records: FaultRecords, on_saved: Callable[[], None]) -> None:
        self.save_file(self.own.set_fault_records(records, self._request_ids), on_saved)

    def follow_log(self) -> None:
        if (key := self._get_log_key()) != self._log_key:
            self._log_key = key
            self._set_decisions(state := self._read_state(), self.own.file)
            amendments, file = state.amendments, self.own.file
            if amendments != file.known_amendments and list_added_streams(amendments):
                self.save_file(replace(file, known_amendments=amendments))

    def select_amendments(self) -> Amendments:
        """Return the list of the next step. One that is computed again keeps its list."""
        self.follow_log()
        replica, log, amendments = self._replica, self._log, None
        is_lone = len(self._membership.pinned_members) == 1
        if replica.step <= (log.last_reported_step if is_lone else log.head.step):
            amendments = log.find_reported_amendments(replica.step)
        elif self.state.amended_at > (replica.head.step, 0):
            amendments = self.state.amendments
        committed = replica.committed_amendments
        if amendments is None or find_past_change(committed, amendments, replica.head.step):
            return committed
        return amendments

    def list_possible_lists(self) -> list[Amendments]:
        """Return the expected and the committed list, and each that any lab approves instead."""
        changes = (change for change, _ in self.own.preview.list_pending_changes())
        approved = (c.amendments or () for c in changes if isinstance(c, ApproveAmendments))
        return [self._replica.run.amendments, self._replica.committed_amendments, *approved]

    def find_approved_members(self) -> Members | None:
        """Return the new members that a majority of the current ones approves, if any.

        Training continues without the change while too few of the new members could vote for it.
        """
        changes, neighbors = self.state.list_majority_changes(), self._context.neighbors
        members = next((c.members for c in changes if isinstance(c, ApproveMembers)), None)
        voters = [neighbors.name, *(name for name, h in neighbors.reachable.items() if h.is_ready)]
        return members if has_new_majority(voters, self._membership.names, members) else None

    def compact_command(self, command: Command, has_room: bool) -> Command:
        """Return what the leader logs for `command`."""
        self.follow_log()
        if isinstance(command, ApproveAmendments):
            is_known = command.list_hash in self.state.proposed_lists
            return replace(command, amendments=None) if is_known or not has_room else command
        return command

    def confirm_last_step(self, peers: Mapping[str, Heartbeat]) -> None:
        """`peers` holds this peer and the members it reaches. Any majority knows an extension."""
        replica, consensus = self._replica, self._context.consensus
        step, last_step = replica.head.step, replica.run.last_step
        if (
            step < last_step
            or self.is_awaiting_approval
            or any(
                max(h.committed_step, h.fetch.logged_step, h.vote.accepted_step) > step
                for h in peers.values()
            )
        ):
            self._confirmed_steps = None
        elif consensus.state.is_fenced and not self.lacks_entries:
            is_settled = self.select_amendments() == replica.run.amendments and all(
                h.log.head.position <= self.state.position and not h.decisions.has_accepted_entry
                for h in peers.values()
            )
            count = sum(
                h.is_ready and not is_superseded(consensus.state, name, h.vote.incarnations)
                for name, h in peers.items()
            )
            if is_settled and count >= get_majority(len(consensus.members)):
                self._confirmed_steps = step, last_step

    def build_report(self) -> DecisionReport:
        has_accepted_entry = self._context.consensus.has_accepted_entry
        return DecisionReport(self._approval_ids, self._entry_count, has_accepted_entry)

    @property
    def _entry_count(self) -> int:
        return len(self._log.request_slots)

    def _get_log_key(self) -> tuple[object, ...]:
        step = self._log.head.step
        return step, len(self._log.get_control_entries(step)), self._log.list_lost_steps()

    def _read_state(self) -> DecisionState:
        pinned = self._membership.pinned_members, self._membership.pinned_members_step
        return self._replay.read_state(partial(list_member_changes, self._log, *pinned))

    def _set_decisions(self, state: DecisionState, file: RequestFile) -> None:
        previous, self.own = self.own, LabDecisions(self.own.member, state, file)
        if state.results is not previous.state.results or file is not previous.file:
            self._submit_requests()
            self._context.schedule_update()
            for handle_change in self.on_change:
                handle_change()

    def _submit_requests(self) -> None:
        requests = dict(self.own.unlogged_requests)
        types = ApproveAmendments | ApproveMembers | Withdraw
        self._approval_ids = tuple(i for i in requests if isinstance(requests[i], types))
        ids = (*self._approval_ids, *list(requests)[-MAX_SUBMITTED_COUNT:])
        self._context.control.set_decisions({i: requests[i] for i in ids})
