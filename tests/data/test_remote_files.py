"""Corpora behind URLs: object stores, repeated reads, outages and credentials."""

from collections.abc import Iterator
from pathlib import Path

import fsspec
import numpy as np
import pytest
from fsspec.implementations.memory import MemoryFileSystem

from burstmesh.config.locations import check_url
from burstmesh.data import remote as remote_requests
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.errors import InputError, UnavailableError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, run_cli, write_run


class ObjectStore(MemoryFileSystem):
    """Has the parameter order of `cat_file` in s3fs."""

    protocol = "objects"

    @classmethod
    def _strip_protocol(cls, path: str) -> str:
        return super()._strip_protocol(path.removeprefix("objects://"))

    def cat_file(self, path, version_id=None, start=None, end=None):
        return super().cat_file(path, start=start, end=end)


@pytest.fixture
def object_store(tmp_path: Path) -> Iterator[ObjectStore]:
    """A store whose directory /bucket holds the corpus of `write_run`."""
    fsspec.register_implementation("objects", ObjectStore, clobber=True)
    store = ObjectStore()
    for path in write_run(tmp_path).with_name("corpus").iterdir():
        store.pipe_file(f"/bucket/{path.name}", path.read_bytes())
    yield store
    store.rm("/bucket", recursive=True)


@pytest.mark.parametrize("name", ["train-*.bin", "train-?.bin"])
def test_object_store_equals_local_files(tmp_path: Path, object_store: ObjectStore, name: str):
    local = open_corpus(create_run(tmp_path), tmp_path / "local.bin")
    run = create_run(tmp_path, data={"files": [f"objects://bucket/{name}"]})
    remote = open_corpus(run, tmp_path / "remote.bin")
    assert remote.digest == local.digest
    np.testing.assert_array_equal(remote.read_shards(2, range(7)), local.read_shards(2, range(7)))


def test_directory_url_is_rejected(object_store: ObjectStore) -> None:
    with pytest.raises(InputError, match=r"is a directory, so use objects://bucket/\*"):
        list_files(["objects://bucket/"])


def test_missing_object_is_an_outage(object_store: ObjectStore, monkeypatch) -> None:
    monkeypatch.setattr(remote_requests, "_RETRY_DELAYS_S", ())
    (file,) = list_files(["objects://bucket/train-0.bin"])
    object_store.rm("/bucket/train-0.bin")
    with pytest.raises(UnavailableError, match=r"train-0\.bin"):
        file.read_range(0, 2)


def test_request_without_a_reply_times_out(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(remote_requests, "_RETRY_DELAYS_S", ())
    monkeypatch.setattr(remote_requests, "_REQUEST_TIMEOUT_S", 0.01)
    write_run(tmp_path)
    with serve_directory(tmp_path) as server:
        (file,) = list_files([f"{server.url}/run.toml"])
        server.delay_s = 1.0
        with pytest.raises(UnavailableError, match="TimeoutError"):
            file.read_range(0, 2)


@pytest.mark.parametrize("has_masks", [False, True])
def test_read_returns_every_row_that_it_has_fetched(tmp_path: Path, has_masks: bool) -> None:
    masking = {"document_masking": True, "separator_token_id": 1} if has_masks else {}
    local_run = create_run(tmp_path, data={"files": ["corpus/train-1.bin"], **masking})
    expected = open_corpus(local_run, tmp_path / "manifest.bin").read_shards(1, range(7))
    with serve_directory(tmp_path) as server:
        run = create_run(tmp_path, data={"files": [f"{server.url}/corpus/train-1.bin"], **masking})
        corpus = open_corpus(run, tmp_path / "manifest.bin")
        server.range_request_count = 0
        rows = corpus.read_rows(1, [2, 3])
    assert corpus.is_remote and list(rows) == ([*range(7)] if has_masks else [2, 3])
    assert server.range_request_count == len(rows)
    np.testing.assert_array_equal(list(rows.values()), expected[list(rows)])


@pytest.mark.parametrize(
    ("url", "public_url"),
    [
        ("s3://key:SECRET/SECRET@bucket/a", "s3://bucket/a"),
        ("ftp://user:SECRET SECRET@host/a", "ftp://host/a"),
        ("https://SECRET@host/a", "https://host/a"),
        ("https://host/a.jsonl?SECRET", "https://host/a.jsonl"),
        ("simplecache::az://container/a?sig=SECRET", "simplecache::az://container/a"),
    ],
)
def test_credentials_in_a_url_are_rejected(url: str, public_url: str) -> None:
    with pytest.raises(InputError, match="must not contain credentials") as caught:
        check_url(url)
    assert str(caught.value).startswith(f"{public_url}: ") and "SECRET" not in str(caught.value)


def test_urls_without_credentials_are_accepted() -> None:
    for url in ("sftp://user@host:22/a?.bin", "http://host:80/a@b", "http://[::1]:80/a@b"):
        check_url(url)


def test_credentials_reach_no_message_and_no_peer_directory(tmp_path: Path) -> None:
    output_directory = tmp_path / "mesh"
    environment = {"FSSPEC_HTTP": '{"params": {"signature": "SECRET"}}'}
    with serve_directory(tmp_path) as server:
        for name, message in (("train-0.bin?signature=SECRET", "query"), ("absent.bin", "404")):
            run_path = write_run(tmp_path, data={"files": [f"{server.url}/corpus/{name}"]})
            arguments = ("init", run_path, "--dir", output_directory, "--peer", "a=127.0.0.1:1")
            result = run_cli(*arguments, expected_status=2, environment=environment)
            assert message in result.stderr and "SECRET" not in result.stderr
    assert not list(output_directory.iterdir())


def test_url_as_an_output_is_rejected(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    run_path = write_run(tmp_path)
    for arguments in (("prepare", "--sample"), ("manifest", run_path), ("export", tmp_path)):
        result = run_cli(*arguments, "--output", "s3://bucket/a", expected_status=2)
        assert "--output must be a local path" in result.stderr
    with pytest.raises(InputError, match=r"data\.manifest must be a local path"):
        create_run(tmp_path, data={"manifest": "s3://bucket/a"})
