"""Replaces a peer's process with another installation of burstmesh, when the other labs do."""

import asyncio
import logging
import subprocess
from collections.abc import Callable, Sequence
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory.approval_files import (
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
)
from burstmesh.directory.upgrades import list_applied_upgrades, withdraw_upgrade
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.node import MeshNode
from burstmesh.version import get_version

VERSION_TIMEOUT_S = 60.0
ANNOUNCEMENT_S = 1.0
"""How long a peer goes on before it upgrades, so that its heartbeats show the step to all."""

logger = logging.getLogger(__name__)


class WithdrawnUpgradeError(InputError):
    """The running version came from an approval that a restored backup has brought back."""


class _Report(NamedTuple):
    """The upgrades that a member has applied, as of its decision with `sequence`."""

    approver_id: str
    sequence: int
    digests: list[str]


class UpgradeNotes:
    """Exchanges upgrade approvals in handshakes, which work between any two versions."""

    def __init__(self, node: MeshNode, run_id: str, applied: Sequence[UpgradeApproval]) -> None:
        """`run_id` tells a run from its forks, whose members have the same keys."""
        self._reports: dict[str, _Report] = {}
        self._own_digests = [approval.digest for approval in applied]
        self._node = node
        self._run_id = run_id

    @property
    def applied_digests(self) -> set[str]:
        """The upgrades that members of another version have reported, and not decided on since.

        A member that goes back sends no further note, but its withdrawal reaches the ledger.
        """
        sequences = self._node.ledger.sequences.upgrades
        reports = (r for key, r in self._reports.items() if sequences.get(key, 0) <= r.sequence)
        return {digest for report in reports for digest in report.digests}

    def create_note(self, remote_name: str) -> bytes:
        """Return the approvals of this lab and of the remote one, without their programs."""
        node, names = self._node, (self._node.settings.name, remote_name)
        keys = [get_approver_id(m) for m in node.membership.members if m.name in names]
        upgrades = node.ledger.approvals.upgrades
        selected = {key: replace(upgrades[key], program="") for key in keys if key in upgrades}
        note = (self._run_id, selected, self._create_report())
        return msgspec.json.encode(note) if selected else b""

    def handle_note(self, note: bytes) -> None:
        try:
            run_id, upgrades, report = msgspec.json.decode(
                note, type=tuple[str, dict[str, UpgradeApproval], _Report | None]
            )
        except msgspec.DecodeError:
            return
        if run_id == self._run_id:
            if report:
                self._reports[report.approver_id] = report
            self._node.ledger.add_approvals(ApprovalSet(upgrades=upgrades))

    def _create_report(self) -> _Report | None:
        """Omit an upgrade that this lab has withdrawn since the start, and all later ones."""
        node = self._node
        keys = (get_approver_id(m) for m in node.membership.members if m.name == node.settings.name)
        if not (latest := node.ledger.approvals.upgrades.get(own_id := next(keys, ""))):
            return None
        withdrawn_digest = latest.digest if latest.is_withdrawn else None
        digests = takewhile(lambda digest: digest != withdrawn_digest, self._own_digests)
        return _Report(own_id, latest.sequence, list(digests))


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
    if approval := select_applied_upgrade(list_applied_upgrades(peer_directory), get_version()):
        _check_program(approval)
        return approval.program
    return None


def select_applied_upgrade(
    upgrades: Sequence[UpgradeApproval], version: str
) -> UpgradeApproval | None:
    if all(a.old_version != version for a in upgrades) or upgrades[-1].new_version == version:
        return None
    return upgrades[-1]


