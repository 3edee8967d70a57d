"""A paused worker holds the lock on its neighbor's weights, and an older step opens."""

import pytest

from burstmesh.transfer.weight_fetcher import LOCK_TIMEOUT_S
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S, create_warm_pool


def open_older_step(progress_s):
    """Return the pool, its two steps, and the paused reader of the newer one's weights."""
    simulated = create_warm_pool(2, workers=2, profile={"workers_per_machine": 2})
    newer = simulated.start_step(3)
    simulated.advance_time(progress_s)
    (owner,) = simulated.pool.step.topology.owners.values()
    (reader,) = (w for w in simulated.get_computing_workers() if w.worker_id != owner.name)
    assert reader.session.store.buffers and not reader.session.store.is_own_chunk(0)
    reader.process.pause()
    simulated.wait_until(
        lambda: any(map(simulated.pool.estimator.is_silent, simulated.pool.manager.ready))
    )
    return simulated, simulated.start_step(2, keeps_previous=True), newer, reader


def test_a_paused_reader_delays_the_older_step_only_by_the_lock_timeout():
    simulated, older, _, reader = open_older_step(SHARD_S / 4)
    assert simulated.finish_step(4 * SHARD_S, older) < LOCK_TIMEOUT_S + 4 * SHARD_S
    assert reader.session.store.segments.has_lost_claim()


@pytest.mark.parametrize("progress_s", [SHARD_S / 8, SHARD_S / 2])
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_reader_that_has_lost_its_claim_adds_no_sum_and_is_not_faulty(is_restored, progress_s):
    simulated, older, newer, reader = open_older_step(progress_s)
    simulated.wait_until(reader.session.store.segments.has_lost_claim, 2 * LOCK_TIMEOUT_S)
    if is_restored:
        simulated.finish_step(4 * SHARD_S, older)
        simulated.pool.close_step(older.step_id)
        simulated.advance_time(2)
    reader.process.resume()
    simulated.finish_step(4 * SHARD_S, older)
    simulated.pool.close_step(older.step_id)
    simulated.finish_step(4 * SHARD_S, newer)
    assert simulated.counters["claim_lost"] == 1
    assert not simulated.counters["checksum_mismatch"]


@pytest.mark.parametrize("has_reader", [False, True])
def test_a_lost_page_of_the_peers_segment_is_a_fault_of_the_peer(has_reader):
    simulated = PilotPool(1, [])
    machine = simulated.add_local_workers(1)
    simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    if not has_reader:
        simulated.kill_workers(machine)
    segments = simulated.pool.step.weights.store.segments
    segments._get_claim_entry(segments.own)[0] = 0
    simulated.start_worker(machine)
    simulated.wait_until(lambda: simulated.failures, 2 * SHARD_S)
    assert "the pool's copy" in simulated.failures.pop()
    simulated.run_step()
    assert not (simulated.failures or simulated.counters["checksum_mismatch"])
