"""A mask that is replaced, unwritten or forbidden never selects other targets silently."""

import json

import numpy as np
import pytest
from aiohttp import web

from burstmesh.config.amendments import AddedStream
from burstmesh.data import remote, stream_masks
from burstmesh.data.added_streams import AddedStreams
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare_state import find_prepared_corpora
from burstmesh.data.shard_rows import decode_row
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError, UnavailableError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens, run_cli

TOKENS = generate_tokens(100, 50).astype("<u2")


@pytest.fixture(autouse=True)
def disable_retries(monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())


@pytest.mark.parametrize("is_same_process", [True, False])
def test_added_source_is_scanned_again_after_only_its_mask_has_changed(tmp_path, is_same_process):
    TOKENS.tofile(tmp_path / "a.ds")
    run, digests = create_run(tmp_path), set()
    stream = AddedStream("new", (str(tmp_path / "a.ds"),), None, False)
    streams = AddedStreams(run, tmp_path)
    for modulus in (None, 2, 3):
        if modulus:
            (TOKENS % modulus == 0).tofile(tmp_path / "new-mask")
            (tmp_path / "new-mask").replace(tmp_path / "a.ds.loss")
        streams = streams if is_same_process else AddedStreams(run, tmp_path)
        digests.add(streams.scan_stream(stream).digest)
    assert len(digests) == 3


@pytest.mark.parametrize("piece_bytes", [7, 2**22])
@pytest.mark.parametrize("index", [0, 11, 19])
def test_conversation_without_a_target_is_refused(tmp_path, monkeypatch, index, piece_bytes):
    monkeypatch.setattr(stream_masks, "_PIECE_BYTES", piece_bytes)
    records = [{"prompt": f"Question {i}?", "completion": f" Answer {i}."} for i in range(20)]
    (tmp_path / "chats.jsonl").write_text("\n".join(map(json.dumps, records)))
    train_tokenizer(["Question Answer"], 260).save(str(tmp_path / "tokenizer.json"))
    run_cli(
        *("prepare", tmp_path / "chats.jsonl", "--format", "chat", "--held-out-fraction", 0),
        *("--tokenizer", tmp_path / "tokenizer.json", "--output", tmp_path / "chats"),
    )
    run = create_run(tmp_path, data={"files": ["chats/train-*.npy"]}, model={"vocab_size": 260})
    open_corpus(run, tmp_path / "intact.bin", is_new_run=True)
    path = tmp_path / "chats/train-000000.npy.loss"
    bounds = [0, *np.fromfile(path.with_suffix(".index"), "<u8").tolist()]
    mask = np.fromfile(path, np.uint8)
    mask[bounds[index] : bounds[index + 1]] = 0
    mask.tofile(path)
    with pytest.raises(InputError, match=rf"npy\.loss has no target in conversation {index + 1} "):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


@pytest.fixture
def server(tmp_path):
    (tmp_path / "served").mkdir()
    TOKENS.tofile(tmp_path / "served/a.ds")
    with serve_directory(tmp_path / "served") as server:
        yield server


def test_forbidden_mask_is_an_error(tmp_path, server):
    async def forbid_mask(request):
        return web.Response(status=403) if request.path.endswith(".loss") else None

    (TOKENS % 2 == 0).tofile(tmp_path / "served/a.ds.loss")
    server.intercept = forbid_mask
    run = create_run(tmp_path, data={"files": [f"{server.url}/a.ds"]})
    with pytest.raises(UnavailableError, match=r"a\.ds\.loss.*403"):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


def test_forbidden_prepare_state_counts_as_absent(tmp_path, server):
    async def forbid_state(request):
        paths.append(request.path)
        return web.Response(status=403) if request.path == "/prepare.json" else None

    np.save(tmp_path / "served/train-000000.npy", TOKENS)
    server.intercept, paths = forbid_state, []
    assert find_prepared_corpora(list_files([f"{server.url}/train-000000.npy"])) == []
    assert "/prepare.json" in paths


@pytest.mark.parametrize("status", [403, 404])
def test_forbidden_mask_beside_a_readable_one_is_an_error(tmp_path, server, status):
    async def refuse_other_names(request):
        is_served = request.path in ("/a.ds", "/b.ds", "/b.ds.loss")
        return None if is_served else web.Response(status=status)

    TOKENS[::-1].tofile(tmp_path / "served/b.ds")
    (TOKENS % 2 == 0).tofile(tmp_path / "served/b.ds.loss")
    server.intercept = refuse_other_names
    run = create_run(tmp_path, data={"files": [f"{server.url}/{name}.ds" for name in "ab"]})
    open_corpus(run, tmp_path / "manifest.bin", is_new_run=status == 404)
    if status == 403:
        with pytest.raises(InputError, match=r"denies access to .*a\.ds\.loss"):
            open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


def test_server_that_forbids_every_absent_name_has_no_mask(tmp_path, server):
    async def forbid_absent_names(request):
        return None if request.path == "/a.ds" else web.Response(status=403)

    server.intercept = forbid_absent_names
    run = create_run(tmp_path, data={"files": [f"{server.url}/a.ds"]})
    corpus = open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)
    assert decode_row(corpus.read_shards(1, [0])[0], 16).loss_mask[1:].all()
