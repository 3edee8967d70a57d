"""Launches that hang or wait in a queue, and whose errors cause a backoff, in simulated time."""

import pytest

from burstmesh.launch.launcher import WorkerExit
from tests.support.pool_simulation import create_warm_pool


def kill_workers(simulated):
    for worker in list(simulated.launcher.workers.values()):
        worker.stop("killed")


def delay_launches(simulated, get_delay_s, cancellation_s=0):
    """Put a queue before the launcher. Return the ids of the launches that are cancelled in it."""
    launcher, timers, cancelled_ids = simulated.launcher, {}, []
    launch, terminate = launcher.launch, launcher.terminate
    launches = simulated.pool.manager.launches

    def start_worker(worker_id):
        del timers[worker_id]
        launch(worker_id)

    def queue_launch(worker_id):
        timers[worker_id] = simulated.process.call_later(
            get_delay_s(), lambda: start_worker(worker_id)
        )

    def cancel_launch(worker_id):
        if worker_id not in timers:
            return terminate(worker_id)
        timers.pop(worker_id).cancel()
        cancelled_ids.append(worker_id)
        reason = WorkerExit("killed")
        return simulated.process.call_later(
            cancellation_s, lambda: launches.handle_worker_exit(worker_id, reason)
        )

    launcher.launch, launcher.terminate = queue_launch, cancel_launch
    return cancelled_ids


def wait_for_replacements(simulated, worker_count, timeout_s):
    simulated.advance_time(1)
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == worker_count, timeout_s)


@pytest.mark.parametrize("worker_count", [1, 4])
def test_launches_that_hang_are_repeated(worker_count):
    simulated = create_warm_pool(4, workers=worker_count)
    outage_end = simulated.world.time + 3
    cancelled_ids = delay_launches(simulated, lambda: 1e9 * (simulated.world.time < outage_end))
    kill_workers(simulated)
    wait_for_replacements(simulated, worker_count, timeout_s=120)
    assert len(cancelled_ids) == worker_count
    simulated.run_step()


def test_worker_that_connects_and_never_becomes_ready_is_replaced():
    simulated, hung_workers = create_warm_pool(4, workers=2), []

    def hang_in_setup(worker):
        if len(hung_workers) < 2:
            hung_workers.append(worker)
            worker.session._start_worker = lambda *_: None

    simulated.launcher.on_start = hang_in_setup
    kill_workers(simulated)
    wait_for_replacements(simulated, 2, timeout_s=150)
    assert [worker.session.has_connected for worker in hung_workers] == [True, True]
    assert simulated.counters["launch_repeated"] == 2


@pytest.mark.parametrize("worker_count", [1, 4])
def test_long_queue_is_outlasted_and_older_launches_keep_their_positions(worker_count):
    simulated = create_warm_pool(4, workers=worker_count)
    cancelled_ids = delay_launches(simulated, lambda: 3600)
    kill_workers(simulated)
    simulated.advance_time(3650)
    assert len(simulated.pool.manager.ready) == worker_count - 1
    wait_for_replacements(simulated, worker_count, timeout_s=2 * 3600)
    assert len(cancelled_ids) < 12


def test_error_of_a_pilots_worker_is_logged_and_delays_no_launch(caplog):
    simulated = create_warm_pool(4, workers=3)
    launches = simulated.pool.manager.launches
    launches.report_error("pilot-1", "a library is broken", was_ready=True)
    assert "a library is broken" in caplog.text and launches.last_error is None
    kill_workers(simulated)
    simulated.advance_time(0.1)
    assert simulated.pool.get_status().counters["launch"] == 6


def test_connection_restarts_the_timeout_of_a_launch():
    simulated = create_warm_pool(4, workers=1)

    def delay_setup(worker):
        create_worker = worker.session._start_worker
        worker.session._start_worker = lambda *arguments: worker.process.call_later(
            40, lambda: create_worker(*arguments)
        )

    simulated.launcher.on_start = delay_setup
    delay_launches(simulated, lambda: 40)
    kill_workers(simulated)
    wait_for_replacements(simulated, 1, timeout_s=110)
    assert not simulated.counters["launch_repeated"]


def test_ready_launches_do_not_reset_the_timeout_of_a_slow_one():
    """One of the launcher's two slots needs 100 s, and the other's worker is killed every 20 s."""
    simulated, slow_ids = create_warm_pool(4, workers=2), []
    launches, workers = simulated.pool.manager.launches, simulated.launcher.workers

    def get_delay_s():
        if slow_ids and slow_ids[-1] in launches.pending:
            return 0
        slow_ids.append([*launches.pending][-1])
        return 100

    cancelled_ids = delay_launches(simulated, get_delay_s)
    kill_workers(simulated)
    for _ in range(15):
        simulated.advance_time(20)
        if len(simulated.pool.manager.ready) == 2:
            break
        kill_workers(simulated)
    assert slow_ids[-1] in workers and len(cancelled_ids) == 1


def test_slow_cancellation_costs_only_the_newest_launch_its_position():
    simulated = create_warm_pool(4, workers=4)
    cancelled_ids = delay_launches(simulated, lambda: 1e9, cancellation_s=9)
    kill_workers(simulated)
    simulated.advance_time(120)
    assert len(cancelled_ids) == 1
