"""An exhaustive check that the real Consensus never lets two values be chosen for one slot.

A message stays deliverable for ever once it is sent, which covers loss, duplication, reordering,
and votes in flight across their sender's restart. A value counts as chosen as soon as any subset
of the votes would convince a learner that has seen nothing else.

These reductions keep the search small:
- Each member's transitions are computed once, and one that only sends messages is taken at once.
- A state is skipped if another has the same members and budgets, and at least its messages.
- A silent transition, which sends nothing new, is postponed until its member next sends.
- A reply that its recipient has used or ignores is reduced to the incarnations that it carries.
- Only the first members campaign, since the others' names do not affect the order of ballots.
"""

import copy
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import combinations
from typing import Any, Literal, NamedTuple, TypeAlias

import msgspec

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import (
    Accept,
    Accepted,
    ConsensusMessage,
    Promise,
    RecoverReply,
    VoteState,
)
from burstmesh.training.record import ControlEntry, SlotId, SlotValue, StepRecord, hash_record
from burstmesh.training.shards import ShardSet as BitSet

MEMBER_NAMES = tuple("abcdefg")

Fault: TypeAlias = Literal["restart", "reboot", "rollback", "wipe", "move", "return"]
"""A restart keeps the disk and the vote digest, a reboot only the disk. A rollback is to step 0.

A move copies the disk to another machine. A return is to the disk and digest that a move has left.
"""

_Action: TypeAlias = str | SlotId
"""A campaign, a fault, or the chosen slot that a member logs."""

_Labels: TypeAlias = tuple[int | str, ...]
"""Indices of delivered messages, and descriptions of other actions."""


class Bounds(NamedTuple):
    member_count: int = 3
    step_count: int = 1
    """The number of slots, each of which is a step or a control entry."""
    campaigns: int = 2
    commits: int = 0
    """How often a member may log a chosen value, and forget its vote on that slot."""
    faults: tuple[tuple[str, Fault], ...] = ()
    """Restarts, in any order, of the members "a", "b", ... Keep bad disks within the tolerance."""
    control_proposers: str = ""
    """The members that propose control entries instead of records."""


@dataclass(frozen=True)
class CheckResult:
    state_count: int
    counterexample: list[str] | None
    chosen_count: int
    """The number of distinct values that were chosen in some state."""


class _Machine(NamedTuple):
    """What a member starts from."""

    disk: VoteState
    has_vote_digest: bool
    head: SlotId
    has_bad_disk: bool


@dataclass(eq=False)
class _Member:
    """One state of one member, and the cache of its transitions."""

    consensus: Consensus
    disk: VoteState
    process_index: int
    has_bad_disk: bool
    previous_machine: _Machine | None
    transitions: dict[int | _Action, tuple["_Member", int]] = field(default_factory=dict)
    """For each message index or action, the next state and the mask of the messages sent."""
    known_mask: int = 0
    changing_mask: int = 0
    replying_mask: int = 0
    spent_mask: int = 0
    standing_mask: int = 0
    """The requests that this state repeats, which have been sent on the way to it."""
    replies: dict[int, int] = field(default_factory=dict)


class _State(NamedTuple):
    members: tuple[_Member, ...]
    bounds: Bounds
    sent_mask: int
    labels: _Labels
    parent: "_State | None"


