"""The file in a peer's directory that lists its pool's excluded and quarantined hosts.

The peer also keeps a copy in a `copy_directory` that no backup includes, until the next reboot.
"""

import contextlib
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.pool.fault_records import FaultRecords, FaultRecordStorage
from burstmesh.storage.reads import ReadError, RetryingReader

FAULT_RECORDS_FILE_NAME = "hosts.json"

logger = logging.getLogger(__name__)


def open_fault_records(
    directory: Path,
    submit_write: Callable[[Callable[[], None], Callable[[], None]], None],
    find_copy_directory: Callable[[], Path | None] = lambda: None,
    write_copy: Callable[[str, Callable[[], None]], None] = lambda name, write: write(),
) -> FaultRecordStorage:
    """`submit_write` is that of the peer's DiskQueue, and `write_copy` that of its MemberDigests.

    An unreadable file makes every host unverified, since it may have named any of them.
    """

    def write_records(records: FaultRecords) -> None:
        with convert_write_errors(directory):
            _save_records(directory, records)
        write_copy(FAULT_RECORDS_FILE_NAME, partial(copy_records, records))

    def copy_records(records: FaultRecords) -> None:
        if copy_directory := find_copy_directory():
            _save_records(copy_directory, records)

    def save_records(records: FaultRecords, on_saved: Callable[[], None]) -> None:
        submit_write(partial(write_records, records), on_saved)

    saved = _load_records(directory)
    latest = _merge_copy(saved, directory, find_copy_directory())
    if latest != FaultRecords():
        write_copy(FAULT_RECORDS_FILE_NAME, partial(copy_records, latest))
    return FaultRecordStorage(
        latest, save_records, is_saved=latest == saved and not saved.is_incomplete
    )


def readmit_host(
    directory: Path, host_name: str | None, copy_directory: Path | None = None
) -> None:
    """Like `Pool.readmit_host`, for a stopped peer. The caller has locked `directory`.

    The file records the readmission, since this process may lack access to the peer's copy.
    """
    records = _load_latest_records(directory, copy_directory).readmit_host(host_name)
    _save_records(directory, records)
    if copy_directory:
        with contextlib.suppress(InputError, OSError):  # The peer's next start writes it too.
            _save_records(copy_directory, records)


def copy_fault_records(source: Path, target: Path, copy_directory: Path | None) -> None:
    """Give `target` the records with which the peer of `source` would start."""
    records = _load_latest_records(source, copy_directory)
    if records != FaultRecords():
        _save_records(target, records)


def _load_latest_records(directory: Path, copy_directory: Path | None) -> FaultRecords:
    return _merge_copy(_load_records(directory), directory, copy_directory)


def _merge_copy(
    records: FaultRecords, directory: Path, copy_directory: Path | None
) -> FaultRecords:
    """Add the exclusions that `records` lacks because its file is restored or missing."""
    path = directory / FAULT_RECORDS_FILE_NAME
    if not copy_directory:
        return records
    merged = records.merge_copy(_load_records(copy_directory))
    if names := merged.describe_new_exclusions(records):
        logger.warning(
            "%s lacks the exclusion of %s, which is taken from %s",
            *(path, names, copy_directory),
        )
    return merged


def _load_records(directory: Path) -> FaultRecords:
    """Raise InputError for an error that is no damage, such as a missing permission."""
    path = directory / FAULT_RECORDS_FILE_NAME
    try:
        content = RetryingReader(str(directory)).retry_call(path.name, path.read_bytes)
        return FaultRecords.decode_json(content)
    except FileNotFoundError:
        return FaultRecords()
    except (ReadError, msgspec.DecodeError, ValueError) as error:
        logger.error(
            "%s is damaged (%s); each host's sums wait until an audit confirms it", path, error
        )
        return FaultRecords.create_incomplete()


def _save_records(directory: Path, records: FaultRecords) -> None:
    content = msgspec.json.format(msgspec.json.encode(records)) + b"\n"
    replace_shared_file(directory / FAULT_RECORDS_FILE_NAME, content)
