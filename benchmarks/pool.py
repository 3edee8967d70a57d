"""One peer and 200 workers of 1/8 core, each on a shaped link, with trees and without."""

import argparse
import dataclasses

from benchmarks.harness.mesh import Deployment, get_standard_faults, measure_mesh
from benchmarks.harness.report import Report, add_byte_targets, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS, create_run

PARTS = ["fault-free", "standard", "direct"]
DIRECT_STEP_COUNT = 1
"""A step of direct fan-in takes minutes, and the peer's link determines its length."""


def measure_pool(arguments: argparse.Namespace, report: Report) -> None:
    shape = MODELS[arguments.model] | {"context_length": arguments.context_length}
    run = create_run(arguments.directory, shape, arguments.sequences, arguments.engine)
    deployment = Deployment(
        worker_counts=[arguments.workers],
        worker_memory=arguments.worker_memory,
        worker_cpus=arguments.worker_cpus,
        peer_megabits_per_s=1000,
        worker_megabits_per_s=600,
    )
    if "fault-free" in arguments.parts:
        report.add_part("fault-free", measure_mesh(arguments, run, deployment))
    if "standard" in arguments.parts:
        faults = get_standard_faults(arguments, report.parts.get("fault-free"))
        faulty = dataclasses.replace(deployment, faults=faults)
        report.add_part("standard", measure_mesh(arguments, run, faulty))
        add_byte_targets(report, run, report.parts["standard"])
    if "direct" in arguments.parts:
        # Direct fan-in runs without faults, which favours it.
        direct = dataclasses.replace(deployment, pool_overrides={"topology": "direct"})
        short = argparse.Namespace(**vars(arguments) | {"steps": DIRECT_STEP_COUNT})
        short.warmup_steps = 1
        report.add_part("direct", measure_mesh(short, run, direct))
    report.add_goodput_target("standard", "fault-free", 0.75)
    report.add_goodput_target("standard", "direct", 8.0)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=12)
    add = parser.add_argument
    add("--parts", nargs="+", choices=PARTS, default=PARTS, help="what to run")
    add("--sequences", type=int, default=128, help="of one step")
    add("--workers", type=int, default=200, help="the size of the pool")
    add("--worker-cpus", type=float, default=0.125, help="the CPU quota of a worker")
    add("--worker-memory", default="512MiB", help="the memory cap of a worker")
    add("--model", choices=MODELS, default="30m", help="the model's shape")
    add("--context-length", type=int, default=1024, help="tokens in a sequence")
    run_scenario("pool", parser, measure_pool)
