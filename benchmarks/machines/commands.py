"""The command line that `lab` and `wan` share."""

import argparse
from collections.abc import Callable
from pathlib import Path

from benchmarks.harness.report import Figures, Report, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS
from benchmarks.machines.bundle import create_bundle
from benchmarks.machines.results import summarize_results
from benchmarks.machines.roles import run_gloo, run_peer, run_workers
from burstmesh.config.run import RunConfig

ROLES = {"prepare": create_bundle, "peer": run_peer, "workers": run_workers, "gloo": run_gloo}
ROLE_HELP = """prepare: write the bundle, to be copied to every machine. peer, workers, gloo: run
on one machine each. report: combine the results directories, copied beneath one directory."""


def run_role(
    name: str,
    description: str | None,
    add_targets: Callable[[Report, RunConfig, Figures], None],
    **defaults: object,
) -> None:
    parser = create_parser(description, steps=6)
    add = parser.add_argument
    add("role", choices=[*ROLES, "report"], help=ROLE_HELP)
    add("--bundle", type=Path, default=Path(f"runs/{name}-bundle"), help="all roles' input")
    add("--results", type=Path, default=Path(f"runs/{name}-results"), help="the roles' output")
    add("--peers", nargs="+", default=[], metavar="HOST:PORT", help="prepare: the members")
    add("--listen-host", help="prepare: what peers bind, if not their own HOST")
    add("--model", choices=MODELS, help="prepare: the model's shape")
    add("--sequences", type=int, default=128, help="prepare: of one step")
    add("--index", type=int, default=0, help="peer, workers, gloo: the position in --peers")
    add("--interface", default="eth0", help="peer, gloo: the one that reaches other machines")
    add("--kill-step", type=int, help="peer: be killed halfway through this step's scatter")
    add("--restart-delay", type=float, default=30, help="peer: seconds to stay dead")
    add("--linger", type=float, default=60, help="peer: seconds to serve others at the end")
    add("--workers", type=int, default=8, help="workers: how many on this machine")
    add("--fault-free", action="store_true", help="workers: inject no faults")
    add("--peer-mbit", type=float, nargs="+", help="report: the peers' link rates, repeated")
    add("--worker-mbit", type=float, default=600, help="report: a worker's link rate")
    add("--round-trip-ms", type=float, default=0, help="report: between peers")
    parser.set_defaults(**defaults)

    def dispatch_role(arguments: argparse.Namespace, report: Report) -> None:
        if arguments.role == "report":
            run, figures = summarize_results(arguments)
            report.add_part("standard", figures)
            add_targets(report, run, figures)
            return
        arguments.results = arguments.results.absolute()
        arguments.results.mkdir(parents=True, exist_ok=True)
        ROLES[arguments.role](arguments)

    run_scenario(name, parser, dispatch_role)
