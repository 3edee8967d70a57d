"""The `model-check` command."""

from typing import Annotated, get_args

import typer

from burstmesh.errors import InputError

app = typer.Typer()


@app.command("model-check")
def check_model(
    member_count: Annotated[
        int, typer.Option("--members", min=1, max=7, help="The size of the mesh.")
    ] = 3,
    step_count: Annotated[
        int | None, typer.Option("--steps", min=1, help="Default: 1, or 3 with --pipeline.")
    ] = None,
    campaigns: Annotated[int, typer.Option(min=1, help="How many ballots may start.")] = 2,
    commits: Annotated[int, typer.Option(min=0, help="How often a member may log a step.")] = 0,
    fault_arguments: Annotated[
        list[str] | None,
        typer.Option(
            "--fault",
            metavar="MEMBER:KIND",
            help="One restart, reboot, rollback, wipe, move or return of member a, b, c, ...",
        ),
    ] = None,
    is_pipeline: Annotated[
        bool, typer.Option("--pipeline", help="Check the open steps of a gradient delay instead.")
    ] = False,
) -> None:
    """Search every schedule of the commit protocol within these bounds for two chosen records."""
    from burstmesh.testbed.simulator.host_check import check_host
    from burstmesh.testbed.simulator.model_check import MEMBER_NAMES, Bounds, Fault, ModelChecker
    from burstmesh.testbed.simulator.pipeline_check import PipelineChecker

    names, kinds = MEMBER_NAMES[:member_count], get_args(Fault)
    known_faults = {f"{name}:{kind}": (name, kind) for name in names for kind in kinds}
    for argument in fault_arguments or ():
        if argument not in known_faults:
            raise InputError(f"--fault {argument}: expected one of {names}, ':' and one of {kinds}")
    faults = tuple(known_faults[argument] for argument in fault_arguments or ())
    bounds = Bounds(member_count, step_count or 1, campaigns, commits, faults)
    if is_pipeline and bounds._replace(step_count=1) != Bounds():
        raise InputError("--pipeline takes no other option than --steps")
    result = check_host() if is_pipeline else ModelChecker(bounds).run()
    state_count = result.state_count
    if is_pipeline and not result.counterexample:
        result = PipelineChecker(step_count or 3).run()
        state_count += result.state_count
    violation = "a promise is broken" if is_pipeline else "two records are chosen for one step"
    verdict = violation if result.counterexample else "no violation"
    print(*result.counterexample or (), f"{state_count} states: {verdict}", sep="\n")
    raise typer.Exit(1 if result.counterexample else 0)
