"""Dialling through the HTTP CONNECT proxy in BURSTMESH_PROXY.

HTTPS_PROXY and its relatives are ignored: they are set for downloads on many hosts whose proxy
refuses a peer's port.
"""

import asyncio
import base64
import os
import re
import socket
from urllib.parse import unquote_to_bytes, urlsplit

from burstmesh.config.members import parse_address
from burstmesh.errors import InputError
from burstmesh.net.sockets import open_connection

PROXY_VARIABLE = "BURSTMESH_PROXY"
MAX_REPLY_BYTES = 1 << 16


def get_proxy_url() -> str | None:
    if not (url := os.environ.get(PROXY_VARIABLE)):
        return None
    try:
        parts = urlsplit(url)
        parse_address(parts.netloc.rpartition("@")[2])
        if parts.scheme == "http" and parts.path in ("", "/"):
            return url
    except (ValueError, InputError):
        pass
    # The message omits the value, which may hold a password.
    raise InputError(f"{PROXY_VARIABLE}: expected http://[USER:PASSWORD@]HOST:PORT")


async def open_proxy_connection(proxy_url: str, address: str) -> socket.socket:
    """Return a tunnel to `address`, whose host name the proxy resolves, or raise OSError."""
    login, _, proxy_address = urlsplit(proxy_url).netloc.rpartition("@")
    try:
        connection = await open_connection(proxy_address, None)
        try:
            await asyncio.get_running_loop().sock_sendall(
                connection, _build_request(address, login)
            )
            await _receive_reply(connection)
        except BaseException:
            connection.close()
            raise
    except OSError as error:
        # A proxy's reply can hold escape sequences, and bytes that are not UTF-8.
        raise ConnectionError(f"through {PROXY_VARIABLE}: {ascii(str(error))[1:-1]}") from None
    return connection


def _build_request(address: str, login: str) -> bytes:
    request = f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nUser-Agent: burstmesh\r\n"
    if login:
        credentials = unquote_to_bytes(os.fsencode(login if ":" in login else f"{login}:"))
        request += f"Proxy-Authorization: Basic {base64.b64encode(credentials).decode()}\r\n"
    return f"{request}\r\n".encode()


async def _receive_reply(connection: socket.socket) -> None:
    """Read up to the empty line. The remote sends nothing before this end's TLS handshake."""
    reply = b""
    while len(reply) <= MAX_REPLY_BYTES:
        if not (data := await asyncio.get_running_loop().sock_recv(connection, MAX_REPLY_BYTES)):
            raise ConnectionError("the proxy has closed the connection without a complete reply")
        reply += data
        while b"\n" in reply:
            status_line = reply.partition(b"\n")[0].strip()
            status = re.sub(rb"^HTTP/\S+\s+", b"", status_line)
            if not re.match(rb"[12]\d\d\b", status):
                raise ConnectionError(status[:200].decode(errors="replace") or "an empty status")
            if not (header_end := re.search(rb"\n\r?\n", reply)):
                break
            if status.startswith(b"2"):
                return
            reply = reply[header_end.end() :]  # An interim reply precedes the final one.
    raise ConnectionError(f"the proxy's reply exceeds {MAX_REPLY_BYTES} bytes")
