"""What a pool's cores did. It is only displayed: no decision or checksum depends on it."""

import statistics
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias
from weakref import WeakKeyDictionary

import msgspec

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import CpuSet, Name, Quantity, Report

DelayCause = Literal["slow attempt", "queued attempt", "death", "straggler", "audit", "transfer"]
Total: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1e24)]
_SAMPLE_INTERVAL_S = 0.02
"""For each 100 workers. A sample reads them all, and each of their connections requests one."""


class CoreTime(msgspec.Struct, frozen=True, array_like=True):
    """Core-seconds. The part of `held_s` that the others leave was idle."""

    held_s: Quantity = 0.0
    useful_s: Quantity = 0.0
    """Compute threads' CPU time in attempts whose sums were used."""
    repeated_s: Quantity = 0.0
    """The same in all other attempts, in audits and in canaries."""
    transfer_s: Quantity = 0.0
    """The CPU time of the workers' and aggregators' other threads, and of their start-up."""
    shard_count: Quantity = 0
    """The delivered shards that `useful_s` stands for."""


class LabTotals(msgspec.Struct, frozen=True, array_like=True):
    """A lab's contribution to the whole run."""

    tokens: Total = 0
    held_s: Total = 0.0
    """Core-seconds: the whole life of pilots, and the connected time of other workers."""
    useful_s: Total = 0.0
    sent_bytes: Total = 0
    received_bytes: Total = 0
    """These two count the links to other members, and what the peer relays."""
    pool_sent_bytes: Total = 0
    pool_received_bytes: Total = 0


class PoolEnd(msgspec.Struct, frozen=True, array_like=True):
    """What the latest delivered assignment waited for last."""

    step: int
    age_s: Quantity
    machine: Name
    cause: DelayCause
    delay_s: Quantity
    """The time that `cause` added, compared with the assignment's median attempt."""


class PoolUsage(msgspec.Struct, frozen=True, array_like=True):
    core_count: Quantity = 0.0
    totals: CoreTime = CoreTime()
    """Since the peer's start. An attempt counts once its assignment has ended."""
    end: PoolEnd | None = None
    shard_counts: dict[int, int] = {}
    """The part of `totals.shard_count` that belongs to each recent step."""
    run_totals: LabTotals = LabTotals()


@dataclass
class _Account:
    """The CPU time of one attempt, which may still be reported after the attempt's end."""

    pending_s: float = 0.0
    useful_share: float | None = None


