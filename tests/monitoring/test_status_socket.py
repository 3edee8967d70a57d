import asyncio
import errno
import os

import pytest

from burstmesh.directory import sockets
from burstmesh.errors import InputError
from burstmesh.monitoring import status


def test_status_is_served_once_the_disk_has_space(tmp_path, monkeypatch):
    start_server, errors = asyncio.start_unix_server, [errno.ENOSPC] * 2

    async def start_unless_full(*arguments):
        if errors:
            raise OSError(number := errors.pop(), os.strerror(number))
        return await start_server(*arguments)

    async def wait_for_socket():
        async with status.serve_status(tmp_path, dict):
            while not (tmp_path / status.SOCKET_NAME).exists():
                await asyncio.sleep(0.01)

    monkeypatch.setattr(asyncio, "start_unix_server", start_unless_full)
    monkeypatch.setattr(sockets, "RETRY_DELAY_S", 0.0)
    asyncio.run(asyncio.wait_for(wait_for_socket(), 60))
    assert errors == []


def test_status_that_cannot_be_encoded_is_an_error_of_the_client_only(tmp_path):
    async def fetch_status():
        asyncio.get_running_loop().set_exception_handler(lambda _, item: fatal_errors.append(item))
        async with status.serve_status(tmp_path, lambda: "H\udcf4te"):
            await asyncio.to_thread(status.fetch_status, tmp_path)

    fatal_errors = []
    with pytest.raises(InputError, match="cannot report its status: UnicodeEncodeError"):
        asyncio.run(fetch_status())
    assert not fatal_errors
