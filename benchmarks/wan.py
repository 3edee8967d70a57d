"""Separate machines: the 124M model on 16 peers in 8 sites, with about 200 workers in all."""

from benchmarks.harness.report import Figures, Report
from benchmarks.machines.commands import run_role
from burstmesh.config.run import RunConfig


def add_targets(report: Report, run: RunConfig, figures: Figures) -> None:
    report.add_target("share of the roofline", figures["roofline_share"], 0.7)
    mean_step_s = run.batch.sequences * run.model.context_length / figures["tokens_per_s"]
    if "gloo_step_s" in figures:
        report.add_target("step with gloo / step", figures["gloo_step_s"] / mean_step_s, 2.0)
    if "killed_peer_step_s" in figures:
        extra_steps = figures["killed_peer_step_s"] / figures["median_step_s"] - 1
        report.add_target("steps lost to a killed peer", extra_steps, 1.0, is_maximum=True)


if __name__ == "__main__":
    run_role("wan", __doc__, add_targets, model="124m", peer_mbit=[400], round_trip_ms=40)
