"""A follower's heartbeats do not multiply with the members, and overload only slows a mesh."""

from collections import Counter, deque
from functools import partial

import pytest

from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.mesh.heartbeat_sender import FOLLOWERS_PER_TICK
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.neighbors import MIN_TIMEOUT_S
from burstmesh.mesh.node import BATCH_DELAY_S
from burstmesh.mesh.planning.link_probe import PaddingSender
from burstmesh.mesh.ticker import MIN_TICK_INTERVAL_S
from tests.support.control_traffic import ControlTraffic
from tests.support.lab_model import Lab, ModelMesh


@pytest.fixture(autouse=True)
def omit_padding(monkeypatch):
    """It would be most of the simulated events."""
    monkeypatch.setattr(PaddingSender, "fill_link", lambda *arguments: None)


def create_mesh(member_count):
    mesh = ModelMesh([Lab(shard_s=1.0, transfer_s=0.0) for _ in range(member_count)], member_count)
    mesh.bytes_per_s *= 100
    return mesh


def find_leader(mesh):
    return next(peer for peer in mesh.peers if peer.node.consensus.is_leader)


def test_mesh_commits_through_a_killed_leader_with_few_heartbeats():
    member_count = 24
    mesh = create_mesh(member_count)
    mesh.step_factors[2] = 6
    mesh.run_steps(1)
    counts = Counter()
    for peer in mesh.peers:
        peer.host.on_send = lambda message, name=peer.name: counts.update([(name, type(message))])
    (duration_s,) = mesh.run_steps(1)
    leader = find_leader(mesh)
    # Every member hears of the commit, and of the start and the end of a backlog.
    limit = (FOLLOWERS_PER_TICK + 1) * duration_s / MIN_TICK_INTERVAL_S + 3 * member_count
    assert max(counts[peer.name, Heartbeat] for peer in mesh.peers if peer is not leader) <= limit
    assert counts[leader.name, Heartbeat] > 2 * limit
    leader.stop()
    mesh.run_steps(1)
    assert mesh.plans[mesh.step].version[0].leader != leader.name


def test_messages_between_two_followers_do_not_grow_with_the_members(monkeypatch):
    """Their number is linear in the members, by the previous test, and so their bytes are."""
    traffic, message_bytes = ControlTraffic(monkeypatch), []
    for member_count in (6, 24):
        mesh = create_mesh(member_count)
        mesh.run_steps(2)
        traffic.messages.clear()
        mesh.run_steps(1)
        message_bytes.append(traffic.get_max_sizes(excluded_name=find_leader(mesh).name))
    for message_type in (Heartbeat, Accepted):  # A list of names would add 4 bytes a member.
        assert message_bytes[1][message_type] - message_bytes[0][message_type] < 24 - 6


@pytest.mark.parametrize("member_count", [4, 16])
def test_every_member_detects_a_paused_one_within_the_minimum_timeout(member_count):
    mesh = create_mesh(member_count)
    mesh.run_steps(1)
    leader = find_leader(mesh)
    follower, *others = [peer for peer in mesh.peers if peer is not leader]
    assert all(len(peer.node.get_peers()) == member_count for peer in others)
    leader.process.pause()
    follower.process.pause()
    assert mesh.world.run_until(
        lambda: all(len(peer.node.neighbors.reachable) == len(others) - 1 for peer in others),
        MIN_TIMEOUT_S + 2 * MIN_TICK_INTERVAL_S,
    )


class SlowCpu:
    """Makes each message that a peer sends or receives occupy its event thread for `cost_s`."""

    def __init__(self, peer, cost_s):
        self._world, self._cost_s, self._busy_until = peer.process.world, cost_s, 0.0
        self._process, self._callbacks = peer.process, deque()
        get_time, handle_message = peer.process.get_time, peer.node.links.handle_message
        self._process.get_time = lambda: get_time() + max(0.0, self._busy_until - self._world.time)
        peer.host.on_send = lambda message: self._add_cost()
        peer.node.links.handle_message = lambda *a: self._queue_callback(
            partial(handle_message, *a)
        )

    def _add_cost(self):
        self._busy_until = max(self._busy_until, self._world.time) + self._cost_s

    def _queue_callback(self, callback):
        self._callbacks.append(callback)
        if len(self._callbacks) == 1:
            self._run_callback()

    def _run_callback(self):
        if self._busy_until <= self._world.time:
            self._add_cost()
            self._callbacks.popleft()()
        if self._callbacks:
            self._world.call_at(self._busy_until, self._run_callback, self._process)


def test_peers_that_cannot_afford_the_heartbeat_rate_commit_through_a_killed_leader():
    mesh = create_mesh(8)
    mesh.run_steps(1)
    for peer in mesh.peers:
        SlowCpu(peer, cost_s=MIN_TICK_INTERVAL_S / 4)
    mesh.run_steps(3)
    assert all(len(peer.node.get_peers()) == 8 for peer in mesh.peers)
    find_leader(mesh).stop()
    assert max(mesh.run_steps(3)) < 60


def test_batched_updates_occur_in_elections_and_delay_no_other_step(monkeypatch):
    monkeypatch.setattr("burstmesh.mesh.node.BATCHED_MEMBER_COUNT", 2)
    mesh = create_mesh(8)
    mesh.run_steps(2)
    delays_s = []
    for peer in mesh.peers:
        batched_update = peer.node._batched_update

        def record_delay(delay_s, schedule=batched_update.schedule):
            delays_s.append(delay_s)
            schedule(delay_s)

        batched_update.schedule = record_delay
    mesh.run_steps(3)
    assert not delays_s
    leader = find_leader(mesh)
    leader.stop()
    mesh.run_steps(2)
    assert set(delays_s) == {4 * BATCH_DELAY_S}
    assert mesh.plans[mesh.step].version[0].leader != leader.name
