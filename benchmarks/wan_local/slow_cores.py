"""Emulates slower cores with a CPU quota for each thread of a process. It needs cgroups v1.

One quota for the whole process would let a single busy thread run at full speed.
"""

import contextlib
import os

from burstmesh.errors import InputError
from burstmesh.launch.cgroups import MIN_QUOTA_US, Cgroup


class ThreadQuotas:
    def __init__(self, cgroup: Cgroup, core_speed: float) -> None:
        if cgroup.version != 1:
            raise InputError("a CPU quota for each thread needs cgroups v1")
        self._directory = cgroup.directories["cpu"]
        self._period_us = round(MIN_QUOTA_US / core_speed)

    def assign_threads(self, pid: int) -> None:
        """Give each new thread of `pid` its quota, and remove that which children inherited."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has ended.
            for path in self._directory.glob("thread-*"):
                for thread_id in (path / "tasks").read_text().split():
                    if path.name != f"thread-{thread_id}":
                        (self._directory / "tasks").write_text(thread_id)
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                if not (path := self._directory / f"thread-{thread_id}").exists():
                    path.mkdir()
                    (path / "cpu.cfs_period_us").write_text(str(self._period_us))
                    (path / "cpu.cfs_quota_us").write_text(str(MIN_QUOTA_US))
                    (path / "tasks").write_text(thread_id)
