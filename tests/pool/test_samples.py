"""Background samples keep their bound, and a fault of the verifier excludes no healthy host."""

import math

import pytest
from msgspec.structs import replace

from burstmesh.config.run import Amendment, ModelChange
from burstmesh.pool.audits.rotation import SampleRotation
from burstmesh.testbed.simulator.workers import SimulatedLauncher
from burstmesh.training.fixed_point import GradientRangeError
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.norm_history import disable_overdue_audits
from tests.support.pool_simulation import SHARD_S, SimulatedPool


def create_sampling_pool(verifier_slowdown, get_bits=lambda _: 12):
    """Return two hosts between steps, while the verifier is in a sample's forward pass."""
    simulated = PilotPool(2, [1, 1], get_bits=get_bits, audit_fraction=0.5, has_earlier_norms=True)
    simulated.add_local_workers(0).cost_factor = verifier_slowdown
    while not simulated.verifiers:
        assert simulated.step_id.step < 3
        simulated.run_step()
    assert not simulated.counters["verification"]
    return simulated


def test_a_changed_weight_in_a_sample_is_a_fault_of_the_peer():
    simulated = create_sampling_pool(10)
    simulated.verifiers[0].session.worker.store.buffers[0].obj[0] ^= 1
    simulated.wait_until(lambda: simulated.failures)
    assert "weight chunk 0" in simulated.failures.pop()
    for _ in range(14):
        simulated.run_step()
    assert simulated.counters["verification"]
    assert not simulated.counters["faulty_worker"] and not simulated.failures


def test_a_range_error_in_a_sample_holds_the_pool_until_a_second_repetition():
    simulated = create_sampling_pool(10)
    simulated.verifiers[0].compute.next_error = GradientRangeError(0)
    simulated.wait_until(lambda: simulated.counters["range_error"])
    assert simulated.is_held
    simulated.wait_until(lambda: not simulated.is_held)
    assert "the peer's verifier" in simulated.failures.pop()
    simulated.run_step()
    assert not simulated.counters["faulty_worker"]


def test_the_audit_of_an_outlier_does_not_wait_for_a_sample():
    spike_steps = set()
    simulated = create_sampling_pool(10, lambda step: 20 if step in spike_steps else 12)
    spike_steps.add(simulated.step_id.step + 1)
    simulated.run_step()
    assert simulated.counters["hold"] and not simulated.counters["verification"]


