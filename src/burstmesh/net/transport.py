"""Listening, dialling, authentication and the handshake.

Every stream is a TLS 1.3 connection with certificates on both ends. The dialling end then sends
Hello, and the accepting end answers Welcome or Refusal. A link opens once all its streams have.

On a Unix socket both ends must also have the same user id. The kernel then keeps the stream
private, so it continues without TLS after the Welcome.
"""

import asyncio
import contextlib
import logging
import os
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from functools import partial
from typing import Any, TypeAlias

import msgspec

from burstmesh.config.fingerprint import find_differing_keys
from burstmesh.config.members import Member
from burstmesh.errors import ProtocolError
from burstmesh.net import sockets
from burstmesh.net.bulk_thread import BulkThread
from burstmesh.net.connection import (
    RECORD_BYTES,
    RemoteCertificate,
    TlsConnection,
)
from burstmesh.net.credential import (
    Credential,
    CredentialUpdate,
    Renewal,
    Revocations,
    create_tls_context,
    load_credential,
)
from burstmesh.net.frames import WireProtocol
from burstmesh.net.handshake import (
    HANDSHAKE,
    MAX_BULK_STREAM_COUNT,
    WIRE_VERSION,
    CircuitRequest,
    Endpoint,
    EndpointQuery,
    Hello,
    Refusal,
    Welcome,
)
from burstmesh.net.link import SocketLink
from burstmesh.net.proxy import get_proxy_url, open_proxy_connection
from burstmesh.net.uplink import Uplink
from burstmesh.runtime import Identity, LinkHandler, Role, Traffic

logger = logging.getLogger(__name__)

MAX_PENDING_HANDSHAKES = 1024
"""At this many unfinished inbound handshakes, a new connection evicts the oldest."""
HANDSHAKE_DESCRIPTOR_SHARE, WORKER_DESCRIPTOR_SHARE = 1 / 4, 3 / 8
"""The most of RLIMIT_NOFILE for unfinished handshakes, and for links to workers. The rest is
reserved for files and members."""
MAX_REFUSALS = 64
RENEWAL_THRESHOLD = 0.9
"""The share of a lifetime that remains at its renewal, and so for an outage or a job's queue."""
NOTICE_SUFFIX = ".member"
REVOKED_REASON = "the worker credential is revoked"
DEFERRED_REASON = (
    "its credential waits until a majority of the members has shown any revocation, "
    "or until a paused or limited pool resumes"
)
DEFERRAL_POLL_INTERVAL_S = 0.2

SocketOpener: TypeAlias = Callable[[], Awaitable[socket.socket]]


