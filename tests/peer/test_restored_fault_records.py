"""A restored hosts.json readmits no host that the peer has excluded since the backup."""

import shutil
from functools import partial

import msgspec
import pytest

from burstmesh.directory.approval_files import LEDGER_FILE_NAME, load_ledger
from burstmesh.directory.creation import save_creation_id
from burstmesh.directory.fault_record_file import FAULT_RECORDS_FILE_NAME, open_fault_records
from burstmesh.peer.vote_digest import find_digest_directory
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.transfer.messages import Host
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def test_exclusion_outlasts_a_restore_until_the_operator_ends_it(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    path = peer.directory / FAULT_RECORDS_FILE_NAME

    def exclude_host_and_restore_backup():
        find_copy_directory = partial(find_digest_directory, peer.directory)
        storage = open_fault_records(peer.directory, lambda write, _: write(), find_copy_directory)
        exclusion = FaultRecord(Host("faulty"), "failed", frozenset([("faulty", "")]))
        storage.save(FaultRecords(exclusions=(exclusion,)), None)
        path.write_bytes(msgspec.json.encode(FaultRecords()))

    def is_excluded():
        with run_peers([peer], until_step=1):
            return "faulty" in str(peer.get_status().pool["excluded_hosts"])

    assert not is_excluded()
    exclude_host_and_restore_backup()
    run_cli("fork", peer.directory, "--step", 1, "--dir", tmp_path / "fork")
    assert open_fault_records(tmp_path / "fork", None).initial.exclusions
    assert is_excluded()
    assert "lacks the exclusion of faulty" in peer.read_output()
    run_cli("readmit", peer.directory, "faulty")
    assert not is_excluded()
    exclude_host_and_restore_backup()
    path.unlink()
    assert is_excluded()
    exclude_host_and_restore_backup()
    save_creation_id(peer.directory)
    assert not is_excluded()


def test_other_members_return_an_exclusion_after_a_restore_and_a_reboot(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    peer, other = peers
    exclusion = FaultRecord(Host("faulty"), "failed", frozenset([("faulty", "")]))
    storage = open_fault_records(peer.directory, lambda write, _: write())
    storage.save(FaultRecords(exclusions=(exclusion,)), None)
    with run_peers(peers, until_step=1):
        wait_until(lambda: load_ledger(other.directory).hosts)
    (peer.directory / FAULT_RECORDS_FILE_NAME).unlink()
    (peer.directory / LEDGER_FILE_NAME).unlink()
    shutil.rmtree(find_digest_directory(peer.directory))
    with run_peers(peers, until_step=2):
        assert list(peer.get_status().pool["excluded_hosts"]) == ["faulty"]
    backup = (peer.directory / FAULT_RECORDS_FILE_NAME).read_bytes()
    run_cli("readmit", peer.directory, "faulty")
    with run_peers(peers, until_step=3):
        assert not peer.get_status().pool["excluded_hosts"]
        wait_until(lambda: "failed" not in str(load_ledger(other.directory).hosts))
    (peer.directory / FAULT_RECORDS_FILE_NAME).write_bytes(backup)
    (peer.directory / LEDGER_FILE_NAME).unlink()
    shutil.rmtree(find_digest_directory(peer.directory))
    with run_peers(peers, until_step=4):
        assert not peer.get_status().pool["excluded_hosts"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reboot deletes the only copy")
def test_a_lone_members_exclusion_outlasts_a_restore_after_a_reboot(tmp_path):
    exclusion = FaultRecord(Host("faulty"), "failed", frozenset([("faulty", "")]))
    storage = open_fault_records(tmp_path, lambda write, _: write())
    storage.save(FaultRecords(exclusions=(exclusion,)), None)
    (tmp_path / FAULT_RECORDS_FILE_NAME).write_bytes(msgspec.json.encode(FaultRecords()))
    assert open_fault_records(tmp_path, None).initial.exclusions == (exclusion,)
