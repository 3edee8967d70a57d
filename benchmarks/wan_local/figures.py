"""Derives a run's figures from its logs, counters and timelines."""

import argparse
import math
import statistics
from itertools import pairwise
from pathlib import Path

from benchmarks.harness import accounting
from benchmarks.harness.report import Figures, summarize_commits
from benchmarks.machines.core_time import read_shard_cpu_seconds
from benchmarks.wan_local import scale
from benchmarks.wan_local.labs import Recording
from burstmesh.errors import InputError
from burstmesh.monitoring.timeline import TimelineEvent, read_timeline
from burstmesh.testbed.worker_events import read_events

PHASE_EVENTS = (
    "step_start",
    "attempt",
    "pool_done",
    "scatter",
    "gather",
    "gradient_complete",
    "optimizer",
    "apply",
)
RATE_SUFFIX = "_bytes_per_s"
"""Ends the names of a plan event's link estimates. Those of the LAN start with "lan"."""


def summarize_run(
    arguments: argparse.Namespace, variant: scale.Variant, recording: Recording
) -> Figures:
    log = max(recording.logs, key=len)
    commit_times = [
        min(other[index].committed_at for other in recording.logs if index < len(other))
        for index in range(len(log))
    ]
    figures: Figures = {
        "step_s": [end - start for start, end in pairwise([recording.started_at, *commit_times])]
    }
    if len(recording.counters) < arguments.warmup_steps + arguments.steps:
        return figures | {"tokens_per_s": 0.0, "stalled_step": len(recording.counters) + 1}
    steps = range(arguments.warmup_steps + 1, len(log) + 1)
    times = commit_times[arguments.warmup_steps - 1 :]
    token_count = sum(summary.tokens for summary in log[arguments.warmup_steps :])
    figures |= summarize_commits(times, token_count)
    figures["mean_step_s"] = (times[-1] - times[0]) / len(steps)
    figures["target_step_s"] = figures["mean_step_s"] / recording.factors.time_factor
    attempts_s = [
        cpu_s
        for step in steps
        for cpu_s in read_shard_cpu_seconds(recording.directories, step).values()
    ]
    figures["attempt_cpu_s"] = statistics.mean(attempts_s)
    core_s = arguments.labs * arguments.hosts * scale.HOST_CORES * (times[-1] - times[0])
    figures["useful_core_share"] = sum(attempts_s) / core_s
    for name in recording.counters[steps[0]][0]:
        figures[f"{name}_per_step"] = statistics.mean(
            max(0.0, after[name] - before[name])  # A restart resets a thread's counter.
            for step in steps
            for before, after in zip(*map(recording.counters.get, (step - 1, step)), strict=True)
        )
    paths = (path for peer in recording.directories for path in peer.glob("*-host-*.jsonl"))
    workers = accounting.summarize_workers(
        list(map(read_events, paths)), scale.WORKER_MEMORY, times[0], times[-1], token_count
    )
    figures |= {key: workers[key] for key in ("slowdowns", "kills", "memory_kills")}
    if restarted_at := recording.restarted_at:
        figures["idle_steps_after_restart"] = sum(
            commit_times[step - 1] > restarted_at
            and not _read_events(recording.directories[-1], step, "attempt")
            for step in steps
        )
    return figures | _summarize_plans(variant, recording, steps)


def _summarize_plans(variant: scale.Variant, recording: Recording, steps: range) -> Figures:
    plans = [[_read_events(peer, step, "plan") for peer in recording.directories] for step in steps]
    estimates = [_get_estimates(events, recording.factors) for events in plans[-1]]
    errors = []
    for index, rates in enumerate(estimates):
        for name, rate in rates.items():
            true_rate = variant.final_wan_rate or variant.get_target_wan_rate(index)
            if name.startswith("lan"):
                true_rate = scale.TARGET_INTERFACE_MEGABITS_PER_S
            errors.append(abs(rate / true_rate - 1))
    return {
        "plans_by_step": [max(map(len, step_plans)) for step_plans in plans],
        "dropped_labs_by_step": [
            sum(not (events and events[-1].fields["shard_count"]) for events in step_plans)
            for step_plans in plans
        ],
        "estimated_target_mbit": estimates,
        "estimate_error": max(errors) if all(estimates) else None,
    }


def print_steps(recording: Recording) -> None:
    """Print each peer's plans, and the first and last time of each phase's events."""
    print("Times are from the previous step's first complete gradient, and rates are `target`'s.")
    names = "".join(f"{name[:11]:>12}" for name in PHASE_EVENTS)
    print(f"step peer{names}  plans shards chunks  Mbit/s")
    origin = recording.started_at
    for step in recording.counters:
        completed_at = math.inf
        for index, peer in enumerate(recording.directories):
            cells = ""
            for name in PHASE_EVENTS:
                times = [event.unix_time for event in _read_events(peer, step, name)]
                ends = [f"{time - origin:.2f}" for time in sorted({*times[:1], *times[-1:]})]
                cells += f" {'-'.join(ends):>11}"
                if name == "gradient_complete":
                    completed_at = min([completed_at, *times])
            if plans := _read_events(peer, step, "plan"):
                fields = plans[-1].fields
                cells += f"{len(plans):7}{fields['shard_count']:7}{fields['owned_chunk_count']:7} "
                rates = _get_estimates(plans, recording.factors)
                cells += "".join(f" {name} {rate}" for name, rate in rates.items())
            print(f"{step:4}{index:5}{cells}")
        origin = completed_at


def _get_estimates(plans: list[TimelineEvent], factors: scale.Scale) -> dict[str, int]:
    """Return the link estimates of the last of a peer's `plans`, in `target`'s Mbit/s."""
    return {
        name.removesuffix(RATE_SUFFIX): round(value * 8e-6 / factors.rate_factor)
        for plan in plans[-1:]
        for name, value in plan.fields.items()
        if name.endswith(RATE_SUFFIX) and value
    }


def _read_events(peer: Path, step: int, name: str) -> list[TimelineEvent]:
    try:
        return [event for event in read_timeline(peer, step) if event.name == name]
    except InputError:  # The peer was down.
        return []
