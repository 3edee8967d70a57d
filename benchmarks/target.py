"""Separate machines: 16 labs like that of `hosts`, 100 ms apart, with 128 sequences for each."""

import argparse

from benchmarks.harness.report import Figures, Report, divide_figures, read_baseline_figure
from benchmarks.hosts import DEFAULTS, MAIN_SEQUENCES
from benchmarks.machines import targets
from benchmarks.machines.bundle import load_bundle
from benchmarks.machines.commands import run_role

SYNCHRONOUS_SPEEDUPS = {1000: 1.4, 200: 1.7}
PIPELINED_SPEEDUPS = {1000: 2.5, 200: 3.0}
"""Both are over commit 123f9b9, by the Mbit/s between the labs."""


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    bundle = load_bundle(arguments.bundle)
    targets.add_progress_targets(arguments, report, figures, bundle.first_delayed_step or 1)
    targets.add_peer_memory_target(report, figures)
    has_large_batch = bundle.sequences > MAIN_SEQUENCES * len(bundle.peer_addresses)
    is_compute_bound = bundle.is_pipelined and has_large_batch and arguments.wan_mbit == 1000
    targets.add_compute_target(arguments, report, figures, 0.8 if is_compute_bound else None)
    if not has_large_batch:
        speedups = PIPELINED_SPEEDUPS if bundle.is_pipelined else SYNCHRONOUS_SPEEDUPS
        baseline_rate = read_baseline_figure(arguments.baseline, "run", "tokens_per_s")
        ratio = divide_figures(figures.get("tokens_per_s"), baseline_rate)
        report.add_target("run / 123f9b9", ratio, speedups[arguments.wan_mbit])
    if figures["whole_run_faults"]["peer_kills"]:
        targets.add_gap_target(report, figures, 1.5)
        ratio = divide_figures(figures.get("first_step_s"), figures.get("median_step_s"))
        report.add_target("step 1 / median", ratio, 2.0, is_maximum=True)


if __name__ == "__main__":
    run_role("target", __doc__, add_targets, **DEFAULTS, labs=16, linger=15)
