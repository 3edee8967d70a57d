"""Batches of sums in real shared memory."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.errors import ProtocolError
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import Offer, StagedSumsRead, Sum
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.transfer.sum_staging import SumStaging, can_read_staging, read_batch

PAYLOADS = [b"a" * 40, b"", b"b" * 50, b"c" * 30]
SUMS = [(Sum(1, 2, index, ShardSet(1), b""), packed) for index, packed in enumerate(PAYLOADS)]


def send_first_batch():
    staging, link = SumStaging(LinuxSharedMemory(), 100), Mock()
    assert staging.send_batch(link, SUMS) == 3
    return staging, link, link.send.call_args.args[0]


def test_the_segment_is_reused_only_after_the_reply():
    staging, link, batch = send_first_batch()
    assert staging.send_batch(Mock(), SUMS[3:]) == 0
    assert read_batch(LinuxSharedMemory(), link, batch) == SUMS[:3]
    staging.handle_reply(link, reply := link.send.call_args.args[0])
    assert staging.send_batch(link, SUMS[3:]) == 1
    staging.handle_reply(link, reply)
    assert staging.send_batch(link, SUMS) == 0


def test_a_receiver_that_resumes_after_its_link_has_closed_reads_no_later_batch():
    staging, link, batch = send_first_batch()
    staging.handle_close(link)
    assert staging.send_batch(Mock(), SUMS[3:]) == 1
    assert read_batch(LinuxSharedMemory(), link, batch) == []
    link.send.assert_called_with(StagedSumsRead(batch.batch_id))


def test_an_unreadable_batch_closes_the_link_and_an_oversized_one_is_refused():
    _, link, batch = send_first_batch()
    assert (
        read_batch(LinuxSharedMemory(), link, replace(batch, location=batch.location + "0")) == []
    )
    link.close.assert_called_once()
    with pytest.raises(ProtocolError, match="invalid sizes"):
        read_batch(LinuxSharedMemory(), link, replace(batch, sizes=(1, 2, 1 << 40)))


def test_only_a_process_of_the_same_host_reads_the_segment(monkeypatch):
    staging = SumStaging(memory := LinuxSharedMemory(), 100)
    offer = Offer(1, 1, 2, (1, 1), memory.beacon, staging.location)
    assert can_read_staging(LinuxSharedMemory(), offer)
    monkeypatch.setenv("BURSTMESH_HOST", "another-machine")
    assert not can_read_staging(LinuxSharedMemory(), offer)
