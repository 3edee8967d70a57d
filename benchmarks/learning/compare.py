"""Prints the tokens that each trial needs for the baseline's held-out loss, and plots the curves.

The first trial is the baseline. A pair of trials that differ only in `steps` converts losses to
tokens.

Usage: python -m benchmarks.learning.compare RESULTS.jsonl PLOT.png
"""

import json
import math
import sys
from itertools import combinations
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure


def describe_changes(trial: dict, baseline: dict) -> str:
    changes = (f"{k}={value}" for k, value in trial.items() if k != "seed" and value != baseline[k])
    return ", ".join(changes) or "baseline"


def compute_slope(results: list[dict]) -> float:
    """Return the decrease of the loss for each factor of e in tokens."""
    return np.mean(
        [
            (a["held_out_loss"] - b["held_out_loss"])
            / math.log(b["trial"]["steps"] / a["trial"]["steps"])
            for a, b in combinations(results, 2)
            if a["trial"] | {"steps": 0} == b["trial"] | {"steps": 0}
        ]
    )


def main() -> None:
    results = list(map(json.loads, Path(sys.argv[1]).read_text().splitlines()))
    baseline, slope, arms = results[0]["trial"], compute_slope(results), {}
    for result in results:
        if (trial := result["trial"])["steps"] == baseline["steps"]:
            arms.setdefault(describe_changes(trial, baseline), {})[trial["seed"]] = result
    figure = Figure(figsize=(12, 4.5), layout="constrained")
    loss_axes, gap_axes = figure.subplots(1, 2, sharex=True)
    print(f"1% of the tokens is {slope / 100:.4f}.\n\n| Change | Loss, by seed | Tokens, by seed |")
    print("|---|---|---|")
    for name, by_seed in arms.items():
        pairs = [(by_seed[seed], arms["baseline"][seed]) for seed in sorted(by_seed)]
        gaps = (result["held_out_loss"] - base["held_out_loss"] for result, base in pairs)
        losses = ", ".join(f"{result['held_out_loss']:.4f}" for result, _ in pairs)
        tokens = ", ".join(f"{math.expm1(gap / slope):+.1%}" for gap in gaps)
        print(f"| {name} | {losses} | {tokens} |")
        steps = list(map(int, pairs[0][0]["held_out_losses"]))[1:]
        curves = [[list(r["held_out_losses"].values())[1:] for r in pair] for pair in pairs]
        curve, base_curve = np.mean(curves, 0)
        loss_axes.plot(steps, curve, label=name)
        gap_axes.plot(steps, curve - base_curve)
    loss_axes.set(xlabel="step", ylabel="held-out loss, mean of the seeds")
    gap_axes.set(xlabel="step", ylabel="minus that of the baseline")
    figure.legend(loc="outside lower center", ncols=2, fontsize="small")
    figure.savefig(sys.argv[2], dpi=80)


if __name__ == "__main__":
    main()
