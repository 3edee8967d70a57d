"""Data beyond a memory budget is in spill files, keeps its bytes, and leaves nothing behind."""

import asyncio
import contextlib
import fcntl
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from burstmesh import memory
from burstmesh.errors import ProtocolError
from burstmesh.memory import (
    HOLE_BYTES,
    MemoryBudget,
    SpillError,
    allocate_buffer,
    allocate_state_array,
    allocate_version,
    check_spill_files,
    retain_buffer,
)
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from tests.net.nodes import CREDENTIALS, Node, Note, create_worker, run_on_loop
from tests.support import links
from tests.support.meshes import wait_until
from tests.support.spill_faults import SpillDisk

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
    byte_count = 0
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The reclaimer opens files briefly.
            if path.readlink().parent == directory:
                byte_count += 512 * path.stat().st_blocks
    return byte_count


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


@pytest.mark.parametrize(
    ("byte_count", "buffer_count", "stride"), [(MIB, 50, 7), (2 * HOLE_BYTES, 22, 2)]
)
def test_spilled_buffers_keep_their_bytes_while_their_neighbors_are_freed(
    tmp_path, full_budget, byte_count, buffer_count, stride
):
    payloads = [os.urandom(byte_count + 1001 * index) for index in range(buffer_count)]
    buffers = [retain_buffer(payload) for payload in payloads]
    assert all(str(tmp_path) in get_mapped_path(buffer) for buffer in buffers)
    tails = [np.frombuffer(buffer, np.uint8)[7:].view(np.int8) for buffer in buffers[::stride]]
    allocated_bytes = count_spilled_bytes(tmp_path)
    del buffers
    wait_until(lambda: count_spilled_bytes(tmp_path) <= allocated_bytes - 20 * MIB)
    assert [tail.tobytes() for tail in tails] == [payload[7:] for payload in payloads[::stride]]


