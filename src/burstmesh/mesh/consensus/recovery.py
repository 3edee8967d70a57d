"""How a voter that cannot trust its disk learns what it may have promised and accepted.

Round 1 finds the highest incarnation of this voter that others know. Round 2 announces the next
one, which supersedes its votes in flight, and collects the others' states. Each round needs the
replies of a set that intersects every majority.

A *cold start* has too few recovered members for that, and relies on more members in any state. It
cannot tell a reboot of all from a restore of all, after which backups of an abandoned history
exist. So a voter that has not recovered from fenced members is *fencing*: it commits a `Fence`, a
control entry that no other history has. It is *fenced* once a cold start's count of members has
logged that entry, or once enough fenced members have prefixes of its log.

A new step needs a fenced leader and majority. The members that have not left the common prefix by
then, plus the tolerated bad disks, are no majority. Replies from another history do not count, so
the abandoned history can neither become fenced nor outvote this one.
"""

from typing import Self

import msgspec
from msgspec.structs import replace

from burstmesh.mesh.consensus import paxos
from burstmesh.mesh.consensus.paxos import Recover, RecoverReply, VoteState


def get_recovery_counts(member_count: int) -> tuple[int, int]:
    """Return how many recovered others, or else how many others in any state, must reply."""
    intersecting_count = member_count - paxos.get_majority(member_count) + 1
    return intersecting_count, min(member_count - 1, intersecting_count + 2)


def has_recovery_quorum(
    member_count: int, absent_count: int, recovered_count: int, any_count: int
) -> bool:
    """Return whether either count of other members suffices. Absent ones add to both."""
    min_recovered_count, min_any_count = get_recovery_counts(member_count)
    return (
        recovered_count + absent_count >= min_recovered_count
        or any_count + absent_count >= min_any_count
    )


class Recovery(msgspec.Struct, frozen=True):
    """One attempt. `state` is always the recovering voter's own."""

    nonce: int
    member_count: int
    absent_count: int
    """This many members never vote, so each counts as a recovered one that has replied."""
    incarnation: int = 0
    """The announced incarnation, or 0 in round 1."""
    replies: dict[str, VoteState] = {}

    def build_request(self, state: VoteState) -> Recover:
        return Recover(state.incarnations, self.nonce, self.incarnation)

    def add_reply(self, sender: str, reply: RecoverReply, state: VoteState) -> Self:
        """Ignore a `reply` to another attempt or round.

        Also keep an earlier one while `reply` is ahead of `state`, or a voter that lags behind a
        training mesh would never hold the step of any reply.
        """
        if (reply.nonce, reply.incarnation) != (self.nonce, self.incarnation):
            return self
        earlier = self.replies.get(sender)
        if (
            earlier
            and earlier.is_recovered
            and reply.state.head.position > max(state.head.position, earlier.head.position)
            and reply.state.membership_step == earlier.membership_step
            and not paxos.is_superseded(state, sender, earlier.incarnations)
        ):
            return self
        return replace(self, replies=self.replies | {sender: reply.state})

    def remove_reply(self, sender: str) -> Self:
        return replace(self, replies={n: r for n, r in self.replies.items() if n != sender})

    def start_announcement(self, name: str, state: VoteState) -> Self | None:
        """Return round 2 of voter `name`, if this is round 1 and it has enough replies."""
        if self.incarnation or not self._has_quorum(state):
            return None
        # The name of a fork's absent member has a negative incarnation, also with a new key.
        return replace(self, incarnation=max(0, state.incarnations.get(name, 0)) + 1, replies={})

    def build_state(self, state: VoteState) -> VoteState | None:
        """Return the recovered state, if round 2 has enough replies.

        The voter may adopt it once it has stored the gradient of its accepted proposal.
        """
        if not (self.incarnation and self._has_quorum(state)):
            return None
        states = [state, *paxos.select_usable_replies(state, self.replies).values()]
        accepted = paxos.find_highest_accepted(states, state.head)
        fenced_count = sum(reply.is_fenced for reply in states[1:])
        is_fenced = has_recovery_quorum(self.member_count, self.absent_count, fenced_count, 0)
        return replace(
            state,
            promised=max(other.promised for other in states),
            accepted=accepted,
            is_recovered=True,
            is_provisional=bool(accepted and accepted.new_members),
            fence_id=0 if is_fenced else self.nonce,
        )

    def _has_quorum(self, state: VoteState) -> bool:
        replies = paxos.select_usable_replies(state, self.replies).values()
        recovered_count = sum(reply.is_recovered for reply in replies)
        return has_recovery_quorum(
            self.member_count, self.absent_count, recovered_count, len(replies)
        )
