"""The only module that knows the files in which earlier releases kept decisions.

`import_decisions` only reads, and raises InputError for a loss that nothing makes up for. A start
commits its result with one rename, and deletes the old files afterwards. Until then each call
derives the same request ids, so that an interrupted migration is repeated without effect.
"""

import contextlib
import logging
import os
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from burstmesh.config.amendments import get_settings_id, is_equivalent, select_effective
from burstmesh.config.file_reads import retry_read
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    Member,
    get_approver_id,
    load_fork_id,
    load_founders_id,
)
from burstmesh.config.run import Amendments
from burstmesh.config.toml import load_optional_toml
from burstmesh.directory.volatile_files import find_digest_directory
from burstmesh.durable_files import remove_file, replace_shared_file
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    Decision,
    ExcludeHost,
    Invitation,
    Invite,
    Revocation,
    Revoke,
    RevokeAll,
)
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.mesh.decisions.state import DecisionState
from burstmesh.pool.fault_records import FaultRecord
from burstmesh.storage.reader import find_data
from burstmesh.storage.reads import DAMAGE_ERRNOS
from burstmesh.training.record import hash_bytes

ANCESTORS_FILE_NAME = "ancestors.toml"
_LEDGER_NAMES = ("approvals.json", "own-approvals.json")
_OLD_NAMES = (
    *("hosts.json", "invitations.toml", "joined-members.digest"),
    *("amendment-approval.toml", "approval.toml", "upgrade-approval.toml", *_LEDGER_NAMES),
)
_REVOCATIONS_NAME = "revocations.json"
_REFUSED_REVOCATIONS = b'{"use the later burstmesh that runs this peer": true}\n'
"""An earlier `credential` command never opens data/, and would report a revocation that no start
reads. It exits for this unknown key, and prints it."""
_REPLACED_GENERATION_YEAR = 9999
"""Marks an entry of `expiries` that is no digest, but a generation."""
_MIN_TIMED_GENERATION = 1 << 41

_FileT = TypeVar("_FileT")

logger = logging.getLogger(__name__)


class _Approval(msgspec.Struct):
    sequence: int = 1
    is_withdrawn: bool = False
    base_step: int | None = None
    amendments: Amendments = ()


class _Copy(msgspec.Struct):
    sequence: int
    content: bytes


class _Ledger(msgspec.Struct):
    amendments: dict[str, _Approval] = {}
    hosts: dict[str, _Copy] = {}
    """Each lab's hosts.json by its approver id, and its revocations.json by a longer key."""


class _Revocations(msgspec.Struct, forbid_unknown_fields=True):
    version: int = 1
    generation: int = 0
    expiries: dict[str, datetime] = {}


class _Hosts(msgspec.Struct, forbid_unknown_fields=True):
    exclusions: tuple[FaultRecord, ...] = ()
    suspicions: tuple[FaultRecord, ...] = ()
    inactive_suspicions: tuple[FaultRecord, ...] = ()
    is_incomplete: bool = False
    readmissions: dict[str, str] = {}
    accusations: dict[str, str] = {}
    """These two hold the host name of each event by a random id."""
    version: object = None
    revision: object = None
    audited_steps: object = None
    retracted_steps: object = None
    confirmed_domains: object = None
    failure_domains: object = None

    def has_readmitted(self, name: str, other: "_Hosts") -> bool:
        """Return whether this copy has a readmission that is later than all that `other` knows."""
        names = {n for i, n in self.readmissions.items() if i not in other.readmissions}
        return name in names - {
            n for i, n in other.accusations.items() if i not in self.accusations
        }


class _Invitations(msgspec.Struct):
    invitations: dict[str, Invitation] = {}


class _Ancestors(msgspec.Struct):
    fork_ids: tuple[str, ...] = ()


def import_decisions(
    directory: Path,
    member: Member,
    state: DecisionState,
    file: RequestFile | None,
    revokes_all: bool,
) -> RequestFile:
    """Return `file` with the decisions of the old files. `state` is that of the log."""
    ledger = _read_ledger(directory, member)
    hosts = _merge_hosts(directory, member, ledger)
    file = file or RequestFile(
        quarantines=hosts.suspicions, is_incomplete=hosts.is_incomplete, is_migrated=False
    )
    is_replaced = revokes_all or any(isinstance(d, RevokeAll) for _, d in file.requests)
    decisions = [
        *_convert_revocations(directory, member, ledger, is_replaced),
        *_convert_approvals(directory, member, state, ledger),
        *_convert_invitations(directory, state),
    ]
    for name in sorted({record.host.name for record in hosts.exclusions}):
        records = tuple(record for record in hosts.exclusions if record.host.name == name)
        decisions.append(ExcludeHost(host_name=name, records=records))
    for decision in decisions:
        encoded = msgspec.msgpack.encode(decision, order="deterministic")
        file = file.add_request(int.from_bytes(hash_bytes(encoded)[:7]), decision)
    return file


