"""The messages on a registration: the link that a member keeps to a relay.

A circuit carries one stream between two registered members:

1. The caller connects to the relay, and sends a CircuitRequest under TLS.
2. The relay sends the matching request on the callee's registration.
3. The callee connects to the relay, and sends that request under TLS. It receives no reply.
4. The relay sends Welcome to the caller, and from then on copies bytes between the two sockets.

The two TLS sessions with the relay only prove membership, and end there. The caller then starts the
usual handshake with the callee. Nobody sends before that, so no session has read beyond its end.

A guest, the holder of an invitation, sends no request. It gets a circuit to its inviter.
"""

from typing import Annotated

import msgspec
from blake3 import blake3

from burstmesh.config.members import Member, compact_certificate
from burstmesh.net.frames import Index, WireProtocol
from burstmesh.net.handshake import CircuitRequest

RELAY_TIMEOUT_S = 20.0
MAX_GUEST_COUNT = 256


class RegisteredNames(msgspec.Struct, tag=True):
    """From the relay, whenever a registration opens or closes."""

    names: frozenset[str]


class MemberList(msgspec.Struct, frozen=True, tag=True):
    """To a relay that is no member: the members that the record of `membership_step` named."""

    membership_step: Index
    members: tuple[Member, ...]
    approved_key_names: frozenset[str] = frozenset()
    """Those of the next members, if the sender has approved a change."""


class GuestList(msgspec.Struct, tag=True):
    """To any relay: the certificates of the sender's invitations."""

    certificates: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_GUEST_COUNT)]


def get_key_name(member: Member) -> str:
    """Return a member's name at a standalone relay, which may admit several keys for one name."""
    return f"{member.name}/{blake3(compact_certificate(member.certificate).encode()).hexdigest(16)}"


def create_relay_protocol(fork_id: str, timeout_s: float = RELAY_TIMEOUT_S) -> WireProtocol:
    """Forks share their keys, so their registrations would replace each other at one relay.

    The protocol names no version of the mesh, so that notes about upgrades pass between any two.
    """
    message_type = RegisteredNames | MemberList | GuestList | CircuitRequest
    return WireProtocol("relay", message_type, fields={"fork_id": fork_id}, timeout_s=timeout_s)
