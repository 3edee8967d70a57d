"""Object stores with the interface of s3fs, and HTTP servers that compress, pause or err once."""

import gzip
import signal
import socket
import subprocess
import sys
from unittest import mock

import fsspec
import pytest
import zstandard
from aiohttp import web
from fsspec import AbstractFileSystem

from burstmesh.data import remote, remote_glob
from burstmesh.data.files import list_files, list_matches
from burstmesh.errors import InputError, UnavailableError
from tests.support.http_server import serve_directory


class CachingStore(AbstractFileSystem):
    """Like s3fs, it caches listings, and has a `find` without the parameter `on_error`."""

    protocol = "store"

    def __init__(self):
        super().__init__()
        self.keys = {"bucket/a/train-0.bin", "bucket/a/b/train-1.bin", "bucket/a/other.bin"}
        self.denied_paths = set()

    def invalidate_cache(self, path=None):
        self.dircache.clear()

    def ls(self, path, detail=True):
        if (path := self._strip_protocol(path)) in self.denied_paths:
            raise PermissionError("Access Denied")
        if path not in self.dircache:
            keys = [key.removeprefix(f"{path}/") for key in self.keys if key.startswith(f"{path}/")]
            self.dircache[path] = [self.info(f"{path}/{key.split('/')[0]}") for key in keys]
        return self.dircache[path]

    def find(self, path, maxdepth=None, withdirs=False, detail=False, prefix=""):
        return super().find(path, maxdepth, withdirs, detail, on_error="raise")

    def info(self, path):
        path = self._strip_protocol(path)
        is_directory = any(key.startswith(f"{path}/") for key in self.keys)
        if is_directory or (path in self.keys and path not in self.denied_paths):
            return {"name": path, "size": 2, "type": "directory" if is_directory else "file"}
        is_denied = {path, self._parent(path)} & self.denied_paths
        raise (PermissionError if is_denied else FileNotFoundError)(path)


