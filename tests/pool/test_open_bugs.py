"""Open bugs of a pool's checks, in simulated time. docs/known-issues.md has a row for each."""

import pytest

from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.transfer.messages import BoundaryCredit
from tests.pool.test_canary import inject_fault
from tests.pool.test_evidence import FAULTY_HOST, start_pool
from tests.pool.test_faulty_peer_machine import attempt_step, create_pool_with_faulty_peer
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import create_warm_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the worker is refused")
def test_only_host_is_excluded_after_its_first_miscomputation():
    simulated = PilotPool(8, [2], audit_fraction=0.01, plan={"max_shards": 1})
    inject_fault(simulated.list_workers(simulated.machines[0])[0].compute)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["faulty_worker"])
    assert simulated.get_excluded_hosts()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither party can be confirmed")
def test_healthy_local_worker_computes_beside_one_faulty_remote_host(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST], audit_fraction=1)
    simulated.add_local_workers(1)
    assert attempt_step(simulated)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="the verifier shares the fault")
def test_peer_machine_without_another_host_delivers_no_repeatable_wrong_sum():
    simulated = create_pool_with_faulty_peer([], 1, flip_low_bit)
    if attempt_step(simulated):
        simulated.finish_step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a credit has no timeout")
def test_paused_sender_keeps_no_credit_for_a_boundary_after_its_step(monkeypatch):
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(4, workers=4, profile=profile)
    workers = list(simulated.launcher.workers.values())
    (holder,) = [worker for worker in workers if worker.is_aggregator]
    store, send, paused = holder.session.worker._checkpoints, SimulatedLink.send, []

    def pause_first_receiver(link, message, *arguments, **options):
        if isinstance(message, BoundaryCredit) and not paused:
            paused.extend(worker for worker in workers if worker.host.identity == link.remote)
            paused[0].process.pause()
        send(link, message, *arguments, **options)

    monkeypatch.setattr(SimulatedLink, "send", pause_first_receiver)
    simulated.run_step()
    assert not store._reserved_bytes
