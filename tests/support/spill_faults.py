"""Faults of the disk of spill files, injected at the system calls."""

import ctypes
import errno
import os
from pathlib import Path

import numpy as np

from burstmesh import memory


class SpillDisk:
    def __init__(self, monkeypatch):
        self.full_directories = set()
        self.failed_ranges = set()
        """The addresses of each file with a write error that no sync has reported yet."""
        self._allocate, self._sync = os.posix_fallocate, memory._libc.msync
        monkeypatch.setattr(os, "posix_fallocate", self._allocate_blocks)
        monkeypatch.setattr(memory._libc, "msync", self._sync_pages)

    def lose_pages(self, buffer):
        """As after a failed write-back and an eviction, `buffer` reads as zeros."""
        array = np.frombuffer(buffer, np.uint8)
        (pages,) = (f.pages for f in list(memory._budgets[-1]._spilled) if _overlaps(f, array))
        self.failed_ranges.add(range(pages.ctypes.data, pages.ctypes.data + pages.size))
        array[:] = 0

    def _allocate_blocks(self, descriptor, *arguments):
        if Path(f"/proc/self/fd/{descriptor}").readlink().parent in self.full_directories:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self._allocate(descriptor, *arguments)

    def _sync_pages(self, pointer, *arguments):
        if failed := {addresses for addresses in self.failed_ranges if pointer.data in addresses}:
            self.failed_ranges -= failed
            ctypes.set_errno(errno.EIO)
            return -1
        return self._sync(pointer, *arguments)


def _overlaps(file, array):
    return np.may_share_memory(file.pages, array)
