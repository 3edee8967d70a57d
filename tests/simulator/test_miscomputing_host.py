"""The pool's seeds in which a machine miscomputes while workers are killed."""

from itertools import islice

from burstmesh.pool.audits.auditor import Auditor
from burstmesh.testbed.simulator.pool_scenario import PoolScenario
from burstmesh.testbed.simulator.runner import run_pool_seed


def iterate_small_seeds():
    for seed in range(1000):
        scenario = PoolScenario(seed)
        if scenario._miscomputation and scenario.simulation.pool.context.config.workers <= 4:
            yield seed


def test_no_doubted_sum_is_delivered():
    outcomes = [run_pool_seed(seed) for seed in islice(iterate_small_seeds(), 8)]
    assert [outcome.failure for outcome in outcomes] == [None] * 8
    assert any(o.counters["faulty_worker"] and o.counters["fault:worker_kill"] for o in outcomes)


def test_simulator_finds_a_pool_that_does_not_wait_for_audits(monkeypatch):
    monkeypatch.setattr(Auditor, "_is_pending", lambda *_: False)
    failures = (run_pool_seed(seed).failure or "" for seed in iterate_small_seeds())
    assert any(failure.startswith("P2") for failure in failures)
