"""Starts a peer's verifier as a child process, whatever the launcher of its pool is."""

import os
import subprocess
import sys
from collections.abc import Callable

from burstmesh.launch.environment import filter_environment
from burstmesh.launch.launcher import LauncherListener, WorkerExit
from burstmesh.launch.local_launcher import create_cpu_set
from burstmesh.launch.supervisor import THREAD_VARIABLES
from burstmesh.runtime import Runtime
from burstmesh.transfer.cpu_set import CPU_SET_VARIABLE, format_cpu_set


class VerifierLauncher:
    """Implements Launcher for one process at a time.

    The process follows the workers' memory plan. Like the peer, it has no enforced cap.
    """

    def __init__(self, runtime: Runtime, get_environment: Callable[[str], dict[str, str]]) -> None:
        self._runtime = runtime
        self._get_environment = get_environment
        self._process: subprocess.Popen[str] | None = None

    def start(self, listener: LauncherListener) -> None:
        self._listener = listener

    def launch(self, worker_id: str) -> None:
        def report_exit(reason: WorkerExit) -> None:
            self._listener.handle_worker_exit(worker_id, reason)

        def wait_for_exit() -> WorkerExit:
            return WorkerExit("error", process.communicate()[1] or f"status {process.returncode}")

        environment = {
            "PYTHONHASHSEED": "0",
            **filter_environment(os.environ, is_command=False),
            **dict.fromkeys(THREAD_VARIABLES, "1"),
            CPU_SET_VARIABLE: format_cpu_set(create_cpu_set(os.cpu_count() or 1, 1)),
            **self._get_environment(worker_id),
        }
        try:
            process = self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "burstmesh.worker.verifier"],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                errors="replace",
                start_new_session=True,
            )
        except OSError as error:
            reason = WorkerExit("refused", str(error))
            self._runtime.call_later(0, lambda: report_exit(reason))
        else:
            self._runtime.submit("verifier", wait_for_exit, report_exit)

    def terminate(self, worker_id: str) -> None:
        self.close()

    def close(self) -> None:
        if self._process:
            self._process.kill()
