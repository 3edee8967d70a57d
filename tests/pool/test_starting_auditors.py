"""A host counts from its first worker's registration, although its start can take many steps."""

from burstmesh.pool.presence import ABSENCE_TIMEOUT_S
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def add_starting_worker(simulated, name):
    """Return a worker on a new machine that has registered, and is paused before it is ready."""
    simulated.launcher._launch_worker(name, simulated.launcher._create_machine())
    worker, manager = simulated.launcher.workers[name], simulated.pool.manager
    handle_registration = manager.handle_registration

    def pause_worker(link, registration):
        worker.process.pause()
        manager.handle_registration = handle_registration
        handle_registration(link, registration)

    manager.handle_registration = pause_worker
    simulated.wait_until(lambda: name in {worker.name for worker in manager.connected.values()})
    return worker


def test_complete_audits_wait_for_a_starting_host():
    simulated = PilotPool(1, [2], audit_fraction=1)
    simulated.run_step()
    worker = add_starting_worker(simulated, "starting")
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.advance_time(4 * SHARD_S)
    assert len(simulated.pool.manager.ready) == 2 and not simulated.sums
    worker.process.resume()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])


def test_hosts_that_never_become_ready_delay_only_one_step():
    simulated, durations_s = PilotPool(1, [2], audit_fraction=1), []
    simulated.run_step()
    for index in range(3):
        add_starting_worker(simulated, f"starting-{index}")
        durations_s.append(simulated.run_step())
    assert ABSENCE_TIMEOUT_S < durations_s[0] < 2 * ABSENCE_TIMEOUT_S
    assert max(durations_s[1:]) < 4 * SHARD_S
