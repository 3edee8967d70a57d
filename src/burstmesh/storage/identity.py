"""The file that names a data directory's run and its format version."""

import secrets
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from burstmesh.config.fingerprint import describe_differences
from burstmesh.config.members import Member, compact_certificate
from burstmesh.config.run import UNSTATED_NUMERICS_VERSION, RunConfig
from burstmesh.errors import InputError
from burstmesh.storage.files import Directory
from burstmesh.storage.fork_tag import (
    IDENTITY_NAME,
    IDENTITY_NAMES,
    TAGGED_FORMAT_VERSION,
    IdentityFile,
    read_identity_file,
)
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.storage.log import ARCHIVE_NAME, COPY_NAME, FILE_NAME, UNREADABLE_PREFIX
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.snapshots import COMPLETE_PREFIXES
from burstmesh.storage.votes import VOTE_FILE_NAMES, VoteFile
from burstmesh.training.record import hash_bytes

FORMAT_VERSION = 5
"""The version of every file in a new data directory."""
MAX_RAISED_FORMAT_VERSION = 4
"""Includes the earlier versions. The next one needs a fork tag, which their files lack."""
MIN_WRITTEN_FORMAT_VERSION = 3
"""That of the files that a peer writes before it has reached a majority."""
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
    """Tells apart meshes with one fingerprint. A directory keeps its first one, even if empty."""

    @property
    def fingerprint(self) -> bytes:
        return hash_bytes(msgspec.json.encode(self.fields, order="sorted"))


def hash_founders(founders: Iterable[Member]) -> bytes:
    founder_keys = sorted((m.name, compact_certificate(m.certificate)) for m in founders)
    return hash_bytes(msgspec.json.encode(founder_keys))


def derive_founders_id(founders: Iterable[Member]) -> str:
    return hash_founders(founders).hex()[:16]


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
    directory: Directory,
    identity: RunIdentity,
    keeps_format: bool = False,
    is_reference: bool = False,
) -> None:
    """Record `identity` in `directory`. Raise InputError if it holds another run's data.

    With `keeps_format`, the release that has written the directory can still open it.
    """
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
        raise InputError(
            f"{directory} belongs to another fork of this run: fork_id is {stored.fork_id!r} "
            f"there and {identity.fork_id!r} in founders.toml"
        )
    corrected_id = ""
    if stored:
        has_steps = bool(log_fingerprint) or has_states or stored.fingerprint in vote_state
        corrected_id = check_founders_id(directory, stored, identity.founders_id, has_steps)
        identity = replace(identity, founders_id=stored.founders_id)  # The files' tag includes it.
    version, reference_id = MAX_RAISED_FORMAT_VERSION, ""
    encoded = msgspec.Raw(msgspec.json.encode(identity))
    if stored and (stored_file := read_identity_file(directory)):
        stored_version, reference_id = stored_file.format_version, stored_file.reference_id
        version = max(stored_version, MIN_WRITTEN_FORMAT_VERSION if keeps_format else version)
        is_same_run = (stored.fields, stored.fork_id) == (identity.fields, identity.fork_id)
        # An earlier format lacks keys of the present run config, and its release refuses those.
        is_kept = is_same_run and version < MAX_RAISED_FORMAT_VERSION
        if is_kept or (stored == identity and stored_version == version):
            encoded = stored_file.identity
    elif not any(name.startswith(_TAGGED_PREFIXES) for name in directory.list_files()):
        version, reference_id = FORMAT_VERSION, secrets.token_hex(8) if is_reference else ""
    payload = msgspec.json.encode(IdentityFile(version, encoded, reference_id, corrected_id))
    for name in IDENTITY_NAMES:
        if not (frame := read_frame(directory, name)) or frame.payload != payload:
            temporary_name = f"partial-{name}"
            directory.remove(temporary_name)
            write_frame(directory, temporary_name, 0, payload)
            directory.sync(temporary_name)
            directory.rename(temporary_name, name)
            directory.sync(name)


def check_founders_id(
    directory: Directory, stored: RunIdentity, founders_id: str, has_steps: bool
) -> str:
    """Return the new `corrected_founders_id`. Raise InputError if it would change with steps."""
    stored_file = read_identity_file(directory)
    # An earlier format has no id, or one that was derived after the loss of its identity.
    if not stored_file or stored_file.format_version < TAGGED_FORMAT_VERSION:
        return ""
    stored_id = stored_file.corrected_founders_id or stored.founders_id
    if not stored_id or founders_id in ("", stored_id):  # A reference run has none.
        return stored_file.corrected_founders_id
    if has_steps:
        raise InputError(
            f"{directory} belongs to another mesh: founders_id is {stored_id!r} there and "
            f"{founders_id!r} for the names and certificates in founders.toml; restore this "
            "mesh's founders.toml, or its data directory"
        )
    return founders_id


def list_corrupt_identity_files(directory: Directory) -> list[str]:
    """A directory that an earlier release has written has no copy."""
    names = [IDENTITY_NAME, *(set(IDENTITY_NAMES[1:]) & set(directory.list_files()))]
    return [name for name in names if not read_frame(directory, name)]
