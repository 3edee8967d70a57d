"""A directory excludes a second host, also if `flock` does not reach that host."""

import errno
import os
import tempfile
import threading
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from burstmesh.directory import lease, startup
from burstmesh.directory.sockets import PeerNotRunningError
from burstmesh.directory.startup import lock_directory, open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.monitoring.status import fetch_status
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.files import DiskFullError, WriteError, create_directory
from tests.support.meshes import wait_until
from tests.support.runs import create_run

FOREIGN_NAME = "lease-otherhost.1-1"


@pytest.fixture(autouse=True)
def _shorten_waits(monkeypatch):
    monkeypatch.setattr(lease, "RENEWAL_INTERVAL_S", 0.01)
    monkeypatch.setattr(lease, "VALIDITY_S", 0.03)
    monkeypatch.setattr(lease, "EXPIRY_S", 0.05)


@pytest.fixture
def renewed_path(tmp_path, monkeypatch):
    """The lease of another host, which renews it between any two reads."""
    (path := tmp_path / FOREIGN_NAME).touch()
    read_times = lease._read_foreign_times

    def renew_and_read(directory):
        os.utime(path, ns=(0, path.stat().st_mtime_ns + 10**9))
        return read_times(directory)

    monkeypatch.setattr(lease, "_read_foreign_times", renew_and_read)
    for name in ("VALIDITY_S", "EXPIRY_S"):
        monkeypatch.setattr(lease, name, 600.0)
    return path


def list_leases(directory):
    return [path.name for path in directory.glob("lease-*")]


def test_directory_that_another_host_renews_is_refused(tmp_path, renewed_path):
    with pytest.raises(InputError, match="on another host"), lock_directory(tmp_path):
        pass
    assert list_leases(tmp_path) == [renewed_path.name]


def test_status_does_not_call_a_peer_on_another_host_stopped(tmp_path, renewed_path):
    with pytest.raises(InputError, match="runs on another host") as caught:
        fetch_status(tmp_path)
    assert caught.type is not PeerNotRunningError


def test_lease_of_a_dead_host_expires(tmp_path):
    (tmp_path / FOREIGN_NAME).touch()
    with pytest.raises(PeerNotRunningError):
        fetch_status(tmp_path)
    with lock_directory(tmp_path):
        (name,) = list_leases(tmp_path)
    assert (name != FOREIGN_NAME, list_leases(tmp_path)) == (True, [])


def test_lease_of_a_killed_process_on_this_host_costs_no_wait(tmp_path, monkeypatch):
    lease.Lease(tmp_path).acquire()
    monkeypatch.delattr(lease.Lease, "_watch_others")
    with lock_directory(tmp_path):
        assert len(list_leases(tmp_path)) == 1


def test_holder_whose_lease_was_taken_writes_nothing_and_stops(tmp_path, monkeypatch):
    is_signalled = threading.Event()
    monkeypatch.setattr(os, "kill", lambda *_: is_signalled.set())
    run, directory = create_run(tmp_path), tmp_path / "peer"
    directory.mkdir()

    def write_after_takeover():
        data = open_run(run, get_layout(run), directory).directory
        (name,) = list_leases(directory)
        (directory / name).rename(directory / FOREIGN_NAME)
        wait_until(is_signalled.is_set)
        data.write("vote-0", 0, b"vote")

    with pytest.raises(InputError, match="has taken over"), lock_directory(directory):
        write_after_takeover()
    assert not (directory / "data/vote-0").exists()


@pytest.mark.parametrize("is_expired", [False, True])
def test_deleted_lease_is_lost_only_if_another_host_may_have_come_and_gone(
    tmp_path, monkeypatch, is_expired
):
    monkeypatch.setattr(lease, "_get_time", lambda: 0.0)
    (held := lease.Lease(tmp_path)).acquire()
    (tmp_path / list_leases(tmp_path)[0]).unlink()
    monkeypatch.setattr(lease, "_get_time", lambda: lease.EXPIRY_S * (1.0 if is_expired else 0.9))
    assert held.renew() != is_expired
    assert len(list_leases(tmp_path)) == (not is_expired)


