"""Mirrors behind one URL, which state different entity tags for a file."""

from itertools import count

import numpy as np
import pytest
from aiohttp import web

from burstmesh.data import files, manifest
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import UnavailableError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_REMOTE_BUFFER_BYTES", 2**10)
    entity_tags = count()

    async def send_new_entity_tag(request):
        if request.method == "HEAD" and (path := tmp_path / request.path[1:]).is_file():
            return web.Response(body=path.read_bytes(), headers={"ETag": f'"{next(entity_tags)}"'})
        return None

    with serve_directory(tmp_path) as server:
        server.intercept = send_new_entity_tag
        yield server


@pytest.fixture
def options(tmp_path):
    (tmp_path / "a.txt").write_text("Barge left. " * 1000)
    train_tokenizer(["Barge left"], 260).save(str(tmp_path / "source.json"))
    return PrepareOptions(tokenizer=str(tmp_path / "source.json"))


def test_input_with_equal_content_is_prepared(tmp_path, server, options):
    remote_files = list_files([f"{server.url}/a.txt"])
    expected = prepare_corpus(list_files([f"{tmp_path}/a.txt"]), tmp_path / "local", options)
    assert prepare_corpus(remote_files, tmp_path / "remote", options) == expected
    # One job cannot compare what the others have read.
    with pytest.raises(UnavailableError, match="has changed while it was read"):
        prepare_share(remote_files, tmp_path / "shares", options, Share(1, 2))


def test_input_that_is_replaced_by_one_of_equal_size_is_refused(
    tmp_path, server, options, monkeypatch
):
    fetch_range = files.fetch_range

    def fetch_and_replace(filesystem, url, offset, length, file_size=None, is_urgent=False):
        content = fetch_range(filesystem, url, offset, length, file_size)
        if file_size:
            (tmp_path / "a.txt").write_text("Ferry left. " * 1000)
        return content

    monkeypatch.setattr(files, "fetch_range", fetch_and_replace)
    with pytest.raises(UnavailableError, match="has changed while it was read"):
        prepare_corpus(list_files([f"{server.url}/a.txt"]), tmp_path / "output", options)


def test_scan_compares_the_tokens(tmp_path, server, monkeypatch):
    monkeypatch.setattr(manifest, "_SEGMENT_TOKENS", manifest.BLOCK_TOKENS)
    np.save(tmp_path / "a.npy", generate_tokens(100_000, 101))
    expected = open_corpus(create_run(tmp_path, data={"files": ["a.npy"]}), tmp_path / "local.bin")
    run = create_run(tmp_path, data={"files": [f"{server.url}/a.npy"]})
    assert open_corpus(run, tmp_path / "remote.bin").digest == expected.digest
    read_blocks = manifest.read_blocks

    def read_and_modify(file, array, start, token_count):
        content = read_blocks(file, array, start, token_count)
        if not start:
            np.load(tmp_path / "a.npy", "r+")[0] ^= 1
        return content

    monkeypatch.setattr(manifest, "read_blocks", read_and_modify)
    with pytest.raises(UnavailableError, match="has changed while it was read"):
        open_corpus(run, tmp_path / "changed.bin")
