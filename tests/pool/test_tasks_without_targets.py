"""A loss mask can leave a task without targets. Its zeros say nothing about its machine."""

import contextlib

import numpy as np
from msgspec.structs import replace

from burstmesh.data.shard_rows import NO_TARGET, encode_masked_row, has_targets
from burstmesh.pool.audits import auditor
from tests.pool.test_evidence import HEALTHY_HOSTS
from tests.pool.test_faulty_peer_machine import start_tied_pool
from tests.support.faulty_hosts import PilotPool, flip_low_bit

LOSS_CHUNK_SIZE = 64


@contextlib.contextmanager
def mask_all_targets(simulated):
    model = simulated.scaled_model
    compute_sum = model.compute_sum
    model.compute_sum = lambda *arguments: 0 * compute_sum(*arguments)
    yield
    del model.compute_sum


def double_values(values):
    values *= 2


def test_a_suspect_host_is_not_confirmed():
    simulated = PilotPool(1, [1])
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = double_values
    simulated.pool.manager.add_suspects(list(simulated.pool.manager.ready), "is suspect")
    with mask_all_targets(simulated):
        simulated.run_step()
    assert simulated.counters["verification"]
    assert list(simulated.pool.get_status().suspect_hosts) == [faulty.name]


def test_the_peers_machine_is_not_confirmed(tmp_path):
    simulated, peer_machine = start_tied_pool(tmp_path)
    with mask_all_targets(simulated):
        simulated.add_machine(1, HEALTHY_HOSTS[0])
        simulated.finish_step()
    assert peer_machine.name in simulated.pool.get_status().suspect_hosts
    simulated.run_step()
    assert peer_machine.name not in simulated.pool.get_status().suspect_hosts


def test_a_sample_does_not_end_its_hosts_turn():
    simulated = PilotPool(1, [1], audit_fraction=0.125)
    simulated.run_step()
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = double_values
    with mask_all_targets(simulated):
        for _ in range(9):
            simulated.run_step()
    assert simulated.counters["verification"]
    for _ in range(4):
        simulated.run_unchecked_step()
        if simulated.counters["audit_mismatch"]:
            break
    assert simulated.counters["audit_mismatch"]


def test_a_row_has_no_targets_only_if_its_mask_covers_all_but_the_first_token():
    def encode_rows(*masks):
        rows = (np.where(mask, np.int32(1), np.int32(1) | NO_TARGET) for mask in masks)
        return np.array([encode_masked_row(row, 1.0) for row in rows])

    assert has_targets(np.ones((1, 3), np.int32), 2)
    assert not has_targets(encode_rows([1, 0, 0], [0, 0, 0]), 2)
    assert has_targets(encode_rows([0, 0, 0], [0, 0, 1]), 2)


def test_no_sample_is_spent_on_a_task_whose_tokens_have_no_targets(monkeypatch):
    simulated = PilotPool(1, [1], audit_fraction=0.5, has_earlier_norms=True)
    simulated.run_step()
    monkeypatch.setattr(auditor, "has_targets", lambda *_: False)
    with mask_all_targets(simulated):
        for _ in range(6):
            simulated.run_step()
    assert not simulated.counters["verification"]
    for _ in range(4):
        simulated.run_step()
    assert simulated.counters["verification"]


def test_the_only_task_with_targets_is_audited_in_the_first_step(monkeypatch):
    """The tokens of the simulator have no mask, so the last shard stands for such a task."""
    simulated = PilotPool(3, [1, 1, 1])
    monkeypatch.setattr(auditor, "has_targets", lambda rows, _: rows[-1, 1] == 2)
    simulated.run_step()
    assert simulated.counters["verification"] or simulated.counters["audit"]


def test_nonzero_gradient_of_a_task_without_targets_is_sampled(monkeypatch):
    def corrupt_gradient(values):
        if values.size > LOSS_CHUNK_SIZE:
            flip_low_bit(values)

    simulated = PilotPool(1, [1], audit_fraction=0.5, has_earlier_norms=True)
    simulated.run_step()
    monkeypatch.setattr(auditor, "has_targets", lambda *_: False)
    simulated.corruptions[simulated.machines[0]] = corrupt_gradient
    with mask_all_targets(simulated):
        for _ in range(6):
            simulated.run_unchecked_step()
            if simulated.counters["audit_mismatch"]:
                break
    assert simulated.counters["audit_mismatch"]


def test_the_auxiliary_gradient_of_a_custom_model_is_audited_only_in_its_hosts_turn(monkeypatch):
    simulated = PilotPool(1, [1], audit_fraction=0.25, has_earlier_norms=True)
    model, context = simulated.scaled_model, simulated.pool.context
    simulated.run_step()
    context.model = replace(context.model, family="custom")
    context.run = replace(context.run, model=context.model)
    monkeypatch.setattr(auditor, "has_targets", lambda *_: False)
    compute_sum = model.compute_sum
    model.compute_sum = lambda run, step, chunk, *arguments: (
        compute_sum(run, step, chunk, *arguments) * bool(chunk.index)
    )
    for count in [1, 1, 1, 1, 1, 2]:  # The first step with another model has no reference.
        simulated.run_step()
        assert simulated.counters["verification"] == count
