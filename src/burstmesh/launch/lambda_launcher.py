"""The launcher that runs each worker as one synchronous invocation of an AWS Lambda function.

examples/function/handler.py is the function. It returns before its deadline, and the pool then
launches another worker, with a new credential.
"""

import asyncio
import contextlib
import json
import threading
from collections.abc import Callable
from functools import partial

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, NoCredentialsError, ReadTimeoutError

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.launcher import LauncherListener, WorkerExit
from burstmesh.launch.supervisor import TERMINATION_GRACE_S
from burstmesh.runtime import Runtime

READ_TIMEOUT_S = 930
"""Lambda's longest function timeout, 900 s, plus a cold start."""
_COMPLETED = WorkerExit(
    "exited", "the invocation ended before its worker was ready; check the function's timeout"
)
"""The pool shows the detail of this kind only if the worker was not ready."""


class LambdaLauncher:
    """Implements Launcher with one thread for each invocation, which waits for its response."""

    def __init__(
        self,
        runtime: Runtime,
        config: LauncherConfig,
        get_environment: Callable[[str], dict[str, str]],
        worker_count: int,
    ) -> None:
        self._runtime = runtime
        self._config = config
        self._get_environment = get_environment
        self._worker_ids: set[str] = set()
        client_config = Config(
            read_timeout=READ_TIMEOUT_S,
            retries={"total_max_attempts": 1},  # A retry would reuse the worker id.
            max_pool_connections=max(1, worker_count),
            tcp_keepalive=True,
        )
        try:
            session = boto3.Session()
            self._client = session.client("lambda", config=client_config)
            if session.get_credentials() is None:  # The client would never look for them again.
                raise NoCredentialsError
        except (BotoCoreError, ClientError, ValueError) as error:
            raise InputError(
                f'launcher.kind is "lambda", but the AWS configuration is unusable: {error}'
            ) from None

    def start(self, listener: LauncherListener) -> None:
        self._listener = listener
        self._loop = asyncio.get_running_loop()

    def launch(self, worker_id: str) -> None:
        environment = self._get_environment(worker_id)
        event = {
            "worker_id": worker_id,
            "peer": environment["BURSTMESH_PEER"],
            "credential": environment["BURSTMESH_CREDENTIAL"],
            "worker_memory": self._config.memory_cap_bytes,
            "worker_cpus": self._config.worker_cpus,
        }

        def run_invocation() -> None:
            reason = self._invoke_function(json.dumps(event))
            with contextlib.suppress(RuntimeError):  # The event loop has closed.
                self._loop.call_soon_threadsafe(self._report_exit, worker_id, reason)

        self._worker_ids.add(worker_id)
        try:
            threading.Thread(target=run_invocation, name=worker_id, daemon=True).start()
        except RuntimeError as error:
            reason = WorkerExit("refused", str(error))
            self._runtime.call_later(0, partial(self._report_exit, worker_id, reason))

    def terminate(self, worker_id: str) -> None:
        """Lambda cannot cancel an invocation, so one that does not end is abandoned.

        Its worker exits when the pool closes its link or refuses its registration.
        """
        report_exit = partial(self._report_exit, worker_id, WorkerExit("killed"))
        self._runtime.call_later(TERMINATION_GRACE_S, report_exit)

    def close(self) -> None:
        """The workers exit when their links to the peer close."""
        self._worker_ids.clear()

    def _invoke_function(self, payload: str) -> WorkerExit:
        try:
            response = self._client.invoke(FunctionName=self._config.function, Payload=payload)
            body = response["Payload"].read()
            if "FunctionError" not in response:
                return _COMPLETED
            failure = json.loads(body)
            message = str(failure.get("errorMessage", failure))
        except ReadTimeoutError:  # A firewall has dropped the idle connection.
            return WorkerExit("exited", f"Lambda has not responded for {READ_TIMEOUT_S} s")
        except Exception as error:  # Without a report, the pool would never replace this launch.
            return WorkerExit("refused", f"cannot invoke {self._config.function}: {error}")
        if "Task timed out" in message:
            return _COMPLETED
        is_over_cap = failure.get("errorType") == "MemoryError"
        return WorkerExit("out_of_memory" if is_over_cap else "error", message)

    def _report_exit(self, worker_id: str, reason: WorkerExit) -> None:
        if worker_id in self._worker_ids:
            self._worker_ids.remove(worker_id)
            self._listener.handle_worker_exit(worker_id, reason)
