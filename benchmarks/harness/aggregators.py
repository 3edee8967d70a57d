"""Runs `burstmesh aggregator` processes for a local peer, each on a host of its own."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence

import msgspec

from burstmesh.config.peer import load_peer_config
from burstmesh.local.mesh import LocalPeer
from burstmesh.testbed.schedule import FaultSchedule
from burstmesh.testbed.worker_events import WorkerEvent, read_events

CLI_COMMAND = (sys.executable, "-m", "burstmesh")
MEGABITS_PER_S = 10_000


@contextlib.contextmanager
def run_aggregators(
    peer: LocalPeer, prefixes: Sequence[Sequence[str]], memory: str, schedule: FaultSchedule
) -> Iterator[None]:
    """Run one aggregator of one core after each of the command `prefixes`."""
    credential_path, faults_path = peer.directory / "credential", peer.directory / "faults.toml"
    if prefixes:
        command = [*CLI_COMMAND, "credential", str(peer.directory), f"--output={credential_path}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        faults = msgspec.structs.asdict(schedule.workers).items()
        lines = [f"workers.{key} = {value}\n" for key, value in faults if value is not None]
        faults_path.write_text("".join([f"seed = {schedule.seed}\n", *lines]))
    options = [
        f"--peer={load_peer_config(peer.directory).listen}",
        f"--credential-file={credential_path}",
        f"--worker-memory={memory}",
        "--enforcement=cgroup",
        f"--faults={faults_path}",
    ]
    with contextlib.ExitStack() as processes:
        for index, prefix in enumerate(prefixes):
            path = peer.directory / f"aggregator-{index}"
            command = [*prefix, "env", f"BURSTMESH_HOST={path.name}", *CLI_COMMAND, "aggregator"]
            with open(f"{path}.log", "wb") as log:
                process = subprocess.Popen(
                    [*command, *options, f"--event-log={path}.jsonl"], stdout=log, stderr=log
                )
            processes.enter_context(process)
            processes.callback(process.terminate)
            # A short run would otherwise end before this pilot has started.
            while process.poll() is None and not path.with_suffix(".jsonl").exists():
                time.sleep(0.02)
        yield


def read_aggregator_events(peer: LocalPeer) -> list[list[WorkerEvent]]:
    return [read_events(path) for path in sorted(peer.directory.glob("aggregator-*.jsonl"))]
