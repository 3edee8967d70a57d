"""A segment of totals, shared by real processes."""

import collections
import gc
import itertools
import os
import signal
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.pool_scenario import create_target_run
from burstmesh.training.codec import get_max_packed_bytes, pack, summarize_packed, unpack
from burstmesh.training.partial import Partial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer import host_total, shared_memory
from burstmesh.transfer.host_total import (
    CorruptTotalError,
    HostTotal,
    LostClaimError,
    allocate_segment,
)
from burstmesh.transfer.messages import TotalSegmentSpec, TotalSpec
from burstmesh.transfer.shared_memory import (
    LinuxSharedFile,
    LinuxSharedMemory,
    measure_allocated_bytes,
)
from burstmesh.transfer.sums import SummarizedPartial, encode_term
from burstmesh.worker.cache_plans import plan_reducer
from burstmesh.worker.planner import get_smallest_cap, plan_memory

CHUNKS = build_layout(4, is_tied=False).gradient_chunks
STEP_ID = StepId(1, b"")
SLOT_BYTES = get_max_packed_bytes(max(chunk.size for chunk in CHUNKS))
pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


class Host:
    def __init__(self, shared_bytes=1 << 16):
        self.memory, self.held = LinuxSharedMemory(), LinuxSharedFile.create_empty("totals-")
        self.segment = TotalSegmentSpec(self.held.location, shared_bytes, SLOT_BYTES)
        assert self.allocate_segment() == 1

    def allocate_segment(self, segment=None):
        file = self.memory.open_file(self.held.location)
        return allocate_segment(file, segment or self.segment, len(CHUNKS))

    def open_total(self, claim_numbers=(1, 1), table_index=0):
        spec = TotalSpec(1, self.segment, table_index, claim_numbers)
        return HostTotal(self.memory.open_file(self.held.location), spec, STEP_ID, CHUNKS)


def compute_values(shard, gradient_index, bits=12):
    generator = np.random.default_rng([shard, gradient_index])
    return generator.integers(-(1 << bits), 1 << bits, CHUNKS[gradient_index].size)


def create_addend(shard, gradient_index, bits=12):
    packed = pack(compute_values(shard, gradient_index, bits))
    term = encode_term(shard, *summarize_packed(packed, CHUNKS[gradient_index].size))
    return SummarizedPartial(Partial(STEP_ID, gradient_index, ShardSet(1 << shard), packed), term)


def add_sum(total, addend):
    return total.add_sums([addend])


def read_checked_shards(total, gradient_index):
    held = total.read_sum(gradient_index).partial
    expected = sum(compute_values(shard, gradient_index) for shard in held.shards)
    assert np.array_equal(unpack(held.packed, CHUNKS[gradient_index].size), expected)
    assert total.read_shards(gradient_index) == held.shards
    return list(held.shards)


def start_child(function):
    if not (pid := os.fork()):
        try:
            function()
            os._exit(0)
        finally:
            os._exit(1)
    return pid


def add_until_signal(total, addend, instruction_count, signal_number):
    """Signal this process after that many instructions of the publication."""
    counter, paths = itertools.count(), (host_total.__file__, shared_memory.__file__)

    def trace_instruction(frame, event, _):
        if event == "opcode" and next(counter) == instruction_count:
            os.kill(os.getpid(), signal_number)
        return trace_instruction

    def trace_call(frame, *_):
        names = ("_add_sum", "_try_lock_units", "_replace_entry", "write_parts", "_unlock_units")
        if frame.f_code.co_filename in paths and frame.f_code.co_name in names:
            frame.f_trace_opcodes = True
            return trace_instruction
        return None

    sys._getframe().f_trace_opcodes = True  # Python 3.12 needs that before `settrace`.
    sys.settrace(trace_call)
    assert add_sum(total, addend)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_signal_at_each_instruction_of_the_publication_changes_no_sum(signal_number):
    host, addends, outcomes = Host(), [create_addend(shard, 0) for shard in range(3)], set()
    for count in itertools.count():
        claims = (count + 1, 0)
        total = host.open_total(claims)
        assert add_sum(total, addends[0])
        pid = start_child(
            lambda: add_until_signal(host.open_total(claims), addends[1], count, signal_number)  # noqa: B023
        )
        _, status = os.waitpid(pid, os.WUNTRACED)
        if os.WIFEXITED(status):
            break
        try:
            outcomes.add(tuple(read_checked_shards(total, 0)))
            assert add_sum(total, addends[2]) and add_sum(total, addends[1])
            assert add_sum(total, create_addend(0, 1))  # It takes a freed extent.
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
                assert os.waitpid(pid, 0)[1] == 0
        assert (read_checked_shards(total, 0), read_checked_shards(total, 1)) == ([0, 1, 2], [0])
    assert status == 0 and count > 100 and outcomes == {(0,), (0, 1)}


