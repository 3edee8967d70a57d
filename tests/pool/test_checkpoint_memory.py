"""The memory of a worker that holds others' stage boundaries."""

from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.transfer.messages import Boundary, BoundaryCredit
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


def test_paused_sender_keeps_no_credit_for_a_boundary_after_its_step(monkeypatch):
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(4, workers=4, profile=profile)
    workers = list(simulated.launcher.workers.values())
    (holder,) = [worker for worker in workers if worker.is_aggregator]
    store, send, paused = holder.session.worker._checkpoints, SimulatedLink.send, []

    def pause_first_receiver(link, message, *arguments, **options):
        if isinstance(message, BoundaryCredit) and not paused:
            paused.extend(worker for worker in workers if worker.host.identity == link.remote)
            paused[0].process.pause()
        send(link, message, *arguments, **options)

    monkeypatch.setattr(SimulatedLink, "send", pause_first_receiver)
    simulated.run_step()
    assert paused and not store._reserved_bytes
