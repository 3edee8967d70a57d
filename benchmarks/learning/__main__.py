"""Tokens to equal held-out loss, for each optimizer, delay, resolution and precision.

A trial takes about 40 minutes on one core. Run again, the scenario skips the finished trials.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from benchmarks.harness.report import Report
from benchmarks.learning.corpus import build_corpus
from benchmarks.learning.reference import VOCAB_SIZE
from benchmarks.learning.trials import Trial

RATES = (0.002, 0.004, 0.008, 0.016)
ARMS = {"adamw": Trial(optimizer="adamw"), "muon": Trial(), "pipelined": Trial(delay="pipelined")}
VARIANTS = {
    "delay from step 1": {"delay": "always"},
    "uncorrected delay": {"prediction": 0.0},
    "resolution 8": {"resolution": 8},
    "resolution 4": {"resolution": 4},
    "int8": {"precision": "int8"},
    "delayed adamw": {"optimizer": "adamw", "rate": 0.002},
}
"""Changes of the pipelined arm at its best rate."""
SHORT_STEPS = 1300
"""A second length of that arm, with its own decay, converts differences of loss to tokens."""
TARGETS = {"adamw": 0.8, "muon": 1.05}


def read_losses(directory: Path) -> dict[Trial, float]:
    path = directory / "results.jsonl"
    results = map(json.loads, path.read_text().splitlines() if path.exists() else ())
    return {Trial(**result["trial"]): result["held_out_loss"] for result in results}


def run_trials(options: argparse.Namespace, trials: list[Trial]) -> dict[Trial, float]:
    def run_trial(trial: Trial) -> None:
        command = [sys.executable, "-m", "benchmarks.learning.reference", options.directory]
        subprocess.run([*command, trial.format_name()], check=True)

    finished = read_losses(options.directory)
    if not options.report_only:
        if not (options.directory / "corpus/train.filelist").exists():
            build_corpus(options.directory / "corpus", VOCAB_SIZE)
        with ThreadPoolExecutor(options.processes) as executor:
            list(executor.map(run_trial, [trial for trial in trials if trial not in finished]))
    return read_losses(options.directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("runs/learning"))
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--report-only", action="store_true", help="use only finished trials")
    options = parser.parse_args()
    sweeps = {name: [replace(arm, rate=rate) for rate in RATES] for name, arm in ARMS.items()}
    losses = run_trials(options, [trial for sweep in sweeps.values() for trial in sweep])
    best = {name: min(s, key=lambda t: losses.get(t, math.inf)) for name, s in sweeps.items()}
    pipelined, short = best["pipelined"], replace(best["pipelined"], steps=SHORT_STEPS)
    variants = {name: replace(pipelined, **changes) for name, changes in VARIANTS.items()}
    second_seeds = [replace(trial, seed=2) for trial in best.values()]
    losses = run_trials(options, [*second_seeds, short, *variants.values()])

    def compare_tokens(trial: Trial, other: Trial) -> float | None:
        """Return the tokens of `trial` over those of `other`, from the seeds that both have."""
        pairs = [(replace(trial, seed=seed), replace(other, seed=seed)) for seed in (1, 2)]
        gaps = [losses[a] - losses[b] for a, b in pairs if a in losses and b in losses]
        if not gaps or short not in losses:
            return None
        slope = (losses[short] - losses[pipelined]) / math.log(pipelined.steps / short.steps)
        return math.exp(statistics.fmean(gaps) / slope)

    report = Report("learning")
    for name, sweep in sweeps.items():
        by_rate = {str(trial.rate): losses[trial] for trial in sweep if trial in losses}
        figures = {
            "loss_by_rate": by_rate,
            "is_bracketed": str(best[name].rate) in list(by_rate)[1:-1],
            "second_seed_loss": losses.get(replace(best[name], seed=2)),
        }
        report.add_part(name, figures)
    for name, trial in variants.items():
        ratio = compare_tokens(trial, pipelined)
        report.add_part(name, {"loss": losses.get(trial), "tokens_over_pipelined": ratio})
    for name, target in TARGETS.items():
        ratio = compare_tokens(pipelined, best[name])
        report.add_target(f"tokens: pipelined / {name}", ratio, target, is_maximum=True)
    print(report.format_line())


if __name__ == "__main__":
    main()
