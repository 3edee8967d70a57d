"""Samples and complete audits, in simulated time. `finish_step` checks every sum."""

import random

import numpy as np
import pytest

from burstmesh.data.shard_rows import NO_TARGET, encode_masked_row, has_targets
from burstmesh.pool.audits import auditor
from burstmesh.pool.audits.auditor import Auditor
from burstmesh.pool.workers import RESTART_TIMEOUT_S
from burstmesh.testbed.simulator import engine
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import Host
from tests.pool.test_overlap import PROFILES, start_two_steps
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S, SimulatedPool


def record_matches(monkeypatch):
    """Return a list that receives the producers and the repeating workers of each match."""
    matches, handle_match = [], Auditor._handle_match

    def record_match(self, audit):
        workers = [worker for repetition in audit.repetitions for worker in repetition.workers]
        matches.append((list(audit.producers), workers))
        handle_match(self, audit)

    monkeypatch.setattr(Auditor, "_handle_match", record_match)
    return matches


def list_duplicating_workers(simulated):
    running = simulated.pool.step.scheduler.running
    return [simulated.get_worker(w) for w, attempt in running.items() if attempt.task.is_audit]


@pytest.mark.parametrize("audit_fraction", [0, 0.5, 1])
def test_totals_leave_while_the_attempts_compute_unless_all_are_audited(audit_fraction):
    simulated = PilotPool(3, [1] * 6, get_bits=lambda _: 12, audit_fraction=audit_fraction)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.totals) > 12, 0.9 * SHARD_S)
    assert len(simulated.get_computing_workers()) >= 3
    assert bool(simulated.sums) == (audit_fraction < 1)
    simulated.finish_step()


@pytest.mark.parametrize("fault", ["killed", "paused", "slowed", "hung"])
@pytest.mark.parametrize("seed", range(2))
def test_no_step_waits_for_a_sample(seed, fault):
    generator = random.Random(seed)
    shard_count, host_count = generator.randint(2, 4), 9
    expected_s = PilotPool(shard_count, [1] * host_count, seed=seed).run_step()
    simulated = PilotPool(shard_count, [1] * host_count, seed=seed, audit_fraction=1 / shard_count)
    for _ in range(3):
        simulated.start_step()
        simulated.wait_until(lambda: list_duplicating_workers(simulated), SHARD_S)
        simulated.advance_time(generator.uniform(0, SHARD_S / 4))
        for worker in list_duplicating_workers(simulated):
            if fault == "hung":
                worker.compute.is_hung = True
            else:
                simulated.apply_fault(worker, fault)
        assert simulated.finish_step() < expected_s + SHARD_S / 2


@pytest.mark.parametrize("max_threads", [1, 4])
def test_a_sample_lengthens_no_step_of_a_pool_with_a_spare_core(max_threads):
    durations_s = {}
    for audit_fraction in (0, 1 / 14):
        plan = {"max_threads": max_threads}
        simulated = PilotPool(14, [4] * 4, audit_fraction=audit_fraction, plan=plan)
        durations_s[audit_fraction] = max(simulated.run_step() for _ in range(5))
    assert simulated.counters["audit"] >= 4
    assert durations_s[1 / 14] < durations_s[0] + SHARD_S / 10


NO_IDLE_TIME = pytest.mark.xfail(strict=True, reason="a duplicate ends with its step")


@pytest.mark.parametrize(
    ("shard_count", "has_spares", "idle_s"),
    [
        (4, False, 2 * SHARD_S),
        (4, True, 2 * SHARD_S),
        (8, False, 2 * SHARD_S),
        pytest.param(4, False, 1, marks=NO_IDLE_TIME),
    ],
)
def test_a_sample_adds_no_round_if_the_shards_fill_the_cores(shard_count, has_spares, idle_s):
    simulated = PilotPool(
        shard_count, [2, 2], audit_fraction=1 / shard_count, plan={"max_shards": 1}
    )
    for machine in simulated.machines if has_spares else ():
        simulated.start_worker(machine)
    durations_s = []
    for _ in range(5):
        durations_s.append(simulated.run_step())
        simulated.advance_time(idle_s)
    assert simulated.counters["audit_match"] == 5
    assert max(durations_s[2:]) < 1.05 * SHARD_S * (shard_count + 1) / 4


