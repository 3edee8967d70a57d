"""Separate machines: the 355M model on four labs with 16, 6, 2 and 1 hosts of 8 workers.

The peers are 60 ms apart, on links of 1,000, 1,000, 500 and 500 Mbit/s. In addition to the standard
faults, 5% of the launches are slow for life.
"""

import argparse

from benchmarks.harness.report import Figures, Report, divide_figures
from benchmarks.hosts import DEFAULTS as HOSTS_DEFAULTS
from benchmarks.machines import targets
from benchmarks.machines.commands import run_role

DEFAULTS = HOSTS_DEFAULTS | {
    "labs": 4,
    "hosts_per_lab": [16, 6, 2, 1],
    "workers_per_host": 8,
    "peer_mbit": [1000, 1000, 500, 500],
    "sequences": 500,
    "permanently_slow_fraction": 0.05,
    "step_seconds": 45.0,
    "linger": 15,
}


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    targets.add_progress_targets(arguments, report, figures, reference_steps=1)
    targets.add_compute_target(arguments, report, figures, 0.7)
    ratio = divide_figures(figures.get("first_step_s"), figures.get("median_step_s"))
    report.add_target("step 1 / median", ratio, 2.0, is_maximum=True)


if __name__ == "__main__":
    run_role("uneven-hosts", __doc__, add_targets, **DEFAULTS)
