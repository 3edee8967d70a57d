"""Separate machines: 16 labs like that of `hosts`, 100 ms apart, with 128 sequences for each."""

import argparse

from benchmarks.harness.report import Figures, Report
from benchmarks.hosts import DEFAULTS
from benchmarks.machines import targets
from benchmarks.machines.bundle import load_bundle
from benchmarks.machines.commands import run_role

INT8_SHARE = 150_000 / (240 * 610)
"""150,000 tokens/s on 240 hosts whose reference rate in "mixed" is 610."""


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    targets.add_progress_targets(arguments, report, figures, reference_steps=1)
    report.add_target("step 1, s", figures.get("first_step_s"), 150, is_maximum=True)
    is_int8 = load_bundle(arguments.bundle).precision == "int8"
    targets.add_compute_target(arguments, report, figures, INT8_SHARE if is_int8 else 0.75)
    targets.add_gap_target(report, figures, 1.5)
    report.add_target("killed peers", figures["whole_run_faults"]["peer_kills"], 1)


if __name__ == "__main__":
    run_role("target", __doc__, add_targets, **DEFAULTS, labs=16, linger=15)
