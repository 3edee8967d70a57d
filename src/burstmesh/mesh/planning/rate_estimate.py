"""Estimates the rate of one direction of a peer's link, and of its LAN."""

from collections import deque
from statistics import median_high

from burstmesh.mesh.messages import RateReport

BLOCK_S = 0.9
"""A sample covers at least this long, since acknowledgements and shapers come in bursts."""
SAMPLE_COUNT = 9
MIN_SAMPLE_COUNT = 3
"""Outside a probe, a first estimate needs this many."""
WINDOW_TICKS = 3
"""The recent rate covers this many."""
NOISE_RATIO = 1.15
"""Rates within this factor count as equal."""
REFUTATION_RATIO = 2.0
"""A rate above this multiple of the estimate replaces it at once."""
COLLAPSE_SHARE = 0.4
COLLAPSE_SAMPLE_COUNT = 2
"""So do this many consecutive samples at saturation below that share of the estimate or peak."""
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


class LinkRate:
    """The median of the latest rates at saturation. Any other rate only raises it."""

    def __init__(self) -> None:
        self.report = RateReport()
        self._min_count = MIN_SAMPLE_COUNT
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._probe_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._ticks: deque[tuple[float, int]] = deque(maxlen=WINDOW_TICKS)
        self._block, self._saturated_block = _Block(), _Block()

    def add_tick(self, elapsed_s: float, byte_count: int, is_saturated: bool) -> None:
        estimate, rate = self.report.bytes_per_s, self._block.add_tick(elapsed_s, byte_count)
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
            latest = list(self._samples)[-COLLAPSE_SAMPLE_COUNT:]
            limit = COLLAPSE_SHARE * (estimate or self.report.peak_bytes_per_s)
            if len(latest) == COLLAPSE_SAMPLE_COUNT and max(latest) < limit:
                self._samples.extend([max(latest)] * SAMPLE_COUNT)
        self._ticks.append((elapsed_s, byte_count))
        window_s, window_bytes = map(sum, zip(*self._ticks, strict=True))
        recent_rate = window_bytes / max(window_s, BLOCK_S / 2)
        peak_rate = max(self.report.peak_bytes_per_s, recent_rate)
        estimate = median_high(self._samples) if len(self._samples) >= self._min_count else None
        self.report = RateReport(estimate, peak_rate, recent_rate)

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


class LanRate:
    """A step's peak rate from a peer's interface, if data for workers was waiting at that peak.

    A slow host or a busy peer only lowers a sample, so the highest one counts.
    """

    def __init__(self) -> None:
        self.bytes_per_s: float | None = None
        self._samples: deque[float] = deque(maxlen=LAN_SAMPLE_COUNT)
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
        self._samples.append(rate if is_valid and is_peak else 0.0)
        self.bytes_per_s = max(self._samples) or None
        self._peak_rate = self._saturated_rate = self._sent_bytes = 0.0
