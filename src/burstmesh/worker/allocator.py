"""Process settings that keep a worker's real memory close to its plan."""

import ctypes
import os
import threading

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_STACK_BYTES = 2 << 20
_libc = ctypes.CDLL(None)


def configure_allocator() -> None:
    """Call before any thread starts. journal/worker-memory.md has the measurements."""
    # RLIMIT_DATA counts whole thread stacks. libuv's threads only resolve host names.
    threading.stack_size(_STACK_BYTES)
    os.environ.setdefault("UV_THREADPOOL_SIZE", "1")
    if mallopt := getattr(_libc, "mallopt", None):
        # With one heap, the compute thread's sums reuse the weights that the event thread frees.
        mallopt(_M_ARENA_MAX, 1)
        # Freed buffers stay in that heap, so that the next step causes no page faults.
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, -1)


def trim_heap() -> None:
    """Return the heap's free pages to the kernel."""
    if malloc_trim := getattr(_libc, "malloc_trim", None):
        malloc_trim(0)
