"""A pool's only host cannot raise its limit for outliers gradually."""

import pytest
from msgspec.structs import replace

from burstmesh.config.run import BatchConfig
from tests.pool.test_outlier_references import report_remote_medians
from tests.support.faulty_hosts import PilotPool, scale_values


def create_pool(get_bits=lambda _: 12, batch_sequences=8, task_count=1):
    """The pool has one host, and one shard for each task. It takes no samples."""
    simulated = PilotPool(task_count, [task_count], get_bits=get_bits, audit_fraction=0)
    model = simulated.scaled_model
    model.run = replace(model.run, batch=BatchConfig(sequences=batch_sequences))
    simulated.pool.set_run(model.run)
    simulated._check_sums = lambda _: None  # It expects the sums of the whole batch.
    simulated.set_verifier_launch_delay(0)
    simulated.run_step()
    simulated.counters["verification"] = 0  # The first step has no reference.
    return simulated


def report_scaled_medians(simulated, report, factor):
    """Another lab has delivered the latest step, with `factor` times the norms of `report`."""
    report_remote_medians(
        simulated,
        simulated.step_id.step,
        scale_hash=report.scale_hash,
        loss_norm=factor * report.loss_norm,
        gradient_norm=factor * report.gradient_norm,
    )


def is_error_detected(simulated, factor, is_in_loss=False):
    """Run a step in which the host multiplies its loss, or else its gradient, by `factor`."""
    loss_size, corrupt_values = simulated.pool.context.chunks[0].size, scale_values(factor)
    simulated.corruptions[simulated.machines[0]] = lambda values: (
        (len(values) <= loss_size) == is_in_loss and corrupt_values(values)
    )
    simulated.start_step()
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"])
    return not simulated.is_step_finished


@pytest.mark.parametrize("is_in_loss", [False, True])
@pytest.mark.parametrize("has_other_lab", [False, True])
def test_an_error_that_grows_with_each_step_is_an_outlier(has_other_lab, is_in_loss):
    simulated = create_pool()
    report, outcomes = simulated.pool.norms.reports[-1], []
    for factor in (3, 9, 27):
        report_scaled_medians(simulated, report, int(has_other_lab))
        outcomes.append(is_error_detected(simulated, factor, is_in_loss))
    assert outcomes == [False, False, True]


def test_constant_wrong_norms_are_outliers_once_those_of_other_labs_have_fallen():
    simulated = create_pool(lambda step: 20 - 2 * step)
    report, outcomes = simulated.pool.norms.reports[-1], []
    for factor in (4, 64):
        report_scaled_medians(simulated, report, 1 / factor)
        outcomes.append(is_error_detected(simulated, min(factor, 16)))
    assert outcomes == [False, True]


@pytest.mark.parametrize(("has_other_lab", "audit_count"), [(False, 1), (True, 0)])
def test_a_real_gradual_rise_needs_one_audit_unless_other_labs_report_it(
    has_other_lab, audit_count
):
    simulated = create_pool(lambda step: 12 + min(step, 7))
    for _ in range(10):
        report_scaled_medians(simulated, simulated.pool.norms.reports[-1], int(has_other_lab))
        simulated.run_step()
    assert simulated.counters["verification"] == audit_count


@pytest.mark.parametrize(("batch_sequences", "audit_count"), [(8, 8), (1, 0)])
def test_tiny_medians_of_another_lab_cost_an_audit_a_step_unless_the_pool_has_most_shards(
    batch_sequences, audit_count
):
    simulated = create_pool(batch_sequences=batch_sequences)
    report = simulated.pool.norms.reports[-1]
    for _ in range(8):
        report_scaled_medians(simulated, report, 1e-6)
        simulated.run_step()
    assert simulated.counters["verification"] == audit_count


def test_a_spike_in_all_labs_needs_one_audit_and_hides_no_later_growing_error():
    simulated = create_pool(lambda step: 12 if step == 1 else 22)
    for _ in range(2):
        report = simulated.pool.norms.reports[-1]
        report_scaled_medians(simulated, report, 1)
        simulated.run_step()
    assert simulated.counters["verification"] == 1
    report, outcomes = simulated.pool.norms.reports[-1], []
    for factor in (3, 9, 27):
        report_scaled_medians(simulated, report, 1)
        outcomes.append(is_error_detected(simulated, factor))
    assert outcomes == [False, False, True]


def test_an_error_that_begins_right_after_a_real_spike_is_an_outlier():
    simulated = create_pool(lambda step: 22 if step == 2 else 12)
    report = simulated.pool.norms.reports[-1]
    report_scaled_medians(simulated, report, 1)
    simulated.run_step()
    assert simulated.counters["verification"] == 1
    report_scaled_medians(simulated, report, 1)
    assert is_error_detected(simulated, 256)


def test_one_audit_confirms_a_real_spike_in_all_tasks_of_a_step():
    simulated = create_pool(lambda step: 22 if step == 2 else 12, task_count=4)
    report_scaled_medians(simulated, simulated.pool.norms.reports[-1], 1)
    simulated.run_step()
    assert simulated.counters["verification"] == 1
