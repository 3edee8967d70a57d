"""The hosts that a pool has excluded or quarantined. The records outlive the peer's process."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.pool.domains import HostKey, is_same_domain, list_worker_keys
from burstmesh.transfer.messages import Host, Registration


class FaultRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    host: Host
    reason: str
    keys: frozenset[HostKey] = frozenset()
    """The record covers each worker with one of these. A quarantine of an old release has none."""
    sibling_names: frozenset[str] = frozenset()
    """The other containers of that kernel, which keep their names after a reboot."""
    counterpart_keys: frozenset[HostKey] = frozenset()
    """Those of the other hosts in the mismatch that has caused a quarantine."""

    def covers_worker(self, registration: Registration) -> bool:
        return not self.keys.isdisjoint(list_worker_keys(registration))

    def has_counterpart(self, registration: Registration) -> bool:
        return not self.counterpart_keys.isdisjoint(list_worker_keys(registration))

    def may_cover_host(self, host: Host) -> bool:
        """Return whether `host` may be the recorded one after a reboot, or in another container."""
        return host.name in (self.host.name, *self.sibling_names) or is_same_domain(self.host, host)


class FaultRecords(msgspec.Struct, frozen=True):
    exclusions: tuple[FaultRecord, ...] = ()
    quarantines: tuple[FaultRecord, ...] = ()
    is_incomplete: bool = False
    """The stored records were unreadable, so any host may be a faulty one.

    Only an operator clears this, since such a host may return at any later time.
    """

    def add_exclusion(self, exclusion: FaultRecord) -> "FaultRecords":
        return replace(self, exclusions=(*self.exclusions, exclusion))

    def remove_quarantines(self, removed: Iterable[FaultRecord]) -> "FaultRecords":
        removed = set(removed)
        return replace(self, quarantines=tuple(q for q in self.quarantines if q not in removed))

    def readmit_host(self, name: str | None) -> "FaultRecords":
        """Return the records without host `name`. None ends `is_incomplete`."""
        if name is None:
            if not self.is_incomplete:
                raise InputError("the records are complete: there is no unlisted host to readmit")
            return replace(self, is_incomplete=False)
        names = {record.host.name for record in (*self.exclusions, *self.quarantines)}
        if name not in names:
            problem = "is neither excluded nor quarantined"
            if self.is_incomplete:
                problem = "is not listed, and --unlisted readmits all such hosts"
            listed = ", ".join(sorted(names)) or "no such host"
            raise InputError(f"host {name!r} {problem}; the records list {listed}")
        return replace(
            self,
            exclusions=tuple(record for record in self.exclusions if record.host.name != name),
            quarantines=tuple(record for record in self.quarantines if record.host.name != name),
        )


class FaultRecordStorage(NamedTuple):
    initial: FaultRecords
    save: Callable[[FaultRecords, Callable[[], None]], None]
    """Repeats the write until the records are durable, and then calls its second argument."""


class FaultLedger:
    """Holds the current records, and writes each change. Calls `on_saved` after each write."""

    def __init__(self, storage: FaultRecordStorage | None, on_saved: Callable[[], None]) -> None:
        self.records = storage.initial if storage else FaultRecords()
        self.is_outdated: Callable[[], bool] = lambda: False
        """Whether the log has lost a record that may hold an exclusion."""
        self._saved_records = self.records
        self._storage = storage
        self._on_saved = on_saved

    @property
    def is_saved(self) -> bool:
        """Whether a restarted peer would know every exclusion and quarantine."""
        records, saved = self.records, self._saved_records
        return {*records.exclusions, *records.quarantines} <= {
            *saved.exclusions,
            *saved.quarantines,
        }

    def set_records(self, records: FaultRecords) -> None:
        """The write is submitted at once, so that the caller can wait for the disk queue."""
        if records != self.records:
            self.records = records
            self._write_records()

    def load_records(self, records: FaultRecords) -> None:
        """Adopt durable `records` before the first worker connects."""
        self.records = self._saved_records = records

    def find_exclusion(self, registration: Registration) -> FaultRecord | None:
        return next((r for r in self.records.exclusions if r.covers_worker(registration)), None)

    def find_quarantine(self, registration: Registration) -> FaultRecord | None:
        return next((r for r in self.records.quarantines if r.covers_worker(registration)), None)

    def _write_records(self) -> None:
        if self._storage:
            self._storage.save(self.records, partial(self._finish_write, self.records))
        else:
            self._saved_records = self.records

    def _finish_write(self, records: FaultRecords) -> None:
        self._saved_records = records
        self._on_saved()
