"""The `trace` command."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from burstmesh.config.peer import check_peer_directory
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("trace")
def write_trace(
    peer_directories: Annotated[list[Path], typer.Argument(metavar="PEER_DIR...")],
    output: Annotated[Path, typer.Option(help="The .json file to write.")],
    step: Annotated[
        int | None,
        typer.Option(min=1, help="One of the last 200 steps. Default: each peer's latest ones."),
    ] = None,
    step_count: Annotated[
        int, typer.Option("--steps", min=1, max=200, help="How many steps, from --step on.")
    ] = 1,
) -> None:
    """Write the timeline of some steps in the Chrome trace format, which Perfetto opens."""
    from burstmesh.durable_files import replace_file
    from burstmesh.monitoring.timeline import (
        MAX_OPEN_STEP_COUNT,
        build_chrome_trace,
        find_latest_timeline_step,
        read_steps_timeline,
    )
    from burstmesh.storage.reader import read_steps

    if step_count > 1 and not step:
        raise InputError(f"--steps {step_count} needs --step, which is the first of them")
    timelines = {}
    for path in map(check_peer_directory, peer_directories):
        if step:
            timelines[str(path)] = read_steps_timeline(path, step, step_count)
        else:
            open_step = 1 + max((summary.step for summary in read_steps(path)), default=0)
            first_step = find_latest_timeline_step(path, open_step)
            timelines[str(path)] = read_steps_timeline(path, first_step, MAX_OPEN_STEP_COUNT)
    replace_file(output, msgspec.json.encode(build_chrome_trace(timelines)))
