"""Estimates the rate of one direction of a peer's link, and of its merges."""

from collections import deque
from collections.abc import Callable
from statistics import median, median_high

from burstmesh.mesh.messages import RateReport

BLOCK_S = 0.9
"""A sample covers at least this long, since acknowledgements and shapers come in bursts."""
SAMPLE_COUNT = 9
MIN_SAMPLE_COUNT = 3
"""Outside a probe, a first estimate needs this many."""
WINDOW_TICKS = 3
FULL_SHARE = 0.75
"""A link is full while its latest `WINDOW_TICKS` have this share of its estimate."""
NOISE_RATIO = 1.15
"""Rates within this factor count as equal."""
REFUTATION_RATIO = 2.0
"""A rate above this multiple of the estimate replaces it at once."""
SUSTAINED_BLOCKS = 3
SUSTAINED_MEMORY_S = 15.0
"""In seconds of saturation. Slow start and a peer's contended CPU lower samples for less time."""
STEP_SAMPLE_COUNT = 5
LAN_SAMPLE_COUNT = 128
"""Few steps fill a LAN. Until its old samples expire, a slower one shows as the pool's overrun."""


class _Block:
    def __init__(self) -> None:
        self._duration_s = self._byte_count = 0.0

    def add_tick(self, elapsed_s: float, byte_count: int) -> float | None:
        """Return the rate if the block is complete. It ends in a tick with bytes."""
        self._duration_s += elapsed_s
        self._byte_count += byte_count
        if self._duration_s < BLOCK_S or byte_count <= 0:
            return None
        rate = self._byte_count / self._duration_s
        self._duration_s = self._byte_count = 0.0
        return rate


class _SustainedRate:
    """The highest median of `SUSTAINED_BLOCKS` consecutive blocks within `SUSTAINED_MEMORY_S`."""

    def __init__(self) -> None:
        self._time_s = 0.0
        self._blocks = deque([0.0] * SUSTAINED_BLOCKS, maxlen=SUSTAINED_BLOCKS)
        self._maxima: deque[tuple[float, float]] = deque()
        """The time and rate of each median that no later one has reached."""

    def add_tick(self, saturated_s: float, block_rate: float | None) -> float:
        self._time_s += saturated_s
        if block_rate:
            self._blocks.append(block_rate)
            rate = median(self._blocks)
            while self._maxima and self._maxima[-1][1] <= rate:
                self._maxima.pop()
            self._maxima.append((self._time_s, rate))
        while self._maxima and self._maxima[0][0] < self._time_s - SUSTAINED_MEMORY_S:
            self._maxima.popleft()
        return self._maxima[0][1] if self._maxima else 0.0


class LinkRate:
    """The median of the latest rates at saturation. Any other rate only raises it.

    A higher rate that the link has sustained replaces it, until a lasting backlog refutes that.
    """

    def __init__(self) -> None:
        self.report = RateReport()
        self._min_count = MIN_SAMPLE_COUNT
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._probe_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._ticks: deque[tuple[float, int]] = deque(maxlen=WINDOW_TICKS)
        self._block, self._saturated_block = _Block(), _Block()
        self._sustained = _SustainedRate()

    def add_tick(self, elapsed_s: float, byte_count: int, is_saturated: bool) -> None:
        estimate, rate = self.report.bytes_per_s, self._block.add_tick(elapsed_s, byte_count)
        sustained_rate = self._sustained.add_tick(elapsed_s * is_saturated, rate)
        if rate and estimate and rate > REFUTATION_RATIO * estimate:
            self._samples.extend([rate] * SAMPLE_COUNT)
            self._probe_samples.clear()
        elif rate and estimate and rate > estimate / NOISE_RATIO and not is_saturated:
            # Confirmations keep rare bursts from adding up to a majority of the samples.
            self._add_sample(rate if rate > NOISE_RATIO * estimate else estimate)
        if not is_saturated:
            self._saturated_block = _Block()
        elif rate := self._saturated_block.add_tick(elapsed_s, byte_count):
            self._add_sample(rate)
        self._ticks.append((elapsed_s, byte_count))
        window_s, window_bytes = map(sum, zip(*self._ticks, strict=True))
        peak_rate = max(self.report.peak_bytes_per_s, window_bytes / max(window_s, BLOCK_S / 2))
        estimate = median_high(self._samples) if len(self._samples) >= self._min_count else None
        latest_rate = None
        if estimate and sustained_rate > NOISE_RATIO * estimate:
            estimate, latest_rate = sustained_rate, estimate
        is_full = estimate is not None and window_bytes >= FULL_SHARE * estimate * window_s
        self.report = RateReport(estimate, peak_rate, is_full, latest_rate)

    def start_probe(self) -> None:
        self._probe_samples.clear()
        self._saturated_block, self._min_count = _Block(), 1

    def finish_probe(self, has_backlog: bool) -> None:
        """The probe's samples replace earlier ones. A link that outran the probe is unmeasured."""
        self._min_count = MIN_SAMPLE_COUNT
        if self._probe_samples:
            self._samples.extend([median_high(self._probe_samples)] * SAMPLE_COUNT)
        elif not has_backlog:
            self._samples.clear()

    def _add_sample(self, rate: float) -> None:
        self._samples.append(rate)
        self._probe_samples.append(rate)


