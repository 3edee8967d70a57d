"""The `verify` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.process import exit_on_signal

app = typer.Typer()


@app.command("verify")
def verify_runs(
    directories: Annotated[
        list[Path], typer.Argument(metavar="DIR...", help="Peers' or reference runs' directories.")
    ],
    recompute: Annotated[
        int | None, typer.Option(metavar="STEP", help="Also recompute this step from the corpus.")
    ] = None,
) -> None:
    """Check stored state and hash chains, and compare the directories. Exit 1 on a mismatch."""
    with exit_on_signal(130):
        from burstmesh.reference.verify import compare_runs, recompute_step, verify_directory

        runs, mismatches = [], []
        for directory in directories:
            stored, restored_step, defects = verify_directory(directory)
            runs.append(stored)
            mismatches += defects
            if not defects:
                summary = f"{directory}: {stored.step} steps, intact"
                if restored_step < stored.step:
                    summary += f"; holds step {restored_step} until it has caught up"
                print(summary)
        mismatches += compare_runs(runs)
        if recompute is not None:
            mismatches += recompute_step(runs, recompute)
    for mismatch in mismatches:
        print(f"mismatch: {mismatch}")
    if mismatches:
        raise typer.Exit(1)
    if len(runs) > 1:
        print(f"all {len(runs)} directories agree on every step that they share")
    if recompute is not None:
        print(f"recomputing step {recompute} from the corpus gives the committed checksum")
