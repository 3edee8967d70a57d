"""Separate machines: the 355M model on one peer and 200 workers of 2 GB."""

from benchmarks.harness.report import Figures, Report, add_byte_targets
from benchmarks.machines.commands import run_role
from burstmesh.config.run import RunConfig


def add_targets(report: Report, run: RunConfig, figures: Figures) -> None:
    add_byte_targets(report, run, figures)
    report.add_target("share of the roofline", figures["roofline_share"], 0.6)


if __name__ == "__main__":
    run_role("lab", __doc__, add_targets, model="355m", peer_mbit=[1000], linger=0)
