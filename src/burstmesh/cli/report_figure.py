"""The figure of a run: loss, goodput, the phases of the step time, and the busiest resources."""

from collections.abc import Sequence

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, StrMethodFormatter
from numpy.typing import ArrayLike, NDArray

from burstmesh.monitoring.pace import LIMITS_BY_RESOURCE, Pace, find_pace
from burstmesh.monitoring.step_metrics import PHASE_NAMES, StepMetrics
from burstmesh.storage.reader import StepSummary

StepDuration = tuple[int, int, float]
"""A step, its tokens, and the seconds that it took to train."""

_MAX_POINT_COUNT = 400
_MIN_PACE_STEP_COUNT = 2
"""With two open steps, short and long times between commits can alternate."""
_PHASE_COLORS = ("#999999", "#0072b2", "#e69f00", "#009e73", "#cc79a7")


def draw_report(
    title: str,
    steps: Sequence[StepSummary],
    durations: Sequence[StepDuration],
    metrics: Sequence[StepMetrics],
) -> Figure:
    """Draw one panel for each quantity that has data. A reference run has no `metrics`."""
    size = max(_MIN_PACE_STEP_COUNT, -(-len(metrics) // _MAX_POINT_COUNT))
    paces = [p for i in range(0, len(metrics), size) if (p := find_pace(metrics[i : i + size]))]
    panel_count = 1 + bool(durations) + bool(metrics) + bool(paces)
    figure = Figure(figsize=(10, 0.6 + 2.8 * panel_count), layout="constrained")
    panels = figure.subplots(panel_count, sharex=True, squeeze=False)[:, 0]
    figure.suptitle(title, parse_math=False)
    _draw_loss(panels[0], steps)
    if durations:
        _draw_goodput(panels[1], durations)
    if metrics:
        _draw_phases(panels[2], metrics)
    if paces:
        _draw_busy_shares(panels[3], paces)
    for panel in panels:
        panel.grid(alpha=0.25)
        panel.spines[["top", "right"]].set_visible(False)
    panels[-1].set_xlabel("Step")
    panels[-1].xaxis.set_major_locator(
        MaxNLocator(integer=True, min_n_ticks=1, steps=[1, 2, 5, 10])
    )
    panels[-1].xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    return figure


def _average_bins(values: ArrayLike) -> NDArray[np.float64]:
    """Average consecutive values, so that a long run stays readable and fast to draw."""
    array = np.asarray(values, np.float64)
    starts = np.arange(0, len(array), -(-len(array) // _MAX_POINT_COUNT))
    means: NDArray[np.float64] = np.add.reduceat(array, starts) / np.diff(starts, append=len(array))
    return means


def _draw_loss(panel: Axes, steps: Sequence[StepSummary]) -> None:
    positions = _average_bins([summary.step for summary in steps])
    losses = _average_bins([summary.loss for summary in steps])
    panel.plot(positions, losses, ".-" if len(steps) < 30 else "-", label="training")
    if held_out := [(s.step, s.held_out_loss) for s in steps if s.held_out_loss is not None]:
        positions, losses = map(_average_bins, zip(*held_out, strict=True))
        panel.plot(positions, losses, "o--", markersize=4, label="held-out")
    for name in dict.fromkeys(name for summary in steps for name in summary.held_out_losses):
        points = [(s.step, s.held_out_losses[name]) for s in steps if name in s.held_out_losses]
        positions, losses = map(_average_bins, zip(*points, strict=True))
        panel.plot(positions, losses, ".:", label=f"held-out {name}")
    panel.set_ylabel("Loss")
    panel.legend(frameon=False, loc="upper right")


def _draw_goodput(panel: Axes, durations: Sequence[StepDuration]) -> None:
    positions, tokens, seconds = map(_average_bins, zip(*durations, strict=True))
    rates = tokens / np.maximum(seconds, 1e-6)
    panel.plot(positions, rates, ".-" if len(durations) < 30 else "-")
    panel.set_ylim(0, 1.1 * min(rates.max(), 3 * float(np.median(rates))))
    panel.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    panel.set_ylabel("Committed tokens/s")


def _draw_phases(panel: Axes, metrics: Sequence[StepMetrics]) -> None:
    positions = _average_bins([entry.step for entry in metrics])
    seconds = np.array([_average_bins([m.phase_seconds[p] for m in metrics]) for p in PHASE_NAMES])
    shares = seconds.sum(axis=1) / max(seconds.sum(), 1e-9)
    labels = [f"{phase} {share:.0%}" for phase, share in zip(PHASE_NAMES, shares, strict=True)]
    half_width = np.ptp(positions) / max(len(positions) - 1, 1) / 2 or 0.5
    edges = np.append(positions - half_width, positions[-1] + half_width)
    heights = np.pad(seconds, ((0, 0), (0, 1)), "edge")
    panel.stackplot(edges, heights, labels=labels, colors=_PHASE_COLORS, step="post", linewidth=0)
    # One long stall must not flatten all other steps.
    totals = seconds.sum(axis=0)
    panel.set_ylim(0, 1.1 * min(totals.max(), 3 * float(np.percentile(totals, 90))) or 1)
    panel.set_ylabel("Seconds between commits")
    panel.legend(frameon=False, ncols=len(labels), loc="lower center", bbox_to_anchor=(0.5, 1))


def _draw_busy_shares(panel: Axes, paces: Sequence[Pace]) -> None:
    positions = [(pace.first_step + pace.last_step) / 2 for pace in paces]
    for resource in LIMITS_BY_RESOURCE:
        shares = [
            max((lab.busy_shares.get(resource, 0) for lab in pace.labs.values()), default=0)
            for pace in paces
        ]
        if any(shares):
            panel.plot(positions, shares, ".-" if len(paces) < 30 else "-", label=resource)
    panel.set_ylim(0, 1.05)
    panel.yaxis.set_major_formatter(StrMethodFormatter("{x:.0%}"))
    panel.set_ylabel("Busy, in the busiest lab")
    panel.legend(frameon=False, ncols=4, loc="lower center", bbox_to_anchor=(0.5, 1))
