"""The peer's counters, as the kernel reports them, and the figures that follow from them."""

import contextlib
import os
import statistics
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from benchmarks.harness.report import Figures
from burstmesh.monitoring.timeline import read_timeline

OPTIMIZER_GROUPS = ("state", "direction")
NON_DATA_GROUPS = (*OPTIMIZER_GROUPS, "canary", "pool_load")
"""The optimizer, the canary and the stand-in for 200 workers. The rest is the data path."""


class Counters(NamedTuple):
    unix_time: float
    is_optimizing: bool
    """One of the optimizer's threads is running, or waits for a core."""
    cpu_s: Counter[str]
    """By thread group, like `switch_counts`."""
    switch_counts: Counter[str]
    page_fault_count: int
    received_bytes: int
    sent_bytes: int


def read_counters(pid: int, byte_counts: tuple[int, int]) -> Counters:
    cpu_s, switch_counts, is_optimizing = Counter(), Counter(), False
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            group = "event" if task.name == str(pid) else name
            cpu_ns, _, switch_count = map(int, (task / "schedstat").read_text().split())
            cpu_s[group] += cpu_ns / 1e9
            if group in OPTIMIZER_GROUPS:
                is_optimizing |= (task / "stat").read_text().rpartition(")")[2].split()[0] == "R"
            switch_counts[group] += switch_count
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    page_fault_count, tick_count = int(fields[7]), int(fields[11]) + int(fields[12])
    # Only the optimizer has temporary threads.
    cpu_s["direction"] += tick_count / os.sysconf("SC_CLK_TCK") - cpu_s.total()
    return Counters(
        time.time(), is_optimizing, cpu_s, switch_counts, page_fault_count, *byte_counts
    )


def summarize_counters(first: Counters, last: Counters, step_count: int) -> Figures:
    duration_s, _, cpu_s, switch_counts, fault_count, received_bytes, sent_bytes = (
        after - before for before, after in zip(first, last, strict=True)
    )
    data_s = sum(seconds for group, seconds in cpu_s.items() if group not in NON_DATA_GROUPS)
    return {
        "step_s": duration_s / step_count,
        "cpu_s_per_step": (cpu_s.total() - cpu_s["pool_load"]) / step_count,
        "thread_cpu_s_per_step": {g: s / step_count for g, s in cpu_s.most_common() if s > 0.01},
        "data_cpu_s_per_gb": data_s / (received_bytes + sent_bytes) * 1e9,
        "received_mb_per_step": received_bytes / step_count / 1e6,
        "sent_mb_per_step": sent_bytes / step_count / 1e6,
        "context_switches_per_step": {g: n // step_count for g, n in switch_counts.most_common(8)},
        "page_faults_per_step": fault_count // step_count,
    }


def summarize_passes(peer_directory: Path, steps: range, samples: list[Counters]) -> Figures:
    """The rate counts the intervals in which the optimizer runs and a gradient is arriving."""
    timelines = [
        {event.name: event for event in reversed(read_timeline(peer_directory, step))}
        for step in range(steps.start, steps.stop + 1)
    ]
    exchanges = [(t["scatter"].unix_time, t["gradient_complete"].unix_time) for t in timelines]
    overlap_s = received_bytes = 0
    for first, last in pairwise(samples):
        is_arriving = any(start <= first.unix_time < stop for start, stop in exchanges)
        if is_arriving and first.is_optimizing:
            overlap_s += last.unix_time - first.unix_time
            received_bytes += last.received_bytes - first.received_bytes
    durations_s = [timeline["optimizer"].fields["duration_s"] for timeline in timelines[:-1]]
    return {
        "pass_received_mb_per_s": received_bytes / overlap_s / 1e6 if overlap_s else None,
        "overlap_s_per_step": overlap_s / len(steps),
        "gradient_to_record_s": statistics.median(durations_s),
    }
