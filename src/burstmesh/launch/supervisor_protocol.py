"""The JSON lines on the socket between a launcher and its supervisor process.

The launcher's first line is a `SupervisorSetup`. End of file tells the supervisor to stop.
"""

import msgspec

from burstmesh.config.launcher import LauncherConfig
from burstmesh.launch.launcher import WorkerExit
from burstmesh.worker.status_lines import WorkerStatus


class SupervisorSetup(msgspec.Struct):
    config: LauncherConfig
    worker_count: int
    """The CPU set's quota is this many times `config.worker_cpus`."""


class LaunchRequest(msgspec.Struct, tag=True):
    worker_id: str
    environment: dict[str, str]


class TerminateRequest(msgspec.Struct, tag=True):
    worker_id: str


class StatusReport(msgspec.Struct, tag=True):
    worker_id: str
    status: WorkerStatus


class ExitReport(msgspec.Struct, tag=True):
    worker_id: str
    reason: WorkerExit


def encode_line(message: msgspec.Struct) -> bytes:
    return msgspec.json.encode(message) + b"\n"
