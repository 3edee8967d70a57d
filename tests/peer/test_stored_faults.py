"""Real peers whose disks fail or whose files change, and the commands that read them."""

import errno
import fcntl
import itertools
import json
import os
import shutil
import signal
import stat
import sys

import pytest

from burstmesh.config.peer import StorageConfig
from burstmesh.directory.members import read_membership
from burstmesh.directory.startup import lock_directory
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.reader import read_steps
from burstmesh.storage.snapshots import SnapshotFiles
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, create_run, run_cli

FAILING_FSYNC_SCRIPT = """
import os, sys, burstmesh.cli.main
flag_path, number, fdatasync = sys.argv.pop(1), int(sys.argv.pop(1)), os.fdatasync
def sync_unless_flagged(descriptor):
    if os.path.exists(flag_path):
        raise OSError(number, os.strerror(number))
    fdatasync(descriptor)
os.fdatasync = sync_unless_flagged
burstmesh.cli.main.main()
"""


def create_mesh(tmp_path, step_count, worker_counts=(1,), run_settings=None, **settings):
    run = create_run(tmp_path, steps=step_count, batch={"sequences": 2}, **run_settings or {})
    return LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=worker_counts, **settings))


def create_failing_command(flag_path, error_number):
    return [sys.executable, "-c", FAILING_FSYNC_SCRIPT, str(flag_path), str(error_number), "peer"]


def stop_peer(peer):
    peer.send_signal(signal.SIGKILL)
    peer.wait_for_exit()


def corrupt_entry(directory, step):
    contents = bytearray((directory / "data/log").read_bytes())
    entries = scan_entries(DiskDirectory(directory / "data"), "log")
    contents[next(itertools.islice(entries, step - 1, None)).end - 100] ^= 1
    (directory / "data/log").write_bytes(contents)


def get_checksums(directory):
    return {step.step: step.checksum for step in read_steps(directory)}


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO], ids=["ENOSPC", "EIO"])
def test_peer_waits_while_fsync_fails(tmp_path, error_number):
    mesh, flag_path = create_mesh(tmp_path, 10**6), tmp_path / "failing"
    (peer,) = mesh.peers
    peer.command = create_failing_command(flag_path, error_number)
    with mesh:
        mesh.wait_for_step(3)
        flag_path.touch()
        reason = os.strerror(error_number)
        wait_until(lambda: mesh.check_peers() or reason in peer.get_status().waiting_for)
        flag_path.unlink()
        mesh.wait_for_step(step := peer.get_status().step + 20)

        stop_peer(peer)
        flag_path.touch()
        peer.start()
        wait_until(lambda: mesh.check_peers() or "not starting until" in peer.read_output())
        flag_path.unlink()
        mesh.wait_for_step(step + 20)
    assert verify_directory(peer.directory)[2] == []


def test_verify_accepts_a_peer_that_prunes_meanwhile(tmp_path, monkeypatch):
    storage = StorageConfig(snapshot_interval_steps=2)
    with create_mesh(tmp_path, 10**6, storage=storage) as mesh:
        mesh.wait_for_step(8)
        load, (peer,) = SnapshotFiles.load, mesh.peers

        def load_slowly(*arguments):
            is_loaded = load(*arguments)
            mesh.wait_for_step(peer.get_status().step + 30)
            return is_loaded

        for _ in range(30):
            assert verify_directory(peer.directory)[2] == []
        monkeypatch.setattr(SnapshotFiles, "load", load_slowly)
        for _ in range(5):
            stored, restored_step, defects = verify_directory(peer.directory)
            assert (restored_step, defects) == (stored.step, [])
            assert not (peer.directory / f"data/gradient-{stored.step}").exists()


