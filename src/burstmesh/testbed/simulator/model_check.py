"""An exhaustive check that the real Consensus never lets two records be chosen for one step.

A message stays deliverable for ever once it is sent, which covers loss, duplication, reordering,
and votes in flight across their sender's restart. A record counts as chosen as soon as any subset
of the votes would convince a learner that has seen nothing else.

These reductions keep the search small:
- Each member's transitions are computed once, and one that only sends messages is taken at once.
- A state is skipped if another has the same members and budgets, and at least its messages.
- A reply that its recipient has used or ignores is reduced to the incarnations that it carries.
- Only the first members campaign, since the others' names do not affect the order of ballots.
"""

import copy
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import combinations
from typing import Any, NamedTuple

import msgspec

from burstmesh.mesh.consensus import (
    Accept,
    Accepted,
    Consensus,
    ConsensusMessage,
    Promise,
    RecoverReply,
    VoteState,
)
from burstmesh.training.record import StepRecord
from burstmesh.training.shards import ShardSet as BitSet


class Bounds(NamedTuple):
    member_count: int = 3
    step_count: int = 1
    campaigns: int = 2
    disk_losses: int = 1
    """Restarts with an empty disk, or with the disk from the start; one member at a time."""
    reboots: int = 0
    """Restarts with an intact disk but no witness."""
    restarts: int = 0
    """Restarts with an intact disk and its witness."""


@dataclass(frozen=True)
class CheckResult:
    state_count: int
    counterexample: list[str] | None
    chosen_count: int
    """The number of distinct records that were chosen in some state."""


@dataclass(eq=False)
class _Member:
    """One state of one member, and the cache of its transitions."""

    consensus: Consensus
    disk: VoteState
    process_index: int
    has_bad_disk: bool
    transitions: dict[int | str, tuple["_Member", int]] = field(default_factory=dict)
    """For each message index or action, the next state and the mask of the messages sent."""
    known_mask: int = 0
    changing_mask: int = 0
    replying_mask: int = 0
    spent_mask: int = 0


class _State(NamedTuple):
    members: tuple[_Member, ...]
    bounds: Bounds
    sent_mask: int
    label: int | tuple[str, str] | None
    parent: "_State | None"


