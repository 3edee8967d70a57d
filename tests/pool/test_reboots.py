"""Hosts without BURSTMESH_HOST, whose failure domain changes with each reboot."""

import itertools

import pytest

from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.messages import Host
from tests.pool.test_doubt import drop_undecided_mismatch
from tests.pool.test_evidence import FAULTY_HOST, HEALTHY_HOSTS, exclude_faulty_host, start_pool
from tests.support.faulty_hosts import flip_low_bit
from tests.support.pool_simulation import SHARD_S

REBOOTED_HOST = Host("faulty", "boot-4")


def add_faulty_machine(simulated, host):
    simulated.corruptions[simulated.add_machine(1, host)] = flip_low_bit


def start_contradicted_pool(directory):
    simulated = start_pool(directory, [FAULTY_HOST, HEALTHY_HOSTS[0]], 1, shard_count=2)
    drop_undecided_mismatch(simulated)
    return simulated


def test_a_rebooted_host_does_not_outvote_another_with_its_earlier_result(tmp_path):
    simulated = start_contradicted_pool(tmp_path)
    simulated.kill_workers(simulated.machines[0])
    add_faulty_machine(simulated, REBOOTED_HOST)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]


def test_a_rebooted_host_does_not_audit_its_earlier_result(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, HEALTHY_HOSTS[0]], 1, shard_count=1)
    simulated.corruptions[simulated.machines[0]] = None
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.kill_workers(simulated.machines[1])
    simulated.start_step()
    simulated.wait_until(lambda: "an audit" in (simulated.pool.get_status().waiting_for or ""))
    simulated.kill_workers(simulated.machines[0])
    add_faulty_machine(simulated, REBOOTED_HOST)
    simulated.advance_time(4 * SHARD_S)
    assert simulated.counters["audit_mismatch"] and not simulated.sums


@pytest.mark.parametrize("host", [REBOOTED_HOST, Host("other-container", "boot-1")], ids=str)
def test_an_excluded_host_with_another_identity_does_not_confirm_itself(tmp_path, host):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [])
    add_faulty_machine(simulated, host)
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert simulated.counters["attempt"] and not simulated.sums
    for healthy_host in HEALTHY_HOSTS:
        simulated.add_machine(1, healthy_host)
    simulated.finish_step()


def test_a_host_that_ran_beside_an_excluded_one_of_the_same_name_continues_alone(tmp_path):
    hosts = [Host("localhost", f"boot-{index}") for index in range(3)]
    simulated = start_pool(tmp_path, hosts, audit_fraction=1)
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["localhost"]
    simulated = start_pool(tmp_path, hosts[1:2])
    simulated.run_step()


def confirm_rebooted_host(directory):
    start_contradicted_pool(directory)
    simulated = start_pool(directory, [REBOOTED_HOST, HEALTHY_HOSTS[0]])
    simulated.corruptions.clear()
    simulated.run_step()
    return simulated


def test_a_confirmed_host_with_the_name_of_a_suspect_is_not_audited_again(tmp_path):
    simulated = confirm_rebooted_host(tmp_path)
    verification_count = simulated.counters["verification"]
    simulated.run_step()
    assert simulated.counters["verification"] == verification_count > 0


def test_suspect_with_a_shared_name_stays_suspect_after_its_reboot():
    assert run_pool_seed(6917).failure is None


@pytest.mark.parametrize("host", [FAULTY_HOST, Host("faulty", "boot-5")], ids=str)
def test_a_suspect_host_is_not_cleared_by_another_of_the_same_name(tmp_path, host):
    confirm_rebooted_host(tmp_path)
    simulated = start_pool(tmp_path, [host])
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert not simulated.sums
    peer_name = simulated.add_local_workers(0).name
    assert list(simulated.pool.get_status().suspect_hosts) == ["faulty", peer_name]


def test_a_rebooted_host_does_not_confirm_its_earlier_range_error(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, HEALTHY_HOSTS[0]], shard_count=1)
    faulty, healthy = simulated.machines
    simulated.corruptions.clear()
    simulated.run_step()
    simulated.kill_workers(healthy)
    simulated.list_workers(faulty)[0].compute.next_error = GradientRangeError(0)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["range_error"])
    simulated.kill_workers(faulty)
    (worker,) = simulated.list_workers(simulated.add_machine(1, REBOOTED_HOST))
    worker.compute.next_error = GradientRangeError(0)
    simulated.wait_until(lambda: simulated.counters["range_error"] == 2)
    assert not simulated.failures
    simulated.start_worker(healthy)
    simulated.add_machine(1, HEALTHY_HOSTS[1])
    simulated.finish_step()


def test_an_excluded_clone_does_not_confirm_itself_in_a_new_cpu_set(tmp_path):
    simulated = start_pool(tmp_path, [Host("clone", "boot-1")] * 3, audit_fraction=1)
    faulty, healthy, other = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["clone"]
    simulated.kill_workers(healthy)
    simulated.kill_workers(other)
    add_faulty_machine(simulated, faulty.host)
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert not simulated.sums
    simulated.start_worker(healthy)
    simulated.start_worker(other)
    simulated.finish_step()


