"""Open bugs of audits. Each test states the expected behaviour."""

import pytest

from burstmesh.directory.host_evidence import EVIDENCE_FILE_NAME
from burstmesh.testbed.simulator import engine
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ShardSet
from tests.pool.test_evidence import FAULTY_HOST, exclude_faulty_host, start_pool
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S, create_warm_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a late verdict is only logged")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an overdue audit has no timeout")
def test_the_wait_for_an_overdue_audit_behind_a_1000_times_slower_link_is_bounded():
    settings = {"profile": {"workers_per_machine": 3}, "megabits_per_s": 4000}
    simulated = create_warm_pool(2, workers=6, audit_fraction=0.5, **settings)
    for worker in simulated.launcher.workers.values():
        worker.host.bytes_per_s /= 1000 if worker.machine is simulated.launcher.machines[0] else 1
    for _ in range(8):
        simulated.start_step()
        is_delivered = simulated.world.run_until(lambda: simulated.sums, 40 * SHARD_S)
        assert is_delivered, simulated.pool.get_status().waiting_for


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pool's hosts are lost too")
def test_an_excluded_host_does_not_confirm_itself_after_damage_to_the_evidence(tmp_path):
    exclude_faulty_host(tmp_path)
    (tmp_path / EVIDENCE_FILE_NAME).write_bytes(b"")
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.start_step()
    simulated.advance_time(10 * SHARD_S)
    assert not simulated.sums
