"""Checks a recorded history against the promises. It reads nothing else."""

import re
import signal
from collections.abc import Iterator

from tests.audit.mesh import NAMES, SNAPSHOT_INTERVALS

MAX_KEPT_INTERVALS = 6
"""Two intervals of gradients, and four more while another peer fetches old data."""
CORE_TOLERANCE = 1.15
"""The kernel counts in ticks, and under an rlimit the workers' event threads are not limited."""
MIN_HELPER_CPU_S = 0.2
"""Of one worker's helper threads. Unlike its number of busy cores, no other load reduces it."""
VERDICT = re.compile(r"on host (\S+) .*; (?:excluding|ending) the |this machine is faulty")


def find_violations(events: list[dict]) -> Iterator[str]:
    logs = {event["name"]: event["steps"] for event in events if event["kind"] == "log"}
    reference = logs.get("reference", [])
    checksums = {entry["step"]: entry["checksum"][:16] for entry in reference}
    for event in events:
        prefix = f"at {event['time']} s:"
        match event:
            case {"kind": "step", "step": step, "checksum": checksum}:
                if checksums.setdefault(step, checksum) != checksum:
                    yield f"{prefix} P1, P2: expected checksum {checksums[step]}: {event}"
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
            case {"kind": "output", "line": line} if "Traceback" in line or "of memory" in line:
                yield f"{prefix} a process raised or ran out of memory: {event}"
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
    yield from find_false_accusations(events)
    if not any(event["kind"] == "fault" for event in events):
        yield "the history holds no fault"
    helper_times_s = [event["helper_s"] for event in events if event["kind"] == "cores"]
    if helper_times_s and max(helper_times_s) < MIN_HELPER_CPU_S:
        yield "no worker computed on several threads"
    if not reference or set(logs) != {*NAMES, "reference"}:
        yield "the history lacks final logs"


def find_false_accusations(events: list[dict]) -> Iterator[str]:
    """Only a machine whose bits the driver flips may be found faulty, or the host "faulty"."""
    is_suspect = {"faulty": True}
    for event in events:
        if event["kind"] == "suspect":
            is_suspect[event["name"]] = event["is_suspect"]
        match = VERDICT.search(event.get("line", ""))
        if match and not is_suspect.get(match[1] or event["name"]):
            yield f"at {event['time']} s: a healthy machine was found faulty: {event}"
