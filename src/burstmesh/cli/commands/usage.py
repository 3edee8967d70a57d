"""The `usage` command."""

import csv
import datetime
import json
import math
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from burstmesh.config.peer import check_peer_directory, list_mesh_peers, load_peer_config
from burstmesh.config.sizes import format_size
from burstmesh.errors import InputError

app = typer.Typer()

_DATE_HELP = "An ISO date or time, such as 2027-01-31 or 2027-01-31T19:00. Default zone: local."
_BYTE_FIELDS = ("sent_bytes", "received_bytes", "pool_sent_bytes", "pool_received_bytes")
_FIELDS = ("lab", "tokens", "held_core_hours", "useful_core_hours", *_BYTE_FIELDS)
_HEADERS = ["Lab", "Tokens", "Core-hours", "Useful", "Sent", "Received", "To pool", "From pool"]


@app.command("usage")
def print_usage(
    directory: Annotated[
        Path, typer.Argument(metavar="DIR", help="A peer's or a local mesh's directory.")
    ],
    since: Annotated[str | None, typer.Option(metavar="DATE", help=_DATE_HELP)] = None,
    until: Annotated[
        str | None, typer.Option(metavar="DATE", help="The same. A date includes its whole day.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON lines.")] = False,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print CSV.")] = False,
) -> None:
    """Print each lab's tokens, held and useful core-hours, and bytes."""
    from burstmesh.cli.work_tables import format_table
    from burstmesh.monitoring.usage_ledger import read_samples, sum_usage

    if as_json and as_csv:
        raise InputError("give either --json or --csv")
    start = -math.inf if since is None else _parse_time("--since", since)
    end = math.inf if until is None else _parse_time("--until", until)
    if start >= end:
        raise InputError(f"--since {since} is not before --until {until}")
    paths = list_mesh_peers(directory) or [check_peer_directory(directory)]
    views = {load_peer_config(p).name: sum_usage(read_samples(p), start, end) for p in paths}
    labs = {name: totals for view in views.values() for name, totals in view.items()}
    labs |= {name: view[name] for name, view in views.items() if name in view}
    rows: list[tuple[Any, ...]] = [
        (
            *(name, round(totals.tokens)),
            *(round(seconds / 3600, 6) for seconds in (totals.held_s, totals.useful_s)),
            *(round(getattr(totals, field)) for field in _BYTE_FIELDS),
        )
        for name, totals in sorted(labs.items())
    ]
    if as_json:
        for row in rows:
            print(json.dumps(dict(zip(_FIELDS, row, strict=True))))
    elif as_csv:
        csv.writer(sys.stdout).writerows([_FIELDS, *rows])
    else:
        lines = [
            [name, f"{tokens:,}", f"{held:,.3f}", f"{useful:,.3f}", *map(format_size, sizes)]
            for name, tokens, held, useful, *sizes in rows
        ]
        print(format_table("", [_HEADERS, *lines], 1).lstrip())


def _parse_time(option: str, text: str) -> float:
    try:
        time = datetime.datetime.fromisoformat(text)
        is_date = len(text) <= len("2027-01-31")
        return (time + datetime.timedelta(days=is_date and option == "--until")).timestamp()
    except (ValueError, OverflowError):
        raise InputError(f"{option} {text!r}: expected a date such as 2027-01-31") from None
