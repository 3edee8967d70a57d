"""The script and the resources of a pilot job."""

import math
import os
import shlex
import sys

from burstmesh.config.launcher import MIN_AGGREGATED_WORKERS, LauncherConfig
from burstmesh.launch.batch.systems import JobRequest
from burstmesh.launch.environment import filter_environment
from burstmesh.launch.host_plan import PILOT_BYTES, HostPlan

_IDLE_MARGIN_S = 20.0
"""A running peer cancels its idle jobs before they end by themselves."""
_NODE_VARIABLES = ("BURSTMESH_HOST", "TMPDIR", "XDG_CACHE_HOME")


class PilotJobTemplate:
    def __init__(
        self, config: LauncherConfig, peer_address: str, idle_timeout_s: float, plan: HostPlan
    ) -> None:
        self._config, self._plan = config, plan
        self._command = [
            *(config.program or (sys.executable, "-P", "-m", "burstmesh")),
            *("worker", "--peer", peer_address, "--credential-file", "-"),
            *("--worker-memory", config.worker_memory, "--worker-cpus", f"{config.worker_cpus:g}"),
            *("--enforcement", config.enforcement),
            *("--idle-timeout", f"{idle_timeout_s + _IDLE_MARGIN_S:g}"),
        ]

    def describe_settings(self) -> str:
        """A job is replaced if this changes. It omits the variables, which differ among logins."""
        memory_mib = self._get_memory_mib(self._config.workers_per_job)
        return ascii((self._command, memory_mib, self._config.submit_options))

    def create_request(self, name: str, worker_count: int, token: str) -> JobRequest:
        """The script sets the workers' variables, since a batch system may pass on none."""
        lines = [
            f"export {shlex.quote(f'{variable}={value}')}"
            for variable, value in filter_environment(os.environ, is_command=False).items()
            if variable.isidentifier() and variable.isascii() and variable not in _NODE_VARIABLES
        ]
        command = shlex.join([*self._command, "--workers", str(worker_count)])
        lines += [f"exec {command} <<'END'", token, "END\n"]
        cpu_count = math.ceil(worker_count * self._config.worker_cpus)
        return JobRequest(name, "\n".join(lines), cpu_count, self._get_memory_mib(worker_count))

    def _get_memory_mib(self, worker_count: int) -> int:
        """Request every cap, or what the fastest set of aggregators and caches needs."""
        cap_count = worker_count + (worker_count >= MIN_AGGREGATED_WORKERS)
        sizes = [cap_count * self._config.memory_cap_bytes]
        if worker_count > 1:
            sizes += [option.get_needed_bytes(worker_count) for option in self._plan.options[:1]]
        # A pilot subtracts its own memory from what its cgroup has left after its start.
        return math.ceil((max(sizes) + 2 * PILOT_BYTES) / 2**20)