def report_lapses(directory: Path) -> None:
    if _read_revocations(directory) or any((directory / name).exists() for name in _OLD_NAMES):
        logger.warning(
            "moving the revocations and exclusions in %s into the log. Its pending approvals, "
            "unused tokens and staged upgrade lapse: repeat `amend`, `members`, `invite` or "
            "`upgrade` for any that has not taken effect",
            directory,
        )


def remove_old_files(directory: Path) -> None:
    for path in filter(os.path.lexists, (directory / name for name in _OLD_NAMES)):
        remove_file(path)
    if _read_file(path := directory / _REVOCATIONS_NAME) != _REFUSED_REVOCATIONS:
        replace_shared_file(path, _REFUSED_REVOCATIONS)
    for copy_directory in _list_copy_directories(directory):
        names = ("hosts.json", _LEDGER_NAMES[0], "revocations-*")
        for path in (path for name in names for path in copy_directory.glob(name)):
            with contextlib.suppress(OSError):
                path.unlink()


def list_admitted_fork_ids(directory: Path, fork_id: str) -> tuple[str, ...]:
    """A fork of commit 4aa466f6 or earlier admits the worker credentials of its ancestors."""
    ancestors = load_optional_toml(directory / ANCESTORS_FILE_NAME, _Ancestors) or _Ancestors()
    return tuple(dict.fromkeys(("", *ancestors.fork_ids, fork_id)))


def _list_copy_directories(directory: Path) -> list[Path]:
    """The peer of another user's directory may have run as that user, or as root."""
    user_ids = {os.geteuid(), os.geteuid() or directory.stat().st_uid}
    return list(filter(None, (find_digest_directory(directory, i) for i in sorted(user_ids))))


def _read_file(path: Path) -> bytes | None:
    """Return None for a missing file, and no bytes for an unreadable one."""
    try:
        return retry_read(path.read_bytes).removeprefix(b"\xef\xbb\xbf")
    except FileNotFoundError:
        return None
    except OSError as error:
        if error.errno in DAMAGE_ERRNOS:
            return b""
        raise InputError(f"{path}: {error.strerror}") from error


def _read_revocations(directory: Path) -> bytes | None:
    content = _read_file(directory / _REVOCATIONS_NAME)
    return None if content == _REFUSED_REVOCATIONS else content


def _decode_file(content: bytes | None, file_type: type[_FileT]) -> _FileT | None:
    try:
        return msgspec.json.decode(content or b"", type=file_type)
    except (msgspec.DecodeError, ValueError):
        return None


def _read_ledger(directory: Path, member: Member) -> _Ledger:
    """Return the latest entry of each key. A file may end with its hash as spaces and tabs."""
    merged, ledgers = _Ledger(), []
    with contextlib.suppress(InputError):
        if approval := load_optional_toml(directory / "amendment-approval.toml", _Approval):
            ledgers.append(_Ledger({get_approver_id(member): approval}))
    for content in (_read_file(directory / name) or b"" for name in _LEDGER_NAMES):
        payload = content.rstrip(b" \t\r")
        bits = f"{int.from_bytes(blake3(payload).digest(8)):064b}".encode()
        if content in (payload, payload + bits.translate(bytes.maketrans(b"01", b" \t"))):
            ledgers.append(_decode_file(payload, _Ledger) or _Ledger())
    approvals = [item for ledger in ledgers for item in ledger.amendments.items()]
    merged.amendments = dict(sorted(approvals, key=lambda item: item[1].sequence))
    merged.hosts = {key: copy for ledger in ledgers for key, copy in ledger.hosts.items()}
    return merged


