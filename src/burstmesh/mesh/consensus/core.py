"""One Paxos decision for each slot of the log: a step's record, or a control entry.

This module is a pure state machine. Its caller must make the state from `take_output` durable,
after every record that it has passed to `advance`, before it sends that output's messages.

Invariants:
- A voter votes only for a value that continues its own hash chain. It must have reproduced a
  record: the caller has fsynced the whole gradient and computed the same checksum.
- A promise or recovery reply counts only if its sender's head is in the recipient's chain.
- The value that Paxos preserves is a record's gradient, members and amendments. The other fields
  follow from these, so a new leader computes them again, and a miscomputed record blocks nothing.
- A promise covers all later slots, so a standing leader commits in one round.
- A voter neither promises nor accepts until it has recovered.
- A record that changes the members needs a majority of the new ones as well. It is logged only once
  such a majority has stored that it is chosen, since a vote alone does not show that to them.
"""

from collections.abc import Callable, Iterable
from typing import Any

from msgspec.structs import replace

from burstmesh.errors import check_invariant
from burstmesh.mesh.consensus import paxos
from burstmesh.mesh.consensus.departures import ABSENT, Departures
from burstmesh.mesh.consensus.paxos import (
    Accept,
    Accepted,
    Ballot,
    Chosen,
    ConsensusMessage,
    Incarnations,
    Prepare,
    Promise,
    Proposal,
    Recover,
    RecoverReply,
    VoteState,
)
from burstmesh.mesh.consensus.recovery import Recovery
from burstmesh.training.record import ControlEntry, SlotId, SlotValue, StepRecord, hash_record


