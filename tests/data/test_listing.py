"""A pattern matches every file, or its listing fails."""

import errno
import glob
import os
import socket

import pytest
from aiohttp import web

from burstmesh.data import remote
from burstmesh.data.files import NoMatchError, list_files
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory

PATHS = ["a/0.bin", "b/0.bin", "b/.1.bin", "b/c/2.bin", "b/[x]/3.bin", ".d/4.bin", "5.bin"]


@pytest.fixture(autouse=True)
def create_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for path in map(tmp_path.joinpath, PATHS):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"00")
    (tmp_path / "link").symlink_to("b")


@pytest.mark.parametrize("is_absolute", [False, True])
@pytest.mark.parametrize(
    "pattern",
    ["*", "**", "**/*.bin", "*/**", "*/0.bin", "b/.*", "./[ab]/?.bin", "b/[[]x]/*", "**/c/**/*"],
)
def test_local_matches_equal_those_of_the_glob_module(tmp_path, pattern, is_absolute):
    pattern = f"{tmp_path}/{pattern}" if is_absolute else pattern
    expected_paths = sorted(set(filter(os.path.isfile, glob.glob(pattern, recursive=True))))
    assert [file.location for file in list_files([pattern])] == expected_paths


@pytest.mark.parametrize("pattern", ["*/*.bin", "**"])
def test_local_directory_that_cannot_be_listed_is_an_error(monkeypatch, pattern):
    def inject_error(list_directory):
        def list_or_fail(path):
            if os.path.basename(path) == "b":
                raise OSError(errno.ESTALE, "Stale file handle", path)
            return list_directory(path)

        return list_or_fail

    with monkeypatch.context() as patch, pytest.raises(InputError, match="list b: Stale file"):
        for name in ("listdir", "scandir"):
            patch.setattr(os, name, inject_error(getattr(os, name)))
        list_files([pattern])


def test_link_to_an_absent_directory_is_an_error(tmp_path):
    (tmp_path / "unmounted").symlink_to("absent")
    with pytest.raises(InputError, match="cannot list unmounted: No such file"):
        list_files(["*/*.bin"])


@pytest.mark.parametrize("failure", ["one 404", "connection refused", "refused once"])
def test_remote_directory_that_cannot_be_listed_is_not_omitted(tmp_path, monkeypatch, failure):
    failed_paths = []

    async def fail_listing(request):
        if request.path == "/":
            return web.Response(text='<a href="a/"></a><a href="b/"></a>', content_type="text/html")
        if request.path == "/b/" and (failure == "connection refused" or not failed_paths):
            failed_paths.append(request.path)
            raise web.HTTPNotFound() if failure == "one 404" else web.HTTPFound(refusing_url)
        return None

    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    with serve_directory(tmp_path) as server, socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        refusing_url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
        server.intercept, patterns = fail_listing, [f"{server.url}/*/0.bin"]
        if failure == "refused once":
            assert len(list_files(patterns)) == 2
        else:
            with pytest.raises(InputError, match=r"/\*/0\.bin: "):
                list_files(patterns)
        with pytest.raises(NoMatchError):
            list_files([f"{server.url}/absent/*.bin"])
    assert failed_paths
