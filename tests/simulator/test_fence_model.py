"""An exhaustive search of restores, with the fence's rules and with each of them omitted.

The model is abstract, since the real core has too many states for a log of several slots: messages
are atomic, and no proposal loses. Every member starts from a backup of step 1, and backups of the
abandoned history (1, 2, 3) exist. In a log, steps are positive numbers and fences negative.
"""

from collections import deque
from itertools import combinations
from typing import NamedTuple

import pytest

from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import get_recovery_counts, has_recovery_quorum

UNRECOVERED, FENCING, FENCED = range(3)
BACKUPS = ((), (1,), (1, 2), (1, 2, 3))
FIRST_NEW_STEP = 10


class Model(NamedTuple):
    peer_count: int = 3
    max_steps: int = 1
    max_fences: int = 3
    changing_step: int = 0
    """This step of either history removes the changing peer, or with `is_addition` adds it."""
    is_addition: bool = False
    has_fence: bool = True
    compares_heads: bool = True
    needs_cold_quorum: bool = True


class Peer(NamedTuple):
    is_changing: bool = False
    log: tuple[int, ...] = (1,)
    vote: int = 0
    status: int = UNRECOVERED
    fence: int = 0
    is_provisional: bool = False
    has_bad_disk: bool = False


class State(NamedTuple):
    peers: tuple[Peer, ...]
    reported_log: tuple[int, ...] = (1,)
    step_count: int = 0
    fence_count: int = 0
    is_step_replaced: bool = False

    def replace_peer(self, index, peer):
        return self._replace(peers=(*self.peers[:index], peer, *self.peers[index + 1 :]))


def is_prefix(prefix, log):
    return log[: len(prefix)] == prefix


def is_conflict(first, second):
    return not (is_prefix(first, second) or is_prefix(second, first))


def is_member(model, peer, log):
    return not peer.is_changing or (model.changing_step in log) == model.is_addition


def append_value(model, peer, value):
    peer = peer._replace(log=(*peer.log, value), vote=0)
    if value == model.changing_step and (peer.is_provisional or peer.is_changing):
        peer = peer._replace(status=UNRECOVERED, fence=0)
    return peer._replace(is_provisional=False)


def list_recoveries(model, state, peer, others):
    """`others` are the members of the same list whose replies count."""
    member_count = sum(is_member(model, other, peer.log) for other in state.peers)
    for size in set(get_recovery_counts(member_count)):
        for replies in combinations(others, size):
            recovered_count = sum(other.status != UNRECOVERED for other in replies)
            if not has_recovery_quorum(member_count, 0, recovered_count, size):
                continue
            fenced_count = sum(other.status == FENCED for other in replies)
            votes = {other.vote for other in (peer, *replies) if len(other.log) == len(peer.log)}
            for vote in votes - {0} or {0}:
                recovered = peer._replace(vote=vote, is_provisional=vote == model.changing_step > 0)
                if not model.has_fence or has_recovery_quorum(member_count, 0, fenced_count, 0):
                    yield recovered._replace(status=FENCED, has_bad_disk=False)
                elif state.fence_count < model.max_fences:
                    yield recovered._replace(status=FENCING, fence=-1 - state.fence_count)


def is_fence_complete(model, state, peer, others):
    member_count = sum(is_member(model, other, peer.log) for other in state.peers)
    holder_count = sum(peer.fence in other.log for other in others)
    if not model.needs_cold_quorum and 1 + holder_count >= get_majority(member_count):
        return True
    fenced_count = sum(other.status == FENCED for other in others)
    return has_recovery_quorum(member_count, 0, fenced_count, holder_count)


def list_peer_changes(model, state, index):
    peer, others = state.peers[index], state.peers[:index] + state.peers[index + 1 :]
    yield peer._replace(status=UNRECOVERED, fence=0)
    if not any(other.has_bad_disk for other in others):
        yield from (Peer(peer.is_changing, log, has_bad_disk=True) for log in BACKUPS)
    for other in others:
        if len(other.log) > len(peer.log) and is_prefix(peer.log, other.log):
            yield append_value(model, peer, other.log[len(peer.log)])
    usable = [
        other
        for other in others
        if is_member(model, other, peer.log)
        and len(other.log) <= len(peer.log)
        and (is_prefix(other.log, peer.log) or not model.compares_heads)
    ]
    if peer.status == UNRECOVERED and is_member(model, peer, peer.log):
        is_changed = model.changing_step in peer.log
        same_list = [other for other in usable if (model.changing_step in other.log) == is_changed]
        yield from list_recoveries(model, state, peer, same_list)
    if peer.status == FENCING and is_fence_complete(model, state, peer, usable):
        yield peer._replace(status=FENCED, fence=0, has_bad_disk=False)


