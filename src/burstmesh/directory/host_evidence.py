"""The file in a peer's directory that holds its pool's evidence about hosts."""

import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.pool.evidence import EvidenceStorage, HostEvidence

EVIDENCE_FILE_NAME = "hosts.json"

logger = logging.getLogger(__name__)


def open_evidence(
    directory: Path, submit_write: Callable[[Callable[[], None], Callable[[], None]], None]
) -> EvidenceStorage:
    """`submit_write` is that of the peer's DiskQueue.

    An unreadable file makes every host suspect, since it may have named any of them.
    """

    def write_evidence(evidence: HostEvidence) -> None:
        with convert_write_errors(directory):
            _save_evidence(directory, evidence)

    def save_evidence(evidence: HostEvidence, on_saved: Callable[[], None]) -> None:
        submit_write(partial(write_evidence, evidence), on_saved)

    try:
        evidence = _load_evidence(directory)
    except InputError as error:
        logger.error("%s; every host is audited before its first results count", error)
        evidence = HostEvidence(is_incomplete=True)
    return EvidenceStorage(evidence, save_evidence)


def readmit_host(directory: Path, host_name: str) -> None:
    """Remove the exclusions and suspicions of `host_name`. The caller has locked `directory`."""
    evidence = _load_evidence(directory)
    names = {e.host.name for e in evidence.exclusions} | {s.host.name for s in evidence.suspicions}
    if host_name not in names:
        raise InputError(
            f"{directory / EVIDENCE_FILE_NAME}: host {host_name!r} is neither excluded nor suspect"
            f"; it lists {', '.join(sorted(names)) or 'no such host'}"
        )
    _save_evidence(directory, evidence.remove_host(host_name))


def _load_evidence(directory: Path) -> HostEvidence:
    path = directory / EVIDENCE_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=HostEvidence)
    except FileNotFoundError:
        return HostEvidence()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from None


def _save_evidence(directory: Path, evidence: HostEvidence) -> None:
    content = msgspec.json.format(msgspec.json.encode(evidence)) + b"\n"
    replace_file(directory / EVIDENCE_FILE_NAME, content)
