"""What a guest and its inviter exchange: one JoinRequest, and then a Refusal or an Offer.

The files of an Offer follow in order, each as FilePieces of which the last is empty.
"""

import msgspec

from burstmesh.config.members import Member
from burstmesh.config.peer import StorageConfig
from burstmesh.config.run import Amendments
from burstmesh.net.frames import WireProtocol
from burstmesh.net.handshake import Refusal

PIECE_BYTES = 1 << 17


class JoinRequest(msgspec.Struct, tag=True):
    member: Member
    key_proof: bytes
    """A hash of the member's private key."""
    needs_run: bool
    """False for a founder that has joined, and lacks only the list of founders."""
    present_names: frozenset[str] = frozenset()
    """The files that an interrupted `join` has completed."""


class RunOffer(msgspec.Struct):
    run_text: str
    founding_amendments: Amendments
    """With their digests. A founder approves them."""
    relays: tuple[str, ...]
    storage: StorageConfig
    file_names: list[str]
    generation: int = 0
    """That of the guest's worker credentials, if its key is a member's and the log has one."""


class Offer(msgspec.Struct, tag=True):
    is_founder: bool
    founders_text: str | None
    """None until all invited founders have joined."""
    members: tuple[Member, ...]
    """The guest is among them."""
    membership_step: int
    admission: str
    """What must still happen before the guest trains."""
    run: RunOffer | None


class FilePiece(msgspec.Struct, tag=True):
    data: bytes


REQUEST_PROTOCOL = WireProtocol("join request", JoinRequest)
REPLY_PROTOCOL = WireProtocol("join reply", Refusal | Offer | FilePiece, max_message_bytes=1 << 24)