@pytest.fixture
def store(monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    fsspec.register_implementation("store", CachingStore, clobber=True)
    CachingStore.clear_instance_cache()
    return fsspec.filesystem("store")


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    (tmp_path / "a.txt").write_bytes(b"0123456789")
    with serve_directory(tmp_path) as server:
        yield server


def list_names(pattern):
    return [file.name for file in list_files([f"store://bucket/{pattern}"])]


def test_pattern_with_a_prefix_or_a_recursive_wildcard_is_listed(store):
    assert list_names("a/train-*.bin") == ["train-0.bin"]
    assert list_names("a/**/train-*") == list_names("**/train-*") == ["train-1.bin", "train-0.bin"]
    assert list_names("a*/*/*.bin") == ["train-1.bin"]


@pytest.mark.parametrize("pattern", ["a*/*/*.bin", "**"])
def test_directory_that_cannot_be_listed_is_an_error(store, pattern):
    store.denied_paths.add("bucket/a/b")
    with pytest.raises(InputError, match="Access Denied"):
        list_names(pattern)


def test_tree_is_not_derived_from_the_listing_of_another_pattern(store):
    store.dircache["bucket/a"] = [store.info("bucket/a/train-0.bin")]
    entries = remote_glob.fetch_matches(store, "store://bucket/a", "bucket/a/**/train-*")
    assert [entry["name"] for entry in entries] == [
        "bucket/a/b/train-1.bin",
        "bucket/a/train-0.bin",
    ]


def test_later_listing_has_later_uploads(store):
    assert list_names("a/*.bin") == ["other.bin", "train-0.bin"]
    store.keys.add("bucket/a/code-0.bin")
    assert list_names("a/*.bin") == ["code-0.bin", "other.bin", "train-0.bin"]


def test_denied_sibling_is_absent_only_without_the_permission_to_list(store):
    (file,) = list_files(["store://bucket/a/train-0.bin"])
    store.denied_paths = {"bucket/a"}
    assert file.find_sibling(".idx", ".bin") is None
    for store.denied_paths in ({"bucket/a/train-0.idx"}, {"bucket/a", "bucket/a/train-0.bin"}):
        with pytest.raises(UnavailableError, match="PermissionError"):
            file.find_sibling(".idx", ".bin")


def test_range_request_accepts_no_compression(server, monkeypatch):
    async def compress_response(request):
        assert request.headers["X-Key"] == "configured"
        if "gzip" in request.headers["Accept-Encoding"]:
            headers = {"Content-Encoding": "gzip"}
            return web.Response(body=gzip.compress(b"0123456789"), headers=headers)
        return None

    monkeypatch.setitem(fsspec.config.conf, server.url, {"headers": {"X-Key": "configured"}})
    server.intercept = compress_response
    assert list_files([f"{server.url}/a.txt"])[0].read_range(2, 4) == b"2345"


@pytest.mark.parametrize("encoding", ["gzip", "x-gzip"])
def test_gzip_file_with_a_content_encoding_yields_its_stored_bytes(server, tmp_path, encoding):
    async def label_response(request):
        assert request.headers["X-Key"] == "configured"
        return web.FileResponse(path, headers={"Content-Encoding": encoding})

    (path := tmp_path / "stored").write_bytes(content := gzip.compress(b"0123456789"))
    server.intercept = label_response
    with mock.patch.dict(fsspec.config.conf, {server.url: {"headers": {"X-Key": "configured"}}}):
        (file,) = list_files([f"{server.url}/a.jsonl.gz"])
        assert file.read_range(2, 4) == content[2:6]
        with file.open() as stream:
            assert stream.read() == content
        # Under another name, nothing would decompress those bytes.
        with pytest.raises(InputError, match="reports no size"):
            list_files([f"{server.url}/a.txt"])


@pytest.mark.parametrize("response", [b"", b"not HTTP\r\n\r\n"])
def test_connection_without_a_response_is_no_evidence_of_absence(server, monkeypatch, response):
    async def close_connection(request):
        request.transport.write(response)
        request.transport.close()
        return web.Response()

    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    (file,) = list_files([f"{server.url}/a.txt"])
    assert file.find_sibling(".idx", ".txt") is None
    server.intercept = close_connection
    with pytest.raises(UnavailableError):
        file.find_sibling(".idx", ".txt")


@pytest.mark.parametrize(
    ("name", "encoding", "compress"),
    [("a.jsonl.GZ", "gzip", gzip.compress), ("a.jsonl.zst", "zstd", zstandard.compress)],
)
def test_other_suffix_with_a_content_encoding_yields_its_stored_bytes(
    server, tmp_path, name, encoding, compress
):
    async def label_response(request):
        return web.FileResponse(path, headers={"Content-Encoding": encoding})

    (path := tmp_path / "stored").write_bytes(content := compress(b"0123456789"))
    server.intercept = label_response
    (file,) = list_files([f"{server.url}/{name}"])
    with file.open() as stream:
        assert stream.read() == content


@pytest.mark.parametrize(("status", "body"), [(200, b"0123456789"), (206, b"23")])
def test_one_wrong_response_is_repeated(server, status, body):
    (file,) = list_files([f"{server.url}/a.txt"])

    async def answer_wrongly_once(request):
        server.intercept = None
        return web.Response(status=status, body=body, headers={"Content-Range": "bytes 2-5/10"})

    server.intercept = answer_wrongly_once
    assert file.read_range(2, 4) == b"2345" and server.range_request_count == 2


@pytest.mark.parametrize("name", ["a.bin", "*.bin"])
def test_metadata_request_without_a_reply_times_out(monkeypatch, name):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    monkeypatch.setattr(remote, "_METADATA_TIMEOUT_S", 0.01)
    monkeypatch.setattr(remote_glob, "_INDEX_TIMEOUT_S", 0.01)
    listener = socket.create_server(("127.0.0.1", 0))
    with listener, pytest.raises(UnavailableError, match="Timeout"):
        list_files([f"http://127.0.0.1:{listener.getsockname()[1]}/{name}"])


def test_stop_signal_ends_a_process_whose_server_does_not_answer():
    program = (
        "import sys\n"
        "from burstmesh.cli.process import exit_on_signal\n"
        "from burstmesh.data import files, remote\n"
        "remote._METADATA_TIMEOUT_S = 3600\n"
        "with exit_on_signal(7):\n"
        "    files.list_files(sys.argv[1:])\n"
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/a.bin"
        process = subprocess.Popen([sys.executable, "-c", program, url])
        try:
            with listener.accept()[0]:
                process.send_signal(signal.SIGTERM)
                assert process.wait(120) == 7
        finally:
            process.kill()


def test_hidden_files_match_only_in_the_legacy_listing(store):
    store.keys |= {"bucket/a/.cache/train-2.bin", "bucket/a/.train-3.bin"}
    assert list_names("a/**/*train*") == ["train-1.bin", "train-0.bin"]
    assert list_names("a/.*") == [".train-3.bin"]
    assert len(list_matches(["store://bucket/a/**/*train*"], is_legacy=True)[0]) == 4


@pytest.mark.parametrize("pattern", ["a", "a/", "*/", "[a]/"])
def test_remote_directory_stands_for_its_files(store, tmp_path, server, pattern):
    async def redirect_directory(request):
        if request.path == "/a":
            raise web.HTTPMovedPermanently("/a/")

    server.intercept = redirect_directory
    for key in store.keys:
        (path := tmp_path / key.removeprefix("bucket/")).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("ab")
    store.keys.add("bucket/a.txt")
    for root in (tmp_path, server.url, "store://bucket"):
        names = [file.name for file in list_files([f"{root}/{pattern}"], expands_directories=True)]
        assert names == ["train-1.bin", "other.bin", "train-0.bin"]


@pytest.mark.parametrize("pattern", ["a/*", "a/**"])
@pytest.mark.parametrize("size", [0, 2])
def test_object_with_the_name_of_a_directory_is_listed_unless_it_is_empty(
    store, monkeypatch, pattern, size
):
    list_directory, entry = store.ls, {"name": "bucket/a/b", "size": size, "type": "file"}

    def list_with_object(path, detail=True):
        return [entry] * (path.rstrip("/") == "bucket/a") + list_directory(path)

    monkeypatch.setattr(store, "ls", list_with_object)
    patterns = [f"store://bucket/{pattern}"]
    names = [file.name for file in list_files(patterns, expands_directories=True)]
    assert names == ["b"] * bool(size) + ["train-1.bin", "other.bin", "train-0.bin"]
    assert "b" not in [file.name for file in list_matches(patterns, is_legacy=True)[0]]
