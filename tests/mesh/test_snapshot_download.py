import shutil
from types import SimpleNamespace

import msgspec
import pytest

from burstmesh.mesh.snapshot_download import SnapshotDownload
from burstmesh.model.engines import get_layout
from burstmesh.peer.reference import run_reference
from burstmesh.peer.startup import open_run
from tests.support.runs import create_run, run_cli

SNAPSHOT_STEP = 16
HELD_STEP = 3


class DownloadFixture:
    """A peer at HELD_STEP that fetches a snapshot. Its disk queue runs each write at once."""

    def __init__(self, directory):
        run = create_run(directory, steps=SNAPSHOT_STEP)
        self.layout, self.path = get_layout(run), directory / "peer"
        run_reference(run, directory / "donor", process_count=1)
        run_reference(run, self.path, 1, HELD_STEP)
        self.donor = open_run(run, self.layout, directory / "donor").store
        self.store = open_run(run, self.layout, self.path).store
        self.header = self.donor.snapshots.read_header(SNAPSHOT_STEP)
        self.records = list(map(self.donor.log.read_record, range(1, SNAPSHOT_STEP + 1)))
        self.requested, self.installed = [], []
        self.download = SnapshotDownload(
            SimpleNamespace(record_event=lambda *_: None),
            self.store,
            SimpleNamespace(
                install_snapshot=lambda *arguments: self.installed.append(arguments),
                append_records=lambda records, on_done: (
                    self.store.log.append(records, 0.0),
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
        self.download.request_items(["donor"])
        indices = [key.chunk_index for key in self.requested]
        for index in indices:
            chunk = self.donor.snapshots.read_chunk(self.header, self.layout.chunks[index])
            self.download.handle_chunk(index, chunk)
        return indices


@pytest.fixture
def peer(tmp_path):
    return DownloadFixture(tmp_path)


def test_chunk_that_is_damaged_on_disk_is_fetched_again(peer):
    snapshots = peer.store.snapshots
    peer.download.handle_records(peer.records)
    assert len(peer.fetch_missing_chunks()) == len(peer.layout.chunks)
    snapshots.write_chunk(16, peer.layout.chunks[1], b"damage")
    peer.download.request_items(["donor"])
    assert (peer.installed, snapshots.list_steps()) == ([], [])

    assert peer.fetch_missing_chunks() == [1]
    peer.download.request_items(["donor"])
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
    peer.download.request_items(["donor"])
    assert peer.store.snapshots.list_steps() == [SNAPSHOT_STEP]
    assert_intact(15)


def test_verify_reports_a_log_ahead_of_the_state_without_a_download(peer, tmp_path):
    peer.store.log.append(peer.records[:9], 0.0)
    expected = f"reconstruct step {HELD_STEP}, but step 9 is logged"
    assert expected in run_cli("verify", peer.path, expected_status=1).stdout
    # A truncated log leaves a complete snapshot ahead of it.
    shutil.copy(tmp_path / f"donor/data/snapshot-{SNAPSHOT_STEP}", peer.path / "data")
    assert expected in run_cli("verify", peer.path, expected_status=1).stdout
