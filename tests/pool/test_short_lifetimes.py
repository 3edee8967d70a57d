"""A task advances through its checkpoints, although no worker lives for a forward pass."""

import pytest

from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.testbed.simulator.pool_scenario import create_target_run, get_target_engine
from burstmesh.transfer.messages import Boundary, CheckpointReply
from burstmesh.worker.attempt import AttemptRunner
from burstmesh.worker.planner import get_smallest_cap, plan_memory
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

BOUNDARY_BYTES = 32
"""A simulated boundary is one hash."""
MAX_KILL_COUNT = 80


def finish_step_under_kills(simulated):
    """Kill each worker after it has computed for a fifth of a shard's time."""
    simulated.start_step()
    scheduler = simulated.pool.step.scheduler
    for _ in range(MAX_KILL_COUNT):
        simulated.wait_until(
            lambda: (
                simulated.is_step_finished
                or any(a.state == "computing" for a in scheduler.running.values())
            )
        )
        simulated.advance_time(SHARD_S / 5)
        if simulated.is_step_finished:
            break
        for worker in simulated.get_computing_workers():
            worker.stop("killed")
        simulated.advance_time(0.1)
    assert simulated.is_step_finished, simulated.pool.get_status().waiting_for
    simulated.finish_step()
    assert simulated.counters["death"] > 4 and simulated.counters["resumed_from_gradient"]


def test_a_retry_at_the_smallest_cap_loads_a_gradient_and_the_activation_below(monkeypatch):
    """With the gradient alone, it would repeat the forward pass from the first stage."""
    run, engine = create_target_run(1), get_target_engine("mixed")
    smallest = plan_memory(run, engine, get_smallest_cap(run, engine))
    boundary_count = smallest.checkpoint_bytes // smallest.boundary_size
    plan = {"checkpoint_bytes": boundary_count * BOUNDARY_BYTES, "boundary_size": BOUNDARY_BYTES}
    simulated = create_warm_pool(1, workers=1, plan=plan)
    start_job, checkpoints = AttemptRunner.start_job, []

    def record_checkpoint(attempt):
        checkpoints.append(sorted(key[1:] for key in attempt.job.checkpoint))
        start_job(attempt)

    monkeypatch.setattr(AttemptRunner, "start_job", record_checkpoint)
    simulated.start_step()
    for attempt_count, fraction in enumerate([0.1, 0.1, 0.7], 1):
        simulated.wait_until(lambda count=attempt_count: len(checkpoints) == count)
        simulated.advance_time(fraction * SHARD_S)
        simulated.get_computing_workers()[0].stop("killed")
    simulated.finish_step()
    stage_index = checkpoints[3][-1][1]
    assert checkpoints[3] == [("activation", stage_index - 1), ("gradient", stage_index)]


def test_retries_advance_if_their_checkpoints_wait_on_the_link_of_the_peer(monkeypatch):
    simulated, send = create_warm_pool(1, workers=1), SimulatedLink.send

    def delay_checkpoint(link, message, *arguments):
        if link.host is simulated.host and isinstance(message, Boundary | CheckpointReply):
            simulated.process.call_later(3.0, lambda: send(link, message, *arguments))
        else:
            send(link, message, *arguments)

    monkeypatch.setattr(SimulatedLink, "send", delay_checkpoint)
    finish_step_under_kills(simulated)


@pytest.mark.parametrize(("host_count", "host_size"), [(1, 3), (3, 1), (2, 2)])
def test_a_step_ends_if_every_pilot_dies_halfway_through_the_weights(host_count, host_size):
    megabits_per_s, machines = 100, set()
    simulated = SimulatedPool(
        3,
        workers=host_count * host_size,
        profile={"workers_per_machine": host_size, "has_host_aggregators": host_size > 1},
        plan={"fetch_bytes": 2 << 20},
        cap_bytes=2 * 10**9,
        megabits_per_s=megabits_per_s,
        peer_megabits_per_s=1000,
    )
    launcher = simulated.launcher
    simulated.start_step()
    transfer_s = simulated.weight_bytes / simulated.scaled_model.scale_rate(megabits_per_s)

    def limit_lifetime(worker):
        if worker.machine not in machines:
            machines.add(worker.machine)
            simulated.world.call_later(
                transfer_s / 2, lambda: launcher.remove_machine(worker.machine)
            )

    launcher.on_start = limit_lifetime
    for worker in launcher.workers.values():
        limit_lifetime(worker)
    simulated.finish_step(max_stall_s=20 * transfer_s)
    assert len(machines) > 4 * host_count


def create_functions(shard_count, worker_count):
    profile = {"launch_s": 0.3, "leaf_probability": 1.0}
    return create_warm_pool(shard_count, workers=worker_count, profile=profile)


def list_first_attempt_specs(simulated):
    """Run a step, and return the checkpoint specifications of attempts without a predecessor."""
    specs = []

    def record_specs(worker, link, message):
        for spec in getattr(message, "attempts", ()):
            attempt = simulated.pool.step.scheduler.attempts.get(spec.source.role_id)
            if attempt and spec.checkpoint and not attempt.task.lost_workers:
                specs.append(spec.checkpoint)

    simulated.launcher.on_message = record_specs
    simulated.run_step()
    assert specs
    return specs


def test_first_attempts_save_every_boundary_while_the_workers_die_young():
    simulated = create_functions(8, 4)

    def limit_lifetime(worker, lifetime_s=1.5 * SHARD_S):
        worker.process.call_later(lifetime_s, lambda: worker.stop("killed"))

    simulated.launcher.on_start = limit_lifetime
    for index, worker in enumerate(list(simulated.launcher.workers.values()), 1):
        limit_lifetime(worker, 0.3 * index * SHARD_S)
    simulated.run_step()
    assert simulated.counters["death"] >= 4
    for spec in list_first_attempt_specs(simulated):
        assert (spec.address, spec.interval_s, spec.includes_activations) == (None, 0, True)
    simulated.launcher.on_start = lambda worker: None
    for _ in range(3):
        simulated.run_step()
    assert not any(spec.includes_activations for spec in list_first_attempt_specs(simulated))


def test_the_loss_of_one_host_is_no_sign_of_short_lifetimes():
    simulated = create_warm_pool(8, workers=8, profile={"workers_per_machine": 4})
    simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    simulated.launcher.remove_machine(simulated.launcher.machines[0])
    simulated.wait_until(lambda: simulated.counters["retry"])
    assert simulated.counters["death"] == 4
    assert not simulated.pool.estimator.has_short_lifetimes
    simulated.finish_step()
