"""With a gradient delay, the links or the pools are never idle. The times are simulated."""

from collections import Counter
from statistics import mean

import pytest

from burstmesh.mesh.messages import FetchReply, FinishedChunk, PoolSum
from burstmesh.mesh.node import MeshNode
from tests.support.lab_model import GRADIENT_S, Lab, ModelMesh

LINK_SHARE = 0.2


@pytest.fixture
def transfer_counts(monkeypatch):
    """How often each peer has received each chunk. All fetched chunks count under None."""
    counts, handle_message = Counter(), MeshNode.handle_message

    def count_transfer(node, sender, message, payload):
        if isinstance(message, PoolSum | FinishedChunk):
            chunk = (type(message), message.step_id, message.gradient_index)
            counts[sender, node.settings.name, chunk] += 1
        elif isinstance(message, FetchReply) and message.key.kind == "gradient_chunk":
            counts[None] += 1
        handle_message(node, sender, message, payload)

    monkeypatch.setattr(MeshNode, "handle_message", count_transfer)
    return counts


@pytest.mark.parametrize("has_shared_links", [True, False], ids=["fair", "FIFO"])
def test_steps_take_the_time_of_their_transfers(has_shared_links, transfer_counts, caplog):
    labs = [Lab(link_share=LINK_SHARE) for _ in range(4)]
    mesh = ModelMesh(labs, 512, has_shared_links=has_shared_links, gradient_delay=1)
    step_s = mean(mesh.run_steps(10)[4:])
    gather_s = mesh.peers[0].node.replica.gradient_bytes / mesh.bytes_per_s
    # A FIFO interface also carries its pool's sum.
    limit_s = 0.75 * (GRADIENT_S + gather_s) / LINK_SHARE + GRADIENT_S * (not has_shared_links)
    assert step_s == pytest.approx(limit_s, rel=0.05)
    assert "no delivery" not in caplog.text and all(mesh.count_shards())
    assert transfer_counts[None] == 0 and set(transfer_counts.values()) == {1}


def test_unequal_pools_stay_busy_and_repeat_no_shard():
    labs = [Lab(core_count=60), Lab(shard_s=20), Lab(shard_s=8), Lab()]
    mesh = ModelMesh(labs, 512, noise=0.05, has_shared_links=True, gradient_delay=1)
    step_s = mean(mesh.run_steps(12)[6:])
    limit_s = 512 / sum(lab.core_count / lab.shard_s for lab in labs) + Lab.transfer_s
    assert step_s == pytest.approx(limit_s, rel=0.1)
    assert {sum(mesh.count_shards(step)) for step in range(5, 13)} == {512}


def test_no_step_on_slower_links_takes_much_longer_than_its_transfers():
    labs = [Lab(link_share=0.15) for _ in range(4)]
    mesh = ModelMesh(labs, 512, has_shared_links=True, gradient_delay=1)
    durations_s, transfer_s = mesh.run_steps(12)[6:], 1.5 * GRADIENT_S / labs[0].link_share
    assert mean(durations_s) < transfer_s and max(durations_s) < 1.25 * transfer_s
    assert all(mesh.count_shards())


def test_an_owner_receives_no_later_sum_while_a_step_waits_for_its_pool(transfer_counts):
    labs = [Lab(), Lab(), Lab()]
    mesh = ModelMesh(labs, 384, noise=0.0, has_shared_links=True, gradient_delay=1)
    mesh.run_steps(1)
    labs[2].transfer_s = 1000

    def list_recipients():
        return {name for _, name, (_, step_id, _) in transfer_counts if step_id.step == 3}

    assert mesh.world.run_until(list_recipients, 60)
    mesh.world.run_until(lambda: False, 4)
    assert mesh.step == 1 and list_recipients() == {"p00", "p01"}
    labs[2].transfer_s = Lab.transfer_s
    mesh.run_steps(2)


def create_saturated_mesh():
    """Return the mesh, its leader, and another peer that has a backlog on all of its links."""
    labs = [Lab(link_share=LINK_SHARE) for _ in range(5)]
    mesh = ModelMesh(labs, 640, has_shared_links=True, gradient_delay=1)
    mesh.run_steps(3)
    leader, *_, peer = sorted(mesh.peers, key=lambda peer: not peer.node.consensus.is_leader)
    reachable = leader.node.neighbors.reachable
    assert mesh.world.run_until(lambda: len(reachable[peer.name].speed.backlogged_members) == 4, 99)
    return mesh, leader, peer


def test_busy_lab_that_only_the_leader_misses_for_six_seconds_keeps_its_work():
    mesh, leader, peer = create_saturated_mesh()
    plans = dict(leader.node.steps.get_plans())
    mesh.network.cuts["full queue"] = {(leader.name, peer.name), (peer.name, leader.name)}
    mesh.world.run_until(lambda: False, 6)
    assert peer.name not in leader.node.neighbors.reachable
    mesh.network.cuts.clear()
    mesh.run_steps(2)
    for step in (4, 5):
        assert mesh.plans[step].assignments == plans[step].assignments
        assert mesh.plans[step].owners == plans[step].owners


def test_sums_of_moved_chunks_leave_the_queues_of_a_slow_link():
    mesh, leader, peer = create_saturated_mesh()
    peer.lab.link_share /= 20
    plans = leader.node.steps.get_plans
    assert mesh.world.run_until(
        lambda: all(peer.name not in p.owners for p in plans().values()), 300
    )
    mesh.world.run_until(lambda: False, 2)
    links = [k for k in mesh.network.open_links if k.remote.name == peer.name]
    assert len(links) == 4
    assert not [frame for k in links for frame in list(k.frames)[1:] if frame[3][1:2] == (False,)]
    mesh.run_steps(3)
