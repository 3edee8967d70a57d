"""What a pool reports about sums that it has delivered."""

import pytest

from burstmesh.pool.domains import Level
from burstmesh.testbed.simulator import engine
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ShardSet
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def test_a_verdict_after_delivery_is_reported_to_the_mesh(monkeypatch):
    simulated = PilotPool(2, [1])
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    chunk_indices = range(len(simulated.scaled_model.layout.gradient_chunks))

    def assign_shard(index):
        shards = ShardSet.from_range(index, index + 1)
        tokens = engine.read_shards(simulated.step_id.step, shards)
        simulated.pool.assign(simulated.step_id, shards, tokens, chunk_indices)

    monkeypatch.setattr(simulated, "assign_shards", lambda: assign_shard(0))
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums)
    simulated.list_workers(faulty)[0].compute.next_error = GradientRangeError(1)
    assign_shard(1)
    simulated.wait_until(lambda: simulated.counters["range_error"])
    simulated.add_machine(1)
    simulated.add_machine(1)
    simulated.wait_until(lambda: simulated.counters["late_audit"])
    simulated.advance_time(10 * SHARD_S)
    first_shard_sums = [s for s in simulated.sums if s.shards == ShardSet.from_range(0, 1)]
    assert simulated.failures or len(first_shard_sums) > len(chunk_indices)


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
        manager.ledger.add_suspects([worker], "is suspect", Level.NONE)
    assert accusations == [(new_machine.name, []), (first_worker.host.name, expected_steps)]
