"""TCP and Unix sockets: options, statistics, and coroutines over non-blocking sockets."""

import asyncio
import contextlib
import fcntl
import ipaddress
import os
import resource
import secrets
import socket
import struct
import sys
import termios
from collections.abc import Callable
from typing import Any, NamedTuple

from burstmesh.config.members import parse_address
from burstmesh.errors import InputError
from burstmesh.net.resolver import resolve_address

UNSENT_LIMIT_BYTES = 1 << 18
"""The kernel accepts no more data while this much is unsent, so queues stay in user space."""

MAX_MEMBER_SEGMENT_BYTES = 8960
"""That of a jumbo frame. With larger segments, BBR's minimum windows for all of a peer's
connections overrun its link's queue (journal/wan-traffic.md)."""

LOCAL_PREFIX = "@"
"""Starts the address of a Unix socket in the abstract namespace."""
LOCAL_BUFFER_BYTES = 1 << 21
"""The kernel doubles this, after limiting it to net.core.wmem_max."""
BACKLOG = 4096
NEXT_ADDRESS_DELAY_S = 0.5
"""After this, a host's next address is tried beside the earlier ones, which may be filtered."""

_SIOCGIFADDR = 0x8915
_MAX_RENO_RTT_S, _MIN_BBR_RTT_S = 0.02, 0.005
_CONGESTION_NAME_BYTES = 16
_TCP_NOTSENT_LOWAT, _IP_MINTTL, _IPV6_MINHOPCOUNT, _SO_MAX_PACING_RATE = 25, 21, 73, 47
"""From Linux's headers. A Python built against old ones, as conda-forge's is, lacks the names."""

# Linux's struct tcp_info, up to tcpi_rtt in microseconds.
_TCP_INFO = struct.Struct("=68xI")
# The same, up to tcpi_retransmits.
_TCP_TIMEOUT_INFO = struct.Struct("=2xB")
# The same, up to tcpi_bytes_received.
_TCP_RECEIVED_INFO = struct.Struct("=128xQ")
# The same, up to tcpi_min_rtt in microseconds.
_TCP_MIN_RTT_INFO = struct.Struct("=148xI")
# Its tcpi_unacked, tcpi_rtt, tcpi_snd_ssthresh, tcpi_snd_cwnd and tcpi_min_rtt.
_TCP_WINDOW_INFO = struct.Struct("=24xI40xI4xII64xI")
# Its tcpi_segs_out, tcpi_notsent_bytes, tcpi_data_segs_out, tcpi_delivered, tcpi_bytes_sent and
# tcpi_bytes_retrans.
_TCP_SENT_INFO = struct.Struct("=136xI4xI8xI32xI4xQQ")
_SEGMENT_HEADER_BYTES = 66
"""Ethernet, IPv4 and TCP with timestamps."""
# Linux's struct ifreq: the interface's name, and the address in its sockaddr_in.
_INTERFACE_ADDRESS = struct.Struct("=16s4x4s16x")
# Linux's struct ucred: the process, user and group ids.
_PEER_CREDENTIALS = struct.Struct("=iII")


