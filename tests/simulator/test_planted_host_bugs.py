"""Each test plants one bug in a host's weights or totals, and a checker must find it."""

from contextlib import nullcontext

import pytest

from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.testbed.simulator.host_check import check_host
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training import partial
from burstmesh.training.shards import ShardSet
from burstmesh.transfer import reducer
from burstmesh.transfer.weight_segments import WeightSegments
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.pool_simulation import SHARD_S, create_warm_pool


def overwrite_mapped_segments(monkeypatch):
    def claim_own(original, segments, generation, _):
        return original(segments, generation, ())

    wrap_method(monkeypatch, WeightSegments, "claim_own", claim_own)


def identify_claims_by_generation(monkeypatch):
    def reclaim_own(original, segments, generation):
        if segments.own_generation != generation:
            segments._own_claim_number = generation - 1
        return original(segments, generation)

    wrap_method(monkeypatch, WeightSegments, "reclaim_own", reclaim_own)


def add_retried_shards_twice(monkeypatch):
    def create_input(original, self, node, spec):
        source = original(self, node, spec)
        source.pending, source.received = spec.chunks.mask & ~node.completed, 0
        return source

    def merge_shards(shard_sets):
        return ShardSet.from_indices(shard for shards in shard_sets for shard in shards)

    wrap_method(monkeypatch, reducer.Reducer, "_create_input", create_input)
    for module in (partial, reducer):
        monkeypatch.setattr(module, "merge_shards", merge_shards)


def test_model_check_finds_no_violation():
    result = check_host()
    assert result.counterexample is None, "\n".join(result.counterexample)
    assert result.state_count > 1000


@pytest.mark.parametrize(
    ("plant_bug", "violation"),
    [
        (overwrite_mapped_segments, "maps the weights of"),
        (identify_claims_by_generation, "maps the weights of"),
        (add_retried_shards_twice, "[2, 1] times"),
    ],
)
def test_model_check_finds_the_bug(monkeypatch, plant_bug, violation):
    plant_bug(monkeypatch)
    assert violation in check_host().counterexample[-1]


@pytest.mark.parametrize("is_planted", [False, True])
def test_simulator_finds_an_overwritten_segment(monkeypatch, is_planted):
    """tests/pool/test_running_totals.py plants the other bug in the simulator."""

    def open_generation(original, publisher, generation):
        publisher.close_generation(generation - 1)
        return original(publisher, generation)

    simulated = create_warm_pool(2, workers=3, profile={"workers_per_machine": 0})
    if is_planted:
        wrap_method(monkeypatch, WeightPublisher, "open_generation", open_generation)
    older = simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    simulated.start_step(keeps_previous=True)
    with pytest.raises(ViolationError) if is_planted else nullcontext():
        simulated.finish_step(4 * SHARD_S, older)
