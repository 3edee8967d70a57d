"""Separate machines: the recipe's 341M Llama on uneven labs with modest peers, 100 ms apart."""

import argparse
import statistics

from benchmarks.harness.report import Figures, Report, divide_figures, read_baseline_figure
from benchmarks.machines import targets
from benchmarks.machines.bundle import load_bundle
from benchmarks.machines.commands import run_role

DEFAULTS = {
    "model": "341m",
    "precision": "int8",
    "pipelined": True,
    "recipe": {"learning_rate": 2e-3, "warmup_steps": 150, "schedule": "wsd", "decay_steps": 400},
    "optimizer": ["muon_precision=int8"],
    "labs": 16,
    "hosts_per_lab": [1],
    "workers_per_host": 13,
    "sequences": 128,
    "warmup_steps": 4,
    "steps": 16,
    "step_seconds": 20.0,
    "time_limit": 1800,
    "linger": 15,
}
SETUPS = {
    "full": {
        "hosts_per_lab": [25, 22, 18, 15, 12, 8, 4, 1, 25, 20, 15, 15, 12, 10, 6, 2],
        "sequences": 2048,
        "host_kill_interval": 40,
        "kill_peer": [[5, 10]],
    },
    "one-host": {},
    "nat": {"addresses": 4, "wan_mbit": 200},
    "wide": {"labs": 64, "sequences": 256},
}
SPEEDUPS = {"full": 2.5, "one-host": 2.3, "nat": 2.6, "wide": 2.0}
"""Over commit c352daf4 on the same machines."""
MAX_LIMIT_RATIOS = {"full": 1.5, "nat": 1.2}
MAX_FIRST_STEP_S = {"full": 60, "nat": 90}
INTERFACE_MEGABITS_PER_S = 1000


def compute_limits(figures: Figures, wan_megabits_per_s: float) -> Figures:
    """Return the least step time that the hosts' cores, and a median peer's links, allow."""
    step_s = statistics.mean(figures["step_s"][-figures["steps"] :])
    interface_mb = statistics.median(figures["peers_per_step"]["received_mb"])
    return {
        "step_s": step_s,
        "cores_s": figures.get("useful_core_share", 0.0) * step_s,
        "interface_s": 8 * interface_mb / INTERFACE_MEGABITS_PER_S,
        "wan_s": 8 * figures["median_wan_received_mb_per_step"] / wan_megabits_per_s,
    }


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    bundle, setup = load_bundle(arguments.bundle), arguments.setup
    reference_steps = 0 if setup == "full" else bundle.first_delayed_step
    targets.add_progress_targets(arguments, report, figures, reference_steps)
    targets.add_peer_memory_target(report, figures)
    baseline_rate = read_baseline_figure(arguments.baseline, "run", "tokens_per_s")
    speedup = divide_figures(figures.get("tokens_per_s"), baseline_rate)
    report.add_target("run / c352daf4", speedup, SPEEDUPS[setup])
    step_s = limit_s = None
    if "steps" in figures:
        report.add_part("limits", limits := compute_limits(figures, arguments.wan_mbit))
        step_s = limits["step_s"]
        limit_s = max(limits["cores_s"], limits["interface_s"], limits["wan_s"])
    if setup in MAX_LIMIT_RATIOS:
        ratio = divide_figures(step_s, limit_s)
        report.add_target("step / limit", ratio, MAX_LIMIT_RATIOS[setup], is_maximum=True)
        first_step_s = figures.get("first_step_s")
        report.add_target("step 1, s", first_step_s, MAX_FIRST_STEP_S[setup], is_maximum=True)
    if setup == "full":
        targets.add_gap_target(report, figures, 2.0)
        ratio = divide_figures(arguments.predicted_step_s, step_s)
        report.add_target("error of `plan`", ratio and abs(ratio - 1), 0.2, is_maximum=True)
    if setup == "nat":
        idle_count = max((s.count(0) for s in figures["lab_shards_by_step"]), default=None)
        report.add_target("labs without a shard in one step", idle_count, 0, is_maximum=True)


if __name__ == "__main__":
    run_role("cooperative", __doc__, add_targets, SETUPS, **DEFAULTS)
