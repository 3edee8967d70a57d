"""A killed peer resumes from tmpfs only with a committed state, and leaves no file there."""

import json
import shutil
import signal
import subprocess
import sys
from functools import partial

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import StorageConfig
from burstmesh.directory import startup
from burstmesh.directory.memory_budget import create_memory_budget, limit_command_memory
from burstmesh.directory.startup import open_run
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import get_layout
from burstmesh.peer import state_cache
from burstmesh.peer.state_cache import INDEX_FILE_NAME, PREFIX, StateCache
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from burstmesh.storage.snapshots import compute_header
from tests.support.meshes import wait_until
from tests.support.runs import list_checksums, write_run

OPTIMIZER = {"name": "muon", "gradient_delay": 1}
MIN_FREE_SHARE = state_cache._MIN_FREE_SHARE


class CachedRun:
    """A stored run, whose cache is in `cache_root` instead of /dev/shm."""

    def __init__(self, root, seed=1):
        self.path, self.cache_root = root / "run", root / "run-cache"
        self.cache_root.mkdir(parents=True)
        self.run = load_run_config(write_run(root, steps=30, seed=seed, optimizer=OPTIMIZER))

    def train(self, step):
        run_reference(self.run, self.path, 1, step)

    def start(self, cache):
        """Return the restored step, and whether the cache has supplied a state."""
        layout, results = get_layout(self.run), []

        def load_state(verify_state):
            results.append(cache.load_state(self.run, verify_state))
            return results[-1]

        opened = open_run(self.run, layout, self.path, False, 3, load_cached_state=load_state)
        state = self._state = opened.restored.state  # Its files are deleted with it.
        cache.record_step(state)
        if state.step:
            record = opened.store.log.read_record(state.step)
            assert compute_header(state).checksum == record.checksum
        return state.step, results[0] is not None

    def start_and_abandon(self):
        budget = limit_command_memory(self.path)
        with budget, StateCache(self.path, get_layout(self.run), budget) as cache:
            result = self.start(cache)
            shutil.copytree(self.find_files(), self.cache_root / "copy")
        (self.cache_root / "copy").rename(self.cache_root / f"{PREFIX}killed")
        return result

    def find_files(self):
        (path,) = self.cache_root.glob(f"{PREFIX}*")
        return path

    def list_indexed_files(self):
        """Return the weights, both moments, the versions, and the index."""
        index_path = self.find_files() / INDEX_FILE_NAME
        numbers = json.loads(index_path.read_text())["file_numbers"]
        return [*(index_path.with_name(str(number)) for number in numbers), index_path]


@pytest.fixture
def cached(tmp_path, monkeypatch):
    monkeypatch.setattr(state_cache, "MIN_PARAMETER_COUNT", 0)
    monkeypatch.setattr(state_cache, "get_vote_digest_path", lambda p: p.with_name("run-cache"))
    monkeypatch.setattr(state_cache, "is_memory_limited", lambda: False)
    monkeypatch.setattr(state_cache, "_MIN_FREE_SHARE", 0)  # The disk of `tmp_path` is no tmpfs.
    cached = CachedRun(tmp_path)
    cached.train(3)
    remove_snapshots(cached)
    assert cached.start_and_abandon() == (3, False)
    return cached


def remove_snapshots(cached):
    for pattern in ("snapshot-*", "verified-*"):
        for path in (cached.path / "data").glob(pattern):
            path.unlink()


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def test_an_intact_state_is_used_by_every_start(cached):
    assert [cached.start_and_abandon() for _ in range(2)] == [(3, True)] * 2


def test_a_start_with_an_intact_state_creates_no_initial_weights(cached, monkeypatch):
    monkeypatch.delattr(startup, "create_initial_weights")
    assert cached.start_and_abandon() == (3, True)


def test_a_kernel_that_cannot_populate_pages_also_keeps_the_state(cached, monkeypatch):
    shutil.rmtree(cached.find_files())
    monkeypatch.setattr(state_cache, "populate_pages", lambda _: False)
    assert [cached.start_and_abandon() for _ in range(2)] == [(3, False), (3, True)]


@pytest.mark.parametrize("file_index", [0, 2, 3, -1])
def test_a_torn_state_is_replaced(cached, file_index):
    for damage_file in (flip_bit, lambda path: path.write_bytes(b""), lambda path: path.unlink()):
        damage_file(cached.list_indexed_files()[file_index])
        assert cached.start_and_abandon() == (3, False)
    assert cached.start_and_abandon() == (3, True)


@pytest.mark.parametrize("step", [-1, 0, 2, 4, 1 << 62])
def test_a_state_with_another_step_is_replaced(cached, step):
    path = cached.find_files() / INDEX_FILE_NAME
    path.write_text(json.dumps(json.loads(path.read_text()) | {"step": step}))
    assert cached.start_and_abandon() == (3, False)


def test_a_stale_state_is_the_start_of_the_replay(cached):
    cached.train(5)
    remove_snapshots(cached)
    assert [cached.start_and_abandon() for _ in range(2)] == [(5, True)] * 2
    assert len(cached.list_indexed_files()) == len(list(cached.find_files().iterdir())) == 6


