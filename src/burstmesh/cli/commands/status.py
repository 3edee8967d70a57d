"""The `status` command."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.cli.process import exit_on_signal
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStatus, fetch_status

WATCH_INTERVAL_S = 1.0

app = typer.Typer()


@app.command("status")
def print_status(
    peer_directory: PeerDirectory,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON lines.")] = False,
    watch: Annotated[bool, typer.Option("--watch", help="Update every second.")] = False,
    shows_links: Annotated[
        bool, typer.Option("--links", help="Show each link's rate and round trip.")
    ] = False,
) -> None:
    """Show a running peer's step, role, members and pool, and what the step is waiting for."""
    updates = _poll_status(peer_directory) if watch else iter([fetch_status(peer_directory)])
    with exit_on_signal(0):
        if as_json:
            for update in updates:
                value = {"error": update} if isinstance(update, str) else update
                print(msgspec.json.encode(value).decode(), flush=True)
        else:
            _show_updates(updates, watch, shows_links)


def _poll_status(peer_directory: Path) -> Iterator[PeerStatus | str]:
    """Yield the status, or the error message while the peer is down."""
    while True:
        try:
            yield fetch_status(peer_directory)
        except InputError as error:
            yield str(error)
        time.sleep(WATCH_INTERVAL_S)


def _show_updates(updates: Iterator[PeerStatus | str], watch: bool, shows_links: bool) -> None:
    from rich.console import Console
    from rich.live import Live
    from rich.text import Text

    from burstmesh.cli.status_view import render_links, render_status

    console = Console()
    render = render_links if shows_links else render_status
    views = (Text(item, "red") if isinstance(item, str) else render(item) for item in updates)
    if watch and console.is_terminal:
        with Live(console=console, auto_refresh=False) as live:
            for view in views:
                live.update(view, refresh=True)
    else:
        console.width = console.width if console.is_terminal else 200
        for view in views:
            with console.capture() as capture:
                console.print(view)
            print(*(line.rstrip() for line in capture.get().splitlines()), sep="\n", flush=True)
