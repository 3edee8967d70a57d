"""The 1M model on 1, 4 and 16 peers with 200 worker processes each, under standard faults."""

import argparse

from benchmarks.harness.mesh import Deployment, get_standard_faults, measure_mesh
from benchmarks.harness.report import Report, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS, create_run

SEQUENCES_PER_PEER = 128


def measure_scale(arguments: argparse.Namespace, report: Report) -> None:
    for peer_count in sorted(arguments.peers):
        sequences = SEQUENCES_PER_PEER * peer_count
        run = create_run(
            arguments.directory, MODELS["1m"], sequences, arguments.engine, arguments.precision
        )
        worker_counts = [arguments.workers] * peer_count
        fault_free = None
        if not arguments.step_seconds:
            short = argparse.Namespace(**vars(arguments) | {"steps": 3, "skip_reference": True})
            fault_free = measure_mesh(short, run, Deployment(worker_counts=worker_counts))
        faults = get_standard_faults(arguments, fault_free)
        figures = measure_mesh(
            arguments, run, Deployment(worker_counts=worker_counts, faults=faults)
        )
        figures["fault_free_step_s"] = faults.step_seconds
        report.add_part(f"{sum(worker_counts)} workers", figures)
    names = list(report.parts)
    if len(names) > 1:
        smallest, largest = (report.parts[names[index]]["cpu_s_per_shard"] for index in (0, -1))
        name = f"CPU time a shard, {names[-1]} / {names[0]}"
        report.add_target(name, largest / smallest, 1.3, is_maximum=True)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=20)
    parser.add_argument("--peers", type=int, nargs="+", default=[1, 4, 16], help="mesh sizes")
    parser.add_argument("--workers", type=int, default=200, help="for each peer")
    # Steps begin with the first workers, and 3,200 launches last until about the twentieth.
    parser.set_defaults(warmup_steps=24)
    run_scenario("scale", parser, measure_scale)
