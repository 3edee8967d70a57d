"""No process can change weights that another one uses in an open step."""

import gc
import mmap
import os
import re
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.model.engines import get_layout
from burstmesh.transfer.messages import WeightDigests
from burstmesh.transfer.shared_memory import LinuxSharedMemory, get_descriptor
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.transfer.weight_store import WeightStore
from tests.support.runs import create_run


@pytest.fixture
def create_store(tmp_path):
    layout = get_layout(create_run(tmp_path, model={"width": 512, "layers": 4}))
    return lambda: WeightStore(layout, "mixed", LinuxSharedMemory(), 0)


def write_generation(store, generation):
    store.start_generation(generation)
    segment = store.claim_own_segment()
    for index, size in enumerate(store.sizes):
        store.segments.view_chunk(segment, index)[:] = buffer = bytes([generation]) * size
        store.add_chunk(index, compute_digest(buffer), segment)
    return store


def map_generation(store, source, other_generations=()):
    store.start_generation(source.generation, other_generations)
    segment = store.segments.open_segment(source.mapped_segments[0].location)
    claim_number = source.segments.get_claim_number(source.mapped_segments[0])
    assert store.segments.acquire_segment(segment, claim_number)
    for index, digest in source.digests.items():
        store.add_chunk(index, digest, segment)
    return store


def measure_mapped_bytes(owners):
    names = "|".join(owner.segments.own.name for owner in owners)
    pattern = rf" r--s .*(?:{names}).*\n(?:.*\n)*?Rss: +(\d+) kB"
    return 1024 * sum(map(int, re.findall(pattern, Path("/proc/self/smaps").read_text())))


def is_intact(store):
    digests = [compute_digest(store.buffers[index]) for index in range(len(store.sizes))]
    return digests == [store.digests[index] for index in range(len(store.sizes))]


def test_an_owner_waits_until_the_readers_of_an_open_generation_have_left(create_store):
    owner = write_generation(create_store(), 1)
    readers = [map_generation(create_store(), owner) for _ in range(2)]
    owner.start_generation(2, (1,))
    for reader in readers:
        assert owner.claim_own_segment() is None
        reader.start_generation(2, (1,))
    assert owner.claim_own_segment()


def test_a_reader_of_a_closed_generation_does_not_delay_the_owner(create_store):
    owner = write_generation(create_store(), 1)
    reader = map_generation(create_store(), owner)
    assert is_intact(write_generation(owner, 2))
    assert reader.generation == 1


def test_an_announcement_is_refused_once_its_segment_has_another_generation(create_store):
    owner, reader = write_generation(create_store(), 1), create_store()
    segment = reader.segments.open_segment(owner.get_kept_location())
    owner.start_generation(2, (1,))
    assert owner.claim_own_segment()
    assert not reader.segments.acquire_segment(segment, 1)
    owner.start_generation(3, (2,))
    assert owner.claim_own_segment()


@pytest.mark.parametrize("transition", ["other_generation", "cleared", "restart"])
def test_an_announcement_is_refused_after_a_return_to_its_generation(create_store, transition):
    owner, reader = write_generation(create_store(), 2), create_store()
    own, shared_location = owner.segments.own, owner.get_shared_location()
    announced_number = owner.segments.get_claim_number(own)
    if transition == "restart":
        owner = create_store()
        owner.adopt_segment(own, WeightDigests(2, ()))
    elif transition == "cleared":
        map_generation(owner, write_generation(create_store(), 1))
    else:
        write_generation(owner, 1)
    owner.start_generation(2, (1,))
    assert owner.claim_own_segment() is own
    segment = reader.segments.open_segment(own.location)
    assert not reader.segments.acquire_segment(segment, announced_number)
    assert is_intact(map_generation(reader, write_generation(owner, 2)))
    assert not reader.segments.acquire_segment(segment, announced_number)
    assert reader.get_shared_location() == owner.get_shared_location() != shared_location


def test_a_reader_notices_a_lost_claim_although_its_weights_are_restored(create_store):
    owner = write_generation(create_store(), 2)
    reader = map_generation(create_store(), owner)
    owner.start_generation(1, (2,))
    assert not (owner.claim_own_segment() or reader.segments.has_lost_claim())
    assert owner.claim_own_segment(ignores_locks=True)
    assert not is_intact(write_generation(owner, 1) and reader)
    assert is_intact(write_generation(owner, 2) and reader)
    assert reader.segments.has_lost_claim()


