"""Pilots hold two weight versions. `run_external_pool` compares every step with the reference."""

import os
import signal

from tests.support.meshes import wait_until
from tests.support.pilots import run_external_pool
from tests.support.runs import write_run


def test_an_amended_delay_starts_two_aggregators_and_outlasts_their_deaths(tmp_path):
    amendments = [{"from_step": 8, "optimizer": {"gradient_delay": 1}}]
    path = write_run(tmp_path, steps=100_000, optimizer={"name": "muon"}, amendments=amendments)
    with run_external_pool(path) as pool:
        pilot = pool.start_pilot("worker", "--workers", 3)
        killed_pids = set()
        for _ in range(3):
            wait_until(lambda: len({*pilot.list_ready_pids("aggregator")} - killed_pids) == 2)
            count = pool.get_status().counters.get("step_switch", 0)
            wait_until(lambda c=count: pool.get_status().counters.get("step_switch", 0) > c + 3)
            killed_pids.add(pid := pilot.list_ready_pids("aggregator")[0])
            os.kill(pid, signal.SIGKILL)
            pool.wait_for_steps(3)
        assert not pool.get_status().suspect_hosts
        assert not pool.get_status().counters.get("error")
