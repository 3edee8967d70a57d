"""One machine: `hosts` scaled down, whose first gradient is as large beside a worker's memory.

A 46M model has 355M's depth, and a cap of 290 MiB leaves it the same share of a gradient beside
its weights. The pool is smaller, so its kill timers are shorter (journal/pool-stall.md).
"""

import argparse

from benchmarks.harness.report import Figures, Report
from benchmarks.machines import targets
from benchmarks.machines.commands import run_role

FIRST_STEP_LIMIT = 5
"""In fault-free steps. It includes the start of the peer and the workers."""
DEFAULTS = {
    "model": "46m",
    "sequences": 45,
    "hosts_per_lab": [5],
    "workers_per_lab": 60,
    "worker_memory": "290MiB",
    "worker_cpus": 0.1,
    "peer_mbit": [500],
    "step_seconds": 14.0,
    "lifetime_steps": 9,
    "warmup_steps": 1,
    "steps": 3,
    "time_limit": 240,
    "linger": 0,
    "idle_timeout": 15,
}


def add_targets(arguments: argparse.Namespace, report: Report, figures: Figures) -> None:
    targets.add_progress_targets(arguments, report, figures, reference_steps=None)
    limit_s = FIRST_STEP_LIMIT * arguments.step_seconds
    report.add_target("step 1, s", figures.get("first_step_s"), limit_s, is_maximum=True)
    targets.add_gap_target(report, figures, 2.0)


if __name__ == "__main__":
    run_role("stall", __doc__, add_targets, **DEFAULTS)
