"""What /proc shows about the processes under test."""

import contextlib
import os
from collections import defaultdict


def read_process_file(pid: int, name: str) -> str:
    """Return /proc/`pid`/`name`, or "" if the process has ended."""
    try:
        with open(f"/proc/{pid}/{name}", errors="replace") as stream:
            return stream.read()
    except OSError:
        return ""


def list_descendants(pid: int) -> list[int]:
    children = defaultdict(list)
    for other in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        if fields := read_process_file(other, "stat").rpartition(")")[2].split():
            children[int(fields[1])].append(other)
    descendants = children[pid]
    for descendant in descendants:
        descendants += children[descendant]
    return descendants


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


def read_cpu_ticks(pid: int) -> int:
    fields = read_process_file(pid, "stat").rpartition(")")[2].split()
    return sum(map(int, fields[11:13]))
