"""The `simulate` command."""

from collections import Counter
from typing import Annotated

import typer

from burstmesh.data.parallel import get_core_count
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("simulate")
def simulate_seeds(
    seed_count: Annotated[int, typer.Option("--seeds", min=1, help="How many seeds.")] = 100,
    first_seed: Annotated[int, typer.Option(min=0, help="The lowest seed to run.")] = 0,
    peer_count: Annotated[
        int | None, typer.Option("--peers", min=1, max=16, help="By default each seed chooses.")
    ] = None,
    fault_names: Annotated[
        list[str] | None, typer.Option("--fault", help="Draw only from these faults.")
    ] = None,
    is_pool: Annotated[
        bool, typer.Option("--pool", help="Simulate one pool of a scaled-down 355M model.")
    ] = False,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Default: all cores.")
    ] = None,
    trace: Annotated[
        bool, typer.Option("--trace", help="Run only the first seed, and print all that happens.")
    ] = False,
) -> None:
    """Check the promises in a deterministic simulation of faults. Non-zero on a violation."""
    from burstmesh.testbed.simulator.runner import run_in_parallel, run_pool_seed, run_scenario
    from burstmesh.testbed.simulator.scenario import create_scenario
    from burstmesh.testbed.simulator.simulation import FAULT_NAMES

    for name in fault_names or ():
        if name not in FAULT_NAMES:
            raise InputError(f"--fault {name} is not one of {', '.join(FAULT_NAMES)}")
    seeds = range(first_seed, first_seed + seed_count)
    scenarios = (create_scenario(seed, peer_count, fault_names or ()) for seed in seeds)
    process_count = process_count or get_core_count()
    if is_pool and (peer_count or fault_names):
        raise InputError("--peers and --fault have no effect with --pool")
    if is_pool and trace:
        outcomes = iter([run_pool_seed(first_seed, print)])
    elif is_pool:
        outcomes = run_in_parallel(run_pool_seed, seeds, process_count)
    elif trace:
        print(scenario := next(scenarios))
        outcomes = iter([run_scenario(scenario, print)])
    else:
        outcomes = run_in_parallel(run_scenario, scenarios, process_count)
    totals: Counter[str] = Counter()
    for outcome in outcomes:
        if outcome.failure:
            print(f"seed {outcome.seed}, {outcome.peer_count} peers: {outcome.failure}", flush=True)
        totals += outcome.counters
        totals.update(
            seeds=1,
            violations=bool(outcome.failure),
            steps=outcome.step_count,
            events=outcome.event_count,
            seconds=round(outcome.simulated_s),
        )
    faults = [name for name in sorted(totals) if name.startswith("fault:")]
    print("faults:", ", ".join(f"{name.removeprefix('fault:')} {totals[name]}" for name in faults))
    print(
        f"{totals['seeds']} seeds, {totals['steps']} steps, {totals['seconds']} simulated seconds, "
        f"{totals['events']} events, {totals['protocol_error']} protocol errors, "
        f"{totals['violations']} violations"
    )
    raise typer.Exit(1 if totals["violations"] else 0)