@pytest.mark.parametrize("has_spares", [False, True])
def test_a_sample_adds_no_round_to_a_full_pool_with_threads_that_never_idles(has_spares):
    plan = {"max_shards": 1, "max_threads": 8}
    simulated = PilotPool(16, [8, 8], audit_fraction=1 / 16, plan=plan)
    for machine in simulated.machines if has_spares else ():
        simulated.start_worker(machine)
    durations_s = []
    for _ in range(5):
        durations_s.append(simulated.run_step())
        simulated.advance_time(1)
    assert simulated.counters["audit_match"] == 5
    assert max(durations_s[2:]) < (1.2 if has_spares else 1.3) * SHARD_S


def test_samples_continue_when_the_idle_time_of_a_pool_ends():
    simulated = PilotPool(4, [2, 2], audit_fraction=1 / 4)
    for idle_s in [3 * SHARD_S] * 3 + [1] * 4:
        simulated.run_step()
        simulated.advance_time(idle_s)
    assert simulated.counters["audit_match"] >= 6


@pytest.mark.parametrize("idle_s", [1.5 * SHARD_S, pytest.param(1, marks=NO_IDLE_TIME)])
def test_the_only_worker_of_a_lab_finishes_another_labs_sample(idle_s):
    simulated, shards = PilotPool(1, [1]), ShardSet.from_range(0, 1)
    for step in range(1, 4):
        simulated.start_step()
        simulated.advance_time(1)
        tokens = engine.read_shards(step, shards)
        simulated.pool.repeat_shards(simulated.step_id, shards, tokens, is_required=False)
        simulated.finish_step()
        simulated.advance_time(idle_s)
    assert simulated.repetitions


@pytest.mark.parametrize("shard_count", [4, 8, 24], ids=["spares", "one round", "three rounds"])
def test_every_host_is_sampled_at_the_rate_of_the_audit_fraction(shard_count, monkeypatch):
    matches, step_count = record_matches(monkeypatch), 12
    simulated = PilotPool(
        shard_count, [2] * 4, audit_fraction=0.5 / shard_count, plan={"max_shards": 1}
    )
    for _ in range(step_count):
        assert not simulated.run_unchecked_step()
    assert 5 <= len(matches) <= 6 and simulated.counters["audit"] <= step_count
    names = [{w.host.name for w in producers + workers} for producers, workers in matches]
    assert all(len(pair) == 2 for pair in names)
    assert set.union(*names[:4]) == {machine.name for machine in simulated.machines}


def test_the_workers_of_a_host_are_sampled_in_rotation(monkeypatch):
    matches = record_matches(monkeypatch)
    simulated = PilotPool(6, [4, 4], audit_fraction=1 / 6, plan={"max_shards": 1})
    producers = set()
    for _ in range(8):
        simulated.run_unchecked_step()
        producers |= {attempt.worker for attempt in simulated.pool.step.scheduler.attempts.values()}
    assert len(producers) >= 7
    assert {worker for match in matches for side in match for worker in side} == producers


def test_restarts_of_the_peer_prevent_no_sample():
    audit_counts = []
    for step in range(1, 5):
        simulated = PilotPool(2, [2, 2], audit_fraction=1 / 8)
        simulated.start_step(step)
        simulated.finish_step()
        audit_counts.append(simulated.counters["audit"])
    assert audit_counts == [0, 0, 0, 1]


def test_no_sample_is_spent_on_a_task_without_targets(monkeypatch):
    monkeypatch.setattr(auditor, "has_targets", lambda rows, _: rows[0, 1] == 2)
    simulated = PilotPool(3, [2, 2, 2], audit_fraction=1 / 3, plan={"max_shards": 1})
    for _ in range(3):
        simulated.start_step()
        simulated.wait_until(lambda: simulated.pool.step.auditor.audits)
        assert [audit.indices for audit in simulated.pool.step.auditor.audits] == [range(2, 3)]
        simulated.finish_step()
        simulated.advance_time(1)


@pytest.mark.parametrize("target_count", [0, 1])
def test_a_row_has_no_targets_only_if_its_mask_covers_all_but_the_first_token(target_count):
    words = np.zeros(5, np.int32)
    words[1 + target_count :] |= NO_TARGET
    assert has_targets(encode_masked_row(words, 1.0)[None], 4) == bool(target_count)


