"""The command line of the scenarios on separate machines."""

import argparse
import sys
from collections.abc import Callable, Mapping
from pathlib import Path

from benchmarks.harness.report import Figures, Report, create_parser, run_scenario
from benchmarks.harness.workloads import MODELS
from benchmarks.machines.baselines import run_ddp
from benchmarks.machines.bundle import create_bundle
from benchmarks.machines.host import run_host
from benchmarks.machines.local import run_locally
from benchmarks.machines.peer import run_peer
from benchmarks.machines.reference import run_rate, run_reference
from benchmarks.machines.results import summarize_run
from burstmesh.testbed.worker_faults import STANDARD_FAULTS

ROLES = {
    "prepare": create_bundle,
    "peer": run_peer,
    "host": run_host,
    "rate": run_rate,
    "reference": run_reference,
    "ddp": run_ddp,
    "local": run_locally,
}
ROLE_HELP = """prepare: write the bundle, to be copied to every machine. report: combine the results
directories, copied beneath one directory. local: all of that in network namespaces. The others
run on one machine each."""


def run_role(
    name: str,
    description: str | None,
    add_targets: Callable[[argparse.Namespace, Report, Figures], None],
    setups: Mapping[str, Mapping[str, object]] | None = None,
    **defaults: object,
) -> None:
    """`--setup` selects one of `setups`, which are further defaults."""
    parser = _create_role_parser(name, description)
    parser.set_defaults(**{"recipe": {}} | defaults)
    if setups:
        parser.add_argument("--setup", choices=setups, default=next(iter(setups)), help="defaults")
        parser.set_defaults(**setups[parser.parse_known_args()[0].setup])

    def dispatch_role(arguments: argparse.Namespace, report: Report) -> None:
        arguments.bundle = arguments.bundle.absolute()
        arguments.results = arguments.results.absolute()
        if arguments.role != "report":
            ROLES[arguments.role](arguments)
        if arguments.role in ("report", "local"):
            figures = summarize_run(arguments)
            report.add_part("run", figures)
            add_targets(arguments, report, figures)

    run_scenario(name, parser, dispatch_role)


def _create_role_parser(name: str, description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description, steps=6)
    add = parser.add_argument
    add("role", choices=[*ROLES, "report"], nargs="?", default="local", help=ROLE_HELP)
    add("--bundle", type=Path, default=Path(f"runs/{name}-bundle"), help="all roles' input")
    add("--results", type=Path, default=Path(f"runs/{name}-results"), help="the roles' output")
    add("--name", help="of the run under --results, if not the bundle's")
    add("--index", type=int, default=0, help="of this machine in its role")
    add("--interface", default="eth0", help="the one that reaches other machines")
    add("--time-limit", type=float, default=900, help="seconds after which a role ends")
    add("--python", default=sys.executable, help="the interpreter of the peer and the pilot")

    add = parser.add_argument_group("prepare").add_argument
    add("--peers", nargs="+", default=[], metavar="HOST:PORT", help="the members")
    add("--labs", type=int, help="use only the first of --peers")
    add("--addresses", type=int, help="only the first labs have one, and the others a firewall")
    add("--listen-host", help="what peers bind, if not their own HOST")
    add("--model", choices=MODELS, default="355m", help="the model's shape")
    add("--pipelined", action="store_true", help="train with Muon and gradient_delay = 1")
    add("--optimizer", nargs="+", default=[], metavar="KEY=VALUE", help="[optimizer] settings")
    add("--sequences", type=int, help="of one step, instead of --sequences-per-lab")
    add("--sequences-per-lab", type=int, default=128, help="of one step")
    add("--hosts-per-lab", type=int, nargs="+", default=[15], help="labs' host counts, repeated")
    add("--workers-per-lab", type=int, default=200, help="divided among a lab's hosts")
    add("--workers-per-host", type=int, help="the most on one host")
    add("--worker-memory", default="2GB", help="the memory cap of a worker")

    add = parser.add_argument_group("peer and host").add_argument
    victim = {"type": int, "nargs": 2, "action": "append", "metavar": ("INDEX", "STEP")}
    add("--kill-peer", **victim, default=[], help="halfway through its scatter")
    add("--kill-host", **victim, default=[], help="every process of the host at once")
    add("--kill-delay", type=float, default=10, help="seconds from STEP's start to a host's kill")
    add("--host-kill-interval", type=float, help="seconds between kills of hosts that --seed draws")
    add("--symmetric-nats", type=int, default=0, help="the number of last labs behind one")
    add("--restart-delay", type=float, default=30, help="seconds until a killed one restarts")
    add("--linger", type=float, default=60, help="seconds that a peer serves others at the end")
    add("--idle-timeout", type=float, default=120, help="seconds that a host outlives its peer")
    add("--worker-cpus", type=float, default=1.0, help="the CPU quota of a worker")
    add("--enforcement", choices=["rlimit", "cgroup"], default="rlimit", help="of workers' caps")
    add("--fault-free", action="store_true", help="inject no worker faults")
    lifetime_steps = STANDARD_FAULTS.mean_lifetime_steps
    add("--lifetime-steps", type=float, default=lifetime_steps, help="the mean of a kill timer")
    add("--permanently-slow-fraction", type=float, default=0.0, help="of the launches")

    add = parser.add_argument_group("ddp").add_argument
    add("--rendezvous", metavar="HOST:PORT", help="an address of host 0")
    add("--processes", type=int, default=2, help="on each host")
    add("--threads", type=int, help="of each process, if not its share of the cores")
    add("--gloo-devices", type=int, default=1, help="gloo's sets of connections and I/O threads")
    add("--tuning", nargs="+", default=[], metavar="KEY=VALUE", help="see baselines/settings.py")
    add("--ddp-sequences", type=int, default=120, help="of one step")
    add("--ddp-steps", type=int, default=2, help="measured, after the step that compiles")

    add = parser.add_argument_group("report and local").add_argument
    add("--peer-mbit", type=float, nargs="+", default=[1000], help="local: peers' rates, repeated")
    add("--host-cores", type=int, help="local: pin each host to this many cores of its own")
    add("--baseline", type=Path, help="the output of an earlier `report`, to compare with")
    add("--predicted-step-s", type=float, help="cooperative: the prediction of `burstmesh plan`")
    add("--wan-mbit", type=int, choices=[200, 1000], default=1000, help="the rate between labs")
    add("--with-baselines", action="store_true", help="local: also run ddp and rate")
    return parser
