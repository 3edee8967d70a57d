"""Processes of `burstmesh worker` and `burstmesh aggregator` around a peer without a launcher."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.config.pool import PoolConfig
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.pool.status import PoolStatus
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.worker_events import WorkerEvent, read_events
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import CLI_COMMAND, run_cli

WORKER_MEMORY = "256MiB"


class PilotProcess:
    def __init__(self, arguments: list[Any], environment: dict[str, str], log_path: Path) -> None:
        self._log_path = log_path
        command = [*CLI_COMMAND, *map(str, arguments), "--event-log", str(log_path)]
        self.process = subprocess.Popen(command, env=os.environ | environment)

    def read_events(self, kind: str) -> list[WorkerEvent]:
        return [event for event in read_events(self._log_path) if event.event == kind]

    def list_ready_pids(self, id_prefix: str = "") -> list[int]:
        exited = {event.worker_id for event in self.read_events("exit")}
        ready = [event for event in self.read_events("ready") if event.worker_id not in exited]
        return [event.pid for event in ready if event.worker_id.startswith(id_prefix)]

    def list_all_pids(self) -> list[int]:
        return [*self.list_ready_pids(), self.read_events("supervisor")[-1].pid, self.process.pid]

    def stop(self) -> None:
        self.process.terminate()
        self.process.send_signal(signal.SIGCONT)
        self.process.wait()


class ExternalPool:
    def __init__(self, peer: LocalPeer, enforcement: str) -> None:
        self.peer = peer
        self.address = load_peer_config(peer.directory).listen
        self.credential_path = peer.directory / "credential"
        self.pilots: list[PilotProcess] = []
        self._enforcement = enforcement
        self._worker_memory = load_peer_config(peer.directory).launcher.worker_memory
        run_cli("credential", peer.directory, "--output", self.credential_path)

    def start_pilot(self, *arguments: object, ports: str = "0-0") -> PilotProcess:
        """Run the command `arguments` as a host of its own."""
        host = f"host-{len(self.pilots)}"
        options = ["--peer", self.address, "--credential-file", self.credential_path]
        options += ["--worker-memory", self._worker_memory, "--enforcement", self._enforcement]
        environment = {"BURSTMESH_HOST": host, "BURSTMESH_PORTS": ports}
        log_path = self.peer.directory / f"{host}.jsonl"
        self.pilots.append(PilotProcess([*arguments, *options], environment, log_path))
        return self.pilots[-1]

    def get_status(self) -> PoolStatus:
        statuses = []
        wait_until(lambda: statuses.append(self.peer.get_status()) or statuses[-1])
        return msgspec.convert(statuses[-1].pool, PoolStatus)

    def get_step(self) -> int:
        return len(read_steps(self.peer.directory))

    def wait_for_steps(self, step_count: int) -> None:
        last_step = self.get_step() + step_count
        wait_until(lambda: self.get_step() >= last_step)


@contextlib.contextmanager
def run_external_pool(
    run_path: Path,
    enforcement: str = "auto",
    pool_config: PoolConfig | None = None,
    worker_memory: str = WORKER_MEMORY,
) -> Iterator[ExternalPool]:
    """On leaving the context, assert that every committed step equals the reference's."""
    launcher = LauncherConfig(kind="external", worker_memory=worker_memory)
    settings = MeshSettings(worker_counts=[0], launcher=launcher, pool=pool_config)
    with LocalMesh(load_run_config(run_path), run_path.parent / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        pool = ExternalPool(mesh.peers[0], enforcement)
        try:
            yield pool
        finally:
            for pilot in pool.pilots:
                pilot.stop()
    checksums = [summary.checksum for summary in mesh.read_steps()[0]]
    reference = write_reference(run_path, "--until-step", len(checksums))
    assert checksums and checksums == [summary.checksum for summary in read_steps(reference)]
