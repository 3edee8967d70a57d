"""Steps that must wait for an audit behind a slow link, in simulated time."""

import pytest

from burstmesh.pool.audits.background import MAX_UNAUDITED_TURNS
from burstmesh.transfer.messages import Weights
from tests.pool.test_background_audits import (
    TURN_STEPS,
    create_pool_with_slow_host,
    run_until_event,
)
from tests.pool.test_links import list_workers

SINGLE_WORKER_HOSTS = {"profile": {"workers_per_machine": 1}, "workers": 2}


@pytest.mark.parametrize("plan", [{}, {"keeps_weights": False}], ids=str)
def test_an_overdue_audit_ends_although_no_auditor_outlives_a_transfer_of_the_weights(plan):
    simulated, slow_machine = create_pool_with_slow_host(300, plan=plan, **SINGLE_WORKER_HOSTS)
    (auditor,) = list_workers(simulated, slow_machine)
    rate = auditor.host.bytes_per_s
    transfer_s = simulated.weight_bytes / rate

    def limit_worker(worker):
        def kill_worker():
            worker.stop("killed")
            slow_machine.interface.received_until = simulated.world.time  # TCP drops the backlog.

        if worker.machine is slow_machine:
            worker.host.bytes_per_s = rate
            worker.process.call_later(transfer_s / 2, kill_worker)

    simulated.launcher.on_start = limit_worker
    limit_worker(auditor)
    pool_counters = simulated.pool.context.counters
    result_count = pool_counters["audit_result"]
    durations_s = []
    for _ in range(MAX_UNAUDITED_TURNS * TURN_STEPS + 2):
        durations_s.append(simulated.run_step(8 * transfer_s))
    assert max(durations_s) > transfer_s and simulated.counters["death"] > 3
    assert pool_counters["audit_result"] > result_count
    assert not simulated.counters["background_audit_done"] + simulated.counters["audit_mismatch"]


def test_a_background_audit_that_has_ended_sends_no_further_weights():
    simulated, _ = create_pool_with_slow_host(300, **SINGLE_WORKER_HOSTS)
    run_until_event(simulated, "background_audit")
    run, sent_indices = simulated.pool._background._run, []

    def end_run_at_first_chunk(message):
        if isinstance(message, Weights) and message.generation < 0:
            sent_indices.append(message.chunk_index)
            simulated.process.call_later(0, lambda: simulated.pool._background._end_run(run))

    simulated.host.on_send = end_run_at_first_chunk
    simulated.wait_until(lambda: sent_indices)
    simulated.advance_time(1)
    assert len(sent_indices) == 1
