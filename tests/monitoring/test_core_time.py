"""Each lab's core time in the log, the status, the metrics and the report."""

import json
import time

from burstmesh.cli.work_tables import format_delay_tables
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.mesh.messages import Heartbeat, PoolReport
from burstmesh.monitoring.core_ledger import CoreLedger
from burstmesh.monitoring.status import fetch_status
from burstmesh.monitoring.step_metrics import (
    CORE_USES,
    METRICS_FILE_NAME,
    LastPool,
    read_step_metrics,
)
from burstmesh.pool.usage import CoreTime, PoolEnd, PoolUsage
from tests.monitoring.test_monitoring import fetch_url
from tests.support.meshes import wait_until
from tests.support.runs import create_run, read_log, run_cli

STEP_COUNT = 12


def create_heartbeat(held_s, useful_s, committed_step=9, end=None):
    usage = PoolUsage(8, CoreTime(held_s, useful_s), end)
    return Heartbeat(committed_step=committed_step, pool=PoolReport(usage=usage))


def test_totals_are_divided_among_steps_across_restarts():
    ledger = CoreLedger()
    ledger.sample_usage({"old": create_heartbeat(900, 500), "new": create_heartbeat(8, 4, 0)}, 0)
    assert ledger.take_core_times() == {"old": CoreTime(), "new": CoreTime(8, 4)}
    for totals in ((910, 506), (3, 1)):
        ledger.sample_usage({"old": create_heartbeat(*totals)}, 0)
    assert ledger.take_core_times() == {"old": CoreTime(13, 7)}


def test_pool_that_ended_last_is_recorded_once():
    ledger = CoreLedger()
    peers = {
        name: create_heartbeat(0, 0, end=PoolEnd(10, age_s, f"{name}-host", "death", 4))
        for name, age_s in (("a", 3), ("b", 1), ("c", 2))
    }
    for expected in ([LastPool(10, 99, "b", "b-host", "death", 4)], []):
        ledger.sample_usage(peers, unix_time=100)
        assert ledger.take_last_pools() == expected


def test_machine_name_cannot_control_the_terminal():
    text = format_delay_tables([LastPool(1, 0, "a", "\x1b[2J", "death", 1)])
    assert "\x1b" not in text and "[2J" in text


def test_real_mesh_reports_core_time_and_reads_version_1(tmp_path):
    run, started_at = create_run(tmp_path, steps=STEP_COUNT), time.monotonic()
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 1])) as mesh:
        mesh.wait_for_step()
        directory = mesh.peers[0].directory
        wait_until(lambda: len(read_step_metrics(directory)) == STEP_COUNT)
        own_status = json.loads(run_cli("status", directory, "--json").stdout)["members"][0]
        metrics_text = fetch_url(fetch_status(directory).metrics_url, "/metrics")[1]
        assert "Repeated" in run_cli("status", directory).stdout
    log = read_log(directory)
    held_s, useful_s = (
        [sum(entry["labs"][name][key] for entry in log) for name in ("peer-0", "peer-1")]
        for key in ("core_seconds", "useful_core_seconds")
    )
    assert 0 < sum(useful_s) < sum(held_s) < 2 * (time.monotonic() - started_at)
    assert own_status["useful_core_seconds"] >= useful_s[0] - 1e-3 * STEP_COUNT
    assert set(own_status["core_shares"]) <= set(CORE_USES)
    assert 'burstmesh_member_useful_core_seconds_total{member="peer-1"}' in metrics_text
    last_pools = [entry["last_pool"] for entry in log if entry["last_pool"]]
    report = run_cli("report", directory).stdout
    assert "Useful" in report and last_pools[-1]["machine"] in report

    lines = [json.loads(line) for line in (directory / METRICS_FILE_NAME).read_text().splitlines()]
    for line in lines:
        del line["last_pools"]
        line |= {"version": 1, "labs": {"peer-0": {"shard_count": 1, "worker_gb_seconds": 2}}}
    (directory / METRICS_FILE_NAME).write_text("".join(json.dumps(line) + "\n" for line in lines))
    assert read_log(directory)[-1]["labs"]["peer-0"]["core_seconds"] == 0
    assert f"Work in the {STEP_COUNT} steps" in run_cli("report", directory).stdout
