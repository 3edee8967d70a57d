"""Checks a recorded history against the promises. It reads nothing else."""

import re
import signal
import statistics
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from tests.audit.mesh import NAMES, SNAPSHOT_INTERVALS

MAX_KEPT_INTERVALS = 6
"""Two intervals of gradients, and four more while another peer fetches old data."""
MAX_TIMELINE_FILES = 600
"""The last 200 steps. Skipped steps leave older files until a multiple of 200 is applied."""
CORE_TOLERANCE = 1.15
"""The kernel counts in ticks, and under an rlimit the workers' event threads are not limited."""
MIN_HELPER_CPU_S = 0.2
"""Of one worker's helper threads. Unlike its number of busy cores, no other load reduces it."""
EXCLUSION = re.compile(r"excluding host (\S+): |this machine is faulty")
PACKAGE_FRAME = re.compile(r'  File ".*/burstmesh/(\w+/)*\w+\.py"')
ENTRY_FRAME = re.compile(r'/burstmesh/(cli/)?(__init__|__main__|main)\.py", line \d+, in <module>')
"""These modules load before `main` can install its SIGINT handler."""
GROWTH_LIMITS = {
    "memory_kib": (16384, 0),
    "descriptor_count": (12, 0),
    "thread_count": (4, 0),
    "descendant_count": (2, 0),
    "state_kib": (8192, 0),
    "file_count": (20, 0),
    "records_kib": (1024, 4),
}
"""Between the second and the last fifth of a soak: a constant, and an amount for each step."""


class Growth(NamedTuple):
    name: str
    key: str
    early: float
    late: float
    step_count: float


def find_violations(events: list[dict]) -> Iterator[str]:
    logs = {event["name"]: event["steps"] for event in events if event["kind"] == "log"}
    reference = logs.get("reference", [])
    checksums = {entry["step"]: entry["checksum"][:16] for entry in reference}
    losses = {entry["step"]: entry["loss"] for entry in reference}
    last_step = max((len(logs.get(name, [])) for name in NAMES), default=0)
    for event in events:
        prefix = f"at {event['time']} s:"
        match event:
            case {"kind": "step", "step": step, "checksum": checksum}:
                if checksums.setdefault(step, checksum) != checksum:
                    yield f"{prefix} P1, P2: expected checksum {checksums[step]}: {event}"
                if "loss" in event and event["loss"] != losses.get(step, event["loss"]):
                    yield f"{prefix} P2: expected loss {losses[step]}: {event}"
                if step > last_step:
                    yield f"{prefix} P3: a reported step is in no final log: {event}"
            case {"kind": "durability", "step": step, "reported": reported} if step < reported:
                yield f"{prefix} P3: a restart without workers lost a step: {event}"
            case {"kind": "status", "excluded_hosts": hosts} if hosts:
                yield f"{prefix} a healthy host is excluded: {event}"
            case {"kind": "status", "out_of_memory_count": count} if count:
                yield f"{prefix} P5: a worker ran out of memory: {event}"
            case {"kind": "feature", "feature": feature, "count": 0}:
                yield f"the run lacks the feature {feature}"
            case {"kind": "log", "name": name, "steps": steps} if reference:
                if steps != reference[: len(steps)]:
                    yield f"{prefix} P2: the log of {name} is not a prefix of the reference's"
            case {"kind": "export", "digest": digest, "expected": expected} if digest != expected:
                yield f"{prefix} P3: an export differs from the reference's: {event}"
            case {"kind": "current", "step": step, "reported": reported} if step < reported - 1:
                yield f"{prefix} P3: a peer with an old disk reported itself current: {event}"
            case {"kind": "minority", "before": before, "after": after} if after > before + 1:
                yield f"{prefix} P4: a minority committed: {event}"
            case {"kind": "memory", "peak_mib": peak_mib, "cap_mib": cap_mib} if peak_mib > cap_mib:
                yield f"{prefix} P5: a worker exceeded its memory cap: {event}"
            case {"kind": "cores", "used": used, "limit": limit} if used > CORE_TOLERANCE * limit:
                yield f"{prefix} a pilot used more than its cores: {event}"
            case {"kind": "disk", "name": name, "gradient_count": count}:
                if count > MAX_KEPT_INTERVALS * SNAPSHOT_INTERVALS[name] + 3:
                    yield f"{prefix} disk use is not bounded: {event}"
            case {"kind": "command", "status": status, "expected": expected, "error": error}:
                if status not in expected or "Traceback" in error:
                    yield f"{prefix} a command failed: {event}"
            case {"kind": "output", "line": line} if "of memory" in line:
                yield f"{prefix} a process ran out of memory: {event}"
            case {"kind": "stop", "signal": number, "status": status, "ready": is_ready}:
                if event["left"] or (is_ready and number != signal.SIGKILL and status):
                    yield f"{prefix} a signal did not end a process cleanly: {event}"
            case {"kind": "amendments", "committed": committed, "expected": expected}:
                if committed != expected:
                    yield f"{prefix} amendments committed without a majority: {event}"
            case {"kind": "path", "path": "thread_change", "count": 0}:
                yield "no attempt's thread count changed"
            case {"kind": "crash" | "timeout"}:
                yield f"{prefix} {event}"
    yield from find_false_exclusions(events)
    yield from find_lost_steps(events)
    yield from find_tracebacks(events)
    yield from find_excess_files(events)
    for growth in measure_growth(events):
        constant, per_step = GROWTH_LIMITS[growth.key]
        if growth.late - growth.early > constant + per_step * growth.step_count:
            yield f"a resource grew: {growth}"
    if not any(event["kind"] == "fault" for event in events):
        yield "the history holds no fault"
    helper_times_s = [event["helper_s"] for event in events if event["kind"] == "cores"]
    if helper_times_s and max(helper_times_s) < MIN_HELPER_CPU_S:
        yield "no worker computed on several threads"
    if not reference or set(logs) != {*NAMES, "reference"}:
        yield "the history lacks final logs"


