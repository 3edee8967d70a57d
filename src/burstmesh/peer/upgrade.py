"""Replaces a peer's process with another installation of burstmesh, when the other labs do."""

import asyncio
import logging
import subprocess
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.approvals import UpgradeApproval, get_approver_id
from burstmesh.config.members import Member
from burstmesh.directory.approval_files import (
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
)
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.node import MeshNode
from burstmesh.version import get_version

VERSION_TIMEOUT_S = 60.0
ANNOUNCEMENT_S = 1.0
"""How long a peer goes on before it upgrades, so that its heartbeats show the step to all."""

logger = logging.getLogger(__name__)


def get_program_version(program: str) -> str:
    try:
        result = subprocess.run(
            [program, "--version"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=VERSION_TIMEOUT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InputError(f"cannot run {program}: {error}") from None
    name, _, version = result.stdout.strip().partition(" ")
    if result.returncode or name != "burstmesh" or not version:
        output = (result.stdout + result.stderr).strip()[-200:]
        raise InputError(f"`{program} --version` does not print a burstmesh version: {output!r}")
    return version


def find_applied_upgrade(peer_directory: Path) -> str | None:
    """Return the program that has taken over this directory from the running version, if any."""
    approval = read_upgrade_approval_file(peer_directory)
    if not (approval and approval.is_applied and approval.is_outstanding(get_version())):
        return None
    _check_program(approval)
    return approval.program


async def apply_due_upgrade(
    peer_directory: Path, node: MeshNode, warn_once: Callable[[str, Exception], None]
) -> str | None:
    """Return the program to execute, once a majority has approved this lab's upgrade."""
    try:
        approval = read_upgrade_approval_file(peer_directory)
        if not (approval and _is_due(approval, load_own_member(peer_directory), node)):
            return None
        await asyncio.gather(
            asyncio.to_thread(_check_program, approval), asyncio.sleep(ANNOUNCEMENT_S)
        )
        if approval != read_upgrade_approval_file(peer_directory):
            return None
        save_approval(peer_directory, replace(approval, is_applied=True))
    except InputError as error:
        warn_once("upgrade", error)
        return None
    logger.info("upgrading to version %s in %s", approval.new_version, approval.program)
    return approval.program


def _is_due(approval: UpgradeApproval, own_member: Member, node: MeshNode) -> bool:
    """Unreachable approvers count too, since those that have upgraded may refuse this version."""
    members, upgrades = node.membership.members, node.ledger.approvals.upgrades
    others = (upgrades.get(get_approver_id(member)) for member in members)
    count = sum(bool(a and not a.is_withdrawn and a.digest == approval.digest) for a in others)
    return (
        approval.is_outstanding(get_version())
        and upgrades.get(get_approver_id(own_member)) == approval  # Or a restore revived it.
        and node.catch_up.known_step >= approval.step
        and count >= get_majority(len(members))
    )


def _check_program(approval: UpgradeApproval) -> None:
    if (version := get_program_version(approval.program)) != approval.new_version:
        raise InputError(
            f"{approval.program} has version {version}, not the approved {approval.new_version}; "
            "run `burstmesh upgrade` again, or with --withdraw"
        )
