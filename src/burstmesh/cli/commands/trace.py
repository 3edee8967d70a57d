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
    output: Annotated[Path, typer.Option(help="The .json file to write.")],
    step: Annotated[
        int | None,
        typer.Option(min=1, help="One of the last 200 steps. Default: each peer's open step."),
    ] = None,
) -> None:
    """Write one step's timeline in the Chrome trace format, which Perfetto opens."""
    from burstmesh.durable_files import replace_file
    from burstmesh.monitoring.timeline import build_chrome_trace, read_timeline
    from burstmesh.storage.reader import read_steps

    timelines = {}
    for path in map(check_peer_directory, peer_directories):
        peer_step = step or 1 + max((summary.step for summary in read_steps(path)), default=0)
        timelines[str(path)] = read_timeline(path, peer_step)
    replace_file(output, msgspec.json.encode(build_chrome_trace(timelines)))
