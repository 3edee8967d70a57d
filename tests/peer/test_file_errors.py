"""A peer's handling of errors of the files beside data/, and of that directory itself."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from burstmesh.data.added_manifests import AddedManifests
from burstmesh.directory import startup
from burstmesh.errors import InputError
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.model.engines import get_layout
from burstmesh.peer import process
from burstmesh.peer.opened_peer import PeerOptions
from burstmesh.storage.reads import RetryingReader
from tests.support.member_histories import extract_histories
from tests.support.runs import create_run


def test_manifest_with_failing_stat_counts_as_missing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    manifests, digest = AddedManifests(tmp_path), "ab" * 32
    manifests.get_path(digest).touch()
    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        present_digests = manifests.select_present([digest])
    assert present_digests == ()
    assert manifests.select_present([digest]) == (digest,)


def inject_error_once(monkeypatch, function_name, error_number):
    function = getattr(os, function_name)

    def raise_error(*_):
        monkeypatch.setattr(os, function_name, function)
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(os, function_name, raise_error)


def test_start_retries_failed_directory_fsync(tmp_path, monkeypatch, caplog):
    run = create_run(tmp_path)
    startup.open_run(run, get_layout(run), tmp_path, member_count=1)
    inject_error_once(monkeypatch, "fsync", errno.EIO)
    startup.open_run(run, get_layout(run), tmp_path, member_count=1)
    assert "not starting until the disk accepts writes" in caplog.text


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
def test_start_retries_lock_on_full_disk(tmp_path, monkeypatch, caplog, error_number):
    (tmp_path / "peer.toml").write_text('name = "a"\n')
    monkeypatch.setattr(process, "OpenedPeer", Mock(side_effect=InputError("lock acquired")))
    inject_error_once(monkeypatch, "open", error_number)
    with pytest.raises(InputError, match="lock acquired"):
        process.run_peer(tmp_path, process.PeerOptions())
    assert "not starting until the disk accepts writes" in caplog.text


@pytest.mark.parametrize("is_lasting", [False, True])
def test_start_repeats_a_failed_read_of_its_configuration(tmp_path, monkeypatch, is_lasting):
    directory, open_path = extract_histories(tmp_path)["grown"][0].directory, Path.open
    names = {"run.toml", "peer.toml", "members.toml", "founders.toml", "key.pem", "certificate.pem"}
    failed_names = set()

    def open_failing_file(path, *arguments, **options):
        if path.name in names and (is_lasting or path.name not in failed_names):
            failed_names.add(path.name)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_failing_file)
    monkeypatch.setattr(process, "run_process", lambda main: "started")
    if is_lasting:
        with pytest.raises(InputError, match="toml: Input/output error"):
            process.run_peer(directory, PeerOptions())
    else:
        assert process.run_peer(directory, PeerOptions()) == "started"
        assert failed_names == names


def test_disk_queue_retries_read_after_estale():
    runtime, reader = Mock(), RetryingReader("data", sleep=Mock())
    runtime.submit.side_effect = lambda _, job, on_done: on_done(job())
    read_file, on_done = Mock(side_effect=OSError(errno.ESTALE, "Stale file handle")), Mock()
    queue = DiskQueue(runtime, Mock())
    queue.submit(lambda: reader.retry_call("log", read_file), on_done)
    assert queue.error == "cannot read data/log: Stale file handle"
    read_file.side_effect = None
    runtime.call_later.call_args.args[1]()
    on_done.assert_called_once()


def test_disk_queue_ends_the_peer_after_a_permanent_estale():
    runtime, reader = Mock(), RetryingReader("data", sleep=Mock())
    runtime.submit.side_effect = lambda _, job, on_done: on_done(job())
    read_file = Mock(side_effect=OSError(errno.ESTALE, "Stale file handle"))
    DiskQueue(runtime, Mock()).submit(lambda: reader.retry_call("log", read_file))
    for _ in range(59):
        runtime.call_later.call_args.args[1]()
    with pytest.raises(InputError, match="Stale file handle; start the peer again"):
        runtime.call_later.call_args.args[1]()
