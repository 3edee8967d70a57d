"""Hosts of eight cores finish a step together, in simulated time. `finish_step` checks each sum."""

import random
from collections import Counter, defaultdict

import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.pool import reconciler
from burstmesh.pool.scheduling.cores import assign_threads
from burstmesh.pool.scheduling.threads import divide_cores
from burstmesh.testbed.worker_faults import WorkerFaults
from tests.support.pool_simulation import SHARD_S, create_warm_pool

CORE_COUNT = 8
PLAN = {"max_threads": 8, "max_shards": 1}


def create_hosts(shard_count, host_count, workers_per_host=11, **settings):
    profile = {"workers_per_machine": workers_per_host, "core_count": CORE_COUNT}
    profile |= {"has_host_aggregators": True, "version_counts": (2,)}
    workers = host_count * workers_per_host
    simulated = create_warm_pool(
        shard_count, workers=workers, profile=profile, plan=PLAN, **settings
    )
    simulated.world.job_stall_probability = 0
    return simulated


def list_end_times(simulated):
    """Return, for each host, when each of its attempts of the latest step last advanced."""
    end_times = defaultdict(list)
    for attempt in simulated.pool.step.scheduler.attempts.values():
        if attempt.fraction > 0.9:
            end_times[attempt.worker.host].append(attempt.advanced_at)
    return list(end_times.values())


@pytest.mark.parametrize("shard_count", [7, 9, 10, 11])
def test_the_attempts_of_one_host_end_together(shard_count):
    simulated = create_hosts(shard_count, 1)
    assert simulated.run_step() < 1.08 * shard_count / CORE_COUNT * SHARD_S
    (end_times,) = list_end_times(simulated)
    assert len(end_times) == shard_count
    assert max(end_times) - min(end_times) < 0.15 * SHARD_S


@pytest.mark.parametrize("delay_s", [0.0, 0.2 * SHARD_S])
@pytest.mark.parametrize("host_index", range(3))
def test_hosts_end_together_although_one_turns_slow(host_index, delay_s):
    simulated = create_hosts(26, 3)
    simulated.start_step()
    simulated.advance_time(delay_s)
    simulated.launcher.machines[host_index].cost_factor = 1 / 0.7
    assert simulated.finish_step() < 1.15 * 10 / CORE_COUNT * SHARD_S  # At best 7, 9 and 10.
    end_times = list(map(max, list_end_times(simulated)))
    assert max(end_times) - min(end_times) < 0.3 * SHARD_S


def test_shards_beyond_the_cores_go_to_a_host_that_joins_within_the_step():
    simulated = create_hosts(30, 2)
    simulated.start_step()
    for index in range(11):
        simulated.launcher.launch(f"pilot-{index}")
    assert simulated.finish_step() < 1.6 * SHARD_S
    assert len(list_end_times(simulated)) == 3


def test_the_other_hosts_share_the_work_of_a_lost_one():
    simulated = create_hosts(26, 3)
    simulated.launcher.refuses_launches = True
    simulated.start_step()
    simulated.advance_time(0.2 * SHARD_S)
    simulated.launcher.remove_machine(simulated.launcher.machines[0])
    assert simulated.finish_step() < 1.15 * 26 / (2 * CORE_COUNT) * SHARD_S
    assert simulated.counters["retry"] >= CORE_COUNT


@pytest.mark.parametrize("workers_per_host", [8, 11])
def test_the_newer_step_does_not_delay_the_older(workers_per_host):
    simulated = create_hosts(20, 2, workers_per_host)
    expected_s = simulated.run_step()
    older, newer = simulated.start_step(), simulated.start_step(keeps_previous=True)
    assert simulated.finish_step(step=older) < 1.03 * expected_s
    assert simulated.finish_step(step=newer) < 2.03 * expected_s
    assert not simulated.counters["retry"]


@pytest.mark.parametrize("seed", range(4))
def test_every_reconciliation_keeps_the_invariants_of_the_cores(seed, monkeypatch):
    generator, counts = random.Random(seed), Counter()
    faults = WorkerFaults(slow_fraction=0.1, mean_lifetime_steps=15, step_seconds=SHARD_S)
    fields = (generator.randint(14, 24), 2, generator.choice([8, 11]))
    simulated = create_hosts(*fields, faults=faults, seed=seed)

    def check_cores(estimator, schedulers):
        assign_threads(estimator, schedulers)
        for cpu_set in {worker.cpu_set for worker in estimator.running}:
            attempts = [a for a in estimator.get_remaining_works(cpu_set) if a.state != "blocked"]
            if not attempts:
                continue
            oldest = [a for a in attempts if a.step == min(other.step for other in attempts)]
            assert max(oldest, key=lambda attempt: attempt.remaining_work).thread_count
            assert sum(attempt.thread_count for attempt in attempts) >= min(
                len(attempts), CORE_COUNT
            )
            if any(attempt.thread_count > 1 for attempt in attempts):
                working = [a for a in attempts if a.state == "computing" and a in oldest]
                assert sum(attempt.thread_count for attempt in working) <= CORE_COUNT
            counts["paused"] += any(not attempt.thread_count for attempt in attempts)

    monkeypatch.setattr(reconciler, "assign_threads", check_cores)
    simulated.run_overlapped_steps(4, exchange_s=generator.uniform(0, SHARD_S))
    assert counts["paused"] and simulated.counters["retry"]


@given(st.lists(st.floats(0, 3), max_size=20), st.integers(1, 32), st.integers(1, 8))
def test_no_core_idles_and_no_attempt_has_more_threads_than_a_less_advanced_one(
    works, core_count, max_threads
):
    counts = divide_cores(works, core_count, max_threads, max_lag=0.15)
    assert sum(counts) == min(core_count, max_threads * len(works))
    assert max(counts, default=0) <= max_threads
    for work, count in zip(works, counts, strict=True):
        later_counts = [n for other, n in zip(works, counts, strict=True) if other > work + 1e-9]
        assert count <= max(min(later_counts, default=count), work <= 0.15)
