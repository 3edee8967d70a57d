"""The invitations that a lab has issued. They hold no secret."""

import time
from collections.abc import Iterable
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME, Member, load_members
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_optional_toml
from burstmesh.errors import InputError

INVITATIONS_FILE_NAME = "invitations.toml"
FOUNDING_FILE_NAME = "founding"
"""Exists from `init --invite` until the founders are final."""


class Redemption(Section, frozen=True, kw_only=True):
    member: Member
    proof_digest: str
    """Only the holder of the member's key can repeat the request."""


class Invitation(Section, frozen=True, kw_only=True):
    guest_certificate: str
    expiry_time: float
    """In seconds since the epoch."""
    is_for_founder: bool = False
    redemption: Redemption | None = None

    @property
    def is_expired(self) -> bool:
        return time.time() > self.expiry_time

    def is_used_by(self, members: Iterable[Member]) -> bool:
        """Return whether the key that has used the token is that of one of `members`."""
        used = self.redemption
        return bool(used and any(m.has_certificate(used.member.certificate) for m in members))

    def check_redemption(self, redemption: Redemption) -> None:
        """Accept the first redemption before the expiry, and any repetition of that one."""
        if not (first := self.redemption):
            if self.is_expired:
                raise InputError("the token has expired; ask for a new one")
        elif first.proof_digest != redemption.proof_digest:
            raise InputError(
                "the token has been used with another key; if that was not this lab, tell the "
                "inviter, and otherwise repeat `join` with the same --dir"
            )
        elif first != redemption:
            option = f"--address {first.member.address}" if first.member.address else "no --address"
            raise InputError(f"the token has been used with {option}, which a repetition must keep")


class _InvitationFile(Section, frozen=True, kw_only=True):
    invitations: dict[str, Invitation]


def load_invitations(peer_directory: Path) -> dict[str, Invitation]:
    """Return the latest invitation for each name."""
    try:
        stored = load_optional_toml(peer_directory / INVITATIONS_FILE_NAME, _InvitationFile)
    except InputError as error:
        raise InputError(f"{error}; delete the file, and repeat each open `invite`") from None
    return stored.invitations if stored else {}


def format_invitations(invitations: dict[str, Invitation]) -> bytes:
    return format_toml(_InvitationFile(invitations=invitations)).encode()


def accepts_founders(peer_directory: Path) -> bool:
    """Return whether `init --invite` wrote the directory, and its founders are not final.

    `init` decides this, so no backup of an inviter's directory is a run of one member.
    """
    if not (peer_directory / FOUNDING_FILE_NAME).exists():
        return False
    if len(load_members(peer_directory / MEMBERS_FILE_NAME)) == 1:
        return True
    if len(load_members(founders_path := peer_directory / FOUNDERS_FILE_NAME)) == 1:
        raise InputError(
            f"{founders_path} is from before the other founders joined; copy it from a member"
        )
    return False


def list_joined_founders(peer_directory: Path) -> list[Member]:
    """Return this lab, and those that have joined while it `accepts_founders`."""
    invitations = load_invitations(peer_directory).values()
    joined = [item.redemption.member for item in invitations if item.redemption]
    return [*load_members(peer_directory / MEMBERS_FILE_NAME), *joined]