def raise_descriptor_limit() -> None:
    """Raise this process's soft limit on open descriptors to the hard limit."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))


def get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def open_local_listener() -> tuple[socket.socket, str]:
    """Return a Unix listener, which leaves no file behind, and its address."""
    name = f"burstmesh-{secrets.token_hex(16)}"
    listener = socket.create_server(f"\0{name}", family=socket.AF_UNIX, backlog=BACKLOG)
    listener.setblocking(False)
    return listener, LOCAL_PREFIX + name


def open_listener(address: str) -> socket.socket:
    host, port = parse_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server(
            (host, port), family=family, backlog=BACKLOG, dualstack_ipv6=host == "::"
        )
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


async def open_connection(
    address: str, max_segment_bytes: int | None, shared_port_family: int | None = None
) -> socket.socket:
    """Connect to the first of the host's addresses that accepts. Both ends obey the limit.

    With `shared_port_family`, that family is tried first, and the result suits `share_port`.
    """
    candidates: list[Any]
    if address.startswith(LOCAL_PREFIX):
        candidates = [(socket.AF_UNIX, "\0" + address.removeprefix(LOCAL_PREFIX))]
    else:
        candidates = list(await resolve_address(*parse_address(address)))
    candidates.sort(key=lambda candidate: candidate[0] != shared_port_family)
    last_error = OSError(f"{address} has no IP address")
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while candidates or attempts:
            if candidates:
                family, *_, socket_address = candidates.pop(0)
                is_shared = shared_port_family is not None
                attempt = _connect_socket(family, socket_address, max_segment_bytes, is_shared)
                attempts.add(asyncio.create_task(attempt))
            finished, _ = await asyncio.wait(
                attempts,
                timeout=NEXT_ADDRESS_DELAY_S if candidates else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            for task in finished:
                attempts.remove(task)
                try:
                    return task.result()
                except OSError as error:
                    last_error = error
        raise last_error
    finally:
        for task in attempts:
            if not task.cancel() and not task.cancelled() and not task.exception():
                task.result().close()


async def _connect_socket(
    family: socket.AddressFamily,
    socket_address: Any,
    max_segment_bytes: int | None,
    is_shared: bool,
) -> socket.socket:
    connection = socket.socket(family)
    try:
        connection.setblocking(False)
        if is_shared:
            connection.bind(
                ("", 0)
            )  # Unlike `connect`, this selects a port that nothing else uses.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        if max_segment_bytes:
            set_tuning_option(connection, socket.IPPROTO_TCP, socket.TCP_MAXSEG, max_segment_bytes)
        await asyncio.get_running_loop().sock_connect(connection, socket_address)
    except BaseException:
        connection.close()
        raise
    return connection


def share_port(connection: socket.socket) -> socket.socket:
    """Return a new socket for a link between members, bound to the local end of `connection`."""
    shared = socket.socket(connection.family)
    try:
        shared.setblocking(False)
        shared.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        set_tuning_option(shared, socket.IPPROTO_TCP, socket.TCP_MAXSEG, MAX_MEMBER_SEGMENT_BYTES)
        shared.bind(connection.getsockname())
    except OSError:
        shared.close()
        raise
    return shared


def limit_hops(connection: socket.socket, ttl: int | None) -> None:
    """Send with `ttl` and receive nothing, or with None restore both.

    Otherwise the ICMP error about the expired SYN would abort `connect`.
    """
    level, ttl_option, min_ttl_option = socket.IPPROTO_IP, socket.IP_TTL, _IP_MINTTL
    if connection.family == socket.AF_INET6:
        level, ttl_option = socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS
        min_ttl_option = _IPV6_MINHOPCOUNT
    set_tuning_option(connection, level, ttl_option, ttl or -1)
    set_tuning_option(connection, level, min_ttl_option, 255 if ttl else 0)


def find_network_host() -> str | None:
    """Return this host's address on its widest IPv4 route, or else a global IPv6 address."""
    routes = _read_table("/proc/net/route")[1:]
    # Columns 0, 6 and 7 are the interface, the metric and the mask.
    for route in sorted(routes, key=lambda row: (int(row[7], 16).bit_count(), int(row[6]))):
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
            request = _INTERFACE_ADDRESS.pack(os.fsencode(route[0]), b"")
            _, address = _INTERFACE_ADDRESS.unpack(fcntl.ioctl(probe, _SIOCGIFADDR, request))
            if not (host := ipaddress.IPv4Address(address)).is_loopback:
                return str(host)
    for address, _, _, scope, *_ in _read_table("/proc/net/if_inet6"):
        if int(scope, 16) == 0:
            return str(ipaddress.IPv6Address(int(address, 16)))
    return None


def _read_table(path: str) -> list[list[str]]:
    with contextlib.suppress(OSError), open(path, errors="surrogateescape") as stream:
        return [line.split() for line in stream]
    return []


def is_local(connection: socket.socket) -> bool:
    return connection.family == socket.AF_UNIX