@pytest.mark.parametrize("faulty_index", [0, 1])
@pytest.mark.parametrize("fault_step", [3, 6, 9])
@pytest.mark.parametrize("has_overdue_audits", [False, True])
def test_a_later_fault_changes_at_most_one_turn_of_a_slow_verifier(
    has_overdue_audits, fault_step, faulty_index, monkeypatch
):
    if not has_overdue_audits:
        disable_overdue_audits(monkeypatch)
    task_steps = 4
    simulated = create_sampling_pool(task_steps - 0.5)
    while simulated.step_id.step < fault_step - 1:
        simulated.run_step()
    faulty = simulated.machines[faulty_index]
    simulated.corruptions[faulty] = flip_low_bit
    for _ in range(task_steps * (len(simulated.machines) + 1)):
        simulated.run_unchecked_step()
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_every_host_is_sampled_at_the_rate_of_the_audit_fraction(monkeypatch):
    def record_hosts(original, rotation, audit):
        sampled_hosts.update(worker.host for worker in audit.workers)
        original(rotation, audit)

    sampled_hosts = set()
    wrap_method(monkeypatch, SampleRotation, "add_confirmation", record_hosts)
    host_count, samples_per_step = 6, 2
    simulated = PilotPool(
        host_count,
        [1] * host_count,
        audit_fraction=samples_per_step / host_count,
        has_earlier_norms=True,
    )
    for _ in range(host_count // samples_per_step + 2):
        simulated.run_step()
    assert simulated.counters["verification"] + simulated.counters["audit"] >= host_count
    assert len(sampled_hosts) == host_count


@pytest.mark.parametrize("verifier_slowdown", [1, 20])
@pytest.mark.parametrize("faulty_index", range(6))
def test_a_faulty_host_changes_at_most_one_turn_of_steps(faulty_index, verifier_slowdown):
    host_count, turn_steps = 6, 3
    simulated = PilotPool(host_count, [1] * host_count, audit_fraction=1 / turn_steps)
    for _ in range(turn_steps + 1):
        simulated.run_step()
    simulated.add_local_workers(0).cost_factor = verifier_slowdown
    faulty = simulated.machines[faulty_index]
    simulated.corruptions[faulty] = flip_low_bit
    for _ in range(turn_steps):
        simulated.run_unchecked_step()
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_samples_find_a_fault_of_the_peers_machine_and_exclude_no_healthy_host():
    shard_count, audit_fraction = 3, 0.5
    simulated = PilotPool(shard_count, [1, 1], get_bits=lambda _: 12, audit_fraction=audit_fraction)
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    simulated.corruptions[peer_machine] = flip_low_bit
    for _ in range(8 * math.ceil(3 / (audit_fraction * shard_count))):
        if not simulated.failures:
            simulated.run_unchecked_step()
    assert set(simulated.get_excluded_hosts()) <= {peer_machine.name}
    assert simulated.failures or simulated.get_excluded_hosts()


def test_a_pending_sample_is_not_repeated_with_an_amended_model(monkeypatch):
    def create_peer_compute(original, launcher, run):
        compute = original(launcher, run)
        return compute._replace(prepare_model=lambda *_: (simulated.scaled_model.plan, None))

    wrap_method(monkeypatch, SimulatedLauncher, "create_peer_compute", create_peer_compute)
    simulated = SimulatedPool(2, workers=2, audit_fraction=0.9, has_earlier_norms=True)
    simulated.set_verifier_launch_delay(3 * SHARD_S)
    amendment = Amendment(from_step=2, model=ModelChange(rope_theta=5e5))
    simulated.pool.set_run(replace(simulated.scaled_model.run, amendments=(amendment,)))
    simulated.run_step()
    assert simulated.pool.get_status().counters["verifier_launch"]
    simulated.pool.cancel(simulated.start_step().step_id, simulated.shards)
    simulated.advance_time(50 * SHARD_S)
    assert simulated.counters["model_change"] and not simulated.counters["verification"]


@pytest.mark.parametrize("faulty_index", range(3))
def test_the_workers_of_a_host_take_turns(faulty_index):
    simulated = PilotPool(3, [3], audit_fraction=1 / 6, has_earlier_norms=True)
    simulated.run_step()
    faulty = simulated.list_workers(simulated.machines[0])[faulty_index]
    faulty.compute.corrupt_values = flip_low_bit
    for _ in range(3 * 3):
        if not simulated.counters["audit_mismatch"]:
            simulated.run_unchecked_step()
    assert simulated.counters["audit_mismatch"]


def test_only_a_remote_host_ends_the_turn_of_the_peers_machine(monkeypatch):
    def record_repeaters(original, rotation, audit):
        if all(map(simulated.pool.manager.is_on_peer_machine, audit.workers)):
            repeaters.extend(result.worker for result in audit.list_complete())
        original(rotation, audit)

    repeaters = []
    wrap_method(monkeypatch, SampleRotation, "add_confirmation", record_repeaters)
    simulated = PilotPool(2, [1], audit_fraction=0.25, has_earlier_norms=True)
    simulated.add_local_workers(1)
    for _ in range(10):
        simulated.run_step()
    assert [worker and worker.host for worker in repeaters] == [simulated.machines[0].host] * 2


@pytest.mark.parametrize(("shard_count", "worker_count"), [(6, 2), (4, 3)])
def test_a_worker_whose_attempts_begin_last_has_its_turn(monkeypatch, shard_count, worker_count):
    """With a gradient delay, the slower worker still computes the older step when one opens."""

    def record_workers(original, rotation, audit):
        is_local = simulated.pool.manager.is_on_peer_machine
        sampled_workers.extend(filter(is_local, audit.workers))
        original(rotation, audit)

    sampled_workers = []
    wrap_method(monkeypatch, SampleRotation, "add_confirmation", record_workers)
    settings = {"audit_fraction": 1 / shard_count, "profile": {"version_counts": (2,)}}
    simulated = PilotPool(shard_count, [1], has_earlier_norms=True, **settings)
    simulated.list_workers(simulated.add_local_workers(worker_count))[-1].process.slowdown = 1.3
    simulated.run_overlapped_steps(3 * worker_count + 1)
    assert len(set(sampled_workers[:worker_count])) == worker_count
