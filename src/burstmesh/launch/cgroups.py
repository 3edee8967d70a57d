"""Linux control groups, version 2 or 1. Groups are only ever created beneath this process's own."""

import contextlib
import errno
import fcntl
import math
import os
import re
import secrets
import signal
from collections.abc import Iterator
from pathlib import Path

V1_CONTROLLERS = ("memory", "cpu", "cpuacct")
LEAF_NAME = "burstmesh-main"
OWNED_PREFIX = "burstmesh-pid"
"""Earlier versions remove the groups that match "burstmesh-[0-9]*", whatever their locks."""
PROCESS_DIRECTORY = Path("/proc/self")
_MAX_CHARGE_BYTES = 1 << 20
"""A larger allocation fails without a kill, so a group's peak is this close to its exceeded cap."""
MIN_QUOTA_US = 1_000
CFS_PERIOD_US = 20_000
"""Bounds how long a throttled worker is unresponsive. See journal/worker-caps.md."""


class Cgroup:
    """One group: a directory for each controller, which under version 2 are all the same.

    Under version 2, "cpu" is absent if that controller is not delegated.
    """

    def __init__(self, version: int, directories: dict[str, Path]) -> None:
        self.version = version
        self.directories = directories
        self._period_us = 0
        self._locks = contextlib.ExitStack()
        self._oom_counters: list[int] = []
        """Under version 1, the eventfds of `watch_oom_events`: the parent's, and this group's."""

    @property
    def has_cpu_controller(self) -> bool:
        return "cpu" in self.directories

    def get_child(self, name: str) -> "Cgroup":
        return Cgroup(self.version, {key: path / name for key, path in self.directories.items()})

    def create_child(self, name: str) -> "Cgroup":
        if self.version == 2:
            controllers = "+memory +cpu" if self.has_cpu_controller else "+memory"
            self._write_file("memory", "cgroup.subtree_control", controllers)
        child = self.get_child(name)
        try:
            for path in child.directories.values():
                path.mkdir(exist_ok=True)
        except OSError:
            child.remove()
            raise
        return child

    def create_owned_child(self) -> "Cgroup":
        """Create a child that this process owns, and remove those that dead processes left.

        The owner holds a lock on each directory. A process id has no meaning in another namespace.
        """
        self.kill_orphans()
        for parent in set(self.directories.values()):
            for path in parent.glob(f"{OWNED_PREFIX}[0-9]*"):
                with contextlib.suppress(OSError), _lock_directory(path):
                    _remove_tree(path)
        while True:
            child = self.create_child(f"{OWNED_PREFIX}{os.getpid()}-{secrets.token_hex(4)}")
            try:
                for path in set(child.directories.values()):
                    child._locks.enter_context(_lock_directory(path))
                return child
            except (BlockingIOError, FileNotFoundError):
                child.remove()  # Another process took it for a leftover before it was locked.

    def kill_orphans(self) -> None:
        """Kill all processes in the workers' groups that dead owners have created here."""
        for path in self.directories["memory"].glob(f"{OWNED_PREFIX}[0-9]*"):
            with contextlib.suppress(OSError), _lock_directory(path):
                for directory in [*path.glob("worker-*"), *path.glob("cpu-set/worker-*")]:
                    Cgroup(self.version, {"memory": directory}).kill_processes()

    def remove(self) -> None:
        """Remove this group and its descendants, except those that still contain a process."""
        for root in set(self.directories.values()):
            _remove_tree(root)
        self._locks.close()
        while self._oom_counters:
            os.close(self._oom_counters.pop())

    def kill_processes(self) -> None:
        for pid in self._read_file("memory", "cgroup.procs").split():
            with contextlib.suppress(ProcessLookupError):
                if int(pid):  # Version 2 lists a process of another PID namespace as 0.
                    os.kill(int(pid), signal.SIGKILL)

    def enter(self) -> None:
        """Move the calling process into this group. Under version 1 it must be single-threaded."""
        for path in self.get_membership_paths():
            path.write_text("0")

    def get_membership_paths(self) -> set[Path]:
        # "tasks" moves one thread, which avoids the kernel's global thread-group lock.
        name = "cgroup.procs" if self.version == 2 else "tasks"
        return {path / name for path in self.directories.values()}

    def set_memory_cap(self, cap_bytes: int) -> None:
        """Cap resident memory at `cap_bytes`, with no swap."""
        if self.version == 2:
            self._write_file("memory", "memory.max", cap_bytes)
            swap_file, swap_bytes = "memory.swap.max", 0
        else:
            self._write_file("memory", "memory.limit_in_bytes", cap_bytes)
            self._write_file("memory", "memory.swappiness", 0)
            swap_file, swap_bytes = "memory.memsw.limit_in_bytes", cap_bytes
        # The file is absent from kernels without swap accounting.
        if (self.directories["memory"] / swap_file).exists():
            self._write_file("memory", swap_file, swap_bytes)

    def set_cpu_quota(self, cpus: float | None) -> None:
        """Limit the group to `cpus` cores. With None, only its ancestors' quotas apply."""
        if cpus is None:
            name, value = ("cpu.max", "max") if self.version == 2 else ("cpu.cfs_quota_us", "-1")
            self._write_file("cpu", name, value)
            return
        period_us = min(max(CFS_PERIOD_US, round(MIN_QUOTA_US / cpus)), 1_000_000)
        quota_us = max(round(cpus * period_us), MIN_QUOTA_US)
        if self.version == 2:
            self._write_file("cpu", "cpu.max", f"{quota_us} {period_us}")
            return
        if period_us != self._period_us:  # Each write makes the kernel visit every group.
            self._write_file("cpu", "cpu.cfs_period_us", period_us)
            self._period_us = period_us
        try:
            self._write_file("cpu", "cpu.cfs_quota_us", quota_us)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            self.set_cpu_quota(None)  # Version 1 refuses a quota above that of an ancestor.

    def get_cpu_seconds(self) -> float:
        if self.version == 2:
            return self._read_key("cpuacct", "cpu.stat", "usage_usec") / 1e6
        return int(self._read_file("cpuacct", "cpuacct.usage")) / 1e9

    def get_peak_memory_bytes(self) -> int | None:
        """Return the peak usage, page cache included; None under version 2 before Linux 5.19."""
        name = "memory.peak" if self.version == 2 else "memory.max_usage_in_bytes"
        exists = (self.directories["memory"] / name).exists()
        return int(self._read_file("memory", name)) if exists else None

    def get_oom_kill_count(self) -> int:
        name = "memory.events" if self.version == 2 else "memory.oom_control"
        return self._read_key("memory", name, "oom_kill")

    def watch_oom_events(self) -> None:
        """Version 1 notifies a group that reaches its limit, and all descendants of that group.

        So only the notifications that this group's parent lacks are for this group's limit.
        """
        if self.version == 1:
            with contextlib.suppress(OSError):  # PREEMPT_RT and sandboxes have no notifications.
                for path in (self.directories["memory"].parent, self.directories["memory"]):
                    self._oom_counters.append(_open_oom_counter(path))

    def has_exceeded_cap(self) -> bool:
        """Call it once. The kernel also counts a kill for an ancestor's or the machine's limit."""
        if not self.get_oom_kill_count():
            return False
        if self.version == 2:
            return self._read_key("memory", "memory.events", "oom") > 0
        if len(self._oom_counters) == 2:
            # The kernel notifies the parent first, so its counter is read last.
            own_count, parent_count = map(_read_counter, reversed(self._oom_counters))
            if own_count <= parent_count:
                return False
        cap_bytes = int(self._read_file("memory", "memory.limit_in_bytes"))
        paths = self.directories["memory"].glob("memory.*max_usage_in_bytes")  # Also with swap.
        return any(int(path.read_text()) > cap_bytes - _MAX_CHARGE_BYTES for path in paths)

    def _write_file(self, controller: str, name: str, value: object) -> None:
        (self.directories[controller] / name).write_text(str(value))

    def _read_file(self, controller: str, name: str) -> str:
        return (self.directories[controller] / name).read_text()

    def _read_key(self, controller: str, name: str, key: str) -> int:
        values = dict(line.split() for line in self._read_file(controller, name).splitlines())
        return int(values.get(key, 0))


