"""The file that names a data directory's run and its format version."""

import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.config.fingerprint import describe_differences
from burstmesh.config.members import Member, compact_certificate, load_founders_id, load_members
from burstmesh.config.run import UNSTATED_NUMERICS_VERSION, RunConfig
from burstmesh.errors import InputError
from burstmesh.storage.files import Directory
from burstmesh.storage.fork_tag import (
    IDENTITY_NAME,
    IDENTITY_NAMES,
    IdentityFile,
    read_identity_file,
)
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.storage.log import ARCHIVE_NAME, COPY_NAME, FILE_NAME, UNREADABLE_PREFIX, RecordLog
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.snapshots import COMPLETE_PREFIXES
from burstmesh.storage.votes import VOTE_FILE_NAMES, VoteFile, read_committed_step
from burstmesh.training.record import hash_bytes

FORMAT_VERSION = 6
"""A start raises every directory to this version, before it writes anything else."""
_TAGGED_PREFIXES = (FILE_NAME, UNREADABLE_PREFIX, *VOTE_FILE_NAMES, *COMPLETE_PREFIXES)


class RunIdentity(msgspec.Struct, frozen=True):
    """The run that a data directory belongs to."""

    fields: dict[str, str]
    """Everything that determines the run's results, by name."""
    run: RunConfig
    """The config with this machine's paths, for commands that are given only the directory.

    Its amendments only supply locations. The committed ones are those in the log.
    """
    fork_id: str = ""
    """A fork keeps its parent's fingerprint, since it keeps its parent's records."""
    founding_step: int = 0
    """See `ForkPoint.founding_step`."""
    founders_id: str = ""
    """Tells apart meshes with one fingerprint. It is fixed from step 1 on, even if empty."""

    @property
    def fingerprint(self) -> bytes:
        return hash_bytes(msgspec.json.encode(self.fields, order="sorted"))


def hash_founders(founders: Iterable[Member]) -> bytes:
    founder_keys = sorted((m.name, compact_certificate(m.certificate)) for m in founders)
    return hash_bytes(msgspec.json.encode(founder_keys))


def read_founders_id(founders_path: Path) -> str:
    """An earlier release's founders.toml has no random id, so its keys stand for one."""
    return load_founders_id(founders_path) or hash_founders(load_members(founders_path)).hex()[:16]


def read_format_version(directory: Directory) -> int | None:
    stored = read_identity_file(directory)
    return stored.format_version if stored else None


def read_identity(directory: Directory) -> RunIdentity | None:
    if not (stored := read_identity_file(directory)):
        return None
    if stored.format_version > FORMAT_VERSION:
        raise InputError(
            f"{directory} has format version {stored.format_version}, "
            f"but this burstmesh reads versions up to {FORMAT_VERSION}"
        )
    identity = msgspec.json.decode(stored.identity, type=RunIdentity)
    if "numerics_version" in msgspec.json.decode(stored.identity)["run"]:
        return identity
    return replace(identity, run=replace(identity.run, numerics_version=UNSTATED_NUMERICS_VERSION))


def read_log_fingerprint(directory: Directory) -> bytes | None:
    """Return the run fingerprint of the first intact log entry, if there is one."""
    names = (ARCHIVE_NAME, FILE_NAME, COPY_NAME)
    entries = (s.entry for name in names for s in scan_entries(directory, name))
    return next((entry.record.run_fingerprint for entry in entries), None)


