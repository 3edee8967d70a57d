"""The file in a peer's directory that holds its pool's evidence about hosts."""

import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.pool.evidence import EvidenceStorage, HostEvidence
from burstmesh.storage.reads import ReadError, RetryingReader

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

    return EvidenceStorage(_load_evidence(directory), save_evidence)


def readmit_host(directory: Path, host_name: str) -> None:
    """Remove the exclusions and suspicions of `host_name`. The caller has locked `directory`."""
    evidence = _load_evidence(directory)
    names = {e.host.name for e in evidence.exclusions} | {s.host.name for s in evidence.suspicions}
    if host_name not in names:
        problem = "is neither excluded nor suspect"
        if evidence.is_incomplete:
            problem = "is not listed, and --unlisted readmits all such hosts"
        raise InputError(
            f"{directory / EVIDENCE_FILE_NAME}: host {host_name!r} {problem}"
            f"; it lists {', '.join(sorted(names)) or 'no such host'}"
        )
    _save_evidence(directory, evidence.remove_host(host_name))


def readmit_unlisted_hosts(directory: Path) -> None:
    """End the suspicion that an unreadable file has caused. The caller has locked `directory`."""
    evidence = _load_evidence(directory)
    if not evidence.is_incomplete:
        raise InputError(
            f"{directory / EVIDENCE_FILE_NAME} is complete: no unlisted host is suspect"
        )
    _save_evidence(directory, replace(evidence, is_incomplete=False, confirmed_domains=()))


def _load_evidence(directory: Path) -> HostEvidence:
    """Raise InputError for an error that is no damage, such as a missing permission."""
    path = directory / EVIDENCE_FILE_NAME
    try:
        content = RetryingReader(str(directory)).retry_call(path.name, path.read_bytes)
        return msgspec.json.decode(content, type=HostEvidence)
    except FileNotFoundError:
        return HostEvidence()
    except (ReadError, msgspec.DecodeError, ValueError) as error:
        logger.error(
            "%s is damaged (%s); every host is suspect until another confirms it", path, error
        )
        return HostEvidence(is_incomplete=True)


def _save_evidence(directory: Path, evidence: HostEvidence) -> None:
    content = msgspec.json.format(msgspec.json.encode(evidence)) + b"\n"
    replace_file(directory / EVIDENCE_FILE_NAME, content)
