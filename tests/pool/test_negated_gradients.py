"""A PyTorch host whose gradients have the right norm and the wrong sign, in real processes.

It is the pool's only one, and has the audit worker's CPU type, so a small error is found too.
"""

import pytest

from burstmesh.config.pool import PoolConfig
from burstmesh.worker.cpu_type import compute_cpu_type
from tests.support import pilots
from tests.support.custom_models import requires_cgroups, write_custom_run
from tests.support.meshes import wait_until

# The function sample at a worker's start runs on a thread of an executor, and stays correct.
SOURCE = """
import pathlib, threading

def negate_gradient(gradient):
    is_sample = threading.current_thread().name.startswith("ThreadPoolExecutor")
    if get_native_variable(b"BURSTMESH_HOST") != b"host-0" or is_sample:
        return gradient
    pathlib.Path(__file__).with_name("negated").touch()
    return FACTOR * gradient

def activate(hidden):
    hidden.register_hook(negate_gradient)
    return hidden.tanh()
"""


@requires_cgroups
@pytest.mark.parametrize("factor", [-1, 1.01])
def test_host_that_negates_its_gradients_after_its_start_changes_no_step(
    tmp_path, monkeypatch, factor
):
    if not compute_cpu_type():
        pytest.skip("this machine's cores are unequal")
    run_path = write_custom_run(tmp_path, monkeypatch, f"FACTOR = {factor}\n{SOURCE}", steps=8)
    config = PoolConfig(audit_fraction=1.0)
    with pilots.run_external_pool(run_path, pool_config=config, worker_memory="1GiB") as pool:
        pool.start_pilot("worker")
        wait_until((tmp_path / "negated").exists)
        wait_until(lambda: "host-0" in pool.get_status().quarantined_hosts or pool.get_step())
        assert pool.get_step() == 0
        pool.start_pilot("worker")
        wait_until(lambda: pool.get_step() == 8)
    assert "quarantining host host-0" in (pool.peer.directory / "peer.log").read_text()
