"""What a pool reports about sums that it has delivered."""

import pytest

from burstmesh.testbed.simulator import engine
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ShardSet
from tests.support.faulty_hosts import PilotPool, flip_low_bit


def test_a_verdict_after_delivery_is_reported_to_the_mesh(monkeypatch):
    simulated = PilotPool(2, [1], has_earlier_norms=True)
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    chunk_indices = range(len(simulated.scaled_model.layout.gradient_chunks))

    def assign_shard(index):
        shards = ShardSet.from_range(index, index + 1)
        tokens = engine.read_shards(simulated.step_id.step, shards)
        simulated.pool.assign(simulated.step_id, shards, tokens, chunk_indices)

    monkeypatch.setattr(simulated, "assign_shards", lambda: assign_shard(0))
    accusations = []
    simulated.handle_pool_accusation = lambda *arguments: accusations.append(arguments)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.is_step_finished)
    simulated.list_workers(faulty)[0].compute.next_error = GradientRangeError(1)
    assign_shard(1)
    simulated.wait_until(lambda: simulated.counters["range_error"])
    assert simulated.is_held
    simulated.wait_until(lambda: not simulated.is_held)
    assert accusations == [(simulated.add_local_workers(0).name, []), (faulty.name, [1])]


@pytest.mark.parametrize(("audit_fraction", "expected_steps"), [(0, [2, 3]), (1, [])])
def test_an_accusation_names_the_last_two_steps_with_unconfirmed_terms(
    audit_fraction, expected_steps
):
    simulated, accusations = PilotPool(2, [1, 1], audit_fraction=audit_fraction), []
    simulated.handle_pool_accusation = lambda *arguments: accusations.append(arguments)
    for _ in range(3):
        simulated.run_step()
    manager, new_machine = simulated.pool.manager, simulated.add_machine(1)
    first_worker, _, new_worker = manager.ready
    for worker in (new_worker, first_worker):
        manager.add_suspects([worker], "is suspect")
    assert accusations == [(new_machine.name, []), (first_worker.host.name, expected_steps)]
