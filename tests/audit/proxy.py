"""Loopback TCP proxies that stall, reset, throttle or corrupt the links between peers."""

import asyncio
import contextlib
import random
import socket
import struct
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from tests.audit.processes import list_descriptor_targets

PROXY_PORT, PEER_PORT, METRICS_PORT = 17000, 17001, 17002
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20
RECEIVE_BUFFER_BYTES = 1 << 16
"""Larger socket buffers would hide a slow link from its sender."""
UPLINK_BYTES_PER_S = 1e7
Direction = tuple[str, str]


def find_socket_inode(local: tuple[str, int], remote: tuple[str, int]) -> int | None:
    """Ask sock_diag(7) for one socket. Reading /proc/net/tcp for each takes too long."""
    addresses = [socket.inet_aton(host) for host, _ in (local, remote)]
    request = struct.pack("=IHHII", 72, SOCK_DIAG_BY_FAMILY, 1, 0, 0)
    request += struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16siq", local[1], remote[1], *addresses, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(request)
        reply = netlink.recv(4096)
    is_found = struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", reply, 84)[0] if is_found else None


class Network:
    """The counters hold the number of active faults on each (source, destination)."""

    def __init__(self, get_pids: Callable[[], dict[str, int]]) -> None:
        self.stalled: Counter[Direction] = Counter()
        self.stalled_connections: Counter[asyncio.StreamWriter] = Counter()
        """By the keys of `connections`. Both directions stall."""
        self.throttled: Counter[Direction] = Counter()
        self.corrupted: Counter[Direction] = Counter()
        self.has_slow_uplinks = False
        """Whether all that one process sends through the proxies shares UPLINK_BYTES_PER_S."""
        self.forwarded_bytes: Counter[Direction] = Counter()
        self._uplink_free_at: dict[str, float] = {}
        self._random = random.Random(0)
        self.connections: dict[asyncio.StreamWriter, Direction] = {}
        self._get_pids = get_pids
        self._servers: list[asyncio.Server] = []

    async def add_proxy(self, name: str, host: str) -> None:
        handler = partial(self._forward_connection, name, host)
        self._servers.append(await asyncio.start_server(handler, host, PROXY_PORT))

    def _find_dialler(self, writer: asyncio.StreamWriter) -> str:
        """Return the peer at the other end of `writer`, or "pilot" for a worker."""
        inode = find_socket_inode(*map(writer.get_extra_info, ("peername", "sockname")))
        for name, pid in self._get_pids().items():
            if f"socket:[{inode}]" in list_descriptor_targets(pid):
                return name
        return "pilot"

    async def _forward_connection(self, name, host, reader, writer) -> None:
        source = self._find_dialler(writer)
        self.connections[writer] = (source, name)
        with contextlib.suppress(OSError, asyncio.CancelledError):
            peer_reader, peer_writer = await asyncio.open_connection(host, PEER_PORT)
            await asyncio.gather(
                self._copy_bytes(reader, peer_writer, (source, name), writer),
                self._copy_bytes(peer_reader, writer, (name, source), writer),
            )
        writer.close()
        del self.connections[writer]

    async def _copy_bytes(self, reader, writer, direction: Direction, key) -> None:
        with contextlib.suppress(OSError):
            connection = writer.get_extra_info("socket")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            while True:
                data = await reader.read(1 << 18)
                while self.stalled[direction] or self.stalled_connections[key]:
                    await asyncio.sleep(0.05)
                if not data or writer.is_closing():
                    break
                if self.throttled[direction]:
                    await asyncio.sleep(len(data) / 300_000)
                if self.has_slow_uplinks:
                    await self._wait_for_uplink(direction[0], len(data))
                if self.corrupted[direction] and len(data) > 1000:
                    data = self._invert_bit(data)
                self.forwarded_bytes[direction] += len(data)
                writer.write(data)
                await writer.drain()
        writer.close()

    async def _wait_for_uplink(self, name: str, byte_count: int) -> None:
        now = time.monotonic()
        started_at = max(now, self._uplink_free_at.get(name, now))
        self._uplink_free_at[name] = started_at + byte_count / UPLINK_BYTES_PER_S
        await asyncio.sleep(self._uplink_free_at[name] - now)

    def _invert_bit(self, data: bytes) -> bytes:
        """Invert a bit anywhere, or in what is probably the header of some record of a batch."""
        index = self._random.randrange(len(data))
        if self._random.random() < 0.3 and (start := data.rfind(b"\x17\x03\x03", 0, index)) >= 0:
            index = min(index, start + self._random.randrange(5))
        changed = bytearray(data)
        changed[index] ^= 1 << self._random.randrange(8)
        return bytes(changed)
