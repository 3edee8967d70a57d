"""Divides the hosts' core time, from their /proc/stat and the peers' timelines."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from benchmarks.harness.report import Figures
from burstmesh.errors import InputError
from burstmesh.monitoring.timeline import read_timeline

CPU_STATES = ("user_cpu_s", "kernel_cpu_s", "idle_cpu_s", "stolen_cpu_s")


def summarize_core_time(
    peers: Sequence[Path], steps: range, host_usage: dict[str, list[float]]
) -> Figures:
    """`host_usage` has each host's seconds for one step in each of the `CPU_STATES`."""
    if not (core_s := sum(sum(host_usage[state]) for state in CPU_STATES)):
        return {}
    figures: Figures = {
        "host_core_s_per_step": core_s,
        "idle_core_share": sum(host_usage["idle_cpu_s"]) / core_s,
        "stolen_core_share": sum(host_usage["stolen_cpu_s"]) / core_s,
    }
    shard_seconds = [read_shard_cpu_seconds(peers, step) for step in steps]
    if all(shard_seconds):
        useful_seconds = [sum(seconds.values()) for seconds in shard_seconds]
        figures["useful_core_share"] = sum(useful_seconds) / len(steps) / core_s
        figures["useful_cpu_s_by_step"] = useful_seconds
    return figures


def count_lab_shards(peers: Sequence[Path], step: int) -> list[int]:
    """Return the number of shards that each peer's pool has computed in `step`."""
    return [len(read_shard_cpu_seconds([peer], step)) for peer in peers]


def read_shard_cpu_seconds(peers: Sequence[Path], step: int) -> dict[int, float]:
    """Count the first finished attempt of each shard. Later ones are audits or repetitions."""
    attempts = []
    for peer in peers:
        with contextlib.suppress(InputError):  # The peer was down, or has dropped the step.
            attempts += [event for event in read_timeline(peer, step) if event.name == "attempt"]
    shard_seconds: dict[int, float] = {}
    for attempt in sorted(attempts, key=lambda event: event.unix_time):
        for shard in (shards := attempt.fields["shards"]):
            shard_seconds.setdefault(shard, attempt.fields["cpu_s"] / len(shards))
    return shard_seconds
