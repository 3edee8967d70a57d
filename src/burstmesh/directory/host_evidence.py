"""The file in a peer's directory that holds its pool's evidence about hosts.

The peer also keeps a copy in a `copy_directory` that no backup includes, until the next reboot.
"""

import contextlib
import itertools
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.pool.evidence import EvidenceStorage, HostEvidence
from burstmesh.storage.reads import ReadError, RetryingReader

EVIDENCE_FILE_NAME = "hosts.json"

logger = logging.getLogger(__name__)


def open_evidence(
    directory: Path,
    submit_write: Callable[[Callable[[], None], Callable[[], None]], None],
    find_copy_directory: Callable[[], Path | None] = lambda: None,
    write_copy: Callable[[str, Callable[[], None]], None] = lambda name, write: write(),
) -> EvidenceStorage:
    """`submit_write` is that of the peer's DiskQueue, and `write_copy` that of its MemberDigests.

    An unreadable file makes every host suspect, since it may have named any of them.
    """

    def write_evidence(evidence: HostEvidence) -> None:
        with convert_write_errors(directory):
            _save_evidence(directory, evidence)
        write_copy(EVIDENCE_FILE_NAME, partial(copy_evidence, evidence))

    def copy_evidence(evidence: HostEvidence) -> None:
        if copy_directory := find_copy_directory():
            _save_evidence(copy_directory, evidence)

    def save_evidence(evidence: HostEvidence, on_saved: Callable[[], None]) -> None:
        submit_write(partial(write_evidence, replace(evidence, revision=next(revisions))), on_saved)

    saved = _load_evidence(directory)
    latest = _merge_copy(saved, directory, find_copy_directory())
    revisions = itertools.count(latest.revision + 1)
    if latest.revision:
        write_copy(EVIDENCE_FILE_NAME, partial(copy_evidence, latest))
    return EvidenceStorage(latest, save_evidence, is_saved=latest == saved)


def readmit_host(
    directory: Path, host_name: str | None, copy_directory: Path | None = None
) -> None:
    """Like `Pool.readmit_host`, for a stopped peer. The caller has locked `directory`.

    The file records the readmission, since this process may lack access to the peer's copy.
    """
    evidence = _load_latest_evidence(directory, copy_directory).readmit_host(host_name)
    _save_evidence(directory, evidence)
    if copy_directory:
        with contextlib.suppress(InputError, OSError):  # The peer's next start writes it too.
            _save_evidence(copy_directory, evidence)


def copy_latest_evidence(source: Path, target: Path, copy_directory: Path | None) -> None:
    """Give `target` the evidence with which the peer of `source` would start."""
    evidence = replace(_load_latest_evidence(source, copy_directory), retracted_steps=())
    if evidence != HostEvidence():
        _save_evidence(target, evidence)


def _load_latest_evidence(directory: Path, copy_directory: Path | None) -> HostEvidence:
    return _merge_copy(_load_evidence(directory), directory, copy_directory)


def _merge_copy(
    evidence: HostEvidence, directory: Path, copy_directory: Path | None
) -> HostEvidence:
    """Add the accusations that `evidence` lacks because its file is restored or missing."""
    path = directory / EVIDENCE_FILE_NAME
    if not copy_directory:
        return evidence
    copy = _load_evidence(copy_directory)
    if copy.revision < evidence.revision:  # Its suspicions may have ended since.
        copy = replace(copy, suspicions=())
    merged = evidence.merge_copy(copy)
    if names := sorted({host.name for host in merged.list_new_hosts(evidence)}):
        logger.warning(
            "%s lacks evidence against %s, which is taken from %s",
            *(path, ", ".join(names), copy_directory),
        )
    return merged


def _load_evidence(directory: Path) -> HostEvidence:
    """Raise InputError for an error that is no damage, such as a missing permission."""
    path = directory / EVIDENCE_FILE_NAME
    try:
        content = RetryingReader(str(directory)).retry_call(path.name, path.read_bytes)
        return msgspec.json.decode(content, type=HostEvidence).convert_earlier_fields()
    except FileNotFoundError:
        return HostEvidence()
    except (ReadError, msgspec.DecodeError, ValueError) as error:
        logger.error(
            "%s is damaged (%s); every host is suspect until an audit confirms it", path, error
        )
        return HostEvidence.create_incomplete()


def _save_evidence(directory: Path, evidence: HostEvidence) -> None:
    content = msgspec.json.format(msgspec.json.encode(evidence)) + b"\n"
    replace_shared_file(directory / EVIDENCE_FILE_NAME, content)
