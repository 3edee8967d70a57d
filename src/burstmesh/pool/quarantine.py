"""Decides which hosts a pool trusts.

| State       | Computes                            | Ends with                                   |
|-------------|-------------------------------------|---------------------------------------------|
| Trusted     | Everything                          | A mismatch, or another fault                |
| Unverified  | Everything; its sums wait for audits| One match                                   |
| Quarantined | Only duplicates                     | RETURN_MATCH_COUNT matches, or one mismatch |
| Excluded    | Nothing; its workers are refused    | `burstmesh readmit`                         |

A host is unverified if it may be a recorded one under another boot id or name, or if one of its
results had a mismatch that is no proof of a fault.
"""

import logging
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import choose_host_keys, is_independent, list_host_keys
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import Host

logger = logging.getLogger(__name__)

RETURN_MATCH_COUNT = 20
_PEER_FAULT_TRANSFER_COUNT = 4
"""This many corrupt transfers of one assignment, with several hosts, are the peer's fault."""
_EXCLUSION_TRANSFER_COUNT = 6
"""That of three quarantines. Duplicates send no sums, so their matches do not refute this fault."""
_MAX_HOST_COUNT = 4096


class HostMonitor:
    """Calls `on_distrust` with the names of the hosts that it has quarantined or excluded."""

    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        on_distrust: Callable[[str], None],
        on_peer_fault: Callable[[str], None],
    ) -> None:
        self._context = context
        self._manager = manager
        self._ledger = manager.ledger
        self._on_distrust = on_distrust
        self._on_peer_fault = on_peer_fault
        self._verifications: dict[str, bool] = {}
        """By machine id: whether its latest duplicate since the latest record has matched."""
        self._match_counts: Counter[FaultRecord] = Counter()
        self._matched_steps: dict[Host, int] = {}
        """The step of each host's latest match."""
        self._corrupt_machine_ids: set[str] = set()
        """The machines that have had one corrupt transfer."""
        self._corrupt_transfers: deque[frozenset[str | None]] = deque(maxlen=_MAX_HOST_COUNT)
        """The machine ids of the ends of each that no fault explains yet. None is the peer."""
        self._peer_counterpart_ids: list[str] = []
        """The machine of each one with the peer, since the last delivered assignment."""

    def is_unverified(self, worker: Worker) -> bool:
        if (is_verified := self._verifications.get(worker.machine_id)) is not None:
            return not is_verified
        records = self._ledger.records
        return records.is_incomplete or any(
            record.may_cover_host(worker.host)
            for record in (*records.exclusions, *records.quarantines)
        )

    def may_be_recorded(self, worker: Worker) -> bool:
        """Return whether its host may be an excluded or quarantined one under another identity."""
        records = self._ledger.records
        return not self._verifications.get(worker.machine_id) and any(
            record.keys and record.may_cover_host(worker.host)
            for record in (*records.exclusions, *records.quarantines)
        )

    def require_verification(self, workers: Iterable[Worker]) -> None:
        self._verifications |= {worker.machine_id: False for worker in workers}

    def add_match(self, workers: Iterable[Worker], step: int) -> None:
        """Record that the results of `workers` for one task of `step` are equal."""
        ended: set[FaultRecord] = set()
        for worker in {worker.machine_id: worker for worker in workers}.values():
            self._matched_steps.pop(worker.host, None)
            self._matched_steps[worker.host] = step
            if self.is_unverified(worker):
                self._verifications[worker.machine_id] = True
            if record := self._ledger.find_quarantine(worker.registration):
                self._match_counts[record] += 1
                if self._match_counts[record] == RETURN_MATCH_COUNT:
                    logger.warning("host %s has returned from quarantine", worker.host.name)
                    self._context.record_event("quarantine_ended", worker, host=worker.host.name)
                    ended.add(record)
            quarantines = self._ledger.records.quarantines
            ended.update(q for q in quarantines if not q.keys and q.host == worker.host)
        while len(self._matched_steps) > _MAX_HOST_COUNT:
            del self._matched_steps[next(iter(self._matched_steps))]
        self._ledger.set_records(self._ledger.records.remove_quarantines(ended))

    def handle_delivered_assignment(self) -> None:
        """The peer has received all of its sums intact, so a later corruption is another fault."""
        self._peer_counterpart_ids.clear()

    def add_corrupt_transfer(self, subject: str, ends: Collection[Worker | None]) -> None:
        """A `subject` has contradicted its checksum between `ends`, of which None is the peer.

        Either end may be the cause. The value is discarded, so one such event has no effect.
        """
        self._context.record_event("checksum_mismatch", next(iter(ends)))
        names = (f"worker {w.name} on host {w.host.name}" if w else "the peer" for w in ends)
        description = f"a {subject} contradicts its checksum at {' or '.join(names)}"
        logger.warning("step %d: %s, and is discarded", self._context.step_id.step, description)
        workers = {worker.machine_id: worker for worker in ends if worker}
        repeated = [w for w in workers.values() if w.machine_id in self._corrupt_machine_ids]
        counterpart_ids = self._peer_counterpart_ids
        if None in ends:
            counterpart_ids.extend(workers)
            is_frequent = len(counterpart_ids) >= _PEER_FAULT_TRANSFER_COUNT
            if not workers or (is_frequent and len(set(counterpart_ids)) > 1):
                self._corrupt_machine_ids -= set(counterpart_ids)
                counterpart_ids.clear()
                self._forget_transfers(None)
                suffix = ", after a transfer with another host" if workers else ""
                self._on_peer_fault(description + suffix)
                return
        self._corrupt_machine_ids.symmetric_difference_update(workers)
        self._corrupt_transfers.append(frozenset(w.machine_id if w else None for w in ends))
        for worker in repeated:
            if self._is_transfer_fault_proven(worker.machine_id):
                self.exclude_host(worker, "had the corrupt transfers of three quarantines")
        self.quarantine_hosts(repeated, f"had two corrupt transfers, the second of a {subject}")

    def quarantine_hosts(self, workers: Collection[Worker], reason: str) -> None:
        """Quarantine those hosts of `workers` that are still trusted."""
        records = {worker.machine_id: self._create_record(worker, reason) for worker in workers}
        added = {w.machine_id: w for w in workers if self._manager.is_trusted(w)}
        other_ids = self._list_other_machines(added.values())
        for machine_id, worker in added.items():
            self._context.record_event("quarantine", worker, host=worker.host.name, reason=reason)
            keys = (k for i, other in records.items() if i != machine_id for k in other.keys)
            self._add_quarantine(replace(records[machine_id], counterpart_keys=frozenset(keys)))
        if added:
            self._report_distrust((worker.host for worker in added.values()), other_ids)

    def quarantine_peer_machine(self, host: Host, reason: str) -> None:
        """`host` is the peer's. The record also covers workers that connect later."""
        if all(
            record.host != host or not record.keys for record in self._ledger.records.quarantines
        ):
            self._context.record_event("quarantine", host=host.name, reason=reason)
            self._add_quarantine(FaultRecord(host, reason, list_host_keys(host)))
            self._report_distrust([host])

    def exclude_host(self, worker: Worker, reason: str) -> None:
        if self._ledger.find_exclusion(worker.registration):
            return
        logger.error("excluding host %s: its worker %s %s", worker.host.name, worker.name, reason)
        self._context.record_event("exclusion", worker, host=worker.host.name, reason=reason)
        other_ids = self._list_other_machines([worker])
        self._forget_transfers(worker.machine_id)
        records = self._ledger.records.add_exclusion(self._create_record(worker, reason))
        ended = (q for q in records.quarantines if q.covers_worker(worker.registration))
        self._ledger.set_records(records.remove_quarantines(ended))
        self._report_distrust([worker.host], other_ids)

    def set_records(self, records: FaultRecords) -> None:
        """Adopt a readmission, or the exclusions of the log that a restored directory lacked."""
        earlier = self._ledger.records
        self._ledger.set_records(records)
        if hosts := [r.host for r in records.exclusions if r not in earlier.exclusions]:
            logger.warning("the log excludes host %s", ", ".join(host.name for host in hosts))
            self._report_distrust(hosts)

    def _is_transfer_fault_proven(self, machine_id: str) -> bool:
        """Return whether it has many corrupt transfers, and two remain whichever other is faulty.

        The peer counts as another machine only if it has a corrupt transfer with a third.
        """
        own = [ends for ends in self._corrupt_transfers if machine_id in ends]
        counts = Counter(end for ends in own for end in ends if end != machine_id)
        if not any(None in ends and machine_id not in ends for ends in self._corrupt_transfers):
            del counts[None]
        is_explained = len(own) - max(counts.values(), default=0) < 2
        return len(own) >= _EXCLUSION_TRANSFER_COUNT and not is_explained

    def _forget_transfers(self, machine_id: str | None) -> None:
        for ends in [ends for ends in self._corrupt_transfers if machine_id in ends]:
            self._corrupt_transfers.remove(ends)

    def _list_other_machines(self, workers: Collection[Worker]) -> set[str]:
        """Return the ids of the verified machines that cannot be those of `workers`."""

        def is_other(other: Worker, worker: Worker) -> bool:
            is_clone = other.host == worker.host and other.machine_id != worker.machine_id
            return is_independent(other, worker) or (is_clone and other.ready_at <= worker.heard_at)

        return {
            other.machine_id
            for other in self._manager.ready
            if not self.is_unverified(other) and all(is_other(other, w) for w in workers)
        }

    def _create_record(self, worker: Worker, reason: str) -> FaultRecord:
        keys = choose_host_keys(worker, self._manager.ready)
        return FaultRecord(worker.host, reason, keys, self._manager.list_sibling_names(worker.host))

    def _add_quarantine(self, record: FaultRecord) -> None:
        step = self._matched_steps.get(record.host)
        logger.error(
            "quarantining host %s: it %s; check %s with `burstmesh verify --recompute`",
            record.host.name,
            record.reason,
            f"the steps after its last match in step {step}" if step else "all steps with its work",
        )
        del self._match_counts[record]
        records = self._ledger.records
        self._ledger.set_records(replace(records, quarantines=(*records.quarantines, record)))

    def _report_distrust(self, hosts: Iterable[Host], verified_ids: Iterable[str] = ()) -> None:
        manager, names = self._manager, ", ".join(dict.fromkeys(host.name for host in hosts))
        self._verifications = {i: False for i, value in self._verifications.items() if not value}
        self._verifications |= dict.fromkeys(verified_ids, True)
        for worker in list(manager.connected.values()):
            if self._ledger.find_exclusion(worker.registration):
                manager.remove_worker(worker)
        if not manager.list_computing():
            logger.error(
                "the pool has no trusted host, so this lab only votes; "
                "add a host, or run `burstmesh readmit` for a healthy one"
            )
        self._on_distrust(names)
