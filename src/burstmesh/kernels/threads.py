"""The helper threads of the kernels (kernels/c/threads.h). Their number changes no result."""

import threading

from burstmesh.kernels.selected import kernels

_OVERHEAD_BYTES = (256 + 64) << 10
"""STACK_BYTES in threads.h, a guard page, and rounding to pages."""


def get_helper_bytes(workspace_bytes: int) -> int:
    """Return the memory of one helper thread, resident or only mapped."""
    return workspace_bytes + _OVERHEAD_BYTES


def set_thread_count(caller: threading.Thread, thread_count: int, workspace_bytes: int) -> None:
    """Let the kernels that `caller` calls use `thread_count` threads, `caller` included.

    Kernels of other threads then get no helpers. Any thread may call this, and it applies from the
    next loop of a kernel on. Helpers start on demand, as far as the process's limits allow, and
    never exit. They keep the first one's `workspace_bytes`, and skip a kernel that needs more.
    """
    kernels.set_threads(caller.ident or 0, thread_count, workspace_bytes)
