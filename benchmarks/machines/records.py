"""The result files. Roles append whole lines, so an interrupted run leaves a readable result.

RESULTS/RUN/peer-N, host-N and reference-N belong to one run. RESULTS/rate-N and ddp-SETTINGS-N
describe the machines, and serve every run under RESULTS.
"""

import argparse
import shutil
from pathlib import Path
from typing import TypeVar

import msgspec

from burstmesh.storage.reader import StepSummary

RecordT = TypeVar("RecordT")


class Commit(msgspec.Struct, frozen=True):
    """A line of commits.jsonl."""

    summary: StepSummary
    was_killed: bool = False
    """Whether this peer was killed during the step."""


class Sample(msgspec.Struct, frozen=True, array_like=True):
    """A line of samples.jsonl: the machine's cumulative counters at Unix time `time`."""

    time: float
    received_bytes: int
    sent_bytes: int
    user_cpu_s: float
    kernel_cpu_s: float
    peak_resident_bytes: int
    """The highest peak among the role's live processes."""
    idle_cpu_s: float = 0.0
    stolen_cpu_s: float = 0.0
    """The time in which a runnable virtual CPU was not run by the hypervisor."""
    io_wait_cpu_s: float = 0.0
    """The part of `idle_cpu_s` in which a thread waited for a disk."""
    disk_busy_s: float = 0.0
    """The time with a request in flight, on the busiest disk."""
    role_cpu_s: float = 0.0
    """The CPU time of the role's child processes and their descendants, exited ones included."""


class HostKill(msgspec.Struct, frozen=True):
    """The line of kill.jsonl."""

    time: float
    process_count: int


class ReferenceRate(msgspec.Struct, frozen=True):
    """A line of rates.jsonl: one step of `burstmesh reference` on all cores."""

    tokens_per_s: float
    sequences: int
    core_count: int


def get_run_name(arguments: argparse.Namespace) -> str:
    return arguments.name or arguments.bundle.name


def create_empty_directory(path: Path) -> Path:
    """Remove what an earlier run of the same role has left at `path`."""
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir(parents=True)
    return path


def create_role_directory(arguments: argparse.Namespace, name: str) -> Path:
    return create_empty_directory(arguments.results / get_run_name(arguments) / name)


def find_role_directories(arguments: argparse.Namespace, role: str) -> list[Path]:
    """Return the run's directories of `role`, at any depth under `--results`, by index."""
    paths = arguments.results.rglob(f"{get_run_name(arguments)}/{role}-*/")
    return sorted(paths, key=lambda path: (len(path.name), path.name))


def append_record(path: Path, record: object) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def read_records(path: Path, record_type: type[RecordT]) -> list[RecordT]:
    """Return the complete lines of `path`, which need not exist."""
    lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    return [msgspec.json.decode(line, type=record_type) for line in lines]
