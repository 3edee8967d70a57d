"""Starting a child process that cannot outlive its parent."""

import os
import signal
from collections.abc import Callable, Mapping, Sequence

from burstmesh.parent_death import EXEC_FAILED_STATUS, set_parent_death_signal


def spawn_process(
    command: Sequence[str],
    environment: Mapping[str, str],
    standard_descriptors: Sequence[int],
    parent_death_signal: int,
    prepare: Callable[[], None],
) -> int:
    """Fork, call `prepare` in the child, exec `command`, and return the child's process id.

    Unlike `subprocess`, this does not wait for the exec, which takes long under a small CPU
    quota. The caller must be single-threaded.
    """
    parent_pid = os.getpid()
    # Until the child has reset its handlers, its signals would reach the parent's event loop.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        if pid := os.fork():
            return pid
        try:
            for target, descriptor in enumerate(standard_descriptors):
                os.dup2(descriptor, target)
            for number in (signal.SIGTERM, signal.SIGINT, signal.SIGCHLD, signal.SIGPIPE):
                signal.signal(number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_SETMASK, ())
            set_parent_death_signal(parent_death_signal, parent_pid)
            prepare()
            os.execvpe(command[0], list(command), environment)
        except OSError as error:
            os.write(2, f"cannot start {command[0]}: {error}\n".encode())
        finally:
            os._exit(EXEC_FAILED_STATUS)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
