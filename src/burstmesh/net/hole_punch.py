"""Replaces relayed links by direct ones, through TCP simultaneous open.

The end that dials a relayed link starts each attempt, on a second link through a relay:

1. The caller binds a port for each stream, learns their public endpoints, and offers them.
2. The callee does the same. Before its offer, it sends SYNs that pass its own NAT or firewall and
   expire before the caller's, which might otherwise reject them and keep that state.
3. The caller sends its SYNs, and then PunchReady, upon which the callee restores its TTL.

Each port also listens, for a path without a firewall. See journal/hole-punching.md.
"""

import asyncio
import contextlib
import errno
import ipaddress
import logging
import re
import socket
import time
from collections import Counter
from collections.abc import AsyncIterator
from typing import Annotated, Any, TypeVar

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.net import sockets
from burstmesh.net.frames import Index, WireProtocol
from burstmesh.net.handshake import MAX_BULK_STREAM_COUNT, Endpoint
from burstmesh.net.link import SocketLink
from burstmesh.net.proxy import PROXY_VARIABLE, get_proxy_url
from burstmesh.net.relay_client import RelayClient
from burstmesh.net.transport import Transport, start_task
from burstmesh.runtime import Buffer, Link

logger = logging.getLogger(__name__)

LOW_TTLS = (3, 6, 2, 9, 4)
"""One for each attempt of a round. Any value works if the caller's side drops unexpected SYNs."""
POLL_INTERVAL_S = 0.1
CONNECT_POLL_COUNT = 40
"""The kernel repeats a SYN after 1 s and 3 s. Polls are counted, so that a pause does not count."""
ATTEMPT_TIMEOUT_S = 60.0
REDIAL_DELAY_S = 1.0
MAX_CONCURRENT_ATTEMPTS = 16
DISABLED_REASON = "hole punching is off"


class PunchOffer(msgspec.Struct, tag=True):
    attempt_index: Index
    endpoints: Annotated[
        list[tuple[Endpoint, Endpoint]],
        msgspec.Meta(min_length=1, max_length=MAX_BULK_STREAM_COUNT + 1),
    ]
    """For each stream, the sender's local endpoint and the one that the relay has observed."""


class PunchReady(msgspec.Struct, tag=True):
    pass


class PunchFailure(msgspec.Struct, tag=True):
    reason: Annotated[str, msgspec.Meta(max_length=1024)]


PUNCH_PROTOCOL = WireProtocol("punch", PunchOffer | PunchReady | PunchFailure, timeout_s=20.0)
MessageT = TypeVar("MessageT", PunchOffer, PunchReady)


