"""One peer and 200 workers of 1/8 core, each on a shaped link, with faults and without."""

import argparse
import dataclasses
from pathlib import Path

from benchmarks.harness.mesh import Deployment, get_standard_faults, measure_mesh
from benchmarks.harness.report import (
    Figures,
    Report,
    add_byte_targets,
    create_parser,
    divide_figures,
    read_baseline_figure,
    run_scenario,
)
from benchmarks.harness.workloads import MODELS, create_run
from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import parse_size

PARTS = ["fault-free", "standard", "direct"]
DIRECT_STEP_COUNT = 1
"""A step of direct fan-in takes minutes, and the peer's link determines its length."""
TARGET_MEMORY = "512MiB"
"""Below this cap, only the target for the slowest step applies."""


def create_pool(arguments: argparse.Namespace) -> tuple[RunConfig, Deployment]:
    shape = MODELS[arguments.model] | {"context_length": arguments.context_length}
    run = create_run(
        arguments.directory, shape, arguments.sequences, arguments.engine, arguments.precision
    )
    return run, Deployment(
        worker_counts=[arguments.workers],
        worker_memory=arguments.worker_memory,
        worker_cpus=arguments.worker_cpus,
        peer_megabits_per_s=1000,
        worker_megabits_per_s=600,
    )


def add_slowest_step_target(report: Report, figures: Figures) -> None:
    ratio = figures["longest_commit_gap_s"] / figures["median_step_s"]
    report.add_target("slowest step / median step", ratio, 1.5, is_maximum=True)


def measure_pool(arguments: argparse.Namespace, report: Report) -> None:
    run, deployment = create_pool(arguments)
    baseline_rate = read_baseline_figure(arguments.baseline, "standard", "tokens_per_s")
    if "fault-free" in arguments.parts:
        report.add_part("fault-free", measure_mesh(arguments, run, deployment))
    if "standard" in arguments.parts:
        faults = get_standard_faults(arguments, report.parts.get("fault-free"))
        figures = measure_mesh(arguments, run, dataclasses.replace(deployment, faults=faults))
        report.add_part("standard", figures)
        add_slowest_step_target(report, figures)
        if parse_size(arguments.worker_memory) >= parse_size(TARGET_MEMORY):
            add_byte_targets(report, run, figures, max_gradients=0.5, max_weight_copies=0.6)
            has_no_spares = arguments.sequences == arguments.workers
            report.add_goodput_target("standard", "fault-free", 0.75 if has_no_spares else 0.9)
            fraction = figures["transfer_cpu_fraction"]
            report.add_target("transfers / worker CPU time", fraction, 0.25, is_maximum=True)
            ratio = divide_figures(figures["tokens_per_s"], baseline_rate)
            report.add_target("standard / commit 5307996", ratio, 1.1)
    if "direct" in arguments.parts:
        # Direct fan-in runs without faults, which favours it.
        direct = dataclasses.replace(deployment, pool_overrides={"topology": "direct"})
        short = argparse.Namespace(**vars(arguments) | {"steps": DIRECT_STEP_COUNT})
        short.warmup_steps = 1
        report.add_part("direct", measure_mesh(short, run, direct))


def create_pool_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description, steps=12)
    add = parser.add_argument
    add("--sequences", type=int, default=128, help="of one step")
    add("--workers", type=int, default=200, help="the size of the pool")
    add("--worker-cpus", type=float, default=0.125, help="the CPU quota of a worker")
    add("--worker-memory", default=TARGET_MEMORY, help="the memory cap of a worker")
    add("--model", choices=MODELS, default="30m", help="the model's shape")
    add("--context-length", type=int, default=1024, help="tokens in a sequence")
    return parser


if __name__ == "__main__":
    parser = create_pool_parser(__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS[:2], help="what to run")
    parser.add_argument("--baseline", type=Path, help="the output of this scenario at 5307996")
    run_scenario("pool", parser, measure_pool)
