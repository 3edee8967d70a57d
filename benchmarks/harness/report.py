"""A scenario's arguments, and its last line: one JSON object with its figures and targets."""

import argparse
import compileall
import json
import signal
import statistics
import sys
import tomllib
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, get_args

import msgspec

import burstmesh
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import Precision, RunConfig
from burstmesh.config.toml import convert_table
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout

Figures = dict[str, Any]


class Report:
    def __init__(self, scenario: str) -> None:
        self._scenario = scenario
        self.parts: dict[str, Figures] = {}
        self._targets: list[Figures] = []

    def add_part(self, name: str, figures: Figures) -> None:
        self.parts[name] = figures
        print(f"{name}: {format_json(figures)}", flush=True)

    def add_target(
        self, name: str, value: float | None, target: float, is_maximum: bool = False
    ) -> None:
        """A `value` of None was not measured, and does not meet its target."""
        met = value is not None and bool(value <= target if is_maximum else value >= target)
        self._targets.append({"name": name, "value": value, "target": target, "met": met})

    def add_goodput_target(self, part: str, other_part: str, target: float) -> None:
        """Compare the goodput of two parts, if both have been run."""
        if part in self.parts and other_part in self.parts:
            goodput, other = (self.parts[name]["tokens_per_s"] for name in (part, other_part))
            self.add_target(f"{part} / {other_part}", goodput / other, target)

    def format_line(self) -> str:
        return format_json({"scenario": self._scenario, **self.parts, "targets": self._targets})


def add_byte_targets(
    report: Report,
    run: RunConfig,
    figures: Figures,
    max_gradients: float,
    max_weight_copies: float,
) -> None:
    """Add the limits on the traffic of a peer that has no other peer."""
    megavalues = get_layout(run).size / 1e6
    received = figures["peer_received_mb_per_step"] / (4 * megavalues)
    report.add_target("fp32 gradients received a step", received, max_gradients, is_maximum=True)
    sent = figures["peer_sent_mb_per_step"] / (2 * megavalues)
    report.add_target("bf16 weight copies sent a step", sent, max_weight_copies, is_maximum=True)


def read_baseline_figure(path: Path | None, part: str, key: str) -> float | None:
    """Return a figure from the last line of another run's output, or None without `path`."""
    if path is None:
        return None
    try:
        return float(json.loads(path.read_text().splitlines()[-1])[part][key])
    except (OSError, ValueError, LookupError, TypeError) as error:
        raise InputError(f"--baseline {path}: cannot read {part}.{key}: {error!r}") from error


def divide_figures(dividend: float | None, divisor: float | None) -> float | None:
    """Return the ratio, or None if either figure was not measured."""
    return None if dividend is None or divisor is None else dividend / divisor


def format_json(value: object) -> str:
    """Return `value` as JSON, with four significant digits for each float."""
    rounded = json.loads(json.dumps(value), parse_float=lambda text: float(f"{float(text):.4g}"))
    return json.dumps(rounded)


def summarize_commits(commit_times: Sequence[float], token_count: int) -> Figures:
    """Return the figures of the intervals between `commit_times`, which trained `token_count`."""
    gaps = [later - earlier for earlier, later in pairwise(commit_times)]
    return {
        "tokens_per_s": token_count / sum(gaps),
        "steps": len(gaps),
        "median_step_s": statistics.median(gaps),
        "longest_commit_gap_s": max(gaps),
        "slowest_steps_s": sorted(gaps, reverse=True)[:3],
    }


def parse_settings(assignments: Sequence[str]) -> dict[str, Any]:
    """Return the table that KEY=VALUE `assignments` define. Values are TOML, or else strings."""
    table: dict[str, Any] = {}
    for assignment in assignments:
        key, _, value = assignment.partition("=")
        try:
            table |= tomllib.loads(assignment)
        except tomllib.TOMLDecodeError:
            table[key] = value
    return table


def get_pool_config(arguments: argparse.Namespace, **overrides: object) -> PoolConfig:
    config = convert_table(parse_settings(arguments.pool), PoolConfig, Path("--pool"))
    return msgspec.structs.replace(config, **overrides)


def create_parser(description: str | None, steps: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--steps", type=int, default=steps, help="measured steps of each part")
    add("--warmup-steps", type=int, default=2, help="steps that count as start-up")
    add("--pool", nargs="+", default=[], metavar="KEY=VALUE", help="[pool] settings")
    add("--engine", choices=["native", "torch"], help="instead of the default engine")
    add("--precision", choices=get_args(Precision), default="mixed", help="of the run")
    add("--seed", type=int, default=1, help="the seed of the faults")
    add("--step-seconds", type=float, help="the fault-free step time, if no part measures it")
    add("--directory", type=Path, default=Path("runs/benchmarks"), help="for corpora and runs")
    add("--keep-data", action="store_true", help="keep the peers' data directories")
    add("--skip-reference", action="store_true", help="for tuning: compare only the peers")
    return parser


def run_scenario(
    name: str,
    parser: argparse.ArgumentParser,
    measure: Callable[[argparse.Namespace, Report], None],
) -> None:
    arguments = parser.parse_args()
    if min(arguments.steps, arguments.warmup_steps) < 1:
        parser.error("--steps and --warmup-steps must be at least 1")
    arguments.directory = arguments.directory.absolute()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Clean up as after Ctrl-C.
    # As in an installed package, no worker should have to compile the modules.
    compileall.compile_dir(Path(burstmesh.__file__).parent, quiet=1)
    report = Report(name)
    try:
        measure(arguments, report)
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    print(report.format_line())