def test_concurrent_writers_and_their_duplicates_add_each_shard_once():
    host, shard_count = Host(), 96

    def add_shards(first):
        total = host.open_total()
        for shard in range(first, shard_count, 2):
            addends = [create_addend(shard, chunk.index) for chunk in CHUNKS]
            assert total.add_sums(addends) == len(CHUNKS)

    pids = [start_child(lambda first=first: add_shards(first)) for first in (0, 1, 0, 1)]
    assert [os.waitpid(pid, 0)[1] for pid in pids] == [0] * 4
    for index in range(len(CHUNKS)):
        assert read_checked_shards(host.open_total(), index) == list(range(shard_count))


def test_the_earliest_chunk_fits_in_a_full_segment_at_any_size():
    total = Host(shared_bytes=0).open_total()
    indices = range(len(CHUNKS))
    assert sum(add_sum(total, create_addend(0, i, bits=55)) for i in indices[::-1]) < len(indices)
    for index in indices:
        assert all(add_sum(total, create_addend(shard, index, bits=55)) for shard in range(4))
        assert len(total.read_sum(index).partial.shards) == 4
        total.release_chunks(1 << index)
        assert add_sum(total, create_addend(5, index)) and total.read_sum(index) is None


def test_a_later_claim_voids_only_its_own_table():
    host = Host()
    first, second = host.open_total((1, 2), 0), host.open_total((1, 2), 1)
    assert add_sum(first, create_addend(0, 0)) and add_sum(second, create_addend(1, 0))
    later = host.open_total((3, 2), 0)
    for earlier in (first, host.open_total((1, 2), 0)):
        with pytest.raises(LostClaimError):
            add_sum(earlier, create_addend(2, 0))
    assert later.read_sum(0) is None and read_checked_shards(second, 0) == [1]
    assert later.has_other_total() and not second.has_other_total()


@pytest.mark.parametrize("claim_count", [1, 255, 256, 512])
def test_a_writer_that_resumes_after_later_claims_is_not_taken_for_corruption(claim_count):
    """The tag of an entry repeats after 256 claims, and two corrupt sums quarantine a host."""
    host, totals = Host(), collections.deque(maxlen=1)
    paused = host.open_total((1, 0))
    write_parts = paused._file.write_parts

    def write_after_claims(offset, parts):
        totals.extend(host.open_total((2 + index, 0)) for index in range(claim_count))
        write_parts(offset, parts)

    paused._file.write_parts = write_after_claims
    assert add_sum(paused, create_addend(0, 0))
    if claim_count % 256:
        assert add_sum(totals[-1], create_addend(1, 0))
        assert read_checked_shards(totals[-1], 0) == [1]
    else:
        with pytest.raises(LostClaimError):
            totals[-1].read_sum(0)


def test_any_changed_byte_of_a_sum_is_detected():
    host = Host()
    total, addend = host.open_total(), create_addend(0, 0)
    assert add_sum(total, addend)
    data = host.held.read_bytes(0, 1 << 16)
    stop = data.index(addend.partial.packed) + len(addend.partial.packed)
    for offset in range(total._geometry.data_offset, stop):
        host.held.write_parts(offset, [bytes([data[offset] ^ 1])])
        with pytest.raises(CorruptTotalError):
            total.read_sum(0)
        host.held.write_parts(offset, [data[offset : offset + 1]])


def test_a_further_aggregator_keeps_the_sums_and_allocates_nothing():
    host = Host()
    allocated_bytes = measure_allocated_bytes(host.held.location)
    assert allocated_bytes >= host.held.get_size() > host.segment.shared_bytes
    assert add_sum(host.open_total(), create_addend(0, 0))
    gc.collect()  # Only the pilot's descriptor remains.
    assert host.allocate_segment() == 2
    assert read_checked_shards(host.open_total(), 0) == [0]
    assert measure_allocated_bytes(host.held.location) == allocated_bytes
    with pytest.raises(InputError, match="present memory plan needs"):
        host.allocate_segment(TotalSegmentSpec(host.held.location, 1 << 17, SLOT_BYTES))


@pytest.mark.parametrize("is_small", [False, True])
@pytest.mark.parametrize("cap_factor", [1.5, 2, 4, 10])
def test_an_aggregators_plan_has_the_segment_within_its_cap(is_small, cap_factor):
    run = create_target_run(64)
    if is_small:
        shape = {"layers": 2, "width": 128, "ffn_width": 512, "heads": 4, "kv_heads": 4}
        run = replace(run, model=replace(run.model, vocab_size=4096, context_length=128, **shape))
    engine = create_engine(run)
    cap_bytes = int(cap_factor * get_smallest_cap(run, engine))
    plan = plan_memory(run, engine, cap_bytes)
    for aggregator_plan in (plan.convert_for_aggregator(), plan_reducer(plan)):
        with_totals = aggregator_plan.add_totals(engine.layout.size)
        budgets = with_totals.get_budgets().values()
        assert min(budgets) >= 0 and sum(budgets) <= cap_bytes
        assert TotalSegmentSpec.from_plan("", with_totals).shared_bytes > engine.layout.size / 4
