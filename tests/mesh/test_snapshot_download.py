from types import SimpleNamespace

import msgspec

from burstmesh.mesh.snapshot_download import SnapshotDownload
from burstmesh.model.engines import get_layout
from burstmesh.peer.reference import run_reference
from burstmesh.peer.startup import open_run
from tests.support.runs import create_run


def test_chunk_that_is_damaged_on_disk_is_fetched_again(tmp_path):
    run = create_run(tmp_path, steps=16)
    layout = get_layout(run)
    run_reference(run, tmp_path / "donor", process_count=1)
    (tmp_path / "peer").mkdir()
    donor, store = (open_run(run, layout, tmp_path / name).store for name in ("donor", "peer"))
    store.log.append([donor.log.read_record(step) for step in range(1, 16)], 0.0)
    header, record = donor.snapshots.read_header(16), donor.log.read_record(16)
    requested, installed = [], []
    download = SnapshotDownload(
        SimpleNamespace(record_event=lambda *_: None),
        store,
        SimpleNamespace(install_snapshot=lambda *arguments: installed.append(arguments)),
        SimpleNamespace(submit=lambda write, on_done: (write(), on_done())),
        SimpleNamespace(request_items=lambda keys, _: requested.extend(keys)),
        16,
        lambda: None,
    )
    download.handle_records([record])

    def fetch_missing_chunks():
        download.handle_header(msgspec.msgpack.encode(header))
        requested.clear()
        download.request_items(["donor"])
        indices = [key.chunk_index for key in requested]
        for index in indices:
            download.handle_chunk(index, donor.snapshots.read_chunk(header, layout.chunks[index]))
        return indices

    assert len(fetch_missing_chunks()) == len(layout.chunks)
    store.snapshots.write_chunk(16, layout.chunks[1], b"damage")
    download.request_items(["donor"])
    assert (installed, store.snapshots.list_steps()) == ([], [])

    assert fetch_missing_chunks() == [1]
    download.request_items(["donor"])
    assert (installed, store.snapshots.list_steps()) == ([(header, record)], [16])