@pytest.mark.parametrize("audit_fraction", [0.4, 1])
@pytest.mark.parametrize("seed", range(4))
def test_no_host_confirms_itself_while_another_can(seed, audit_fraction, monkeypatch):
    """Workers die and restart, so tasks move between hosts, and a host can be without workers."""
    matches, generator = record_matches(monkeypatch), random.Random(seed)
    worker_counts = [generator.randint(1, 3) for _ in range(2 + seed % 2)]
    simulated = PilotPool(4, worker_counts, seed=seed, audit_fraction=audit_fraction)
    for _ in range(3):
        simulated.start_step()
        simulated.advance_time(generator.uniform(0.2, 1.5) * SHARD_S)
        index = generator.randrange(len(worker_counts))
        simulated.kill_workers(simulated.machines[index])
        simulated.advance_time(generator.uniform(0, RESTART_TIMEOUT_S / 2))
        for _ in range(worker_counts[index]):
            simulated.start_worker(simulated.machines[index])
        simulated.finish_step()
    assert matches and not simulated.counters["audit_mismatch"]
    for producers, workers in matches:
        assert all(any(w.host != producer.host for w in workers) for producer in producers)


@pytest.mark.parametrize("faulty_index", range(3))
@pytest.mark.parametrize("seed", range(3))
def test_with_complete_audits_no_wrong_term_is_delivered(seed, faulty_index):
    generator = random.Random(seed)
    simulated = PilotPool(generator.randint(1, 6), [2, 1, 2], seed=seed, audit_fraction=1)
    simulated.handle_pool_quarantine = lambda *_: None  # No retraction hides a wrong sum.
    faulty = simulated.machines[faulty_index]
    simulated.corruptions[faulty] = lambda v: generator.random() < 0.05 and flip_low_bit(v)
    for _ in range(3):
        simulated.start_step()
        simulated.advance_time(generator.uniform(0.3, 1) * SHARD_S)
        if workers := simulated.get_computing_workers():
            (worker := generator.choice(workers)).stop("killed")
            simulated.start_worker(worker.machine)
        simulated.wait_until(
            lambda: simulated.is_step_finished or not simulated.pool.manager.list_computing()
        )
        if not simulated.pool.manager.list_computing():
            simulated.add_machine(1)
        simulated.finish_step()
    assert set(simulated.get_excluded_hosts()) <= {faulty.name}


def test_a_newer_step_waits_for_the_host_that_cannot_compute_it_yet(monkeypatch):
    matches = record_matches(monkeypatch)
    simulated = SimulatedPool(1, workers=6, profile=PROFILES["mixed"], audit_fraction=1)
    older, newer = start_two_steps(simulated)
    simulated.finish_step(step=older)
    simulated.advance_time(10 * RESTART_TIMEOUT_S)
    assert not newer.sums
    simulated.pool.close_step(older.step_id)
    simulated.finish_step(step=newer)
    assert [producers[0].host != workers[0].host for producers, workers in matches] == [True] * 2


@pytest.mark.parametrize(
    "second_host",
    [Host("other", "boot-1"), Host("other", "boot-1", True), Host("first", "boot-2")],
    ids=["container", "named pilot", "reboot"],
)
def test_a_machine_does_not_confirm_itself_under_another_identity(second_host):
    simulated = PilotPool(1, [], audit_fraction=1)
    first = simulated.add_machine(1, Host("first", "boot-1"))
    simulated.corruptions[first] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    simulated.add_machine(1).cost_factor = 3
    simulated.kill_workers(simulated.machines[1])
    simulated.wait_until(lambda: "an audit" in simulated.pool.get_status().waiting_for)
    simulated.kill_workers(first)
    simulated.corruptions[simulated.add_machine(1, second_host)] = flip_low_bit
    simulated.advance_time(1.5 * SHARD_S)
    simulated.start_worker(simulated.machines[1])
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


@pytest.mark.parametrize("worker_count", [1, 2])
def test_a_mesh_of_one_machine_uses_another_worker_if_it_has_one(worker_count, monkeypatch):
    matches = record_matches(monkeypatch)
    PilotPool(1, [worker_count], audit_fraction=1).run_step()
    ((producers, workers),) = matches
    assert (producers == workers) == (worker_count == 1)