class PeakRate:
    def __init__(self) -> None:
        self.bytes_per_s = self._probe_rate = 0.0
        """The highest rate since the start of the last completed probe."""
        self._block = _Block()

    def add_tick(self, elapsed_s: float, byte_count: int) -> None:
        self._probe_rate = max(self._probe_rate, self._block.add_tick(elapsed_s, byte_count) or 0.0)
        self.bytes_per_s = max(self.bytes_per_s, self._probe_rate)

    def start_probe(self) -> None:
        self._probe_rate = 0.0

    def finish_probe(self) -> None:
        self.bytes_per_s = self._probe_rate


class StepSamples:
    """One sample for each of the latest steps. A step without one still ages the others."""

    def __init__(
        self, summarize: Callable[[list[float]], float] = median, count: int = STEP_SAMPLE_COUNT
    ) -> None:
        self.estimate: float | None = None
        self._summarize = summarize
        self._samples: deque[float | None] = deque(maxlen=count)

    def add_sample(self, sample: float | None) -> None:
        self._samples.append(sample)
        samples = [sample for sample in self._samples if sample]
        self.estimate = self._summarize(samples) if samples else None


class LanRate:
    """A step's peak rate from a peer's interface, if data for workers was waiting at that peak.

    A slow host or a busy peer only lowers a sample, so the highest one counts.
    """

    def __init__(self) -> None:
        self.bytes_per_s = StepSamples(max, LAN_SAMPLE_COUNT)
        self._block, self._has_backlog = _Block(), False
        self._peak_rate = self._saturated_rate = self._sent_bytes = 0.0

    def add_tick(self, elapsed_s: float, sent_bytes: int, has_backlog: bool) -> None:
        self._sent_bytes += sent_bytes
        rate = self._block.add_tick(elapsed_s, sent_bytes) or 0.0
        self._peak_rate = max(self._peak_rate, rate)
        if has_backlog != self._has_backlog:
            self._block, self._has_backlog = _Block(), has_backlog
        elif has_backlog:
            self._saturated_rate = max(self._saturated_rate, rate)

    def end_step(self, gradient_bytes: int, duration_s: float) -> None:
        """A rate that cannot have carried the step's bytes is that of one slow host."""
        rate = self._saturated_rate
        is_valid = gradient_bytes / 4 < self._sent_bytes < NOISE_RATIO * rate * duration_s
        is_peak = NOISE_RATIO * rate > self._peak_rate
        self.bytes_per_s.add_sample(rate if is_valid and is_peak else None)
        self._peak_rate = self._saturated_rate = self._sent_bytes = 0.0


class MergeTimer:
    """The wall time in which a peer has merges or checks of chunks outstanding, for each byte.

    They share a queue, so timing only the merges would make a peer with fewer chunks seem slower.
    """

    def __init__(self) -> None:
        self.s_per_byte = StepSamples()
        self._job_count = self._byte_count = 0
        self._busy_s = self._changed_at = 0.0

    def start_merge(self, now: float) -> None:
        self._changed_at = self._changed_at if self._job_count else now
        self._job_count += 1

    def finish_merge(self, byte_count: int, now: float) -> None:
        self._busy_s += now - self._changed_at
        self._byte_count += byte_count
        self._changed_at, self._job_count = now, self._job_count - 1

    def end_step(self) -> None:
        self.s_per_byte.add_sample(self._busy_s / self._byte_count if self._byte_count else None)
        self._busy_s, self._byte_count = 0.0, 0
