"""The pool's seeds in which a machine miscomputes while workers are killed."""

from itertools import islice

import pytest

from burstmesh.pool.audits.auditor import Auditor
from burstmesh.testbed.simulator.pool_scenario import PoolScenario
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.testbed.simulator.runtime import ViolationError
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S


def iterate_small_seeds():
    for seed in range(1000):
        scenario = PoolScenario(seed)
        if scenario._miscomputation and scenario.simulation.pool.context.config.workers <= 4:
            yield seed


def test_wrong_sums_stay_within_their_bound():
    outcomes = [run_pool_seed(seed) for seed in islice(iterate_small_seeds(), 8)]
    assert [outcome.failure for outcome in outcomes] == [None] * 8
    assert any(o.counters["quarantine"] and o.counters["fault:worker_kill"] for o in outcomes)


def iterate_reboot_seeds():
    return (seed for seed in iterate_small_seeds() if PoolScenario(seed)._has_reboots)


def test_wrong_sums_stay_within_their_bound_while_hosts_reboot():
    outcomes = [run_pool_seed(seed) for seed in islice(iterate_reboot_seeds(), 4)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
    assert any(o.counters["quarantine"] and o.counters["fault:reboot"] for o in outcomes)


def test_simulator_finds_a_pool_that_repeats_audits_without_end(monkeypatch):
    monkeypatch.setattr(Auditor, "_handle_match", Auditor._remove_audit)
    simulated = PilotPool(1, [1, 1], audit_fraction=1)
    with pytest.raises(ViolationError, match="no acknowledged byte"):
        simulated.run_step(max_stall_s=12 * SHARD_S)
    assert simulated.counters["audit"] > 3


def test_simulator_finds_a_pool_that_does_not_wait_for_audits(monkeypatch):
    monkeypatch.setattr(Auditor, "_list_required", lambda *_: [])
    failures = (run_pool_seed(seed).failure or "" for seed in iterate_small_seeds())
    assert any(failure.startswith("P2") for failure in failures)
