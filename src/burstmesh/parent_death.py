"""Ending a process with its parent."""

import ctypes
import os

PR_SET_PDEATHSIG = 1
EXEC_FAILED_STATUS = 127
_libc = ctypes.CDLL(None)


def set_parent_death_signal(signal_number: int, parent_pid: int) -> None:
    """Make the kernel send `signal_number` to this process when the thread that forked it ends."""
    _libc.prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number), 0, 0, 0)
    if os.getppid() != parent_pid:
        os._exit(EXEC_FAILED_STATUS)
