"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.config.peer import check_peer_directory

PeerDirectory = Annotated[
    Path,
    typer.Argument(
        metavar="PEER_DIR", help="A directory from `init` or `join`.", callback=check_peer_directory
    ),
]
RunDirectory = Annotated[
    Path, typer.Argument(metavar="DIR", help="A peer's or a reference run's directory.")
]
RunSource = Annotated[
    Path,
    typer.Argument(
        metavar="RUN.toml|PEER_DIR",
        help="The run config, or a peer's directory for that lab's copy of the corpus.",
    ),
]
UntilStepOption = Annotated[int | None, typer.Option(min=0, help="Stop training after this step.")]
