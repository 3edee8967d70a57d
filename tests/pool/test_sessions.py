"""Generations, ids and addresses repeat in the peer's next process. Its session id does not."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from burstmesh.config.run import DataConfig, EvaluationConfig
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.transfer.messages import POOL_PROTOCOL
from burstmesh.worker import session
from tests.support.pool_simulation import SHARD_S, SimulatedPool


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_planted", [False, True])
def test_sums_of_the_previous_session_never_enter_a_step(monkeypatch, is_planted, seed):
    """The stale workers retain their sums of step 2, and keep dialing their aggregator.

    A session's first step is audited, so the ids must repeat in its second one.
    """
    if is_planted:
        monkeypatch.setattr(session, "create_session_protocol", lambda _: POOL_PROTOCOL)
    profile = {"aggregator_count": 1}
    simulated = SimulatedPool(3, workers=3, topology="relayed", profile=profile, seed=seed)
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == 4)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: simulated.tasks and all(t.parents for t in simulated.tasks))
    simulated.advance_time(0.2)
    stale_workers = simulated.get_computing_workers()
    simulated.restart_peer(stale_workers)
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == 4)
    simulated.run_step()
    with pytest.raises(ViolationError, match="is wrong") if is_planted else nullcontext():
        simulated.run_step(max_stall_s=4 * SHARD_S)
    assert all(worker.process.is_alive for worker in stale_workers)
    assert is_planted or simulated.counters["handshake_refusal"]


def test_a_queued_launch_of_the_previous_session_displaces_no_current_one():
    simulated = SimulatedPool(1, workers=1)
    (stale_id,) = simulated.launcher.workers
    simulated.restart_peer([])
    (current,) = simulated.launcher.workers.values()
    current.process.pause()
    simulated.launcher.launch(stale_id)
    stale = simulated.launcher.workers[stale_id]
    simulated.advance_time(30)
    assert stale.session.has_connected and not stale.process.is_alive
    current.process.resume()
    simulated.run_step()
    assert [worker.name for worker in simulated.pool.manager.ready] == [current.worker_id]


def test_a_worker_joins_a_run_whose_file_lists_exceed_the_limit_on_a_message():
    simulated = SimulatedPool(1, workers=1)
    files = ("x" * 4096,) * (POOL_PROTOCOL.max_message_bytes // 4096)
    data, evaluation = DataConfig(files=files), EvaluationConfig(files=files)
    simulated.pool.set_run(replace(simulated.scaled_model.run, data=data, evaluation=evaluation))
    (previous,) = simulated.pool.manager.ready
    simulated.get_worker(previous).stop("killed")
    simulated.wait_until(lambda: simulated.pool.manager.ready.keys() - {previous}, 60)
