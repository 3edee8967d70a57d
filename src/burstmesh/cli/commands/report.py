"""The `report` command."""

from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import RunDirectory
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("report")
def write_report(
    directory: RunDirectory,
    output: Annotated[
        Path | None, typer.Option(help="A .png, .svg or .pdf file. Default: DIR/report.png.")
    ] = None,
) -> None:
    """Plot a run's loss, its goodput, and where the step time goes. Name what sets the pace."""
    from burstmesh.cli.work_tables import format_delay_tables, format_pace_table, format_work_table
    from burstmesh.config.amendments import count_tokens
    from burstmesh.config.peer import is_peer_directory
    from burstmesh.directory.amendments import read_committed_amendments
    from burstmesh.monitoring.pace import find_pace
    from burstmesh.monitoring.step_metrics import find_last_pools, read_metrics_by_checksum
    from burstmesh.storage.reader import check_log, open_data, read_steps

    output = output or directory / "report.png"
    if output.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise InputError(f"--output {output}: expected a .png, .svg or .pdf file")
    run = open_data(directory)[1].run
    if not (steps := read_steps(directory)):
        raise InputError(f"{directory} has no committed step yet")
    by_checksum = read_metrics_by_checksum(directory)
    metrics = [m for step in steps if (m := by_checksum.get(step.checksum)) and m.is_timed]
    # A peer's log also has the times at which it replayed or fetched steps.
    if is_peer_directory(directory):
        durations = [(m.step, m.tokens, m.duration_s) for m in metrics]
    else:
        durations = [
            (step.step, step.tokens, step.committed_at - parent.committed_at)
            for parent, step in pairwise(steps)
            if step.step == parent.step + 1
        ]
    first, last = steps[0], steps[-1]
    run = replace(run, amendments=read_committed_amendments(directory).amendments)
    summary = (
        f"{last.step:,} steps, {count_tokens(run, last.step):,} tokens, "
        f"loss {first.loss:.3f} to {last.loss:.3f}"
    )
    if (duration_s := sum(seconds for _, _, seconds in durations)) > 0:
        summary += f", {sum(tokens for _, tokens, _ in durations) / duration_s:,.0f} tokens/s"

    print(summary)
    if work := [m for step in steps if (m := by_checksum.get(step.checksum)) and m.credited_labs]:
        print(format_work_table(work))
    if last_pools := find_last_pools(work):
        print(format_delay_tables(last_pools.values()))
    if pace := find_pace(metrics):
        print(format_pace_table(pace))

    from burstmesh.cli.report_figure import draw_report

    output.parent.mkdir(parents=True, exist_ok=True)
    figure = draw_report(f"{directory.resolve().name}: {summary}", steps, durations, metrics)
    try:
        figure.savefig(output)
    except OSError as error:
        raise InputError(f"{output}: {error.strerror}") from None
    print(f"wrote {output}")
    check_log(directory)