class ModelChecker:
    def __init__(self, bounds: Bounds) -> None:
        self._bounds = bounds
        self._names = MEMBER_NAMES[: bounds.member_count]
        incarnations = dict.fromkeys(self._names, 1)
        self._initial_disk = VoteState(incarnations=incarnations, is_recovered=True)
        self._members: dict[bytes, _Member] = {}
        self._messages: list[tuple[str, str, ConsensusMessage]] = []
        self._message_indices: dict[bytes, int] = {}
        self._inbox_masks = dict.fromkeys(self._names, 0)
        self._learner_mask = 0
        self._moves: dict[object, dict[tuple[_Member, int, Bounds], _Labels]] = {}
        self._remainders: dict[int, int] = {}
        self._chosen: dict[int, frozenset[SlotValue]] = {}

    def run(self) -> CheckResult:
        names, disk = self._names, self._initial_disk
        machine = _Machine(disk, True, SlotId(), False)
        members = tuple(self._start_member(name, machine, 0, None)[0] for name in names)
        mask = sum(1 << self._index_incarnations(name, disk.incarnations) for name in names)
        queue = deque([_State(members, self._bounds, mask, (), None)])
        visited = {(members, self._bounds): [mask]}
        state_count, counterexample = 0, None
        while queue and not counterexample:
            state = queue.popleft()
            if state.sent_mask not in visited[state.members, state.bounds]:
                continue
            state_count += 1
            chosen = self._find_chosen(state.sent_mask)
            next_heads = {value.parent_id: _get_slot_id(value) for value in chosen}
            if len(next_heads) < len(chosen):
                counterexample = self._describe_path(state)
            for index, member in enumerate(state.members):
                inbox_mask = state.sent_mask & self._inbox_masks[names[index]]
                for (target, new_mask, bounds), labels in self._list_moves(
                    member, inbox_mask, state.bounds, next_heads.get(member.consensus.state.head)
                ).items():
                    members = (*state.members[:index], target, *state.members[index + 1 :])
                    mask = self._saturate_replies(members, state.sent_mask | new_mask)
                    masks = visited.setdefault((members, bounds), [])
                    if all(mask & ~other for other in masks):
                        masks[:] = [*(other for other in masks if other & ~mask), mask]
                        queue.append(_State(members, bounds, mask, labels, state))
        return CheckResult(state_count, counterexample, len(set().union(*self._chosen.values())))

    def _list_moves(
        self, member: _Member, inbox_mask: int, bounds: Bounds, next_head: SlotId | None
    ) -> dict[tuple[_Member, int, Bounds], _Labels]:
        """Return the sequences of silent transitions that end in one that is not silent."""
        key = (member, inbox_mask, bounds, next_head)
        if key in self._moves:
            return self._moves[key]
        moves = self._moves[key] = {}
        paths: dict[_Member, _Labels] = {member: ()}
        sources = [member]
        for source in sources:
            source_mask = self._collect_replies(source, inbox_mask) | source.standing_mask
            for index in BitSet(inbox_mask & source.changing_mask):
                target, new_mask = source.transitions[index]
                new_mask |= self._collect_replies(target, inbox_mask)
                if new_mask & ~source_mask:
                    moves.setdefault((target, new_mask, bounds), (*paths[source], index))
                elif target not in paths:
                    paths[target] = (*paths[source], index)
                    sources.append(target)
            for action, remaining in self._list_actions(source, bounds, next_head).items():
                if action not in source.transitions:
                    source.transitions[action] = self._perform_action(source, action)
                label = f"{source.consensus.name}: {action}"
                moves.setdefault((*source.transitions[action], remaining), (*paths[source], label))
        return moves

    def _list_actions(
        self, member: _Member, bounds: Bounds, next_head: SlotId | None
    ) -> dict[_Action, Bounds]:
        consensus, actions = member.consensus, dict[_Action, Bounds]()
        index = self._names.index(consensus.name)
        is_candidate = consensus.state.is_recovered and index < self._bounds.campaigns
        if bounds.campaigns and is_candidate and self._is_open(consensus):
            actions["campaign"] = bounds._replace(campaigns=bounds.campaigns - 1)
        if bounds.commits and next_head:
            actions[next_head] = bounds._replace(commits=bounds.commits - 1)
        for position, (name, fault) in enumerate(bounds.faults):
            if name == consensus.name and (fault != "return" or member.previous_machine):
                faults = bounds.faults[:position] + bounds.faults[position + 1 :]
                actions[fault] = bounds._replace(faults=faults)
        return actions

    def _collect_replies(self, member: _Member, inbox_mask: int) -> int:
        """Return the messages that `member` can send without changing its state."""
        if unknown_mask := inbox_mask & ~member.known_mask:
            self._compute_deliveries(member, unknown_mask)
        replying_mask = inbox_mask & member.replying_mask
        if replying_mask not in member.replies:
            member.replies[replying_mask] = 0
            for index in BitSet(replying_mask):
                member.replies[replying_mask] |= member.transitions[index][1]
        return member.replies[replying_mask]

    def _saturate_replies(self, members: tuple[_Member, ...], mask: int) -> int:
        """Add every reply that a member can send without changing its state."""
        previous_mask = None
        while mask != previous_mask:
            previous_mask = mask
            for member in members:
                inbox_mask = mask & self._inbox_masks[member.consensus.name]
                mask |= self._collect_replies(member, inbox_mask)
        for member in members:
            for index in BitSet(mask & member.spent_mask):
                mask = mask & ~(1 << index) | 1 << self._remainders[index]
        return mask

    def _compute_deliveries(self, member: _Member, mask: int) -> None:
        indices = [*(self._remainders.get(index, index) for index in BitSet(mask)), *BitSet(mask)]
        for index in indices:
            if member.known_mask >> index & 1:
                continue
            member.known_mask |= 1 << index
            sender, _, message = self._messages[index]
            target, sent_mask = member.transitions[index] = self._change_member(
                member, lambda consensus, s=sender, m=message: consensus.handle_message(s, m)
            )
            if target is not member:
                member.changing_mask |= 1 << index
            elif sent_mask:
                member.replying_mask |= 1 << index
            if (
                index in self._remainders
                and target is member.transitions[self._remainders[index]][0]
            ):
                member.spent_mask |= 1 << index

    def _is_open(self, consensus: Consensus) -> bool:
        return sum(consensus.state.head.position) < self._bounds.step_count

    def _perform_action(self, member: _Member, action: _Action) -> tuple[_Member, int]:
        name, head = member.consensus.name, member.consensus.state.head
        if isinstance(action, SlotId):
            return self._change_member(member, lambda c: c.advance(action, self._names, 0, True))
        if action == "campaign":
            return self._change_member(member, lambda c: c.campaign(c.state.promised))
        machine = _Machine(member.disk, not member.has_bad_disk, head, member.has_bad_disk)
        previous_machine = machine if action in ("move", "return") else member.previous_machine
        if action in ("reboot", "move"):
            machine = machine._replace(has_vote_digest=False)
        elif action in ("rollback", "wipe"):
            disk = VoteState() if action == "wipe" else self._initial_disk
            machine = _Machine(disk, False, SlotId(), True)
        elif action == "return" and member.previous_machine:
            machine = member.previous_machine
        return self._start_member(name, machine, member.process_index + 1, previous_machine)

    def _start_member(
        self, name: str, machine: _Machine, process_index: int, previous_machine: _Machine | None
    ) -> tuple[_Member, int]:
        disk, has_vote_digest, head, has_bad_disk = machine
        consensus = Consensus(name, disk, has_vote_digest, nonce=100 * process_index)
        member = _Member(consensus, disk, process_index, has_bad_disk, previous_machine)
        return self._change_member(member, lambda c: c.advance(head, self._names, 0, True))

    def _change_member(self, member: _Member, change: Callable[..., None]) -> tuple[_Member, int]:
        """Apply `change`, then act as the core's caller does: propose, hold, save and send."""
        consensus = copy.copy(member.consensus)
        vars(consensus).update({key: _copy_containers(v) for key, v in vars(consensus).items()})
        change(consensus)
        if consensus.is_leader and not consensus.proposal and self._is_open(consensus):
            consensus.propose(consensus.inherited or self._create_value(consensus, member))
        if record := consensus.get_needed_record():
            consensus.mark_stored(record, is_reproduced=True)
        saved_state, outbox = consensus.take_output()
        consensus.retransmit()
        sent_mask, standing_mask = (
            BitSet.from_indices(self._index_message(consensus.name, *item) for item in items).mask
            for items in (outbox, consensus.take_output()[1])
        )
        has_bad_disk = member.has_bad_disk and not consensus.state.is_recovered
        disk = saved_state or member.disk
        fields = (disk, member.process_index, has_bad_disk, member.previous_machine)
        key = _encode((_sort_containers(vars(consensus) | {"is_contradicted": None}), fields))
        return self._members.setdefault(
            key, _Member(consensus, *fields, standing_mask=standing_mask)
        ), sent_mask | standing_mask

    def _create_value(self, consensus: Consensus, member: _Member) -> SlotValue:
        """No record follows a control entry here, since it would have to include that entry."""
        label = f"{consensus.ballot} in process {member.process_index}".encode()
        head = consensus.state.head
        if consensus.name in self._bounds.control_proposers or head.index:
            return ControlEntry(head.step, head.index + 1, head.digest, 0, consensus.name, label)
        parent_hash = head.digest.to_bytes(8)
        return StepRecord(consensus.step, parent_hash, b"", 0, (label,), 0, None, 0, 0, b"")

    def _index_message(self, sender: str, recipient: str, message: ConsensusMessage) -> int:
        if isinstance(message, Accepted):
            recipient = "learner"
        key = _encode((sender, recipient, message))
        if key not in self._message_indices:
            index = self._message_indices[key] = len(self._messages)
            self._messages.append((sender, recipient, message))
            if recipient in self._inbox_masks:
                self._inbox_masks[recipient] |= 1 << index
            if isinstance(message, Accept | Accepted):
                self._learner_mask |= 1 << index
            elif isinstance(message, Promise | RecoverReply):
                self._remainders[index] = self._index_incarnations(recipient, message.incarnations)
        return self._message_indices[key]

    def _index_incarnations(self, recipient: str, incarnations: dict[str, int]) -> int:
        return self._index_message(recipient, recipient, ConsensusMessage(incarnations))

    def _find_chosen(self, sent_mask: int) -> frozenset[SlotValue]:
        mask = sent_mask & self._learner_mask
        if mask not in self._chosen:
            messages = [self._messages[index] for index in BitSet(mask)]
            proposals = {m.proposal: None for _, _, m in messages if isinstance(m, Accept)}
            votes = [(sender, m) for sender, _, m in messages if isinstance(m, Accepted)]
            chosen = set()
            for proposal in proposals:
                head = proposal.record.parent_id
                key = proposal.ballot, head.position
                matching = [(s, m) for s, m in votes if (m.ballot, m.parent_position) == key]
                for size in range(1, len(self._names) + 1):
                    for subset in combinations(matching, size):
                        learner = Consensus("learner", VoteState(), False, 0)
                        learner.advance(head, self._names, 0, False)
                        for sender, vote in subset:
                            learner.handle_message(sender, vote)
                        learner.handle_message(self._names[0], Accept({}, proposal))
                        if learner.chosen:
                            chosen.add(learner.chosen)
            self._chosen[mask] = frozenset(chosen)
        return self._chosen[mask]

    def _describe_path(self, state: _State) -> list[str]:
        labels: _Labels = ()
        while state.parent:
            labels, state = state.labels + labels, state.parent
        return [
            label
            if isinstance(label, str)
            else "{1} receives from {0}: {2}".format(*self._messages[label])
            for label in labels
        ]


def _get_slot_id(value: SlotValue) -> SlotId:
    if isinstance(value, ControlEntry):
        return value.slot_id
    return SlotId.from_hash(value.step, 0, hash_record(value))


def _copy_containers(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _copy_containers(item) for key, item in value.items()}
    return copy.copy(value) if isinstance(value, list | set) else value


def _sort_containers(value: Any) -> Any:
    """Replace dicts with sorted pairs, since the encoder sorts only those with string keys."""
    if isinstance(value, dict):
        return [(key, _sort_containers(value[key])) for key in sorted(value)]
    return value


_encode = msgspec.msgpack.Encoder(order="deterministic").encode
