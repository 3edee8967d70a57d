"""CPU, memory and worker time, as the kernel and the fault injector's log report them."""

import contextlib
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

from benchmarks.harness.report import Figures
from burstmesh.config.sizes import parse_size
from burstmesh.launch.cgroups import Cgroup, get_own_cgroup
from burstmesh.testbed.worker_events import WorkerEvent, count_faults

EXIT_TIMEOUT_S = 30.0


@contextlib.contextmanager
def create_cgroup() -> Iterator[Cgroup]:
    cgroup = get_own_cgroup().create_owned_child()
    try:
        # With the default weight, the whole group would count as one of the machine's processes.
        name, weight = ("cpu.shares", 262144) if cgroup.version == 1 else ("cpu.weight", 10000)
        (cgroup.directories["cpu"] / name).write_text(str(weight))
        # If the benchmark does not fit, the kernel kills its processes and no others.
        cgroup.set_memory_cap(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * 24 // 25)
        yield cgroup
    finally:
        _wait_until_empty(cgroup)
        cgroup.remove()


def _wait_until_empty(cgroup: Cgroup) -> None:
    """On a saturated machine a supervisor outlives its peer, and still reads these groups."""
    deadline = time.monotonic() + EXIT_TIMEOUT_S
    while time.monotonic() < deadline:
        children = [path.name for path in cgroup.directories["cpu"].iterdir() if path.is_dir()]
        if not any(list_processes(cgroup.get_child(name)) for name in children):
            return
        time.sleep(0.1)


def get_process_files(cgroup: Cgroup) -> list[Path]:
    return [path / "cgroup.procs" for path in set(cgroup.directories.values())]


def list_processes(cgroup: Cgroup) -> list[int]:
    return [int(pid) for pid in (cgroup.directories["cpu"] / "cgroup.procs").read_text().split()]


def get_cgroup_prefix(cgroup: Cgroup) -> tuple[str, ...]:
    """Return the arguments that make a command run in `cgroup`."""
    moves = "".join(f"echo $$ > '{path}' && " for path in get_process_files(cgroup))
    return ("sh", "-c", f'{moves}exec "$@"', "sh")


def read_status_bytes(pid: int, key: str) -> int:
    """Return the size named `key`, such as "VmRSS", in the process's /proc status."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{key}:")[2].split()[0]) * 1024


def get_peak_resident_bytes(pid: int) -> int:
    """Unlike a cgroup's peak, this excludes the page cache, which the kernel can reclaim."""
    return read_status_bytes(pid, "VmHWM")


def list_ready_pids(events: Sequence[WorkerEvent]) -> list[int]:
    exited_ids = {event.worker_id for event in events if event.event == "exit"}
    return [e.pid for e in events if e.event == "ready" and e.worker_id not in exited_ids]


def read_thread_seconds(events: Sequence[WorkerEvent]) -> dict[int, list[float]]:
    """Return, by pid, the CPU seconds of each ready worker's threads in order of creation."""
    seconds = {}
    for pid in list_ready_pids(events):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            paths = [thread / "schedstat" for thread in Path(f"/proc/{pid}/task").iterdir()]
            seconds[pid] = [int(path.read_text().split()[0]) / 1e9 for path in paths]
    return seconds


def get_transfer_fraction(
    first: dict[int, list[float]], last: dict[int, list[float]]
) -> float | None:
    """Return the share of CPU time outside the compute threads, of the workers in both samples.

    The kernel knows no thread names. Every worker creates its compute thread at the same index,
    which is taken to be the one with the most CPU time, apart from the main thread's.
    """
    totals: defaultdict[int, float] = defaultdict(float)
    for pid in first.keys() & last.keys():
        for index, (before, after) in enumerate(zip_longest(first[pid], last[pid], fillvalue=0.0)):
            totals[index] += max(after - before, 0.0)
    compute_s = max((seconds for index, seconds in totals.items() if index), default=0.0)
    return 1 - compute_s / sum(totals.values()) if compute_s else None


def summarize_workers(
    logs: Sequence[Sequence[WorkerEvent]], cap: str, start: float, stop: float, token_count: int
) -> Figures:
    """Return the figures of the Unix time interval from `start` to `stop`.

    Memory peaks, memory kills and errors cover the whole run.
    """
    worker_seconds = 0.0
    for log in logs:
        exit_times = {event.worker_id: event.time for event in log if event.event == "exit"}
        for event in log:
            if event.event == "start":
                seconds = min(exit_times.get(event.worker_id, stop), stop) - max(event.time, start)
                worker_seconds += max(seconds, 0)
    gigabyte_seconds = worker_seconds * parse_size(cap) / 1e9
    events = [event for log in logs for event in log]
    whole = count_faults(events)
    measured = count_faults(event for event in events if start <= event.time <= stop)
    return {
        "mean_workers": worker_seconds / (stop - start),
        "worker_gb_s_per_million_tokens": gigabyte_seconds / token_count * 1e6,
        "worker_peak_mib": whole.peak_memory_bytes >> 20,
        "launches": measured.launches,
        "slowdowns": measured.slowdowns,
        "kills": measured.kills,
        "memory_kills": whole.out_of_memory,
        "worker_errors": whole.errors,
        "worker_error_causes": dict(
            Counter(re.sub(r"\d+", "N", e.error) for e in events if e.reason == "error")
        ),
    }
