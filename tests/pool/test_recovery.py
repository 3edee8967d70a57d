"""A pool returns to its normal behavior after a fault has ended, in simulated time."""

import pytest

from tests.support.pool_simulation import SHARD_S, create_warm_pool

HOSTS = {"workers_per_machine": 4, "has_host_aggregators": True}


def list_unreachable(simulated):
    pool = simulated.pool
    return [worker for worker in pool.manager.ready if not pool.step.topology.is_listening(worker)]


@pytest.mark.parametrize(("machine_count", "replaces_workers"), [(1, False), (4, False), (1, True)])
def test_aggregators_relay_again_after_a_cut_has_healed(machine_count, replaces_workers):
    simulated = create_warm_pool(12, 3, workers=16, profile=HOSTS)
    _, weight_bytes, sum_bytes = simulated.measure_step()
    machines = simulated.launcher.machines
    simulated.cut_machines(machines[:machine_count], machines)
    for _ in range(5):
        simulated.run_step()
    unreachable = list_unreachable(simulated)
    assert any(worker.registration.is_aggregator for worker in unreachable)

    simulated.network.cuts.clear()
    for worker in list(simulated.pool.manager.ready) if replaces_workers else ():
        if worker is not unreachable[0]:  # Those whose dials have failed are among the others.
            simulated.get_worker(worker).stop("killed")
    for _ in range(8):
        simulated.run_step()
    assert list_unreachable(simulated) == []
    _, healed_weight_bytes, healed_sum_bytes = simulated.measure_step()
    assert healed_weight_bytes < 1.1 * weight_bytes
    assert healed_sum_bytes < 1.1 * sum_bytes


def test_probes_across_a_permanent_cut_delay_no_step():
    simulated = create_warm_pool(6, 3, workers=8, profile=HOSTS)
    fault_free_s = simulated.run_step()
    simulated.cut_machines(simulated.launcher.machines, simulated.launcher.machines)
    workers = list(simulated.pool.manager.ready)
    while list_unreachable(simulated) != workers:
        simulated.run_step()
        assert simulated.step_id.step < 100
    for _ in range(12):
        assert simulated.run_step() < 1.1 * fault_free_s
        assert list_unreachable(simulated) == workers


@pytest.mark.parametrize("seed", range(4))
def test_the_clock_of_the_pool_stands_still_while_the_peer_is_paused(seed):
    simulated = create_warm_pool(8, 3, workers=12, seed=seed)
    context, readings = simulated.pool.context, []
    get_time = context.get_time

    def record_time():
        readings.append(get_time())
        return readings[-1]

    context.get_time = record_time
    simulated.start_step()
    simulated.advance_time(SHARD_S / 4 + 0.031 * seed)
    pause_s = 2 * SHARD_S
    simulated.process.pause()
    simulated.advance_time(pause_s)
    simulated.process.resume()
    duration_s = simulated.finish_step()

    assert duration_s > pause_s
    assert readings == sorted(readings)
    assert readings[-1] - readings[0] == pytest.approx(duration_s - pause_s, abs=1.0)
    assert not simulated.counters["death"] and not simulated.counters["retry"]
