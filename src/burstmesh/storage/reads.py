"""Reads that outlast short counts and transient errors.

Linux returns the bytes before an unreadable block as a short count, and the error only to the read
that starts at that block. Checksumming file systems report every changed bit in this way.
"""

import errno
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from burstmesh.errors import InputError

RETRY_DELAYS_S = (0.0, 0.1, 0.9, 2.0)
DAMAGE_ERRNOS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.EILSEQ, errno.ENODATA)
"""Other errors, such as EACCES and EMFILE, say nothing about a file's contents."""

ResultT = TypeVar("ResultT")


class ReadError(InputError):
    """The disk cannot read a block. That includes one whose write-back has failed.

    It counts as corruption, except that the block may become readable again.
    """


class RetryingReader:
    """Waits between attempts only at a file's first lasting error, so that scans stay bounded."""

    def __init__(self, directory_name: str, sleep: Callable[[float], None] = time.sleep) -> None:
        self._directory_name = directory_name
        self._sleep = sleep
        self._damaged_names: set[str] = set()

    def read_range(
        self, name: str, read_once: Callable[[int, int], bytes], offset: int, size: int
    ) -> bytes:
        """Return fewer than `size` bytes only at the file's end. `read_once` is like `pread`."""
        parts = []
        while size > 0 and (part := self.retry_call(name, partial(read_once, size, offset))):
            parts.append(part)
            offset, size = offset + len(part), size - len(part)
        return b"".join(parts)

    def retry_call(self, name: str, operation: Callable[[], ResultT]) -> ResultT:
        """Raise ReadError or InputError in place of any lasting OSError but FileNotFoundError."""
        delays_s = iter(RETRY_DELAYS_S[:1] if name in self._damaged_names else RETRY_DELAYS_S)
        while True:
            try:
                return operation()
            except FileNotFoundError:
                raise
            except OSError as error:
                delay_s = next(delays_s, None)
                if delay_s is None or isinstance(error, PermissionError):
                    self._damaged_names.add(name)
                    error_type = ReadError if error.errno in DAMAGE_ERRNOS else InputError
                    message = f"cannot read {self._directory_name}/{name}: {error.strerror}"
                    raise error_type(message) from error
            self._sleep(delay_s)
