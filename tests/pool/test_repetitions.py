"""Repetitions that the mesh requests from a pool, and those that a pool requests from the mesh."""

import pytest

from burstmesh.testbed.simulator.engine import read_shards
from burstmesh.training.codec import CHECKSUM_MODULUS
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.norm_summary import RepeatedTerm
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S, SimulatedPool


def repeat_shards(simulated, shards, step_id=None):
    simulated.repetitions.clear()
    step_id = step_id or simulated.step_id
    simulated.pool.repeat_shards(step_id, shards, read_shards(step_id.step, shards))
    simulated.wait_until(lambda: simulated.repetitions)
    return simulated.repetitions[shards]


@pytest.mark.parametrize("max_shards", [1, 3])
def test_a_repetition_has_the_checksums_of_the_sums_however_it_is_divided(max_shards):
    simulated = PilotPool(3, [1, 1], plan={"max_shards": max_shards})
    simulated.run_step()
    checksums = {total.gradient_index: total.checksum for total in simulated.sums}
    result = repeat_shards(simulated, simulated.shards)
    assert dict(enumerate(term.checksum for term in result)) == checksums


def test_a_summary_names_the_largest_term_and_another_host_repeats_it():
    simulated = PilotPool(3, [1] * 3, get_bits=lambda _: 12)
    simulated.corruptions[faulty := simulated.machines[1]] = scale_values(100)
    assert simulated.run_unchecked_step()
    total = simulated.sums[-1]
    largest, *others = total.summary.largest_terms
    assert sum(term.checksum for term in (largest, *others)) % CHECKSUM_MODULUS == total.checksum
    assert total.summary.weight == 3 and largest.norm > 16 * total.summary.geometric_mean
    shards = ShardSet.from_range(largest.shard_start, largest.shard_stop)
    repeated = repeat_shards(simulated, shards)[total.gradient_index]
    assert repeated.checksum != largest.checksum and 50 * repeated.norm < largest.norm
    simulated.start_step()
    simulated.pool.quarantine_producers(1, shards, total.gradient_index, False, "has a gross error")
    assert simulated.get_quarantined_hosts() == [faulty.name]


@pytest.mark.parametrize("fault", ["killed", "paused", "slowed"])
def test_a_repetition_moves_from_a_failed_worker(fault):
    simulated = PilotPool(1, [1] * 3)
    simulated.run_step()
    simulated.world.call_later(
        SHARD_S / 2, lambda: simulated.apply_fault(simulated.get_computing_workers()[0], fault)
    )
    started_at = simulated.world.time
    assert repeat_shards(simulated, simulated.shards)[-1].checksum == simulated.sums[-1].checksum
    assert simulated.world.time - started_at < 3 * SHARD_S and simulated.counters["audit"] == 2


@pytest.mark.parametrize("is_required", [True, False])
@pytest.mark.parametrize(
    ("cache_count", "version_count"), [(0, 1), (0, 2), (1, 2), (3, 1), (None, 1)]
)
def test_a_pool_without_recent_assignments_fetches_the_weights_for_a_repetition(
    cache_count, version_count, is_required
):
    """With a `cache_count` of None, each worker has its own host."""
    hosts = {"workers_per_machine": 3, "has_host_aggregators": True, "cache_count": cache_count}
    profile = {} if cache_count is None else hosts | {"version_counts": (version_count,)}
    cap_bytes = 768 << 20 if cache_count == 3 else 2 * 10**9
    simulated = SimulatedPool(1, workers=6, cap_bytes=cap_bytes, profile=profile)
    process_count, pool = len(simulated.launcher.workers), simulated.pool
    simulated.wait_until(lambda: len(pool.manager.ready) == process_count)
    simulated.run_step()
    for step_id in (StepId(2, b"unassigned"), simulated.step_id):
        pool.close_step(pool.step.step_id)
        for chunk_index, buffer in simulated.steps[-1].weights.items():
            pool.publish_weights(step_id, chunk_index, buffer)
        simulated.advance_time(SHARD_S)
    assert pool.step.generation > pool.reconciler.preload_generation
    assert not any(worker.report.held_weights for worker in pool.manager.ready)
    shards = simulated.shards
    pool.repeat_shards(simulated.step_id, shards, read_shards(1, shards), is_required)
    simulated.wait_until(lambda: simulated.repetitions, 2 * SHARD_S)
    checksums = {total.gradient_index: total.checksum for total in simulated.sums}
    assert dict(enumerate(term.checksum for term in simulated.repetitions[shards])) == checksums


def test_a_repetition_that_is_not_finite_has_no_terms():
    simulated = PilotPool(1, [1])
    simulated.run_step()
    simulated.list_workers(simulated.machines[0])[0].compute.next_error = GradientRangeError(0)
    assert repeat_shards(simulated, simulated.shards) == ()


def create_lab_with_one_host(audit_fraction, answers):
    """Each of `answers` says how the next other lab replies: "right", "wrong" or "never"."""
    reference = PilotPool(1, [1])
    reference.run_step()
    terms = tuple(RepeatedTerm(total.checksum, 1.0) for total in reference.sums)
    results = {"right": terms, "wrong": (*terms[:-1], RepeatedTerm(1, 1.0))}
    simulated = PilotPool(1, [2], audit_fraction=audit_fraction)

    def request_repetition(step_id, shards, is_required, has_mismatch):
        if result := results.get(answers.pop(0)):
            simulated.process.call_later(
                SHARD_S, lambda: simulated.pool.handle_remote_repetition(step_id, shards, result)
            )
        return True

    simulated.request_repetition = request_repetition
    return simulated


@pytest.mark.parametrize("answers", [["right"], ["wrong", "right"], ["never"]], ids=str)
def test_another_lab_audits_a_pools_only_host(answers):
    simulated = create_lab_with_one_host(1, remaining := list(answers))
    simulated.run_step()
    assert not (remaining or simulated.pool.get_status().suspect_hosts)
    assert simulated.counters["audit"] == (answers == ["never"])


@pytest.mark.parametrize("second_answer", ["right", "never"])
def test_a_pools_only_host_is_quarantined_if_no_lab_refutes_its_mismatch(second_answer):
    simulated = create_lab_with_one_host(1, ["right", second_answer])
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(simulated.get_quarantined_hosts)
    assert not simulated.sums


def test_no_step_waits_for_another_labs_sample():
    simulated = create_lab_with_one_host(0.99, answers := ["never"])
    simulated.pool._services.rotation.add_shards(1, 1)
    assert simulated.run_step() < 1.5 * SHARD_S
    assert not (answers or simulated.counters["audit"])
