"""Dialling through the HTTP CONNECT proxy in BURSTMESH_PROXY.

HTTPS_PROXY and its relatives are ignored: they are set for downloads on many hosts whose proxy
refuses a peer's port.
"""

import os
import socket
from urllib.parse import urlsplit

from burstmesh.config.members import parse_address
from burstmesh.errors import InputError

PROXY_VARIABLE = "BURSTMESH_PROXY"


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
    # Most workers have no proxy, and each import counts against their memory cap.
    from python_socks import ProxyError
    from python_socks.async_.asyncio import Proxy

    try:
        return await Proxy.from_url(proxy_url).connect(*parse_address(address))
    except (OSError, ValueError, ProxyError) as error:
        # A proxy's reply can hold escape sequences, and bytes that are not UTF-8.
        raise ConnectionError(f"through {PROXY_VARIABLE}: {ascii(str(error))[1:-1]}") from None
