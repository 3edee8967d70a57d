"""Servers that limit the rate, ignore Range or fail during a scan, and a mock of the Hub."""

import time
from email.utils import formatdate
from types import SimpleNamespace

import fsspec
import numpy as np
import pytest
from aiohttp import web

from burstmesh.data import manifest, remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.errors import InputError, UnavailableError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens, write_run

HUB_URL = "hf://datasets/lab/corpus/long.bin"


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    monkeypatch.setattr(remote, "_next_request_times", {})
    write_run(tmp_path)
    with serve_directory(tmp_path / "corpus") as server:
        yield server


@pytest.fixture
def hub(tmp_path, server, monkeypatch):
    """A Hub with the one file HUB_URL, which redirects reads to another server."""
    state = SimpleNamespace(resolve_requests=[], storage_requests=[], rate_limit=None)
    (path := tmp_path / "corpus/long.bin").write_bytes(b"0123456789")

    async def record_request(request):
        state.storage_requests.append(request)

    async def serve_hub(request):
        assert request.headers["Authorization"] == "Bearer hf_test"
        entry = {"type": "file", "path": "long.bin", "size": path.stat().st_size, "oid": "0"}
        if "/resolve/" in request.path:
            state.resolve_requests.append(request)
            if state.rate_limit:
                raise web.HTTPTooManyRequests(headers={"RateLimit": state.rate_limit})
            raise web.HTTPFound(f"{storage.url}/long.bin")
        if "/commits/" in request.path:
            commit = {"id": "0", "authors": [], "title": "", "message": ""}
            return web.json_response([commit | {"date": "2025-01-01T00:00:00.000Z"}])
        if "/paths-info/" in request.path:
            return web.json_response([entry] if "long.bin" in await request.text() else [])
        return web.json_response([entry] if "/tree/" in request.path else {"id": "lab/corpus"})

    monkeypatch.setitem(fsspec.config.conf, "hf", {"endpoint": server.url, "token": "hf_test"})
    with serve_directory(path.parent) as storage:
        server.intercept, storage.intercept = serve_hub, record_request
        yield state


def open_remote_corpus(directory, location):
    run = create_run(directory / "lab", data={"files": [location]})
    return open_corpus(run, directory / "lab/manifest.bin")


@pytest.mark.parametrize("has_length", [True, False])
def test_response_without_the_range_is_refused_unread(server, has_length):
    (file,) = list_files([f"{server.url}/train-0.bin"])
    sent_sizes = []

    async def send_whole_file(request):
        response = web.StreamResponse()
        response.content_length = 2**30 if has_length else None
        await response.prepare(request)
        for _ in range(2**10):
            await response.write(bytes(2**20))
            sent_sizes.append(2**20)
        return response

    server.intercept = send_whole_file
    with pytest.raises(InputError, match=r"train-0\.bin: the server ignores the Range header"):
        file.read_range(0, 8192)
    with pytest.raises(InputError, match="ignores the Range header"), file.open() as stream:
        stream.read(10)
    assert sum(sent_sizes) < 2**27


@pytest.mark.parametrize("format_delay", [str, lambda s: formatdate(time.time() + s + 1, True)])
def test_retry_after_is_honoured(tmp_path, server, format_delay):
    request_times = []

    async def limit_rate(request):
        request_times.append(time.monotonic())
        if len(request_times) == 1:
            raise web.HTTPTooManyRequests(headers={"Retry-After": format_delay(1)})

    (file,) = list_files([f"{server.url}/train-0.bin"])
    server.intercept = limit_rate
    assert file.read_range(10, 4) == (tmp_path / "corpus/train-0.bin").read_bytes()[10:14]
    assert len(request_times) == 2 and request_times[1] - request_times[0] >= 0.99


def test_long_retry_after_is_an_outage_without_requests(server):
    methods = []

    async def limit_rate(request):
        methods.append(request.method)
        raise web.HTTPServiceUnavailable(headers={"Retry-After": "600"})

    files = list_files([f"{server.url}/train-*.bin"])
    server.intercept = limit_rate
    for file in files:
        with pytest.raises(UnavailableError, match="Retry-After expires in"):
            file.read_range(0, 2)
    with pytest.raises(UnavailableError, match="Retry-After expires in"):
        list_files([files[0].location])
    assert methods == ["GET"]


