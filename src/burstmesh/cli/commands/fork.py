"""The `fork` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.process import exit_on_signal
from burstmesh.config.locations import check_local_path

app = typer.Typer()


@app.command("fork")
@exit_on_signal(130)
def fork_directory(
    directory: Annotated[
        Path,
        typer.Argument(metavar="DIR", help="A peer's, a reference run's or `local`'s directory."),
    ],
    step: Annotated[int, typer.Option(min=1, help="A kept step.")],
    target: Annotated[Path, typer.Option("--dir", help="The new directory.")],
    name: Annotated[
        str, typer.Option(help="Tells forks from one step apart. All labs give the same.")
    ] = "",
    fetches: Annotated[
        bool,
        typer.Option(
            "--fetch", help="For a lab that does not keep the step: fetch it from others."
        ),
    ] = False,
    members_path: Annotated[
        Path | None,
        typer.Option(
            "--members", metavar="FILE", help="A members.toml with the fork's members, if others."
        ),
    ] = None,
) -> None:
    """Write a new run that continues from a kept step. DIR is unchanged."""
    from burstmesh.config.peer import is_peer_directory
    from burstmesh.directory.fork import fork_run

    check_local_path(target, "--dir")
    notes = fork_run(directory, step, target, name, fetches, members_path)
    print(f"{target} continues after step {step}; an amendment can have from_step = {step + 1}")
    if is_peer_directory(target):
        print("It refuses its parent's worker credentials; `burstmesh credential` writes new ones.")
    for note in notes:
        print(note)
