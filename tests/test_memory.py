"""Data beyond a memory budget is in spill files, keeps its bytes, and leaves nothing behind."""

import errno
import os
from pathlib import Path

import numpy as np
import pytest

from burstmesh.memory import (
    MemoryBudget,
    allocate_buffer,
    allocate_state_array,
    allocate_version,
    retain_buffer,
)
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from tests.support.meshes import wait_until

MIB = 1 << 20


def get_mapped_path(buffer):
    address = np.frombuffer(buffer, np.uint8).ctypes.data
    for line in Path("/proc/self/maps").read_text().splitlines():
        start, stop = (int(text, 16) for text in line.split()[0].split("-"))
        if start <= address < stop:
            return " ".join(line.split()[5:])
    raise AssertionError(f"no mapping has address {address:x}")


def read_status_bytes(key):
    return 1024 * int(Path("/proc/self/status").read_text().partition(f"{key}:")[2].split()[0])


def count_spilled_bytes(directory):
    links = [path for path in Path("/proc/self/fd").iterdir() if path.is_symlink()]
    return sum(512 * p.stat().st_blocks for p in links if p.readlink().parent == directory)


@pytest.fixture
def full_budget(tmp_path):
    with MemoryBudget(0, 16 * MIB, lambda: tmp_path) as budget:
        yield budget


def test_only_the_excess_is_spilled_although_no_page_is_touched(tmp_path):
    with MemoryBudget(read_status_bytes("RssAnon") + 500 * MIB, 16 * MIB, lambda: tmp_path):
        arrays = [allocate_state_array(50 * MIB) for _ in range(3)]
        assert retain_buffer(payload := bytes(MIB)) is payload
    assert [str(tmp_path) in get_mapped_path(array) for array in arrays] == [False, False, True]
    assert not arrays[2][::4096].any() and not any(tmp_path.iterdir())


def test_the_limit_is_lowered_only_as_far_as_the_state_in_memory_allows(tmp_path):
    with MemoryBudget(1 << 60, 16 * MIB, lambda: tmp_path) as budget:
        _state = allocate_state_array(2 * MIB)
        budget.prepare_versions(4 * MIB, 2)
        assert not budget.lower_limit(7 * MIB)
        assert str(tmp_path) not in get_mapped_path(allocate_buffer(MIB))
        assert budget.lower_limit(9 * MIB) and budget.lower_limit(1 << 60)
        for array in (allocate_buffer(MIB), allocate_version(4 * MIB)):
            assert str(tmp_path) in get_mapped_path(array)


def test_spilled_buffers_keep_their_bytes_while_their_neighbors_are_freed(tmp_path, full_budget):
    payloads = [os.urandom(MIB + 1001 * index) for index in range(40)]
    buffers = [retain_buffer(payload) for payload in payloads]
    assert all(str(tmp_path) in get_mapped_path(buffer) for buffer in buffers)
    tails = [np.frombuffer(buffer, np.uint8)[7:].view(np.int8) for buffer in buffers[::2]]
    allocated_bytes = count_spilled_bytes(tmp_path)
    del buffers
    wait_until(lambda: count_spilled_bytes(tmp_path) <= allocated_bytes - 20 * MIB)
    assert [tail.tobytes() for tail in tails] == [payload[7:] for payload in payloads[::2]]


def test_spilled_pages_leave_the_resident_set(full_budget):
    resident_bytes, array = read_status_bytes("VmRSS"), allocate_state_array(32 * MIB)
    array[:] = 3
    wait_until(lambda: read_status_bytes("VmRSS") < resident_bytes + 32 * MIB)
    assert array.min() == array.max() == 3


def test_a_version_is_reused_only_after_its_last_view_is_freed(tmp_path):
    with MemoryBudget(1 << 60, 16 * MIB, lambda: tmp_path):
        view = allocate_version(2 * MIB)[MIB:].data
        view[-1] = 7
        assert (second := allocate_version(2 * MIB))[-1] == 0
        del view
        assert allocate_version(second.size)[-1] == 7


def test_a_spilled_segment_can_be_mapped(tmp_path, full_budget):
    segment = LinuxSharedMemory().create_segment(2 * MIB)
    segment.memory[-3:] = b"end"
    opened = LinuxSharedMemory().open_segment(segment.location, 2 * MIB)
    assert str(tmp_path) in get_mapped_path(opened.memory) and opened.memory[-3:] == b"end"


def test_a_full_disk_leaves_the_data_in_memory(tmp_path, full_budget, monkeypatch, caplog):
    def refuse_space(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "posix_fallocate", refuse_space)
    for array in (allocate_state_array(MIB), allocate_buffer(MIB)):
        assert array.size == MIB and str(tmp_path) not in get_mapped_path(array)
    assert caplog.text.count("No space left") == 1
    assert [full_budget.take_disk_refusal() for _ in range(2)] == [True, False]