def list_commits(model, state):
    """One voter logs the value. Any voter may be fencing, unless the value is a new step."""
    for log in {peer.log for peer in state.peers}:
        members = [i for i, peer in enumerate(state.peers) if is_member(model, peer, log)]
        ready = [i for i in members if state.peers[i].log == log and state.peers[i].status]
        for indices in combinations(ready, get_majority(len(members))):
            voters, new_step = [state.peers[i] for i in indices], FIRST_NEW_STEP + state.step_count
            if not (values := {voter.vote for voter in voters} - {0}):
                values = {peer.fence for peer in state.peers if peer.fence} - set(log)
                is_fenced = all(voter.status == FENCED for voter in voters)
                values |= {new_step} if is_fenced and state.step_count < model.max_steps else set()
            for value in values:
                yield from list_learners(model, state, indices, value)


def list_learners(model, state, voter_indices, value):
    log = (*state.peers[voter_indices[0]].log, value)
    if value == model.changing_step:
        if not model.is_addition:  # It needs a majority of the remaining members too.
            count = sum(not state.peers[index].is_changing for index in voter_indices)
            if count < get_majority(model.peer_count - 1):
                return
        elif any(peer.has_bad_disk for peer in state.peers):
            return  # A new member counts as a bad disk, and only one is tolerated.
        else:
            peers = (peer._replace(has_bad_disk=peer.is_changing) for peer in state.peers)
            state = state._replace(peers=tuple(peers))
    if value > 0:
        state = state._replace(
            reported_log=max(state.reported_log, log, key=len),
            step_count=max(state.step_count, value + 1 - FIRST_NEW_STEP),
            is_step_replaced=is_conflict(log, state.reported_log),
        )
    for index in voter_indices:
        state = state.replace_peer(index, state.peers[index]._replace(vote=value))
    for index in voter_indices:
        yield state.replace_peer(index, append_value(model, state.peers[index], value))


def list_successors(model, state):
    for index in range(model.peer_count):
        for peer in list_peer_changes(model, state, index):
            fence_count = max(state.fence_count, -peer.fence)
            yield state.replace_peer(index, peer)._replace(fence_count=fence_count)
    yield from list_commits(model, state)


def is_violation(model, state):
    """A reported step is replaced, or a majority contradicts it, so that its holders exit."""
    members = [peer for peer in state.peers if is_member(model, peer, state.reported_log)]
    conflict_count = sum(is_conflict(peer.log, state.reported_log) for peer in members)
    return state.is_step_replaced or conflict_count >= get_majority(len(members))


def search_states(model):
    """Return the first violation or None, and the states that were visited."""
    changing_peer = Peer(bool(model.changing_step))
    first = State((*[Peer()] * (model.peer_count - 1), changing_peer))
    visited, queue = {first}, deque([first])
    while queue:
        for state in list_successors(model, queue.popleft()):
            if is_violation(model, state):
                return state, visited
            if (state := state._replace(peers=tuple(sorted(state.peers)))) not in visited:
                visited.add(state)
                queue.append(state)
    return None, visited


MODELS = {
    "fixed members": Model(),
    "abandoned removal": Model(max_fences=2, changing_step=2),
    "new removal": Model(max_fences=2, changing_step=FIRST_NEW_STEP),
    "abandoned addition": Model(max_fences=2, changing_step=2, is_addition=True),
    "new addition": Model(max_fences=2, changing_step=FIRST_NEW_STEP, is_addition=True),
}


@pytest.mark.parametrize("name", MODELS)
def test_no_restore_replaces_or_outvotes_a_reported_step(name):
    violation, visited = search_states(MODELS[name])
    assert violation is None
    assert any(state.step_count for state in visited)


@pytest.mark.parametrize("rule", ["has_fence", "compares_heads", "needs_cold_quorum"])
def test_each_rule_is_needed(rule):
    violation, _ = search_states(Model()._replace(**{rule: False}))
    assert violation