def find_false_exclusions(events: list[dict]) -> Iterator[str]:
    """Only a machine whose bits the driver flips may be found faulty, or the host "faulty".

    A mismatch also quarantines a healthy host, but only in a history with such a machine.
    """
    is_suspect = {"faulty": True}
    has_faulty_machine = any(e["kind"] == "suspect" or e.get("name") == "faulty" for e in events)
    for event in events:
        if "quarantining host" in event.get("line", "") and not has_faulty_machine:
            yield f"at {event['time']} s: a healthy host was quarantined: {event}"
        if event["kind"] == "suspect":
            is_suspect[event["name"]] = event["is_suspect"]
        match = EXCLUSION.search(event.get("line", ""))
        if match and not is_suspect.get(match[1] or event["name"]):
            yield f"at {event['time']} s: a healthy machine was found faulty: {event}"


def find_tracebacks(events: list[dict]) -> Iterator[str]:
    """Only a SIGINT before the call of `main` may print one, as its process's only output."""
    latest_lines, processes, interrupted_ids = {}, [], set()
    for event in events:
        if event["kind"] == "start":
            latest_lines[event["name"]] = []
            processes.append((event, latest_lines[event["name"]]))
        elif event["kind"] == "output":
            line = event["line"]
            is_late_frame = PACKAGE_FRAME.match(line) and not ENTRY_FRAME.search(line)
            if is_late_frame or re.match(r"\S|.*Traceback", line):
                latest_lines[event["name"]].append(line)
        elif event["kind"] == "stop" and event["signal"] == signal.SIGINT and not event["ready"]:
            interrupted_ids.add(id(latest_lines[event["name"]]))
    for start, lines in processes:
        is_interrupted = lines == ["Traceback (most recent call last):", "KeyboardInterrupt"]
        is_exempt = is_interrupted and id(lines) in interrupted_ids
        if not is_exempt and any("Traceback" in line for line in lines):
            yield f"a process raised an exception: {start}"


def find_excess_files(events: list[dict]) -> Iterator[str]:
    """TensorBoard has a file for each start, and the timeline one for each recent step."""
    start_counts = Counter()
    for event in events:
        if event["kind"] == "start":
            start_counts[event["name"]] += 1
        elif event["kind"] == "files":
            limits = {"tensorboard": start_counts[event["name"]], "timeline": MAX_TIMELINE_FILES}
            if event["count"] > limits[event["directory"]]:
                yield f"at {event['time']} s: a directory has too many files: {event}"


def find_lost_steps(events: list[dict]) -> Iterator[str]:
    """A peer with an intact disk starts after the last step that it has printed, or a later one."""
    printed_steps, damaged_names = {}, set()
    for event in events:
        if event.get("fault", "").startswith("disk_"):
            printed_steps.pop(event["names"], None)
            is_wipe = event["fault"] == "disk_wipe"
            (damaged_names.discard if is_wipe else damaged_names.add)(event["names"])
        elif event.get("is_printed") and event["name"] not in damaged_names:
            printed_steps[event["name"]] = event["step"]
        elif match := re.search(r"starts after step (\d+)", event.get("line", "")):
            printed_step = printed_steps.get(event["name"], 0)
            if int(match[1]) < printed_step:
                yield f"at {event['time']} s: P3: it had printed step {printed_step}: {event}"


def measure_growth(events: list[dict]) -> Iterator[Growth]:
    """Compare the medians of the second and the last fifth of the samples of a soak."""
    samples = [event for event in events if event["kind"] == "usage"]
    if not (fifth := len(samples) // 5):
        return
    periods = samples[fifth : 2 * fifth], samples[-fifth:]
    early_step, late_step = (statistics.median(s["step"] for s in period) for period in periods)
    for name, key in sorted(
        {(n, key) for s in samples for n in s["usages"] for key in s["usages"][n]}
    ):
        early, late = (
            statistics.median(sample["usages"].get(name, {}).get(key, 0) for sample in period)
            for period in periods
        )
        yield Growth(name, key, early, late, late_step - early_step)
