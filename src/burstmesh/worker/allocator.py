"""Process settings that keep the resident memory close to the size of the live buffers."""

import ctypes
import os
import resource
import threading

_M_ARENA_MAX = -8
_STACK_BYTES = 2 << 20
_libc = ctypes.CDLL(None)


def configure_allocator() -> None:
    """Call before any thread starts. journal/worker-memory.md has the measurements."""
    # RLIMIT_DATA counts whole thread stacks. libuv's threads only resolve host names.
    threading.stack_size(_STACK_BYTES)
    os.environ.setdefault("UV_THREADPOOL_SIZE", "1")
    use_single_heap()


def use_single_heap() -> None:
    """Let each thread reuse the buffers that another frees. Call before any thread starts."""
    if mallopt := getattr(_libc, "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)


def reserve_shared_bytes(byte_count: int) -> None:
    """Count `byte_count` of shared memory against RLIMIT_DATA, which covers only private memory."""
    limit, hard_limit = resource.getrlimit(resource.RLIMIT_DATA)
    if limit != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_DATA, (limit - byte_count, hard_limit))