class Transport:
    """All the links of one process. A member's transport needs `set_members` to reach others."""

    def __init__(self, credential: Credential, *, handshake_timeout_s: float = 60.0) -> None:
        self.refusals: dict[str, str] = {}
        """The latest reason for refusing each remote name or host, until it is accepted."""
        self.create_note: Callable[[str], bytes] = lambda remote_name: b""
        """Returns what a member is told in a handshake, even if the link is refused."""
        self.handle_note: Callable[[bytes], None] = lambda note: None
        self.on_notice: Callable[[str], None] = lambda notice: None
        """Receives the text of anybody's `send_notice`."""
        self.on_circuit_request: Callable[[str, CircuitRequest, TlsConnection], str | None] = (
            lambda member_name, request, connection: "this process is no relay"
        )
        """Takes ownership of the connection, or returns the reason for refusing it."""
        self.guest_context: ssl.SSLContext | None = None
        """Verifies the holders of invitations, whose connections go only to `on_guest`."""
        self.on_guest: Callable[[bytes, TlsConnection], bool] = lambda der, connection: False
        """Returns whether it has taken ownership of the connection."""
        self.is_worker_deferred: Callable[[RemoteCertificate], bool] = lambda certificate: False
        """While this is true, that worker's handshake gets no reply, as if the peer were down."""
        self.uplink = Uplink()
        self._process_id = os.urandom(8)
        self._proxy_url = get_proxy_url()
        self._handshake_timeout_s = handshake_timeout_s
        self._services: dict[tuple[Role, str], tuple[WireProtocol, LinkHandler]] = {}
        self._links: dict[SocketLink, list[asyncio.Task[None]]] = {}
        self._inbound_links: dict[tuple[bytes, bytes, int], SocketLink] = {}
        self._dials: dict[SocketLink, tuple[str, SocketOpener, Hello]] = {}
        """The address of each outbound link, the source of its sockets, and its last Hello."""
        self._handshakes: dict[asyncio.Task[None], None] = {}
        self._listener_tasks: list[asyncio.Task[None]] = []
        self._contexts: dict[tuple[Role, bool], ssl.SSLContext] = {}
        self._bulk_thread = BulkThread() if credential.is_member else None
        self._create_link = partial(
            SocketLink, on_close=self._forget_link, bulk_thread=self._bulk_thread
        )
        self._closed_byte_counts: dict[Role, tuple[int, int]] = {}
        self._member_names: dict[bytes, str] = {}
        self.credential = credential
        self.revocations = Revocations()
        self.set_members([])

    def set_members(self, members: Iterable[Member]) -> None:
        """Pin these certificates and the pool's own. Links to any other member close."""
        names = {member.certificate: member.name for member in members}
        names.setdefault(self.credential.peer_certificate, self.credential.peer_name)
        pinned = {ssl.PEM_cert_to_DER_cert(pem.strip()): name for pem, name in names.items()}
        revoked = {name for der, name in self._member_names.items() if pinned.get(der) != name}
        self._member_names = pinned
        self._member_certificates = list(names)
        for server_side in (False, True):
            self._contexts.pop(("member", server_side), None)
            if self.credential.is_member:
                # Loading a key takes descriptors, which must not run out inside a handshake.
                self._get_context("member", server_side=server_side)
                self._get_context("worker", server_side=True)
        for link in list(self._links):
            if link.remote.role == "member" and link.remote.name in revoked:
                link.abort("the member's certificate is no longer pinned")

    def get_member_name(self, der: bytes) -> str | None:
        return self._member_names.get(der)

    def set_revocations(self, revocations: Revocations) -> None:
        """Close and refuse the links of these workers. A peer forwards the list to its workers."""
        if revocations != self.revocations:
            self.revocations = revocations
            for link in [link for link in self._links if link.remote.role == "worker"]:
                if any(self._is_revoked(link.remote, item) for item in link.certificates):
                    link.abort(REVOKED_REASON)
                elif self.credential.is_member:
                    link.send_credential_update(revocations)

    def renew_credentials(self, renew_certificate: Callable[[bytes, float], str]) -> None:
        """Extend the renewable credentials of the connected workers, which are not revoked.

        `renew_certificate` returns a certificate in DER form with another expiry time, as PEM.
        """
        now = time.time()
        for link in list(self._links):
            if link.is_open and link.remote.role == "worker":
                certificate = link.certificates[0]
                lifetime_s = certificate.renewal_lifetime_s
                if 0 < link.expiry_time - now < RENEWAL_THRESHOLD * lifetime_s:
                    link.set_expiry(int(now) + lifetime_s)
                    renewal = Renewal(renew_certificate(certificate.der, link.expiry_time))
                    link.send_credential_update(renewal)

    def serve(self, role: Role, protocol: WireProtocol, handler: LinkHandler) -> None:
        """Pass inbound links with `protocol.name` from remotes with `role` to `handler`."""
        self._services[role, protocol.name] = (protocol, handler)

    def listen(self, address: str) -> int:
        """Accept connections on HOST:PORT and return the port. Port 0 selects a free one."""
        listener = sockets.open_listener(address)
        self._start_accepting(listener)
        return int(listener.getsockname()[1])

    def listen_local(self) -> str:
        """Accept this user's connections on a new Unix socket, and return its address."""
        listener, address = sockets.open_local_listener()
        self._start_accepting(listener)
        return address

    def connect(
        self,
        address: str,
        remote: Identity,
        protocol: WireProtocol,
        handler: LinkHandler,
        bulk_stream_count: int = 0,
        open_socket: SocketOpener | None = None,
        is_standby: bool = False,
        is_replacement: bool = False,
    ) -> SocketLink:
        """Start one attempt to open a link; `handle_open` or `handle_close` follows.

        `address` is HOST:PORT, or a result of `listen_local` in the same network namespace.
        Messages may be sent at once. Identity("worker", "") accepts any worker of this pool.
        With `open_socket`, which supplies each stream, `address` only appears in errors.

        With `is_standby`, both ends activate the link when the one in use between them closes. They
        close it when a new one opens. With `is_replacement`, the link in use hands over to this
        one, and nothing is lost.
        """
        link = self._create_link(remote, protocol, handler, is_outbound=True)
        link.is_proxied = not open_socket and bool(self._select_proxy_url(address, remote.role))
        open_socket = open_socket or partial(self._open_socket, address, remote.role)
        link.is_standby, link.bulk_stream_count = is_standby, bulk_stream_count
        note = self.create_note(remote.name) if remote.role == "member" else b""
        hello = Hello(
            WIRE_VERSION,
            protocol.name,
            dict(protocol.fields),
            os.urandom(16),
            -1,
            bulk_stream_count,
            note,
            protocol.sample,
            is_standby,
            is_replacement,
            self._process_id,
        )
        self._links[link], self._dials[link] = [], (address, open_socket, hello)
        self.add_streams(link, bulk_stream_count + 1)
        return link

    def add_streams(
        self, link: SocketLink, count: int, open_socket: SocketOpener | None = None
    ) -> list[asyncio.Task[None]]:
        """Dial further streams of an outbound link. Once it is open, their failure is harmless."""
        tasks = []
        for _ in range(count if link in self._dials else 0):
            address, opener, hello = self._dials[link]
            hello = msgspec.structs.replace(hello, stream_index=hello.stream_index + 1)
            self._dials[link] = address, opener, hello
            tasks.append(start_task(self._dial_stream(address, open_socket or opener, link, hello)))
            self._links[link].append(tasks[-1])
        return tasks

    def _select_proxy_url(self, address: str, remote_role: Role) -> str | None:
        """Workers share a network, so only a link that may leave it uses the proxy."""
        is_local = remote_role == "worker" or address.startswith(sockets.LOCAL_PREFIX)
        return None if is_local else self._proxy_url

    async def _open_socket(self, address: str, remote_role: Role = "member") -> socket.socket:
        if proxy_url := self._select_proxy_url(address, remote_role):
            return await open_proxy_connection(proxy_url, address)
        max_segment_bytes = sockets.MAX_MEMBER_SEGMENT_BYTES if self.credential.is_member else None
        return await sockets.open_connection(address, max_segment_bytes)

    async def open_circuit(self, address: str, request: CircuitRequest) -> socket.socket:
        """Prove membership to the relay at `address`, and return the socket that it forwards."""
        opened = await self._open_socket(address)
        try:
            connection = await self._send_to_relay(opened, request)
            if not request.is_answer:
                reply = await connection.receive_message(HANDSHAKE)
                if not isinstance(reply, Welcome):
                    raise ConnectionError(f"refused: {getattr(reply, 'reason', reply)!r}")
        except BaseException:
            opened.close()
            raise
        return opened

    async def observe_endpoint(self, relay_socket: socket.socket) -> Endpoint:
        """Return the source of this new connection as the relay sees it."""
        connection = await self._send_to_relay(relay_socket, EndpointQuery())
        reply = await connection.receive_message(HANDSHAKE)
        if not (isinstance(reply, EndpointQuery) and reply.endpoint):
            raise ProtocolError(f"expected an endpoint, not a {type(reply).__name__}")
        return reply.endpoint

    async def _send_to_relay(self, opened: socket.socket, request: msgspec.Struct) -> TlsConnection:
        connection = TlsConnection(opened)
        await connection.perform_handshake(self._get_context("relay", server_side=False), "member")
        await connection.send_message(HANDSHAKE, request)
        return connection

    def accept_punched(self, connection: socket.socket, member_name: str) -> None:
        """Treat `connection` as an inbound one."""
        self._start_handshake(self._accept_stream(connection, member_name, is_punched=True))

    def accept_circuit(self, relay_name: str, address: str, answer: CircuitRequest) -> None:
        """Dial the relay, and treat that connection as an inbound one."""

        async def answer_relay() -> None:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(self._handshake_timeout_s):
                    connection = await self.open_circuit(address, answer)
                await self._accept_stream(connection, f"relay {relay_name}", relay_name)

        self._start_handshake(answer_relay())

    async def send_notice(self, address: str, notice: str, timeout_s: float) -> None:
        """Try to pass the DNS label `notice`, in clear, to a member that may refuse this one."""
        with contextlib.suppress(OSError, ProtocolError):
            async with asyncio.timeout(timeout_s):
                with await self._open_socket(address) as opened:
                    context = self._get_context("member", server_side=False)
                    connection = TlsConnection(opened)
                    await connection.perform_handshake(context, notice + NOTICE_SUFFIX)

    async def probe_member(self, address: str, name: str, timeout_s: float) -> bool:
        """Return whether member `name` answers at `address`. Without a Hello, no link changes."""
        with contextlib.suppress(OSError, ProtocolError):
            async with asyncio.timeout(timeout_s):
                with await self._open_socket(address) as opened:
                    context = self._get_context("member", server_side=False)
                    connection = TlsConnection(opened)
                    certificate = await connection.perform_handshake(context, "member")
                    return self.get_member_name(certificate.der) == name
        return False

    def get_byte_counts(self, role: Role | None = None) -> tuple[int, int]:
        """Return the bytes sent to and received from `role` or all, without TLS overhead."""
        counts = [(k.remote.role, (k.sent_bytes, k.received_bytes)) for k in self._links]
        pairs = [p for r, p in (*counts, *self._closed_byte_counts.items()) if role in (None, r)]
        return sum(sent for sent, _ in pairs), sum(received for _, received in pairs)

    def measure_remote_worker_bytes(self) -> Traffic:
        """Return the traffic of the connected workers on other hosts.

        Most links carry only small messages, which count as soon as they are sent.
        """
        links = [k for k in self._links if k.remote.role == "worker" and not k.is_same_host]
        return Traffic(
            sum(link.measure_acknowledged_bytes(RECORD_BYTES) for link in links),
            sum(link.received_bytes for link in links),
            sum(link.queued_bytes for link in links),
        )

    def close(self) -> None:
        for task in [*self._listener_tasks, *self._handshakes]:
            task.cancel()
        for link in list(self._links):
            link.close()
        if self._bulk_thread:
            self._bulk_thread.close()

    def _start_accepting(self, listener: socket.socket) -> None:
        task = start_task(self._accept_connections(listener))
        task.add_done_callback(lambda _: listener.close())
        self._listener_tasks.append(task)

    def _get_context(self, client_role: Role, *, server_side: bool) -> ssl.SSLContext:
        """Return the context for connections that a process with `client_role` dials.

        That of "relay" is for dialling one. It accepts any certificate, since a relay is trusted
        with nothing: members authenticate each other inside its circuits.
        """
        key = (client_role, server_side)
        if key not in self._contexts:
            pool_certificates = [self.credential.peer_certificate]
            trusted = self._member_certificates if client_role == "member" else pool_certificates
            context = create_tls_context(self.credential, trusted, server_side=server_side)
            if key == ("worker", True):
                context.sni_callback = self._select_context
            elif key == ("relay", False):
                context.verify_mode = ssl.CERT_NONE
            self._contexts[key] = context
        return self._contexts[key]

    def _select_context(self, connection: Any, server_name: str | None, _: object) -> None:
        if server_name and server_name.endswith(NOTICE_SUFFIX):
            self.on_notice(server_name.removesuffix(NOTICE_SUFFIX))
            server_name = "member"
        if server_name == "member":
            connection.context = self._get_context("member", server_side=True)
        elif server_name == "guest" and self.guest_context:
            connection.context = self.guest_context

    def _authenticate_remote(self, certificate: RemoteCertificate) -> Identity:
        if (name := self._member_names.get(certificate.der)) is not None:
            return Identity("member", name)
        # Only the contexts for workers trust nothing but this pool's certificate.
        contexts = [self._contexts.get(("worker", server_side)) for server_side in (False, True)]
        if certificate.context not in contexts:
            raise ProtocolError("its certificate is not in the member list")
        return Identity("worker", certificate.subject["commonName"])

    def _is_revoked(self, remote: Identity, certificate: RemoteCertificate) -> bool:
        return remote.role == "worker" and certificate.is_revoked(self.revocations)

    def _apply_credential_update(self, update: CredentialUpdate) -> None:
        if isinstance(update, Revocations):
            self.set_revocations(update)
            return
        self.credential = msgspec.structs.replace(self.credential, certificate=update.certificate)
        for context in self._contexts.values():
            load_credential(context, self.credential)

    def _add_stream(
        self,
        link: SocketLink,
        index: int,
        connection: TlsConnection,
        certificate: RemoteCertificate,
    ) -> None:
        # The member list and the revocations may have changed during the handshake.
        if link.remote.role != "relay":
            link.remote = self._authenticate_remote(certificate)
        if self._is_revoked(link.remote, certificate):
            raise ProtocolError(REVOKED_REASON)
        if index in link.streams:
            raise ProtocolError(f"stream {index} was opened twice")
        is_member = self.credential.is_member
        if link.remote.role == "member" and not is_member:
            link.on_credential_update = self._apply_credential_update
        elif link.remote.role == "worker" and is_member and self.revocations != Revocations():
            link.send_credential_update(self.revocations)
        if link.remote.role == "member" and is_member:
            sockets.select_congestion_control(connection.socket)
            self.uplink.add_socket(connection.socket, is_paced=index > 0)
        is_local = sockets.is_local(connection.socket)
        link.add_connection(
            index, connection.remove_encryption() if is_local else connection, certificate
        )

    async def _dial_stream(
        self, address: str, open_socket: SocketOpener, link: SocketLink, hello: Hello
    ) -> None:
        is_relay = link.remote.role == "relay"
        role: Role = "member" if self.credential.is_member else "worker"
        connection = None
        try:
            context = self._get_context("relay" if is_relay else role, server_side=False)
            opened = await open_socket()
            link.has_connected = True
            connection = TlsConnection(opened)
            certificate = await connection.perform_handshake(context, role)
            remote = link.remote if is_relay else self._authenticate_remote(certificate)
            if link.remote not in (remote, Identity(remote.role, "")):
                raise ProtocolError(f"it is {remote.role} {remote.name}, not {link.remote.name}")
            await connection.send_message(HANDSHAKE, hello)
            reply = await connection.receive_message(HANDSHAKE)
            if isinstance(reply, Refusal) and remote.role == "member":
                self.handle_note(reply.note)
            if not isinstance(reply, Welcome):
                raise ProtocolError(f"refused: {getattr(reply, 'reason', reply)}")
            self._add_stream(link, hello.stream_index, connection, certificate)
            connection = None
        except (OSError, ProtocolError) as error:
            if not link.is_open:
                link.is_refused = isinstance(error, ssl.SSLError | ProtocolError)
                link.abort(f"{address}: {_describe_error(error)}")
        finally:
            if connection:
                connection.socket.close()
        if len(link.streams) > hello.bulk_stream_count and not link.is_open:
            self.refusals.pop(link.remote.name, None)
            self._open_link(link, reply.timeout_s, reply.process_id, hello.is_replacement)

    async def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, address = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:  # For example, the process is out of descriptors.
                self._record_refusal("the listener", str(error))
                await asyncio.sleep(0.1)
                continue
            host = "this host" if sockets.is_local(connection) else address[0]
            self._start_handshake(self._accept_stream(connection, host))
            await asyncio.sleep(0)

    def _start_handshake(self, handshake: Coroutine[Any, Any, None]) -> None:
        descriptor_count = HANDSHAKE_DESCRIPTOR_SHARE * sockets.get_descriptor_limit()
        if len(self._handshakes) >= min(MAX_PENDING_HANDSHAKES, descriptor_count):
            oldest = next(iter(self._handshakes))
            del self._handshakes[oldest]
            oldest.cancel()
        task = start_task(handshake)
        self._handshakes[task] = None
        task.add_done_callback(lambda task: self._handshakes.pop(task, None))

    async def _accept_stream(
        self,
        plain_connection: socket.socket,
        host: str,
        relay_name: str | None = None,
        is_punched: bool = False,
    ) -> None:
        connection = TlsConnection(plain_connection)
        link, is_adopted = None, False
        source = host
        try:
            async with asyncio.timeout(self._handshake_timeout_s):
                context = self._get_context("worker", server_side=True)
                certificate = await connection.perform_handshake(context, None)
                if certificate.context is self.guest_context:
                    is_adopted = self.on_guest(certificate.der, connection)
                    return
                remote = self._authenticate_remote(certificate)
                source = remote.name
                hello = await connection.receive_message(HANDSHAKE)
                if isinstance(hello, EndpointQuery) and not sockets.is_local(plain_connection):
                    source_host, port, *_ = plain_connection.getpeername()
                    endpoint = Endpoint(source_host.removeprefix("::ffff:"), port)
                    await connection.send_message(HANDSHAKE, EndpointQuery(endpoint))
                    return
                if isinstance(hello, CircuitRequest) and remote.role == "member":
                    self._authenticate_remote(certificate)  # The members may have changed.
                    reason = self.on_circuit_request(remote.name, hello, connection)
                    if is_adopted := reason is None:
                        return
                else:
                    while remote.role == "worker" and self.is_worker_deferred(certificate):
                        self._record_refusal(source, DEFERRED_REASON)
                        await asyncio.sleep(DEFERRAL_POLL_INTERVAL_S)
                    reason = self._find_refusal_reason(remote, certificate, hello)
                if reason:
                    self._record_refusal(source, reason)
                    note = b""
                    if isinstance(hello, Hello) and remote.role == "member":
                        self.handle_note(hello.note)
                        note = self.create_note(remote.name)
                    await connection.send_message(HANDSHAKE, Refusal(reason, note))
                    return
                protocol, handler = self._services[remote.role, hello.protocol]
                await connection.send_message(
                    HANDSHAKE, Welcome(protocol.timeout_s, self._process_id)
                )
            link = self._inbound_links.get(key := _get_link_key(certificate, hello))
            if link is None:
                link = self._create_link(remote, protocol, handler, is_outbound=False)
                link.relay_name, link.is_standby = relay_name, hello.is_standby
                link.is_punched, link.bulk_stream_count = is_punched, hello.bulk_stream_count
                self._inbound_links[key] = link
                self._links[link] = []
            self._add_stream(link, hello.stream_index, connection, certificate)
            is_adopted = True
        except (ssl.SSLCertVerificationError, PermissionError, ProtocolError) as error:
            self._record_refusal(source, _describe_error(error))
            return
        except OSError as error:
            logger.debug("the handshake with %s failed: %r", source, error)
            return
        finally:
            if not is_adopted:
                plain_connection.close()
        if link.streams.keys() >= set(range(hello.bulk_stream_count + 1)) and not link.is_open:
            self.refusals.pop(source, None)
            self.refusals.pop(host, None)
            self._open_link(link, protocol.timeout_s, hello.process_id, hello.is_replacement)

    def _find_refusal_reason(
        self, remote: Identity, certificate: RemoteCertificate, hello: Any
    ) -> str | None:
        if self._is_revoked(remote, certificate):
            is_foreign = certificate.is_of_other_fork(self.revocations)
            return "it is for another fork of the run, so here " * is_foreign + REVOKED_REASON
        link = isinstance(hello, Hello) and self._inbound_links.get(
            _get_link_key(certificate, hello)
        )
        is_extensible = link and link.is_open and remote.role == "member"
        if not isinstance(hello, Hello) or hello.stream_index > (
            MAX_BULK_STREAM_COUNT if is_extensible else hello.bulk_stream_count
        ):
            return "the first message is not a valid Hello"
        own_fields: Mapping[str, str] = {"wire_version": str(WIRE_VERSION)}
        remote_fields = {"wire_version": str(hello.version)}
        if own_fields == remote_fields:
            if (remote.role, hello.protocol) not in self._services:
                return f"protocol {hello.protocol!r} is not served to a {remote.role}"
            own_fields = self._services[remote.role, hello.protocol][0].fields
            remote_fields = hello.fields
        if keys := find_differing_keys(own_fields, remote_fields):
            key = keys[0]
            return (
                f"{key} differs: {own_fields.get(key, 'unset')} on {self.credential.name}, "
                f"{remote_fields.get(key, 'unset')} on {remote.name}"
            )
        if reason := self._services[remote.role, hello.protocol][0].compare_sample(hello.sample):
            return f"between {self.credential.name} and {remote.name}, {reason}"
        if remote.role == "worker":
            count = sum(len(link.streams) for link in self._links if link.remote.role == "worker")
            if count >= WORKER_DESCRIPTOR_SHARE * (limit := sockets.get_descriptor_limit()):
                return f"{count} worker connections are the most for RLIMIT_NOFILE = {limit}"
        return None

    def _record_refusal(self, source: str, reason: str) -> None:
        if self.refusals.pop(source, None) != reason:
            logger.warning("refused a connection from %s: %s", source, reason)
        self.refusals[source] = reason
        if len(self.refusals) > MAX_REFUSALS:
            del self.refusals[next(iter(self.refusals))]

    def _open_link(
        self, link: SocketLink, timeout_s: float, process_id: bytes, is_replacement: bool
    ) -> None:
        link.process_id = process_id
        for other in self._list_parallel_links(link) if link.remote.role == "member" else ():
            is_same_process = other.is_open and other.process_id == process_id
            if link.is_standby:
                if is_same_process and other.is_punched and not other.is_standby:
                    link.successor = other
            elif other.is_standby:
                other.close()
            elif is_same_process and is_replacement:
                other.hand_over(link)
        link.open(timeout_s)

    def _activate_standby(self, closed_link: SocketLink) -> None:
        links = [link for link in self._list_parallel_links(closed_link) if link.is_open]
        if links and all(link.is_standby for link in links):
            links[0].activate()

    def _list_parallel_links(self, link: SocketLink) -> list[SocketLink]:
        return [k for k in self._links if k.remote == link.remote and k.protocol is link.protocol]

    def _forget_link(self, link: SocketLink) -> None:
        if link.remote.role == "member" and not link.is_standby:
            link.loop.call_soon(self._activate_standby, link)
        for task in self._links.pop(link):
            task.cancel()
        self._dials.pop(link, None)
        for key in [key for key, other in self._inbound_links.items() if other is link]:
            del self._inbound_links[key]
        sent_bytes, received_bytes = self._closed_byte_counts.get(link.remote.role, (0, 0))
        self._closed_byte_counts[link.remote.role] = (
            sent_bytes + link.sent_bytes,
            received_bytes + link.received_bytes,
        )


def start_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Start a task whose exception goes to the loop's exception handler at once."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda task: task.cancelled() or task.result())
    return task


def _get_link_key(certificate: RemoteCertificate, hello: Hello) -> tuple[bytes, bytes, int]:
    return certificate.der, hello.link_id, hello.bulk_stream_count


def _describe_error(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not accepted ({error.verify_message})"
    if isinstance(error, ssl.SSLError) and "ALERT" in (reason := error.reason or ""):
        return f"refused: the remote does not accept this certificate ({reason.lower()})"
    return str(error)