class HolePuncher:
    """The LinkHandler of the links that carry offers."""

    def __init__(self, transport: Transport, relays: RelayClient, is_enabled: bool) -> None:
        self.errors: dict[str, str] = {}
        """Why the latest attempt with each member has failed, until one succeeds."""
        self._transport, self._relays = transport, relays
        name, self._disabled_reason = transport.credential.name, None
        if get_proxy_url() or not is_enabled:
            cause = PROXY_VARIABLE if is_enabled else "hole_punching = false"
            self._disabled_reason = f"{DISABLED_REASON}, since {name} sets {cause}"
        self._inboxes: dict[Link, asyncio.Queue[Any]] = {}
        self._process_ids: dict[str, bytes] = {}
        self._failure_counts: Counter[str] = Counter()
        """The index of the next attempt with each member, so a setting that has worked stays."""
        self._failed_dial_counts: Counter[str] = Counter()
        """Of links for offers. Those send no SYN, so they select another relay without backoff."""
        self._attempts: dict[tuple[str, bool], asyncio.Task[None]] = {}
        """The latest one with each member, by whether this end is the caller."""
        self._timer = asyncio.get_running_loop().call_soon(self._start_attempts)
        transport.serve("member", PUNCH_PROTOCOL, self)

    def close(self) -> None:
        self._timer.cancel()
        for task in self._attempts.values():
            task.cancel()

    def add_streams(self, link: SocketLink, count: int) -> None:
        """Punch further streams of an outbound link, unless an attempt is in progress."""
        if self._attempts[key := (link.remote.name, True)].done():
            self._attempts[key] = start_task(self._make_offer(link, count))

    def handle_open(self, link: Link) -> None:
        assert isinstance(link, SocketLink)
        if not link.is_outbound:
            if previous := self._attempts.get(key := (link.remote.name, False)):
                previous.cancel()
            self._inboxes[link] = asyncio.Queue()
            self._attempts[key] = start_task(self._answer_offer(link))

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if (inbox := self._inboxes.get(link)) and inbox.qsize() < 2:
            inbox.put_nowait(message)

    def handle_close(self, link: Link) -> None:
        self.handle_message(link, PunchFailure(f"the offers' link: {link.close_reason}"), b"")

    def _start_attempts(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._start_attempts)
        busy_names = {
            n for (n, is_caller), t in self._attempts.items() if is_caller and not t.done()
        }
        due: dict[str, SocketLink] = {}
        for link in self._relays.list_relayed_links():
            backoff = self._relays.get_punch_backoff(name := link.remote.name)
            if link.is_open and self._process_ids.get(name) != link.process_id:  # It has restarted.
                self._process_ids[name] = link.process_id
                backoff.retry_time = backoff.delay_s = 0.0
            if name not in busy_names and backoff.retry_time <= time.monotonic():
                due[name] = link
        names = sorted(due, key=self._failure_counts.__getitem__)
        for name in names[: max(0, MAX_CONCURRENT_ATTEMPTS - len(busy_names))]:
            attempt = self._make_offer(due[name], due[name].bulk_stream_count + 1)
            self._attempts[name, True] = start_task(attempt)

    async def _make_offer(self, current: SocketLink, stream_count: int) -> None:
        """Replace the link `current`, or add to it if it is punched already."""
        index = self._failure_counts[name := current.remote.name]
        relay_names, turn = self._relays.list_relays(name), index + self._failed_dial_counts[name]
        relay_name = relay_names[turn % len(relay_names)] if relay_names else None
        link = self._relays.open_link(name, PUNCH_PROTOCOL, self, 0, relay_name)
        self._inboxes[link] = asyncio.Queue()
        async with self._run_attempt(link) as cleanups:
            if self._disabled_reason:  # The other lab learns it too.
                await _wait_for_handshake(link)
            family = socket.AF_INET if index % 2 else socket.AF_INET6
            ports = await self._open_ports(link, stream_count, family, cleanups)
            link.send(PunchOffer(index, [port.endpoints for port in ports]))
            _select_targets(ports, await self._receive(link, PunchOffer))
            link.send(PunchReady())
            connections = await _wait_for_connections(ports)

            async def open_socket() -> socket.socket:
                return connections.pop().dup()

            if current.is_punched:
                tasks = self._transport.add_streams(current, stream_count, open_socket)
                await asyncio.gather(*tasks, return_exceptions=True)
                return
            await _wait_for_handshake(current)  # Otherwise it would replace the direct link.
            await _wait_for_handshake(direct := self._relays.replace_link(current, open_socket))
            if not direct.process_id:
                raise ConnectionError(direct.close_reason)
            return
        backoff = self._relays.get_punch_backoff(name)
        if not link.process_id:  # As after a NAT's restart, until its lab has registered again.
            self._failed_dial_counts[name] += 1
            backoff.retry_time = time.monotonic() + REDIAL_DELAY_S
            return
        self._failure_counts[name] += 1
        if (index + 1) % len(LOW_TTLS) == 0 or DISABLED_REASON in self.errors[name]:
            backoff.record_failure(time.monotonic(), 0.0)

    async def _answer_offer(self, link: SocketLink) -> None:
        async with self._run_attempt(link) as cleanups:
            offer = await self._receive(link, PunchOffer)
            family = socket.AF_INET6 if ":" in offer.endpoints[0][1].host else socket.AF_INET
            ports = await self._open_ports(link, len(offer.endpoints), family, cleanups)
            for port in ports:
                sockets.limit_hops(port.socket, LOW_TTLS[offer.attempt_index % len(LOW_TTLS)])
            _select_targets(ports, offer)
            link.send(PunchOffer(offer.attempt_index, [port.endpoints for port in ports]))
            await self._receive(link, PunchReady)
            for port in ports:
                sockets.limit_hops(port.socket, None)
            for connection in await _wait_for_connections(ports):
                self._transport.accept_punched(connection.dup(), link.remote.name)

    @contextlib.asynccontextmanager
    async def _run_attempt(self, link: SocketLink) -> AsyncIterator[contextlib.ExitStack]:
        """Yield an ExitStack for the sockets. Record a failure, and tell the remote of it."""
        name = link.remote.name
        try:
            async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
                with contextlib.ExitStack() as cleanups:
                    yield cleanups
            self.errors.pop(name, None)
        except (OSError, ProtocolError, ValueError) as error:
            # A relay is not authenticated, so its text must not reach a terminal unescaped.
            reason = re.sub(r"[^ -~]", "?", str(error) or "the attempt timed out")[:1024]
            if name not in self.errors:
                logger.info("no direct link to %s yet: %s", name, reason)
            self.errors[name] = reason
            link.send(PunchFailure(reason))
        finally:
            del self._inboxes[link]
            link.close()

    async def _receive(self, link: SocketLink, expected_type: type[MessageT]) -> MessageT:
        if isinstance(message := await self._inboxes[link].get(), expected_type):
            return message
        raise ProtocolError(getattr(message, "reason", f"expected {expected_type.__name__}"))

    async def _open_ports(
        self, link: SocketLink, count: int, family: int, cleanups: contextlib.ExitStack
    ) -> list["_Port"]:
        if reason := self._disabled_reason or link.close_reason:
            raise ConnectionError(reason)
        address = self._relays.get_address(link.relay_name)

        async def open_port() -> _Port:
            observer = await sockets.open_connection(address, None, shared_port_family=family)
            cleanups.enter_context(observer)  # Until then, the NAT keeps the port's mapping.
            return _Port(observer, await self._transport.observe_endpoint(observer), cleanups)

        ports = await asyncio.gather(*(open_port() for _ in range(count)), return_exceptions=True)
        for error in (port for port in ports if isinstance(port, BaseException)):
            raise ConnectionError(f"relay {link.relay_name} has reported no address: {error}")
        return [port for port in ports if isinstance(port, _Port)]


