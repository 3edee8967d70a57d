"""Open bugs of audits. Each test states the expected behaviour."""

import pytest

from tests.support.pool_simulation import SHARD_S, create_warm_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an overdue audit has no timeout")
def test_the_wait_for_an_overdue_audit_behind_a_1000_times_slower_link_is_bounded():
    settings = {"profile": {"workers_per_machine": 3}, "megabits_per_s": 4000}
    simulated = create_warm_pool(2, workers=6, audit_fraction=0.5, **settings)
    for worker in simulated.launcher.workers.values():
        worker.host.bytes_per_s /= 1000 if worker.machine is simulated.launcher.machines[0] else 1
    for _ in range(8):
        simulated.start_step()
        is_delivered = simulated.world.run_until(lambda: simulated.sums, 40 * SHARD_S)
        assert is_delivered, simulated.pool.get_status().waiting_for
