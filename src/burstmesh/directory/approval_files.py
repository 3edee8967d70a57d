"""The ledger of every lab's approvals. Only the holder of the directory's lock writes it.

A lab's own decisions have a second copy, since no member has one that was made with the peer
stopped. If a corrupt ledger lost such a withdrawal, the members would bring its approval back.
"""

import logging
import time
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import asdict, replace

from burstmesh.config.approvals import (
    AmendmentApproval,
    AnyApproval,
    ApprovalSet,
    MemberApproval,
    get_approver_id,
)
from burstmesh.config.members import Member, check_members
from burstmesh.config.toml import load_optional_toml
from burstmesh.durable_files import remove_file, replace_shared_file
from burstmesh.errors import InputError
from burstmesh.net.identity import CERTIFICATE_FILE_NAME, get_certificate_name, load_certificate

LEDGER_FILE_NAME = "approvals.json"
OWN_APPROVALS_FILE_NAME = "own-approvals.json"
JOINED_DIGEST_FILE_NAME = "joined-members.digest"
"""Names the change of members that `amend --approve` has joined, for `amend --withdraw`."""
LEGACY_FILE_NAMES = ("amendment-approval.toml", "approval.toml")
"""The commands of earlier releases wrote a lab's decisions into these."""
_REPAIR_ADVICE = (
    "it may have withdrawn this lab's earlier approval, so repair it, or delete it and repeat the "
    "lab's last approval or withdrawal"
)

logger = logging.getLogger(__name__)


class _StoredLedger(ApprovalSet, frozen=True, kw_only=True):
    upgrades: object = None
    """Earlier releases replicated these."""


def load_own_member(peer_directory: Path) -> Member:
    certificate = load_certificate(peer_directory / CERTIFICATE_FILE_NAME)
    return Member(name=get_certificate_name(certificate), certificate=certificate)


def load_ledger(directory: Path) -> ApprovalSet:
    """A missing or corrupt one counts as empty."""
    return _read_approvals(directory / LEDGER_FILE_NAME) or ApprovalSet()


def save_ledger(directory: Path, approvals: ApprovalSet) -> None:
    _write_approvals(directory / LEDGER_FILE_NAME, approvals)


def load_all_approvals(peer_directory: Path) -> ApprovalSet:
    """Raise InputError if no intact file has this lab's own decisions."""
    approvals = _load_legacy_approvals(peer_directory)  # First, since a peer may be importing them.
    own_path = peer_directory / OWN_APPROVALS_FILE_NAME
    has_decided = _read_optional_file(own_path) is not None
    copies = list(filter(None, map(_read_approvals, (peer_directory / LEDGER_FILE_NAME, own_path))))
    if has_decided and not copies:
        raise InputError(
            f"{own_path} is corrupt, and {LEDGER_FILE_NAME} is corrupt or missing; {_REPAIR_ADVICE}"
        )
    for copy in copies:
        approvals = approvals.merge(copy)
    return approvals


def save_all_approvals(peer_directory: Path, own_member: Member, approvals: ApprovalSet) -> None:
    _save_own_approvals(peer_directory, own_member, approvals)
    save_ledger(peer_directory, approvals)


def _save_own_approvals(path: Path, own_member: Member, approvals: ApprovalSet) -> ApprovalSet:
    """Return those of `approvals` that the file holds."""
    own_approvals = ApprovalSet.from_member(own_member, *approvals.get_decisions(own_member))
    if own_approvals != ApprovalSet():
        _write_approvals(path / OWN_APPROVALS_FILE_NAME, own_approvals)
    return own_approvals


def load_amendment_approval(path: Path) -> AmendmentApproval | None:
    known = load_all_approvals(path).amendments
    return known.get(get_approver_id(load_own_member(path))) if known else None


def load_member_approval(path: Path) -> MemberApproval | None:
    known = load_all_approvals(path).members
    return known.get(get_approver_id(load_own_member(path))) if known else None


def create_decision(path: Path, approval: AnyApproval, sequence: int | None = None) -> ApprovalSet:
    """Without `sequence`, the result supersedes this lab's stored approval of the same subject."""
    is_amendment = isinstance(approval, AmendmentApproval)
    previous = load_amendment_approval(path) if is_amendment else load_member_approval(path)
    sequence = sequence or max(time.time_ns(), previous.sequence + 1 if previous else 0)
    decision = replace(approval, version=2, sequence=sequence)
    return ApprovalSet.from_member(load_own_member(path), decision)


def save_approval(path: Path, approval: AnyApproval, sequence: int | None = None) -> None:
    """This is for a directory that is being created. Others need `submit_approval`."""
    add_stored_approvals(path, create_decision(path, approval, sequence))


def add_stored_approvals(path: Path, approvals: ApprovalSet) -> None:
    merged = load_all_approvals(path).merge(approvals)
    saved = _save_own_approvals(path, load_own_member(path), merged)
    try:
        save_ledger(path, merged)
    except InputError as error:
        if not saved.sequences.includes(approvals.sequences):
            raise
        logger.warning("the decision counts, but its second copy is not written: %s", error)


def remove_legacy_files(peer_directory: Path) -> None:
    """Call this once `load_all_approvals` is saved, and their release cannot resume any more."""
    for name in LEGACY_FILE_NAMES:
        if _read_optional_file(peer_directory / name) is not None:
            remove_file(peer_directory / name)


def _load_legacy_approvals(path: Path) -> ApprovalSet:
    amendments_path, members_path = (path / name for name in LEGACY_FILE_NAMES)
    try:
        amendments = load_optional_toml(amendments_path, AmendmentApproval)
        if members := load_optional_toml(members_path, MemberApproval):
            check_members(members.members)
    except InputError as error:
        raise InputError(f"{error}; {_REPAIR_ADVICE}") from None
    if not (amendments or members):
        return ApprovalSet()
    return ApprovalSet.from_member(load_own_member(path), amendments, members)


def _read_approvals(path: Path) -> ApprovalSet | None:
    """Return None for a missing or corrupt file."""
    content = _read_optional_file(path) or b""
    payload = content.rstrip(b" \t\r")  # One flipped bit turns a tab into CR.
    if content not in (payload, _append_checksum(payload)):  # Earlier releases wrote none.
        return None
    try:
        stored = msgspec.json.decode(payload, type=_StoredLedger)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    return ApprovalSet().merge(stored)


def _write_approvals(path: Path, approvals: ApprovalSet) -> None:
    """Omit empty tables, since an earlier release takes an unknown key for corruption."""
    tables = {key: value for key, value in asdict(approvals).items() if value}
    replace_shared_file(path, _append_checksum(msgspec.json.encode(tables)))


def _append_checksum(payload: bytes) -> bytes:
    """Append 64 bits as spaces and tabs, so that the file stays valid JSON."""
    bits = f"{int.from_bytes(blake3(payload).digest(8)):064b}".encode()
    return payload + bits.translate(bytes.maketrans(b"01", b" \t"))


def _read_optional_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
