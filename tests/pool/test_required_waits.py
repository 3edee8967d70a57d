"""Steps that must wait for an audit behind a slow link, in simulated time."""

from unittest.mock import Mock

import pytest

from burstmesh.pool.audits.background import MAX_UNAUDITED_TURNS
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer.messages import WeightRequest
from tests.pool.test_background_audits import (
    TURN_STEPS,
    create_pool_with_slow_host,
    get_reserved_worker,
    run_until_event,
)
from tests.pool.test_links import list_workers
from tests.support.pool_simulation import SHARD_S, create_warm_pool

BOUND_STEPS = MAX_UNAUDITED_TURNS * TURN_STEPS
SINGLE_WORKER_HOSTS = {"profile": {"workers_per_machine": 1}, "workers": 2}


def create_pool_with_short_lived_auditors(lifetime_transfers, **settings):
    """Return the pool, and the time for all weights, which is the unit of `lifetime_transfers`."""
    simulated, slow_machine = create_pool_with_slow_host(300, **SINGLE_WORKER_HOSTS | settings)
    (auditor,) = list_workers(simulated, slow_machine)
    rate = auditor.host.bytes_per_s
    transfer_s = simulated.weight_bytes / rate

    def limit_worker(worker):
        def kill_worker():
            worker.stop("killed")
            slow_machine.interface.received_until = simulated.world.time  # TCP drops the backlog.

        if worker.machine is slow_machine:
            worker.host.bytes_per_s = rate
            worker.process.call_later(lifetime_transfers * transfer_s, kill_worker)

    simulated.launcher.on_start = limit_worker
    limit_worker(auditor)
    return simulated, transfer_s


@pytest.mark.parametrize("plan", [{}, {"keeps_weights": False}], ids=str)
def test_an_overdue_audit_ends_although_no_auditor_outlives_a_transfer_of_the_weights(plan):
    simulated, transfer_s = create_pool_with_short_lived_auditors(1 / 2, plan=plan)
    pool_counters = simulated.pool.context.counters
    result_count = pool_counters["audit_result"]
    durations_s = [simulated.run_step(8 * transfer_s) for _ in range(BOUND_STEPS + 2)]
    assert max(durations_s) > transfer_s and simulated.counters["death"] > 3
    assert pool_counters["audit_result"] > result_count and not simulated.counters["failing_host"]
    assert not simulated.counters["background_audit_done"] + simulated.counters["audit_mismatch"]


def test_a_sample_stops_waiting_for_a_host_whose_workers_die_before_any_stage_arrives():
    simulated, transfer_s = create_pool_with_short_lived_auditors(1 / 16)
    while not simulated.counters["failing_host"]:
        assert simulated.step_id.step <= BOUND_STEPS + 2
        simulated.run_step(transfer_s)
    assert simulated.counters["audit"] >= 10
    assert simulated.run_step() < 5 * SHARD_S


@pytest.mark.parametrize("host_worker_count", [1, 3])
def test_the_audit_of_an_outlier_does_not_wait_for_a_background_audit(host_worker_count):
    spike_steps = set()
    simulated, slow_machine = create_pool_with_slow_host(
        300,
        profile={"workers_per_machine": host_worker_count},
        workers=2 * host_worker_count,
        get_bits=lambda step: 20 if step in spike_steps else 12,
    )
    run_until_event(simulated, "background_audit")
    get_reserved_worker(simulated)
    simulated.finish_step()
    spike_steps.add(simulated.step_id.step + 1)
    simulated.start_step()
    simulated.wait_until(lambda: "over 16 times" in simulated.pool.get_status().waiting_for)
    simulated.advance_time(SHARD_S)
    assert not simulated.sums and not simulated.pool.estimator.reserved_worker
    assert {worker.machine for worker in simulated.get_computing_workers()} == {slow_machine}
    simulated.finish_step()
    assert not simulated.counters["background_audit_done"] + simulated.counters["audit_mismatch"]
    run_until_event(simulated, "background_audit_done", timeout_s=3000)


def test_a_background_audit_queues_one_chunk_at_a_time_and_none_after_its_end():
    simulated, link = create_warm_pool(1, workers=1), Mock()
    server = simulated.pool._publisher.copy_weights(-1)
    simulated.advance_time(SHARD_S)
    server.handle_request(link, WeightRequest(-1, ChunkSet.from_range(0, 8), ChunkSet(), None))
    for chunk_index in range(3):
        message, _, on_sent = link.send.call_args.args
        assert message.chunk_index == chunk_index and link.send.call_count == chunk_index + 1
        if chunk_index == 2:
            server.handle_close(link)
        on_sent()
    assert link.send.call_count == 3
