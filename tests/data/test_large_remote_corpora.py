"""Requests at a start and for each sequence, the Hub's quota, and proxies."""

import os
import shutil
import socket
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from burstmesh.config.amendments import AddedStream
from burstmesh.data import assumed_files, remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.http_proxy import find_proxy
from burstmesh.errors import InputError, UnavailableError
from burstmesh.model.huggingface.provenance import record_provenance
from tests.data.test_http_faults import HUB_URL, hub, server  # noqa: F401
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens


@pytest.fixture(autouse=True)
def remove_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.mark.parametrize("pattern", ["*.ds", "all.filelist"])
def test_start_needs_no_index_and_checks_other_files_at_first_use(tmp_path, monkeypatch, pattern):
    monkeypatch.setattr(assumed_files, "CHECKED_FILE_COUNT", 4)
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    (directory := tmp_path / "tokens").mkdir()
    names = [f"{index:03d}.ds" for index in range(100)]
    for name, tokens in zip(names, generate_tokens(10_000, 30).reshape(100, -1), strict=True):
        tokens.astype("<u2").tofile(directory / name)
        (tokens % 2 == 0).tofile(directory / f"{name}.loss")
    (directory / "all.filelist").write_text("\n".join(names))
    run = create_run(tmp_path, data={"files": ["tokens/*.ds"], "dtype": "uint16"})
    expected = open_corpus(run, tmp_path / "manifest.bin").streams[0].read_tokens(0, 10_000, True)
    paths = []

    async def refuse_index(request):
        paths.append(request.path)
        return web.Response(status=404) if request.path == "/" else None

    with serve_directory(directory) as files:
        files.intercept = refuse_index
        run = replace(run, data=replace(run.data, files=(f"{files.url}/{pattern}",)))
        stream = (corpus := open_corpus(run, tmp_path / "manifest.bin")).streams[0]
        record_provenance(run, tmp_path, b"fingerprint", False, corpus)
        assert len(paths) <= 10
        np.testing.assert_array_equal(stream.read_tokens(0, 10_000, True), expected)
        shutil.copy(directory / "002.ds", directory / "001.ds")
        stream = open_corpus(run, tmp_path / "manifest.bin").streams[0]
        with pytest.raises(InputError, match=r"001\.ds does not match"):
            stream.read_tokens(100, 1)
        (directory / "099.ds").unlink()
        with pytest.raises(InputError):
            open_corpus(run, tmp_path / "manifest.bin")


def test_added_source_is_checked_without_a_request_for_each_file(tmp_path, monkeypatch):
    monkeypatch.setattr(assumed_files, "CHECKED_FILE_COUNT", 4)
    (directory := tmp_path / "tokens").mkdir()
    names = [f"{index:03d}.npy" for index in range(50)]
    for name, tokens in zip(names, generate_tokens(10_000, 30, 5).reshape(50, -1), strict=True):
        np.save(directory / name, tokens)
    (directory / "all.filelist").write_text("\n".join(names))
    run, paths = create_run(tmp_path), []

    async def record_path(request):
        paths.append(request.path)

    with serve_directory(directory) as files:
        stream = AddedStream("added", (f"{files.url}/all.filelist",), None, False)
        stream = open_corpus(run, tmp_path / "manifest.bin").added_streams.scan_stream(stream)
        files.intercept = record_path
        open_corpus(run, tmp_path / "manifest.bin")._check_unchanged([stream])
        assert 0 < len(paths) <= 10
        (directory / "all.filelist").write_text("\n".join(names[1:]))
        with pytest.raises(UnavailableError, match="New files need a new name"):
            open_corpus(run, tmp_path / "manifest.bin")._check_unchanged([stream])


def test_redirect_of_the_hub_is_reused_until_it_expires(tmp_path, request):
    state = request.getfixturevalue("hub")
    (file,) = list_files([HUB_URL])
    assert [file.read_range(offset, 2) for offset in (0, 2, 4)] == [b"01", b"23", b"45"]
    assert len(state.resolve_requests) == 1
    assert not any("Authorization" in item.headers for item in state.storage_requests)
    remote._hub_redirects[file.location] = remote._hub_redirects[file.location] / "expired"
    assert [file.read_range(offset, 2) for offset in (6, 8)] == [b"67", b"89"]
    assert len(state.resolve_requests) == 2