def run_steps_on_short_lived_machines(directory, lifetime_s, audit_fraction):
    hosts = (Host("image", f"boot-{index}") for index in itertools.count())
    simulated = start_pool(directory, itertools.islice(hosts, 3), audit_fraction, shard_count=6)
    for _ in range(2):
        simulated.start_step()
        deadline = simulated.world.time + 60 * SHARD_S
        while not simulated.is_step_finished:
            assert simulated.world.time < deadline
            simulated.advance_time(lifetime_s / 3)
            simulated.kill_workers(simulated.machines[-3])
            simulated.add_machine(1, next(hosts))
        simulated.finish_step()
    return simulated


@pytest.mark.parametrize("lifetime_s", [0.6 * SHARD_S, 1.5 * SHARD_S])
def test_short_lived_machines_with_one_name_finish_audited_steps(tmp_path, lifetime_s):
    simulated = run_steps_on_short_lived_machines(tmp_path, lifetime_s, 1)
    assert simulated.counters["verification"] + simulated.counters["audit"] >= 12


@pytest.mark.parametrize("excluded_name", ["other", "image"])
def test_short_lived_machines_with_one_name_finish_steps_after_an_exclusion(
    tmp_path, excluded_name
):
    simulated = start_pool(tmp_path, HEALTHY_HOSTS, audit_fraction=1)
    add_faulty_machine(simulated, Host(excluded_name, "boot-excluded"))
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [excluded_name]
    run_steps_on_short_lived_machines(tmp_path, 0.6 * SHARD_S, 0.01)


@pytest.mark.parametrize(("other_name", "reboot_count"), [("faulty", 3), ("healthy", 3)])
def test_a_host_that_reboots_before_each_audit_does_not_confirm_itself(
    tmp_path, other_name, reboot_count
):
    simulated = start_pool(tmp_path, [FAULTY_HOST, Host(other_name, "boot-2")], 1, shard_count=1)
    machine, other = simulated.machines
    simulated.corruptions.clear()
    simulated.run_step()
    simulated.kill_workers(other)
    simulated.corruptions[machine] = flip_low_bit
    simulated.start_step()
    for index in range(reboot_count):
        simulated.wait_until(lambda: "an audit" in (simulated.pool.get_status().waiting_for or ""))
        end_time = simulated.world.time + 2.5 * SHARD_S  # Whatever the new worker's launch takes.
        simulated.kill_workers(simulated.machines[-1] if index else machine)
        add_faulty_machine(simulated, Host("faulty", f"reboot-{index}"))
        simulated.advance_time(end_time - simulated.world.time)
        assert not simulated.sums
    assert simulated.counters["audit_mismatch"] >= reboot_count
    simulated.advance_time(10 * SHARD_S)
    assert not simulated.sums


def test_a_suspect_with_a_shared_name_does_not_confirm_itself_after_many_reboots(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, Host("faulty", "boot-2")], 1, shard_count=1)
    machine, healthy = simulated.machines
    simulated.corruptions[healthy] = None
    drop_undecided_mismatch(simulated)
    simulated.kill_workers(healthy)
    simulated.start_step()
    for index in range(4):
        simulated.advance_time(2.5 * SHARD_S)
        simulated.kill_workers(simulated.machines[-1] if index else machine)
        add_faulty_machine(simulated, Host("faulty", f"reboot-{index}"))
    simulated.advance_time(2.5 * SHARD_S)
    assert simulated.counters["assignment_restart"] > 2 and not simulated.sums


def test_a_rebooted_machine_does_not_outvote_another_from_its_other_container(tmp_path):
    simulated = start_contradicted_pool(tmp_path)
    simulated.kill_workers(simulated.machines[0])
    add_faulty_machine(simulated, Host("second-container", FAULTY_HOST.boot_id))
    simulated.kill_workers(simulated.machines[-1])
    add_faulty_machine(simulated, Host("second-container", REBOOTED_HOST.boot_id))
    simulated.run_step()
    assert HEALTHY_HOSTS[0].name not in simulated.get_excluded_hosts()


def test_clones_that_were_in_the_pool_at_a_verdict_continue_without_its_other_host(tmp_path):
    clone = Host("clone", "boot-1")
    simulated = start_pool(tmp_path, [clone] * 3 + HEALTHY_HOSTS, audit_fraction=1, shard_count=5)
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["clone"]
    simulated = start_pool(tmp_path, [clone] * 3)
    assert len(simulated.pool.manager.ready) == 2
    simulated.run_step(40 * SHARD_S)


@pytest.mark.parametrize("healthy_count", [1, 2], ids=["suspect", "excluded"])
def test_another_container_of_an_accused_machine_is_suspect_after_a_reboot(tmp_path, healthy_count):
    hosts = [Host("sibling", FAULTY_HOST.boot_id), FAULTY_HOST, *HEALTHY_HOSTS[:healthy_count]]
    simulated = start_pool(tmp_path, hosts, audit_fraction=1)
    simulated.kill_workers(simulated.machines[0])
    simulated.wait_until(lambda: simulated.counters["death"])
    if healthy_count == 1:
        drop_undecided_mismatch(simulated)
    else:
        simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"] * (healthy_count - 1)
    simulated = start_pool(tmp_path, [])
    add_faulty_machine(simulated, Host("sibling", REBOOTED_HOST.boot_id))
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert simulated.counters["attempt"] and not simulated.sums
    simulated.add_machine(1, HEALTHY_HOSTS[0])
    simulated.finish_step()
