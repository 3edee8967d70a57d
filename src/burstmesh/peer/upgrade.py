"""Replaces a peer's process with another installation of burstmesh, when the other labs do.

A peer executes an upgrade that its own file approves, after the step, while a majority of the
members supports it. A member supports it if its latest decision approves it, unless it is linked
with a version that will not execute that, or last announced that it cannot. Once a member has
applied it or is linked with the new version, so does one that runs that version or has upgraded
further. Nothing else counts: an upgrade that a majority supported earlier is not executed after
that majority has ended.
"""

import asyncio
import logging
import subprocess
from collections.abc import Callable, Sequence
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.config.members import Member
from burstmesh.directory.approval_files import (
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
)
from burstmesh.directory.upgrades import (
    UPGRADE_LOCK_FILE_NAME,
    get_decided_version,
    is_version_reverted,
    list_applied_upgrades,
    reconcile_restored_files,
    select_applied_upgrade,
    select_remaining_upgrades,
)
from burstmesh.durable_files import lock_file
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.messages import UpgradeReadiness
from burstmesh.mesh.node import MeshNode
from burstmesh.version import get_version

VERSION_TIMEOUT_S = 60.0
ANNOUNCEMENT_S = 1.0
"""How long a peer goes on before it upgrades, so that its heartbeats show the step to all."""
MAX_NOTE_DECISION_BYTES = 1 << 15
"""Half of a handshake message, which holds about 130 decisions."""

logger = logging.getLogger(__name__)


class WithdrawnUpgradeError(InputError):
    """The running version came from an approval that a restored backup has brought back."""


class _Report(NamedTuple):
    """A member's state, as of its decision with `sequence`."""

    approver_id: str
    sequence: int
    version: str
    digests: list[str]
    """The upgrades that it has applied, and not withdrawn."""
    membership_step: int
    member_ids: list[str]


class UpgradeNotes:
    """Exchanges upgrade approvals in handshakes, which work between any two versions."""

    def __init__(
        self, node: MeshNode, run_id: str, version: str, applied: Sequence[UpgradeApproval]
    ) -> None:
        """`run_id` tells a run from its forks, whose members have the same keys."""
        self._reports: dict[str, _Report] = {}
        self._version = version
        self._applied = applied
        self._node = node
        self._run_id = run_id

    @property
    def applied_digests(self) -> set[str]:
        return {digest for report in self.list_reports() for digest in report.digests}

    def list_reports(self) -> list[_Report]:
        """Return the current reports, and discard the others.

        Only a refused link carries one, so a member that goes back never corrects its own.
        """
        node = self._node
        sequences = node.ledger.sequences.upgrades
        linked = (m for m in node.membership.members if m.name in node.neighbors.reachable)
        linked_ids = set(map(get_approver_id, linked))
        self._reports = {
            key: report
            for key, report in self._reports.items()
            if key not in linked_ids and sequences.get(key, 0) <= report.sequence
        }
        return list(self._reports.values())

    def create_note(self, remote_name: str) -> bytes:
        """Return every lab's decision without its program, so that one note shows the tally."""
        if not (upgrades := self._node.ledger.approvals.upgrades):
            return b""
        names = (self._node.settings.name, remote_name)
        first_ids = [get_approver_id(m) for m in self._node.membership.members if m.name in names]
        keys = sorted(upgrades, key=lambda key: (key not in first_ids, -upgrades[key].sequence))
        pairs = [(key, replace(upgrades[key], program="")) for key in keys]
        sizes = accumulate(len(msgspec.json.encode(pair)) for pair in pairs)
        selected = dict(pairs[: sum(size <= MAX_NOTE_DECISION_BYTES for size in sizes)])
        return msgspec.json.encode((self._run_id, selected, self._create_report()))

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
        """If this lab has gone back since the start, describe the peer after its restart."""
        node = self._node
        member_ids = {member.name: get_approver_id(member) for member in node.membership.members}
        if not (own_id := member_ids.get(node.settings.name)):
            return None
        sequence, version, applied = 0, self._version, self._applied
        if latest := node.ledger.approvals.upgrades.get(own_id):
            sequence, applied = latest.sequence, select_remaining_upgrades(applied, latest)
            if is_version_reverted(self._applied, latest, version):
                version = latest.old_version
        digests = [approval.digest for approval in applied]
        step = node.membership.step
        return _Report(own_id, sequence, version, digests, step, list(member_ids.values()))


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


