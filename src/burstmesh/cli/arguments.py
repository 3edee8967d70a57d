"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.config.peer import check_peer_directory
from burstmesh.config.sizes import parse_size
from burstmesh.errors import InputError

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
PeerMemoryOption = Annotated[
    str | None,
    typer.Option(
        metavar="SIZE",
        help="The peer's memory budget, beyond which it streams data from its disk. "
        "Default: the limit of this cgroup or machine.",
    ),
]


def parse_size_option(option: str, text: str | None) -> int | None:
    try:
        return None if text is None else parse_size(text)
    except InputError as error:
        raise InputError(f"{option}: {error}") from None
