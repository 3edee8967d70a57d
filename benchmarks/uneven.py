"""Three equal labs, alone and with a fourth whose workers or link have a tenth of their speed."""

import argparse

from benchmarks.harness.mesh import Deployment, measure_mesh
from benchmarks.harness.report import Report, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS, create_run

LINK_MEGABITS_PER_S = 4000
SLOW_LAB_INDEX = 0
"""The peer with the lowest name is the first to campaign, so the slow lab may start as leader."""
TOLERANCE = 0.97
"""A lab that cannot help leaves goodput unchanged, and repeated runs differ by about 3%."""
PARTS = ["without", "slow-workers", "slow-link"]


def measure_uneven(arguments: argparse.Namespace, report: Report) -> None:
    run = create_run(
        arguments.directory,
        MODELS["30m"],
        arguments.sequences,
        arguments.engine,
        arguments.precision,
    )
    for part in arguments.parts:
        deployment = Deployment(
            worker_counts=[arguments.workers] * (3 if part == "without" else 4),
            peer_megabits_per_s=LINK_MEGABITS_PER_S,
            slow_worker_cpus={SLOW_LAB_INDEX: 0.1} if part == "slow-workers" else {},
            slow_peer_megabits_per_s=(
                {SLOW_LAB_INDEX: LINK_MEGABITS_PER_S / 10} if part == "slow-link" else {}
            ),
        )
        report.add_part(part, measure_mesh(arguments, run, deployment))
    for part in PARTS[1:]:
        report.add_goodput_target(part, "without", TOLERANCE)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=20)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS, help="what to run")
    parser.add_argument("--workers", type=int, default=6, help="for each peer")
    parser.add_argument("--sequences", type=int, default=72, help="the shards of a step")
    parser.set_defaults(warmup_steps=4)
    run_scenario("uneven", parser, measure_uneven)
