"""The files that hold a lab's own approvals, and its peer's copy of every lab's."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from burstmesh.config.approvals import (
    AmendmentApproval,
    AnyApproval,
    ApprovalSet,
    MemberApproval,
    UpgradeApproval,
    get_approver_id,
)
from burstmesh.config.members import Member, check_members
from burstmesh.config.toml import format_toml, load_optional_toml
from burstmesh.durable_files import remove_file, replace_file, replace_shared_file
from burstmesh.errors import InputError
from burstmesh.net.identity import CERTIFICATE_FILE_NAME, get_certificate_name, load_certificate

AMENDMENT_APPROVAL_FILE_NAME = "amendment-approval.toml"
MEMBER_APPROVAL_FILE_NAME = "approval.toml"
UPGRADE_APPROVAL_FILE_NAME = "upgrade-approval.toml"
NEXT_UPGRADE_APPROVAL_FILE_NAME = "next-upgrade-approval.toml"
LEDGER_FILE_NAME = "approvals.json"

_WithdrawnT = TypeVar("_WithdrawnT", bound=AnyApproval)


def load_own_member(peer_directory: Path) -> Member:
    certificate = load_certificate(peer_directory / CERTIFICATE_FILE_NAME)
    return Member(name=get_certificate_name(certificate), certificate=certificate)


def _append_checksum(payload: bytes) -> bytes:
    """Append 64 bits as spaces and tabs, since commit ce3ffbc rejects an unknown JSON field."""
    bits = f"{int.from_bytes(blake3(payload).digest(8)):064b}".encode()
    return payload + bits.translate(bytes.maketrans(b"01", b" \t"))


def load_ledger(peer_directory: Path) -> ApprovalSet:
    """The ledger is only a copy, so a missing or corrupt one counts as empty."""
    path = peer_directory / LEDGER_FILE_NAME
    try:
        content = path.read_bytes()
        payload = content.rstrip(b" \t\r")  # One flipped bit turns a tab into CR.
        if content not in (payload, _append_checksum(payload)):  # Earlier releases wrote none.
            return ApprovalSet()
        return msgspec.json.decode(payload, type=ApprovalSet)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return ApprovalSet()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def save_ledger(peer_directory: Path, approvals: ApprovalSet) -> None:
    replace_file(
        peer_directory / LEDGER_FILE_NAME, _append_checksum(msgspec.json.encode(approvals))
    )


def read_amendment_approval_file(path: Path) -> AmendmentApproval | None:
    return load_optional_toml(path / AMENDMENT_APPROVAL_FILE_NAME, AmendmentApproval)


def read_member_approval_file(path: Path) -> MemberApproval | None:
    if not (approval := load_optional_toml(path / MEMBER_APPROVAL_FILE_NAME, MemberApproval)):
        return None
    check_members(approval.members)
    return approval


def read_upgrade_approval_file(path: Path) -> UpgradeApproval | None:
    """Only these files, and never the ledger, name the program that the peer executes."""
    names = (UPGRADE_APPROVAL_FILE_NAME, NEXT_UPGRADE_APPROVAL_FILE_NAME)
    approvals = (load_optional_toml(path / name, UpgradeApproval) for name in names)
    return max(filter(None, approvals), key=lambda approval: approval.sequence, default=None)


def _keeps_first_upgrade(path: Path, approval: UpgradeApproval) -> bool:
    """Return whether UPGRADE_APPROVAL_FILE_NAME must still redirect its `old_version`.

    Commit ce3ffbc reads no other file. `approval` ends that if it goes back to that version.
    """
    with contextlib.suppress(InputError):
        first = load_optional_toml(path / UPGRADE_APPROVAL_FILE_NAME, UpgradeApproval)
        if first and first.is_applied and not first.is_withdrawn:
            version = approval.old_version if approval.is_withdrawn else approval.new_version
            return not (approval.is_applied and version == first.old_version)
    return False


OWN_APPROVAL_READERS: dict[str, Callable[[Path], AnyApproval | None]] = {
    AMENDMENT_APPROVAL_FILE_NAME: read_amendment_approval_file,
    MEMBER_APPROVAL_FILE_NAME: read_member_approval_file,
    UPGRADE_APPROVAL_FILE_NAME: read_upgrade_approval_file,
}


def load_amendment_approval(path: Path) -> AmendmentApproval | None:
    """Return this lab's latest one, which only the ledger has after a backup was restored."""
    approvals = [read_amendment_approval_file(path)]
    if known := load_ledger(path).amendments:
        approvals.append(known.get(get_approver_id(load_own_member(path))))
    return max(filter(None, approvals), key=lambda approval: approval.sequence, default=None)


def load_member_approval(path: Path) -> MemberApproval | None:
    approvals = [read_member_approval_file(path)]
    if known := load_ledger(path).members:
        approvals.append(known.get(get_approver_id(load_own_member(path))))
    return max(filter(None, approvals), key=lambda approval: approval.sequence, default=None)


def load_all_approvals(peer_directory: Path) -> ApprovalSet:
    own = [read_file(peer_directory) for read_file in OWN_APPROVAL_READERS.values()]
    own_set = ApprovalSet.from_member(load_own_member(peer_directory), *own)
    return load_ledger(peer_directory).merge(own_set)


def save_approval(path: Path, approval: AnyApproval, sequence: int | None = None) -> None:
    """Durably supersede this lab's approval of the same subject, unless it follows `sequence`."""
    known = load_ledger(path).sequences
    name, previous = {
        AmendmentApproval: (AMENDMENT_APPROVAL_FILE_NAME, known.amendments),
        MemberApproval: (MEMBER_APPROVAL_FILE_NAME, known.members),
        UpgradeApproval: (UPGRADE_APPROVAL_FILE_NAME, known.upgrades),
    }[type(approval)]
    # The peer has copied every approval that another lab can have seen into the ledger.
    known_sequence = previous.get(get_approver_id(load_own_member(path)), 0) if previous else 0
    with contextlib.suppress(InputError):  # A backup can hold one that the ledger lacks.
        if replaced := OWN_APPROVAL_READERS[name](path):
            known_sequence = max(known_sequence, replaced.sequence)
    sequence = sequence or max(time.time_ns(), known_sequence + 1)
    contents = msgspec.structs.replace(approval, version=2, sequence=sequence)
    if isinstance(approval, UpgradeApproval) and _keeps_first_upgrade(path, approval):
        name = NEXT_UPGRADE_APPROVAL_FILE_NAME
    replace_shared_file(path / name, format_toml(contents).encode())
    if name == UPGRADE_APPROVAL_FILE_NAME:
        remove_file(path / NEXT_UPGRADE_APPROVAL_FILE_NAME)


def save_withdrawal(
    path: Path, approval: _WithdrawnT | None, sequence: int | None = None
) -> _WithdrawnT:
    """Withdraw this lab's latest `approval` of one subject, and return it."""
    if not approval or approval.is_withdrawn:
        raise InputError(f"{path} has no approval to withdraw")
    save_approval(path, msgspec.structs.replace(approval, is_withdrawn=True), sequence)
    return approval
