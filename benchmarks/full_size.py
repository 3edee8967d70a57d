"""The 355M model on 3 peers with 8 workers each, under two memory caps and standard faults."""

import argparse

from benchmarks.harness.mesh import Deployment, get_standard_faults, measure_mesh
from benchmarks.harness.report import Report, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS, create_run


def measure_full_size(arguments: argparse.Namespace, report: Report) -> None:
    run = create_run(arguments.directory, MODELS["355m"], 24, arguments.engine, arguments.precision)
    for cap in arguments.caps:
        faults = get_standard_faults(arguments, None)
        deployment = Deployment(worker_counts=[8, 8, 8], worker_memory=cap, faults=faults)
        figures = measure_mesh(arguments, run, deployment)
        report.add_part(cap, figures)
        report.add_target(f"{cap}: memory kills", figures["memory_kills"], 0, is_maximum=True)
        peer_gigabytes = (figures["peer_peak_mib"] << 20) / 1e9
        report.add_target(f"{cap}: peer GB", peer_gigabytes, 8, is_maximum=True)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=4)
    parser.add_argument("--caps", nargs="+", default=["2GB", "768MiB"], help="worker memory caps")
    # Too few steps are run to measure the fault-free step time on the way.
    parser.set_defaults(warmup_steps=1, step_seconds=15.0)
    run_scenario("full-size", parser, measure_full_size)