def _convert_approvals(
    directory: Path, member: Member, state: DecisionState, ledger: _Ledger
) -> Iterator[Decision]:
    """Keep those that were in effect without a record: of a first step, and of a run's end."""
    step, first_step = state.position[0], state.fork_step or 0
    if step <= first_step:
        approval = ledger.amendments.get(get_approver_id(member))
        if approval and not approval.is_withdrawn:
            yield ApproveAmendments.from_list((first_step, 0), approval.amendments, True)
        return
    ending_list, found = select_effective(state.amendments, step), find_data(directory)
    if not found or replace(found[1].run, amendments=ending_list).last_step > step:
        return
    revocations = [
        approval
        for approval in map(ledger.amendments.get, map(get_approver_id, state.members))
        if approval
        and not approval.is_withdrawn
        and (approval.base_step or 0) >= state.amended_at[0]
        and is_equivalent(select_effective(approval.amendments, step), ending_list)
        and get_settings_id(approval.amendments, step + 1)
        != get_settings_id(state.amendments, step + 1)
    ]
    has_ended = any(
        (a.base_step or 0) >= step or is_equivalent(a.amendments, ending_list) for a in revocations
    )
    is_extended = not is_equivalent(ending_list, state.amendments)
    if is_extended and has_ended and 2 * len(revocations) > len(state.members):
        yield ApproveAmendments.from_list((step, 0), ending_list)


def _convert_invitations(directory: Path, state: DecisionState) -> Iterator[Decision]:
    """An unused token of a founder expires, so that the run still waits for that lab."""
    stored = load_optional_toml(directory / "invitations.toml", _Invitations) or _Invitations()
    for name, invitation in stored.invitations.items():
        if invitation.is_for_founder:
            expiry_time = invitation.expiry_time if invitation.redemption else 0.0
            yield Invite(name=name, invitation=replace(invitation, expiry_time=expiry_time))
        elif invitation.is_used_by(state.members):  # Its lab can repeat `join`, like a founder.
            yield Invite(name=name, invitation=replace(invitation, is_for_founder=True))


def _convert_revocations(
    directory: Path, member: Member, ledger: _Ledger, is_replaced: bool
) -> Iterator[Decision]:
    """Admit no credential that the file or one of its copies has revoked later."""
    key, founders_path = f"{get_approver_id(member)}/revocations", directory / FOUNDERS_FILE_NAME
    contents = [ledger.hosts[key].content] if key in ledger.hosts else []
    for copy_directory in _list_copy_directories(directory) if founders_path.exists() else ():
        owner = f"{key} {load_fork_id(founders_path)}{load_founders_id(founders_path)}"
        name = f"revocations-{hash_bytes(owner.encode()).hex()[:32]}.json"
        contents.append(_read_file(copy_directory / name) or b"")
    own = _decode_file(content := _read_revocations(directory), _Revocations)
    copies = list(filter(None, (own, *(_decode_file(c, _Revocations) for c in contents))))
    if content is not None and not (copies or is_replaced):
        raise InputError(
            f"{directory / _REVOCATIONS_NAME} is empty or corrupt; restore it, or run `burstmesh "
            f"credential {directory} --revoke-all` and issue new credentials"
        )
    expiries = {digest: time for copy in copies for digest, time in copy.expiries.items()}
    replaced = {int(k, 16) for k, t in expiries.items() if t.year == _REPLACED_GENERATION_YEAR}
    generations = {copy.generation for copy in copies} - {0}
    generation = max(candidates := generations - replaced, default=0)
    # A timed generation of the file is from a `--revoke-all` that has followed a restore.
    is_latest = own and own.generation == generation > _MIN_TIMED_GENERATION
    if generations and len(candidates) != 1 and not is_latest:
        generation = max(generations | replaced) + 1  # Their order is unknown, so none stays valid.
    if generation:
        others = tuple(sorted((generations | replaced) - {generation}))
        yield RevokeAll(generation=generation, replaced_generations=others)
    if revocations := {
        digest: Revocation(generation, time.timestamp())
        for digest, time in expiries.items()
        if time.year != _REPLACED_GENERATION_YEAR
    }:
        yield Revoke(revocations=revocations)


def _merge_hosts(directory: Path, member: Member, ledger: _Ledger) -> _Hosts:
    """Return the exclusions of all copies that no later readmission has ended."""
    content = _read_file(directory / "hosts.json")
    own = _decode_file(content, _Hosts) or _Hosts(is_incomplete=content is not None)
    contents = [_read_file(path / "hosts.json") for path in _list_copy_directories(directory)]
    keys = (key for key in ledger.hosts if key.rpartition("/")[0] == member.name)
    if key := max(keys, key=lambda key: ledger.hosts[key].sequence, default=None):
        contents.append(ledger.hosts[key].content)
    copies = [own, *filter(None, (_decode_file(content, _Hosts) for content in contents))]
    exclusions = (
        record
        for copy in copies
        for record in copy.exclusions
        if not any(other.has_readmitted(record.host.name, copy) for other in copies)
    )
    suspicions = own.suspicions + own.inactive_suspicions
    return replace(own, exclusions=tuple(dict.fromkeys(exclusions)), suspicions=suspicions)
