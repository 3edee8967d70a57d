"""The fault injector's log of what happened to each worker, as JSON lines."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from burstmesh.launch.launcher import ExitKind

LOG_NAME = "workers.jsonl"


class WorkerEvent(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float
    """Unix time."""
    event: Literal["supervisor", "launch", "start", "ready", "step", "slow", "kill", "exit"]
    worker_id: str = ""
    pid: int = 0
    step: int = 0
    delay_s: float = 0.0
    step_s: float = 0.0
    """The fault-free step time that a kill timer used."""
    reason: ExitKind | None = None
    error: str = ""
    """The last line of a failed worker's standard error."""
    is_permanent: bool = False
    """Whether a slowdown lasts for the worker's lifetime."""
    cpu_seconds: float = 0.0
    peak_memory_bytes: int = 0
    memory_cap_bytes: int = 0
    """The cap of the workers of a supervisor that uses cgroups."""


class FaultCounts(msgspec.Struct, frozen=True):
    launches: int
    delayed_launches: int
    slowdowns: int
    permanent_slowdowns: int
    kills: int
    out_of_memory: int
    errors: int
    peak_memory_bytes: int


def append_event(path: str, event: WorkerEvent) -> None:
    # A full disk must not stop the supervisor.
    with contextlib.suppress(OSError), open(path, "ab") as file:
        file.write(msgspec.json.encode(event) + b"\n")


def read_events(path: Path) -> list[WorkerEvent]:
    """Return the events of the complete lines of `path`, which need not exist."""
    events = []
    for line in path.read_bytes().splitlines() if path.exists() else []:
        with contextlib.suppress(msgspec.DecodeError):
            events.append(msgspec.json.decode(line, type=WorkerEvent))
    return events


def count_faults(events: Iterable[WorkerEvent]) -> FaultCounts:
    events = list(events)
    return FaultCounts(
        launches=sum(event.event == "launch" for event in events),
        delayed_launches=sum(event.delay_s > 0 for event in events),
        slowdowns=sum(event.event == "slow" and not event.is_permanent for event in events),
        permanent_slowdowns=sum(event.is_permanent for event in events),
        kills=sum(event.event == "kill" for event in events),
        out_of_memory=sum(event.reason == "out_of_memory" for event in events),
        errors=sum(event.reason == "error" for event in events),
        peak_memory_bytes=max((event.peak_memory_bytes for event in events), default=0),
    )