def check_upgrade_readiness(
    peer_directory: Path, warn_once: Callable[[str, Exception], None]
) -> UpgradeReadiness | None:
    """Return whether this peer can execute its lab's open approval, or None if there is none."""
    approval, version = None, get_version()
    try:
        approval = read_upgrade_approval_file(peer_directory)
        if not (approval and approval.is_open):
            return None
        if approval.is_outstanding(version):
            _check_program(approval)
        return UpgradeReadiness(approval.sequence, not _is_stale(approval, version))
    except InputError as error:
        warn_once("upgrade", error)
        return UpgradeReadiness(approval.sequence, False) if approval else None


async def apply_due_upgrade(
    peer_directory: Path,
    node: MeshNode,
    notes: UpgradeNotes,
    warn_once: Callable[[str, Exception], None],
) -> str | None:
    """Return the program to execute, once a majority has approved this lab's upgrade.

    Raise WithdrawnUpgradeError if the members hold this lab's withdrawal of the running version.
    """
    lock_path = peer_directory / UPGRADE_LOCK_FILE_NAME
    try:
        if not (upgrades := node.ledger.approvals.upgrades):
            return None
        if not (latest := upgrades.get(get_approver_id(load_own_member(peer_directory)))):
            return None
        approval = read_upgrade_approval_file(peer_directory)
        if not approval or approval.sequence < latest.sequence:
            with lock_file(lock_path, is_blocking=False):  # The next poll tries again.
                _follow_latest_decision(peer_directory, latest)
            approval = read_upgrade_approval_file(peer_directory)
        if not approval or latest.sequence < approval.sequence:
            return None
        if problem := _describe_stale_approvals(approval, node, notes):
            warn_once("stale upgrade approvals", InputError(problem))
        if not is_upgrade_due(approval, latest, get_version(), node, notes):
            return None
        await asyncio.gather(
            asyncio.to_thread(_check_program, approval), asyncio.sleep(ANNOUNCEMENT_S)
        )
        with lock_file(lock_path, is_blocking=False):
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


def _follow_latest_decision(peer_directory: Path, latest: UpgradeApproval) -> None:
    is_reverted = is_version_reverted(list_applied_upgrades(peer_directory), latest, get_version())
    if not (withdrawn := reconcile_restored_files(peer_directory, latest)):
        return
    if not (latest.is_withdrawn or latest.is_applied):
        logger.warning(
            "withdrew the approval of upgrade %s, whose program the restored directory does not "
            "name; run `burstmesh upgrade` again",
            latest.digest,
        )
    if is_reverted:
        message = f"this lab has withdrawn upgrade {withdrawn.digest} since its backup"
        logger.warning("going back to version %s: %s", withdrawn.old_version, message)
        raise WithdrawnUpgradeError(f"{message}; start version {get_decided_version(latest)}")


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
    is_informed = approval.digest in notes.applied_digests or (
        node.ledger.is_current and node.catch_up.known_step >= approval.step
    )
    return is_informed and _has_majority(approval, node, notes)


def is_upgrade_approved(approval: UpgradeApproval, node: MeshNode, notes: UpgradeNotes) -> bool:
    """Count again after ANNOUNCEMENT_S, in which a withdrawal may have arrived."""
    return _has_majority(approval, node, notes)


