"""The pool's seeds in which a machine miscomputes while workers are killed."""

from itertools import islice

import pytest

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.auditor import Auditor
from burstmesh.testbed.simulator.pool_scenario import PoolScenario
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.testbed.simulator.runtime import ViolationError
from tests.simulator.test_retraction import FaultyLab
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S


def iterate_small_seeds():
    for seed in range(1000):
        scenario = PoolScenario(seed)
        if scenario._miscomputation and scenario.simulation.pool.context.config.workers <= 4:
            yield seed


def test_no_doubted_sum_is_delivered():
    outcomes = [run_pool_seed(seed) for seed in islice(iterate_small_seeds(), 8)]
    assert [outcome.failure for outcome in outcomes] == [None] * 8
    assert any(o.counters["faulty_worker"] and o.counters["fault:worker_kill"] for o in outcomes)


def iterate_reboot_seeds():
    return (seed for seed in iterate_small_seeds() if PoolScenario(seed)._has_reboots)


def test_no_doubted_sum_is_delivered_while_hosts_reboot():
    outcomes = [run_pool_seed(seed) for seed in islice(iterate_reboot_seeds(), 4)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
    assert any(o.counters["faulty_worker"] and o.counters["fault:reboot"] for o in outcomes)


def test_simulator_finds_a_pool_that_repeats_audits_without_end(monkeypatch):
    monkeypatch.setattr(Audit, "_do_terms_agree", lambda *_: False)
    simulated = PilotPool(1, [1, 1], audit_fraction=1)
    with pytest.raises(ViolationError, match="no acknowledged byte"):
        simulated.run_step(max_stall_s=12 * SHARD_S)
    assert simulated.counters["verification"] > 3


def test_simulator_finds_a_pool_that_does_not_wait_for_audits(monkeypatch):
    monkeypatch.setattr(Auditor, "_find_reason", lambda *_: None)
    failures = (run_pool_seed(seed).failure or "" for seed in iterate_small_seeds())
    assert any(failure.startswith("P2") for failure in failures)


def test_every_pool_learns_the_medians_of_other_labs():
    lab = FaultyLab(3, is_leader=False, is_healthy=True)
    peers = [lab.peer, *lab.others]
    lab.simulation.require_step("a healthy mesh", 3, lambda: peers)
    assert all(peer.pool.norms.reports for peer in peers)
    assert all(all(p.pool.norms.get_remote_limits(p.pool.context.run, 4)) for p in peers)
