"""The `reference` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import RunSource, UntilStepOption
from burstmesh.cli.process import configure_logging, exit_on_signal
from burstmesh.data.parallel import get_core_count

app = typer.Typer()


@app.command("reference")
def train_reference(
    run_path: RunSource,
    directory: Annotated[
        Path, typer.Option("--dir", help="Where the run is stored. An earlier one is resumed.")
    ] = Path("runs/reference"),
    process_count: Annotated[
        int | None,
        typer.Option(
            "--processes", "--threads", min=1, help="Shards computed at once. Default: up to 8."
        ),
    ] = None,
    until_step: UntilStepOption = None,
) -> None:
    """Train the run on this machine, with no pool, network or consensus."""
    with exit_on_signal(130):
        from burstmesh.directory.startup import load_resumed_run
        from burstmesh.reference.trainer import run_reference
        from burstmesh.storage.reader import format_step

        configure_logging()
        run_reference(
            load_resumed_run(run_path, directory),
            directory,
            process_count or min(8, get_core_count()),
            until_step,
            lambda summary: print(format_step(summary), flush=True),
        )
