"""The finish-time estimate of a lab: its pool's `Throughput`, plus the lab's overrun.

A pool derives its throughput from CPU time, which has little noise and omits every wait for the
corpus, for weights, for links and for retries. So the lab's peer also times whole assignments. The
*overrun* is that time over the pool's estimate, and its excess counts as a latency, since transfers
do not shrink with the share. See journal/lab-rates.md.
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from burstmesh.mesh.messages import Capacity, Overruns, ShardRange
from burstmesh.mesh.planning.step_model import LabEstimate, Labs
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.status import PoolCapacity

SAMPLE_COUNT = 4
HALF_LIFE_STEPS = 128
"""An overrun that is not refreshed moves halfway to the median, in ratio, in this many steps."""
UNMEASURED_CORE = Throughput(latency_s=4.0, shards_per_s=1 / 16)
"""Stands for the median core until some pool has been measured."""
COLD_START_SHARDS = 2.0
"""New workers and the full weights delay a pool's first assignment by this many shard times."""
THROUGHPUT_NOISE_RATIO = 2.0
"""A pool's estimate swings by up to this factor within a step."""

Sample: TypeAlias = tuple[int, float]


@dataclass
class _TimedAssignment:
    step: int
    shards: ShardRange
    is_probe: bool
    started_at: float


class AssignmentTimer:
    """Times this peer's first assignment of each step."""

    def __init__(self) -> None:
        self._final_pool: PoolCapacity | None = None
        """The pool's capacity at the end of the previous step."""
        self._samples: deque[Sample] = deque(maxlen=SAMPLE_COUNT)
        self._started_step = 0
        self._expected_s = 0.0
        self._timed: _TimedAssignment | None = None
        self._outage_seen_at: float | None = None

    def exclude_outage(self, can_compute: bool, now: float) -> None:
        """Stop the clock without workers or tokens: that time does not predict the lab's speed."""
        if self._timed and self._outage_seen_at is not None:
            self._timed.started_at += now - max(self._outage_seen_at, self._timed.started_at)
        self._outage_seen_at = None if can_compute else now

    def start_assignment(self, step: int, shards: ShardRange, is_probe: bool, now: float) -> None:
        if step > self._started_step:
            self._started_step, self._timed = step, _TimedAssignment(step, shards, is_probe, now)

    def finish_assignment(self, shards: ShardRange, pool: PoolCapacity, now: float) -> None:
        if self._timed and self._timed.shards == shards:
            self._samples.append(self._measure_overrun(self._timed, pool, now))
            self._timed = None

    def end_step(self, pool: PoolCapacity, now: float) -> None:
        """An assignment that a repeat has overtaken counts as taking as long again.

        An unfinished probe gives no sample, since nobody waited for it. It still ends the pool's
        cold start: if the full weights take longer than a step, only an awaited share loads them.
        """
        if self._timed:
            sample = self._measure_overrun(self._timed, pool, 2 * now - self._timed.started_at)
            if not self._timed.is_probe:
                self._samples.append(sample)
        self._timed, self._final_pool = None, pool

    def cancel_unless_planned(self, planned: Sequence[ShardRange]) -> None:
        """If the step has been planned afresh, time the new assignment instead."""
        if self._timed and self._timed.shards not in planned:
            self._started_step, self._timed = self._timed.step - 1, None

    def get_throughput(self, pool: PoolCapacity) -> Throughput | None:
        """Return the previous step's final estimate for the present cores, unless it is refuted.

        The leader plans a step early in the one before, when the pool has timed only a few stages.
        """
        final = self._final_pool
        if not (pool.throughput and final and final.throughput and final.core_count):
            return pool.throughput
        rate = final.throughput.shards_per_s * pool.core_count / final.core_count
        low, high = sorted((rate, pool.throughput.shards_per_s))
        is_refuted = high > THROUGHPUT_NOISE_RATIO * low
        return pool.throughput if is_refuted else final.throughput._replace(shards_per_s=rate)

    def get_overruns(self, pool: PoolCapacity, now: float) -> Overruns:
        timed = self._timed
        open_sample = (
            self._measure_overrun(timed, pool, now) if timed and not timed.is_probe else None
        )
        return Overruns(tuple(self._samples), open_sample, self._expected_s)

    def _measure_overrun(self, timed: _TimedAssignment, pool: PoolCapacity, now: float) -> Sample:
        """The result is at least 1, since a pool that has just lost workers expects too much.

        The excess is relative to at least a shard on each core, so a small share does not raise it.
        """
        throughput = pool.throughput or _multiply_cores(UNMEASURED_CORE, pool.core_count)
        shard_count = timed.shards[1] - timed.shards[0]
        self._expected_s = throughput.estimate_end_s(max(shard_count, pool.core_count))
        excess_s = now - timed.started_at - throughput.estimate_end_s(shard_count)
        return timed.step, 1 + max(0.0, excess_s) / self._expected_s