@pytest.mark.parametrize(("corrupt_step", "start_step"), [(1, 40), (32, 40), (36, 35)])
def test_lone_peer_resumes_beside_a_corrupt_record(tmp_path, corrupt_step, start_step):
    with create_mesh(tmp_path, 40) as mesh:
        mesh.wait_for_step()
        stop_peer(peer := mesh.peers[0])
        expected = get_checksums(peer.directory)
        corrupt_entry(peer.directory, corrupt_step)
        (peer.directory / "data/log-copy").unlink()
        peer.start()
        mesh.wait_for_step()
    assert f"starts after step {start_step}" in peer.read_output()
    if corrupt_step == 1:  # No snapshot has a copy of it, and only step 0 could recompute it.
        del expected[1]
        assert read_membership(peer.directory)[0] == 0
        append_text(peer.directory / "run.toml", "[[amendments]]\nfrom_step = 41\nsteps = 42\n")
        run_cli("amend", peer.directory)
        fork = LocalPeer(tmp_path / "fork", (), ())
        run_cli("fork", peer.directory, "--step", 32, "--dir", fork.directory)
        with run_peers([fork], until_step=33):
            assert get_checksums(fork.directory)[33] == expected[33]
    assert get_checksums(peer.directory) == expected


def test_member_fetches_a_corrupt_record_again(tmp_path):
    with create_mesh(tmp_path, 40, [1, 0]) as mesh:
        mesh.wait_for_step()
        stop_peer(peer := mesh.peers[1])
        corrupt_entry(peer.directory, 5)
        peer.start()
        wait_until(lambda: mesh.check_peers() or 5 in get_checksums(peer.directory))
        mesh.wait_for_step()
    assert "starts after step 40" in peer.read_output()
    assert get_checksums(peer.directory) == get_checksums(mesh.peers[0].directory)
    assert verify_directory(peer.directory)[2] == []


def test_multiples_of_keep_interval_steps_are_kept(tmp_path):
    storage = StorageConfig(snapshot_interval_steps=1, keep_interval_steps=3)
    with create_mesh(tmp_path, 40, storage=storage) as mesh:
        mesh.wait_for_step()
    stored, _, defects = verify_directory(mesh.peers[0].directory)
    assert defects == []
    assert set(range(3, 40, 3)) <= set(stored.list_kept_steps())
    assert len(stored.list_kept_steps()) <= 13 + 6 + 3


def test_deleted_vote_digest_is_written_again(tmp_path):
    with create_mesh(tmp_path, 3, [1, 0]) as mesh:
        mesh.wait_for_step()
        first, second = mesh.peers
        stop_peer(second)
        shutil.rmtree(digest_path := get_vote_digest_path(first.directory))
        wait_until(lambda: sum(p.stat().st_size for p in digest_path.glob("witness")), 20)
        stop_peer(first)
        first.start()
        wait_until(first.get_status)
        assert first.get_status().role != "recovering"


def test_restart_needs_no_init_from_model_beside_a_snapshot(tmp_path):
    run_reference(create_run(tmp_path, steps=1), tmp_path / "base-run", 1)
    run_cli("export", tmp_path / "base-run", "--output", tmp_path / "base")
    with create_mesh(tmp_path, 20, run_settings={"model": {"init_from": "base"}}) as mesh:
        mesh.wait_for_step()
        stop_peer(peer := mesh.peers[0])
        shutil.rmtree(tmp_path / "base")
        peer.start()
        mesh.wait_for_step()
    assert "starts after step 20" in peer.read_output()
    assert verify_directory(peer.directory)[2] == []


def test_another_init_from_model_is_refused_beside_a_snapshot(tmp_path):
    for seed in (1, 2):
        run_reference(create_run(tmp_path, seed=seed), tmp_path / f"run-{seed}", 1, 0)
        run_cli("export", tmp_path / f"run-{seed}", "--output", tmp_path / f"base-{seed}")
    run_reference(create_run(tmp_path, steps=16, model={"init_from": "base-1"}), tmp_path / "a", 1)
    other_run = create_run(tmp_path, steps=16, model={"init_from": "base-2"})
    with pytest.raises(InputError, match="holds another run: initial_weights"):
        run_reference(other_run, tmp_path / "a", 1)


