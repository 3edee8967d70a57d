"""Required audits whose only possible worker is throttled. `finish_step` checks every sum."""

import pytest

from tests.support.pool_simulation import SHARD_S, create_warm_pool


def start_throttled_audit(workers_per_machine):
    """Return the pool, once the throttled worker has begun the audit, and that worker."""
    profile = {"workers_per_machine": workers_per_machine}
    simulated = create_warm_pool(1, workers=2, profile=profile, audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit"] == 2)
    (task,) = simulated.pool.scheduler.assignments[0].audits
    auditor = simulated.get_worker(task.role.worker)
    simulated.apply_fault(auditor, "slowed")
    return simulated, auditor


@pytest.mark.parametrize(
    "workers_per_machine",
    [
        0,
        2,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="another host's only worker is kept"
            ),
        ),
    ],
)
def test_the_audit_moves_to_a_new_worker(workers_per_machine):
    simulated, _ = start_throttled_audit(workers_per_machine)
    assert simulated.finish_step() < 4 * SHARD_S
    assert simulated.counters["move"] == 1
    assert simulated.pool.context.counters["launch"] == 3


def test_the_throttled_worker_finishes_the_audit_if_no_launch_succeeds():
    simulated, auditor = start_throttled_audit(0)
    simulated.launcher.refuses_launches = True
    assert simulated.finish_step() > 9 * SHARD_S
    assert simulated.pool.context.counters["launch"] > 2
    assert list(simulated.launcher.workers.values()) == [auditor]
    assert simulated.counters["audit"] == 2