def estimate_pools(capacities: Mapping[str, Capacity], overruns: Mapping[str, float]) -> Labs:
    """An unmeasured pool has the median pool's rate for each core. A cold one starts later."""
    measured = [
        c.throughput._replace(shards_per_s=c.throughput.shards_per_s / c.core_count)
        for c in capacities.values()
        if c.throughput and c.core_count
    ]
    core = Throughput(*map(statistics.median, zip(*measured or [UNMEASURED_CORE], strict=True)))
    cold_start_s = COLD_START_SHARDS / core.shards_per_s if measured else 0.0
    labs = {}
    for name, capacity in capacities.items():
        core_count = capacity.core_count if capacity.worker_count else 0
        pool = _multiply_cores(core, core_count)
        if core_count and capacity.throughput:
            low, high = sorted((pool.shards_per_s, capacity.throughput.shards_per_s))
            # The first assignment's CPU time mostly shows how recently the workers have started.
            if len(capacity.overruns.samples) > 1 or high > THROUGHPUT_NOISE_RATIO * low:
                pool = capacity.throughput
        is_cold = not (capacity.throughput or capacity.overruns.expected_s)
        excess_s = max(0.0, overruns[name] - 1) * capacity.overruns.expected_s
        delay_s = is_cold * cold_start_s + excess_s
        throughput = Throughput(pool.latency_s + delay_s, pool.shards_per_s, pool.min_s + excess_s)
        labs[name] = LabEstimate(
            core_count, throughput, is_cold=is_cold, max_open_steps=capacity.max_open_steps
        )
    return labs


def _multiply_cores(core: Throughput, core_count: int) -> Throughput:
    return core._replace(shards_per_s=core.shards_per_s * max(1, core_count))


def omit_empty_pools(labs: Labs) -> Labs:
    """Return the labs that have cores, or all if none has."""
    return {name: lab for name, lab in labs.items() if lab.core_count} or labs


def estimate_overruns(
    capacities: Mapping[str, Capacity], step: int, counts_open: bool
) -> dict[str, float]:
    """Return each lab's overrun in `step`, relative to the median."""
    overruns = {name: capacity.overruns for name, capacity in capacities.items()}
    last_step = max((o.samples[-1][0] for o in overruns.values() if o.samples), default=0)
    columns = defaultdict(list)
    for lab in overruns.values():
        for sample_step, overrun in filter(None, (*lab.samples, lab.open_sample)):
            if sample_step > last_step - SAMPLE_COUNT:
                columns[sample_step].append(overrun)
    medians = {key: statistics.median_low(column) for key, column in columns.items()}
    return {n: estimate_overrun_ratio(o, medians, step, counts_open) for n, o in overruns.items()}


def estimate_overrun_ratio(
    overruns: Overruns, medians: Mapping[int, float], step: int, counts_open: bool
) -> float:
    """Return a lab's overrun over the median: 1, unless its samples refute that.

    Each sample is compared with the median of its own step, since some steps are slow everywhere.
    The assignment in progress must not count where it is itself compared with the result.
    """

    def compare_sample(sample: Sample) -> float:
        sample_step, overrun = sample
        median = medians.get(sample_step) or statistics.median_low(medians.values())
        return math.pow(overrun / median, 0.5 ** (max(0, step - sample_step) / HALF_LIFE_STEPS))

    ratios = [compare_sample(sample) for sample in reversed(overruns.samples)]
    open_ratio = compare_sample(overruns.open_sample) if overruns.open_sample else 0.0
    if counts_open and open_ratio > max([1.0, *ratios[:1]]):
        ratios.insert(0, open_ratio)
    for count in range(1, len(ratios) + 1):
        if max(ratios[:count]) > _get_noise_ratio(2) * min(ratios[:count]):
            break  # The lab has changed, so earlier samples confirm nothing.
        if (ratio := min(ratios[:count])) > _get_noise_ratio(count):
            return ratio
        if (ratio := max(ratios[:count])) < 1 / _get_noise_ratio(count):
            return ratio
    return 1.0


def _get_noise_ratio(sample_count: int) -> float:
    """Return the factor by which that many consecutive samples must all differ from the median."""
    return 1 + 2 / sample_count**2
