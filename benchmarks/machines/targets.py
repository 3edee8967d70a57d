"""The comparisons that scenarios on separate machines share."""

import argparse

from benchmarks.harness.report import Figures, Report, divide_figures
from benchmarks.machines.bundle import load_bundle
from benchmarks.machines.results import summarize_rates

MAX_PEER_MIB = 12 * 10**9 >> 20


def add_progress_targets(
    arguments: argparse.Namespace, report: Report, figures: Figures, reference_steps: int | None
) -> None:
    """Require all steps, and that the first `reference_steps` (default: all) were compared."""
    last_step = load_bundle(arguments.bundle).last_step
    report.add_target("committed steps", figures["committed_steps"], last_step)
    equal_steps = figures["steps_equal_to_reference"]
    expected_steps = last_step if reference_steps is None else reference_steps
    report.add_target("steps equal to the reference", equal_steps, expected_steps)
    memory_kills = figures["whole_run_faults"]["out_of_memory"]
    report.add_target("memory kills", memory_kills, 0, is_maximum=True)


def add_peer_memory_target(report: Report, figures: Figures) -> None:
    report.add_target("peer's peak, MiB", figures["peer_peak_mib"], MAX_PEER_MIB, is_maximum=True)


def add_gap_target(report: Report, figures: Figures, limit: float, first_step: int = 1) -> None:
    """Compare the measured steps from `first_step` on, and a step that was open at the end."""
    open_s = figures["open_step"]["seconds"] if "open_step" in figures else 0
    skipped_count = max(first_step - 1, figures["committed_steps"] - figures.get("steps", 0))
    longest_s = max([open_s, *figures["step_s"][skipped_count:]])
    ratio = divide_figures(longest_s or None, figures.get("median_step_s"))
    report.add_target("longest step / median", ratio, limit, is_maximum=True)


def add_host_kill_target(report: Report, figures: Figures, limit: float) -> None:
    """If a host was killed, compare that step with the median."""
    if figures["whole_run_faults"]["host_kills"]:
        ratio = divide_figures(figures.get("killed_host_step_s"), figures.get("median_step_s"))
        extra_steps = None if ratio is None else ratio - 1
        report.add_target("steps lost to a killed host", extra_steps, limit, is_maximum=True)


def add_compute_target(
    arguments: argparse.Namespace, report: Report, figures: Figures, share: float | None
) -> None:
    """The compute roofline is the number of hosts times the reference's rate on one of them.

    With a `share` of None, the roofline and the run's share of it are only reported.
    """
    roofline = None
    if rates := summarize_rates(arguments.results):
        roofline = rates["tokens_per_s"] * load_bundle(arguments.bundle).host_count
    ratio = divide_figures(figures.get("tokens_per_s"), roofline)
    if rates:
        report.add_part("reference", rates | {"roofline_tokens_per_s": roofline, "share": ratio})
    if share:
        report.add_target("share of the compute roofline", ratio, share)
