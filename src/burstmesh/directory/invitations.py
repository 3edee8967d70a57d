"""The invitations that a lab has issued."""

from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME, Member, load_members
from burstmesh.directory.decisions import read_decisions
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Invitation

FOUNDING_FILE_NAME = "founding"
"""Exists from `init --invite` until the founders are final."""


def load_invitations(peer_directory: Path) -> dict[str, Invitation]:
    """Return the latest invitation for each name."""
    return read_decisions(peer_directory).lab.invitations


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
