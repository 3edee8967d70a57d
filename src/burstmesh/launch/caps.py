"""The ways of enforcing one worker's memory cap and CPU quota."""

import contextlib
import re
import resource
import subprocess
import sys

from burstmesh.config.launcher import Enforcement, LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch import cap_probe
from burstmesh.launch.cgroups import Cgroup, get_own_cgroup
from burstmesh.launch.duty_cycle import DutyCycle

RLIMIT_NAMES: dict[Enforcement, str] = {"rlimit": "RLIMIT_DATA", "address-space": "RLIMIT_AS"}
PROBE_COMMAND = (sys.executable, "-P", "-S", cap_probe.__file__)


class Caps:
    """No caps at all, for a command that starts its worker on another host."""

    def enter(self) -> None:
        """Apply the memory cap to the calling process, between fork and exec."""

    def set_cpu_quota(self, pid: int, cpus: float | None) -> None:
        """Limit process `pid`, which has entered or is about to, to `cpus` cores, if not None."""

    def is_out_of_memory(self, error_output: str) -> bool:
        """Return whether the process, which has failed, did so because of the cap."""
        return False

    def release(self) -> None:
        """Free what the caps hold, once the process has been reaped."""


class DutyCycleCaps(Caps):
    """A CPU quota by a duty cycle of SIGSTOP and SIGCONT."""

    _duty_cycle: DutyCycle | None = None

    def set_cpu_quota(self, pid: int, cpus: float | None) -> None:
        if self._duty_cycle:
            self._duty_cycle.cancel()
            self._duty_cycle.resume_process()
        self._duty_cycle = DutyCycle(pid, cpus) if cpus else None

    def release(self) -> None:
        if self._duty_cycle:
            self._duty_cycle.cancel()


class CgroupCaps(DutyCycleCaps):
    def __init__(self, cgroup: Cgroup, memory_cap_bytes: int) -> None:
        self.cgroup = cgroup
        cgroup.set_memory_cap(memory_cap_bytes)
        cgroup.watch_oom_events()

    def enter(self) -> None:
        self.cgroup.enter()

    def set_cpu_quota(self, pid: int, cpus: float | None) -> None:
        if self.cgroup.has_cpu_controller:
            self.cgroup.set_cpu_quota(cpus)
        else:
            super().set_cpu_quota(pid, cpus)

    def is_out_of_memory(self, error_output: str) -> bool:
        return self.cgroup.has_exceeded_cap()

    def release(self) -> None:
        super().release()
        with contextlib.suppress(OSError):
            self.cgroup.kill_processes()  # A custom model may have started some.
        self.cgroup.remove()


class RlimitCaps(DutyCycleCaps):
    """A memory cap by an rlimit.

    RLIMIT_DATA counts every private writable mapping, whether resident, swapped or untouched.
    RLIMIT_AS also counts libraries, so it is a soft limit, which the worker raises by their size.
    """

    def __init__(self, enforcement: Enforcement, memory_cap_bytes: int) -> None:
        self._resource: int = getattr(resource, RLIMIT_NAMES[enforcement])
        self._memory_cap_bytes = memory_cap_bytes

    def enter(self) -> None:
        _, inherited = resource.getrlimit(self._resource)
        limit = self._memory_cap_bytes
        if inherited != resource.RLIM_INFINITY:
            limit = min(limit, inherited)
        hard_limit = inherited if self._resource == resource.RLIMIT_AS else limit
        resource.setrlimit(self._resource, (limit, hard_limit))

    def is_out_of_memory(self, error_output: str) -> bool:
        pattern = "MemoryError|can('|no)t (allocate memory|start new thread)|failed to map segment"
        return re.search(pattern, error_output, re.I) is not None


def enter_leaf_cgroup(config: LauncherConfig) -> None:
    """Call it before starting any child, which would keep the workers from getting cgroups."""
    if config.enforcement in ("auto", "cgroup"):  # Any peer may launch an audit worker.
        with contextlib.suppress(OSError):  # `select_enforcement` reports the cause.
            get_own_cgroup()


def select_enforcement(config: LauncherConfig) -> tuple[Enforcement, str]:
    """Return the first allowed mechanism that passes a test, and a sentence that describes it."""
    prefix = f"worker caps: {config.worker_memory} and {config.worker_cpus:g} CPU each, enforced by"
    reasons = []
    if config.enforcement in ("auto", "cgroup"):
        try:
            return "cgroup", f"{prefix} cgroup v{_probe_cgroup(config.worker_cpus)}"
        except OSError as error:
            reasons.append(f"cannot use cgroups: {error}")
    for enforcement, name in RLIMIT_NAMES.items():
        if config.enforcement in ("auto", "rlimit", enforcement):
            if _run_probe("rlimit", getattr(resource, name)):
                reason = "; ".join(reasons) or "as configured"
                kind = "a hard rlimit" if enforcement == "rlimit" else "an rlimit"
                return enforcement, f"{prefix} {kind}, {name} ({reason})"
            reasons.append(f"the kernel does not enforce {name}")
    raise InputError(
        f'launcher.enforcement is "{config.enforcement}", but no memory cap holds: '
        + "; ".join(reasons)
    )


def _probe_cgroup(cpus: float) -> int:
    """Return the cgroup version. Raise OSError unless a new group's memory cap holds."""
    parent = get_own_cgroup().create_owned_child()
    try:
        child = parent.create_child("probe")
        child.set_memory_cap(cap_probe.CGROUP_CAP_BYTES)
        if not _run_probe("cgroup", *child.get_membership_paths()):
            raise OSError("a test process was not held to its group's memory limit")
        if child.has_cpu_controller:
            child.set_cpu_quota(cpus)
    finally:
        parent.remove()
    return parent.version


def _run_probe(*arguments: object) -> bool:
    command = [*PROBE_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
    return result.stdout == b"enforced\n"
