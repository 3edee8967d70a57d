"""One worker in a function with a deadline and no inbound connections, such as AWS Lambda.

Give the function 2,300 MB, the longest timeout, and the environment variables BURSTMESH_PEER and
BURSTMESH_CREDENTIAL. Each invocation is one worker, so keep as many running as the pool should
have. Run `burstmesh aggregator` on a host that the functions can reach.
"""

import os
import secrets
import signal
import subprocess
import sys
import time
from typing import Protocol

HAND_OFF_MARGIN_MS = 5000
"""The time before the deadline at which the worker gets SIGTERM. It exits within 2 s."""
POLL_INTERVAL_S = 0.1


class Context(Protocol):
    def get_remaining_time_in_millis(self) -> int: ...


def handle_invocation(event: object, context: Context) -> None:
    """Return shortly before the deadline, or when the peer stops. Raise if the worker fails."""
    name = f"function-{secrets.token_hex(8)}"
    environment = os.environ | {
        "BURSTMESH_PORTS": "none",
        "PYTHONPATH": os.pathsep.join(sys.path),  # The runtime adds the function's packages.
    }
    command = [sys.executable, "-P", "-m", "burstmesh", "worker", "--worker-id", name]
    with subprocess.Popen(command, env=environment) as worker:
        try:
            while worker.poll() is None:
                if context.get_remaining_time_in_millis() <= HAND_OFF_MARGIN_MS:
                    break
                time.sleep(POLL_INTERVAL_S)
        finally:
            worker.terminate()
    # A worker that is still starting has no handler for SIGTERM, and no task.
    if worker.returncode not in (0, -signal.SIGTERM):
        raise RuntimeError(f"worker {name} exited with status {worker.returncode}")