def configure_connection(connection: socket.socket) -> None:
    """Set the options. Raise PermissionError for a Unix connection with another user."""
    connection.setblocking(False)
    if is_local(connection):
        data = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
        if (user_id := _PEER_CREDENTIALS.unpack(data)[1]) != os.geteuid():
            raise PermissionError(f"its user id is {user_id}, not {os.geteuid()}")
        set_tuning_option(connection, socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)
    else:
        set_tuning_option(connection, socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        set_tuning_option(connection, socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES)


def avoid_bbr(connection: socket.socket) -> None:
    """Select loss-based congestion control in place of BBR, which starves single flows of a pool.

    Any user may select Reno, but that is slow on a long path. See journal/pool-congestion.md.
    """
    option = (socket.IPPROTO_TCP, socket.TCP_CONGESTION)
    names = [b"cubic", b"reno"] if measure_round_trip(connection) < _MAX_RENO_RTT_S else [b"cubic"]
    for name in names:
        with contextlib.suppress(OSError):
            if connection.getsockopt(*option, _CONGESTION_NAME_BYTES).startswith(b"bbr"):
                connection.setsockopt(*option, name)


def select_congestion_control(connection: socket.socket) -> None:
    """For a connection between labs. See journal/congestion-control.md.

    On a long path, random loss slows CUBIC but not BBR. On a short one, BBR's window is too small
    for the queue that other flows keep.
    """
    if _read_tcp_info(connection, _TCP_MIN_RTT_INFO) / 1e6 < _MIN_BBR_RTT_S:
        avoid_bbr(connection)
    else:
        set_tuning_option(connection, socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def set_tuning_option(
    connection: socket.socket, level: int, option: int, value: int | bytes
) -> None:
    """Set an option that affects only speed. A sandbox's kernel, such as gVisor, may refuse it."""
    with contextlib.suppress(OSError):
        connection.setsockopt(level, option, value)


def is_limited_by_loss(connection: socket.socket) -> bool:
    """Return whether a loss has shrunk the window, which is full although the path has no queue."""
    with contextlib.suppress(OSError, struct.error):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_WINDOW_INFO.size)
        in_flight, rtt_us, threshold, window, min_rtt_us = _TCP_WINDOW_INFO.unpack(info)
        name = connection.getsockopt(
            socket.IPPROTO_TCP, socket.TCP_CONGESTION, _CONGESTION_NAME_BYTES
        )
        is_window_full = threshold <= window <= in_flight * 1.5 and not name.startswith(b"bbr")
        return bool(is_window_full and _MIN_BBR_RTT_S * 1e6 < rtt_us < 1.2 * min_rtt_us)
    return False


def measure_round_trip(connection: socket.socket) -> float:
    """Return the kernel's smoothed round-trip time in seconds, or 0 if it reports none."""
    return _read_tcp_info(connection, _TCP_INFO) / 1e6


def count_retransmission_timeouts(connection: socket.socket) -> int:
    """Return how often in a row the oldest segment in flight has timed out."""
    return _read_tcp_info(connection, _TCP_TIMEOUT_INFO)


def count_arrived_bytes(connection: socket.socket) -> int:
    """Return the bytes that TCP has received, read or not, or 0 if the kernel reports none."""
    return _read_tcp_info(connection, _TCP_RECEIVED_INFO)


class SentCounts(NamedTuple):
    """The counts of sent segments and bytes include the repeated ones."""

    segment_count: int = 0
    unsent_bytes: int = 0
    data_segment_count: int = 0
    delivered_segment_count: int = 0
    data_bytes: int = 0
    repeated_bytes: int = 0

    def get_wire_bytes(self) -> int:
        return self.data_bytes + _SEGMENT_HEADER_BYTES * self.segment_count


def count_sent_bytes(connection: socket.socket) -> SentCounts:
    """Return zeros if the kernel reports nothing."""
    with contextlib.suppress(OSError, struct.error):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_SENT_INFO.size)
        return SentCounts(*_TCP_SENT_INFO.unpack(info))
    return SentCounts()


def limit_pacing_rate(connection: socket.socket, bytes_per_s: float) -> None:
    """The kernel spaces the segments, including repeated ones. Infinity removes the limit."""
    value = max(1, int(bytes_per_s)) if bytes_per_s < 1 << 31 else -1
    set_tuning_option(connection, socket.SOL_SOCKET, _SO_MAX_PACING_RATE, value)


def _read_tcp_info(connection: socket.socket, field: struct.Struct) -> int:
    with contextlib.suppress(OSError, struct.error):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size)
        return int(field.unpack(info)[0])
    return 0


def count_unacknowledged_bytes(connection: socket.socket) -> int:
    """Return the bytes in TCP's send buffer, unsent or in flight, or 0 if the kernel refuses."""
    if not is_local(connection):
        with contextlib.suppress(OSError):
            count = fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))
            return int.from_bytes(count, sys.byteorder)
    return 0


async def wait_until_readable(connection: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_descriptor(connection.fileno(), loop.add_reader, loop.remove_reader)


async def wait_until_writable(connection: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_descriptor(connection.fileno(), loop.add_writer, loop.remove_writer)


async def _wait_for_descriptor(
    descriptor: int, add_callback: Callable[..., None], remove_callback: Callable[[int], bool]
) -> None:
    ready = asyncio.Event()
    add_callback(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        remove_callback(descriptor)
