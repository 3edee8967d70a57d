"""The peer's counters, as the kernel reports them, and the figures that follow from them."""

import contextlib
import statistics
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.harness.report import Figures
from burstmesh.monitoring.timeline import read_timeline

NON_DATA_GROUPS = ("state", "direction", "canary", "pool_load")
"""The optimizer, the canary and the stand-in for 200 workers. The rest is the data path."""


class Counters(NamedTuple):
    cpu_s: Counter[str]
    """By thread group, like `switch_counts`."""
    switch_counts: Counter[str]
    page_fault_count: int
    received_bytes: int
    sent_bytes: int


def read_counters(pid: int, byte_counts: tuple[int, int]) -> Counters:
    cpu_s, switch_counts = Counter(), Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            group = "event" if task.name == str(pid) else name
            cpu_ns, _, switch_count = map(int, (task / "schedstat").read_text().split())
            cpu_s[group] += cpu_ns / 1e9
            switch_counts[group] += switch_count
    page_fault_count = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])
    return Counters(cpu_s, switch_counts, page_fault_count, *byte_counts)


def summarize_counters(first: Counters, last: Counters, step_count: int) -> Figures:
    cpu_s, switch_counts, fault_count, received_bytes, sent_bytes = (
        after - before for before, after in zip(first, last, strict=True)
    )
    data_s = sum(seconds for group, seconds in cpu_s.items() if group not in NON_DATA_GROUPS)
    return {
        "cpu_s_per_step": cpu_s.total() / step_count,
        "thread_cpu_s_per_step": {g: s / step_count for g, s in cpu_s.most_common() if s > 0.01},
        "data_cpu_s_per_gb": data_s / (received_bytes + sent_bytes) * 1e9,
        "received_mb_per_step": received_bytes / step_count / 1e6,
        "sent_mb_per_step": sent_bytes / step_count / 1e6,
        "context_switches_per_step": {g: n // step_count for g, n in switch_counts.most_common(8)},
        "page_faults_per_step": fault_count // step_count,
    }


def summarize_passes(
    peer_directory: Path, steps: range, samples: list[tuple[float, int]]
) -> Figures:
    """`samples` holds Unix times and the bytes received until then.

    The rate counts the part of each step's pass in which the next gradient is incomplete.
    """
    events = {
        (event.name, step): event
        for step in range(steps.start, steps.stop + 1)
        for event in reversed(read_timeline(peer_directory, step))
    }
    durations_s = [events["optimizer", step].fields["duration_s"] for step in steps]
    end_times = np.array([events["optimizer", step].unix_time for step in steps])
    start_times = end_times - durations_s
    gradient_times = [events["gradient_complete", step + 1].unix_time for step in steps]
    stop_times = np.clip(gradient_times, start_times, end_times)
    byte_counts = np.interp([start_times, stop_times], *zip(*samples, strict=True))
    overlap_s = float(np.sum(stop_times - start_times))
    received_mb = float(np.sum(byte_counts[1] - byte_counts[0])) / 1e6
    return {
        "pass_received_mb_per_s": received_mb / overlap_s if overlap_s else None,
        "overlap_s_per_step": overlap_s / len(steps),
        "gradient_to_record_s": statistics.median(durations_s),
    }
