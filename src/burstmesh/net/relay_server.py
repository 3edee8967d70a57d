"""Forwards streams between members that accept no connections. It holds no key of those streams."""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import Callable
from typing import Any, NamedTuple

from burstmesh.errors import ProtocolError
from burstmesh.net import sockets
from burstmesh.net.connection import TlsConnection
from burstmesh.net.credential import create_tls_context, hash_certificate
from burstmesh.net.frames import WireProtocol
from burstmesh.net.handshake import HANDSHAKE, CircuitRequest, Refusal, Welcome
from burstmesh.net.relay_protocol import GuestList, MemberList, RegisteredNames
from burstmesh.net.transport import Transport, start_task
from burstmesh.runtime import Buffer, Link

BUFFER_BYTES = 1 << 18
"""The most that one direction of a circuit holds outside the kernel's socket buffers."""
YIELD_BYTES, YIELD_S = 1 << 15, 0.2
"""A circuit pauses after this much while the relay's own chunks wait. Heartbeats need less."""
MAX_CIRCUITS_PER_PAIR = 32
"""From one member to one other. A link has up to 17 streams, and overlaps with its replacement."""
CIRCUIT_DESCRIPTOR_SHARE = 1 / 4
"""The most of RLIMIT_NOFILE for circuits, each of which has two sockets."""
SILENCE_TIMEOUT_FACTOR = 3
"""Relative to the protocol's timeout, after which a stream's own ends close it."""


class _CircuitKey(NamedTuple):
    caller_name: str
    callee_name: str
    circuit_id: bytes


class _Circuit(NamedTuple):
    task: asyncio.Task[None]
    callee_socket: asyncio.Future[socket.socket]


def _get_circuit_limit() -> float:
    return CIRCUIT_DESCRIPTOR_SHARE * sockets.get_descriptor_limit() / 2


