"""Sixteen uneven labs train the 341M Llama in simulated time, on the machines of a recorded run.

The mesh, the pools and the workers' sessions are the real code. Each peer's optimizer pass and its
bytes share its cores. The options change the costs and the links.
"""

import argparse
import dataclasses
import gc
import logging
from contextlib import closing
from itertools import pairwise
from statistics import mean, median_low

from benchmarks.harness.report import Figures, Report
from benchmarks.replay.mesh import MODEL, ReplayMesh, read_labs
from burstmesh.mesh import ticker
from burstmesh.testbed.simulator.pool_process import COLLECTION_THRESHOLD
from tests.support.peer_machine import PeerCosts

STEP_TIMEOUT_S = 400.0
TICK_INTERVAL_S = 0.5
"""At the usual interval, heartbeats would take most of the simulation's CPU time."""
PHASES = {
    "median_sum_s": ("pool_done", median_low),
    "last_sum_s": ("pool_done", max),
    "gradient_s": ("gradient_complete", median_low),
    "commit_s": ("commit", median_low),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--steps", type=int, default=8, help="measured steps")
    add("--warmup-steps", type=int, default=4, help="steps that count as start-up")
    add("--seed", type=int, default=1, help="the seed of the faults and of the stolen time")
    add("--host-divisor", type=float, default=5.0, help="1 is the full size; 25 is one host a lab")
    add("--mbit", type=float, default=1000.0, help="each lab's link to the others")
    add("--addresses", type=int, default=16, help="the labs that accept connections")
    add("--direct-share", type=float, default=0.0, help="of the pairs without an address")
    add("--shard-time-ratio", type=float, default=1.0, help="the factor on a shard's CPU time")
    for field in dataclasses.fields(PeerCosts):
        name = f"--{field.name.replace('_', '-')}"
        add(name, type=float, default=field.default, help=f"PeerCosts.{field.name}")
    add("--wide-start", action="store_true", help="steps 1 and 2 have their real, wider sums")
    add("--target-s", type=float, default=35.0, help="the longest mean step that meets the target")
    add("--verbose", action="store_true", help="print the peers' log")
    arguments = parser.parse_args()
    if (
        min(arguments.steps, arguments.warmup_steps, arguments.host_divisor, arguments.addresses)
        < 1
    ):
        parser.error("--steps, --warmup-steps, --host-divisor and --addresses must be at least 1")
    return arguments


def measure_phases(mesh: ReplayMesh, step: int) -> Figures:
    """Return the seconds since the median peer began `step`."""
    start_time = median_low(mesh.event_times[step, "step_start"].values())
    return {
        key: select(mesh.event_times[step, name].values()) - start_time
        for key, (name, select) in PHASES.items()
    }


def describe_step(mesh: ReplayMesh, step: int) -> str:
    """Return its phases, and a row with a column for each lab for its plan and for each event."""
    plan, names = mesh.plans[step], [peer.name for peer in mesh.peers]
    start_time = median_low(mesh.event_times[step, "step_start"].values())
    rows = {
        "shards": [plan.count_shards(name) for name in names],
        "chunks": [len(plan.owners.get(name, ())) for name in names],
    }
    for event_name in ("step_start", "pool_done", "gradient_complete"):
        times = mesh.event_times[step, event_name]
        rows[event_name] = [round(times[n] - start_time) if n in times else "-" for n in names]
    phases = ", ".join(f"{key} {value:.0f}" for key, value in measure_phases(mesh, step).items())
    lines = (f"  {key:18}" + "".join(f"{cell:>4}" for cell in row) for key, row in rows.items())
    return "\n".join([f"step {step}: {phases}", *lines])


def summarize_steps(mesh: ReplayMesh, steps: range) -> Figures:
    commit_times = mesh.recorder.commit_times
    gaps_s = [b - a for a, b in pairwise(commit_times[s] for s in (steps[0] - 1, *steps))]
    phases = [measure_phases(mesh, step) for step in steps]
    plans = [mesh.plans[step] for step in steps]
    return {
        "step_s": mean(gaps_s),
        **{key: mean(phase[key] for phase in phases) for key in PHASES},
        "first_step_s": commit_times[1],
        "gaps_s": gaps_s,
        "sequences": mesh.sequences,
        "tokens_per_s": mesh.sequences * MODEL["context_length"] / mean(gaps_s),
        "gradient_mb": mesh.peers[0].node.replica.gradient_bytes * mesh.model.scale / 1e6,
        "idle_labs": mean(len(mesh.peers) - len(plan.list_contributors()) for plan in plans),
    }


def main() -> None:
    arguments, report = parse_arguments(), Report("replay")
    ticker.MIN_TICK_INTERVAL_S = TICK_INTERVAL_S
    gc.set_threshold(COLLECTION_THRESHOLD)
    costs = PeerCosts(*(getattr(arguments, field.name) for field in dataclasses.fields(PeerCosts)))
    labs = [
        dataclasses.replace(lab, is_relayed=index >= arguments.addresses)
        for index, lab in enumerate(read_labs())
    ]
    options = ("host_divisor", "mbit", "direct_share", "shard_time_ratio", "wide_start", "seed")
    steps = range(arguments.warmup_steps + 1, arguments.warmup_steps + arguments.steps + 1)
    with closing(ReplayMesh(labs, costs, *(getattr(arguments, key) for key in options))) as mesh:
        logging.basicConfig(
            level=logging.INFO if arguments.verbose else logging.WARNING,
            format="%(simulated_s).1f s: %(message)s",
        )
        logging.getLogger().handlers[0].addFilter(
            lambda record: vars(record).setdefault("simulated_s", mesh.world.time) is not None
        )
        for step in range(1, steps.stop):
            if not mesh.run_until_step(step, mesh.world.time + STEP_TIMEOUT_S):
                print(f"step {step} was not committed within {STEP_TIMEOUT_S:.0f} s")
                break
            print(describe_step(mesh, step), flush=True)
        else:
            report.add_part("steps", summarize_steps(mesh, steps))
    step_s = report.parts.get("steps", {}).get("step_s")
    report.add_target("seconds a step", step_s, arguments.target_s, is_maximum=True)
    print(report.format_line())


if __name__ == "__main__":
    main()
