import os
import shutil
from types import SimpleNamespace

import msgspec
import pytest

from burstmesh.directory.startup import open_run
from burstmesh.mesh.replication.snapshot_download import SnapshotDownload
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.log_entries import StoredData
from burstmesh.storage.snapshots import compute_header
from tests.support.runs import create_run, run_cli

SNAPSHOT_STEP = 16
HELD_STEP = 3


class DownloadFixture:
    """A peer at HELD_STEP that fetches a snapshot. Its disk queue runs each write at once."""

    def __init__(self, directory):
        run = self.run = create_run(directory, steps=SNAPSHOT_STEP)
        self.layout, self.path = get_layout(run), directory / "peer"
        run_reference(run, self.path, 1, HELD_STEP)
        run_reference(run, shutil.copytree(self.path, directory / "server"), process_count=1)
        self.server = open_run(run, self.layout, directory / "server").store
        self.store = open_run(run, self.layout, self.path).store
        self.header = self.server.snapshots.read_header(SNAPSHOT_STEP)
        self.records = list(map(self.server.log.read_record, range(1, SNAPSHOT_STEP + 1)))
        self.requested, self.installed = [], []
        self.download = SnapshotDownload(
            SimpleNamespace(record_event=lambda *_: None),
            self.store,
            SimpleNamespace(
                install_snapshot=lambda *arguments: self.installed.append(arguments),
                append_records=lambda records, stored_data, on_done: (
                    self.store.log.append(records, 0.0, stored_data),
                    on_done(),
                ),
            ),
            SimpleNamespace(submit=lambda write, on_done=lambda: None: (write(), on_done())),
            SimpleNamespace(request_items=lambda keys, _: self.requested.extend(keys)),
            SNAPSHOT_STEP,
            lambda: None,
        )

    def fetch_missing_chunks(self):
        self.download.handle_header(msgspec.msgpack.encode(self.header))
        self.requested.clear()
        self.download.request_items(["server"])
        indices = [key.chunk_index for key in self.requested]
        for index in indices:
            chunk = self.server.snapshots.read_chunk(self.header, index)
            self.download.handle_chunk(index, chunk)
        return indices

    def store_incomplete_gradient(self):
        """Store one chunk of the step after HELD_STEP, and return the path of its file."""
        digest = self.records[HELD_STEP].gradient_hashes[0]
        chunk = self.server.gradients.read_chunk(HELD_STEP + 1, digest)
        self.store.gradients.append_chunk(HELD_STEP + 1, digest, chunk)
        return self.path / f"data/gradient-{HELD_STEP + 1}"

    def find_defects(self):
        return "\n".join(verify_directory(self.path)[2])


@pytest.fixture
def peer(tmp_path):
    return DownloadFixture(tmp_path)


def test_chunk_that_is_damaged_on_disk_is_fetched_again(peer):
    snapshots = peer.store.snapshots
    peer.download.handle_records(peer.records)
    assert len(peer.fetch_missing_chunks()) == len(peer.layout.chunks)
    snapshots.write_chunk(16, 1, b"damage")
    peer.download.request_items(["server"])
    assert (peer.installed, snapshots.list_steps()) == ([], [])

    assert peer.fetch_missing_chunks() == [1]
    peer.download.request_items(["server"])
    assert (peer.installed, snapshots.list_steps()) == ([(peer.header, peer.records[-1])], [16])


def test_verify_accepts_a_download_that_is_interrupted_at_any_stage(peer):
    def assert_intact(logged_step):
        output = run_cli("verify", peer.path).stdout
        assert f"{logged_step} steps, intact; holds step {HELD_STEP} until" in output

    peer.download.handle_records(peer.records[HELD_STEP:9])
    assert_intact(9)
    peer.download.handle_records(peer.records[9:])
    assert_intact(15)
    peer.fetch_missing_chunks()
    assert_intact(15)
    peer.download.request_items(["server"])
    assert peer.store.snapshots.list_steps() == [SNAPSHOT_STEP]
    assert_intact(15)


def test_verify_reports_a_log_ahead_of_the_state_without_a_download(peer):
    peer.store.log.append(peer.records[:9], 0.0)
    expected = f"reconstruct step {HELD_STEP}, but step 9 was stored"
    assert expected in run_cli("verify", peer.path, expected_status=1).stdout


def test_verify_reports_a_snapshot_ahead_of_a_truncated_log(peer, tmp_path):
    shutil.copy(tmp_path / f"server/data/snapshot-{SNAPSHOT_STEP}", peer.path / "data")
    assert f"log ends at step {HELD_STEP}" in peer.find_defects()


def test_verify_accepts_a_download_that_is_abandoned_for_a_replay(peer):
    peer.download.handle_records(peer.records)
    peer.store.snapshots.remove_partials()
    assert peer.find_defects() == ""
    record = peer.records[HELD_STEP]
    for digest, chunk in peer.server.gradients.read_chunks(record.step).items():
        peer.store.gradients.append_chunk(record.step, digest, chunk)
    peer.store.log.append([record], 0.0)
    assert peer.find_defects() == ""
    os.remove(peer.path / f"data/gradient-{record.step}")
    assert f"reconstruct step {HELD_STEP}, but step {record.step} was stored" in peer.find_defects()


@pytest.mark.parametrize("torn_bytes", [0, 1])
def test_verify_accepts_the_incomplete_gradient_of_a_skipped_step(peer, torn_bytes):
    path = peer.store_incomplete_gradient()
    os.truncate(path, path.stat().st_size - torn_bytes)
    peer.download.handle_records(peer.records)
    assert peer.find_defects() == ""


def test_verify_reports_a_corrupt_gradient_of_a_skipped_step(peer):
    path = peer.store_incomplete_gradient()
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    peer.download.handle_records(peer.records)
    assert f"the gradient of step {HELD_STEP + 1} does not match" in peer.find_defects()


def test_verify_accepts_a_skipped_gradient_that_a_power_loss_tore_before_the_restart(peer):
    path = peer.store_incomplete_gradient()
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    open_run(peer.run, peer.layout, peer.path, member_count=3)
    peer.download.handle_records(peer.records)
    assert peer.find_defects() == ""


def test_verify_accepts_an_installed_snapshot_before_pruning(peer):
    state = verify_directory(peer.path)[0].restore_state(2).state
    peer.store.snapshots.write_state(state)
    peer.store.snapshots.finish(compute_header(state))
    peer.store_incomplete_gradient()
    peer.download.handle_records(peer.records)
    peer.fetch_missing_chunks()
    peer.download.request_items(["server"])
    peer.store.log.append(peer.records[-1:], 0.0, StoredData.SNAPSHOT)
    assert peer.store.snapshots.list_steps() == [2, SNAPSHOT_STEP]
    assert peer.find_defects() == ""


@pytest.mark.parametrize("step", [1, HELD_STEP])
@pytest.mark.parametrize("damage_file", [os.remove, lambda path: os.truncate(path, 100)])
def test_verify_reports_a_lost_gradient_during_a_download(peer, step, damage_file):
    peer.download.handle_records(peer.records)
    assert peer.find_defects() == ""
    damage_file(peer.path / f"data/gradient-{step}")
    assert f"reconstruct step {step - 1}, but step {HELD_STEP} was stored" in peer.find_defects()
