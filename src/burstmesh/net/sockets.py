"""TCP options and statistics, and coroutines over non-blocking TLS sockets."""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable
from typing import Any

from burstmesh.config.members import parse_address
from burstmesh.errors import InputError
from burstmesh.net.frames import FrameParser, WireProtocol
from burstmesh.runtime import ResultT

UNSENT_LIMIT_BYTES = 1 << 18
"""The kernel accepts no more data while this much is unsent, so queues stay in user space."""

# Linux's struct tcp_info, up to tcpi_rtt in microseconds.
_TCP_INFO = struct.Struct("=68xI")


def open_listener(address: str) -> socket.socket:
    host, port = parse_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server(
            (host, port), family=family, backlog=4096, dualstack_ipv6=host == "::"
        )
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


async def open_connection(address: str) -> socket.socket:
    """Connect to the first of the host's addresses that accepts."""
    loop = asyncio.get_running_loop()
    candidates = await loop.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    last_error = OSError(f"{address} has no IP address")
    for family, *_, socket_address in candidates:
        connection = socket.socket(family)
        try:
            connection.setblocking(False)
            await loop.sock_connect(connection, socket_address)
        except BaseException as error:
            connection.close()
            if not isinstance(error, OSError):
                raise
            last_error = error
        else:
            return connection
    raise last_error


def wrap_connection(
    connection: socket.socket, context: ssl.SSLContext, server_name: str | None
) -> ssl.SSLSocket:
    """Take over `connection`; as the client if there is a `server_name`."""
    with connection:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES)
        return context.wrap_socket(
            connection,
            server_side=server_name is None,
            server_hostname=server_name,
            do_handshake_on_connect=False,
        )


def measure_round_trip(connection: socket.socket) -> float:
    """Return the kernel's smoothed round-trip time in seconds."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return int(_TCP_INFO.unpack(info)[0]) / 1e6


async def complete_operation(
    connection: ssl.SSLSocket, operation: Callable[..., ResultT], *arguments: Any
) -> ResultT:
    """Repeat a TLS `operation` until it no longer has to wait for the socket."""
    loop = asyncio.get_running_loop()
    descriptor = connection.fileno()
    while True:
        try:
            return operation(*arguments)
        except ssl.SSLWantReadError:
            add_callback, remove_callback = loop.add_reader, loop.remove_reader
        except ssl.SSLWantWriteError:
            add_callback, remove_callback = loop.add_writer, loop.remove_writer
        ready = asyncio.Event()
        add_callback(descriptor, ready.set)
        try:
            await ready.wait()
        finally:
            remove_callback(descriptor)


async def send_message(connection: ssl.SSLSocket, protocol: WireProtocol, message: Any) -> None:
    data = protocol.encode_head(message)
    while data:
        data = data[await complete_operation(connection, connection.write, data) :]


async def receive_message(connection: ssl.SSLSocket, protocol: WireProtocol) -> Any:
    """Return the next message, and leave everything after it unread."""
    parser = FrameParser(protocol)
    while count := await complete_operation(connection, connection.recv_into, parser.get_buffer()):
        if frame := parser.advance(count):
            return frame[0]
        if not connection.pending():
            await asyncio.sleep(0)  # A flood of keepalives must not block the loop.
    raise ConnectionError("the remote closed the connection")
