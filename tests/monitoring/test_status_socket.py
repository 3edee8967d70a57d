import asyncio
import errno
import os

from burstmesh.directory import sockets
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
