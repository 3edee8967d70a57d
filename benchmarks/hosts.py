"""Separate machines: the 355M model on one peer, and 15 hosts with 13 or 14 workers each."""

import argparse

from benchmarks.harness.report import Figures, Report, divide_figures, read_baseline_figure
from benchmarks.machines import targets
from benchmarks.machines.bundle import load_bundle
from benchmarks.machines.commands import run_role
from benchmarks.machines.results import summarize_ddp

DEFAULTS = {"warmup_steps": 1, "steps": 5, "step_seconds": 20.0}
"""Kill timers need a given `step_seconds` to run from step 1 on."""
MAIN_SEQUENCES = 128
MAIN_WORKERS = 200


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    bundle = load_bundle(arguments.bundle)
    targets.add_progress_targets(arguments, report, figures, reference_steps=None)
    if ddp := summarize_ddp(arguments.results):
        report.add_part("ddp", ddp)
    if bundle.sequences < MAIN_SEQUENCES:
        targets.add_compute_target(arguments, report, figures, 0.45)
    elif (bundle.sequences, bundle.worker_counts) != (MAIN_SEQUENCES, [MAIN_WORKERS]):
        targets.add_compute_target(arguments, report, figures, 0.8)
        key = "peer_received_mb_per_step"
        megabytes = divide_figures(figures.get(key), bundle.sequences / MAIN_SEQUENCES)
        ratio = divide_figures(megabytes, read_baseline_figure(arguments.baseline, "run", key))
        name = "bytes into the peer a sequence / baseline"
        report.add_target(name, ratio, 1.5, is_maximum=True)
    else:
        is_int8 = bundle.precision == "int8"
        share = 0.85 if bundle.is_pipelined or not is_int8 else None
        targets.add_compute_target(arguments, report, figures, share)
        if is_int8:
            ratio = divide_figures(figures.get("tokens_per_s"), ddp.get("tokens_per_s"))
            report.add_target("run / fault-free DDP", ratio, 4.0)
        report.add_target("step 1, s", figures.get("first_step_s"), 120, is_maximum=True)
        targets.add_gap_target(report, figures, 1.25, first_step=4)
    targets.add_host_kill_target(report, figures, 0.5)


if __name__ == "__main__":
    run_role("hosts", __doc__, add_targets, **DEFAULTS, labs=1, linger=0, idle_timeout=15)