class UsageMeter:
    def __init__(self, context: PoolContext, manager: WorkerManager) -> None:
        self._context = context
        self._manager = manager
        self._core_count = self._held_s = self._useful_s = self._repeated_s = self._transfer_s = 0.0
        self._shard_count = 0
        self.launched_held_s = 0.0
        """The part of the held time that is neither a pilot's nor the audit worker's."""
        self._delivered_shards: dict[int, set[int]] = {}
        """By recent step. After a retraction, the pool delivers a step's shards again."""
        self._sampled_at = context.runtime.get_time()
        self._held_since: dict[CpuSet, float] = {}
        self._accounts: WeakKeyDictionary[Attempt, _Account] = WeakKeyDictionary()
        self._latest_accounts: WeakKeyDictionary[Worker, _Account] = WeakKeyDictionary()
        self._end: tuple[float, PoolEnd] | None = None

    def sample_cores(self) -> float:
        """Add the time since the last call, and return the core count. Call it before changes."""
        now, workers = self._context.runtime.get_time(), self._manager.connected.values()
        if now - self._sampled_at < _SAMPLE_INTERVAL_S * (len(workers) // 100):
            return self._core_count
        previous = self._held_since
        self._held_since = {w.cpu_set: previous.get(w.cpu_set, self._sampled_at) for w in workers}
        core_count = self._core_count = sum(s.core_count * s.core_share for s in self._held_since)
        self._held_s += core_count * (now - self._sampled_at)
        launched = {
            w.cpu_set for w in workers if not (w.registration.is_replaceable or w.is_audit_worker)
        }
        launched_count = sum(cpu_set.core_count * cpu_set.core_share for cpu_set in launched)
        self.launched_held_s += launched_count * (now - self._sampled_at)
        self._sampled_at = now
        return core_count

    def get_usage(self) -> PoolUsage:
        core_count, now = self.sample_cores(), self._sampled_at
        seconds = (self._held_s, self._useful_s, self._repeated_s, self._transfer_s)
        totals = CoreTime(*seconds, self._shard_count)
        end = self._end and msgspec.structs.replace(self._end[1], age_s=now - self._end[0])
        shard_counts = {step: len(shards) for step, shards in self._delivered_shards.items()}
        return PoolUsage(core_count, totals, end, shard_counts)

    def handle_report(self, worker: Worker, report: Report, attempts: Sequence[Attempt]) -> None:
        """`attempts` are those in `report`. `worker.report` must still be the previous one."""
        if not worker.report.compute_cpu_s + worker.report.transfer_cpu_s:
            self._add_start_up(worker.cpu_set, report.compute_cpu_s + report.transfer_cpu_s)
        if latest := max(attempts, key=lambda attempt: attempt.role_id, default=None):
            self._latest_accounts[worker] = self._accounts.setdefault(latest, _Account())
        canary_s = max(0.0, report.canary_cpu_s - worker.report.canary_cpu_s)
        compute_s = max(0.0, report.compute_cpu_s - worker.report.compute_cpu_s - canary_s)
        self._repeated_s += canary_s
        self._transfer_s += max(0.0, report.transfer_cpu_s - worker.report.transfer_cpu_s)
        if account := self._latest_accounts.get(worker):
            account.pending_s += compute_s
            self._settle_account(account)
        else:
            self._transfer_s += compute_s

    def close_assignment(self, assignment: Assignment, scheduler: Scheduler) -> None:
        """Call this before the scheduler ends the assignment's attempts."""
        attempts = assignment.attempts
        shares = {} if assignment.undelivered else get_useful_shares(attempts)
        new_shards = self._add_delivery(assignment.step, assignment.indices) if shares else set()
        for attempt in attempts:
            account, indices = self._accounts.setdefault(attempt, _Account()), attempt.task.indices
            new_share = len(new_shards.intersection(indices)) / len(indices)
            account.useful_share = shares.get(attempt, 0.0) * new_share
            self._settle_account(account)
        if shares:
            self._shard_count += len(new_shards)
            context, running = self._context, set(scheduler.running.values())
            audits = [
                a for a in scheduler.attempts.values() if a.task.is_audit and a.task.is_awaited
            ]
            delay = find_last_delay(
                attempts + audits, running, self._manager.ready, context.get_time()
            )
            self._end = (context.runtime.get_time(), PoolEnd(assignment.step, 0.0, *delay))

    def _add_delivery(self, step: int, indices: range) -> set[int]:
        """Return the shards among `indices` that the pool had not delivered for `step`."""
        self._delivered_shards = {s: d for s, d in self._delivered_shards.items() if s >= step - 2}
        delivered = self._delivered_shards.setdefault(step, set())
        new_shards = set(indices) - delivered
        delivered |= new_shards
        return new_shards

    def _add_start_up(self, cpu_set: CpuSet, cpu_s: float) -> None:
        """Count as held the part of a start-up's `cpu_s` that preceded the set's first link."""
        self.sample_cores()
        if (held_since := self._held_since.get(cpu_set)) is not None:
            self._held_s += max(0.0, cpu_s - cpu_set.core_share * (self._sampled_at - held_since))

    def _settle_account(self, account: _Account) -> None:
        if account.useful_share is not None:
            self._useful_s += account.pending_s * account.useful_share
            self._repeated_s += account.pending_s * (1 - account.useful_share)
            account.pending_s = 0.0


def get_useful_shares(attempts: Sequence[Attempt]) -> dict[Attempt, float]:
    """Return the share of each attempt's sums that no later one of `attempts` had to compute."""
    later_chunks: defaultdict[int, int] = defaultdict(int)
    shares = {}
    for attempt in reversed(attempts):
        if attempt.chunks:
            shards, chunks = attempt.task.indices, attempt.chunks
            used_count = sum((chunks & ~later_chunks[shard]).bit_count() for shard in shards)
            shares[attempt] = used_count / (chunks.bit_count() * len(shards))
            for shard in shards:
                later_chunks[shard] |= chunks
    return shares


def find_last_delay(
    attempts: Sequence[Attempt], running: Collection[Attempt], ready: Collection[Worker], now: float
) -> tuple[str, DelayCause, float]:
    """Return the machine, cause and length of the longest delay of the attempt that ended last.

    It may have started late, have run for long, or have been followed by the transfer of sums.
    """
    end_times = {
        attempt: now if attempt in running else attempt.advanced_at for attempt in attempts
    }
    last = max(end_times, key=lambda attempt: (end_times[attempt], attempt.started_at))
    median_start = statistics.median_low(attempt.started_at for attempt in end_times)
    median_s = statistics.median_low(end - attempt.started_at for attempt, end in end_times.items())
    late_worker = last.worker
    start_cause: DelayCause = "audit" if last.task.is_audit else "queued attempt"
    if last.task.lost_workers and not last.task.is_audit:
        late_worker = last.task.lost_workers[-1]
        start_cause = "straggler" if late_worker in ready else "death"
    delays: list[tuple[str, DelayCause, float]] = [
        (last.worker.host.name, "slow attempt", end_times[last] - last.started_at - median_s),
        (late_worker.host.name, start_cause, last.started_at - median_start),
        (last.worker.host.name, "transfer", now - end_times[last]),
    ]
    return max(delays, key=lambda delay: delay[2])
