"""The Unix sockets in a running peer's directory."""

import asyncio
import contextlib
import logging
import os
import socket
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

from burstmesh.directory.lease import is_leased_elsewhere
from burstmesh.errors import InputError

RETRY_DELAY_S = 1.0
HELD_SOCKET_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class PeerNotRunningError(InputError):
    pass


@contextlib.asynccontextmanager
async def serve_socket(
    path: Path,
    handle_client: Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None] | None],
) -> AsyncIterator[None]:
    async def start_server() -> asyncio.Server:
        path.unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            alias = stack.enter_context(_open_alias(path))
            server = await asyncio.start_unix_server(handle_client, alias)
            aliases.push(stack.pop_all())  # Since Python 3.13, closing a server uses that name.
            return server

    async def retry_start() -> None:
        while not servers:
            await asyncio.sleep(RETRY_DELAY_S)
            with contextlib.suppress(OSError):
                servers.append(await start_server())

    servers: list[asyncio.Server] = []
    aliases = contextlib.ExitStack()
    try:
        servers.append(await start_server())
    except OSError as error:  # The peer must run to free space on a full disk.
        logger.warning("not serving %s yet: %s", path, error.strerror)
    retry_task = asyncio.create_task(retry_start())
    try:
        yield
    finally:
        retry_task.cancel()
        for server in servers:
            server.close()
        aliases.close()
        with contextlib.suppress(OSError):
            path.unlink()


@contextlib.contextmanager
def hold_socket(path: Path, get_text: Callable[[], str] = str) -> Iterator[None]:
    """Send `get_text()` to each client. Unlike a marker file, that ends with a killed process."""

    def answer_clients() -> None:
        with contextlib.suppress(OSError):  # The listener has been shut down.
            while True:
                with listener.accept()[0] as connection, contextlib.suppress(OSError):
                    connection.send(os.fsencode(get_text()), socket.MSG_DONTWAIT)

    with socket.socket(socket.AF_UNIX) as listener:
        with contextlib.suppress(OSError), _open_alias(path) as alias:  # The disk may be full.
            path.unlink(missing_ok=True)
            listener.bind(alias)
            listener.listen()
        (thread := threading.Thread(target=answer_clients, name="starting", daemon=True)).start()
        try:
            yield
        finally:
            with contextlib.suppress(OSError):
                path.unlink()
            with contextlib.suppress(OSError):
                listener.shutdown(socket.SHUT_RDWR)
            thread.join(HELD_SOCKET_TIMEOUT_S)


def read_held_socket(path: Path) -> str | None:
    """Return the text of `hold_socket`, "" if its process is busy, or None if there is none."""
    with (
        contextlib.suppress(OSError),
        _open_alias(path) as alias,
        socket.socket(socket.AF_UNIX) as connection,
    ):
        connection.settimeout(HELD_SOCKET_TIMEOUT_S)
        try:
            connection.connect(alias)
            return connection.recv(1 << 16).decode(errors="replace")
        except (TimeoutError, BlockingIOError):  # The latter means that the backlog is full.
            return ""
    return None


@contextlib.contextmanager
def connect_socket(path: Path, timeout_s: float) -> Iterator[socket.socket]:
    """Raise InputError for a failed connection, and for an OSError or EOFError of the block."""
    try:
        with _open_alias(path) as alias, socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(timeout_s)
            connection.connect(alias)
            yield connection
    except (TimeoutError, BlockingIOError):
        raise InputError(f"the peer in {path.parent} does not answer") from None
    except PermissionError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (OSError, EOFError):
        if is_leased_elsewhere(path.parent):
            message = f"the peer in {path.parent} runs on another host; use this command there"
            raise InputError(message) from None
        raise PeerNotRunningError(f"no peer is running in {path.parent}") from None


@contextlib.contextmanager
def _open_alias(path: Path) -> Iterator[str]:
    """Yield a short alias of `path`, since a Unix address holds only 107 bytes."""
    descriptor = os.open(path.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{path.name}"
    finally:
        os.close(descriptor)