def claim_directory(
    directory: Directory, identity: RunIdentity, is_reference: bool = False
) -> None:
    """Record `identity` in `directory`. Raise InputError if it holds another run's data."""
    stored, log_fingerprint = read_identity(directory), read_log_fingerprint(directory)
    fingerprint = log_fingerprint or identity.fingerprint
    # A vote for step 1 binds the directory too. The accepted record holds its run's fingerprint.
    vote_state = VoteFile(directory, None).stored_state or b""
    has_states = any(name.startswith("snapshot-") for name in directory.list_files())
    if stored and not log_fingerprint and (has_states or stored.fingerprint in vote_state):
        fingerprint = stored.fingerprint
    if fingerprint != identity.fingerprint:
        differences = describe_differences(stored.fields, identity.fields) if stored else ""
        raise InputError(
            f"{directory} holds another run: {differences or 'its fingerprint differs'}"
        )
    if stored and stored.fork_id != identity.fork_id and (log_fingerprint or vote_state):
        raise _create_fork_error(directory, stored, identity.fork_id)
    is_tag_replaced = False
    if stored:
        check_mesh_identity(directory, stored, identity.fork_id, identity.founders_id)
        is_tag_replaced = bool(_find_other_founders_id(directory, stored, identity.founders_id))
        if not is_tag_replaced:  # The files' tag includes it.
            identity = replace(identity, founders_id=stored.founders_id)
    if stored and (stored_file := read_identity_file(directory)):
        has_untagged_files, reference_id = not stored_file.requires_tags, stored_file.reference_id
        if stored_file.format_version < FORMAT_VERSION:
            RecordLog(directory, fingerprint)  # A start that a foreign log fails changes nothing.
        if is_tag_replaced:  # A crash before the new vote is like a lost disk: the peer recovers.
            reference_id = ""
            for name in VOTE_FILE_NAMES:
                directory.remove(name)
    else:
        has_untagged_files = any(n.startswith(_TAGGED_PREFIXES) for n in directory.list_files())
        reference_id = secrets.token_hex(8) if is_reference and not has_untagged_files else ""
    encoded = msgspec.Raw(msgspec.json.encode(identity))
    payload = msgspec.json.encode(
        IdentityFile(FORMAT_VERSION, encoded, reference_id, has_untagged_files)
    )
    for name in IDENTITY_NAMES:
        if not (frame := read_frame(directory, name)) or frame.payload != payload:
            temporary_name = f"partial-{name}"
            directory.remove(temporary_name)
            write_frame(directory, temporary_name, 0, payload)
            directory.sync(temporary_name)
            directory.rename(temporary_name, name)
            directory.sync(name)
    if is_tag_replaced and vote_state:
        VoteFile(directory, None).write(vote_state)


def check_mesh_identity(
    directory: Directory, stored: RunIdentity, fork_id: str, founders_id: str
) -> None:
    """Raise InputError if `directory` has steps of another mesh or fork than those ids name."""
    if stored.fork_id != fork_id and _has_steps(directory, stored):
        raise _create_fork_error(directory, stored, fork_id)
    stored_id = _find_other_founders_id(directory, stored, founders_id)
    if stored_id and _has_steps(directory, stored):
        raise InputError(
            f"{directory} belongs to another mesh or to a reference run: founders_id is "
            f"{stored_id!r} there and {founders_id!r} for founders.toml; restore this mesh's "
            "founders.toml, or its data directory"
        )


def _create_fork_error(directory: Directory, stored: RunIdentity, fork_id: str) -> InputError:
    return InputError(
        f"{directory} belongs to another fork of this run: fork_id is {stored.fork_id!r} "
        f"there and {fork_id!r} in founders.toml"
    )


def _find_other_founders_id(directory: Directory, stored: RunIdentity, founders_id: str) -> str:
    """Return the id in the tag of `directory`, if it differs from a peer's `founders_id`."""
    stored_file = read_identity_file(directory)
    # An earlier format has no id, or one that was derived after the loss of its identity.
    if not (founders_id and stored_file and stored_file.requires_tags):
        return ""
    stored_id = stored_file.reference_id or stored.founders_id
    return "" if stored_id == founders_id else stored_id


def _has_steps(directory: Directory, stored: RunIdentity) -> bool:
    """A vote for step 1 counts too. The accepted record holds its run's fingerprint."""
    return (
        any(name.startswith(COMPLETE_PREFIXES) for name in directory.list_files())
        or bool(read_log_fingerprint(directory))
        or stored.fingerprint in (VoteFile(directory, None).stored_state or b"")
        or read_committed_step(directory) > 0
    )


def list_corrupt_identity_files(directory: Directory) -> list[str]:
    """A directory that an earlier release has written has no copy."""
    names = [IDENTITY_NAME, *(set(IDENTITY_NAMES[1:]) & set(directory.list_files()))]
    return [name for name in names if not read_frame(directory, name)]
