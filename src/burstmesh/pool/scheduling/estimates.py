"""One estimate of when a worker finishes, from its CPU, its silence and its links.

    remaining time = duration on its CPU set's cores * CPU cost of that set / CPU share + delay

The delay is the time for which the worker has been silent or without progress, plus what its links
are expected to lose. An estimate that is not refreshed decays toward the pool's median.

Each predicate withholds one thing from a worker:

    is_throttled   its CPU set's queue and threads, unless all workers of the set are throttled
    is_slow        roles for other hosts
    not can_serve  all roles for other workers
    is_overdue     the role of a relay, and on a lone core an attempt without progress
    is_silent      new attempts
    is_stuck       its connection
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from statistics import median_high, median_low
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.threads import estimate_duration, get_speedup
from burstmesh.pool.sources import Attempt
from burstmesh.transfer.messages import AttemptReport, CpuSet, Report

_UNMEASURED_TASK_S = 16.0
_MIN_TIMEOUT_S = 2.0
_REPORT_INTERVAL_RANGE_S = (1 / 8, 1.0)
_MAX_REPORTS_PER_S = 512
"""Of all workers. More would take the peer's event loop from the weights and the sums."""
_NOISE_FACTOR = 2.0
"""A CPU share within this factor of the typical one counts as typical."""
_SLOW_FACTOR = 3.0
"""A worker with less than the typical share over this factor serves no other worker."""
_MIN_MEASURED_FRACTION = 0.1
_WORK_ERROR_FACTOR = 1.5
_FORWARD_FRACTION = 1 / 3
_MIN_COMMON_HOSTS = 6
_MAX_COMMON_TIMEOUTS = 4
"""A delay of most hosts' reports is the peer's or its link's, for up to this many timeouts."""
_MIN_OUTAGE_HOSTS = 16
"""An outage is the silence of an eighth of the workers, on at least this many hosts."""
_MIN_OUTCOME_COUNT = 16
_SHORT_LIFETIME_SHARE = 1 / 4
_MIN_DEAD_HOSTS = 3
"""Lifetimes are short if that share of the latest attempts has died, on this many hosts."""
_MAX_SAMPLE_INTERVALS = 3
_MIN_SAMPLE_S = 0.2
"""A few periods of a CPU quota."""


@dataclass
class _WorkerEstimate:
    share: float | None = None
    """CPU seconds for each busy second in this generation, as if the host had free cores."""
    recent_speeds: tuple[float, float] = (1.0, 1.0)
    """The share over the typical one in the two previous generations."""
    was_throttled: bool = False
    """In the latest earlier generation in which the worker was measured."""
    sampled_at: float = 0.0
    sampled_report: Report = field(default_factory=Report)
    sampled_contention: float = 1.0
    heard_at: float = 0.0
    silent_since: float | None = None
    occupied_since: float | None = None
    """Since when the worker has been unavailable without a running attempt."""
    link_delay_s: float = 0.0
    may_preload: bool = False
    """The worker fetches weights without an attempt, although it has a link delay."""


class _Speed(NamedTuple):
    share: float
    is_throttled: bool


def _choose_report_interval_s(task_duration_s: float, worker_count: int) -> float:
    shortest_s, longest_s = _REPORT_INTERVAL_RANGE_S
    interval_s = max(task_duration_s / 32, worker_count / _MAX_REPORTS_PER_S)
    return min(longest_s, max(shortest_s, 2.0 ** round(math.log2(interval_s))))


