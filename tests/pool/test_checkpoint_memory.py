"""The memory of a worker that holds others' stage boundaries."""

from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.transfer.messages import Boundary
from tests.support.pool_simulation import SHARD_S, create_warm_pool

BUDGET_BYTES = 4 * 32
"""Four simulated boundaries, each of which is one hash."""


def test_a_paused_holder_is_sent_no_more_boundaries_than_its_budget_holds(monkeypatch):
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(12, workers=12, profile=profile)
    (holder,) = [w for w in simulated.launcher.workers.values() if w.is_aggregator]
    holder.session.worker._checkpoints._budget_bytes = BUDGET_BYTES
    send, sizes = SimulatedLink.send, []

    def record_boundary(link, message, payload=None, on_sent=None):
        if isinstance(message, Boundary) and link.remote == holder.host.identity:
            sizes.append(len(payload))
        send(link, message, payload, on_sent)

    monkeypatch.setattr(SimulatedLink, "send", record_boundary)
    simulated.start_step()
    simulated.wait_until(lambda: len(sizes) >= 12)
    simulated.advance_time(0.1)
    sizes.clear()
    holder.process.pause()
    simulated.advance_time(0.2 * SHARD_S)
    assert sum(sizes) <= BUDGET_BYTES
    assert sum(len(task.checkpoint_holders) for task in simulated.tasks) == 12
    holder.process.resume()
    simulated.wait_until(lambda: sum(sizes) > BUDGET_BYTES, SHARD_S)
    simulated.finish_step()
