"""The evidence about hosts across restarts of the peer. Each new pool stands for one."""

import errno
import math
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest

from burstmesh.directory.fault_record_file import (
    FAULT_RECORDS_FILE_NAME,
    open_fault_records,
    readmit_host,
)
from burstmesh.errors import InputError
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.transfer.messages import Host
from tests.pool.test_doubt import drop_undecided_mismatch
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.norm_history import add_earlier_norms
from tests.support.pool_simulation import SHARD_S

FAULTY_HOST = Host("faulty", "boot-1")
HEALTHY_HOSTS = [Host("first", "boot-2"), Host("second", "boot-3")]


def start_pool(directory, hosts, audit_fraction=0.0, shard_count=3):
    storage = open_fault_records(directory, lambda *job: disk.submit(*job))
    simulated = PilotPool(shard_count, [], audit_fraction=audit_fraction, fault_record_storage=storage)
    disk = DiskQueue(simulated.process, lambda: None)
    for host in hosts:
        machine = simulated.add_machine(1, host)
        simulated.corruptions[machine] = flip_low_bit if host.name == "faulty" else None
    return simulated


def exclude_faulty_host(directory, host=FAULTY_HOST):
    simulated = start_pool(directory, [host, *HEALTHY_HOSTS], audit_fraction=1)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("boot_id", ["boot-1", "boot-4"])
def test_an_excluded_host_adds_nothing_after_a_restart_or_its_reboot(tmp_path, boot_id, is_named):
    exclude_faulty_host(tmp_path, Host("faulty", "boot-1", is_named))
    hosts = [Host("faulty", boot_id, is_named), *HEALTHY_HOSTS]
    simulated = start_pool(tmp_path, hosts)
    assert len(simulated.pool.manager.ready) == 2 + (boot_id == "boot-4" and not is_named)
    simulated.run_step()
    assert not simulated.list_workers(simulated.machines[0])


def test_a_readmitted_host_computes_again(tmp_path):
    exclude_faulty_host(tmp_path)
    with pytest.raises(InputError, match=r"'other' is neither excluded nor suspect.*lists faulty"):
        readmit_host(tmp_path, "other")
    readmit_host(tmp_path, "faulty")
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.corruptions.clear()
    simulated.run_step()
    assert not simulated.get_excluded_hosts()


def test_a_suspect_host_does_not_confirm_itself_after_a_restart(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, HEALTHY_HOSTS[0]], 1)
    drop_undecided_mismatch(simulated)
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert not simulated.sums
    for host in HEALTHY_HOSTS:
        simulated.add_machine(1, host)
    simulated.finish_step()


@pytest.mark.parametrize("is_suspect_faulty", [False, True])
def test_the_exclusions_and_suspects_of_an_earlier_version_apply(tmp_path, is_suspect_faulty):
    shutil.copy(Path(__file__).with_name("hosts-123f9b9.json"), tmp_path / FAULT_RECORDS_FILE_NAME)
    hosts = [
        Host("excluded", "boot-d", True),
        Host("suspect-1", "boot-b"),
        Host("suspect-2", "boot-c"),
    ]
    simulated = start_pool(tmp_path, hosts)
    assert len(simulated.pool.manager.ready) == 2
    assert set(simulated.pool.get_status().suspect_hosts) == {"suspect-1", "suspect-2"}
    simulated.corruptions[simulated.machines[1]] = flip_low_bit if is_suspect_faulty else None
    simulated.run_step()
    simulated.advance_time(SHARD_S)
    status = start_pool(tmp_path, []).pool.get_status()
    assert list(status.excluded_hosts) == ["excluded", *["suspect-1"] * is_suspect_faulty]
    assert simulated.counters["verification"] and not status.suspect_hosts


def test_a_running_pool_readmits_a_host(tmp_path):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [])
    with pytest.raises(InputError, match="is neither excluded nor suspect"):
        simulated.pool.readmit_host("other")
    simulated.pool.readmit_host("faulty")
    simulated.add_machine(1, FAULTY_HOST)
    simulated.run_step()
    assert not open_fault_records(tmp_path, None).initial.exclusions


def test_restarts_do_not_postpone_the_audit_of_a_host(tmp_path):
    hosts, fraction, shard_count = [FAULTY_HOST, *HEALTHY_HOSTS], 0.2, 6
    for step in range(1, 2 + math.ceil(len(hosts) / (fraction * shard_count))):
        simulated = start_pool(tmp_path, hosts, fraction, shard_count)
        simulated.start_step(step)
        simulated.wait_until(lambda pool=simulated: pool.is_step_finished)
        simulated.advance_time(2 * SHARD_S)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]


