"""One node, driven by explicit messages."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from burstmesh.errors import ProtocolError
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.training.codec import get_max_packed_bytes
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.messages import InputSpec, Offer, Sum, SumSize
from burstmesh.transfer.reducer import Reducer

CHUNK_SIZE = 4096
MAX_SUM_BYTES = get_max_packed_bytes(CHUNK_SIZE)


def test_a_sum_that_repeats_a_shard_is_refused():
    """The peer never gives a node overlapping inputs, so only this test reaches the check."""
    chunks, listener = build_layout(2, is_tied=False).gradient_chunks, Mock()
    runtime = SimpleNamespace(submit=lambda _, job, on_done: on_done(job()))
    reducer = Reducer(runtime, chunks, SumBudget(1 << 20, lambda: None), listener)
    gradient_indices, link = ChunkSet.from_indices([0]), Mock()
    inputs = [InputSpec(i, ShardSet.from_range(i, i + 2), gradient_indices) for i in range(2)]
    reducer.set_node(7, StepId(1, b""), gradient_indices, inputs)
    for spec in inputs:
        reducer.handle_offer(link, Offer(1, 7, spec.input_id, (spec.input_id, 1)))
    first, second = (Sum(7, spec.input_id, 0, spec.shards, b"") for spec in inputs)
    reducer.handle_sum(link, first, b"")
    with pytest.raises(ProtocolError):
        reducer.handle_sum(link, second, b"")
    listener.handle_addend.assert_called_once_with(0, 0, inputs[0].shards)
    listener.handle_total.assert_not_called()


def create_node(budget):
    """Return a reducer whose node 7 has one bound input, and that input's link."""
    chunks = [SimpleNamespace(index=index, size=CHUNK_SIZE) for index in range(32)]
    reducer, link = Reducer(Mock(), chunks, budget, Mock()), Mock()
    gradient_indices = ChunkSet.from_indices(range(len(chunks)))
    reducer.set_node(
        7, StepId(1, b""), gradient_indices, [InputSpec(1, ShardSet(1), gradient_indices)]
    )
    reducer.handle_offer(link, Offer(1, 7, 1, (5, 1)))
    return reducer, link


def get_size_limits(link):
    (credit,) = link.send.call_args.args
    return dict(zip(credit.requested, credit.size_limits, strict=True))


def test_a_sum_above_its_size_limit_is_requested_again_at_once():
    budget = SumBudget(2 * MAX_SUM_BYTES)
    reducer, link = create_node(budget)
    size_limits = get_size_limits(link)
    assert list(size_limits) == list(range(8))
    assert budget.used_bytes == sum(size_limits.values()) < MAX_SUM_BYTES
    for _ in range(2):
        reducer.handle_size(link, SumSize(7, 1, 5, 0, MAX_SUM_BYTES))
        assert link.send.call_count == 2
        assert get_size_limits(link) == size_limits | {0: MAX_SUM_BYTES}
        assert budget.used_bytes == sum(get_size_limits(link).values())
    reducer.handle_close(link)
    assert budget.used_bytes == 0


def test_a_size_from_a_replaced_role_is_ignored_and_an_impossible_one_is_refused():
    reducer, link = create_node(SumBudget(2 * MAX_SUM_BYTES))
    reducer.handle_size(link, SumSize(7, 1, 4, 0, MAX_SUM_BYTES))
    assert link.send.call_count == 1
    with pytest.raises(ProtocolError):
        reducer.handle_size(link, SumSize(7, 1, 5, 0, MAX_SUM_BYTES + 1))


def test_a_chunk_is_requested_from_an_input_that_gains_a_shard_which_the_chunk_lacks():
    """Input 3 is an open total, which first takes the task of input 1 and then that of input 2."""
    chunks, listener, link = build_layout(2, is_tied=False).gradient_chunks, Mock(), Mock()
    runtime = Mock(get_time=lambda: 0.0)
    reducer = Reducer(runtime, chunks, SumBudget(1 << 20, lambda: None), listener)
    step_id, gradient_indices = StepId(1, b""), ChunkSet.from_indices([0, 1])
    first, second = (InputSpec(i, ShardSet.from_indices([i]), gradient_indices) for i in (1, 2))
    reducer.set_node(7, step_id, gradient_indices, [first, second])
    reducer.handle_offer(link, Offer(1, 7, 1, (4, 1)))
    reducer.handle_sum(link, Sum(7, 1, 0, first.shards, b""), b"")
    listener.handle_addend.assert_called_once_with(1, 0, first.shards)
    for specs in (
        [InputSpec(3, first.shards, gradient_indices), second],
        [InputSpec(3, first.shards | second.shards, gradient_indices)],
    ):
        reducer.set_node(7, step_id, gradient_indices, specs)
    reducer.handle_offer(link, Offer(1, 7, 3, (5, 1)))
    (credit,) = link.send.call_args.args
    assert (credit.role_id, list(credit.requested), list(credit.received)) == (5, [0, 1], [])
