"""One worker in a function with a deadline and no inbound connections, such as AWS Lambda.

Give the function 2,300 MB and the longest timeout. A peer with `launcher.kind = "lambda"` invokes
it, with its address and a new credential in each event. For any other caller, set the environment
variables BURSTMESH_PEER and BURSTMESH_CREDENTIAL.

Run `burstmesh aggregator` in the functions' zone: egress can cost ten times the compute otherwise.
"""

import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from typing import Protocol

HAND_OFF_MARGIN_MS = 5000
"""The least time before the deadline at which the worker gets SIGTERM. It exits within 2 s."""
MAX_JITTER_FRACTION = 0.1
"""Of the timeout, so that workers that start together do not end together."""
POLL_INTERVAL_S = 0.1
ERROR_TAIL_LENGTH = 4096
OUT_OF_MEMORY_STATUS = 71
KILLED_STATUS = 137


class Context(Protocol):
    def get_remaining_time_in_millis(self) -> int: ...


def handle_invocation(event: object, context: Context) -> None:
    """Return shortly before the deadline, or when the peer stops. Raise if the worker fails."""
    settings = event if isinstance(event, dict) else {}
    name = settings.get("worker_id", f"function-{secrets.token_hex(8)}")
    environment = os.environ | {
        "BURSTMESH_PORTS": "none",
        "PYTHONPATH": os.pathsep.join(sys.path),  # The runtime adds the function's packages.
    }
    if "credential" in settings:
        environment["BURSTMESH_CREDENTIAL"] = settings["credential"]
    command = [sys.executable, "-P", "-m", "burstmesh", "worker", f"--worker-id={name}"]
    for key in ("peer", "worker_memory", "worker_cpus"):
        if key in settings:
            command.append(f"--{key.replace('_', '-')}={settings[key]}")
    jitter_ms = random.uniform(0, MAX_JITTER_FRACTION) * context.get_remaining_time_in_millis()
    with tempfile.TemporaryFile("w+", errors="replace") as error_file:
        with subprocess.Popen(command, env=environment, stderr=error_file) as worker:
            try:
                while worker.poll() is None:
                    if context.get_remaining_time_in_millis() <= HAND_OFF_MARGIN_MS + jitter_ms:
                        break
                    time.sleep(POLL_INTERVAL_S)
            finally:
                has_ended_early = worker.poll() is not None
                worker.terminate()
        error_file.seek(0)
        errors = error_file.read()
    sys.stderr.write(errors)
    if has_ended_early and worker.returncode in (KILLED_STATUS, -signal.SIGKILL):
        raise RuntimeError("the worker was killed; the function may have too little memory")
    # A worker that is still starting has no handler for SIGTERM, and no task.
    if (status := worker.returncode) not in (0, -signal.SIGTERM, KILLED_STATUS):
        error_type = MemoryError if status == OUT_OF_MEMORY_STATUS else RuntimeError
        raise error_type(f"the worker exited with status {status}:\n{errors[-ERROR_TAIL_LENGTH:]}")
