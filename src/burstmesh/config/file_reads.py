"""Reads of small files that outlast a transient error of a disk or a network file system."""

import time
from collections.abc import Callable

from burstmesh.runtime import ResultT

RETRY_DELAYS_S = (0.0, 0.1)
"""A running peer reads some of these files on its event loop, so the delays are short."""
_LASTING_ERRORS = (FileNotFoundError, IsADirectoryError, NotADirectoryError, PermissionError)


def retry_read(operation: Callable[[], ResultT]) -> ResultT:
    """Return the result of `operation`, or raise the OSError of its last attempt."""
    for delay_s in RETRY_DELAYS_S:
        try:
            return operation()
        except _LASTING_ERRORS:
            raise
        except OSError:
            time.sleep(delay_s)
    return operation()
