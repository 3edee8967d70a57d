"""Arguments that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.config.peer import check_peer_directory

PeerDirectory = Annotated[
    Path,
    typer.Argument(
        metavar="PEER_DIR", help="A directory that `init` wrote.", callback=check_peer_directory
    ),
]
RunSource = Annotated[
    Path,
    typer.Argument(
        metavar="RUN.toml|PEER_DIR",
        help="The run config, or a peer's directory for that lab's copy of the corpus.",
    ),
]
