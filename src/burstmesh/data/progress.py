"""A progress bar on standard error for work that is measured in bytes."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from burstmesh.config.sizes import format_size

_LOG_INTERVAL_S = 10.0


@contextmanager
def show_progress(description: str, total_bytes: int) -> Iterator[Callable[[int], None]]:
    """Yield a function that adds completed bytes. Without a terminal, print a line at intervals."""
    if sys.stderr.isatty():
        from rich import progress
        from rich.console import Console

        columns = (progress.DownloadColumn(binary_units=True), progress.TransferSpeedColumn())
        with progress.Progress(
            *progress.Progress.get_default_columns(),
            *columns,
            console=Console(stderr=True),
            transient=True,
        ) as bar:
            task = bar.add_task(description, total=total_bytes)
            yield lambda byte_count: bar.advance(task, byte_count)
        return
    completed_bytes, last_log_time = 0, time.monotonic()

    def add_progress(byte_count: int) -> None:
        nonlocal completed_bytes, last_log_time
        completed_bytes += byte_count
        if time.monotonic() - last_log_time >= _LOG_INTERVAL_S:
            last_log_time = time.monotonic()
            amounts = f"{format_size(completed_bytes)} of {format_size(total_bytes)}"
            print(f"{description}: {amounts}", file=sys.stderr)

    yield add_progress