class RelayServer:
    """The LinkHandler of registrations. A circuit ends with either member's registration."""

    def __init__(
        self,
        transport: Transport,
        protocol: WireProtocol,
        on_member_list: Callable[[str, MemberList], None] = lambda sender, member_list: None,
    ) -> None:
        self.on_own_guest: Callable[[str, TlsConnection], bool] = lambda certificate, connection: (
            False
        )
        """Returns whether it has taken ownership of the connection."""
        self._transport = transport
        self._guests: dict[str | None, dict[bytes, str]] = {}
        """Each inviter's certificates, by their DER form. None stands for this process."""
        self.forwarded_bytes = 0
        self.has_own_backlog = False
        self._timeout_s = protocol.timeout_s
        self._on_member_list = on_member_list
        self._registrations: dict[str, Link] = {}
        self._circuits: dict[_CircuitKey, _Circuit] = {}
        transport.serve("member", protocol, self)
        transport.on_circuit_request = self._handle_circuit_request
        transport.on_guest = self._handle_guest

    def set_guests(self, inviter_name: str | None, certificates: tuple[str, ...]) -> None:
        if certificates == tuple(self._guests.get(inviter_name, {}).values()):
            return
        try:
            guests = self._guests | {
                inviter_name: {ssl.PEM_cert_to_DER_cert(pem): pem for pem in certificates}
            }
            trusted = [pem for pems in guests.values() for pem in pems.values()]
            credential = self._transport.credential
            context = create_tls_context(credential, trusted, server_side=True) if trusted else None
        except (ValueError, TypeError, OSError) as error:
            raise ProtocolError(f"cannot load the certificates of invitations: {error}") from None
        self._guests, self._transport.guest_context = guests, context

    def handle_open(self, link: Link) -> None:
        if previous := self._registrations.get(link.remote.name):
            previous.close()
            self.handle_close(previous)
        self._registrations[link.remote.name] = link
        self._broadcast_names()

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if isinstance(message, MemberList):
            self._on_member_list(link.remote.name, message)
        elif isinstance(message, GuestList):
            self.set_guests(link.remote.name, message.certificates)
        else:
            raise ProtocolError(f"a relay accepts no {type(message).__name__} on a registration")

    def handle_close(self, link: Link) -> None:
        if self._registrations.get(name := link.remote.name) is link:
            del self._registrations[name]
            self._guests.pop(name, None)
            for key, circuit in self._circuits.items():
                if name in (key.caller_name, key.callee_name):
                    circuit.task.cancel()
            self._broadcast_names()

    def _broadcast_names(self) -> None:
        message = RegisteredNames(frozenset(self._registrations))
        for link in self._registrations.values():
            link.send(message)

    def _handle_circuit_request(
        self, name: str, request: CircuitRequest, connection: TlsConnection
    ) -> str | None:
        """Take ownership of `connection`, or return the reason for refusing it."""
        if request.is_answer:
            circuit = self._circuits.get(_CircuitKey(request.remote_name, name, request.circuit_id))
            if circuit and not circuit.callee_socket.done():
                circuit.callee_socket.set_result(connection.socket)
            else:
                connection.socket.close()
            return None
        key = _CircuitKey(name, request.remote_name, request.circuit_id)
        if name not in self._registrations:
            return f"member {name!r} is not registered with this relay"
        if request.is_standby and 2 * len(self._circuits) >= _get_circuit_limit():
            return "half of the circuits are reserved for links in use"
        return self._open_circuit(key, connection)

    def _handle_guest(self, der: bytes, connection: TlsConnection) -> bool:
        for name, certificates in self._guests.items():
            if der in certificates:
                if name is None:
                    return self.on_own_guest(certificates[der], connection)
                key = _CircuitKey(f"guest {hash_certificate(der)}", name, os.urandom(16))
                return self._open_circuit(key, connection) is None
        return False

    def _open_circuit(self, key: _CircuitKey, connection: TlsConnection) -> str | None:
        if reason := self._find_refusal_reason(key):
            return reason
        callee_socket = asyncio.get_running_loop().create_future()
        task = start_task(self._run_circuit(key, connection, callee_socket))
        task.add_done_callback(lambda _: self._close_circuit(key, connection.socket))
        self._circuits[key] = _Circuit(task, callee_socket)
        answer = CircuitRequest(key.caller_name, key.circuit_id, is_answer=True)
        self._registrations[key.callee_name].send(answer)
        return None

    def _find_refusal_reason(self, key: _CircuitKey) -> str | None:
        if key.callee_name not in self._registrations:
            return f"member {key.callee_name!r} is not registered with this relay"
        if key in self._circuits:
            return f"circuit_id {key.circuit_id.hex()} is in use"
        if sum(other[:2] == key[:2] for other in self._circuits) >= MAX_CIRCUITS_PER_PAIR:
            return f"{MAX_CIRCUITS_PER_PAIR} circuits to {key.callee_name} are the most"
        if len(self._circuits) >= _get_circuit_limit():
            limit = sockets.get_descriptor_limit()
            return f"{len(self._circuits)} circuits are the most for RLIMIT_NOFILE = {limit}"
        return None

    async def _run_circuit(
        self, key: _CircuitKey, caller: TlsConnection, callee_socket: asyncio.Future[socket.socket]
    ) -> None:
        await asyncio.wait([callee_socket], timeout=self._timeout_s)
        if not callee_socket.done():
            reason = f"{key.callee_name} has not answered for {self._timeout_s:g} s"
            with contextlib.suppress(OSError):
                await caller.send_message(HANDSHAKE, Refusal(reason))
            return
        try:
            await caller.send_message(HANDSHAKE, Welcome(self._timeout_s))
            ends = caller.socket, callee_socket.result()
            async with asyncio.timeout(None) as silence, asyncio.TaskGroup() as directions:
                for source, destination in (ends, ends[::-1]):
                    directions.create_task(self._forward_bytes(source, destination, silence))
        except* OSError:
            pass  # Each member sees its stream close.

    async def _forward_bytes(
        self, source: socket.socket, destination: socket.socket, silence: asyncio.Timeout
    ) -> None:
        """Read only after the previous data is sent, so that a slow receiver slows its sender.

        Both directions postpone `silence`, since a guest sends nothing during its download.
        """
        loop, unpaused_bytes = asyncio.get_running_loop(), 0
        sockets.select_congestion_control(destination)
        self._transport.uplink.add_socket(destination, is_paced=True)
        while not silence.expired():
            silence.reschedule(loop.time() + SILENCE_TIMEOUT_FACTOR * self._timeout_s)
            max_bytes = YIELD_BYTES if self.has_own_backlog else BUFFER_BYTES
            if not (data := await loop.sock_recv(source, max_bytes)):
                raise ConnectionError("closed by the remote")
            await loop.sock_sendall(destination, data)
            self.forwarded_bytes += len(data)
            unpaused_bytes = (unpaused_bytes + len(data)) * self.has_own_backlog
            if unpaused_bytes >= YIELD_BYTES:
                unpaused_bytes = 0
                await asyncio.sleep(YIELD_S)

    def _close_circuit(self, key: _CircuitKey, caller_socket: socket.socket) -> None:
        caller_socket.close()
        if (callee_socket := self._circuits.pop(key).callee_socket).done():
            callee_socket.result().close()
