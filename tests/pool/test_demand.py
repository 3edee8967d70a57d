"""When a pool releases its workers and requests them again, in simulated time."""

import pytest

from burstmesh.pool.demand import MeshState
from burstmesh.testbed.simulator import engine
from burstmesh.training.shards import ShardSet
from tests.support.pool_simulation import create_warm_pool

TIMEOUT_S = 100


def create_pool():
    simulated = create_warm_pool(4, workers=4, idle_timeout_s=TIMEOUT_S)
    simulated.run_step()
    return simulated


def sample_workers(simulated, duration_s, get_state):
    """Return the number of launched workers at each second."""
    counts = []
    for second in range(duration_s):
        simulated.pool.update_demand(get_state(second), simulated.pool.context.config.workers)
        simulated.world.run_events(simulated.world.time + 1)
        counts.append(len(simulated.launcher.workers))
    return counts


def test_blocked_mesh_holds_no_workers_and_gets_them_back_at_once():
    simulated = create_pool()
    counts = sample_workers(simulated, 20 * TIMEOUT_S, lambda _: MeshState(2, True, True))
    assert set(counts[:TIMEOUT_S]) == {4} and set(counts[TIMEOUT_S + 5 :]) == {0}
    assert sample_workers(simulated, 2, lambda _: MeshState(2, False, False))[-1] == 4
    simulated.run_step()


def test_step_that_outlasts_the_timeout_brings_the_workers_back_with_its_commit():
    simulated = create_pool()
    counts = sample_workers(
        simulated, 152, lambda second: MeshState(2 + second // 150, False, True)
    )
    assert (counts[149], counts[151]) == (0, 4)


def test_timeout_lasts_three_long_steps_also_for_pilots_unless_the_mesh_is_blocked():
    simulated, state = create_pool(), MeshState(2, False, True, step_s=2 * TIMEOUT_S)
    assert set(sample_workers(simulated, 5 * TIMEOUT_S - 5, lambda _: state)) == {4}
    assert simulated.pool.update_demand(state, 4)
    counts = sample_workers(simulated, TIMEOUT_S, lambda _: state)
    assert not simulated.pool.update_demand(state, 4) and set(counts) == {4}
    assert sample_workers(simulated, 10, lambda _: state)[-1] == 0
    blocked = state._replace(is_blocked=True)
    assert sample_workers(create_pool(), TIMEOUT_S + 5, lambda _: blocked)[-1] == 0


@pytest.mark.parametrize("is_required", [True, False])
def test_idle_pool_launches_for_a_repetition_that_the_step_waits_for(is_required):
    simulated, shards, state = create_pool(), ShardSet.from_range(0, 1), MeshState(1, False, True)
    assert sample_workers(simulated, TIMEOUT_S + 5, lambda _: state)[-1] == 0
    tokens = engine.read_shards(simulated.step_id.step, shards)
    simulated.pool.repeat_shards(simulated.step_id, shards, tokens, is_required)
    sample_workers(simulated, TIMEOUT_S, lambda _: state)
    assert bool(simulated.repetitions) == is_required


def test_pool_that_had_no_shards_grows_within_the_step_that_gives_it_many():
    simulated = create_warm_pool(12, workers=12)
    simulated.start_step()
    for _ in range(8):
        simulated.pool.manager.launches.add_demand(0, 12)
    assert simulated.pool.manager.launches.desired_count == 2
    assert sample_workers(simulated, 3, lambda _: MeshState(1, False, True))[-1] == 12
    simulated.finish_step()


def test_lab_that_gets_no_shards_retries_rarely_unless_no_other_has_workers():
    simulated = create_pool()
    counts = sample_workers(simulated, 40 * TIMEOUT_S, lambda s: MeshState(2 + s // 9, False, True))
    held_share = sum(map(bool, counts[10 * TIMEOUT_S :])) / (30 * TIMEOUT_S)
    assert 0.05 < held_share < 0.15 and counts[-1] == 0
    assert sample_workers(simulated, 2, lambda _: MeshState(10_000, False, False))[-1] == 4


def test_stall_of_unknown_cause_is_retried_with_a_backoff():
    simulated = create_pool()
    counts = sample_workers(simulated, 8 * TIMEOUT_S, lambda _: MeshState(2, False, False))
    assert [counts[time] for time in (50, 150, 250, 350, 450, 750)] == [4, 0, 0, 4, 0, 0]


def test_queued_launches_are_kept_whatever_the_shards_of_the_steps():
    simulated = create_warm_pool(4, workers=8, idle_timeout_s=TIMEOUT_S)
    launches = simulated.pool.manager.launches
    simulated.launcher.launch = lambda worker_id: None
    for worker in list(simulated.launcher.workers.values()):
        worker.stop("killed")
    sample_workers(simulated, 3 * TIMEOUT_S, lambda second: MeshState(second, False, True))
    for _ in range(20):
        launches.add_demand(0, 0)
    assert launches.desired_count == 8


def test_surplus_workers_are_released():
    simulated = create_warm_pool(2, step_count=10, workers=12)
    assert simulated.pool.manager.launches.desired_count == 6
