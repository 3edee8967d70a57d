"""The launcher that runs workers, or the commands that start them, through a supervisor process."""

import asyncio
import contextlib
import logging
import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Callable

import msgspec

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.caps import select_enforcement
from burstmesh.launch.cgroups import get_own_cgroup, read_enclosing_cpu_quota
from burstmesh.launch.environment import parse_passed_names
from burstmesh.launch.launcher import Launcher, LauncherListener, WorkerExit
from burstmesh.launch.supervisor_protocol import (
    ExitReport,
    LaunchRequest,
    StatusReport,
    SupervisorSetup,
    TerminateRequest,
    encode_line,
)
from burstmesh.runtime import Runtime
from burstmesh.transfer.cpu_set import CPU_SET_VARIABLE, format_cpu_set
from burstmesh.transfer.messages import CpuSet
from burstmesh.worker.status_lines import WorkerStatus

logger = logging.getLogger(__name__)

SUPERVISOR_ARGUMENTS = ("-m", "burstmesh.launch.supervisor")
RESTART_DELAY_S = 1.0
CLOSE_TIMEOUT_S = 8.0


class LocalLauncher:
    """Implements Launcher on the running event loop, and replaces a supervisor that dies."""

    def __init__(
        self,
        runtime: Runtime,
        config: LauncherConfig,
        get_environment: Callable[[str], dict[str, str]],
        worker_count: int,
    ) -> None:
        self.on_status: Callable[[str, WorkerStatus], None] = lambda worker_id, status: None
        """Receives the status lines of a pilot's workers."""
        self._runtime = runtime
        self._config = config
        self._setup = SupervisorSetup(config, worker_count)
        self._get_environment = get_environment
        self._environment: dict[str, str] = {}
        if config.kind == "local" and config.worker_cpus >= 1:
            cpu_set = create_cpu_set(worker_count, config.worker_cpus)
            self._environment[CPU_SET_VARIABLE] = format_cpu_set(cpu_set)
        self._worker_ids: set[str] = set()
        self._unsent: list[bytes] = []
        self._writer: asyncio.StreamWriter | None = None
        self._task: asyncio.Task[None] | None = None
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, listener: LauncherListener) -> None:
        self._listener = listener
        self._task = asyncio.get_running_loop().create_task(self._run_supervisors())

    def launch(self, worker_id: str) -> None:
        self._worker_ids.add(worker_id)
        environment = self._environment | self._get_environment(worker_id)
        self._send_request(LaunchRequest(worker_id, environment))

    def terminate(self, worker_id: str) -> None:
        self._send_request(TerminateRequest(worker_id))

    def close(self) -> None:
        """Also wait for the supervisor's clean-up, so that nothing outlives this process."""
        self._worker_ids.clear()
        if self._task:
            self._task.cancel()
        if self._process:
            with contextlib.suppress(OSError):  # The supervisor has already ended.
                self._socket.shutdown(socket.SHUT_RDWR)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(CLOSE_TIMEOUT_S)
            self._kill_orphans()

    def _kill_orphans(self) -> None:
        """A process that has left the process group of a killed supervisor outlives it."""
        if self._config.kind == "local" and self._config.enforcement == "cgroup":
            with contextlib.suppress(OSError):
                get_own_cgroup().kill_orphans()

    def _send_request(self, request: msgspec.Struct) -> None:
        if self._writer and not self._writer.is_closing():
            self._writer.write(encode_line(request))
        else:
            self._unsent.append(encode_line(request))

    def _report_exit(self, worker_id: str, reason: WorkerExit) -> None:
        def deliver_report() -> None:
            if worker_id in self._worker_ids:
                self._worker_ids.remove(worker_id)
                self._listener.handle_worker_exit(worker_id, reason)

        # Through the runtime, so that an exception in the listener stops the process.
        self._runtime.call_later(0, deliver_report)

    async def _run_supervisors(self) -> None:
        while True:
            reason = WorkerExit("killed", "its supervisor process ended")
            try:
                await self._run_supervisor()
            except ConnectionError:
                pass
            except OSError as error:
                reason = WorkerExit("refused", f"cannot start the supervisor process: {error}")
            self._unsent.clear()
            for worker_id in self._worker_ids:
                self._report_exit(worker_id, reason)
            await asyncio.sleep(RESTART_DELAY_S)
            logger.warning("the workers' supervisor process ended; restarting it")
            if self._process:
                self._process.poll()
                self._kill_orphans()

    async def _run_supervisor(self) -> None:
        self._socket, supervisor_end = socket.socketpair()
        with self._socket, supervisor_end:
            reader, writer = await asyncio.open_unix_connection(sock=self._socket.dup())
            # In its own session, a signal to the peer's process group doesn't prevent clean-up.
            self._process = subprocess.Popen(
                [sys.executable, "-P", *(self._config.supervisor or SUPERVISOR_ARGUMENTS)],
                stdin=supervisor_end.fileno(),
                start_new_session=True,
            )
            supervisor_end.close()
            with contextlib.closing(writer):
                writer.writelines([encode_line(self._setup), *self._unsent])
                self._unsent.clear()
                self._writer = writer
                while (line := await reader.readline()).endswith(b"\n"):
                    report = msgspec.json.decode(line, type=ExitReport | StatusReport)
                    if isinstance(report, StatusReport):
                        self.on_status(report.worker_id, report.status)
                    else:
                        self._report_exit(report.worker_id, report.reason)


def create_cpu_set(worker_count: int, worker_cpus: float) -> CpuSet:
    """Return the set of a new launcher, within this process's affinity and CPU quota."""
    cpus = min(worker_count * worker_cpus, len(os.sched_getaffinity(0)), read_enclosing_cpu_quota())
    return CpuSet(secrets.token_hex(8), max(1, int(cpus)))


def create_launcher(
    runtime: Runtime,
    config: LauncherConfig,
    get_environment: Callable[[str], dict[str, str]],
    worker_count: int = 1,
) -> Launcher | None:
    """Return the launcher that `config` describes, or None if workers are started externally."""
    if config.kind == "external":
        return None
    if config.kind == "lambda":
        try:
            from burstmesh.launch.lambda_launcher import LambdaLauncher
        except ModuleNotFoundError as error:
            raise InputError(
                f'launcher.kind = "lambda" needs {error.name}: install burstmesh[lambda]'
            ) from None
        return LambdaLauncher(runtime, config, get_environment, worker_count)
    parse_passed_names(os.environ)  # The supervisor could not report an error in them.
    if config.kind == "local":
        enforcement, description = select_enforcement(config)
        logger.info(description)
        config = msgspec.structs.replace(config, enforcement=enforcement)
    return LocalLauncher(runtime, config, get_environment, worker_count)
