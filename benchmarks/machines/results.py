"""Combines the machines' result files into a run's figures. Unmeasured figures are absent."""

import argparse
import statistics
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.baselines.settings import Event, Settings
from benchmarks.harness.accounting import summarize_workers
from benchmarks.harness.report import Figures, summarize_commits
from benchmarks.machines.baselines import DDP_WARMUP_STEPS
from benchmarks.machines.bundle import load_bundle, load_bundle_run
from benchmarks.machines.core_time import CPU_STATES, count_lab_shards, summarize_core_time
from benchmarks.machines.records import (
    Commit,
    HostKill,
    ReferenceRate,
    Sample,
    find_role_directories,
    get_run_name,
    read_records,
)
from burstmesh.errors import InputError
from burstmesh.testbed.worker_events import LOG_NAME, count_faults, read_events


def summarize_run(arguments: argparse.Namespace) -> Figures:
    """Step 1 lasts from the start of the first peer. A step ends when any peer has logged it."""
    bundle, run = load_bundle(arguments.bundle), load_bundle_run(arguments.bundle)
    peers, hosts = (find_role_directories(arguments, role) for role in ("peer", "host"))
    peer_samples, host_samples = _read_samples(peers), _read_samples(hosts)
    if not peer_samples:
        raise InputError(f"{arguments.results} has no peer of run {get_run_name(arguments)}")
    commits = _read_commits(peers, bundle.last_step)
    start_times = [samples[0].time for samples in peer_samples + host_samples]
    times = [min(samples[0].time for samples in peer_samples)]
    times += [min(commit.summary.committed_at for commit in group) for group in commits]
    durations = [later - earlier for earlier, later in pairwise(times)]
    stopped_at = max(samples[-1].time for samples in peer_samples)
    worker_logs = [read_events(host / LOG_NAME) for host in hosts]
    host_kills = [kill for host in hosts for kill in read_records(host / "kill.jsonl", HostKill)]
    faults = msgspec.structs.asdict(count_faults(event for log in worker_logs for event in log))
    peak_bytes = max(faults.pop("peak_memory_bytes"), _get_peak_bytes(host_samples))
    peer_kill_steps = [c.summary.step for group in commits for c in group if c.was_killed]
    figures = {
        "peers": len(peer_samples),
        "hosts": len(host_samples),
        "start_skew_s": max(start_times) - min(start_times),
        "committed_steps": len(commits),
        "step_s": durations,
        "lab_shards_by_step": [count_lab_shards(peers, step + 1) for step in range(len(commits))],
        "peer_peak_mib": _get_peak_bytes(peer_samples) >> 20,
        "whole_run_faults": faults
        | {"host_kills": len(host_kills), "peer_kills": len(peer_kill_steps)},
        **_compare_checksums(commits, find_role_directories(arguments, "reference")),
    }
    if commits:
        figures["first_step_s"] = durations[0]
    if len(commits) < bundle.last_step:
        figures["open_step"] = {
            "seconds": stopped_at - times[-1],
            "hosts": _summarize_machines(host_samples, times[-1], stopped_at, 1),
            "peers": _summarize_machines(peer_samples, times[-1], stopped_at, 1),
            "statuses": [_read_last_status(peer) for peer in peers],
        }
    if (step_count := len(commits) - bundle.warmup_steps) > 0:
        start, stop = times[bundle.warmup_steps], times[-1]
        token_count = step_count * run.batch.sequences * run.model.context_length
        peer_usage = _summarize_machines(peer_samples, start, stop, step_count)
        host_usage = _summarize_machines(host_samples, start, stop, step_count)
        measured_steps = range(bundle.warmup_steps + 1, len(commits) + 1)
        peer_megabytes = sum(peer_usage["received_mb"] + peer_usage["sent_mb"]) * step_count
        figures |= {
            **summarize_commits(times[bundle.warmup_steps :], token_count),
            "startup_s": start - min(start_times),
            "peer_received_mb_per_step": max(peer_usage["received_mb"]),
            "peer_sent_mb_per_step": max(peer_usage["sent_mb"]),
            "peer_mb_per_million_tokens": peer_megabytes / token_count * 1e6,
            "median_wan_received_mb_per_step": _get_median_wan_megabytes(peers, measured_steps),
            "peers_per_step": peer_usage,
            "hosts_per_step": host_usage,
            **summarize_core_time(peers, measured_steps, host_usage),
            **summarize_workers(worker_logs, bundle.worker_memory, start, stop, token_count),
        }
    host_kill_steps = [int(np.searchsorted(times, kill.time)) for kill in host_kills]
    for name, steps in (("peer", peer_kill_steps), ("host", host_kill_steps)):
        if steps := [step for step in steps if 0 < step <= len(commits)]:
            figures[f"killed_{name}_step_s"] = max(durations[step - 1] for step in steps)
    return figures | {"worker_peak_mib": peak_bytes >> 20}