def test_no_hole_shares_a_folio_with_a_buffer(tmp_path, full_budget):
    """A write fault would have to allocate the hole's blocks, which a full disk refuses."""
    buffers = [allocate_buffer(HOLE_BYTES // 4) for _ in range(12)]
    allocated_bytes = count_spilled_bytes(tmp_path)
    del buffers[5:], buffers[1:4]
    wait_until(lambda: count_spilled_bytes(tmp_path) < allocated_bytes)
    wait_until(lambda: not full_budget._freed_ranges)
    assert round((allocated_bytes - count_spilled_bytes(tmp_path)) / HOLE_BYTES, 1) == 1


def test_a_command_without_any_spill_file_uses_its_window(tmp_path):
    absent_path, limit_bytes = tmp_path / "absent", read_status_bytes("RssAnon")
    with MemoryBudget(limit_bytes, 100 * MIB, lambda: absent_path, absent_path):
        array = allocate_state_array(16 * MIB)
        with pytest.raises(SpillError, match="cannot create a spill file"):
            allocate_state_array(16 * MIB)
    assert array.nbytes == 64 * MIB


def test_a_slab_is_closed_with_its_last_buffer(tmp_path, full_budget):
    def count_files():
        return Path("/proc/self/maps").read_text().count(str(tmp_path))

    buffers = [allocate_buffer(size * MIB) for size in (5, 62)]
    assert count_files() == 2
    del buffers[0]
    wait_until(lambda: count_files() == 1)


def test_a_spill_file_is_not_copied_on_write(full_budget, monkeypatch):
    calls = []
    monkeypatch.setattr(fcntl, "ioctl", lambda _, *call: calls.append(call) or bytes(8))
    monkeypatch.setattr(os, "posix_fallocate", lambda d, _, n: calls.append(os.ftruncate(d, n)))
    allocate_buffer(MIB)
    assert calls[1:] == [(0x40086602, struct.pack("I4x", 0x800000)), None]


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


@pytest.mark.parametrize("is_freed", [False, True])
def test_a_failed_write_is_reported_once(tmp_path, full_budget, monkeypatch, is_freed):
    disk, array = SpillDisk(monkeypatch), allocate_state_array(MIB)
    check_spill_files()
    disk.lose_pages(array)
    if is_freed:
        del array
        wait_until(lambda: not count_spilled_bytes(tmp_path) and not disk.failed_ranges)
    with pytest.raises(SpillError, match=f"{tmp_path} has failed a write .* Input/output error"):
        check_spill_files()
    check_spill_files()


def test_a_failed_write_explains_a_malformed_buffer(tmp_path, monkeypatch):
    with pytest.raises(SpillError), MemoryBudget(0, 16 * MIB, lambda: tmp_path):
        SpillDisk(monkeypatch).lose_pages(allocate_buffer(MIB))
        raise ProtocolError("a packed buffer is malformed")


@pytest.mark.parametrize("allocate", [allocate_state_array, allocate_buffer])
def test_a_job_waits_for_a_full_disk(tmp_path, full_budget, monkeypatch, caplog, allocate):
    (disk := SpillDisk(monkeypatch)).full_directories.add(tmp_path)
    with ThreadPoolExecutor(1) as threads:
        future = threads.submit(allocate, MIB)
        for _ in range(2):
            wait_until(full_budget.take_disk_refusal)
        assert not future.done() and full_budget.lower_limit(-1) is False  # It holds no lock.
        disk.full_directories.clear()
        assert str(tmp_path) in get_mapped_path(future.result())
    assert caplog.text.count("No space left") == 1


@pytest.mark.parametrize("allocate", [allocate_state_array, allocate_buffer])
def test_a_job_stops_waiting_if_no_removal_of_files_starts(
    tmp_path, full_budget, monkeypatch, allocate
):
    SpillDisk(monkeypatch).full_directories.add(tmp_path)
    monkeypatch.setattr(memory, "REMOVAL_TIMEOUT_S", 0.1)
    array = allocate(MIB)
    assert array.size == MIB and str(tmp_path) not in get_mapped_path(array)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a waiting job may block the removal")
def test_jobs_stay_within_the_budget_if_no_removal_starts(tmp_path, full_budget, monkeypatch):
    (disk := SpillDisk(monkeypatch)).full_directories.add(tmp_path)
    monkeypatch.setattr(memory, "REMOVAL_TIMEOUT_S", 0.1)
    with ThreadPoolExecutor(1) as threads:
        future = threads.submit(allocate_buffer, MIB)
        with contextlib.suppress(TimeoutError):
            future.result(30)
        disk.full_directories.clear()
        assert str(tmp_path) in get_mapped_path(future.result())


def test_an_event_loop_does_not_wait_for_a_full_disk(tmp_path, full_budget, monkeypatch, caplog):
    async def allocate_arrays():
        return allocate_state_array(MIB), allocate_buffer(MIB)

    SpillDisk(monkeypatch).full_directories.add(tmp_path)
    for array in asyncio.run(allocate_arrays()):
        assert array.size == MIB and str(tmp_path) not in get_mapped_path(array)
    assert caplog.text.count("No space left") == 1
    assert [full_budget.take_disk_refusal() for _ in range(2)] == [True, False]


@pytest.mark.parametrize("is_worker", [False, True])
@run_on_loop
async def test_received_frames_stay_within_the_budget_on_a_full_disk(
    tmp_path, full_budget, monkeypatch, is_worker
):
    receiver = Node(CREDENTIALS["a"])
    sender = create_worker("a") if is_worker else Node(CREDENTIALS["b"])
    link = await sender.connect(receiver, bulk_stream_count=0 if is_worker else 4)
    (disk := SpillDisk(monkeypatch)).full_directories.add(tmp_path)
    payloads = [bytes([index]) * MIB for index in range(64)]
    for index, payload in enumerate(payloads):
        link.send(Note(index), payload)
    for _ in range(3):
        await links.wait_until(full_budget.take_disk_refusal)
    if not is_worker:
        link.send(Note(-1))
        await links.wait_until(lambda: any(item[-2].index == -1 for item in receiver.messages))
    disk.full_directories.clear()
    await links.wait_until(lambda: len(receiver.messages) == 64 + (not is_worker))
    frames = {item[-2].index: item[-1] for item in receiver.messages if item[-1]}
    assert [bytes(frames[index]) for index in range(64)] == payloads
    assert sum(str(tmp_path) not in get_mapped_path(frame) for frame in frames.values()) == 1
    sender.transport.close()
    receiver.transport.close()


@pytest.mark.parametrize("allocate", [allocate_state_array, allocate_buffer])
def test_a_command_tries_another_disk_and_then_fails(tmp_path, monkeypatch, allocate):
    disk, fallback_directory = SpillDisk(monkeypatch), tmp_path / "other"
    fallback_directory.mkdir()
    disk.full_directories |= {tmp_path, fallback_directory}
    with MemoryBudget(0, 16 * MIB, lambda: tmp_path, fallback_directory):
        with pytest.raises(SpillError, match=f"in {tmp_path} .No space.* {fallback_directory}"):
            allocate(MIB)
        disk.full_directories.remove(fallback_directory)
        assert str(fallback_directory) in get_mapped_path(allocate(MIB))
