"""Kills one of three peers, and measures when its lab computes again (journal/quick-return.md).

Usage: python -m benchmarks.peer_restart RUN.toml DIRECTORY KILL_STEP OUTAGE_STEPS
It runs the burstmesh of its interpreter, so another checkout's Python measures that commit.
"""

import contextlib
import json
import signal
import sys
import time
from pathlib import Path
from statistics import median
from typing import Any

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from tests.support import pilots
from tests.support.meshes import wait_until

TIMEOUT_S = 300
WORKER_COUNT = 1


def read_metrics(peer: LocalPeer) -> list[dict[str, Any]]:
    path = peer.directory / "metrics.jsonl"
    return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []


def measure_return(mesh: LocalMesh, kill_step: int, outage_steps: int) -> dict[str, Any]:
    wait_until(lambda: len(read_metrics(mesh.peers[0])) >= kill_step, TIMEOUT_S)
    statuses = [peer.get_status() for peer in mesh.peers]
    leader_name = next(status.leader for status in statuses if status)
    victim, observer = (peer for peer in mesh.peers if peer.name != leader_name)
    step_s = median(metrics["duration_s"] for metrics in read_metrics(observer)[1:])
    time.sleep(step_s / 2)
    victim.send_signal(signal.SIGKILL)
    victim.wait_for_exit()
    wait_until(lambda: len(read_metrics(observer)) >= kill_step + outage_steps, TIMEOUT_S)
    restart_step, restarted_at = len(read_metrics(observer)), time.time()
    victim.start()
    wait_until(victim.get_status, TIMEOUT_S)
    restore_s = time.time() - restarted_at

    def find_contribution() -> dict[str, Any]:
        later = read_metrics(observer)[restart_step:]
        return next((m for m in later if m["labs"].get(victim.name, {}).get("shard_count")), {})

    wait_until(find_contribution, TIMEOUT_S)
    status, metrics = victim.get_status(), find_contribution()
    assert status
    return {
        "step_s": round(step_s, 1),
        "first_step_phases_s": read_metrics(observer)[0]["phase_seconds"],
        "restore_s": round(restore_s, 1),
        "missed_steps": metrics["step"] - restart_step - 1,
        "first_shard_count": metrics["labs"][victim.name]["shard_count"],
        "weight_mb": status.pool["counters"]["weight_bytes_sent"] // 10**6,
    }


def main(run_path: str, directory: str, kill_step: str, outage_steps: str) -> None:
    pilots.WORKER_MEMORY = "2GiB"
    settings = MeshSettings(worker_counts=[0] * 3, launcher=LauncherConfig(kind="external"))
    mesh = LocalMesh(load_run_config(Path(run_path)), Path(directory), settings)
    with mesh, contextlib.ExitStack() as cleanups:
        mesh.wait_for_step(0)
        for pool in [pilots.ExternalPool(peer, "auto") for peer in mesh.peers]:
            cleanups.callback(pool.start_pilot("worker", "--workers", WORKER_COUNT).stop)
        print(json.dumps(measure_return(mesh, int(kill_step), int(outage_steps))))


if __name__ == "__main__":
    main(*sys.argv[1:])
