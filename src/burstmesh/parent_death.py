"""Ending a process with its parent."""

import ctypes
import fcntl
import os
import signal

PR_SET_PDEATHSIG = 1
EXEC_FAILED_STATUS = 127
_libc = ctypes.CDLL(None)


def set_parent_death_signal(signal_number: int, parent_pid: int) -> None:
    """Make the kernel send `signal_number` to this process when the thread that forked it ends."""
    _libc.prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number), 0, 0, 0)
    if os.getppid() != parent_pid:
        os._exit(EXEC_FAILED_STATUS)


def kill_process_group_at_exit() -> None:
    """Make the kernel kill the process group that this process leads, however this process ends.

    Unlike the parent-death signal, this covers grandchildren and needs no `prctl`, which AWS Lambda
    refuses. A pipe signals its owner when its write end closes, if a child still has its read end.
    """
    read_end, _ = os.pipe()
    fcntl.fcntl(read_end, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(read_end, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(read_end, fcntl.F_SETFL, os.O_ASYNC)
    os.set_inheritable(read_end, True)