def open_leased_data(directory):
    (held := lease.Lease(directory)).acquire()
    data = create_directory(directory / "data")
    data.check_access = held.check
    return data


def test_hosts_without_lease_files_only_remove_and_then_at_most_one_writes(tmp_path, monkeypatch):
    def open_on_host(host_name):
        monkeypatch.setattr(lease, "_get_local_prefix", lambda _: f"lease-{host_name}-")
        return open_leased_data(tmp_path)

    create_directory(tmp_path / "data").write("checkpoint-1", 0, b"state")
    with monkeypatch.context() as patch:
        patch.setattr(Path, "touch", Mock(side_effect=OSError(errno.ENOSPC, "disk is full")))
        first, second = open_on_host("first"), open_on_host("second")
        for data in (first, second):
            with pytest.raises(DiskFullError):
                data.write("vote-0", 0, b"vote")
        first.remove("checkpoint-1")
    assert first.list_files() == []
    second.write("vote-0", 0, b"second")
    monkeypatch.setattr(lease, "_get_local_prefix", lambda _: "lease-first-")
    with pytest.raises(InputError, match="has taken over"):
        first.write("vote-0", 0, b"first")
    assert (tmp_path / "data/vote-0").read_bytes() == b"second"


def test_full_disk_of_the_lease_frees_no_space_on_another_file_system(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "touch", Mock(side_effect=OSError(errno.ENOSPC, "disk is full")))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data_path:
        (tmp_path / "data").symlink_to(data_path)
        with pytest.raises(WriteError, match="disk is full, for the lease") as raised:
            open_leased_data(tmp_path).write("vote-0", 0, b"vote")
    assert not isinstance(raised.value, DiskFullError)


def test_host_without_a_lease_file_removes_nothing_beside_a_later_holder(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "touch", Mock(side_effect=OSError(errno.ENOSPC, "disk is full")))
    data = open_leased_data(tmp_path)
    (tmp_path / FOREIGN_NAME).write_bytes(b"")
    with pytest.raises(InputError, match="has taken over"):
        data.remove("checkpoint-1")


def test_start_without_a_lease_file_frees_the_disk(tmp_path, monkeypatch):
    def touch_unless_full(path, *arguments, **options):
        if (directory / "data/gradient-17").exists():
            raise OSError(errno.ENOSPC, "disk is full")
        touch(path, *arguments, **options)

    run = create_run(tmp_path, steps=33, batch={"sequences": 1}, model={"layers": 1})
    run_reference(run, directory := tmp_path / "peer", 1)
    touch, wait_for_disk = Path.touch, Mock(side_effect=[None])
    monkeypatch.setattr(Path, "touch", touch_unless_full)
    monkeypatch.setattr(startup, "time", Mock(sleep=wait_for_disk))
    with lock_directory(directory):
        assert open_run(run, get_layout(run), directory, member_count=1).restored.head.step == 33
    wait_for_disk.assert_called_once()


def test_holder_writes_nothing_while_its_renewals_fail(tmp_path, monkeypatch):
    monkeypatch.setattr(lease, "_get_time", lambda: 0.0)
    write_vote = partial(open_leased_data(tmp_path).write, "vote-0", 0, b"vote")
    monkeypatch.setattr(lease, "_get_time", lambda: lease.VALIDITY_S)
    with monkeypatch.context() as patch:
        patch.setattr(os, "utime", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        with pytest.raises(WriteError, match="lease"):
            write_vote()
    assert not (tmp_path / "data/vote-0").exists()
    write_vote()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file system has no fencing")
def test_holder_that_is_paused_inside_a_write_changes_no_file_of_the_next(tmp_path, monkeypatch):
    first, pwrite = open_leased_data(tmp_path), os.pwrite

    def write_after_takeover(*arguments):
        monkeypatch.setattr(os, "pwrite", pwrite)
        monkeypatch.setattr(lease, "_get_local_prefix", lambda _: "lease-second-")
        open_leased_data(tmp_path).write("vote-0", 0, b"second")
        return pwrite(*arguments)

    monkeypatch.setattr(os, "pwrite", write_after_takeover)
    first.write("vote-0", 0, b"first")
    assert (tmp_path / "data/vote-0").read_bytes() == b"second"
