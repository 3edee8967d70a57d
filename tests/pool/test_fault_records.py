"""The fault records across restarts of the peer. Each new pool stands for one."""

import shutil
from functools import partial
from pathlib import Path

import pytest

from burstmesh.directory.decisions import REQUEST_FILE_NAMES
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.errors import InputError
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.net.identity import create_member_credential, save_member_credential
from burstmesh.peer.control.client import submit_request
from burstmesh.peer.control.requests import Readmit
from burstmesh.pool.fault_records import FaultRecordStorage
from burstmesh.transfer.messages import Host
from tests.support.decisions import load_fault_records, save_fault_records
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S

FAULTY_HOST = Host("faulty", "boot-1")
HEALTHY_HOSTS = [Host("first", "boot-2"), Host("second", "boot-3")]


@pytest.fixture(autouse=True)
def save_credential(tmp_path):
    save_member_credential(create_member_credential("a"), tmp_path)


def readmit_host(directory, host_name):
    submit_request(directory, Readmit(request_id=1, host_name=host_name))


def start_pool(directory, hosts, audit_fraction=0.0, shard_count=3):
    def write_records(records):
        with convert_write_errors(directory):
            save_fault_records(directory, records)

    storage = FaultRecordStorage(
        load_fault_records(directory),
        lambda records, on_saved: disk.submit(partial(write_records, records), on_saved),
    )
    simulated = PilotPool(
        shard_count, [], audit_fraction=audit_fraction, fault_record_storage=storage
    )
    disk = DiskQueue(simulated.process, lambda: None)
    for host in hosts:
        machine = simulated.add_machine(1, host)
        simulated.corruptions[machine] = flip_low_bit if host.name == "faulty" else None
    return simulated


def exclude_faulty_host(directory, host=FAULTY_HOST):
    simulated = start_pool(directory, [host, *HEALTHY_HOSTS])
    simulated.pool.hosts.exclude_host(next(iter(simulated.pool.manager.ready)), "is faulty")
    simulated.run_step()


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("boot_id", ["boot-1", "boot-4"])
def test_an_excluded_host_adds_nothing_after_a_restart_or_its_reboot(tmp_path, boot_id, is_named):
    exclude_faulty_host(tmp_path, Host("faulty", "boot-1", is_named))
    simulated = start_pool(tmp_path, [Host("faulty", boot_id, is_named), *HEALTHY_HOSTS])
    assert len(simulated.pool.manager.ready) == 2 + (boot_id == "boot-4" and not is_named)
    simulated.handle_pool_quarantine = lambda *_: None  # No retraction hides a wrong sum.
    simulated.run_step()


@pytest.mark.parametrize("is_named", [False, True])
def test_the_other_pilot_of_an_excluded_machine_delivers_no_wrong_sum(tmp_path, is_named):
    exclude_faulty_host(tmp_path, Host("faulty", "boot-1", is_named))
    simulated = start_pool(tmp_path, HEALTHY_HOSTS)
    machine = simulated.add_machine(1, Host("other", "boot-1", not is_named))
    simulated.corruptions[machine], simulated.handle_pool_quarantine = flip_low_bit, lambda *_: None
    simulated.run_step()
    assert simulated.counters["audit_mismatch"]


def test_a_rebooted_excluded_host_does_not_confirm_itself_although_it_is_alone(tmp_path):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [Host("faulty", "boot-4")])
    simulated.start_step()
    simulated.advance_time(60 * SHARD_S)
    assert not simulated.sums
    assert "waits for another host" in simulated.pool.get_status().waiting_for


def test_a_host_that_ran_beside_an_excluded_one_of_the_same_name_continues_alone(tmp_path):
    simulated = start_pool(tmp_path, [Host("ubuntu", "boot-1"), Host("ubuntu", "boot-2")])
    simulated.run_step()
    simulated.pool.hosts.exclude_host(next(iter(simulated.pool.manager.ready)), "is faulty")
    simulated.run_step()
    assert not simulated.counters["audit"]


def test_an_excluded_host_is_refused_if_its_host_name_becomes_its_given_name(tmp_path):
    exclude_faulty_host(tmp_path)
    simulated = start_pool(tmp_path, [Host("faulty", "boot-1", True), Host("container", "boot-1")])
    assert [worker.host.name for worker in simulated.pool.manager.ready] == ["container"]


