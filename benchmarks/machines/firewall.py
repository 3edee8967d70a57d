"""Puts a peer's machine behind a firewall or a symmetric NAT. It needs root and `nft`."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator

from benchmarks.machines.bundle import Bundle
from burstmesh.config.members import parse_address

TABLE = "ip burstmesh_benchmark"


@contextlib.contextmanager
def drop_inbound_connections(bundle: Bundle, index: int, is_symmetric: bool) -> Iterator[None]:
    """Drop the other peers' connections to this machine. Its own hosts still reach it.

    If `is_symmetric`, each connection to another peer also gets a random source port.
    """
    addresses = [socket.gethostbyname(parse_address(text)[0]) for text in bundle.peer_addresses]
    own_address = addresses.pop(index)
    others = f"{{ {', '.join(addresses)} }}"
    translation = f"ip daddr {others} ip protocol tcp snat to {own_address} fully-random"
    rules = f"""table {TABLE} {{
        chain inbound {{
            type filter hook input priority filter
            ip saddr {others} ip protocol tcp ct state new drop
        }}
        chain outbound {{
            type nat hook postrouting priority srcnat
            {translation if is_symmetric else ""}
        }}
    }}\n"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table {TABLE}"], check=True)