class Consensus:
    """One member's roles as voter, leader and learner. Call `advance` first."""

    def __init__(
        self,
        name: str,
        state: VoteState,
        is_trusted: bool,
        nonce: int,
        is_contradicted: Callable[[SlotId], bool] = lambda slot_id: False,
    ) -> None:
        """`nonce` must be far from that of any earlier process of this member.

        `is_contradicted` returns whether the caller's log shows a slot to be of another history.
        """
        self.is_contradicted = is_contradicted
        self.name = name
        self.state = state if is_trusted else replace(state, is_recovered=False)
        self.members: tuple[str, ...] = ()
        self.is_member = False
        self.absent_names: tuple[str, ...] = ()
        """The members of a fork that never vote."""
        self.ballot: Ballot | None = None
        """The ballot with which this member campaigns or leads."""
        self.is_leader = False
        self.inherited: SlotValue | None = None
        """The record whose value this leader must propose, from phase 1."""
        self.proposal: Proposal | None = None
        self.chosen: SlotValue | None = None
        """The open slot's value, once a quorum has accepted it."""
        self._saved_state: VoteState | None = None
        self._outbox: list[tuple[str, ConsensusMessage]] = []
        self._nonce = nonce
        self._departures = Departures()
        self._recovery: Recovery | None = None
        self._promises: dict[str, VoteState] = {}
        self._proposals: dict[tuple[int, int], Proposal] = {}
        self._votes: dict[tuple[int, int], dict[str, Accepted]] = {}
        """Both are keyed by the position of the slot's parent."""
        self._change_reports: dict[str, Chosen] = {}
        self._stored_hashes: set[bytes] = set()
        self._reproduced_hashes: set[bytes] = set()

    @property
    def step(self) -> int:
        """The first step that is not committed."""
        return self.state.committed_step + 1

    @property
    def is_recovering(self) -> bool:
        return self.is_member and not self.state.is_recovered

    @property
    def accepted_step(self) -> int:
        record = self.state.accepted.record if self.state.accepted else None
        return record.step if isinstance(record, StepRecord) else 0

    @property
    def has_accepted_entry(self) -> bool:
        """Whether this voter holds a vote for a control entry that it has not logged."""
        return bool(self.state.accepted and isinstance(self.state.accepted.record, ControlEntry))

    @property
    def is_slot_free(self) -> bool:
        """Whether a leader may choose the value of the open slot."""
        return not (self.inherited or self.proposal or self.chosen)

    def take_output(self) -> tuple[VoteState | None, list[tuple[str, ConsensusMessage]]]:
        """Return the state to make durable, if any, and then the (recipient, message) pairs."""
        messages, self._outbox = self._outbox, []
        # The log already records progress, so a commit alone costs no write here.
        if self._saved_state and self._saved_state.replace_head(self.state.head) == self.state:
            return None, messages
        self._saved_state = self.state
        return self.state, messages

    def get_needed_record(self) -> StepRecord | None:
        """Return the record whose gradient the caller must obtain and evaluate."""
        proposal = self.proposal or self._get_open_proposal()
        if self._recovery:
            recovered = self._recovery.build_state(self.state)
            proposal = recovered.accepted if recovered else None
        elif proposal and proposal.ballot < self.state.promised:
            proposal = None
        value = self.inherited or (proposal.record if proposal else None)
        return value if isinstance(value, StepRecord) else None

    def get_outcome(self) -> tuple[object, ...]:
        """Return all that a message can change for the caller, other than `take_output`."""
        return self.state, self.ballot, self.is_leader, self.chosen, self.get_needed_record()

    def list_missing_replies(self) -> list[str]:
        """Return the members that have not usably answered the recovery or campaign."""
        replies = self._recovery.replies if self._recovery else self._promises
        usable = paxos.select_usable_replies(self.state, replies)
        return [name for name in self.members if name != self.name and name not in usable]

    def advance(
        self,
        head: SlotId,
        members: Iterable[str],
        membership_step: int,
        is_member: bool,
        are_members_outdated: bool = False,
        departures: Departures | None = None,
    ) -> None:
        """Note that the caller holds every slot up to `head`, and who decides next.

        With `are_members_outdated`, the caller knows of a later change of members. A voter that may
        have forgotten votes among the later members must not recover among these. A lone one always
        may have, since no other member would tell it that its disk is an old copy.
        """
        state = self.state
        has_new_members = membership_step != state.membership_step
        has_advanced = head.position > state.head.position
        # A lone member votes for every step, so one that fetches a step has forgotten votes.
        has_forgotten_votes = len(self.members) == 1 and has_advanced and not state.accepted
        self.members = tuple(members)
        is_member = is_member and not (are_members_outdated and len(self.members) == 1)
        must_recover = (
            not is_member
            or head.position < state.head.position
            or (has_new_members and (state.is_provisional or has_forgotten_votes))
        )
        self.state = replace(
            state.replace_head(head),
            membership_step=membership_step,
            is_recovered=state.is_recovered and not must_recover,
            is_provisional=state.is_provisional and not has_advanced,
        )
        self.is_member = is_member and (self.state.is_recovered or not are_members_outdated)
        self.inherited = self.proposal = self.chosen = None
        self._change_reports.clear()
        self._stored_hashes.clear()
        self._reproduced_hashes.clear()
        self._proposals = {p: value for p, value in self._proposals.items() if p >= head.position}
        self._votes = {p: votes for p, votes in self._votes.items() if p >= head.position}
        if has_new_members or must_recover:
            self.resign()
            self._recovery = None
        if departures:
            self._departures = departures.merge_departed(self._departures.departed_names)
        self._update_absent_names()
        if self.is_recovering and not self._recovery:
            self._start_recovery()
        self._make_progress()

    def mark_stored(self, record: StepRecord, is_reproduced: bool) -> None:
        """Note that the gradient of `record` is durable, and whether it gives `record` here."""
        record_hash = hash_record(record)
        self._stored_hashes.add(record_hash)
        if is_reproduced:
            self._reproduced_hashes.add(record_hash)
        self._make_progress()

    def mark_committed(self, record_hash: bytes) -> None:
        """Note that some member has logged the record with this hash. It needs no new quorum."""
        accepted = self.state.accepted
        if accepted and hash_record(accepted.record) == record_hash:
            self.chosen = accepted.record

    def finish_fence(self) -> None:
        self.state = replace(self.state, fence_id=0)

    def campaign(self, highest_known: Ballot) -> None:
        """Start phase 1 with a ballot above `highest_known`."""
        check_invariant(self.state.is_recovered, "a campaign started before recovery")
        self.resign()
        next_round = max(highest_known, self.state.promised).round + 1
        self.ballot = Ballot(next_round, self.name, self.state.incarnations[self.name])
        # The promise is durable before Prepare leaves, so no restart reuses the ballot.
        self.state = replace(self.state, promised=self.ballot)
        self.retransmit()

    def resign(self) -> None:
        self._promises.clear()
        self.ballot, self.is_leader, self.inherited, self.proposal = None, False, None, None

    def propose(self, record: SlotValue) -> None:
        """Start phase 2. Only a leader without a proposal may, and only for the open slot."""
        is_allowed = self.is_leader and not self.proposal and record.parent_id == self.state.head
        check_invariant(is_allowed, f"a proposal for step {record.step} is not allowed now")
        check_invariant(
            _get_decided_fields(record) == _get_decided_fields(self.inherited or record),
            f"the proposal for step {record.step} replaces an accepted value",
        )
        self.inherited, self.proposal = None, Proposal(self.state.promised, record)
        self.retransmit()

    def discard_reply(self, name: str) -> None:
        """Stop relying on an unreachable member, whose accepted gradient may be unobtainable."""
        self._promises.pop(name, None)
        if self._recovery:
            self._recovery = self._recovery.remove_reply(name)
            self._make_progress()

    def retransmit(self) -> None:
        """Repeat the current request to the members that have not answered it."""
        incarnations = self.state.incarnations
        self._report_chosen_change()
        if self._recovery:
            request = self._recovery.build_request(self.state)
            self._queue_message([name for name in self.members if name != self.name], request)
        elif self.proposal:
            voters = self._list_voters(self.proposal)
            recipients = [name for name in self.members if name not in voters]
            self._queue_message(recipients, Accept(incarnations, self.proposal))
        elif self.ballot and not self.is_leader:
            self._queue_message(self.members, Prepare(incarnations, self.ballot))

    def announce_ballot(self, recipients: Iterable[str]) -> None:
        """Send Prepare to members that missed the campaign, so that they drop older proposals."""
        if self.ballot and self.is_leader:
            self._queue_message(recipients, Prepare(self.state.incarnations, self.ballot))

    def merge_incarnations(self, incarnations: Incarnations) -> bool:
        """Adopt those of any peer, also a former or later member. Return whether one is new.

        A recovery is announced to the members of its time, and later ones may learn of it only so.
        """
        if incarnations == (known := self.state.incarnations):
            return False
        newer = {n: value for n, value in incarnations.items() if value > known.get(n, ABSENT - 1)}
        if newer:
            self.state = replace(self.state, incarnations=known | newer)
            has_incarnation = self._recovery is None or self._recovery.incarnation
            if self.name in newer and self.is_member and has_incarnation:
                self._start_recovery()
            self._update_absent_names()
        return bool(newer)

    def merge_membership_step(self, step: int) -> bool:
        """Record that another peer knows a change of members in `step`. Return if that is new."""
        state = self.state
        if is_new := step > max(state.membership_step, state.announced_membership_step):
            self.state = replace(state, announced_membership_step=step)
        return is_new

    def handle_message(self, sender: str, message: Any) -> None:
        if sender not in self.members:
            return
        self.merge_incarnations(message.incarnations)
        if isinstance(message, RecoverReply) and message.departed_names:
            self._departures = self._departures.merge_departed(message.departed_names)
            self._update_absent_names()
        if sender in self.absent_names or self.name in self.absent_names:
            return
        state = self.state
        match message:
            case Prepare(ballot=ballot) if state.is_recovered and ballot >= state.promised:
                self._promise_ballot(ballot)
                self._queue_message([sender], Promise(state.incarnations, self.state))
            case Promise() if message.state.promised == self.ballot and not self.is_leader:
                self._promises[sender] = message.state
            case Accept(proposal=proposal) if self._is_in_window(
                position := proposal.record.parent_id.position
            ):
                known = self._proposals.get(position)
                if known is None or proposal.ballot > known.ballot:
                    self._proposals[position] = proposal
                # Recovery can adopt a proposal that this voter may not vote for.
                if proposal == state.accepted and self._can_accept(proposal):
                    self._send_vote(proposal)
            case Accepted() if self._is_in_window(message.parent_position):
                votes = self._votes.setdefault(message.parent_position, {})
                if sender not in votes or message.ballot >= votes[sender].ballot:
                    votes[sender] = message
            case Chosen() if message.step == self.step:
                self._change_reports[sender] = message
                if state.chosen_change_step != self.step:
                    self._store_chosen_change(message.record_hash)
            case Recover(nonce=nonce, incarnation=incarnation) if self.is_member:
                departed_names = self._departures.departed_names
                reply = RecoverReply(state.incarnations, nonce, incarnation, state, departed_names)
                self._queue_message([sender], reply)
            case RecoverReply() if self._recovery:
                self._recovery = self._recovery.add_reply(sender, message, state)
        self._make_progress()

    def _make_progress(self) -> None:
        self._discard_contradicted_replies()
        if self._recovery:
            self._continue_recovery(self._recovery)
        if self.ballot and not self.is_leader:
            self._count_promises()
        proposal = self._get_open_proposal()
        for known in filter(None, (proposal, self.state.accepted) if self._change_reports else ()):
            self._count_change_reports(known)
        if proposal is None:
            return
        if proposal != self.state.accepted and self._can_accept(proposal):
            self._promise_ballot(proposal.ballot)
            self.state = replace(self.state, accepted=proposal)
            self._send_vote(proposal)
        voters = self._list_voters(proposal)
        has_majority = len(voters) >= paxos.get_majority(len(self.members))
        if has_majority and paxos.has_new_majority(voters, self.members, proposal.new_members):
            if proposal.new_members:
                self._store_chosen_change(hash_record(proposal.record))
            else:
                self.chosen = proposal.record

    def _get_open_proposal(self) -> Proposal | None:
        head = self.state.head
        proposal = self._proposals.get(head.position)
        return proposal if proposal and proposal.record.parent_id == head else None

    def _discard_contradicted_replies(self) -> None:
        """A reply that was ahead of the log on arrival can be contradicted later."""
        self._promises = {
            name: reply
            for name, reply in self._promises.items()
            if not self.is_contradicted(reply.head)
        }
        for name, reply in self._recovery.replies.items() if self._recovery else ():
            if self._recovery and self.is_contradicted(reply.head):
                self._recovery = self._recovery.remove_reply(name)

    def _store_chosen_change(self, record_hash: bytes) -> None:
        state, step = self.state, self.step
        if (state.chosen_change_step, state.chosen_change_hash) != (step, record_hash):
            self.state = replace(state, chosen_change_hash=record_hash, chosen_change_step=step)
            self._report_chosen_change()

    def _report_chosen_change(self) -> None:
        if (state := self.state).chosen_change_step == self.step:
            report = Chosen(state.incarnations, self.step, state.chosen_change_hash)
            self._queue_message(self.members, report)

    def _count_change_reports(self, proposal: Proposal) -> None:
        record_hash = hash_record(proposal.record)
        names = [
            name
            for name, report in self._change_reports.items()
            if report.record_hash == record_hash
            and not paxos.is_superseded(self.state, name, report.incarnations)
        ]
        if names and paxos.has_new_majority(names, self.members, proposal.new_members):
            self.chosen = proposal.record

    def _can_accept(self, proposal: Proposal) -> bool:
        if not self.state.is_recovered or proposal.ballot < self.state.promised:
            return False
        if isinstance(record := proposal.record, ControlEntry):  # The log can be ahead of `head`.
            return not self.is_contradicted(record.slot_id)
        return hash_record(record) in self._reproduced_hashes

    def _promise_ballot(self, ballot: Ballot) -> None:
        if ballot != self.ballot:
            self.resign()
        self.state = replace(self.state, promised=ballot)

    def _send_vote(self, proposal: Proposal) -> None:
        state, record_hash = self.state, hash_record(proposal.record)
        vote = Accepted(
            state.incarnations, proposal.ballot, self.step, record_hash, state.control_count
        )
        self._queue_message(self.members, vote)

    def _list_voters(self, proposal: Proposal) -> list[str]:
        return [
            name
            for name, vote in self._votes.get(self.state.head.position, {}).items()
            if vote.ballot == proposal.ballot
            and name in self.members
            and not paxos.is_superseded(self.state, name, vote.incarnations)
        ]

    def _count_promises(self) -> None:
        promises = paxos.select_usable_replies(self.state, self._promises)
        if len(promises) >= paxos.get_majority(len(self.members)):
            # Its own promise can arrive last, and its own vote may be the reason for the campaign.
            states = [self.state, *promises.values()]
            accepted = paxos.find_highest_accepted(states, self.state.head)
            self.is_leader, self.inherited = True, accepted.record if accepted else None
            self._promises.clear()

    def _update_absent_names(self) -> None:
        """A recovery is valid only for the absent members that it has counted."""
        departures, incarnations = self._departures, self.state.incarnations
        if incarnations:
            incarnations = departures.complete_incarnations(incarnations)
            self.state = replace(self.state, incarnations=incarnations)
        previous, self.absent_names = self.absent_names, departures.list_absent_names(incarnations)
        has_returned = any(
            n in departures.fork_names and n not in self.absent_names for n in previous
        )
        if self.absent_names != previous and self.is_member and (self._recovery or has_returned):
            self._start_recovery()

    def _start_recovery(self) -> None:
        self.resign()
        self.state = replace(self.state, is_recovered=False)
        self._nonce += 1
        self._recovery = Recovery(self._nonce, len(self.members), len(self.absent_names))
        self.retransmit()

    def _continue_recovery(self, recovery: Recovery) -> None:
        if announcement := recovery.start_announcement(self.name, self.state):
            recovery = self._recovery = announcement
            incarnations = self._departures.complete_incarnations(self.state.incarnations)
            incarnations[self.name] = announcement.incarnation
            self.state = replace(self.state, incarnations=incarnations)
            self.retransmit()
        state = recovery.build_state(self.state)
        record = state.accepted.record if state and state.accepted else None
        if state and not (
            isinstance(record, StepRecord) and hash_record(record) not in self._stored_hashes
        ):
            self.state, self._recovery = state, None

    def _is_in_window(self, parent_position: tuple[int, int]) -> bool:
        """A later slot's messages can overtake this member's commit, so they are kept."""
        return self.state.head.position <= parent_position and parent_position[0] <= self.step

    def _queue_message(self, recipients: Iterable[str], message: ConsensusMessage) -> None:
        self._outbox.extend((recipient, message) for recipient in recipients)


def _get_decided_fields(value: SlotValue) -> object:
    if isinstance(value, ControlEntry):
        return value
    return value.gradient_hashes, value.members, value.fingerprint
