"""A heartbeat confirms only its recipient's sums, unless the recipient leads."""

from collections import Counter, defaultdict

from burstmesh.mesh.messages import Heartbeat, PoolSum
from tests.support.lab_model import Lab, ModelMesh

STEP = 3


def test_each_follower_gets_only_its_own_receipts_and_repeats_no_sum():
    mesh = ModelMesh([Lab(is_streaming=True) for _ in range(4)], 512)
    mesh.run_steps(1)
    confirmed, sum_counts = defaultdict(set), Counter()
    for peer in mesh.peers:

        def record_message(
            sender, message, payload, name=peer.name, deliver=peer.node.handle_message
        ):
            if isinstance(message, Heartbeat):
                for receipt in message.get_step_report(STEP).receipts:
                    confirmed[name].update(shards for shards, _ in receipt.pool_sums)
            elif isinstance(message, PoolSum):
                sum_counts[sender, message.step_id, message.gradient_index] += 1
            deliver(sender, message, payload)

        peer.node.handle_message = record_message
    mesh.run_steps(STEP - 1)
    plan = mesh.plans[STEP]
    for peer in mesh.peers:
        is_leader = peer.node.consensus.is_leader
        expected = {a.shards for a in plan.assignments if is_leader or a.name == peer.name}
        assert confirmed[peer.name] == expected
    assert set(sum_counts.values()) == {1}