class _Port:
    """The local port of one stream, with a socket that connects and one that listens."""

    def __init__(
        self, observer: socket.socket, public: Endpoint, cleanups: contextlib.ExitStack
    ) -> None:
        self.endpoints = Endpoint(*observer.getsockname()[:2]), public
        self.socket, self._listener = (
            cleanups.enter_context(sockets.share_port(observer)) for _ in range(2)
        )
        self._listener.listen()
        self._cleanups = cleanups
        self.remote_endpoints, self.target = self.endpoints, public
        self.connection: socket.socket | None = None

    def poll_connection(self) -> socket.socket | None:
        """Start connecting, also after a refusal. Return the connection, once there is one."""
        if not self.connection:
            with contextlib.suppress(BlockingIOError):
                accepted, (host, *_) = self._listener.accept()
                if host == self.target.host:
                    self.connection = self._cleanups.enter_context(accepted)
                    return accepted
                accepted.close()
            if self.socket.connect_ex(self.target) in (0, errno.EISCONN):
                self.connection = self.socket
        return self.connection


def _select_targets(ports: list[_Port], offer: PunchOffer) -> None:
    """Send the first SYNs. Labs behind one NAT try their local addresses, and then that NAT."""
    for port, (local, public) in zip(ports, offer.endpoints, strict=True):
        port.remote_endpoints, own_host = (local, public), port.endpoints[1].host
        port.target = local if public.host == own_host and offer.attempt_index % 3 < 2 else public
        own, remote = map(ipaddress.ip_address, (own_host, port.target.host))
        if own.version != remote.version:
            raise ConnectionError(f"one lab has used IPv{own.version}, and one IPv{remote.version}")
        if remote.is_multicast or remote.is_unspecified or remote.is_loopback > own.is_loopback:
            raise ProtocolError(f"{remote} is no address of another lab")
        port.poll_connection()


async def _wait_for_handshake(link: SocketLink) -> None:
    while not (link.is_open or link.close_reason):
        await asyncio.sleep(POLL_INTERVAL_S)


async def _wait_for_connections(ports: list[_Port]) -> list[socket.socket]:
    for _ in range(CONNECT_POLL_COUNT):
        connections = list(filter(None, (port.poll_connection() for port in ports)))
        if len(connections) == len(ports):
            return connections
        await asyncio.sleep(POLL_INTERVAL_S)
    pairs = ports[0].endpoints, ports[0].remote_endpoints
    causes = [
        f"the NAT at {public.host} changes ports, and may be symmetric"
        for local, public in pairs
        if local.port != public.port
    ]
    hosts = " and ".join(public.host for _, public in pairs)
    raise ConnectionError("; ".join([f"no SYN has passed between {hosts}", *causes]))
