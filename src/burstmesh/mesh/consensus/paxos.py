"""The state, the messages and the quorum rules of the commit protocol.

A quorum is a majority of the configured members, none of whose replies is superseded. Every
message carries the sender's knowledge of each member's incarnation. A recovering voter announces a
new incarnation to a set that intersects every majority, so a quorum that includes a vote which it
has since forgotten also includes a reply that supersedes that vote.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import TypeAlias

import msgspec

from burstmesh.config.members import Member
from burstmesh.training.record import SlotId, SlotValue, StepRecord

Incarnations: TypeAlias = dict[str, int]


class Ballot(msgspec.Struct, frozen=True, order=True, array_like=True):
    round: int = 0
    leader: str = ""
    incarnation: int = 0


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    ballot: Ballot
    record: SlotValue

    @property
    def new_members(self) -> tuple[Member, ...] | None:
        return self.record.members if isinstance(self.record, StepRecord) else None


class VoteState(msgspec.Struct, frozen=True, array_like=True):
    """What a voter keeps on disk, and reports in promises and recovery replies."""

    promised: Ballot = Ballot()
    accepted: Proposal | None = None
    incarnations: Incarnations = {}
    committed_step: int = 0
    membership_step: int = 0
    """The step whose record named the current members, or 0 for the founders."""
    is_recovered: bool = False
    is_provisional: bool = False
    """Recovery found an undecided change of members. If it commits, this voter may already have
    voted among the new members, and must recover again from them."""
    announced_membership_step: int = 0
    """The latest change of members that another peer has reported before this voter held it."""
    vote_only_members: tuple[str, ...] = ()
    """Those whose latest heartbeat said that they have no workers. No vote depends on this."""
    chosen_change_hash: bytes = b""
    chosen_change_step: int = 0
    """Of the latest record for which this voter has sent `Chosen`. Step 0 voids the hash."""
    control_count: int = 0
    head_digest: int = 0
    """With `committed_step`, these two are the fields of `head`."""
    fence_id: int = 0
    """The request id of this voter's fence, or 0 if it needs none. See `Recovery`."""

    @property
    def head(self) -> SlotId:
        """The last committed slot. The slot after it is open."""
        return SlotId(self.committed_step, self.control_count, self.head_digest)

    @property
    def is_fencing(self) -> bool:
        return self.is_recovered and self.fence_id != 0

    @property
    def is_fenced(self) -> bool:
        return self.is_recovered and self.fence_id == 0

    def replace_head(self, head: SlotId) -> "VoteState":
        """Return this state at `head`, without an accepted value for another slot."""
        is_open = self.accepted and self.accepted.record.parent_id == head
        return msgspec.structs.replace(
            self,
            accepted=self.accepted if is_open else None,
            committed_step=head.step,
            control_count=head.index,
            head_digest=head.digest,
        )


class ConsensusMessage(msgspec.Struct, frozen=True, tag=True, array_like=True):
    incarnations: Incarnations


class Prepare(ConsensusMessage, frozen=True):
    ballot: Ballot


class Promise(ConsensusMessage, frozen=True):
    state: VoteState


class Accept(ConsensusMessage, frozen=True):
    proposal: Proposal


class Accepted(ConsensusMessage, frozen=True):
    ballot: Ballot
    step: int
    record_hash: bytes
    control_count: int = 0
    """The slot follows this many control entries after the record of `step - 1`."""

    @property
    def parent_position(self) -> tuple[int, int]:
        return self.step - 1, self.control_count


class Chosen(ConsensusMessage, frozen=True):
    """The sender's disk shows that this record, which changes the members, has been chosen."""

    step: int
    record_hash: bytes


class Recover(ConsensusMessage, frozen=True):
    """Asks for the highest known incarnation (`incarnation` 0), or announces a new one."""

    nonce: int
    incarnation: int


class RecoverReply(ConsensusMessage, frozen=True):
    nonce: int
    incarnation: int
    state: VoteState
    departed_names: tuple[str, ...] = ()
    """See `Departures`."""


def get_majority(member_count: int) -> int:
    return member_count // 2 + 1


def has_new_majority(
    voters: Collection[str], members: Collection[str], new_members: Collection[Member] | None
) -> bool:
    """Return whether `voters` include a majority of `new_members`, if a record names any.

    Otherwise a removal could leave the run on fewer disks than the new members tolerate losing.
    One that is not among `members` has no link yet, and counts as a voter whose disk is bad.
    """
    if not new_members:
        return True
    count = sum(member.name in voters or member.name not in members for member in new_members)
    return count >= get_majority(len(new_members))


def is_superseded(state: VoteState, name: str, incarnations: Incarnations) -> bool:
    """Return whether `state` knows a later incarnation of `name` than `incarnations` does."""
    return incarnations.get(name, 0) < state.incarnations.get(name, 0)


def select_usable_replies(
    state: VoteState, replies: Mapping[str, VoteState]
) -> dict[str, VoteState]:
    """Omit superseded replies, and those of members that `state` has not caught up with."""
    return {
        name: reply
        for name, reply in replies.items()
        if reply.head.position <= state.head.position
        and reply.membership_step == state.membership_step
        and not is_superseded(state, name, reply.incarnations)
    }


def find_highest_accepted(states: Iterable[VoteState], head: SlotId) -> Proposal | None:
    """Return the proposal of the highest ballot for the slot after `head`."""
    proposals = [s.accepted for s in states if s.accepted and s.head == head]
    return max(proposals, key=lambda proposal: proposal.ballot, default=None)
