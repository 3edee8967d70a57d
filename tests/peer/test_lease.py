"""A directory excludes a second host, also if `flock` does not reach that host."""

import os
import threading

import pytest

from burstmesh.directory import lease
from burstmesh.directory.sockets import PeerNotRunningError
from burstmesh.directory.startup import lock_directory, open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.monitoring.status import fetch_status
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