def test_an_owner_that_restarts_in_place_waits_for_its_earlier_readers(create_store):
    owner, restarted = write_generation(create_store(), 1), create_store()
    reader = map_generation(create_store(), owner)
    restarted.adopt_segment(owner.segments.own, WeightDigests(2, ()))
    map_generation(restarted, write_generation(create_store(), 2))
    restarted.start_generation(3)
    assert restarted.claim_own_segment() is None
    assert is_intact(reader)
    reader.start_generation(3)
    assert restarted.claim_own_segment()


def test_an_owner_keeps_an_open_generation_while_it_maps_another(create_store):
    owner, other = write_generation(create_store(), 1), write_generation(create_store(), 2)
    reader = map_generation(create_store(), owner)
    map_generation(owner, other, (1,))
    assert is_intact(reader)
    owner.start_generation(1, (2,))
    assert is_intact(owner)
    map_generation(owner, other)
    assert not owner.get_kept_location()


@pytest.mark.parametrize("read", ["owner_table", "reader_table", "reader_chunks"])
def test_pages_that_a_read_allocates_in_a_freed_segment_are_freed_again(create_store, read):
    former, successor = write_generation(create_store(), 1), write_generation(create_store(), 2)
    reader = map_generation(create_store(), former)
    descriptor = get_descriptor(former.segments.own.location)
    map_generation(former, successor)
    assert not os.fstat(descriptor).st_blocks
    if read == "owner_table":
        former.find_base(0)
    elif read == "reader_table":
        assert reader.segments.has_lost_claim()
    else:
        assert not is_intact(reader)
    assert os.fstat(descriptor).st_blocks
    assert is_intact(map_generation(former, write_generation(successor, 3)))
    assert not os.fstat(descriptor).st_blocks


def test_a_segment_that_was_never_claimed_keeps_its_preallocated_pages(create_store):
    cache = create_store()
    cache.segments.allocate_own(SimpleNamespace(submit=lambda _, job, on_done: on_done(job())))
    descriptor = get_descriptor(cache.segments.own.location)
    block_count = os.fstat(descriptor).st_blocks
    map_generation(cache, write_generation(create_store(), 1))
    assert os.fstat(descriptor).st_blocks == block_count


def test_a_reader_that_alternates_has_one_generation_resident(create_store):
    owners, reader = [write_generation(create_store(), g) for g in (1, 2)], create_store()
    for owner in owners * 2:
        assert is_intact(map_generation(reader, owner, (3 - owner.generation,)))
        assert measure_mapped_bytes(owners) == pytest.approx(sum(reader.sizes), rel=0.02)


def test_a_reader_of_two_interleaved_segments_has_about_one_copy_resident(create_store):
    """A cache and its successor each have some stripes. A fault maps up to 64 KiB around it."""
    owners, reader = [create_store(), create_store()], create_store()
    for owner in owners:
        owner.segments.allocate_own(SimpleNamespace(submit=lambda _, job, on_done: on_done(job())))
        write_generation(owner, 1)
    reader.start_generation(1)
    for index in range(len(reader.sizes)):
        segment = reader.segments.open_segment(owners[index % 2].get_kept_location())
        assert reader.segments.acquire_segment(segment, 1)
        reader.add_chunk(index, owners[0].digests[index], segment)
    assert is_intact(reader)
    assert measure_mapped_bytes(owners) <= sum(size + (68 << 10) for size in reader.sizes)


def test_an_eviction_also_unmaps_chunks_that_were_read_after_theirs(create_store):
    owner = write_generation(create_store(), 1)
    reader = map_generation(create_store(), owner)
    buffers = list(reader.buffers.values())
    for index, buffer in enumerate(buffers[:-1]):
        reader.evict_chunks([index])
        compute_digest(buffer)
    assert measure_mapped_bytes([owner])
    reader.evict_chunks([len(buffers) - 1])
    assert measure_mapped_bytes([owner]) <= mmap.PAGESIZE


def test_a_reader_closes_the_segments_of_earlier_generations(create_store):
    owners, reader = [write_generation(create_store(), g) for g in range(1, 6)], create_store()
    descriptor_counts = []
    for owner in owners:
        map_generation(reader, owner)
        gc.collect()
        descriptor_counts.append(len(list(Path("/proc/self/fd").iterdir())))
    assert descriptor_counts[-1] <= descriptor_counts[0]
