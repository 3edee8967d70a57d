"""The hosts that a pool has excluded or quarantined. The records outlive the peer's process."""

import uuid
from collections.abc import Callable, Iterable
from functools import partial, reduce
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.pool.domains import HostKey, is_same_domain, list_worker_keys
from burstmesh.runtime import Runtime
from burstmesh.transfer.messages import Host, Registration

_UNLISTED_HOSTS = ""
_MAX_EVENT_COUNT = 1000
_OBSOLETE_FIELDS = frozenset(
    ["audited_steps", "retracted_steps", "revision", "confirmed_domains", "failure_domains"]
)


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


class FaultRecords(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """The content of hosts.json. Its field names are those of the earlier releases."""

    version: Literal[1] = 1
    exclusions: tuple[FaultRecord, ...] = ()
    quarantines: tuple[FaultRecord, ...] = msgspec.field(default=(), name="suspicions")
    is_incomplete: bool = False
    """An earlier file was unreadable, so any host may be an excluded one.

    Only an operator clears this, since an excluded host may return at any later time.
    """
    readmission_events: dict[str, str] = msgspec.field(default_factory=dict, name="readmissions")
    """The host name of each `readmit` by a random id. The name is empty for `--unlisted`."""
    exclusion_events: dict[str, str] = msgspec.field(default_factory=dict, name="accusations")
    """The same for the latest exclusions. They show which readmissions a copy has made since."""

    @classmethod
    def decode_json(cls, content: bytes) -> "FaultRecords":
        """Accept the files of all releases. Raise ValueError if `content` is invalid."""
        fields = msgspec.json.decode(content, type=dict[str, Any])
        inactive = msgspec.convert(fields.pop("inactive_suspicions", ()), tuple[FaultRecord, ...])
        records = msgspec.convert({k: fields[k] for k in fields.keys() - _OBSOLETE_FIELDS}, cls)
        return replace(records, quarantines=(*records.quarantines, *inactive))

    @classmethod
    def create_incomplete(cls) -> "FaultRecords":
        """Return the replacement of records that are unreadable."""
        return cls(is_incomplete=True)._add_exclusion_event(_UNLISTED_HOSTS)

    def add_exclusion(self, exclusion: FaultRecord) -> "FaultRecords":
        records = replace(self, exclusions=(*self.exclusions, exclusion))
        return records._add_exclusion_event(exclusion.host.name)

    def remove_quarantines(self, removed: Iterable[FaultRecord]) -> "FaultRecords":
        removed = set(removed)
        return replace(self, quarantines=tuple(q for q in self.quarantines if q not in removed))

    def merge_copy(self, copy: "FaultRecords") -> "FaultRecords":
        """Return the exclusions of both that no later readmission has ended.

        The quarantines of `copy` are ignored, since they may have ended without a readmission.
        """
        own, other = self._apply_readmissions(copy), copy._apply_readmissions(self)
        return replace(
            own,
            exclusions=tuple(dict.fromkeys([*own.exclusions, *other.exclusions])),
            is_incomplete=own.is_incomplete or other.is_incomplete,
            exclusion_events=copy.exclusion_events | self.exclusion_events,
            readmission_events=copy.readmission_events | self.readmission_events,
        )

    def describe_new_exclusions(self, earlier: "FaultRecords") -> str:
        """Return the names of the hosts whose exclusion `earlier` lacks."""
        names = {record.host.name for record in self.exclusions if record not in earlier.exclusions}
        return ", ".join(sorted(names))

    def readmit_host(self, name: str | None) -> "FaultRecords":
        """Return the records without host `name`. None ends `is_incomplete`."""
        names = {record.host.name for record in (*self.exclusions, *self.quarantines)}
        if name is None and not self.is_incomplete:
            raise InputError("hosts.json is complete: there is no unlisted host to readmit")
        if name is not None and name not in names:
            problem = "is neither excluded nor quarantined"
            if self.is_incomplete:
                problem = "is not listed, and --unlisted readmits all such hosts"
            listed = ", ".join(sorted(names)) or "no such host"
            raise InputError(f"hosts.json: host {name!r} {problem}; it lists {listed}")
        name = name or _UNLISTED_HOSTS
        events = self.readmission_events | {uuid.uuid4().hex: name}
        return replace(self._remove_host(name), readmission_events=events)

    def _add_exclusion_event(self, name: str) -> "FaultRecords":
        items = [*self.exclusion_events.items(), (uuid.uuid4().hex, name)]
        return replace(self, exclusion_events=dict(items[-_MAX_EVENT_COUNT:]))

    def _apply_readmissions(self, other: "FaultRecords") -> "FaultRecords":
        """Apply those that only `other` records, unless it lacks an exclusion of that host."""
        names = {n for k, n in other.readmission_events.items() if k not in self.readmission_events}
        names -= {n for k, n in self.exclusion_events.items() if k not in other.exclusion_events}
        return reduce(FaultRecords._remove_host, names, self)

    def _remove_host(self, name: str) -> "FaultRecords":
        if name == _UNLISTED_HOSTS:
            return replace(self, is_incomplete=False)
        return replace(
            self,
            exclusions=tuple(record for record in self.exclusions if record.host.name != name),
            quarantines=tuple(record for record in self.quarantines if record.host.name != name),
        )


class FaultRecordStorage(NamedTuple):
    initial: FaultRecords
    save: Callable[[FaultRecords, Callable[[], None]], None]
    """Repeats the write until the records are durable, and then calls its second argument."""
    is_saved: bool = True
    """Whether `initial` is durable."""


class FaultLedger:
    """Holds the current records, and writes each change. Calls `on_saved` after each write."""

    def __init__(
        self, runtime: Runtime, storage: FaultRecordStorage | None, on_saved: Callable[[], None]
    ) -> None:
        self.records = storage.initial if storage else FaultRecords()
        self.is_outdated: Callable[[], bool] = lambda: False
        """Whether other labs hold a copy of the exclusions that has not been merged."""
        self._saved_records = self.records if not storage or storage.is_saved else FaultRecords()
        self._storage = storage
        self._on_saved = on_saved
        if self._saved_records != self.records:
            runtime.call_later(0, self._write_records)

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
