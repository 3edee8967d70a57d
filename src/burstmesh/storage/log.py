"""The log of committed step records.

Entries are appended to `log`, and later moved to `log-archive` in abbreviated form. The last entry
of a step supersedes its earlier ones, and `log` follows the archive. A corrupt entry loses its own
step and no other, until a later entry replaces it.

A lone member also appends each entry to `log-copy`, which supplies the steps that `log` has lost.

Control entries are appended to `log-tail`, and the next step's record includes them.
"""

import threading
from array import array
from collections.abc import Container, Iterable, Iterator
from functools import partial

import msgspec
from msgspec.structs import replace

from burstmesh.config.members import Member
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError
from burstmesh.storage.files import Directory, DiskFullError, list_numbered_files, rewrite_file
from burstmesh.storage.fork_tag import ForkTag
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.storage.log_entries import (
    MAX_ENTRY_BYTES,
    LogEntry,
    ScannedEntry,
    StoredData,
    abbreviate_record,
    get_record_hash,
    is_abbreviated,
    is_unfinished_append,
    read_entry,
    read_entry_or_raise,
    scan_entries,
)
from burstmesh.storage.log_tail import TAIL_NAMES, LogTail
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import ChainHead, ControlEntry, SlotId, StepRecord, decode_amendments

FILE_NAME = "log"
ARCHIVE_NAME = "log-archive"
COPY_NAME = "log-copy"
DISCARDED_NAME = "log-discarded"
DISCARDED_AMENDMENTS_NAME = "log-discarded-amendments"
"""Only format 3 and earlier wrote these two."""
UNREADABLE_PREFIX = "unreadable-log-"
DROPPED_PREFIX = "dropped-record-"
"""An empty file, whose number is the first step of a corrupt tail that a start has truncated."""
MAX_APPEND_BYTES = 2 * MAX_ENTRY_BYTES
"""Bounds the entries that one `append` writes: those of one message's records."""

_NAMES = (ARCHIVE_NAME, FILE_NAME)
_LOCATION_NAMES = (*_NAMES, COPY_NAME)
_LOST = -1