def get_own_cgroup() -> Cgroup:
    """Return the group beneath which this process creates others. Raises OSError if it has none.

    Version 2 lets a group have either processes or capped children. So a process that is alone in
    its group moves into a leaf, and it and its descendants then create groups beside that leaf.
    """
    directories = _find_own_directories()
    if all(controller in directories for controller in V1_CONTROLLERS):
        return Cgroup(1, {controller: directories[controller] for controller in V1_CONTROLLERS})
    if "" not in directories:
        raise OSError("no cgroup file system is mounted")
    path = directories[""].parent if directories[""].name == LEAF_NAME else directories[""]
    delegated = (path / "cgroup.controllers").read_text().split()
    if "memory" not in delegated:
        raise OSError(f"the memory controller is not delegated to {path}")
    own = Cgroup(2, {name: path for name in V1_CONTROLLERS if name != "cpu" or name in delegated})
    if (path / "cgroup.procs").read_text().split() == [str(os.getpid())]:
        (path / LEAF_NAME).mkdir(exist_ok=True)
        own.get_child(LEAF_NAME).enter()
    return own


def read_enclosing_cpu_quota() -> float:
    """Return the lowest quota, in cores, of this process's group and its visible ancestors."""
    directories = _find_own_directories()
    own = directories.get("cpu") or directories.get("")
    names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if "cpu" in directories else ("cpu.max",)
    cpus = math.inf
    for path in (own, *own.parents) if own else ():
        if (path / names[0]).exists():
            quota_us, period_us = " ".join((path / name).read_text() for name in names).split()
            if quota_us not in ("max", "-1"):
                cpus = min(cpus, int(quota_us) / int(period_us))
    return cpus