def test_other_users_cannot_read_a_data_directory(tmp_path):
    previous_umask = os.umask(0)
    try:
        run_reference(run := create_run(tmp_path), directory := tmp_path / "reference", 1, 1)
        (directory / "data").chmod(0o755)  # As format version 1 created it.
        run_reference(run, directory, 1)
        with create_mesh(tmp_path, 1) as mesh:
            mesh.wait_for_step()
    finally:
        os.umask(previous_umask)
    for root in (directory, mesh.peers[0].directory):
        assert [stat.S_IMODE(path.stat().st_mode) for path in (root, root / "data")] == [0o700] * 2
        assert not any(path.stat().st_mode & stat.S_IRWXO for path in (root / "data").iterdir())


def test_lock_excludes_a_host_that_shares_only_locks_of_writable_files(tmp_path, monkeypatch):
    """That is what an NFS server sees of its clients' locks."""
    flock = fcntl.flock

    def lock_on_server(descriptor, operation):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
            flock(descriptor, operation)

    with lock_directory(tmp_path):
        monkeypatch.setattr(fcntl, "flock", lock_on_server)
        with pytest.raises(InputError, match="in use"), lock_directory(tmp_path):
            pass


def test_lock_outlasts_the_deletion_of_its_file(tmp_path):
    with lock_directory(tmp_path):
        for path in tmp_path.iterdir():
            path.unlink()
        with pytest.raises(InputError, match="in use"), lock_directory(tmp_path):
            pass


def test_catch_up_gives_no_goodput_and_no_old_held_out_loss(tmp_path):
    """The lagging peer skips the evaluation of step 50 by fetching a snapshot."""
    run_settings = {"evaluation": {"sequences": 1, "interval_steps": 50}}
    with create_mesh(tmp_path, 1000, [1, 1, 0], run_settings, until_step=70) as mesh:
        first, second, lagging = mesh.peers
        mesh.wait_for_step(2)
        lagging.send_signal(signal.SIGSTOP)
        wait_until(lambda: first.has_step(70) and second.has_step(70))
        lagging.send_signal(signal.SIGCONT)
        mesh.wait_for_step()
        expected_loss = read_steps(first.directory)[49].held_out_loss
        assert lagging.get_status().held_out_loss == expected_loss

        stop_peer(lagging)
        shutil.rmtree(lagging.directory / "data")
        (lagging.directory / "metrics.jsonl").unlink()
        lagging.start()
        mesh.wait_for_step()
        status = lagging.get_status()
        assert (status.tokens_per_second, status.held_out_loss) == (None, expected_loss)
        wait_until(lambda: '"step":70' in (lagging.directory / "metrics.jsonl").read_text())
        assert first.get_status().tokens_per_second > 0
    lines = (lagging.directory / "metrics.jsonl").read_text().splitlines()
    assert not any(json.loads(line)["is_timed"] for line in lines)
    assert "tokens/s" not in run_cli("report", lagging.directory).stdout


def test_full_disk_costs_checkpoints_but_no_permanent_step(tmp_path):
    storage = StorageConfig(snapshot_interval_steps=2, keep_interval_steps=7)
    mesh, flag_path = create_mesh(tmp_path, 10**6, storage=storage), tmp_path / "failing"
    (peer,) = mesh.peers
    peer.command = create_failing_command(flag_path, errno.ENOSPC)
    with mesh:
        mesh.wait_for_step(8)
        wait_until(lambda: any(peer.directory.glob("data/permanent-checkpoint-7")))
        assert any(peer.directory.glob("data/checkpoint-*"))
        flag_path.touch()
        wait_until(lambda: not any(peer.directory.glob("data/checkpoint-*")))
    stored, _, defects = verify_directory(peer.directory)
    assert (7 in stored.list_kept_steps(), defects) == (True, [])
