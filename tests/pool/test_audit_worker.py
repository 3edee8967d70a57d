"""The worker on the peer's machine that checks a pool's only host, in simulated time."""

import random

import pytest
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.pool.audits.local_worker import IDLE_TIMEOUT_S, START_TIMEOUT_S
from burstmesh.testbed.simulator import engine
from burstmesh.training.shards import ShardSet
from tests.pool.test_audits import record_matches
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def create_pool(shard_count, worker_counts, **settings):
    return PilotPool(shard_count, worker_counts, profile={"has_audit_launcher": True}, **settings)


def list_audit_workers(simulated):
    return [w for w in simulated.launcher.workers.values() if "audit" in w.worker_id]


@pytest.mark.parametrize("topology", ["auto", "direct", "relayed"])
@pytest.mark.parametrize("seed", range(3))
def test_the_only_host_never_confirms_itself(seed, topology, monkeypatch):
    """The audit worker is killed in each step, and computes no original task."""
    matches, generator = record_matches(monkeypatch), random.Random(seed)
    shard_count, worker_count = generator.randint(1, 4), generator.randint(1, 3)
    simulated = create_pool(
        shard_count, [worker_count], seed=seed, audit_fraction=1, topology=topology
    )
    for _ in range(3):
        simulated.start_step()
        simulated.wait_until(lambda: list_audit_workers(simulated))
        simulated.advance_time(generator.uniform(0, SHARD_S))
        list_audit_workers(simulated)[0].stop("killed")
        simulated.finish_step()
        attempts = simulated.pool.step.scheduler.attempts.values()
        assert all(a.task.is_audit == a.worker.is_audit_worker for a in attempts)
        assert simulated.pool.get_capacity().worker_count == worker_count
        assert not simulated.pool.get_capacity().has_one_machine
    assert matches and all(w.is_audit_worker for _, workers in matches for w in workers)
    assert simulated.pool.get_status().counters["audit_launch"] == 4


@pytest.mark.parametrize("seed", range(3))
def test_with_complete_audits_no_wrong_term_of_the_only_host_is_delivered(seed):
    simulated = create_pool(seed + 1, [2], seed=seed, audit_fraction=1)
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.get_quarantined_hosts())
    assert faulty.name in simulated.get_quarantined_hosts() and not simulated.sums
    assert "quarantined" in simulated.pool.get_status().audit_worker_error
    simulated.add_machine(2)
    simulated.finish_step()
    for _ in range(24):
        simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]
    assert not simulated.get_quarantined_hosts()


def test_a_sample_finds_the_only_host():
    simulated = create_pool(2, [2], audit_fraction=0.5)
    for _ in range(2):
        simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(simulated.get_quarantined_hosts, 2 * SHARD_S)


def test_the_leaders_repetition_launches_the_worker_without_samples():
    simulated, shards = create_pool(2, [2]), ShardSet.from_range(0, 1)
    simulated.run_step()
    assert not list_audit_workers(simulated)
    simulated.pool.repeat_shards(simulated.step_id, shards, engine.read_shards(1, shards))
    simulated.wait_until(lambda: simulated.repetitions)
    attempts = simulated.pool.step.scheduler.attempts.values()
    assert [a.worker.is_audit_worker for a in attempts if a.task.is_audit] == [True]


@pytest.mark.parametrize("state", ["launching", "paused", "slowed"])
def test_no_step_waits_for_its_samples(state):
    expected_s = create_pool(4, [4]).run_step()
    simulated = create_pool(4, [4], audit_fraction=0.25)
    simulated.launcher.on_start = lambda w: state == "launching" and w.process.pause()
    for _ in range(4):
        assert simulated.run_step() < expected_s + SHARD_S / 10
        for worker in list_audit_workers(simulated) if state != "launching" else ():
            simulated.apply_fault(worker, state)
    assert simulated.pool.get_status().counters["audit_launch"]


@pytest.mark.parametrize("other", ["host", "local worker", "lab"])
def test_the_worker_runs_only_while_nothing_else_can_check_the_host(other):
    simulated = create_pool(2, [2], audit_fraction=1)
    simulated.run_step()
    assert len(list_audit_workers(simulated)) == 1
    if other == "lab":
        simulated.has_other_lab = lambda: True
        simulated.pool.context.config = replace(simulated.pool.context.config, audit_fraction=0.5)
        simulated.advance_time(IDLE_TIMEOUT_S)
    else:
        simulated.add_machine(1) if other == "host" else simulated.add_local_workers(1)
    for _ in range(2):
        simulated.run_step()
        assert not list_audit_workers(simulated)
    simulated.has_other_lab = lambda: False
    for worker in list(simulated.launcher.workers.values()):
        if worker.machine is not simulated.machines[0]:
            worker.stop("killed")
    simulated.run_step()
    assert len(list_audit_workers(simulated)) == 1
    simulated.pool.set_active(False)
    simulated.wait_until(lambda: not list_audit_workers(simulated), 10)


def test_the_worker_replaces_a_lab_that_does_not_answer(monkeypatch):
    matches, requests = record_matches(monkeypatch), []
    simulated = create_pool(2, [2], audit_fraction=1)
    simulated.has_other_lab = lambda: True
    simulated.request_repetition = lambda step_id, *_, **__: requests.append(step_id.step) or True
    for _ in range(3):
        simulated.run_step()
    assert set(requests) == {1, 2, 3}
    assert matches and all(w.is_audit_worker for _, workers in matches for w in workers)


@pytest.mark.parametrize("cause", ["memory", "refused", "not ready"])
def test_a_failed_launch_is_reported_and_stops_no_step(cause, caplog):
    simulated = create_pool(1, [2], audit_fraction=1)

    def raise_error():
        raise InputError("too little memory")

    if cause == "memory":
        simulated.pool.manager.audit_launches._prepare_launcher = raise_error
    simulated.launcher.refuses_launches = cause == "refused"
    simulated.launcher.on_start = lambda worker: worker.process.pause()
    assert simulated.run_step() < (cause == "not ready") * START_TIMEOUT_S + 4 * SHARD_S
    assert cause in simulated.pool.get_status().audit_worker_error
    assert caplog.text.count("the only host confirms its own results") == 1
    simulated.launcher.refuses_launches, simulated.launcher.on_start = False, lambda _: None
    simulated.add_machine(1)
    simulated.run_step()
    assert simulated.pool.get_status().audit_worker_error is None
