"""The time at which an inode was created. No copy keeps it, and no chmod or chown changes it."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")
"""`stx_mask`, and the seconds and nanoseconds of `stx_btime`."""


def read_birth_time_ns(path: Path) -> int | None:
    """Return None if statx(2) fails or reports none. Files of a disk image can have 0."""
    statx = getattr(ctypes.CDLL(None), "statx", None)
    buffer = ctypes.create_string_buffer(_STATX.size)
    if not statx or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME and seconds else None