def test_a_failed_write_is_repeated_and_no_sum_is_delivered_before_it(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, *HEALTHY_HOSTS], 1)
    (tmp_path / FAULT_RECORDS_FILE_NAME).mkdir()  # No file can replace a directory.
    simulated.start_step()
    simulated.advance_time(20 * SHARD_S)
    assert simulated.get_excluded_hosts() == ["faulty"] and not simulated.sums
    assert "not saved yet" in simulated.pool.get_status().waiting_for
    (tmp_path / FAULT_RECORDS_FILE_NAME).rmdir()
    simulated.finish_step()
    assert [e.host for e in open_fault_records(tmp_path, None).initial.exclusions] == [FAULTY_HOST]


@pytest.mark.parametrize("content", [b"", b'{"exclusions": 1}', b"\xff"])
def test_a_damaged_file_makes_every_host_suspect(tmp_path, content):
    (tmp_path / FAULT_RECORDS_FILE_NAME).write_bytes(content)
    simulated = start_pool(tmp_path, [FAULTY_HOST, *HEALTHY_HOSTS])
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]


def test_an_excluded_host_does_not_confirm_itself_after_damage_to_the_evidence(tmp_path):
    exclude_faulty_host(tmp_path)
    (tmp_path / FAULT_RECORDS_FILE_NAME).write_bytes(b"")
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.start_step()
    assert "unreadable hosts.json" in simulated.pool.get_status().suspect_hosts["faulty"]
    simulated.advance_time(10 * SHARD_S)
    assert simulated.counters["faulty_worker"] and not simulated.sums


def test_after_damage_a_healthy_host_needs_one_audit_and_a_later_host_is_suspect(tmp_path):
    (tmp_path / FAULT_RECORDS_FILE_NAME).write_bytes(b"")
    simulated = start_pool(tmp_path, HEALTHY_HOSTS[:1], shard_count=1)
    for _ in range(3):
        simulated.run_step()
    assert simulated.counters["verification"] == 1
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert simulated.counters["faulty_worker"] and not simulated.sums


def test_a_pools_only_host_computes_again_once_the_unlisted_hosts_are_readmitted(tmp_path):
    (tmp_path / FAULT_RECORDS_FILE_NAME).write_bytes(b"")
    readmit_host(tmp_path, None)
    simulated = start_pool(tmp_path, HEALTHY_HOSTS[:1])
    add_earlier_norms(simulated.pool)
    simulated.run_step()
    assert not simulated.counters["verification"]


def test_a_transient_read_error_loses_no_exclusion(tmp_path, monkeypatch):
    exclude_faulty_host(tmp_path)
    content = (tmp_path / FAULT_RECORDS_FILE_NAME).read_bytes()
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=[OSError(errno.EIO, "EIO"), content]))
    assert [e.host for e in open_fault_records(tmp_path, None).initial.exclusions] == [FAULTY_HOST]


def test_excluded_host_with_a_new_name_and_boot_id_delivers_no_wrong_sum(tmp_path):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [Host("healthy", "boot-8")], audit_fraction=0.01)
    simulated.run_step()
    machine = simulated.add_machine(1, Host("renamed", "boot-9"))
    simulated.corruptions[machine] = flip_low_bit
    simulated.run_step()


@pytest.mark.parametrize("faulty_index", range(3))
def test_a_host_whose_exclusion_a_restore_has_lost_delivers_no_wrong_sum(tmp_path, faulty_index):
    hosts = [Host(f"host-{index}", f"boot-{index}") for index in range(3)]
    start_pool(tmp_path, hosts, audit_fraction=0.01).run_step()
    simulated = start_pool(tmp_path, hosts, audit_fraction=0.01)
    simulated.corruptions[simulated.machines[faulty_index]] = flip_low_bit
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [hosts[faulty_index].name]


@pytest.mark.parametrize("has_exclusion", [False, True])
def test_workers_audit_the_first_tasks_of_new_machines_only_after_an_exclusion(
    tmp_path, has_exclusion
):
    if has_exclusion:
        exclude_faulty_host(tmp_path)
    simulated, machine_count = start_pool(tmp_path, [], audit_fraction=0.001, shard_count=6), 6
    add_earlier_norms(simulated.pool)
    for step in range(3):
        for machine in simulated.machines:
            simulated.kill_workers(machine)
        for index in range(machine_count):
            simulated.add_machine(1, Host(f"function-{step}-{index}", f"boot-{step}-{index}"))
        assert simulated.run_step() < (2.5 if has_exclusion else 1.5) * SHARD_S
    assert simulated.counters["audit"] == 3 * machine_count * has_exclusion
    assert not simulated.counters["verification"]


def test_a_renamed_host_that_continues_a_killed_workers_task_delivers_no_wrong_sum(tmp_path):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [Host("healthy", "boot-8")], 0.01, shard_count=1)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 3)
    simulated.kill_workers(simulated.machines[0])
    simulated.corruptions[simulated.add_machine(1, Host("renamed", "boot-9"))] = flip_low_bit
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"])
    assert simulated.counters["retry"] and not simulated.is_step_finished
