"""The token of `burstmesh invite`, and the connection that its holder, a guest, makes with it.

The token's secret is an Ed25519 key. Its signatures are deterministic, so the guest can rebuild the
certificate that the inviter and the relays have pinned, and neither of those stores a secret.
"""

import asyncio
import base64
import hashlib
import socket
import ssl
import time
from typing import Annotated

import msgspec

from burstmesh.config.members import parse_address
from burstmesh.errors import InputError, ProtocolError, UnavailableError
from burstmesh.net.connection import TlsConnection
from burstmesh.net.credential import create_tls_context, hash_certificate
from burstmesh.net.handshake import HANDSHAKE, Welcome
from burstmesh.net.identity import create_guest_credential
from burstmesh.net.proxy import get_proxy_url, open_proxy_connection
from burstmesh.net.sockets import NEXT_ADDRESS_DELAY_S, open_connection

TOKEN_PREFIX = "bm1-"
CHECKSUM_BYTES = 4
CONNECT_TIMEOUT_S = 15.0
RETRY_DELAY_S = 1.0
MAX_REFUSAL_COUNT = 4
"""The inviter's peer needs a moment to read a new invitation."""


class Token(msgspec.Struct, frozen=True, array_like=True):
    secret: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    name: str
    inviter_digest: str
    addresses: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    """That of the inviter, and those of its relays."""


class _UnknownInvitationError(OSError):
    pass


def format_invitation_token(token: Token) -> str:
    content = msgspec.msgpack.encode(token)
    checksum = hashlib.sha256(content).digest()[:CHECKSUM_BYTES]
    return TOKEN_PREFIX + base64.urlsafe_b64encode(content + checksum).decode().rstrip("=")


def parse_invitation_token(text: str) -> Token:
    text = "".join(text.split())  # A mail program may have wrapped it.
    try:
        content = base64.urlsafe_b64decode(text.removeprefix(TOKEN_PREFIX) + "==")
        token = msgspec.msgpack.decode(content[:-CHECKSUM_BYTES], type=Token)
    except (ValueError, msgspec.DecodeError):
        token = None
    if not token or format_invitation_token(token) != text:
        raise InputError("the token is incomplete or altered; copy all that `invite` has printed")
    for address in token.addresses:
        parse_address(address)
    return token


async def connect_to_inviter(token: Token, timeout_s: float) -> TlsConnection:
    """Try all of the token's addresses until `timeout_s`, and then raise UnavailableError."""
    deadline, refusal_count = time.monotonic() + timeout_s, 0
    while True:
        attempts = {
            address: asyncio.create_task(_dial_address(token, address, i * NEXT_ADDRESS_DELAY_S))
            for i, address in enumerate(token.addresses)
        }
        try:
            for attempt in asyncio.as_completed(attempts.values()):
                try:
                    return await attempt
                except _UnknownInvitationError:
                    refusal_count += 1
                except (OSError, ProtocolError):
                    pass
        finally:
            for task in attempts.values():
                task.cancel()
            errors = await asyncio.gather(*attempts.values(), return_exceptions=True)
        if refusal_count >= MAX_REFUSAL_COUNT:
            raise InputError("the inviter has withdrawn or replaced this token; ask for a new one")
        if time.monotonic() > deadline:
            # A relay is not authenticated, so its text must not reach a terminal unescaped.
            causes = "".join(
                f"\n  {address}: {ascii(str(error) or 'timed out')[1:-1]}"
                for address, error in zip(attempts, errors, strict=True)
            )
            raise UnavailableError(
                "cannot reach the inviter: its peer must be running and must still have this "
                f"invitation, and a lab behind an HTTP proxy must set BURSTMESH_PROXY{causes}"
            )
        await asyncio.sleep(RETRY_DELAY_S)


async def open_guest_socket(address: str) -> socket.socket:
    url = get_proxy_url()
    return await (open_proxy_connection(url, address) if url else open_connection(address, None))


async def perform_guest_handshake(secret: bytes, opened: socket.socket) -> TlsConnection:
    credential = create_guest_credential(secret)
    context = create_tls_context(credential, [credential.certificate], server_side=False)
    context.verify_mode = ssl.CERT_NONE  # A token has only the digest of the certificate.
    connection = TlsConnection(opened)
    await connection.perform_handshake(context, "guest")
    return connection


async def _dial_address(token: Token, address: str, delay_s: float) -> TlsConnection:
    await asyncio.sleep(delay_s)
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        opened = await open_guest_socket(address)
        try:
            # Any other host is taken for a relay, which forwards a second handshake to the inviter.
            if connection := await _greet_host(token, opened) or await _greet_host(token, opened):
                return connection
            raise ProtocolError("its certificate is not that of the inviter")
        except BaseException:
            opened.close()
            raise


async def _greet_host(token: Token, opened: socket.socket) -> TlsConnection | None:
    """Return the connection if the host that has admitted this guest is the inviter."""
    connection = await perform_guest_handshake(token.secret, opened)
    is_inviter = hash_certificate(connection.get_remote_der()) == token.inviter_digest
    try:
        reply = await connection.receive_message(HANDSHAKE)
    except ssl.SSLError:
        error_type = _UnknownInvitationError if is_inviter else ConnectionError
        raise error_type("it knows no such invitation") from None
    if not isinstance(reply, Welcome):
        raise ProtocolError(f"refused: {getattr(reply, 'reason', reply)}")
    return connection if is_inviter else None
