"""The `log` command."""

from typing import Annotated

import msgspec
import typer

from burstmesh.cli.arguments import RunDirectory

app = typer.Typer()


@app.command("log")
def print_log(
    directory: RunDirectory,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON lines.")] = False,
) -> None:
    """Print one line for each committed step."""
    from burstmesh.config.peer import is_peer_directory
    from burstmesh.monitoring.step_metrics import find_last_pools, read_metrics_by_checksum
    from burstmesh.storage.reader import check_log, format_step, open_data, read_steps

    # A peer that has not started yet has an empty log, but any other directory is an error.
    if not is_peer_directory(directory):
        open_data(directory)
    metrics = read_metrics_by_checksum(directory) if as_json else {}
    steps = read_steps(directory)
    last_pools = find_last_pools([metrics[s.checksum] for s in steps if s.checksum in metrics])
    for summary in steps:
        labs = metrics[summary.checksum].credited_labs if summary.checksum in metrics else {}
        fields = msgspec.structs.asdict(summary) | {
            "labs": labs,
            "last_pool": last_pools.get(summary.step),
        }
        print(msgspec.json.encode(fields).decode() if as_json else format_step(summary))
    check_log(directory)