def test_unavailable_index_is_not_taken_as_absent(tmp_path, server):
    async def fail_index(request):
        if request.path.endswith(".idx"):
            raise web.HTTPBadGateway

    server.intercept = fail_index
    with pytest.raises(UnavailableError, match=r"train-0\.idx: .*502"):
        open_remote_corpus(tmp_path, f"{server.url}/train-0.bin")


@pytest.mark.parametrize("change", [None, "corpus", "cache"])
def test_manifest_scan_resumes(tmp_path, server, monkeypatch, change):
    monkeypatch.setattr(manifest, "_SEGMENT_TOKENS", manifest.BLOCK_TOKENS)
    path, segment_bytes = tmp_path / "corpus/long.bin", 2 * manifest.BLOCK_TOKENS
    generate_tokens(10 * manifest.BLOCK_TOKENS - 5, 101).astype(np.uint16).tofile(path)
    segment_indices, failing_index = [], 7

    async def fail_one_segment(request):
        if request.http_range.start is not None and request.http_range.stop > 8192:
            segment_indices.append(request.http_range.start // segment_bytes)
            if segment_indices[-1] == failing_index:
                raise web.HTTPServiceUnavailable

    server.intercept = fail_one_segment
    with pytest.raises(UnavailableError, match="503"):
        open_remote_corpus(tmp_path, f"{server.url}/long.bin")
    expected_indices = {None: [7, 8, 9], "corpus": list(range(10)), "cache": [0, 7, 8, 9]}[change]
    if change == "corpus":
        generate_tokens(10 * manifest.BLOCK_TOKENS - 5, 101, 1).astype(np.uint16).tofile(path)
    elif change == "cache":
        np.memmap(tmp_path / "lab/.manifest.bin.scan", np.uint8, "r+")[35] ^= 1
    segment_indices, failing_index = [], None
    resumed = open_remote_corpus(tmp_path, f"{server.url}/long.bin")
    assert sorted(segment_indices) == expected_indices
    open_corpus(create_run(tmp_path, data={"files": [str(path)]}), tmp_path / "expected.bin")
    assert resumed.manifest.path.read_bytes() == (tmp_path / "expected.bin").read_bytes()
    assert not list(tmp_path.glob("**/*.scan"))


@pytest.mark.parametrize("patterns", [["*.bin"], ["**/*.bin"], ["*.bin", "**", "?.bin"] * 4])
def test_failed_page_does_not_truncate_a_hub_listing(server, hub, monkeypatch, patterns):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    serve_hub, statuses = server.intercept, [403]  # No version of the client repeats that itself.

    async def serve_pages(request):
        if "/tree/" not in request.path:
            return await serve_hub(request)
        page = int(request.query.get("cursor", 0))
        if page == 1 and statuses:
            return web.Response(status=statuses.pop())
        commit = {"id": "0", "title": "", "date": "2025-01-01T00:00:00.000Z"}
        entry = {"type": "file", "path": f"{page}.bin", "size": 2, "oid": "0", "lastCommit": commit}
        link = {"Link": f'<{server.url}{request.path}?cursor={page + 1}>; rel="next"'}
        return web.json_response([entry], headers=link if page < 2 else {})

    server.intercept = serve_pages
    files = list_files(f"hf://datasets/lab/corpus/{pattern}" for pattern in patterns)
    assert not statuses
    assert [file.name for file in files] == ["0.bin", "1.bin", "2.bin"] * len(patterns)


def test_hub_file_is_read_in_blocks(tmp_path, hub):
    tokens = generate_tokens(4_000_000, 101).astype(np.uint16)
    tokens.tofile(tmp_path / "corpus/long.bin")
    corpus = open_remote_corpus(tmp_path, "hf://datasets/lab/corpus/*.bin")
    hub.storage_requests.clear()
    np.testing.assert_array_equal(corpus.streams[0].read_tokens(40_000, 17), tokens[40_000:40_017])
    ranges = [request.http_range for request in hub.storage_requests]
    assert [item.stop - item.start for item in ranges] == [2 * manifest.BLOCK_TOKENS]


@pytest.mark.parametrize("other_credential", ["https", "machine 127.0.0.1", "default"])
def test_hub_receives_only_its_token(tmp_path, hub, monkeypatch, other_credential):
    if other_credential == "https":
        settings = {"params": {"signature": "SECRET"}, "cookies": {"session": "SECRET"}}
        monkeypatch.setitem(fsspec.config.conf, "https", settings)
    else:
        (tmp_path / "netrc").write_text(f"{other_credential} login user password SECRET\n")
        monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    (file,) = list_files([HUB_URL])
    assert file.read_range(2, 3) == b"234"
    (hub_request,), (storage_request,) = hub.resolve_requests, hub.storage_requests
    assert not hub_request.query and not hub_request.cookies
    assert "Authorization" not in storage_request.headers


def test_rate_limit_header_of_the_hub_is_honoured(hub):
    (file,) = list_files([HUB_URL])
    hub.rate_limit = '"api";r=7;t=900, "resolvers";r=0;t=200'
    for _ in range(2):
        with pytest.raises(UnavailableError, match=r"expires in (1\d\d|200) s"):
            file.read_range(0, 2, is_urgent=True)
    assert len(hub.resolve_requests) == 1


@pytest.mark.parametrize(
    "date",
    ["Sun, 06 Nov 1994 08:10:00 GMT", "Sunday, 06-Nov-94 08:10:00 GMT", "Sun Nov  6 08:10:00 1994"],
)
def test_retry_after_date_is_relative_to_the_servers_clock(server, date):
    async def limit_rate(request):
        headers = {"Date": "Sun, 06 Nov 1994 08:00:00 GMT", "Retry-After": date}
        raise web.HTTPTooManyRequests(headers=headers)

    (file,) = list_files([f"{server.url}/train-0.bin"])
    server.intercept = limit_rate
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TZ", "PST8")
            time.tzset()
            with pytest.raises(UnavailableError, match=r"expires in (5\d\d|600) s"):
                file.read_range(0, 2)
    finally:
        time.tzset()


def test_failed_request_logs_no_credential(server, monkeypatch, caplog):
    settings = {"headers": {"Authorization": "Bearer SECRET"}, "params": {"signature": "SECRET"}}
    monkeypatch.setitem(fsspec.config.conf, "https", settings)
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    (file,) = list_files([f"{server.url}/train-0.bin"])
    server.failure_count = 1
    assert file.read_range(0, 2) and server.failure_count == 0
    assert "SECRET" not in caplog.text


def test_settings_of_a_server_reach_no_other(tmp_path, server, monkeypatch):
    received = set()

    async def record_signature(request):
        received.add((f"http://{request.host}", request.query.get("signature")))

    monkeypatch.setitem(fsspec.config.conf, server.url, {"params": {"signature": "SECRET"}})
    with serve_directory(tmp_path / "corpus") as other:
        server.intercept = other.intercept = record_signature
        for file in list_files([f"{server.url}/train-0.bin", f"{other.url}/train-0.bin"]):
            file.read_range(0, 2)
    assert received == {(server.url, "SECRET"), (other.url, None)}


@pytest.mark.parametrize("status", [403, 404, 405, 501])
def test_hub_mirror_without_post_is_read_and_compared(tmp_path, server, hub, monkeypatch, status):
    monkeypatch.setattr("burstmesh.data.files._REMOTE_BUFFER_BYTES", 4)
    serve_hub, refused_requests = server.intercept, []

    async def refuse_post(request):
        if request.method != "POST":
            return await serve_hub(request)
        refused_requests.append(request)
        return web.Response(status=status)

    server.intercept = refuse_post
    (file,) = list_files(["hf://datasets/lab/corpus/*.bin"])
    with file.open() as stream:
        assert stream.read() == b"0123456789"
    assert refused_requests
    with pytest.raises(UnavailableError, match="its size was 10 and is 3"), file.open():
        (tmp_path / "corpus/long.bin").write_bytes(b"012")