def read_enclosing_memory_limit(is_hard: bool = False) -> float:
    """Return the lowest limit, in bytes, of this process's group and its visible ancestors.

    Without `is_hard` that includes `memory.high`, above which the kernel throttles a group.
    """
    return min((limit_bytes for _, limit_bytes in _read_memory_limits(is_hard)), default=math.inf)


def read_free_memory_bytes() -> float:
    """Return what those limits leave beside their groups' memory that cannot be evicted."""
    return min((free_bytes for _, _, free_bytes in list_memory_limits()), default=math.inf)


def list_memory_limits() -> list[tuple[Path, int, int]]:
    """Return the directory, the limit and the free bytes for each of the enclosing limits."""
    limits = []
    for path, limit_bytes in _read_memory_limits(is_hard=False):
        values: dict[str, str] = {}
        with contextlib.suppress(OSError, ValueError):  # A sandbox may lack the file.
            values = dict(map(str.split, (path / "memory.stat").read_text().splitlines()))
        keys = ("total_rss", "total_shmem") if "total_rss" in values else ("anon", "shmem")
        used_bytes = sum(int(values.get(key, 0)) for key in keys)
        limits.append((path, limit_bytes, limit_bytes - used_bytes))
    return limits


def _read_memory_limits(is_hard: bool) -> list[tuple[Path, int]]:
    directories, limits = _find_own_directories(), []
    own = directories.get("memory") or directories.get("")
    names = ["memory.limit_in_bytes" if "memory" in directories else "memory.max"]
    for path in (own, *own.parents) if own else ():
        for name in names if is_hard else [*names, "memory.high"]:
            with contextlib.suppress(OSError, ValueError):  # Version 2 has "max" for no limit.
                limits.append((path, int((path / name).read_text())))
    return limits


@contextlib.contextmanager
def _lock_directory(path: Path) -> Iterator[None]:
    """Raise BlockingIOError if `path` is locked, and FileNotFoundError if it has been removed."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        path.stat()
        yield
    finally:
        os.close(descriptor)


def _open_oom_counter(path: Path) -> int:
    """Return an eventfd that counts the OOM notifications of the version 1 group at `path`."""
    with contextlib.ExitStack() as on_error, open(path / "memory.oom_control") as control:
        on_error.callback(os.close, descriptor := os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK))
        (path / "cgroup.event_control").write_text(f"{descriptor} {control.fileno()}")
        on_error.pop_all()
    return descriptor


def _read_counter(descriptor: int) -> int:
    with contextlib.suppress(BlockingIOError):
        return os.eventfd_read(descriptor)
    return 0


def _remove_tree(root: Path) -> None:
    for path, _, _ in os.walk(root, topdown=False):
        with contextlib.suppress(OSError):
            os.rmdir(path)


def _read_process_lines(name: str) -> list[str]:
    """The paths in these files are bytes in any encoding, and only a newline ends a line."""
    return os.fsdecode((PROCESS_DIRECTORY / name).read_bytes()).split("\n")[:-1]


def _unescape_path(field: str) -> str:
    """mountinfo gives white space and backslashes as octal escapes."""
    return re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), field)


def _find_own_directories() -> dict[str, Path]:
    """Map each controller to this process's directory. The key of version 2 is ""."""
    memberships: dict[str, Path] = {}
    for line in _read_process_lines("cgroup"):
        _, controllers, membership = line.split(":", 2)
        memberships |= dict.fromkeys(controllers.split(","), Path(membership))
    directories = {}
    for line in _read_process_lines("mountinfo"):
        fields = line.split(" ")
        root, mount_point = map(_unescape_path, fields[3:5])
        file_system, options = fields[-3], fields[-1]
        for controller in {"cgroup": options.split(","), "cgroup2": [""]}.get(file_system, []):
            if controller in memberships and memberships[controller].is_relative_to(root):
                directories[controller] = mount_point / memberships[controller].relative_to(root)
    return directories
