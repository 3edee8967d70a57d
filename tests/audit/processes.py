"""What /proc shows about the processes under test."""

import contextlib
import os
import re
import signal


def read_process_file(pid: int, name: str) -> str:
    """Return /proc/`pid`/`name`, or "" if the process has ended."""
    try:
        with open(f"/proc/{pid}/{name}", errors="replace") as stream:
            return stream.read()
    except OSError:
        return ""


def list_descendants(pid: int) -> list[int]:
    texts = [read_process_file(pid, f"{thread}/children") for thread in list_threads(pid)]
    children = list(map(int, " ".join(texts).split()))
    return children + [other for child in children for other in list_descendants(child)]


def list_descriptor_targets(pid: int) -> list[str]:
    targets = []
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                targets.append(os.readlink(f"/proc/{pid}/fd/{descriptor}"))
    return targets


def list_workers(pid: int) -> list[int]:
    descendants = list_descendants(pid)
    return [p for p in descendants if "burstmesh.worker" in read_process_file(p, "cmdline")]


def list_threads(pid: int) -> list[str]:
    """Return the directory of each thread, relative to /proc/`pid`."""
    with contextlib.suppress(OSError):
        return [f"task/{name}" for name in os.listdir(f"/proc/{pid}/task")]
    return []


def list_runnable_threads(pid: int) -> set[str]:
    """Return the threads that run or wait for a core."""
    return {
        thread
        for thread in list_threads(pid)
        if read_process_file(pid, f"{thread}/stat").rpartition(")")[2].startswith(" R")
    }


def read_cpu_ticks(pid: int, thread: str = ".") -> int:
    fields = read_process_file(pid, f"{thread}/stat").rpartition(")")[2].split()
    return sum(map(int, fields[11:13]))


def read_helper_ticks(pid: int) -> int:
    """Return the CPU time of the kernels' helper threads. Only they block SIGFPE."""
    return sum(
        read_cpu_ticks(pid, thread)
        for thread in list_threads(pid)
        if (match := re.search(r"SigBlk:\s+(\w+)", read_process_file(pid, f"{thread}/status")))
        and int(match[1], 16) >> (signal.SIGFPE - 1) & 1
        and thread != f"task/{pid}"
    )