def test_a_readmitted_host_computes_again(tmp_path):
    exclude_faulty_host(tmp_path)
    readmit = partial(readmit_host, tmp_path)
    with pytest.raises(InputError, match=r"'other' is neither excluded nor quarantined.*list faul"):
        readmit("other")
    readmit("faulty")
    simulated = start_pool(tmp_path, [FAULTY_HOST])
    simulated.corruptions.clear()
    simulated.run_step()
    assert not simulated.get_excluded_hosts()


def test_a_quarantine_outlasts_a_restart(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, HEALTHY_HOSTS[0]], audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(simulated.get_quarantined_hosts)
    simulated.advance_time(1)
    simulated = start_pool(tmp_path, [FAULTY_HOST, *HEALTHY_HOSTS])
    assert simulated.pool.get_capacity().worker_count == 1
    simulated.run_step()
    assert simulated.get_excluded_hosts() == ["faulty"]
    assert simulated.get_quarantined_hosts() == ["first"]


@pytest.mark.parametrize("release", ["123f9b9", "4aa466f6", "c352daf4"])
def test_the_exclusions_and_suspects_of_a_release_apply(tmp_path, release):
    path = Path(__file__).with_name(f"hosts-{release}.json")
    shutil.copy(path, tmp_path / "hosts.json")
    hosts = [
        Host("excluded", "boot-d", True),
        Host("suspect-1", "boot-b"),
        Host("suspect-2", "boot-c"),
    ]
    simulated = start_pool(tmp_path, hosts)
    assert len(simulated.pool.manager.ready) == 2
    assert set(simulated.pool.get_status().suspect_hosts) == {"suspect-1", "suspect-2"}
    simulated.run_step()
    simulated.advance_time(SHARD_S)
    records = load_fault_records(tmp_path)
    assert [record.host.name for record in records.exclusions] == ["excluded"]
    assert simulated.counters["audit_match"] and not (records.quarantines or records.is_incomplete)
    readmit_host(tmp_path, "excluded")
    assert len(start_pool(tmp_path, hosts).pool.manager.ready) == 3


def test_a_failed_write_is_repeated_and_no_sum_is_delivered_before_it(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST, *HEALTHY_HOSTS], 1)
    (tmp_path / REQUEST_FILE_NAMES[1]).mkdir()  # No file can replace a directory.
    simulated.start_step()
    simulated.advance_time(20 * SHARD_S)
    assert simulated.get_excluded_hosts() == ["faulty"] and not simulated.sums
    assert "not saved yet" in simulated.pool.get_status().waiting_for
    (tmp_path / REQUEST_FILE_NAMES[1]).rmdir()
    simulated.finish_step()
    assert [e.host for e in load_fault_records(tmp_path).exclusions] == [FAULTY_HOST]


@pytest.mark.parametrize("content", [b"", b'{"exclusions": 1}', b'{"exclusion": []}', b"\xff"])
def test_after_damage_to_the_file_no_host_delivers_a_sum_before_its_match(tmp_path, content):
    (tmp_path / "hosts.json").write_bytes(content)
    simulated = start_pool(tmp_path, [FAULTY_HOST, *HEALTHY_HOSTS])
    assert len(simulated.pool.get_status().suspect_hosts) == 3
    simulated.handle_pool_quarantine = lambda *_: None  # No retraction hides a wrong sum.
    simulated.run_step()
    assert simulated.counters["audit_mismatch"]
    assert load_fault_records(tmp_path).is_incomplete


@pytest.mark.parametrize("is_readmitted", [False, True])
def test_after_damage_a_healthy_host_needs_one_audit_or_a_readmission(tmp_path, is_readmitted):
    (tmp_path / "hosts.json").write_bytes(b"")
    if is_readmitted:
        readmit_host(tmp_path, None)
    simulated = start_pool(tmp_path, HEALTHY_HOSTS[:1], shard_count=1)
    for _ in range(3):
        simulated.run_step()
    assert simulated.counters["audit"] == (not is_readmitted)
