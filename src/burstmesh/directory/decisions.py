"""The decisions of a peer's directory: those of its log, and the file of its lab's requests.

Only the holder of the directory's lock writes that file.
"""

import contextlib
import logging
import secrets
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.config.file_reads import retry_read
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    load_fork_point,
    load_members,
    load_membership_step,
)
from burstmesh.directory import migration
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.lost_records import list_member_changes
from burstmesh.mesh.decisions.commands import Decision, RevokeAll
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.mesh.decisions.state import DecisionState, LabState, LogReplay
from burstmesh.net.credential import MAX_REVOKED_COUNT, Revocations
from burstmesh.net.identity import CERTIFICATE_FILE_NAME, get_certificate_name, load_certificate
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, merge_lone_vote, open_log_view
from burstmesh.storage.reads import DAMAGE_ERRNOS
from burstmesh.training.record import hash_bytes

REQUEST_FILE_NAMES = ("requests.json", "requests-copy.json")
"""Each has one line of JSON, and one with its hash."""
_FALLBACK_GENERATION = (1 << 62) + 1

logger = logging.getLogger(__name__)


def load_own_member(peer_directory: Path) -> Member:
    certificate = load_certificate(peer_directory / CERTIFICATE_FILE_NAME)
    return Member(name=get_certificate_name(certificate), certificate=certificate)


def draw_request_id() -> int:
    return secrets.randbits(62)


def open_log(path: Path) -> RecordLog | None:
    """Return what the log under `path` holds now, with a lone member's vote, if it has a log."""
    if not (found := find_data(path)):
        return None
    log = RecordLog(view := open_log_view(path), found[1].fingerprint, found[1].founding_step)
    merge_lone_vote(view, log)
    return log


def replay_log(path: Path, log: RecordLog | None) -> DecisionState:
    """`log` is that of `path`. A reference run has no founders, and no control entries."""
    founders: tuple[Member, ...] = ()
    fork_step, pinned = None, (founders, 0)
    with contextlib.suppress(InputError):  # The steps stay readable if these files are lost.
        founders = load_members(path / FOUNDERS_FILE_NAME)
        fork_point = load_fork_point(path / FOUNDERS_FILE_NAME)
        fork_step, members_path = fork_point.step if fork_point else None, path / MEMBERS_FILE_NAME
        pinned = load_members(members_path), load_membership_step(members_path)
    if log is None:
        return DecisionState(members=founders, fork_step=fork_step)
    replay = LogReplay(log, founders, fork_step)
    return replay.read_state(partial(list_member_changes, log, *pinned))


def read_decisions(peer_directory: Path, revokes_all: bool = False) -> LabDecisions:
    """Change no file. With `revokes_all`, the caller replaces any revocations that are lost."""
    member = load_own_member(peer_directory)
    file = _read_request_file(peer_directory, revokes_all)
    state = replay_log(peer_directory, open_log(peer_directory))
    if not (file and file.is_migrated):
        file = migration.import_decisions(peer_directory, member, state, file, revokes_all)
    return LabDecisions(member, state, file)


def save_request_file(peer_directory: Path, file: RequestFile) -> None:
    payload = msgspec.json.encode(file)
    for name in REQUEST_FILE_NAMES:
        replace_shared_file(peer_directory / name, _append_hash(payload))


def create_request_file(
    peer_directory: Path, decisions: Iterable[Decision], file: RequestFile | None = None
) -> None:
    """This is for a directory that is being created. Others need `submit_decision`."""
    file = file or RequestFile()
    for decision in decisions:
        file = file.add_request(draw_request_id(), decision)
    save_request_file(peer_directory, file)


def migrate_decisions(peer_directory: Path, file: RequestFile) -> RequestFile:
    """Save the `file` of `read_decisions`, and then delete the files of earlier releases.

    Call this once those releases refuse data/. It also repairs a corrupt copy of the file.
    """
    migrated = replace(file, is_migrated=True)
    if any(_read_copy(peer_directory / name) != migrated for name in REQUEST_FILE_NAMES):
        if not file.is_migrated:
            migration.report_lapses(peer_directory)
        save_request_file(peer_directory, migrated)
    migration.remove_old_files(peer_directory)
    return migrated


def build_revocations(lab: LabState, fork_ids: tuple[str, ...] | None = None) -> Revocations:
    """Expired credentials are omitted only from a full list, since the clock may be ahead."""
    digests = frozenset(lab.revocations)
    if len(digests) > MAX_REVOKED_COUNT:
        now = time.time()
        digests = frozenset(d for d in digests if lab.revocations[d].expiry_time >= now)
    return Revocations(lab.generation, digests, fork_ids)


def _append_hash(payload: bytes) -> bytes:
    return b'%s\n"%s"\n' % (payload, hash_bytes(payload).hex().encode())


def _read_copy(path: Path) -> RequestFile | None:
    """Return None for a missing or corrupt file."""
    try:
        content = retry_read(path.read_bytes)
    except OSError as error:
        if isinstance(error, FileNotFoundError) or error.errno in DAMAGE_ERRNOS:
            return None
        raise InputError(f"{path}: {error.strerror}") from error
    if content != _append_hash(payload := content.partition(b"\n")[0]):
        return None
    try:
        return msgspec.json.decode(payload, type=RequestFile)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is from a later version of burstmesh: {error}") from None


def _read_request_file(peer_directory: Path, revokes_all: bool) -> RequestFile | None:
    paths = [peer_directory / name for name in REQUEST_FILE_NAMES]
    if file := next(filter(None, map(_read_copy, paths)), None):
        return file
    if not any(path.exists() for path in paths):
        return None
    problem = f"{paths[0]} and its copy are empty or corrupt"
    # A lone member's log lacks every revocation since its peer last ran.
    if not revokes_all and len(load_members(peer_directory / MEMBERS_FILE_NAME)) == 1:
        raise InputError(
            f"{problem}; restore them, or run `burstmesh credential {peer_directory} --revoke-all`"
            " and issue new credentials"
        )
    logger.warning(
        "%s; repeat each decision that was made after this peer last reached a majority", problem
    )
    # Generation 0 admits every credential, and the log may never have received another one.
    revocation = RevokeAll(generation=_FALLBACK_GENERATION, is_default=True)
    return RequestFile(is_incomplete=True, is_migrated=False).add_request(0, revocation)
