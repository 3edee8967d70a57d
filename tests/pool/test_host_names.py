"""Machines on which only some pilots have BURSTMESH_HOST. `finish_step` checks every sum."""

import pytest

from burstmesh.transfer.messages import Host
from tests.pool.test_evidence import FAULTY_HOST, HEALTHY_HOSTS, exclude_faulty_host, start_pool
from tests.pool.test_reboots import start_contradicted_pool
from tests.support.faulty_hosts import flip_low_bit
from tests.support.pool_simulation import SHARD_S

NAMED_HOST = Host("faulty", FAULTY_HOST.boot_id, is_named=True)
CONTAINER_HOST = Host("container", FAULTY_HOST.boot_id)


def add_faulty_pilot(simulated, host):
    machine = simulated.add_machine(1, host)
    simulated.corruptions[machine] = flip_low_bit
    return machine


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("unnamed_host", [FAULTY_HOST, CONTAINER_HOST])
def test_two_pilots_of_one_machine_do_not_outvote_another_host(tmp_path, unnamed_host, order):
    simulated = start_pool(tmp_path, HEALTHY_HOSTS[:1], audit_fraction=1)
    for host in [NAMED_HOST, unnamed_host][::order]:
        add_faulty_pilot(simulated, host)
    simulated.run_step()
    assert simulated.counters["audit_mismatch"]
    assert HEALTHY_HOSTS[0].name not in simulated.get_excluded_hosts()


def test_an_unnamed_pilot_does_not_audit_the_result_of_a_named_one_that_has_left(tmp_path):
    simulated = start_pool(tmp_path, HEALTHY_HOSTS[:1], audit_fraction=1, shard_count=1)
    named = simulated.add_machine(1, NAMED_HOST)
    simulated.run_step()
    simulated.corruptions[named] = flip_low_bit
    simulated.kill_workers(simulated.machines[0])
    simulated.start_step()
    simulated.wait_until(lambda: "an audit" in (simulated.pool.get_status().waiting_for or ""))
    simulated.kill_workers(named)
    add_faulty_pilot(simulated, CONTAINER_HOST)
    simulated.advance_time(4 * SHARD_S)
    assert not simulated.sums


@pytest.mark.parametrize("is_named", [False, True])
def test_the_other_pilot_of_an_excluded_machine_does_not_confirm_itself(tmp_path, is_named):
    exclude_faulty_host(tmp_path, Host("faulty", "boot-1", is_named))
    simulated = start_pool(tmp_path, [])
    add_faulty_pilot(simulated, Host("other", "boot-1", not is_named))
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert not simulated.sums


def test_named_hosts_with_one_boot_id_audit_each_other(tmp_path):
    hosts = [NAMED_HOST, *(Host(name, NAMED_HOST.boot_id, is_named=True) for name in "ab")]
    simulated = start_pool(tmp_path, hosts, audit_fraction=1)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]


@pytest.mark.parametrize("host", [NAMED_HOST, FAULTY_HOST, Host("faulty", "boot-4", True)], ids=str)
def test_a_named_host_that_had_an_unnamed_pilot_stays_excluded_after_a_restart(tmp_path, host):
    simulated = start_pool(tmp_path, [CONTAINER_HOST, *HEALTHY_HOSTS], audit_fraction=1)
    simulated.kill_workers(simulated.machines[0])
    add_faulty_pilot(simulated, NAMED_HOST)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]
    assert not start_pool(tmp_path, [host]).pool.manager.ready


def test_an_unnamed_pilot_does_not_hide_the_exclusion_of_a_named_one(tmp_path):
    exclude_faulty_host(tmp_path, NAMED_HOST)
    simulated = start_pool(tmp_path, [Host("container", "boot-4"), Host("faulty", "boot-4", True)])
    assert [worker.host.name for worker in simulated.pool.manager.ready] == ["container"]


@pytest.mark.parametrize("order", [1, -1])
def test_an_excluded_host_is_refused_if_its_host_name_becomes_its_given_name(tmp_path, order):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [NAMED_HOST, CONTAINER_HOST][::order])
    assert [worker.host.name for worker in simulated.pool.manager.ready] == ["container"]


def test_a_suspicion_ends_when_the_host_is_confirmed_under_a_given_name(tmp_path):
    named_host = Host("node17", FAULTY_HOST.boot_id, is_named=True)
    start_contradicted_pool(tmp_path)
    simulated = start_pool(tmp_path, [named_host, HEALTHY_HOSTS[0]])
    simulated.run_step()
    assert not simulated.pool.get_status().suspect_hosts
    start_pool(tmp_path, [named_host]).run_step()


def test_the_confirmation_of_a_named_clone_leaves_the_unnamed_machine_suspect(tmp_path):
    test_a_suspicion_ends_when_the_host_is_confirmed_under_a_given_name(tmp_path)
    assert list(start_pool(tmp_path, [FAULTY_HOST]).pool.get_status().suspect_hosts) == ["faulty"]


@pytest.mark.parametrize(
    ("earlier_host", "host"),
    [
        (CONTAINER_HOST, NAMED_HOST),
        (Host("node17", FAULTY_HOST.boot_id, True), FAULTY_HOST),
        (Host("faulty", "boot-4", True), FAULTY_HOST),
    ],
    ids=str,
)
def test_an_excluded_host_does_not_confirm_itself_under_its_identity_before_a_restart(
    tmp_path, earlier_host, host
):
    simulated = start_pool(tmp_path, [earlier_host, *HEALTHY_HOSTS])
    simulated.corruptions.clear()
    simulated.run_step()
    exclude_faulty_host(tmp_path, host)
    simulated = start_pool(tmp_path, [])
    add_faulty_pilot(simulated, earlier_host)
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert simulated.counters["attempt"] and not simulated.sums
