"""Measures the cores that a peer gets, and the CPU time of its optimizer pass and of its bytes.

A pass uses every core that it can get. So its CPU time over its wall time is what quotas, other
processes and the hypervisor leave, also on a peer without shards. See journal/peer-cpu-plans.md.
"""

from collections import deque
from statistics import median_low

from burstmesh.mesh.messages import CpuReport

SAMPLE_COUNT = 3
MIN_WINDOW_S = 0.5
"""A sample of the cores covers half a usual pass and at least this, or a whole shorter pass."""
MIN_UPDATE_SHARE = 0.5
"""At least this share of the CPU time during a pass is the optimizer's."""


class CpuMeter:
    def __init__(self) -> None:
        self.report: CpuReport | None = None
        self._window_cpu_s = self._window_s = 0.0
        self._has_window = False
        self._cpu_times_s, self._byte_counts = [0.0, 0.0], [0, 0]
        """Since the end of the previous pass: outside a pass, and in it."""
        self._updates_cpu_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._core_counts: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._byte_costs: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def add_sample(self, elapsed_s: float, cpu_s: float, byte_count: int, is_pass: bool) -> None:
        self._cpu_times_s[is_pass] += cpu_s
        self._byte_counts[is_pass] += byte_count
        if is_pass:
            self._window_cpu_s += cpu_s
            self._window_s += elapsed_s
            pass_s = self.report.update_cpu_s / self.report.core_count if self.report else 0.0
            if self._window_s > max(MIN_WINDOW_S, pass_s / 2):
                self._has_window = True
                self._finish_window()

    def finish_pass(self) -> None:
        (other_cpu_s, pass_cpu_s), (other_bytes, pass_bytes) = self._cpu_times_s, self._byte_counts
        self._cpu_times_s, self._byte_counts = [0.0, 0.0], [0, 0]
        if other_bytes and self._updates_cpu_s:  # The first sample includes the process's start.
            self._byte_costs.append(other_cpu_s / other_bytes)
        bytes_cpu_s = pass_bytes * median_low(self._byte_costs or [0.0])
        self._updates_cpu_s.append(max(pass_cpu_s - bytes_cpu_s, MIN_UPDATE_SHARE * pass_cpu_s))
        if self._has_window:
            self._window_cpu_s, self._has_window = 0.0, False
        self._finish_window()

    def _finish_window(self) -> None:
        if self._window_cpu_s and self._window_s:
            self._core_counts.append(self._window_cpu_s / self._window_s)
        self._window_cpu_s = self._window_s = 0.0
        if self._core_counts and self._updates_cpu_s:
            costs = map(median_low, (self._updates_cpu_s, self._byte_costs or [0.0]))
            self.report = CpuReport(max(self._core_counts), *costs)  # A stall only lowers a sample.
