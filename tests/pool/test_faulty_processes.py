"""Real workers. Those of one host negate their gradients."""

import asyncio

import pytest

from burstmesh.config.pool import PoolConfig
from tests.support.pool_processes import ProcessPool
from tests.support.tasks import TaskRunner, create_run

SHARD_COUNT = 4
SITE_CUSTOMIZATION = """
import os

if os.environ.get("BURSTMESH_HOST") == "host-0":
    from burstmesh.worker import executor

    quantize = executor.quantize_gradient
    executor.quantize_gradient = lambda *a: quantize(*a[:4], -a[4], *a[5:])
"""


@pytest.mark.parametrize(
    ("engine", "audit_fraction", "counter"),
    [("native", 0, "canary_mismatch"), ("torch", 1, "audit_mismatch")],
)
def test_no_sum_has_a_negated_gradient(engine, audit_fraction, counter, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    runner = TaskRunner(create_run(sequences=SHARD_COUNT, engine=engine))
    expected = runner.run_task(range(SHARD_COUNT)).sums

    async def check_pool():
        with ProcessPool(runner, PoolConfig(workers=3, audit_fraction=audit_fraction)) as harness:
            await harness.wait_for_workers(2 + audit_fraction)
            await harness.run_steps_until(
                lambda: harness.pool.get_status().excluded_hosts, expected
            )
            assert list(harness.pool.get_status().excluded_hosts) == ["host-0"]
            assert harness.counters[counter]

    asyncio.run(check_pool())
