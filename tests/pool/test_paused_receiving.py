"""While a peer's disk refuses spill files, it reads no worker's link."""

import pytest

from burstmesh.pool import context
from tests.support.pool_simulation import SHARD_S, create_warm_pool


@pytest.mark.parametrize("is_receiving_paused", [True, False])
def test_unread_workers_stay_in_the_pool(monkeypatch, is_receiving_paused):
    simulated = create_warm_pool(4, workers=4)
    workers, unread = list(simulated.pool.manager.ready), []
    simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    with monkeypatch.context() as patch:
        patch.setattr(context, "was_receiving_paused", lambda: is_receiving_paused)
        patch.setattr(simulated.pool, "handle_message", lambda *call: unread.append(call))
        simulated.advance_time(300)
    assert unread
    assert (list(simulated.pool.manager.ready) == workers) == is_receiving_paused
    if is_receiving_paused:
        for call in unread:
            simulated.pool.handle_message(*call)
        simulated.finish_step()
        assert list(simulated.pool.manager.ready) == workers
