"""Huge pages for shared weights, which make mapping and unmapping them nearly free.

Distributions disable them for shared memory, but MADV_COLLAPSE (Linux 6.1) ignores that setting.
Where it fails, the pages stay small. journal/host-weights.md has the measurements.
"""

import ctypes
import mmap

import numpy as np

HUGE_PAGE_BYTES = 2 << 20
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.mmap.restype = ctypes.c_void_p
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_aligned(descriptor: int, byte_count: int, file_offset: int = 0) -> memoryview:
    """Return a read-only mapping at a multiple of HUGE_PAGE_BYTES. It ends with its last view."""
    reserved = mmap.mmap(-1, byte_count + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ)
    view = memoryview(reserved)
    view = view[-_get_address(view) % HUGE_PAGE_BYTES :][:byte_count]
    address, flags = _get_address(view), mmap.MAP_SHARED | _MAP_FIXED
    if _libc.mmap(address, byte_count, mmap.PROT_READ, flags, descriptor, file_offset) != address:
        raise OSError(ctypes.get_errno(), f"mmap of {byte_count} bytes failed")
    return view


def allocate_huge_pages(descriptor: int, byte_count: int, file_offset: int) -> None:
    """Both numbers must be multiples of HUGE_PAGE_BYTES. The range's content stays."""
    view = map_aligned(descriptor, byte_count, file_offset)
    view[::HUGE_PAGE_BYTES].tobytes()  # The kernel collapses no range without a page.
    advise_kernel(view, _MADV_COLLAPSE)


def advise_kernel(view: memoryview, advice: int) -> None:
    """Unlike `mmap.madvise`, this releases the GIL, and ignores a refusal."""
    _libc.madvise(_get_address(view), len(view), advice)


def _get_address(view: memoryview) -> int:
    return np.frombuffer(view, np.uint8).ctypes.data
