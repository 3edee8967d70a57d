"""The commands of control entries. The log stores them, so a new field needs a default.

A lab's commands of different subjects commute. One of the same subject replaces the earlier ones.
"""

import secrets
import time
from typing import ClassVar, Literal, NamedTuple, Self, TypeAlias

import msgspec

from burstmesh.config.amendments import hash_amendments
from burstmesh.config.members import Member, hash_members
from burstmesh.config.run import Amendments
from burstmesh.pool.fault_records import FaultRecord

Position: TypeAlias = tuple[int, int]
"""The step and index of a slot."""
ApprovalSubject: TypeAlias = Literal["amendments", "members"]


class Fence(msgspec.Struct, frozen=True, tag=True):
    """Has no effect. Its random `request_id` makes the history differ from every other one."""


class _Decision(msgspec.Struct, frozen=True, tag=True, kw_only=True, omit_defaults=True):
    approver_id: str = ""
    """The submitting peer sets it to `get_approver_id` of its key."""
    replaced_ids: tuple[int, ...] = ()
    """The lab's earlier requests of this subject. One that is logged later has no effect."""


class ApproveAmendments(_Decision, frozen=True, kw_only=True):
    """Consent that `amendments` replaces the whole list, unless that has changed after `base`."""

    base: Position
    list_hash: bytes
    amendments: Amendments | None
    """The leader omits a list that an earlier entry has, or for which the record has no room."""
    is_default: bool = False
    """From `init`, `join` or `fork`. It replaces no other decision, and lapses at the next step."""
    subject: ClassVar[ApprovalSubject] = "amendments"

    @classmethod
    def from_list(cls, base: Position, amendments: Amendments, is_default: bool = False) -> Self:
        list_hash = hash_amendments(amendments)
        return cls(base=base, list_hash=list_hash, amendments=amendments, is_default=is_default)

    @property
    def digest(self) -> str:
        return format_digest(self.list_hash)


class ApproveMembers(_Decision, frozen=True, kw_only=True):
    """Consent that `members` replaces those that the record at `base` has named."""

    base: Position
    members: tuple[Member, ...]
    is_joined: bool = False
    """From `amend --approve`, so `amend --withdraw` takes it back."""
    guest_certificate: str = ""
    """That of the lab's token from which the new key is. A backup may lack its withdrawal."""
    subject: ClassVar[ApprovalSubject] = "members"

    @property
    def digest(self) -> str:
        return format_digest(hash_members(self.members))


class Withdraw(_Decision, frozen=True, kw_only=True):
    """Ends the lab's approval of `subject`. It is too late if `digest` commits after `base`."""

    subject: ApprovalSubject
    base: Position
    digest: str


class Redemption(msgspec.Struct, frozen=True, kw_only=True):
    member: Member
    proof_digest: str
    """Only the holder of the member's key can repeat the request."""


class Invitation(msgspec.Struct, frozen=True, kw_only=True):
    """It holds no secret."""

    guest_certificate: str
    expiry_time: float
    """In seconds since the epoch."""
    is_for_founder: bool = False
    redemption: Redemption | None = None

    @property
    def is_expired(self) -> bool:
        return time.time() > self.expiry_time

    def is_used_by(self, members: tuple[Member, ...]) -> bool:
        """Return whether the key that has used the token is that of one of `members`."""
        used = self.redemption
        return bool(used and any(m.has_certificate(used.member.certificate) for m in members))


class Invite(_Decision, frozen=True, kw_only=True):
    """Replaces the lab's token for `name`, and ends its approval of a new member `name`."""

    name: str
    invitation: Invitation | None

    @property
    def subject(self) -> str:
        return f"invitation {self.name}"


class Redeem(_Decision, frozen=True, kw_only=True):
    """Binds a token to a key. It also approves that key, unless the lab approves another change."""

    guest_certificate: str
    redemption: Redemption
    is_for_founder: bool

    @property
    def subject(self) -> str:
        return f"redemption {self.redemption.member.name}"


class Revocation(NamedTuple):
    generation: int
    """That of the credential."""
    expiry_time: float
    """When the credential has certainly expired, in seconds since the epoch."""


class Revoke(_Decision, frozen=True, kw_only=True):
    revocations: dict[str, Revocation]
    """By the digest of each worker credential."""

    @property
    def subject(self) -> str:
        return f"credential {min(self.revocations)} of {len(self.revocations)}"


class RevokeAll(_Decision, frozen=True, kw_only=True):
    """Only worker credentials of `generation` stay valid. A replaced generation never returns."""

    generation: int
    replaced_generations: tuple[int, ...] = ()
    is_default: bool = False
    """It has no effect if the lab has a generation."""
    subject = "generation"

    @classmethod
    def draw_generation(cls) -> Self:
        return cls(generation=1 + secrets.randbits(62))


class ExcludeHost(_Decision, frozen=True, kw_only=True):
    host_name: str
    records: tuple[FaultRecord, ...]

    @property
    def subject(self) -> str:
        return f"host {self.host_name}"


class ReadmitHost(_Decision, frozen=True, kw_only=True):
    host_name: str

    @property
    def subject(self) -> str:
        return f"host {self.host_name}"


class InheritExclusion(_Decision, frozen=True, kw_only=True):
    """Another lab's exclusion in a fork's parent. That lab may enter the fork without its log."""

    lab_name: str
    record: FaultRecord

    @property
    def subject(self) -> str:
        return f"lab {self.lab_name} {msgspec.json.encode(self.record, order='sorted').decode()}"


class Upgrade(msgspec.Struct, frozen=True, kw_only=True):
    """An operator's consent that a peer with `old_version` executes `program` after `step`."""

    step: int
    old_version: str
    new_version: str
    program: str


class StageUpgrade(_Decision, frozen=True, kw_only=True):
    upgrade: Upgrade | None
    """None withdraws the staged one."""
    is_reversion: bool = False
    """The operator knows that the mesh has decided on the lab's earlier one."""
    subject = "upgrade"


Approval: TypeAlias = ApproveAmendments | ApproveMembers
Decision: TypeAlias = (
    ApproveAmendments
    | ApproveMembers
    | Withdraw
    | Invite
    | Redeem
    | Revoke
    | RevokeAll
    | ExcludeHost
    | ReadmitHost
    | InheritExclusion
    | StageUpgrade
)
Command: TypeAlias = Fence | Decision

decode_command = msgspec.msgpack.Decoder(Command).decode


def format_digest(change_hash: bytes) -> str:
    """Return the name by which operators refer to a list of amendments or members."""
    return change_hash.hex()[:8] or "none"
