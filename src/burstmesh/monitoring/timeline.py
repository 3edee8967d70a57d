"""The recent steps' events, stored as one file a step and exported in the Chrome trace format."""

import contextlib
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from burstmesh.errors import InputError
from burstmesh.runtime import Runtime

DIRECTORY_NAME = "timeline"
FORMAT_VERSION = 1
KEPT_STEP_COUNT = 200
MAX_OPEN_STEP_COUNT = 3
"""With a gradient delay, a third step gets its weights just before the oldest commits."""
MAX_EVENTS_PER_STEP = 50_000
"""A step with more keeps its first and its latest events."""
FLUSH_INTERVAL_S = 2.0
"""The file of a step that is not committed lacks at most the events of this last interval."""


class TimelineEvent(msgspec.Struct, array_like=True):
    name: str
    unix_time: float
    fields: dict[str, Any]


class TimelineFile(msgspec.Struct):
    format_version: int
    events: list[TimelineEvent]


class TimelineRecorder:
    """An event listener. The files are diagnostic: a failure to write them is ignored."""

    def __init__(self, runtime: Runtime, peer_directory: Path) -> None:
        self._runtime = runtime
        self._directory = peer_directory / DIRECTORY_NAME
        self._events: defaultdict[int, list[TimelineEvent]] = defaultdict(list)
        self._flush_steps: set[int] = set()
        self._written_step = 0

    def record_event(self, name: str, step: int, fields: dict[str, Any]) -> None:
        if step > self._written_step:
            events = self._events[step]
            if len(events) >= MAX_EVENTS_PER_STEP:
                del events[MAX_EVENTS_PER_STEP // 2 : MAX_EVENTS_PER_STEP * 3 // 4]
            events.append(TimelineEvent(name, time.time(), fields))
            if step not in self._flush_steps:
                self._flush_steps.add(step)
                self._runtime.call_later(FLUSH_INTERVAL_S, partial(self._flush_step, step))
        if name == "apply":
            self._written_step = step
            self._submit_write(step, self._events.pop(step, []))
            for earlier_step in [earlier for earlier in self._events if earlier < step]:
                del self._events[earlier_step]

    def _flush_step(self, step: int) -> None:
        self._flush_steps.remove(step)
        if step in self._events:
            self._submit_write(step, list(self._events[step]))

    def _submit_write(self, step: int, events: list[TimelineEvent]) -> None:
        self._runtime.submit("timeline", partial(self._write_file, step, events), lambda _: None)

    def _write_file(self, step: int, events: list[TimelineEvent]) -> None:
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            for path in self._directory.iterdir() if step % KEPT_STEP_COUNT == 0 else ():
                if path.name.isdecimal() and int(path.name) <= step - KEPT_STEP_COUNT:
                    path.unlink()
            (self._directory / str(step - KEPT_STEP_COUNT)).unlink(missing_ok=True)
            contents = msgspec.msgpack.encode(TimelineFile(FORMAT_VERSION, events))
            # A reader may open the file of an uncommitted step while it is being replaced.
            (self._directory / "partial").write_bytes(contents)
            (self._directory / "partial").replace(self._directory / str(step))


def read_timeline(peer_directory: Path, step: int) -> list[TimelineEvent]:
    path = peer_directory / DIRECTORY_NAME / str(step)
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=TimelineFile).events
    except (OSError, msgspec.DecodeError):
        raise InputError(
            f"{peer_directory} has no timeline of step {step}; "
            f"a peer keeps those of its last {KEPT_STEP_COUNT} steps, and that of the open step "
            f"once it has lasted for {FLUSH_INTERVAL_S:.0f} s"
        ) from None


def find_latest_timeline_step(peer_directory: Path, open_step: int) -> int:
    """Return the last step up to `open_step` that has a file. A short step gets it at its end."""
    steps = range(open_step, open_step - KEPT_STEP_COUNT, -1)
    directory = peer_directory / DIRECTORY_NAME
    return next((step for step in steps if (directory / str(step)).exists()), open_step)


def read_steps_timeline(
    peer_directory: Path, first_step: int, step_count: int
) -> list[TimelineEvent]:
    """Return the events of `first_step` and of the following ones that the peer has begun.

    Each event names its step, and each step also gets a span from its weights to its last event.
    """
    merged = []
    for step in range(first_step, first_step + step_count):
        if step > first_step and not (peer_directory / DIRECTORY_NAME / str(step)).exists():
            continue
        if events := read_timeline(peer_directory, step):
            start = next((event for event in events if event.name == "step_start"), events[0])
            end_time, track = events[-1].unix_time, f"steps {step % MAX_OPEN_STEP_COUNT}"
            span = {"track": track, "duration_s": end_time - start.unix_time}
            events.insert(0, TimelineEvent(f"step {step}", end_time, span))
        merged += [TimelineEvent(e.name, e.unix_time, e.fields | {"step": step}) for e in events]
    return merged


def build_chrome_trace(timelines: dict[str, list[TimelineEvent]]) -> dict[str, Any]:
    """Return a trace with one process for each peer name, and one thread for each track."""
    trace_events: list[dict[str, Any]] = []
    for pid, (peer_name, events) in enumerate(timelines.items(), 1):
        trace_events.append(
            {"ph": "M", "name": "process_name", "pid": pid, "args": {"name": peer_name}}
        )
        track_ids: dict[str, int] = {}
        for event in events:
            fields = dict(event.fields)
            track, duration_s = str(fields.pop("track", "mesh")), fields.pop("duration_s", None)
            tid = track_ids.setdefault(track, len(track_ids) + 1)
            start_us = 1e6 * (event.unix_time - (duration_s or 0))
            kind = {"ph": "i"} if duration_s is None else {"ph": "X", "dur": 1e6 * duration_s}
            trace_events.append(
                {"name": event.name, "pid": pid, "tid": tid, "ts": start_us, "args": fields, **kind}
            )
        trace_events += [
            {"ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": {"name": track}}
            for track, tid in track_ids.items()
        ]
    return {"traceEvents": trace_events, "displayTimeUnit": "ms"}
