"""Tells a standalone relay the founders, if its directory names only the inviter.

The relay admits no other member yet, so any founder sends the list as a guest with a public secret.
Only the inviter's signature makes the relay accept it.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.config.members import (
    Member,
    compact_certificate,
    load_founders_signature,
    load_members,
)
from burstmesh.errors import ProtocolError
from burstmesh.net.connection import TlsConnection
from burstmesh.net.credential import Credential
from burstmesh.net.frames import WireProtocol
from burstmesh.net.identity import create_guest_credential, is_signature_valid, sign_bytes
from burstmesh.net.invitation import CONNECT_TIMEOUT_S, open_guest_socket, perform_guest_handshake
from burstmesh.net.relay_server import RelayServer
from burstmesh.net.transport import start_task

PUBLIC_SECRET = bytes(32)
MAX_SESSION_COUNT = 16


class SignedFounders(msgspec.Struct, tag=True):
    members: tuple[Member, ...]
    signature: bytes


FOUNDERS_PROTOCOL = WireProtocol("founders", SignedFounders, max_message_bytes=1 << 20)


def sign_founders(inviter: Credential, founders: Iterable[Member]) -> bytes:
    return sign_bytes(inviter, _encode_founders(founders))


def load_signed_founders(founders_path: Path) -> SignedFounders | None:
    signature = load_founders_signature(founders_path)
    return SignedFounders(load_members(founders_path), signature) if signature else None


async def send_founders(address: str, founders: SignedFounders) -> None:
    """A relay that has more members than the inviter refuses this, which is no error."""
    with contextlib.suppress(OSError, ProtocolError):
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            with await open_guest_socket(address) as opened:
                connection = await perform_guest_handshake(PUBLIC_SECRET, opened)
                await connection.send_message(FOUNDERS_PROTOCOL, founders)
                await connection.receive_message(FOUNDERS_PROTOCOL)  # Ends when the relay closes.


def serve_founders(
    server: RelayServer, inviter: Member, on_founders: Callable[[tuple[Member, ...]], None]
) -> None:
    """Pass on the lists that `inviter` has signed, until `server.set_guests(None, ())`."""
    sessions: set[asyncio.Task[None]] = set()

    async def receive_founders(connection: TlsConnection) -> None:
        with connection.socket:
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    founders = await connection.receive_message(FOUNDERS_PROTOCOL)
            except (OSError, ProtocolError):
                return
        content = _encode_founders(founders.members)
        if is_signature_valid(inviter.certificate, founders.signature, content):
            on_founders(tuple(replace(member, address=None) for member in founders.members))

    def start_session(certificate: str, connection: TlsConnection) -> bool:
        if len(sessions) >= MAX_SESSION_COUNT:
            return False
        sessions.add(task := start_task(receive_founders(connection)))
        task.add_done_callback(sessions.discard)
        return True

    server.on_own_guest = start_session
    server.set_guests(None, (create_guest_credential(PUBLIC_SECRET).certificate,))


def _encode_founders(founders: Iterable[Member]) -> bytes:
    keys = sorted((member.name, compact_certificate(member.certificate)) for member in founders)
    return msgspec.msgpack.encode(["burstmesh founders", keys])