def test_the_state_of_another_run_is_replaced(cached, tmp_path):
    other = CachedRun(tmp_path / "other", seed=2)
    other.train(3)
    shutil.move(cached.find_files(), other.cache_root)
    assert other.start_and_abandon() == (3, False)


def test_the_cache_hides_no_damage_of_the_disk(cached):
    flip_bit(cached.path / "data/gradient-2")
    assert cached.start_and_abandon() == (1, False)


def test_a_full_tmpfs_leaves_the_state_in_the_heap(cached, monkeypatch, caplog):
    shutil.rmtree(cached.find_files())
    usage = shutil.disk_usage(cached.cache_root)
    monkeypatch.setattr(state_cache, "_MIN_FREE_SHARE", MIN_FREE_SHARE)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=usage.total // 8))
    assert cached.start_and_abandon() == (3, False)
    assert "has no room" in caplog.text and not any(cached.find_files().iterdir())


def test_a_peer_with_a_memory_limit_frees_the_files_and_creates_none(cached, monkeypatch):
    monkeypatch.setattr(state_cache, "is_memory_limited", lambda: True)
    budget = limit_command_memory(cached.path)
    with budget, StateCache(cached.path, get_layout(cached.run), budget) as cache:
        assert cached.start(cache) == (3, False)
        assert not any(cached.cache_root.glob(f"{PREFIX}*"))


def test_a_smaller_budget_replays_instead_of_mapping_the_files(cached):
    budget = create_memory_budget(cached.path, 1 << 20, 0)
    with budget, StateCache(cached.path, get_layout(cached.run), budget) as cache:
        assert cached.start(cache) == (3, False)


def test_the_files_of_a_killed_process_expire(cached):
    program = (
        "import os, sys, pathlib; from burstmesh.peer import state_cache as c; c.EXPIRY_S = 0;"
        "root = pathlib.Path(sys.argv[1]);"
        "c.StateCache(root, None, None)._claim_directory(root, next(root.glob('state-*')).rename);"
        "os.kill(os.getpid(), 9)"
    )
    assert subprocess.call([sys.executable, "-c", program, cached.cache_root]) == -signal.SIGKILL
    wait_until(lambda: not any(cached.cache_root.glob(f"{PREFIX}*")))


def test_a_start_removes_the_expired_files_of_other_peers(cached, tmp_path, monkeypatch):
    (abandoned := tmp_path / f"other-cache/{PREFIX}0").mkdir(parents=True)
    cached.start_and_abandon()
    assert abandoned.exists()
    monkeypatch.setattr(state_cache, "EXPIRY_S", 0)
    assert cached.start_and_abandon() == (3, True) and not abandoned.exists()


@pytest.mark.skipif(state_cache.is_memory_limited(), reason="the cgroup has a memory limit")
def test_an_idle_peer_keeps_its_files_from_expiring(tmp_path):
    run = load_run_config(write_run(tmp_path, model={"width": 64, "vocab_size": 65536}))
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[0])) as mesh:
        mesh.wait_for_step(0)
        (path,) = get_vote_digest_path(tmp_path / "mesh/peer-0").glob(f"{PREFIX}*")
        changed_at = path.stat().st_ctime
        wait_until(lambda: path.stat().st_ctime > changed_at + 2)


@pytest.mark.skipif(state_cache.is_memory_limited(), reason="the cgroup has a memory limit")
def test_a_killed_peer_resumes_from_tmpfs_and_a_stopped_one_frees_it(tmp_path):
    model = {"layers": 1, "width": 64, "heads": 2, "vocab_size": 65536}
    path = write_run(tmp_path, steps=5, model=model, optimizer=OPTIMIZER, batch={"sequences": 1})
    run, storage = load_run_config(path), StorageConfig(snapshot_interval_steps=2)
    create_settings = partial(MeshSettings, worker_counts=[1], storage=storage)
    cache_root = get_vote_digest_path(tmp_path / "mesh/peer-0")
    with LocalMesh(run, tmp_path / "mesh", create_settings(until_step=3)) as mesh:
        (peer,) = mesh.peers
        for _ in range(2):  # The first kill may interrupt the last update of the state.
            mesh.wait_for_step()
            peer.send_signal(signal.SIGKILL)
            assert peer.wait_for_exit() == -signal.SIGKILL
            peer.start()
        mesh.wait_for_step()
        peer.send_signal(signal.SIGKILL)
    resume_count = peer.read_output().count("step 3 from shared memory")
    with LocalMesh(run, tmp_path / "mesh", create_settings()) as mesh:
        mesh.wait_for_step()
    assert peer.read_output().count("step 3 from shared memory") == resume_count + 1
    assert not any(cache_root.glob(f"{PREFIX}*"))
    run_reference(run, tmp_path / "reference", 1)
    assert len(read_steps(peer.directory)) == 5
    assert list_checksums(peer.directory) == list_checksums(tmp_path / "reference")