async def apply_due_upgrade(
    peer_directory: Path,
    node: MeshNode,
    notes: UpgradeNotes,
    warn_once: Callable[[str, Exception], None],
) -> str | None:
    """Return the program to execute, once a majority has approved this lab's upgrade.

    Raise WithdrawnUpgradeError if the members hold this lab's withdrawal of the running version.
    """
    try:
        if not (approval := read_upgrade_approval_file(peer_directory)):
            return None
        own_id = get_approver_id(load_own_member(peer_directory))
        latest = node.ledger.approvals.upgrades.get(own_id)
        if not latest or latest.sequence < approval.sequence:
            return None
        if latest.is_withdrawn and latest.sequence > approval.sequence:  # The file is a backup's.
            _follow_withdrawal(peer_directory, latest)
        if not is_upgrade_due(approval, latest, get_version(), node, notes):
            return None
        await asyncio.gather(
            asyncio.to_thread(_check_program, approval), asyncio.sleep(ANNOUNCEMENT_S)
        )
        is_approved = is_upgrade_approved(approval, node, notes)
        if not is_approved or approval != read_upgrade_approval_file(peer_directory):
            return None
        save_approval(peer_directory, replace(approval, is_applied=True))
    except WithdrawnUpgradeError:
        raise
    except InputError as error:
        warn_once("upgrade", error)
        return None
    logger.info("upgrading to version %s in %s", approval.new_version, approval.program)
    return approval.program


def _follow_withdrawal(peer_directory: Path, latest: UpgradeApproval) -> None:
    digests = [approval.digest for approval in list_applied_upgrades(peer_directory)]
    if latest.digest in digests:
        withdraw_upgrade(peer_directory, latest.old_version)
        if latest.old_version != get_version():
            message = f"this lab has withdrawn upgrade {latest.digest} since its backup"
            logger.warning("going back to version %s: %s", latest.old_version, message)
            raise WithdrawnUpgradeError(f"{message}; start version {latest.old_version}")


def is_upgrade_due(
    approval: UpgradeApproval,
    latest: UpgradeApproval,
    version: str,
    node: MeshNode,
    notes: UpgradeNotes,
) -> bool:
    """`approval` is that of this lab's file, and `latest` is this lab's in the ledger."""
    is_superseded = latest.is_withdrawn or latest.digest != approval.digest
    if is_superseded or not approval.is_outstanding(version):
        return False
    # A stored ledger may lack withdrawals. The members may refuse this version by now.
    return _is_reported(approval, node, notes) or (
        node.ledger.is_current
        and node.catch_up.known_step >= approval.step
        and _has_majority(approval, node)
    )


def is_upgrade_approved(approval: UpgradeApproval, node: MeshNode, notes: UpgradeNotes) -> bool:
    return _is_reported(approval, node, notes) or _has_majority(approval, node)


def _is_reported(approval: UpgradeApproval, node: MeshNode, notes: UpgradeNotes) -> bool:
    return approval.digest in notes.applied_digests and not _is_reverted(approval, node)


def _has_majority(approval: UpgradeApproval, node: MeshNode) -> bool:
    """A member that has applied the upgrade has seen one, even if approvals were replaced since."""
    equal = [other for other in _list_decisions(approval, node) if not other.is_withdrawn]
    return len(equal) >= get_majority(len(node.membership.members)) or (
        any(other.is_applied for other in equal) and not _is_reverted(approval, node)
    )


def _is_reverted(approval: UpgradeApproval, node: MeshNode) -> bool:
    """Return whether so many members have gone back from this upgrade that no majority remains."""
    member_count = len(node.membership.members)
    reverted_count = sum(a.is_applied and a.is_withdrawn for a in _list_decisions(approval, node))
    return member_count - reverted_count < get_majority(member_count)


def _list_decisions(approval: UpgradeApproval, node: MeshNode) -> list[UpgradeApproval]:
    """Return the members' latest approvals and withdrawals that name the upgrade of `approval`."""
    upgrades = node.ledger.approvals.upgrades
    known = (upgrades.get(get_approver_id(member)) for member in node.membership.members)
    return [other for other in known if other and other.digest == approval.digest]


def _check_program(approval: UpgradeApproval) -> None:
    if (version := get_program_version(approval.program)) != approval.new_version:
        raise InputError(
            f"{approval.program} has version {version}, not the approved {approval.new_version}; "
            "run `burstmesh upgrade` again, or with --withdraw"
        )