class RecordLog:
    """One thread writes. Others may read, and see an entry only once it is durable."""

    def __init__(self, directory: Directory, fingerprint: bytes, founding_step: int = 0) -> None:
        """The members that records up to `founding_step` name are those of a parent run.

        Raise InputError if a file of the log belongs to another fork.
        """
        self.fork_tag = ForkTag(directory)
        self.founding_step = founding_step
        self._directory = directory
        self._fingerprint = fingerprint
        self._lock = threading.Lock()
        """Held while reading an entry, and while a file and its locations are replaced."""
        self._failed_names: set[str] = set()
        self._has_copy = False
        self._uncopied_entries: list[LogEntry] = []
        self._voted_entry: LogEntry | None = None
        self._load()

    @property
    def recent_bytes(self) -> int:
        """The size of the entries that are not archived."""
        return self._end_offsets[FILE_NAME]

    def list_lost_steps(self) -> list[int]:
        """Return the steps below the head that have had no intact entry since it was opened."""
        return sorted(self._lost_steps.copy())

    def list_damaged_steps(self) -> list[int]:
        """Return the lost steps, and those whose entry was corrupt when it was last read."""
        return sorted(self._lost_steps | self._corrupt_steps)

    def has_corrupt_tail(self) -> bool:
        """Return whether more than an unfinished append follows the last intact entry."""
        return not is_unfinished_append(self._directory, FILE_NAME, self.recent_bytes)

    def read_entry(self, step: int) -> LogEntry | None:
        """Return the entry of `step`, or None if it is not logged or is corrupt."""
        if self._voted_entry and self._voted_entry.record.step == step:
            return self._voted_entry
        if not 1 <= step <= len(self._locations) or self._locations[step - 1] == _LOST:
            return None  # Without the lock, whose holder may be waiting for the disk.
        with self._lock:
            scanned = read_entry(self._directory, *_split_location(self._locations[step - 1]))
        # Archiving skips a corrupt entry, whose location may then hold another step.
        if scanned and scanned.entry.record.step == step:
            self._corrupt_steps.discard(step)
            return scanned.entry
        self._corrupt_steps.add(step)
        return None

    def read_record(self, step: int) -> StepRecord | None:
        """Return the record of `step`, which is abbreviated if the step is old."""
        entry = self.read_entry(step)
        return entry.record if entry else None

    def read_complete_record(self, step: int) -> StepRecord | None:
        record = self.read_record(step)
        return None if record is None or is_abbreviated(record) else record

    def get_control_entries(self, step: int) -> tuple[ControlEntry, ...]:
        """Return the logged control entries between the records of `step` and `step + 1`."""
        return self._control_entries.get(step, ())

    def list_control_entries(self, first_step: int, last_step: int) -> list[ControlEntry]:
        """Return those that follow the records of `first_step` to `last_step`, in log order."""
        items = sorted(i for i in self._control_entries.copy().items() if i[0] >= first_step)
        return [entry for step, entries in items if step <= last_step for entry in entries]

    def get_last_slot(self, step: int) -> SlotId:
        """Return the last logged slot of `step`. Its digest is 0 if that record is lost."""
        entries = self.get_control_entries(step)
        return entries[-1].slot_id if entries else SlotId(step, 0, self._get_digest(step))

    def is_contradicted(self, slot_id: SlotId) -> bool:
        """Return whether the log shows that `slot_id` is of another history. It reads no file."""
        step, index = slot_id.position
        if not index:
            return self._get_digest(step) not in (0, slot_id.digest)
        has_successor = self._get_digest(step + 1) != 0  # First, as the log's thread sets it last.
        entries = self.get_control_entries(step)
        return entries[index - 1].slot_id != slot_id if index <= len(entries) else has_successor

    def read_latest_record(self) -> StepRecord | None:
        """Return the last complete record. It holds the amendments of all steps up to its own."""
        records = map(self.read_complete_record, range(self.head.step, 0, -1))
        return next(filter(None, records), None)

    def read_amendments(self) -> Amendments:
        """Return the committed amendments. A fork's last record holds them even if abbreviated."""
        record = self.read_record(self.head.step)
        if record is None or record == abbreviate_record(record):
            record = self.read_latest_record()
        return record.amendments if record else ()

    def list_amendment_changes(self, last_step: int) -> dict[int, Amendments]:
        """Return each list of amendments up to `last_step`, by the step that committed it.

        If that step's record is lost or abbreviated, the next complete one stands for it.
        """
        changes, previous = {0: self._fingerprint}, self._fingerprint
        for step, fingerprint in sorted(self._complete_fingerprints.copy().items()):
            if step <= last_step and fingerprint != previous:
                changes[step] = previous = fingerprint
        return {step: decode_amendments(fingerprint) for step, fingerprint in changes.items()}

    @property
    def last_reported_step(self) -> int:
        """The last step that the log holds, or that an earlier release has discarded."""
        return max([self.head.step, *self._discarded_fingerprints])

    def find_reported_amendments(self, step: int) -> Amendments | None:
        """Return the list of the logged or discarded record of `step`, if it is known.

        If that record is lost, a later one stands for it, which has the same settings for `step`.
        """
        if step <= self.head.step:
            fingerprints = self._complete_fingerprints
            fingerprint = fingerprints.get(step) or fingerprints.get(step + 1)
        else:
            later = (
                f for last_step, f in self._discarded_fingerprints.items() if last_step >= step
            )
            fingerprint = next(later, None)
        return decode_amendments(fingerprint) if fingerprint else None

    def scan_current_entries(self) -> Iterator[LogEntry]:
        """Yield the entries that no later one supersedes, in the order of the files."""
        for name in _LOCATION_NAMES:
            yield from self._scan_current_entries(name)

    def append(
        self,
        records: list[StepRecord],
        committed_at: float,
        stored_data: StoredData = StoredData.GRADIENT,
    ) -> None:
        """Durably log ascending `records`. Repeat the call after WriteError.

        Those on the way to a snapshot may omit steps, which are then lost.
        Raise InputError, and log none of them, if one contradicts a logged record.
        """
        self.check_records(records, allows_gaps=stored_data != StoredData.GRADIENT)
        entries = []
        for record in records:
            known = self.read_entry(record.step)
            if not known or stored_data != StoredData.NOTHING:
                time = known.committed_at if known else committed_at
                entries.append(LogEntry(record, time, stored_data))
        self.add_entries(entries)

    def append_control_entries(self, entries: tuple[ControlEntry, ...]) -> None:
        """Durably log consecutive `entries`, unless another slot follows their parent by now."""
        step = entries[0].step
        if entries[0].parent_id == self.get_last_slot(step) and not self._get_digest(step + 1):
            entries = self.get_control_entries(step) + entries
            for tail in self._tails[: 1 + self._has_copy]:
                tail.write_entries(entries)
            self._index_control_entries(step, entries)

    def check_records(self, records: list[StepRecord], allows_gaps: bool = True) -> None:
        """Raise InputError if one of the ascending `records` contradicts a logged record."""
        head = self.head
        for record in records:
            if record.step > head.step:
                is_after_gap = record.step > head.step + 1 and allows_gaps
                is_consistent, head = is_after_gap or head.is_parent_of(record), _get_head(record)
            else:
                known = self.read_entry(record.step)
                known_hash = known and get_record_hash(known.record)
                is_consistent = known_hash in (None, get_record_hash(record))
            entries = self.get_control_entries(record.step - 1)
            if not is_consistent or record.control_entries[: len(entries)] != entries:
                raise InputError(self.describe_contradiction(record.step))

    def describe_contradiction(self, step: int) -> str:
        return (
            f"the committed history at step {step} contradicts the log of "
            f"{self._directory}, so the history has split, as it can after a majority was "
            "restored from backups; compare the members' directories with `burstmesh "
            "verify`, and move this data directory away to follow the other members"
        )

    def repair_entries(self, entries: Iterable[LogEntry], is_committed: bool) -> None:
        """Log those of `entries` that replace a damaged or abbreviated one. `held_step` stays.

        An entry must have the hash that the log names for its step. If the log names none, the
        entry counts only with `is_committed`. One without a time gets that of a later one.
        """
        repairs: dict[int, LogEntry] = {}
        head_entry = self.read_entry(self.head.step)
        for entry in sorted(entries, key=lambda entry: -entry.record.step):
            record, step = entry.record, entry.record.step
            known, successor = self.read_entry(step), repairs.get(step + 1)
            successor = successor or self.read_entry(step + 1)
            if known:
                is_valid = known.record != record and known.record == abbreviate_record(record)
            elif successor:
                is_valid = successor.record.parent_hash == get_record_hash(record)
            else:
                is_valid = is_committed and step <= self.head.step
            if is_valid:
                time = entry.committed_at or (successor or head_entry or entry).committed_at
                repairs[step] = LogEntry(record, time, StoredData.NOTHING)
        self.add_entries([repairs[step] for step in sorted(repairs)])

    def add_entries(self, entries: list[LogEntry]) -> None:
        """Durably log `entries`, whose predecessors may be lost."""
        self._extend_copy()  # First, so that repeated calls do not grow `log` while this fails.
        for scanned in self._append_to_file(FILE_NAME, entries):
            self._index_entry(FILE_NAME, scanned)
        self._uncopied_entries = entries
        self._extend_copy()

    def merge_voted_entry(self, entry: LogEntry) -> None:
        """Make a lone member's vote the head, in memory. Only for a reader."""
        self._voted_entry = entry
        self._index_entry(FILE_NAME, ScannedEntry(entry, self.recent_bytes, self.recent_bytes))

    def restore_copied_entries(self) -> None:
        """Append to `log` the entries that only its copy has. Only at start-up."""
        # The last entry in the file names the held step.
        steps = [*sorted(self.copied_steps - {self.held_step}), self.held_step]
        self.add_entries(list(filter(None, map(self.read_entry, steps))))
        self.copied_steps.clear()

    def write_copy(self) -> None:
        """Atomically replace the copy with the entries of `log`, and append to both from now on."""
        temporary_name, _ = self._write_partial_file(COPY_NAME, self._scan_kept_entries(FILE_NAME))
        self._directory.sync(temporary_name)  # Also if it is empty, or it stays open for writing.
        self._directory.rename(temporary_name, COPY_NAME)
        self._end_offsets[COPY_NAME] = self._end_offsets.pop(temporary_name)
        self._has_copy, self._uncopied_entries = True, []
        self._directory.sync(COPY_NAME)

    def archive_before(self, first_recent_step: int, complete_steps: Container[int]) -> None:
        """Move earlier entries to the archive.

        They are abbreviated unless they are in `complete_steps` or change the amendments.
        """
        if self._has_copy:
            copies = (scanned.entry for scanned in scan_entries(self._directory, COPY_NAME))
            damaged = [entry for entry in copies if not self.read_entry(entry.record.step)]
            self.repair_entries(damaged, is_committed=True)
        changes = self.list_amendment_changes(first_recent_step)
        old_entries = [
            entry
            if entry.record.step in complete_steps or entry.record.step in changes
            else replace(entry, record=abbreviate_record(entry.record))
            for entry in self._scan_kept_entries(FILE_NAME)
            if entry.record.step < first_recent_step
        ]
        for entry, offset, _ in self._append_to_file(ARCHIVE_NAME, old_entries):
            self._locations[entry.record.step - 1] = _get_location(ARCHIVE_NAME, offset)
            if is_abbreviated(entry.record):
                self._complete_fingerprints.pop(entry.record.step, None)
        self._remove_entries_before(first_recent_step)
        if self._has_copy:
            self.write_copy()

    def replace_unreadable_files(self) -> None:
        """Replace each file that has an unreadable page with a copy of its intact entries.

        The original gets UNREADABLE_PREFIX, since the page may become readable. Only at start-up.
        """
        for name in sorted(self._unreadable_names):
            temporary_name, _ = self._write_partial_file(name, self._scan_current_entries(name))
            number = max(list_numbered_files(self._directory, UNREADABLE_PREFIX), default=0) + 1
            self._directory.rename(temporary_name, _get_replacement_name(name))
            self._directory.rename(name, f"{UNREADABLE_PREFIX}{number}")
            finish_replacements(self._directory)
        if self._unreadable_names:
            self._load()
        if self._unreadable_names:
            raise ReadError(f"cannot read the new copy of the log in {self._directory}")

    def mark_dropped_step(self) -> None:
        """Durably store the first step of the corrupt tail, before that tail is removed."""
        name = f"{DROPPED_PREFIX}{self.head.step + 1}"
        self._directory.truncate(name, 0)
        self._directory.sync(name)

    def has_dropped_tail(self) -> bool:
        """Return whether a start has removed a corrupt record whose step is not logged again."""
        return max(list_numbered_files(self._directory, DROPPED_PREFIX), default=0) > self.head.step

    def drop_invalid_tail(self) -> None:
        for name in _NAMES:
            if self._directory.get_size(name) > self._end_offsets[name]:
                self._directory.truncate(name, self._end_offsets[name])
        for tail in self._tails:
            tail.drop_invalid_frames()

    def _extend_copy(self) -> None:
        if self._has_copy:
            self._append_to_file(COPY_NAME, self._uncopied_entries)
        self._uncopied_entries = []

    def _load(self) -> None:
        self._discarded_fingerprints: dict[int, bytes] = {}
        """The fingerprints of discarded records, by the ascending last step that had each."""
        if frame := read_frame(self._directory, DISCARDED_AMENDMENTS_NAME):
            self._discarded_fingerprints = msgspec.msgpack.decode(
                frame.payload, type=dict[int, bytes]
            )
        self.head = ChainHead.from_fingerprint(self._fingerprint)
        self.held_step = 0
        """The last logged step whose state the directory has held."""
        self.member_changes: dict[int, tuple[Member, ...]] = {}
        self._complete_fingerprints: dict[int, bytes] = {}
        self._distinct_fingerprints: dict[bytes, bytes] = {}
        """Equal ones share one object, since each holds a list of amendments."""
        self.request_slots: dict[tuple[str, int], SlotId] = {}
        """The slot of each control entry, by its member and request id."""
        self._control_entries: dict[int, tuple[ControlEntry, ...]] = {}
        self._digests = array("Q", [SlotId.from_hash(0, 0, self._fingerprint).digest])
        """The `SlotId.digest` of each step's record, or 0 if it is lost."""
        self._locations = array("q")
        self._lost_steps: set[int] = set()
        self._corrupt_steps: set[int] = set()
        self._unreadable_names: set[str] = set()
        self._end_offsets = dict.fromkeys(_NAMES, 0)
        for name in _NAMES:
            on_read_error = partial(self._unreadable_names.add, name)
            for scanned in scan_entries(self._directory, name, 0, on_read_error):
                self.fork_tag.check_tag(name, scanned.entry.fork_id)
                record = scanned.entry.record
                if record.step != self.head.step + 1 or self.head.is_parent_of(record):
                    self._index_entry(name, scanned)
                    self._end_offsets[name] = scanned.end
        self.appended_step = self.head.step
        """The head at the time of opening, without the steps of the copy and of the vote."""
        self.copied_steps: set[int] = set()
        """The steps that only the copy has."""
        self._merge_copy()
        self._tails = [LogTail(self._directory, name, self.fork_tag) for name in TAIL_NAMES]
        for entry in (entry for tail in self._tails for entry in tail.entries):
            step = entry.step
            if entry.parent_id == self.get_last_slot(step) and not self._get_digest(step + 1):
                self._index_control_entries(step, (*self.get_control_entries(step), entry))

    def _get_digest(self, step: int) -> int:
        return self._digests[step] if 0 <= step < len(self._digests) else 0

    def _index_control_entries(self, step: int, entries: tuple[ControlEntry, ...]) -> None:
        for entry in entries[len(self.get_control_entries(step)) :]:
            self.request_slots[entry.member, entry.request_id] = entry.slot_id
        if entries:
            self._control_entries[step] = entries

    def _merge_copy(self) -> None:
        for entry, offset, end in scan_entries(self._directory, COPY_NAME):
            self.fork_tag.check_tag(COPY_NAME, entry.fork_id)
            step = entry.record.step
            if step == self.head.step + 1 and not self.head.is_parent_of(entry.record):
                return
            if step in self._lost_steps:
                entry = replace(entry, stored_data=StoredData.NOTHING)  # `held_step` stays.
            if step in self._lost_steps or step > self.head.step:
                self._index_entry(COPY_NAME, ScannedEntry(entry, offset, end))
                self.copied_steps.add(step)

    def _index_entry(self, name: str, scanned: ScannedEntry) -> None:
        record = scanned.entry.record
        self._lost_steps.update(range(len(self._locations) + 1, record.step))
        self._locations.extend([_LOST] * (record.step - len(self._locations)))
        self._locations[record.step - 1] = _get_location(name, scanned.offset)
        if not is_abbreviated(record):
            shared = self._distinct_fingerprints.setdefault(record.fingerprint, record.fingerprint)
            self._complete_fingerprints[record.step] = shared
        if record.members and record.step > self.founding_step:
            self.member_changes[record.step] = record.members
        if scanned.entry.stored_data != StoredData.NOTHING:
            self.held_step = record.step
        head = _get_head(record)
        self._index_control_entries(record.step - 1, record.control_entries)
        self._digests.extend([0] * (record.step + 1 - len(self._digests)))
        self._digests[record.step] = SlotId.from_hash(record.step, 0, head.record_hash).digest
        if record.step >= self.head.step:
            self.head = head
        # Last, so that another thread finds the members of a step that is no longer lost.
        self._lost_steps.discard(record.step)
        self._corrupt_steps.discard(record.step)

    def _scan_current_entries(self, name: str) -> Iterator[LogEntry]:
        for entry, offset, _ in scan_entries(self._directory, name):
            step = entry.record.step
            if step <= self.head.step and self._locations[step - 1] == _get_location(name, offset):
                yield entry

    def _scan_kept_entries(self, name: str) -> Iterator[LogEntry]:
        """Yield the current entries, and raise ReadError if a skipped one may be intact."""
        scanned_steps = set()
        for entry in self._scan_current_entries(name):
            scanned_steps.add(entry.record.step)
            yield entry
        for step, location in enumerate(self._locations, 1):
            entry_name, offset = _split_location(location)
            if entry_name == name and location != _LOST and step not in scanned_steps:
                self._corrupt_steps.add(step)
                scanned = read_entry_or_raise(self._directory, name, offset)
                if scanned and scanned.entry.record.step == step:
                    raise ReadError(f"cannot read step {step} from {self._directory}/{name}")

    def _write_partial_file(
        self, name: str, entries: Iterable[LogEntry]
    ) -> tuple[str, list[ScannedEntry]]:
        temporary_name = f"partial-{name}"
        self._directory.remove(temporary_name)
        self._directory.truncate(temporary_name, 0)
        self._end_offsets[temporary_name] = 0
        try:
            return temporary_name, self._append_to_file(temporary_name, entries)
        except DiskFullError:
            self._directory.remove(temporary_name)
            raise

    def _append_to_file(self, name: str, entries: Iterable[LogEntry]) -> list[ScannedEntry]:
        offset, written, tag = self._end_offsets[name], [], self.fork_tag.get_written_tag()
        if name in self._failed_names:
            self._directory.truncate(name, offset)
        self._failed_names.add(name)
        for entry in (replace(entry, fork_id=tag) for entry in entries):
            end = write_frame(self._directory, name, offset, msgspec.msgpack.encode(entry))
            written.append(ScannedEntry(entry, offset, end))
            offset = end
        if written:
            self._directory.sync(name)
        self._failed_names.remove(name)
        self._end_offsets[name] = offset
        return written

    def _remove_entries_before(self, first_step: int) -> None:
        """Atomically replace `log` with its current entries from `first_step` on."""
        entries = (e for e in self._scan_kept_entries(FILE_NAME) if e.record.step >= first_step)
        temporary_name, written = self._write_partial_file(FILE_NAME, entries)
        with self._lock:
            self._directory.rename(temporary_name, FILE_NAME)
            self._end_offsets[FILE_NAME] = self._end_offsets.pop(temporary_name)
            for entry, offset, _ in written:
                self._locations[entry.record.step - 1] = _get_location(FILE_NAME, offset)
        self._directory.sync(FILE_NAME)


def rewrite_last_append(directory: Directory) -> None:
    """Make the entries durable that an earlier process may have failed to sync."""
    rewrite_file(directory, FILE_NAME, max(0, directory.get_size(FILE_NAME) - MAX_APPEND_BYTES))
    for name in TAIL_NAMES:
        rewrite_file(directory, name)


def finish_replacements(directory: Directory) -> None:
    """Give the copy of an unreadable file its name, if the original no longer has that name."""
    names = directory.list_files()
    for name in _NAMES:
        if (replacement_name := _get_replacement_name(name)) in names and name not in names:
            directory.rename(replacement_name, name)
            directory.sync(name)


def _get_replacement_name(name: str) -> str:
    return f"partial-replacement-{name}"


def _get_location(name: str, offset: int) -> int:
    return len(_LOCATION_NAMES) * offset + _LOCATION_NAMES.index(name)


def _split_location(location: int) -> tuple[str, int]:
    offset, name_index = divmod(location, len(_LOCATION_NAMES))
    return _LOCATION_NAMES[name_index], offset


def _get_head(record: StepRecord) -> ChainHead:
    head = ChainHead.from_record(record)
    return replace(head, record_hash=get_record_hash(record)) if is_abbreviated(record) else head
