"""Set-up shared by the commands that run for a long time."""

import contextlib
import logging
import os
import select
import signal
import threading
from collections.abc import Iterator

from burstmesh.cli.log_handler import NonBlockingHandler


def configure_logging() -> None:
    handlers = [NonBlockingHandler(2)]
    logging.basicConfig(
        format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S", handlers=handlers
    )
    logging.getLogger("burstmesh").setLevel(logging.INFO)


class _Interrupt(KeyboardInterrupt):
    """A plain KeyboardInterrupt that passes through `exec` makes CPython exit by SIGINT later."""


def _raise_interrupt(signal_number: int, frame: object) -> None:
    raise _Interrupt


@contextlib.contextmanager
def exit_on_signal(exit_status: int) -> Iterator[None]:
    """Treat SIGTERM like Ctrl-C, and end with `exit_status` and no traceback on either."""
    for number in (signal.SIGTERM, signal.SIGINT):  # A shell's background jobs ignore SIGINT.
        signal.signal(number, _raise_interrupt)
    try:
        yield
    except KeyboardInterrupt:
        raise SystemExit(exit_status) from None
    finally:
        for number in (signal.SIGTERM, signal.SIGINT):  # A second signal must print nothing.
            signal.signal(number, signal.SIG_DFL)


def terminate_on_hangup(descriptor: int) -> None:
    """Send this process SIGTERM when the other end of the pipe or socket `descriptor` closes."""

    def wait_for_hangup() -> None:
        poller = select.poll()
        poller.register(descriptor, 0)  # POLLERR and POLLHUP are reported without a mask.
        if not poller.poll()[0][1] & select.POLLNVAL:
            os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=wait_for_hangup, daemon=True).start()