class ModelChecker:
    def __init__(self, bounds: Bounds) -> None:
        self._bounds = bounds
        self._names = tuple("abcdefg"[: bounds.member_count])
        incarnations = dict.fromkeys(self._names, 1)
        self._initial_disk = VoteState(incarnations=incarnations, is_recovered=True)
        self._members: dict[bytes, _Member] = {}
        self._messages: list[tuple[str, str, ConsensusMessage]] = []
        self._message_indices: dict[bytes, int] = {}
        self._inbox_masks = dict.fromkeys(self._names, 0)
        self._learner_mask = 0
        self._remainders: dict[int, int] = {}
        self._chosen: dict[int, frozenset[StepRecord]] = {}

    def run(self) -> CheckResult:
        members = [self._start(name, self._initial_disk, True, 0, 0, False) for name in self._names]
        mask = sum(
            1 << self._index_incarnations(name, self._initial_disk.incarnations)
            for name in self._names
        )
        queue = deque(
            [_State(tuple(member for member, _ in members), self._bounds, mask, None, None)]
        )
        visited: dict[object, list[int]] = {}
        state_count, counterexample = 0, None
        while queue and not counterexample:
            state = queue.pop()
            if state.parent and state.sent_mask not in visited[state.members, state.bounds]:
                continue
            state_count += 1
            chosen = self._find_chosen(state.sent_mask)
            if len({record.step for record in chosen}) < len(chosen):
                counterexample = self._describe_path(state)
            for label, index, (member, new_mask), bounds in self._list_transitions(state, chosen):
                next_members = (*state.members[:index], member, *state.members[index + 1 :])
                mask = self._saturate(next_members, state.sent_mask | new_mask)
                masks = visited.setdefault((next_members, bounds), [])
                if all(mask & ~other for other in masks):
                    masks[:] = [*(other for other in masks if other & ~mask), mask]
                    queue.appendleft(_State(next_members, bounds, mask, label, state))
        return CheckResult(state_count, counterexample, len(set().union(*self._chosen.values())))

    def _list_transitions(
        self, state: _State, chosen: frozenset[StepRecord]
    ) -> Iterator[tuple[int | tuple[str, str], int, tuple[_Member, int], Bounds]]:
        bounds = state.bounds
        for index, member in enumerate(state.members):
            consensus = member.consensus
            for message_index in BitSet(state.sent_mask & member.changing_mask):
                yield message_index, index, member.transitions[message_index], bounds
            actions = {}
            is_open = consensus.step <= bounds.step_count
            if any(record.step == consensus.step for record in chosen):
                actions["commit"] = bounds
            is_candidate = bounds.campaigns and index < self._bounds.campaigns
            if is_candidate and is_open and consensus.state.is_recovered:
                actions["campaign"] = bounds._replace(campaigns=bounds.campaigns - 1)
            if bounds.restarts:
                actions["restart"] = bounds._replace(restarts=bounds.restarts - 1)
            if bounds.reboots:
                actions["reboot"] = bounds._replace(reboots=bounds.reboots - 1)
            if bounds.disk_losses and not any(
                other.has_bad_disk for other in state.members if other is not member
            ):
                remaining = bounds._replace(disk_losses=bounds.disk_losses - 1)
                actions["wipe"] = actions["roll back"] = remaining
            for action, remaining in actions.items():
                if action not in member.transitions:
                    member.transitions[action] = self._perform_action(member, action)
                yield (consensus.name, action), index, member.transitions[action], remaining

    def _saturate(self, members: tuple[_Member, ...], mask: int) -> int:
        """Add every reply that a member can send without changing its state."""
        previous_mask = None
        while mask != previous_mask:
            previous_mask = mask
            for member in members:
                inbox_mask = mask & self._inbox_masks[member.consensus.name]
                if unknown_mask := inbox_mask & ~member.known_mask:
                    self._compute_deliveries(member, unknown_mask)
                if replying_mask := inbox_mask & member.replying_mask:
                    for index in BitSet(replying_mask):
                        mask |= member.transitions[index][1]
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

    def _perform_action(self, member: _Member, action: str) -> tuple[_Member, int]:
        name, step = member.consensus.name, member.consensus.step
        if action == "commit":
            return self._change_member(member, lambda c: c.advance(step, self._names, 0, True))
        if action == "campaign":
            return self._change_member(member, lambda c: c.campaign(c.state.promised))
        process_index = member.process_index + 1
        if action in ("restart", "reboot"):
            is_trusted = action == "restart" and not member.has_bad_disk
            return self._start(
                name, member.disk, is_trusted, step - 1, process_index, member.has_bad_disk
            )
        disk = VoteState() if action == "wipe" else self._initial_disk
        return self._start(name, disk, False, 0, process_index, True)

    def _start(
        self,
        name: str,
        disk: VoteState,
        is_trusted: bool,
        committed_step: int,
        process_index: int,
        has_bad_disk: bool,
    ) -> tuple[_Member, int]:
        consensus = Consensus(name, disk, is_trusted, nonce=100 * process_index)
        member = _Member(consensus, disk, process_index, has_bad_disk)
        return self._change_member(
            member, lambda c: c.advance(committed_step, self._names, 0, True)
        )

    def _change_member(self, member: _Member, change: Callable[..., None]) -> tuple[_Member, int]:
        """Apply `change`, then act as the core's caller does: propose, hold, save and send."""
        consensus = copy.copy(member.consensus)
        vars(consensus).update({key: _copy_containers(v) for key, v in vars(consensus).items()})
        change(consensus)
        is_open = consensus.step <= self._bounds.step_count
        if consensus.is_leader and not consensus.proposal and is_open:
            label = f"{consensus.ballot} in process {member.process_index}".encode()
            consensus.propose(StepRecord(consensus.step, b"", b"", 0, (), 0, None, 0, 0, label))
        if record := consensus.get_needed_record():
            consensus.hold(record)
        consensus.retransmit()
        saved_state, outbox = consensus.take_output()
        sent_mask = 0
        for recipient, message in outbox:
            sent_mask |= 1 << self._index_message(consensus.name, recipient, message)
        has_bad_disk = member.has_bad_disk and not consensus.state.is_recovered
        fields = (saved_state or member.disk, member.process_index, has_bad_disk)
        key = _encode((_sort_containers(vars(consensus)), fields))
        return self._members.setdefault(key, _Member(consensus, *fields)), sent_mask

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

    def _find_chosen(self, sent_mask: int) -> frozenset[StepRecord]:
        mask = sent_mask & self._learner_mask
        if mask not in self._chosen:
            messages = [self._messages[index] for index in BitSet(mask)]
            proposals = {m.proposal: None for _, _, m in messages if isinstance(m, Accept)}
            votes = [(sender, m) for sender, _, m in messages if isinstance(m, Accepted)]
            chosen = set()
            for proposal in proposals:
                step = proposal.record.step
                matching = [
                    (s, m) for s, m in votes if (m.ballot, m.step) == (proposal.ballot, step)
                ]
                for size in range(1, len(self._names) + 1):
                    for subset in combinations(matching, size):
                        learner = Consensus("learner", VoteState(), False, 0)
                        learner.advance(step - 1, self._names, 0, False)
                        for sender, vote in subset:
                            learner.handle_message(sender, vote)
                        learner.handle_message(self._names[0], Accept({}, proposal))
                        if learner.chosen:
                            chosen.add(learner.chosen)
            self._chosen[mask] = frozenset(chosen)
        return self._chosen[mask]

    def _describe_path(self, state: _State) -> list[str]:
        lines = []
        while state.parent:
            if isinstance(state.label, int):
                sender, recipient, message = self._messages[state.label]
                lines.append(f"{recipient} receives from {sender}: {message}")
            elif state.label:
                lines.append(": ".join(state.label))
            state = state.parent
        return lines[::-1]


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