@pytest.mark.parametrize("fault", ["kill", "raise", "hang"])
def test_complete_audits_end_although_the_only_other_host_finishes_no_attempt(fault):
    simulated, faults = PilotPool(2, [2, 1], audit_fraction=1), []
    broken = simulated.machines[1]
    simulated.run_step()

    def break_attempts():
        simulated.world.call_later(0.5, break_attempts)
        if not simulated.list_workers(broken):
            simulated.launcher._launch_worker(f"broken-{len(faults)}", broken)
        for worker in set(simulated.get_computing_workers()) & {*simulated.list_workers(broken)}:
            faults.append(fault)
            worker.compute.is_hung = fault == "hang"
            worker.compute.next_error = RuntimeError("an injected error")
            if fault == "kill":
                worker.stop("killed")

    break_attempts()
    assert simulated.run_step() < RESTART_TIMEOUT_S + 60 * SHARD_S
    assert len(faults) > 1 and not simulated.counters["quarantine"]


def test_complete_audits_end_if_no_worker_lives_as_long_as_a_shard_takes():
    simulated = SimulatedPool(1, workers=3, audit_fraction=1)

    def kill_later(worker):
        worker.process.call_later(0.6 * SHARD_S, lambda: worker.stop("killed"))

    simulated.launcher.on_start = kill_later
    for worker in list(simulated.launcher.workers.values()):
        kill_later(worker)
    simulated.run_step(60 * SHARD_S)
    assert simulated.counters["audit"] > 2 and simulated.counters["audit_match"]


def test_a_range_error_that_another_host_does_not_repeat_quarantines_only_the_first():
    simulated = PilotPool(1, [1, 1])
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    (victim,) = simulated.get_computing_workers()
    victim.compute.next_error = GradientRangeError(0)
    simulated.finish_step()
    assert simulated.get_quarantined_hosts() == [victim.machine.name]


@pytest.mark.parametrize("audit_fraction", [0, 1])
def test_a_range_error_that_another_host_repeats_drops_the_assignment(audit_fraction):
    simulated = PilotPool(1, [2, 1], audit_fraction=audit_fraction)

    def fail_attempts(worker, *_):
        worker.compute.next_error = GradientRangeError(0)

    simulated.launcher.on_message = fail_attempts
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures)
    assert all(machine.name in simulated.failures[0] for machine in simulated.machines)
    assert not (simulated.tasks or simulated.counters["quarantine"])


def test_a_range_error_in_a_sample_quarantines_only_its_host():
    simulated = PilotPool(2, [1] * 3, audit_fraction=0.5)
    simulated.start_step()
    simulated.wait_until(lambda: list_duplicating_workers(simulated))
    (victim,) = list_duplicating_workers(simulated)
    victim.compute.next_error = GradientRangeError(0)
    simulated.finish_step()
    assert simulated.get_quarantined_hosts() == [victim.machine.name]


@pytest.mark.parametrize("fault_s", [0.01 * SHARD_S, 0.6 * SHARD_S])
def test_a_changed_weight_in_a_duplicate_is_no_mismatch(fault_s):
    simulated = PilotPool(1, [1, 1], get_bits=lambda _: 12, audit_fraction=1)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: list_duplicating_workers(simulated))
    simulated.advance_time(fault_s)
    (victim,) = list_duplicating_workers(simulated)
    victim.session.worker.store.buffers[5][0] ^= 1
    simulated.wait_until(lambda: simulated.counters["checksum_mismatch"])
    simulated.start_worker(victim.machine)
    simulated.finish_step()
    assert not simulated.counters["audit_mismatch"]


def test_a_task_that_is_split_after_its_first_sums_is_no_mismatch():
    simulated = PilotPool(4, [1], get_bits=lambda _: 12, plan={"max_shards": 4})
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 6)
    assert [len(task.indices) for task in simulated.tasks] == [4]
    simulated.list_workers(simulated.machines[0])[0].process.pause()
    for _ in range(3):
        simulated.add_machine(3)
    simulated.wait_until(lambda: len(simulated.tasks) > 1)
    simulated.pool.hosts.require_verification(list(simulated.pool.manager.ready)[1:])
    simulated.finish_step()
    assert simulated.counters["audit_match"] and not simulated.counters["audit_mismatch"]
