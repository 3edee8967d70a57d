"""Machines whose names say nothing about what they share, in simulated time."""

import itertools

import pytest

from burstmesh.transfer.messages import CpuSet
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SimulatedPool


def make_faulty(simulated, machines):
    def flip_low_bit(values):
        values[0] ^= 1

    for worker in simulated.launcher.workers.values():
        worker.compute.corrupt_values = flip_low_bit if worker.machine in machines else None


def list_ready_machines(simulated):
    return {simulated.get_worker(record).machine for record in simulated.pool.manager.ready}


@pytest.mark.parametrize("naming", ["shared", "cloned"])
@pytest.mark.parametrize("victim_index", range(3))
def test_of_machines_with_one_name_only_the_faulty_one_is_excluded(naming, victim_index):
    profile = {"workers_per_machine": 3, "naming": naming}
    simulated = SimulatedPool(4, workers=9, profile=profile, audit_fraction=1)
    machines = list(simulated.launcher.machines)
    make_faulty(simulated, [machines[victim_index]])
    for _ in range(3):
        simulated.run_step()
    assert simulated.counters["exclusion"] == 1
    assert list_ready_machines(simulated) & set(machines) == set(machines) - {
        machines[victim_index]
    }


@pytest.mark.parametrize("node_index", range(3))
def test_the_pods_of_a_faulty_node_do_not_confirm_each_other(node_index):
    profile = {"workers_per_machine": 1, "naming": "pods"}
    simulated = SimulatedPool(6, workers=6, profile=profile, audit_fraction=1)
    by_node = itertools.groupby(simulated.launcher.machines, lambda machine: machine.host.boot_id)
    pods = [list(machines) for _, machines in by_node][node_index]
    assert len(pods) == 2
    make_faulty(simulated, pods)
    simulated.run_step()
    simulated.run_step()
    excluded_names = set(simulated.pool.get_status().excluded_hosts)
    assert excluded_names and excluded_names <= {pod.name for pod in pods}


def test_cloned_machines_are_separate_memory_domains():
    profile = {"workers_per_machine": 3, "naming": "cloned"}
    simulated = SimulatedPool(6, workers=9, profile=profile)
    domains = {
        (w.memory_domain, simulated.get_worker(w).machine) for w in simulated.pool.manager.ready
    }
    assert len(domains) == len({domain for domain, _ in domains}) == 3
    simulated.run_step()


@pytest.mark.parametrize("host_count", [1, 2])
def test_the_successor_of_an_excluded_worker_is_no_other_machine(host_count):
    simulated = PilotPool(1, [1] * host_count)
    machine, manager = simulated.machines[0], simulated.pool.manager
    faulty_worker = next(iter(manager.ready))
    simulated.kill_workers(machine)
    simulated.wait_until(lambda: faulty_worker not in manager.ready)
    simulated.start_worker(machine)
    simulated.pool.hosts.exclude_host(faulty_worker, "is faulty")
    assert simulated.get_excluded_hosts()
    simulated.kill_workers(machine)
    machine.cpu_set = CpuSet("restarted pilot", 1)
    simulated.start_worker(machine)
    assert all(worker.cpu_set != machine.cpu_set for worker in manager.ready)


def test_unnamed_host_whose_pilot_is_replaced_before_its_mismatch_is_excluded():
    simulated = PilotPool(1, [1, 1])
    machine, manager = simulated.machines[0], simulated.pool.manager
    faulty_worker = next(iter(manager.ready))
    simulated.kill_workers(machine)
    simulated.wait_until(lambda: faulty_worker not in manager.ready)
    machine.cpu_set = CpuSet("restarted pilot", 1)
    simulated.start_worker(machine)
    simulated.pool.hosts.exclude_host(faulty_worker, "is faulty")
    assert all(worker.cpu_set != machine.cpu_set for worker in manager.ready)


@pytest.mark.parametrize(("successor_count", "has_other_host"), [(2, True), (1, False)])
def test_clones_that_follow_an_excluded_machine_are_not_excluded(successor_count, has_other_host):
    simulated = PilotPool(1, [1] * (1 + has_other_host))
    machine, manager = simulated.machines[0], simulated.pool.manager
    faulty_worker = next(iter(manager.ready))
    simulated.kill_workers(machine)
    simulated.wait_until(lambda: faulty_worker not in manager.ready)
    clones = [simulated.add_machine(1, machine.host) for _ in range(successor_count)]
    simulated.pool.hosts.exclude_host(faulty_worker, "is faulty")
    assert simulated.get_excluded_hosts() and list_ready_machines(simulated) >= set(clones)
