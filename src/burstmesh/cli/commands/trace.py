"""The `trace` command."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from burstmesh.config.peer import check_peer_directory

app = typer.Typer()


@app.command("trace")
def write_trace(
    peer_directories: Annotated[list[Path], typer.Argument(metavar="PEER_DIR...")],
    step: Annotated[int, typer.Option(min=1, help="One of the last 200 committed steps.")],
    output: Annotated[Path, typer.Option(help="The .json file to write.")],
) -> None:
    """Write one step's timeline in the Chrome trace format, which Perfetto opens."""
    from burstmesh.data.atomic_write import replace_file
    from burstmesh.peer.timeline import build_chrome_trace, read_timeline

    timelines = {
        str(path): read_timeline(check_peer_directory(path), step) for path in peer_directories
    }
    replace_file(output, msgspec.json.encode(build_chrome_trace(timelines)))
