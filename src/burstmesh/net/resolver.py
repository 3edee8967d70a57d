"""Host name lookups. The event loop's own share two threads, so one dead name delays all."""

import asyncio
import contextlib
import socket
import threading
from concurrent.futures import Future
from typing import Any

_lookups: dict[tuple[str, int], Future[list[Any]]] = {}
"""The latest lookup of each host and port. All dials share one that is in progress."""


async def resolve_address(host: str, port: int) -> list[Any]:
    """Return the result of `getaddrinfo` for TCP, or raise OSError."""
    try:
        with contextlib.suppress(socket.gaierror):
            flags = socket.AI_NUMERICHOST
            return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
    except UnicodeError as error:  # The IDNA codec refuses an empty or a long label.
        raise OSError(f"invalid host: {error}") from None
    lookup = _lookups.get((host, port))
    if not lookup or lookup.done():
        lookup = Future()
        lookup.set_running_or_notify_cancel()  # A cancelled dial then leaves it to the others.
        # A lookup cannot be interrupted, so the exit must not wait for its thread.
        threading.Thread(target=_run_lookup, args=(host, port, lookup), daemon=True).start()
        _lookups[host, port] = lookup
    return await asyncio.wrap_future(lookup)


def _run_lookup(host: str, port: int, lookup: Future[list[Any]]) -> None:
    try:
        lookup.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    except Exception as error:
        lookup.set_exception(error)
