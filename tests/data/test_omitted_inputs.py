"""No part of an input is omitted because a footer, a link, a response or a size misleads."""

import json
from contextlib import nullcontext

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from aiohttp import web

from burstmesh.data import remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens, run_cli


@pytest.mark.parametrize("stated_count", [0, 5])
def test_row_groups_beyond_the_footers_row_count_are_read(tmp_path, stated_count):
    """Appending with an old fastparquet leaves the count of the first write."""
    table = pyarrow.table({"text": [f"Document {index}." for index in range(20)]})
    pyarrow.parquet.write_table(table, tmp_path / "intact.parquet", row_group_size=5)
    content = (tmp_path / "intact.parquet").read_bytes()
    # Thrift's compact encoding of num_rows, and of the header of the list that follows it.
    old_field, new_field = (bytes([0x16, 2 * count, 0x19]) for count in (20, stated_count))
    (tmp_path / "stale.parquet").write_bytes(content.replace(old_field, new_field))
    assert pyarrow.parquet.read_metadata(tmp_path / "stale.parquet").num_rows == stated_count
    train_tokenizer(["Document"], 260).save(str(tmp_path / "tokenizer.json"))
    for name in ("intact", "stale"):
        options = ["--tokenizer", tmp_path / "tokenizer.json", "--held-out-fraction", 0]
        run_cli("prepare", tmp_path / f"{name}.parquet", "--output", tmp_path / name, *options)
    np.testing.assert_array_equal(
        *(np.load(tmp_path / name / "train-000000.npy") for name in ("intact", "stale"))
    )


@pytest.mark.parametrize("pattern", ["*/a.txt", "*/**", "*/", "*/inner/*.txt"])
def test_dangling_link_before_a_literal_name_is_an_error(tmp_path, pattern):
    (tmp_path / "present/inner").mkdir(parents=True)
    for name in ("present/a.txt", "present/inner/a.txt", "other.txt"):
        (tmp_path / name).write_text("text")
    (tmp_path / "empty").mkdir()
    assert list_inputs([f"{tmp_path}/{pattern}"], tmp_path / "output").files
    (tmp_path / "unmounted").symlink_to("absent")
    with pytest.raises(InputError, match="unmounted: No such file"):
        list_inputs([f"{tmp_path}/{pattern}"], tmp_path / "output")


def test_dangling_link_stops_only_a_new_run(tmp_path):
    (tmp_path / "data/books/tokens").mkdir(parents=True)
    np.save(tmp_path / "data/books/tokens/a.npy", np.arange(2_000, dtype="<u2") % 32)
    run = create_run(tmp_path, data={"files": ["data/*/tokens/*.npy"]})
    expected = open_corpus(run, tmp_path / "manifest.bin", is_new_run=True).read_shards(1, [0])
    (tmp_path / "data/latest").symlink_to("absent")
    corpus = open_corpus(run, tmp_path / "manifest.bin", is_new_run=False)
    np.testing.assert_array_equal(corpus.read_shards(1, [0]), expected)
    with pytest.raises(InputError, match="latest: No such file"):
        open_corpus(run, tmp_path / "new.bin", is_new_run=True)


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    (tmp_path / "a.txt").write_text("0123456789")
    (tmp_path / "empty.txt").touch()
    with serve_directory(tmp_path) as server:
        yield server


@pytest.mark.parametrize("has_legacy_listing", [False, True])
def test_login_page_in_the_listing_of_an_earlier_releases_corpus_is_an_error(
    tmp_path, server, has_legacy_listing
):
    async def serve_login_page(request):
        if request.path.rstrip("/") == "/inputs/b":
            page = '<a href="../">Back</a> <a href="/login">Sign in</a>'
            return web.Response(text=page, content_type="text/html")
        return None

    for name in "ab":
        (tmp_path / "inputs" / name).mkdir(parents=True)
        (tmp_path / "inputs" / name / "text.txt").write_text("text")
    (output := tmp_path / "output").mkdir()
    state = {"version": 3, "options": {}, "has_legacy_listing": has_legacy_listing}
    (output / "prepare.json").write_text(json.dumps(state))
    server.intercept = serve_login_page
    pattern = f"{server.url}/inputs/*/*.txt"
    assert len(list_files([pattern])) == 1
    with pytest.raises(InputError, match="needs the directory index of an HTTP server"):
        list_inputs([pattern], output)
    urls = [f"{server.url}/inputs/{name}/text.txt" for name in "ab"]
    assert len(list_inputs(urls, output).files) == 2


@pytest.mark.parametrize("status", [202, 204])
def test_response_without_the_file_is_no_empty_file(server, status):
    async def answer_without_content(request):
        return web.Response(status=status, headers={"Content-Length": "0"})

    server.intercept = answer_without_content
    with pytest.raises(InputError, match=r"a\.txt.*(status 20[24]|no size)"):
        list_files([f"{server.url}/a.txt"])


def test_size_of_zero_is_confirmed_by_a_get_request(server):
    async def answer_head_without_length(request):
        return web.Response(headers={"Content-Length": "0"}) if request.method == "HEAD" else None

    server.intercept = answer_head_without_length
    files = list_files([f"{server.url}/a.txt", f"{server.url}/empty.txt"])
    assert [file.size for file in files] == [10, 0]


def test_empty_bare_file_among_others_is_refused_unless_the_run_has_begun(tmp_path):
    generate_tokens(1000, 50).astype("<u2").tofile(tmp_path / "a.bin")
    (tmp_path / "b.bin").touch()
    run = create_run(tmp_path, data={"files": ["?.bin"]})
    with pytest.raises(InputError, match=r"b\.bin is truncated: it has 0 bytes"):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)
    assert open_corpus(run, tmp_path / "manifest.bin").streams[0].token_count == 1000


@pytest.mark.parametrize(
    ("names", "is_refused"),
    [("a.parquet b.py", True), ("a.jsonl.gz", True), ("a.md", False), ("a.json b.py", False)],
)
def test_readme_beside_parquet_files_is_refused(tmp_path, names, is_refused):
    for name in ("README.md", *names.split()):
        (tmp_path / name).write_text("# Dataset card")
    output = tmp_path / "output"
    with pytest.raises(InputError, match=r"README\.md") if is_refused else nullcontext():
        list_inputs([str(tmp_path)], output)
    assert list_inputs(list(map(str, tmp_path.iterdir())), output).files