def _has_majority(approval: UpgradeApproval, node: MeshNode, notes: UpgradeNotes) -> bool:
    decisions = node.ledger.approvals.upgrades
    equal = {k: a for k, a in decisions.items() if a.digest == approval.digest}
    supporter_ids = {key for key, other in equal.items() if not other.is_withdrawn}
    member_ids = [get_approver_id(member) for member in node.membership.members]
    is_applied = any(equal[key].is_applied for key in supporter_ids)
    linked_versions = _get_linked_versions(node)
    supporter_ids -= {k for k in equal if _is_stale(equal[k], linked_versions.get(k, ""))}
    announcements = {
        get_approver_id(member): readiness
        for member in node.membership.members
        if (readiness := node.upgrade_readiness.get(member.name))
    }
    unready_ids = _list_unready_ids(node, notes)
    is_following = is_applied or approval.digest in notes.applied_digests
    for key in [key for key in supporter_ids if key in announcements and equal[key].is_open]:
        readiness, sequence = announcements[key], equal[key].sequence
        # A member that has upgraded may have received the check's result, which this peer lacks.
        is_result_missed = is_following and (readiness.is_pending or readiness.sequence < sequence)
        is_unready = (readiness.is_pending or key in unready_ids) and not is_result_missed
        if is_unready or readiness.sequence > sequence:
            supporter_ids.remove(key)
    has_latest_members = node.members.has_latest_members
    is_running = approval.new_version in linked_versions.values()
    if is_following or is_running:
        reports = notes.list_reports()
        versions = {key: get_decided_version(decision) for key, decision in decisions.items()}
        versions |= {report.approver_id: report.version for report in reports} | linked_versions
        supporter_ids |= {k for k, version in versions.items() if version == approval.new_version}
        supporter_ids |= {r.approver_id for r in reports if approval.digest in r.digests}
        # A refused peer misses the changes of the members.
        newer = [report for report in reports if report.membership_step > node.membership.step]
        if newer:
            member_ids = max(newer, key=lambda report: report.membership_step).member_ids
            has_latest_members = True
    supporter_count = len(supporter_ids.intersection(member_ids))
    return has_latest_members and supporter_count >= get_majority(len(member_ids))


def _list_unready_ids(node: MeshNode, notes: UpgradeNotes) -> set[str]:
    """Return the members whose peers last announced that they cannot execute their approvals.

    That holds for an open decision with a later sequence too: it may have come through another
    member, and a restored peer announces an earlier one.
    Omit a member whose refused handshake shows that it has started the new version since.
    """
    unready_ids = set()
    for member in node.membership.members:
        decision = node.ledger.approvals.upgrades.get(key := get_approver_id(member))
        readiness = node.upgrade_readiness.get(member.name)
        if not (decision and decision.is_open and readiness) or readiness.is_pending:
            continue
        if not readiness.is_executable and readiness.sequence <= decision.sequence:
            versions = {report.approver_id: report.version for report in notes.list_reports()}
            if versions.get(key) != decision.new_version:
                unready_ids.add(key)
    return unready_ids


def _is_stale(decision: UpgradeApproval, version: str) -> bool:
    """Return whether a peer that runs `version`, if that is known, never executes `decision`."""
    return decision.is_open and version not in ("", decision.old_version, decision.new_version)


def list_uncounted_approvers(node: MeshNode, notes: UpgradeNotes) -> list[Member]:
    """Return the members whose peers will not execute their open approvals."""
    decisions, versions = node.ledger.approvals.upgrades, _get_linked_versions(node)
    members, unready_ids = [], _list_unready_ids(node, notes)
    for member in node.membership.members:
        key = get_approver_id(member)
        version = get_version() if member.name == node.settings.name else versions.get(key, "")
        if key in unready_ids or (key in decisions and _is_stale(decisions[key], version)):
            members.append(member)
    return members


def _describe_stale_approvals(
    approval: UpgradeApproval, node: MeshNode, notes: UpgradeNotes
) -> str | None:
    """Name the labs whose peers will not execute their approvals of this lab's upgrade."""
    names = [
        member.name
        for member in list_uncounted_approvers(node, notes)
        if node.ledger.approvals.upgrades[get_approver_id(member)].digest == approval.digest
    ]
    if not names:
        return None
    return (
        f"the approvals of upgrade {approval.digest} by {', '.join(names)} do not count: those "
        "labs must run `burstmesh upgrade` again with their peers' present version, or withdraw"
    )


def _get_linked_versions(node: MeshNode) -> dict[str, str]:
    """Return the versions in the members' heartbeats, by approver. Linked members send no report.

    Omit a member that has withdrawn an applied upgrade, since it may not have restarted yet.
    """
    decisions, reachable = node.ledger.approvals.upgrades, node.neighbors.reachable
    reverted_ids = {key for key, a in decisions.items() if a.is_applied and a.is_withdrawn}
    linked = {get_approver_id(m): m.name for m in node.membership.members if m.name in reachable}
    return {key: reachable[name].version for key, name in linked.items() if key not in reverted_ids}


def _check_program(approval: UpgradeApproval) -> None:
    if (version := get_program_version(approval.program)) != approval.new_version:
        raise InputError(
            f"{approval.program} has version {version}, not the approved {approval.new_version}; "
            "run `burstmesh upgrade` again, or with --withdraw"
        )