def summarize_rates(results: Path) -> Figures:
    """Return the mean rate of the machines that have run the `rate` role."""
    paths = sorted(results.rglob("rate-*/rates.jsonl"))
    rates = [rate.tokens_per_s for path in paths for rate in read_records(path, ReferenceRate)]
    return {"tokens_per_s": statistics.mean(rates), "machine_tokens_per_s": rates} if rates else {}


def summarize_ddp(results: Path) -> Figures:
    """Return the figures of DDP's best settings, and the rate of each of the settings."""
    runs = {}
    for directory in sorted(results.rglob("ddp-*-0/")):
        events = read_records(directory / "events.jsonl", Event)
        steps = [e for e in events if e.kind == "step" and e.step >= DDP_WARMUP_STEPS]
        if len(steps) > 1:
            (settings,) = read_records(directory / "settings.jsonl", Settings)
            token_count = sum(e.sequences for e in steps[1:]) * settings.shape["context_length"]
            label = directory.name.removeprefix("ddp-").removesuffix("-0")
            runs[label] = summarize_commits([event.time for event in steps], token_count)
    if not runs:
        return {}
    rates = {label: figures["tokens_per_s"] for label, figures in runs.items()}
    best_label = max(rates, key=rates.__getitem__)
    return runs[best_label] | {"settings": best_label, "tokens_per_s_by_settings": rates}


def _read_samples(directories: list[Path]) -> list[list[Sample]]:
    logs = (read_records(directory / "samples.jsonl", Sample) for directory in directories)
    return [samples for samples in logs if samples]


def _read_commits(directories: list[Path], last_step: int) -> list[list[Commit]]:
    """Return, for each step from 1 on, the commits of the roles that have logged it."""
    groups = defaultdict(list)
    for directory in directories:
        for commit in read_records(directory / "commits.jsonl", Commit):
            groups[commit.summary.step].append(commit)
    return [groups[step] for step in sorted(groups) if step <= last_step]


def _compare_checksums(commits: list[list[Commit]], references: list[Path]) -> Figures:
    """End the benchmark unless the peers and the references agree on every step."""
    reference_commits = _read_commits(references, len(commits))
    for index, group in enumerate(commits):
        others = reference_commits[index] if index < len(reference_commits) else []
        if len(checksums := {commit.summary.checksum for commit in group + others}) > 1:
            raise SystemExit(f"the checksums of step {index + 1} differ: {sorted(checksums)}")
    return {
        "checksums": [group[0].summary.checksum for group in commits],
        "peers_by_step": [len(group) for group in commits],
        "steps_equal_to_reference": len(reference_commits),
    }


def _get_median_wan_megabytes(peers: list[Path], steps: range) -> float:
    """Return what the median peer has received from the others in a step, by its own metrics."""
    megabytes = []
    for peer in peers:
        rows = [row for row in read_records(peer / "metrics.jsonl", dict) if row["step"] in steps]
        if counts := [row["labs"][peer.name] for row in rows if peer.name in row["labs"]]:
            megabytes.append(statistics.mean(c.get("received_bytes", 0) for c in counts) / 1e6)
    return statistics.median(megabytes or [0.0])


def _get_peak_bytes(logs: list[list[Sample]]) -> int:
    return max((sample.peak_resident_bytes for samples in logs for sample in samples), default=0)


def _summarize_machines(
    logs: list[list[Sample]], start: float, stop: float, step_count: int
) -> dict[str, list[float]]:
    """Return each machine's use a step between two Unix times, interpolated between samples."""

    def get_increases(field: str, unit: float = 1) -> list[float]:
        increases = []
        for samples in logs:
            values = [getattr(sample, field) for sample in samples]
            first, last = np.interp([start, stop], [sample.time for sample in samples], values)
            increases.append(float(last - first) / unit / step_count)
        return increases

    return {
        "received_mb": get_increases("received_bytes", 1e6),
        "sent_mb": get_increases("sent_bytes", 1e6),
        **{state: get_increases(state) for state in CPU_STATES},
    }


def _read_last_status(peer_directory: Path) -> Figures:
    path = peer_directory / "status.jsonl"
    for line in reversed(path.read_bytes().split(b"\n")[:-1] if path.exists() else []):
        if line.startswith(b"{") and "step" in (status := msgspec.json.decode(line)):
            return {key: status.get(key) for key in ("name", "step", "waiting_for", "pool")}
    return {}