def test_step_does_not_wait_for_a_long_rate_limit(tmp_path, monkeypatch):
    async def limit_rate(request):
        raise web.HTTPTooManyRequests(headers={"Retry-After": "200"})

    monkeypatch.setattr(remote, "_next_request_times", {})
    run = create_run(tmp_path)
    with serve_directory(tmp_path / "corpus") as files:
        run = replace(run, data=replace(run.data, files=(f"{files.url}/train-0.bin",)))
        stream = open_corpus(run, tmp_path / "manifest.bin").streams[0]
        files.intercept = limit_rate
        monkeypatch.setattr(remote, "time", SimpleNamespace(monotonic=lambda: 0, time=lambda: 0))
        with pytest.raises(UnavailableError, match="expires in 200 s"):
            stream.read_sequence(0, 16)


def test_window_of_the_hub_is_an_outage_only_for_a_step(request, monkeypatch, caplog):
    state, clock = request.getfixturevalue("hub"), SimpleNamespace(now_s=0.0)

    def advance_clock(delay_s):
        clock.now_s, state.rate_limit = clock.now_s + delay_s, None

    (file,) = list_files([HUB_URL])
    fake_time = SimpleNamespace(monotonic=lambda: clock.now_s, sleep=advance_clock, time=lambda: 0)
    monkeypatch.setattr(remote, "time", fake_time)
    state.rate_limit = '"resolvers";r=0;t=300'
    with pytest.raises(UnavailableError, match="expires in 300 s"):
        file.read_range(0, 2, is_urgent=True)
    clock.now_s = 301.0
    assert file.read_range(0, 2) == b"01"
    assert clock.now_s == 601 and "waiting 300 s for the rate limit" in caplog.text


@pytest.mark.parametrize(
    ("variables", "expected"),
    [
        ({"https_proxy": "proxy.test:3128"}, "http://proxy.test:3128"),
        ({"HTTPS_PROXY": "https://a:b@proxy.test"}, "https://a:b@proxy.test"),
        ({"ALL_PROXY": "proxy.test", "http_proxy": "other.test:1"}, "http://proxy.test:1080"),
        ({"all_proxy": "proxy.test:80", "no_proxy": "other.test"}, "http://proxy.test:80"),
        ({"http_proxy": "proxy.test:1"}, None),
        ({"ALL_PROXY": "socks://proxy.test:1"}, None),
        *(
            ({"https_proxy": "proxy.test:1", "NO_PROXY": exclusions}, None)
            for exclusions in ("*", "a.test, .lab.test", "a.test data.lab.test")
        ),
    ],
)
def test_proxy_variables(monkeypatch, variables, expected):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert find_proxy(URL("https://data.lab.test/a.npy")) == (expected and URL(expected))


def test_corpus_is_read_through_the_proxy_unless_its_network_is_excluded(tmp_path, monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    (tmp_path / "a.bin").write_bytes(b"0123")
    logins = set()

    async def record_login(request):
        logins.add(request.headers.get("Proxy-Authorization"))

    with serve_directory(tmp_path) as proxy, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        proxy.intercept, url = (
            record_login,
            f"http://127.0.0.1:{closed_port.getsockname()[1]}/a.bin",
        )
        monkeypatch.setenv("ALL_PROXY", proxy.url.replace("http://", "a:b@"))
        assert list_files([url])[0].read_range(1, 2) == b"12" and logins == {"Basic YTpi"}
        monkeypatch.setenv("http_proxy", "socks5://a:SECRET@127.0.0.1:1")
        with pytest.raises(UnavailableError, match="http_proxy: expected") as failure:
            list_files([url])
        assert "SECRET" not in str(failure.value)
        monkeypatch.setenv("no_proxy", "127.0.0.0/8")
        assert list_files([f"{proxy.url}/a.bin"])[0].size == 4