class Estimator:
    def __init__(self, context: PoolContext) -> None:
        self.median_task_duration_s = _UNMEASURED_TASK_S
        """The median duration of a task. It grows in a step that lasts long, and so does every
        timeout that derives from it: no series of retries can keep one too short."""
        self.stuck_timeout_s = math.inf
        self.timeout_s = _UNMEASURED_TASK_S / 4
        self.report_interval_s = _choose_report_interval_s(_UNMEASURED_TASK_S, 0)
        self.running: dict[Worker, Attempt] = {}
        """The attempts of all steps."""
        self.presumed_silent: list[Worker] = []
        """The idle workers that the latest update counts into an outage. Each needs a probe."""
        self.has_short_lifetimes = False
        self._outcomes: deque[str | None] = deque()
        """For each of the latest attempts, its memory domain if its worker died in it."""
        self._has_outage = False
        self._context = context
        self._workers: defaultdict[Worker, _WorkerEstimate] = defaultdict(_WorkerEstimate)
        self._cost_samples: defaultdict[CpuSet, dict[int, float]] = defaultdict(dict)
        self._set_costs: dict[CpuSet, float] = {}
        self._median_cost_s: float | None = None
        self._typical_share = 1.0
        self._common_delay_s = self._common_delay_ends_at = 0.0
        self._has_lost_worker = False
        """In this generation. The only remaining worker may then be a straggler."""
        self._set_shares: dict[CpuSet, float] = {}
        self._speeds: dict[Worker, _Speed] = {}
        """Caches `_estimate_speed`, which a reconciliation needs about 30 times a worker."""
        self._slow_aggregators: set[Worker] = set()
        self._running: defaultdict[CpuSet, dict[Attempt, None]] = defaultdict(dict)
        self._works: defaultdict[CpuSet, dict[float, dict[Attempt, float]]] = defaultdict(dict)
        """Caches `get_remaining_works`."""
        self._durations: deque[float] = deque(maxlen=64)
        self._started_at = context.get_time()

    @property
    def median_shard_s(self) -> float | None:
        return self._median_cost_s and self._median_cost_s / self._typical_share

    @property
    def max_threads(self) -> int:
        return self._context.plan.max_threads

    def forget_costs(self) -> None:
        self._median_cost_s = None
        for samples in (self._cost_samples, self._set_costs, self._durations):
            samples.clear()

    def start_generation(self) -> None:
        self._started_at, self._has_lost_worker = self._context.get_time(), False
        for worker, estimate in self._workers.items():
            if estimate.share:
                estimate.was_throttled = self.is_throttled(worker)
            latest = estimate.recent_speeds[1]
            speed = estimate.share / self._typical_share if estimate.share else math.sqrt(latest)
            estimate.recent_speeds, estimate.share = (latest, speed), None
        cpu_sets = {worker.cpu_set for worker in self._workers}
        self._set_costs = {
            cpu_set: cost
            if cpu_set in self._cost_samples
            else math.sqrt(cost * (self._median_cost_s or 1))
            for cpu_set, cost in self._set_costs.items()
            if cpu_set in cpu_sets
        }
        self._cost_samples.clear()
        self._set_shares.clear()
        self._speeds.clear()
        self._works.clear()

    def update_estimates(self, workers: Collection[Worker]) -> None:
        for worker in [worker for worker in self._workers if worker not in workers]:
            del self._workers[worker]
            self._has_lost_worker = True
        set_shares: defaultdict[CpuSet, list[float]] = defaultdict(list)
        for worker, estimate in self._workers.items():
            if estimate.share:
                set_shares[worker.cpu_set].append(estimate.share)
        self._set_shares = {key: median_high(s) for key, s in set_shares.items() if len(s) > 2}
        self._set_costs |= {key: median_low(c.values()) for key, c in self._cost_samples.items()}
        if self._set_costs:
            self._median_cost_s = median_low(self._set_costs.values())
        shares = [estimate.share for estimate in self._workers.values() if estimate.share]
        expected_count = max(len(workers), 2 * self._has_lost_worker)
        shares = sorted(shares + [self._typical_share] * (len(shares) < expected_count))
        # The upper quartile is no straggler even in a pool of two.
        self._typical_share = shares[3 * len(shares) // 4] if shares else self._typical_share
        self._speeds.clear()
        self._works.clear()
        self._slow_aggregators = self._find_slow_aggregators(workers)
        task_s = median_high(self._durations) if self._durations else self.median_shard_s
        self.stuck_timeout_s = 5 * max(task_s or _UNMEASURED_TASK_S, 4 * _MIN_TIMEOUT_S)
        elapsed_s = self._context.get_time() - self._started_at
        self.median_task_duration_s = max(task_s or _UNMEASURED_TASK_S, elapsed_s / 4, 1e-3)
        self.timeout_s = max(_MIN_TIMEOUT_S, self.median_task_duration_s / 4)
        self.report_interval_s = _choose_report_interval_s(
            self.median_task_duration_s, len(workers)
        )
        # The hosts recover one after another, so the allowance declines gradually.
        now = self._context.get_time()
        self._common_delay_s = max(
            self._estimate_common_delay_s(), self._common_delay_ends_at - now
        )
        self._common_delay_ends_at = now + self._common_delay_s
        self._detect_outage(workers, now)
        while len(self._outcomes) > max(_MIN_OUTCOME_COUNT, 2 * len(workers)):
            self._outcomes.popleft()
        deaths = list(filter(None, self._outcomes))
        is_frequent = len(deaths) >= _SHORT_LIFETIME_SHARE * len(self._outcomes)
        self.has_short_lifetimes = is_frequent and len(set(deaths)) >= _MIN_DEAD_HOSTS

    def _detect_outage(self, workers: Collection[Worker], now: float) -> None:
        """Idle workers owe no report, so those of an outage would take the roles of the others."""
        limit_s = self.timeout_s / 4
        silent_since = now - self.report_interval_s - self._common_delay_s - limit_s
        late = {
            worker: estimate.silent_since
            for worker, estimate in self._workers.items()
            if estimate.silent_since is not None and estimate.silent_since <= silent_since
        }
        host_count = len({worker.memory_domain for worker in late})
        self._has_outage = host_count >= _MIN_OUTAGE_HOSTS and 8 * len(late) >= len(workers)
        self.presumed_silent = []
        if self._has_outage:
            began_at = min(silent_since, median_low(late.values()) + self.report_interval_s)
            for worker, estimate in self._workers.items():
                if worker not in late and estimate.heard_at < began_at:
                    estimate.silent_since = silent_since
                    self.presumed_silent.append(worker)

    def _estimate_common_delay_s(self) -> float:
        """Return three times the silence that some worker on two thirds of the hosts exceeds."""
        due_at, silences = self._context.get_time() - self.report_interval_s, dict[str, float]()
        for worker, estimate in self._workers.items():
            if estimate.silent_since is not None:
                domain = worker.memory_domain
                silences[domain] = max(silences.get(domain, 0.0), due_at - estimate.silent_since)
        if len(silences) < _MIN_COMMON_HOSTS:
            return 0.0
        silence_s = sorted(silences.values())[len(silences) // 3]
        return min(3 * silence_s, _MAX_COMMON_TIMEOUTS * self.timeout_s)

    def _find_slow_aggregators(self, workers: Collection[Worker]) -> set[Worker]:
        """An aggregator with a CPU set of its own serves many workers, so their share is no limit.

        It is compared with the best other one, and with its quota, which stands for what the peer
        could do in place of all of them. One that has not been busy counts with its quota.
        """
        computing_sets = {w.cpu_set for w in workers if not w.registration.is_aggregator}
        shares = {
            worker: self._workers[worker].share or worker.cpu_set.core_share
            for worker in workers
            if worker.cpu_set not in computing_sets
        }
        best_share = max(shares.values(), default=0.0)
        return {
            worker
            for worker, share in shares.items()
            if share * _SLOW_FACTOR < max(best_share, worker.cpu_set.core_share / len(shares))
        }

    def add_attempt(self, attempt: Attempt) -> None:
        self.running[attempt.worker] = attempt
        self._running[attempt.worker.cpu_set][attempt] = None
        self._works.pop(attempt.worker.cpu_set, None)

    def remove_attempt(self, attempt: Attempt) -> None:
        attempts = self._running[attempt.worker.cpu_set]
        del attempts[attempt], self.running[attempt.worker]
        has_died = attempt.worker.link.close_reason is not None
        self._outcomes.append(attempt.worker.memory_domain if has_died else None)
        self._works.pop(attempt.worker.cpu_set, None)
        if not attempts:
            del self._running[attempt.worker.cpu_set]

    def get_remaining_works(
        self, cpu_set: CpuSet, last_step: float = math.inf
    ) -> Mapping[Attempt, float]:
        """Return the attempts that use the set's cores. Those after `last_step` yield to it."""
        if (works := self._works[cpu_set].get(last_step)) is None:
            works = self._works[cpu_set][last_step] = {
                attempt: attempt.remaining_work
                for attempt in self._running.get(cpu_set, ())
                if attempt.step <= last_step and not self.is_throttled(attempt.worker)
            }
        return works

    def set_link_delay(self, worker: Worker, delay_s: float, may_preload: bool = False) -> None:
        estimate = self._workers[worker]
        estimate.link_delay_s, estimate.may_preload = delay_s, may_preload

    def can_preload(self, worker: Worker) -> bool:
        """Weights in advance would queue up behind a slow link, step after step."""
        estimate = self._workers[worker]
        return estimate.may_preload or not estimate.link_delay_s

    def handle_state_sent(self, worker: Worker) -> None:
        """A further message does not restart the wait for an answer."""
        if (estimate := self._workers[worker]).silent_since is None:
            estimate.silent_since = self._context.get_time()

    def handle_report(self, worker: Worker, is_answer_due: bool) -> None:
        estimate, report, now = self._workers[worker], worker.report, self._context.get_time()
        estimate.heard_at = now
        estimate.silent_since = now if is_answer_due or report.promises_heartbeat else None
        if report.is_available or any(attempt.state != "finished" for attempt in report.attempts):
            estimate.occupied_since = None
        elif estimate.occupied_since is None:
            estimate.occupied_since = now
        previous = estimate.sampled_report
        elapsed_s, busy_s = now - estimate.sampled_at, report.busy_s - previous.busy_s
        if elapsed_s < min(self.report_interval_s / 2, _MIN_SAMPLE_S):
            return
        estimate.sampled_at, estimate.sampled_report = now, report
        # Attempts that have just ended competed for the cores during most of this sample.
        contention, estimate.sampled_contention = (
            estimate.sampled_contention,
            self._get_contention(worker),
        )
        # A worker that is mostly idle delays nobody, and its share is mostly scheduling noise.
        if busy_s > min(elapsed_s, self.report_interval_s) / 2:
            share = max(1e-3, (report.cpu_s - previous.cpu_s) / busy_s)
            share = min(1.0, share * max(contention, estimate.sampled_contention))
            # The first sample of a generation counts at once, since others wait for a straggler.
            decay_s = self.report_interval_s if estimate.share else _MIN_SAMPLE_S / 1.5
            weight = 1 - math.exp(-busy_s / decay_s)
            estimate.share = (1 - weight) * (estimate.share or self._typical_share) + weight * share
            self._speeds.pop(worker, None)
            self._works.pop(worker.cpu_set, None)

    def measure_cost_s(self, attempt: Attempt, report: AttemptReport) -> float:
        """Return the CPU time of one thread that stands for the time since the attempt's report.

        On several cores that derives from the wall time, which also shows stolen time and threads
        that gain less than expected. One worker's wall time alone would be too noisy.
        """
        worker, thread_count = attempt.worker, max(1, attempt.thread_count)
        speedup = get_speedup(thread_count)
        if attempt.report is None or worker.is_lone or self.is_throttled(worker):
            cpu_s = report.cpu_s - (attempt.report.cpu_s if attempt.report else 0.0)
            return cpu_s * speedup / thread_count
        busy_s = worker.report.busy_s - attempt.busy_s
        work = (report.fraction - attempt.fraction) * attempt.work
        expected_s = work * (self.median_shard_s or 0.0)
        if busy_s > expected_s + _MAX_SAMPLE_INTERVALS * self.report_interval_s:
            busy_s = max(expected_s / speedup, self.report_interval_s)  # A pause predicts nothing.
        return busy_s * speedup * self._get_share(worker) / self._get_contention(worker)

    def handle_progress(self, attempt: Attempt) -> None:
        self._works.pop(attempt.worker.cpu_set, None)
        if attempt.checkpoint_sources and not attempt.worker.is_lone:
            self._correct_work(attempt)
        is_whole = not attempt.checkpoint_sources and attempt.chunks & 1
        if is_whole and attempt.fraction >= _MIN_MEASURED_FRACTION:
            cost_s = max(1e-6, attempt.cost_s / (attempt.fraction * attempt.work))
            # A lone worker decodes and relays weights during its forward pass, on the same core.
            is_early = attempt.worker.is_lone and attempt.fraction < _FORWARD_FRACTION
            if is_early and self._median_cost_s and 1 < cost_s / self._median_cost_s < _SLOW_FACTOR:
                return
            self._cost_samples[attempt.worker.cpu_set][attempt.role_id] = cost_s
            if attempt.state == "finished":
                self._durations.append(self._context.get_time() - attempt.started_at)

    def _correct_work(self, retry: Attempt) -> None:
        """Its holder may have dropped the checkpoint, which shows only in its progress."""
        shard_cost_s = self._set_costs.get(retry.worker.cpu_set)
        if shard_cost_s and retry.fraction >= _MIN_MEASURED_FRACTION / 2:
            work = min(retry.cost_s / (retry.fraction * shard_cost_s), len(retry.task.indices))
            if work > _WORK_ERROR_FACTOR * retry.work:
                retry.work = work

    def get_silence_s(self, worker: Worker) -> float:
        """Return the time by which the worker's next report is overdue."""
        since = self._workers[worker].silent_since
        silence_s = 0.0 if since is None else self._context.get_time() - since
        return max(0.0, silence_s - self.report_interval_s - self._common_delay_s)

    def estimate_release_s(self, worker: Worker, attempt: Attempt | None) -> float:
        """Return when the worker, which is not idle, can start another attempt."""
        if attempt:
            is_blocked = attempt.state == "blocked"
            return self.estimate_remaining_s(attempt) + is_blocked * self.get_stall_s(attempt)
        return self._get_occupied_s(worker) + self.get_delay_s(worker)

    def _get_occupied_s(self, worker: Worker) -> float:
        """A worker that has been occupied by old sums or an old job stays so for as long again."""
        since = self._workers[worker].occupied_since
        if since is not None and worker.report.sources:
            since = max(since, self._started_at)  # A new generation releases all sums.
        return 0.0 if since is None else self._context.get_time() - since

    def is_stuck(self, worker: Worker, attempt: Attempt | None) -> bool:
        """Return whether the worker is frozen, or hangs in `attempt` or in a cancelled one."""
        if attempt:  # Each retry gets twice the time, since a stage may really take this long.
            stall_s = self.get_stall_s(attempt) if attempt.state != "blocked" else 0.0
            hung_s = math.ldexp(stall_s, -len(attempt.task.lost_workers))
        else:
            hung_s = 0.0 if worker.report.attempts else self._get_occupied_s(worker)
        return max(hung_s, self.get_silence_s(worker)) > self.stuck_timeout_s

    def is_overdue(self, worker: Worker) -> bool:
        """Return whether `worker` has missed a whole report."""
        return self.get_silence_s(worker) > self.report_interval_s

    def is_in_outage(self, worker: Worker) -> bool:
        return self._has_outage and self.get_silence_s(worker) > 0

    def is_silent(self, worker: Worker) -> bool:
        return self.get_silence_s(worker) > self.timeout_s

    def is_throttled(self, worker: Worker) -> bool:
        """Return whether `worker` gets much less CPU time than its CPU set could give it."""
        return (self._speeds.get(worker) or self._estimate_speed(worker)).is_throttled

    def is_slow_again(self, worker: Worker) -> bool:
        return self._workers[worker].was_throttled and self.is_throttled(worker)

    def can_serve(self, worker: Worker) -> bool:
        """Return whether other workers may depend on `worker` for weights or sums.

        The workers of a CPU set that is slow as a whole still serve each other.
        """
        is_slow = self.is_slow(worker) and self.is_throttled(worker)
        return not is_slow and self.get_delay_s(worker) <= self.timeout_s / (1 + self._has_outage)

    def describe_worker(self, worker: Worker) -> dict[str, float]:
        """Return the fields of an event that explain a decision against `worker`."""
        if worker not in self._workers:
            return {}
        return {"share": self._get_share(worker), "delay_s": self.get_delay_s(worker)}

    def is_slow(self, worker: Worker) -> bool:
        """Return whether `worker` has too little CPU time to serve other hosts."""
        is_below_workers = self._get_share(worker) * _SLOW_FACTOR < self._typical_share
        return is_below_workers or worker in self._slow_aggregators

    def get_link_delay_s(self, worker: Worker) -> float:
        return self._workers[worker].link_delay_s

    def get_delay_s(self, worker: Worker) -> float:
        return self.get_silence_s(worker) + self.get_link_delay_s(worker)

    def estimate_start_s(self, worker: Worker) -> float:
        """Return what a new attempt on `worker` loses besides computing."""
        estimate = self._workers[worker]
        lacks_weights = worker.plan.keeps_weights and not worker.has_weights
        is_doubtful = lacks_weights or estimate.was_throttled
        task_count = 1 if worker.is_lone and self.is_overdue(worker) else is_doubtful / 8
        task_count += worker.report.is_running_canary * (1 / 4 if worker.is_lone else 1 / 8)
        return self.get_delay_s(worker) + task_count * self.median_task_duration_s

    def estimate_shard_s(self, worker: Worker) -> float:
        """Return the time for one shard on one core."""
        cost_s = self._set_costs.get(worker.cpu_set) or self._median_cost_s or _UNMEASURED_TASK_S
        return cost_s / self._get_share(worker)

    def estimate_remaining_s(self, attempt: Attempt) -> float:
        worker, duration = attempt.worker, attempt.remaining_work
        if attempt in (works := self.get_remaining_works(worker.cpu_set, attempt.step)):
            core_count = worker.cpu_set.core_count
            duration = estimate_duration(duration, works.values(), core_count, self.max_threads)
        # A throttled lone worker needs seconds for its first report, and a move loses nothing yet.
        if worker.is_lone and self._median_cost_s and not attempt.fraction:
            duration *= _SLOW_FACTOR if self.is_overdue(worker) else 1
        return duration * self.estimate_shard_s(worker) + self._get_attempt_delay_s(attempt)

    def is_impaired(self, attempt: Attempt) -> bool:
        """Return whether the attempt is late for another reason than the load of its CPU set."""
        is_delayed = self._get_attempt_delay_s(attempt) > self.report_interval_s
        return is_delayed or self.is_throttled(attempt.worker)

    def _get_attempt_delay_s(self, attempt: Attempt) -> float:
        stall_s = self.get_stall_s(attempt) if attempt.state == "computing" else 0.0
        return max(stall_s, self.get_delay_s(attempt.worker))

    def get_stall_s(self, attempt: Attempt) -> float:
        due_at = attempt.advanced_at + self.report_interval_s + self._common_delay_s
        return self._context.get_time() - due_at

    def _get_share(self, worker: Worker) -> float:
        return (self._speeds.get(worker) or self._estimate_speed(worker)).share

    def _estimate_speed(self, worker: Worker) -> _Speed:
        """Until a worker is measured, it counts as slow only if it was in two generations."""
        estimate, typical = self._workers[worker], self._typical_share
        set_share = self._set_shares.get(worker.cpu_set, typical)
        share = estimate.share or min(set_share, typical * max(estimate.recent_speeds))
        if worker.cpu_set.core_count > 1 and share * _SLOW_FACTOR > set_share:
            share = set_share  # The kernel does not divide a set's cores evenly.
        share = typical if typical / _NOISE_FACTOR < share < typical * _NOISE_FACTOR else share
        self._speeds[worker] = _Speed(share, share * _NOISE_FACTOR <= set_share)
        return self._speeds[worker]

    def _get_contention(self, worker: Worker) -> float:
        attempts = self.get_remaining_works(worker.cpu_set)
        thread_count = sum(a.thread_count for a in attempts if a.state != "blocked")
        return max(1.0, thread_count / worker.cpu_set.core_count)
