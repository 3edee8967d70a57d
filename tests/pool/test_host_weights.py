"""Hosts with two weight versions, and with weight caches, in simulated time."""

from collections import Counter

import pytest

from burstmesh.testbed.simulator.pool_scenario import FIRST_CACHE_SEED
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.transfer.messages import Weights
from tests.support.pool_simulation import SHARD_S, SimulatedPool

HOSTS = {"workers_per_machine": 5, "core_count": 3, "has_host_aggregators": True}
LINKS = {"megabits_per_s": 2000, "peer_megabits_per_s": 2000}


def create_pool(cache_count, version_count):
    profile = HOSTS | {"cache_count": cache_count, "version_counts": (version_count,)}
    cap_bytes = 768 << 20 if cache_count > 1 else 2 * 10**9
    simulated = SimulatedPool(9, workers=15, cap_bytes=cap_bytes, profile=profile, **LINKS)
    assert simulated.scaled_model.plan.keeps_weights == (cache_count <= 1)
    process_count = len(simulated.launcher.workers)
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == process_count)
    return simulated


def count_chunks(simulated):
    """Count the chunks received from now on. A worker reads a window while a cache is missing."""
    counts = Counter()

    def handle_message(worker, link, message):
        if isinstance(message, Weights):
            is_window = simulated.launcher.profile.cache_count > 1 and not worker.is_aggregator
            counts["window" if is_window else "delta" if message.is_delta else "whole"] += 1

    simulated.launcher.on_message = handle_message
    return counts


@pytest.mark.parametrize(("cache_count", "version_count"), [(0, 2), (1, 2), (3, 1), (3, 2)])
def test_a_host_receives_one_whole_copy_and_then_one_delta_a_step(cache_count, version_count):
    simulated = create_pool(cache_count, version_count)
    counts, chunk_count = count_chunks(simulated), len(simulated.scaled_model.layout.chunks)
    simulated.run_overlapped_steps(5, exchange_s=SHARD_S / 2)
    assert simulated.pool.get_capacity().max_open_steps == version_count
    assert counts == {"whole": 3 * chunk_count, "delta": 4 * 3 * chunk_count}


@pytest.mark.parametrize(("cache_count", "version_count"), [(0, 2), (1, 2), (3, 1), (3, 2)])
@pytest.mark.parametrize("delay_s", [0.3, SHARD_S / 2, 1.3 * SHARD_S])
def test_the_weights_of_a_killed_process_stay_on_its_host(cache_count, version_count, delay_s):
    simulated = create_pool(cache_count, version_count)
    simulated.run_overlapped_steps(3)
    counts, chunk_count = count_chunks(simulated), len(simulated.scaled_model.layout.chunks)

    def kill_owner():
        generation = simulated.pool.context.generation
        members = (w for w in simulated.pool.manager.ready if w.generation == generation)
        owners = (w for w in members if w.registration.is_aggregator and w.plan.keeps_weights)
        simulated.get_worker(next(owners)).stop("killed")

    simulated.world.call_later(delay_s, kill_owner)
    simulated.run_overlapped_steps(4, exchange_s=SHARD_S / 2)
    assert simulated.counters["death"] == 1
    assert counts["whole"] <= chunk_count / 8
    assert not simulated.counters["weight_mismatch"]


def test_promises_hold_with_caches_under_mixed_faults():
    """In the last seed, a bit flips in a cache whose workers map one stage at a time."""
    outcomes = [run_pool_seed(FIRST_CACHE_SEED + index) for index in (1, 2, 4, 114)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
