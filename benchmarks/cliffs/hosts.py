"""A pilot in a network namespace, whose compute threads have a CPU quota. It needs cgroups v1.

Only compute threads are slowed, since imports and messages do not shrink with the model.
"""

import contextlib
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.harness.accounting import get_cgroup_prefix
from benchmarks.harness.network import Namespace
from benchmarks.machines.processes import kill_process_tree, start_child
from burstmesh.launch.cgroups import MIN_QUOTA_US, Cgroup
from burstmesh.testbed.worker_events import read_events

MIN_PERIOD_US = 8000
OVERHEAD_CORES = 0.9
STARTUP_S = 12.0
"""After this time, the workers' threads are listed only every `SCAN_INTERVAL_S`."""
SCAN_INTERVAL_S = 0.5
SLOW_CLOCK_DIRECTORY = Path(__file__).with_name("slow_clock")


@dataclass(frozen=True, kw_only=True)
class HostSettings:
    core_count: int = 2
    compute_cores: float = 0.25
    """The quota of all its compute threads together."""
    worker_count: int = 3
    worker_memory: str = "256MiB"
    accepts_connections: bool = True
    faults: str = "none"


def set_quota(cgroup: Cgroup, cores: float | None) -> None:
    """Like `Cgroup.set_cpu_quota`, with a period that is short even for a scaled-down step."""
    period_us = max(MIN_PERIOD_US, int(MIN_QUOTA_US / (cores or 1)) + 1)
    quota_path = cgroup.directories["cpu"] / "cpu.cfs_quota_us"
    quota_path.write_text("-1")
    quota_path.with_name("cpu.cfs_period_us").write_text(str(period_us))
    if cores:
        quota_path.write_text(str(max(MIN_QUOTA_US, int(cores * period_us))))


def _list_threads(cgroup: Cgroup) -> set[str]:
    return set((cgroup.directories["cpu"] / "tasks").read_text().split())


class Host:
    """`command` is that of its pilot, without the options that `settings` give."""

    def __init__(
        self,
        path_prefix: Path,
        cgroup: Cgroup,
        namespace: Namespace,
        command: Sequence[str],
        settings: HostSettings,
    ) -> None:
        self._path_prefix, self._cgroup, self._settings = path_prefix, cgroup, settings
        self._command_prefix = (*get_cgroup_prefix(cgroup), *namespace.command_prefix)
        self._command = command
        self.compute_cgroup = cgroup.create_child("compute")
        self._thread_cgroups: list[Cgroup] = []
        self._scanned_at = 0.0
        self.start_count = 0
        self.ready_at: float | None = None
        """When its first worker became ready, or None while it has none."""
        set_quota(cgroup, settings.core_count + OVERHEAD_CORES)
        self.set_speed(1.0)
        self.start()

    @property
    def capacity(self) -> float:
        """The cores that its workers can use now."""
        return self._settings.compute_cores * self.speed if self.ready_at else 0.0

    def start(self) -> None:
        """Start a pilot, which names another machine than the previous one."""
        self.start_count += 1
        settings, path = self._settings, Path(f"{self._path_prefix}-{self.start_count}")
        self._events_path, self._started_at = path.with_suffix(".jsonl"), time.time()
        environment = {
            "BURSTMESH_HOST": path.name,
            "BURSTMESH_PASS_ENVIRONMENT": "SLOW_CLOCK_FACTOR",
            "SLOW_CLOCK_FACTOR": str(settings.core_count / settings.compute_cores),
            "PYTHONPATH": str(SLOW_CLOCK_DIRECTORY),
        } | ({} if settings.accepts_connections else {"BURSTMESH_PORTS": "none"})
        options = [f"--workers={settings.worker_count}", f"--event-log={self._events_path}"]
        options += [f"--worker-memory={settings.worker_memory}", "--enforcement=rlimit"]
        options.append(f"--faults={settings.faults}")
        command = [*self._command_prefix, *self._command, *options]
        self._process = start_child(command, path.with_suffix(".log"), environment)

    def kill(self) -> None:
        if self._process.returncode is None:
            kill_process_tree(self._process)
        self.ready_at = None

    def restart(self) -> None:
        self.kill()
        self.start()

    def set_speed(self, speed: float) -> None:
        """Give the compute threads `speed` times their usual quota."""
        self.speed, cores = speed, self._settings.compute_cores * speed
        set_quota(self.compute_cgroup, None)  # A child's quota must not exceed its parent's.
        for cgroup in self._thread_cgroups:
            set_quota(cgroup, cores / self._settings.core_count)
        set_quota(self.compute_cgroup, cores)

    def assign_threads(self) -> None:
        """Give each new thread of a worker, but the main one, its quota. Update `ready_at`."""
        now = time.time()
        is_starting = now < self._started_at + STARTUP_S
        if self._process.returncode is not None:
            return
        if not is_starting and now < self._scanned_at + SCAN_INTERVAL_S:
            return
        self._scanned_at = now
        events = [e for e in read_events(self._events_path) if e.worker_id.startswith("pilot")]
        if not self.ready_at and any(event.event == "ready" for event in events):
            self.ready_at = now
        unassigned = _list_threads(self._cgroup)
        for pid in {str(event.pid) for event in events if event.event == "start"} & unassigned:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has ended.
                for thread_id in (set(os.listdir(f"/proc/{pid}/task")) - {pid}) & unassigned:
                    for path in self._find_thread_cgroup().get_membership_paths():
                        path.write_text(thread_id)

    def _find_thread_cgroup(self) -> Cgroup:
        if self._settings.core_count == 1:
            return self.compute_cgroup
        for cgroup in self._thread_cgroups:
            if not _list_threads(cgroup):
                return cgroup
        cgroup = self.compute_cgroup.create_child(str(len(self._thread_cgroups)))
        set_quota(cgroup, self._settings.compute_cores * self.speed / self._settings.core_count)
        self._thread_cgroups.append(cgroup)
        return cgroup
