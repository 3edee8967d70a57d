"""Each test plants one bug in a host's weights or totals, and a checker must find it."""

from contextlib import nullcontext

import pytest

from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.testbed.simulator.host_check import check_host
from burstmesh.testbed.simulator.machine import SimulatedFile
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.host_total import HostTotal
from burstmesh.transfer.weight_segments import WeightSegments
from tests.pool.test_running_totals import create_pool, wait_for_partly_added_task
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
    def add_sums(original, total, addends):
        with monkeypatch.context() as patch:
            patch.setattr(ShardSet, "__and__", lambda *_: ShardSet())
            return original(total, addends)

    wrap_method(monkeypatch, HostTotal, "add_sums", add_sums)


def publish_without_comparing(monkeypatch):
    def replace_entry(original, total, gradient_index, _, start, length):
        return original(total, gradient_index, total._load_entry(gradient_index), start, length)

    wrap_method(monkeypatch, HostTotal, "_replace_entry", replace_entry)


def write_without_a_lock(monkeypatch):
    monkeypatch.setattr(SimulatedFile, "try_lock_range", lambda *_: True)
    monkeypatch.setattr(SimulatedFile, "unlock_range", lambda *_: None)


def test_model_check_finds_no_violation():
    result = check_host()
    assert result.counterexample is None, "\n".join(result.counterexample)
    assert result.state_count > 1000


@pytest.mark.parametrize(
    ("plant_bug", "violation"),
    [
        (overwrite_mapped_segments, "maps the weights of"),
        (identify_claims_by_generation, "maps the weights of"),
        (add_retried_shards_twice, "has [0, 1, 1, 2]"),
        (publish_without_comparing, "total 0 has"),
        (write_without_a_lock, "total 0 has"),
    ],
)
def test_model_check_finds_the_bug(monkeypatch, plant_bug, violation):
    plant_bug(monkeypatch)
    assert violation in check_host().counterexample[-1]


@pytest.mark.parametrize("is_planted", [False, True])
def test_simulator_finds_a_retried_shard_that_is_added_twice(monkeypatch, is_planted):
    simulated = create_pool(3)
    if is_planted:
        add_retried_shards_twice(monkeypatch)
    simulated.start_step()
    task = wait_for_partly_added_task(simulated, is_open=True)
    worker = simulated.get_worker(task.role.worker)
    (source,) = worker.session.worker.outbox.sources.values()
    simulated.wait_until(lambda: source.released & task.needed)  # The peer does not know of it.
    worker.stop("killed")
    expected = pytest.raises(ViolationError, match=r"gradient chunk \d+ is wrong")
    with expected if is_planted else nullcontext():
        simulated.finish_step()


@pytest.mark.parametrize("is_planted", [False, True])
def test_simulator_finds_an_overwritten_segment(monkeypatch, is_planted):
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
