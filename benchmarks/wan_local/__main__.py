"""One machine: `target` with a smaller model and fewer hosts, and the same ratios of transfer time,
latency and peer CPU time to compute time."""

import argparse
import json
import os
import subprocess
import sys

from benchmarks.harness.mesh import check_checksums
from benchmarks.harness.report import Figures, Report, create_parser, parse_settings, run_scenario
from benchmarks.harness.workloads import create_run
from benchmarks.wan_local import scale
from benchmarks.wan_local.figures import print_steps, summarize_run
from benchmarks.wan_local.labs import run_labs
from burstmesh.config.run import RunConfig

QUICK_DEFAULTS = {"hosts": 1, "steps": 5, "parts": ["200"], "skip_reference": True}


def measure_wan_local(arguments: argparse.Namespace, report: Report) -> None:
    factors = scale.Scale(
        arguments.attempt_seconds or measure_attempt_s(arguments), arguments.core_speed
    )
    print(f"Links and delays are scaled for attempts of {factors.attempt_s:.2f} s.")
    for part in arguments.parts:
        variant, baseline_part = scale.VARIANTS[part], f"baseline-{part}"
        if arguments.baseline_python and not variant.has_firewalls:
            figures = measure_part(
                arguments, baseline_part, variant, factors, arguments.baseline_python, []
            )
            report.add_part(baseline_part, figures)
        figures = measure_part(
            arguments, part, variant, factors, arguments.python, arguments.optimizer
        )
        report.add_part(part, figures)
        if report.parts.get(baseline_part, {}).get("tokens_per_s"):
            report.add_goodput_target(part, baseline_part, variant.baseline_ratio or 1.0)
        add_planning_targets(report, part, factors, figures)
    report.add_goodput_target("relayed", "direct", 0.9)
    checksums = {figures["checksum"] for figures in report.parts.values() if "checksum" in figures}
    if len(checksums) > 1 and not arguments.optimizer:
        raise SystemExit(f"the checksums of the parts differ: {sorted(checksums)}")


def measure_attempt_s(arguments: argparse.Namespace) -> float:
    """Return the CPU time of one shard, with the baseline if there is one."""
    write_run(arguments, [])
    prediction = predict_step(arguments, arguments.baseline_python or arguments.python, {})
    return float(prediction["forward_s"] + prediction["backward_s"])


def write_run(arguments: argparse.Namespace, optimizer_settings: list[str]) -> RunConfig:
    sequences = arguments.sequences or arguments.labs * arguments.hosts * scale.HOST_CORES
    settings = (arguments.engine, arguments.precision, parse_settings(optimizer_settings))
    shape = scale.MODEL | {"context_length": arguments.context_length}
    return create_run(arguments.directory, shape, sequences, *settings)


def measure_part(
    arguments: argparse.Namespace,
    name: str,
    variant: scale.Variant,
    factors: scale.Scale,
    python: str,
    optimizer_settings: list[str],
) -> Figures:
    run = write_run(arguments, optimizer_settings)
    recording = run_labs(arguments, python, variant, factors, arguments.directory / f"wan-{name}")
    print_steps(recording)
    figures = summarize_run(arguments, variant, recording) | {"load": os.getloadavg()[0]}
    if "stalled_step" in figures:
        return figures
    longest = [summary.checksum for summary in max(recording.logs, key=len)]
    for directory, log in zip(recording.directories, recording.logs, strict=True):
        if [summary.checksum for summary in log] != longest[: len(log)]:
            raise SystemExit(f"the checksums of {directory} differ from another peer's")
    figures["predicted_step_s"] = predict_step_seconds(arguments, variant, factors, python)
    return figures | check_checksums(arguments, run, len(longest), longest[-1:])


def add_planning_targets(report: Report, part: str, factors: scale.Scale, figures: Figures) -> None:
    limits = {"error of the link estimates": (figures.get("estimate_error"), 0.2)}
    if "attempt_cpu_s" in figures:
        error = abs(figures["attempt_cpu_s"] / factors.attempt_s - 1)
        limits["error of the assumed attempt time"] = (error, 0.2)
    if scale.VARIANTS[part].restarts_peer:
        limits["idle steps after the restart"] = (figures.get("idle_steps_after_restart"), 2)
    elif "stalled_step" not in figures:
        limits["plans a step"] = (max(figures["plans_by_step"]), 1)
        limits["dropped labs"] = (max(figures["dropped_labs_by_step"]), 0)
        error = abs(figures["predicted_step_s"] / figures["mean_step_s"] - 1)
        limits["error of the prediction"] = (error, 0.2)
    for name, (value, limit) in limits.items():
        report.add_target(f"{name}, {part}", value, limit, is_maximum=True)


def predict_step_seconds(
    arguments: argparse.Namespace, variant: scale.Variant, factors: scale.Scale, python: str
) -> float:
    indices = sorted(range(arguments.labs), key=variant.is_firewalled)
    rates = (variant.get_target_wan_rate(index) * factors.rate_factor for index in indices)
    options = {
        "peers": arguments.labs,
        "peer-mbit": ",".join(map(str, rates)),
        "workers": arguments.hosts * scale.HOST_WORKERS,
        "hosts": arguments.hosts,
        "host-cores": scale.HOST_CORES,
        "worker-memory": scale.WORKER_MEMORY,
        "worker-mbit": 10_000,
        "round-trip-ms": 1000 * factors.round_trip_s,
    }
    if python == sys.executable:  # An earlier release lacks these options.
        speeds = (factors.peer_core_speed * variant.get_peer_speed(index) for index in indices)
        options |= {"lan-mbit": factors.interface_megabits_per_s}
        options |= {"peer-speed": ",".join(map(str, speeds))}
    if variant.has_firewalls:
        options["addresses"] = sum(not variant.is_firewalled(index) for index in indices)
    prediction = predict_step(arguments, python, options)
    return float(prediction["step_s" if arguments.fault_free else "faulty_step_s"])


def predict_step(arguments: argparse.Namespace, python: str, options: Figures) -> Figures:
    """Return what `burstmesh plan` of the installation of `python` predicts."""
    command = [python, "-P", "-m", "burstmesh", "plan", str(arguments.directory / "run.toml")]
    command += ["--json", *(f"--{name}={value}" for name, value in options.items())]
    return json.loads(subprocess.check_output(command))["prediction"]


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=8)
    add = parser.add_argument
    add("--parts", nargs="+", choices=scale.VARIANTS, default=["1000", "200"], help="what to run")
    add("--labs", type=int, default=4, help="the number of peers")
    add("--hosts", type=int, default=3, help=f"in each lab, of {scale.HOST_CORES} cores each")
    add("--sequences", type=int, help="the shards of a step, instead of one for each core")
    add("--context-length", type=int, default=2048, help="512 gives Zen 3 the times of Zen 5")
    add("--attempt-seconds", type=float, help="the CPU time of a shard, instead of a measurement")
    add("--core-speed", type=float, default=1.0, help="in a peer's work, relative to Zen 5")
    add("--optimizer", nargs="+", default=[], metavar="KEY=VALUE", help="not for the baseline")
    add("--python", default=sys.executable, help="the installation to measure")
    add("--baseline-python", help="another installation, which runs before each part")
    add("--fault-free", action="store_true", help="inject no worker faults")
    add("--step-timeout", type=float, default=120, help="the seconds that count as a stall")
    add("--quick", action="store_true", help=f"use the defaults {QUICK_DEFAULTS}")
    parser.set_defaults(precision="int8")
    if parser.parse_args().quick:
        parser.set_defaults(**QUICK_DEFAULTS)
    run_scenario("wan-local", parser, measure_wan_local)
