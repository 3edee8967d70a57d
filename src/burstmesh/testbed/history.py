"""What an outside client saw of a mesh under faults, and one check for each promise.

Run `python -m burstmesh.testbed.history MESH_DIRECTORY REFERENCE_DIRECTORY` after `local`.
"""

import math
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from burstmesh.testbed.schedule import Fault, FullDisk, Kill, Pause, Split
from burstmesh.testbed.worker_events import WorkerEvent

HISTORY_NAME = "history.json"


class Observation(msgspec.Struct, frozen=True, array_like=True):
    """A peer's log showed this step. Step 0 stands for a log that has lost its last step."""

    time: float
    peer: int
    step: int
    checksum: str


class FaultRecord(msgspec.Struct):
    fault: Fault
    started_at: float
    ended_at: float = 0.0
    has_happened: bool = True
    start_step: int = 0
    """The highest step in any log once the fault was in force."""
    end_steps: list[int] = []
    """Each peer's last step just before the fault ended."""
    explanations: dict[int, str] = {}
    """What `status` said at that moment that each running peer was waiting for."""
    pool_counters: dict[str, int] = {}
    """For a fault of pools: the sum of those pools' counters in `status` at that moment."""
    exit_statuses: list[int | None] = []


class History(msgspec.Struct):
    peer_count: int
    last_step: int
    """The step that every peer must hold at the end."""
    observations: list[Observation] = []
    faults: list[FaultRecord] = []
    worker_events: list[WorkerEvent] = []
    """The "supervisor" and "exit" events, which hold the caps and the kernel's counters."""


class Evidence(msgspec.Struct):
    history: History
    final_logs: list[list[dict[str, Any]]]
    """The output of `burstmesh log --json` for each peer, after the run."""
    reference_log: list[dict[str, Any]]


def check_equal_checksums(evidence: Evidence) -> Iterator[str]:
    """P1: no two peers ever showed different checksums for one step."""
    first: dict[int, Observation] = {}
    for observation in evidence.history.observations:
        other = first.setdefault(observation.step, observation)
        if other.checksum != observation.checksum:
            yield f"P1: peers {other.peer} and {observation.peer} differ at step {observation.step}"


def check_reference(evidence: Evidence) -> Iterator[str]:
    """P2: every peer ends with exactly the reference's steps, shards and checksums."""
    expected = evidence.reference_log
    for peer, log in enumerate(evidence.final_logs):
        if not evidence.history.last_step <= len(log) <= len(expected):
            yield f"P2: peer {peer} has {len(log)} steps and the reference {len(expected)}"
        for entry, expected_entry in zip(log, expected, strict=False):
            keys = ("step", "checksum", "loss", "tokens", "shard_count")
            if differing := [key for key in keys if entry[key] != expected_entry[key]]:
                yield f"P2: peer {peer} differs from the reference at {entry['step']}: {differing}"
                break


def check_durability(evidence: Evidence) -> Iterator[str]:
    """P3: a step once shown is in every final log, and only a damaged disk ever loses one."""
    history = evidence.history
    damaged_at: dict[int, float] = {}
    for record in history.faults:
        if isinstance(record.fault, Kill) and record.fault.disk != "keep":
            damaged_at = dict.fromkeys(record.fault.peers, record.started_at) | damaged_at
    for observation in history.observations:
        if observation.step == 0 and observation.time < damaged_at.get(observation.peer, math.inf):
            yield f"P3: peer {observation.peer} lost a step although its disk was intact"
    shown = {(o.step, o.checksum) for o in history.observations if 0 < o.step <= history.last_step}
    for peer, log in enumerate(evidence.final_logs):
        if lost := shown - {(entry["step"], entry["checksum"]) for entry in log}:
            yield f"P3: step {min(lost)[0]} was shown as committed, but peer {peer} lacks it"


def check_minorities(evidence: Evidence) -> Iterator[str]:
    """P4: peers without a majority commit nothing. They may learn of the one step in flight."""
    history = evidence.history
    for record in history.faults:
        for peer in _list_minority(record.fault, history.peer_count) if record.has_happened else ():
            if record.end_steps[peer] > record.start_step + 1:
                yield (
                    f"P4: peer {peer} went from step {record.start_step} to "
                    f"{record.end_steps[peer]} without a majority"
                )


def _list_minority(fault: Fault, peer_count: int) -> list[int]:
    if isinstance(fault, Split) and sum(map(len, fault.sides)) == peer_count:
        return [peer for side in fault.sides if 2 * len(side) <= peer_count for peer in side]
    if isinstance(fault, Kill | Pause | FullDisk) and 2 * len(fault.peers) >= peer_count:
        return list(range(peer_count))
    return []


def check_memory_caps(evidence: Evidence) -> Iterator[str]:
    """P5: no worker ran out of memory, or was above the cap of the cgroup that held it."""
    cap_bytes = 0
    for event in evidence.history.worker_events:
        cap_bytes = event.memory_cap_bytes if event.event == "supervisor" else cap_bytes
        if event.reason == "out_of_memory" or 0 < cap_bytes < event.peak_memory_bytes:
            yield f"P5: worker {event.worker_id} reached {event.peak_memory_bytes} bytes"


def check_exits(evidence: Evidence) -> Iterator[str]:
    """No worker failed, and SIGTERM and SIGINT ended peers without a timeout or an error."""
    for event in evidence.history.worker_events:
        # A worker may dial its peer just as that is being killed.
        is_explained = any(
            f"cannot connect to peer peer-{index}:" in event.error
            for record in evidence.history.faults
            if isinstance(record.fault, Kill) and record.started_at <= event.time <= record.ended_at
            for index in record.fault.peers
        )
        if event.reason == "error" and not is_explained:
            yield f"exit: worker {event.worker_id} failed with {event.error!r}"
    for record in evidence.history.faults:
        if isinstance(record.fault, Kill) and record.fault.signal != "KILL":
            # Before a process has installed its handlers, the signal itself ends it.
            for status in set(record.exit_statuses) - {0, -2, -15, 130}:
                yield f"exit: SIG{record.fault.signal} ended a peer with status {status}"


CHECKS = (
    check_equal_checksums,
    check_reference,
    check_durability,
    check_minorities,
    check_memory_caps,
    check_exits,
)


def load_history(directory: Path) -> History:
    return msgspec.json.decode((directory / HISTORY_NAME).read_bytes(), type=History)


def find_violations(history: History, directory: Path, reference_directory: Path) -> list[str]:
    """Check `history` against the output of `log` and `verify` for the finished mesh."""

    def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-P", "-m", "burstmesh", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True)

    directories = [directory / f"peer-{index}" for index in range(history.peer_count)]
    *final_logs, reference_log = (
        list(map(msgspec.json.decode, run_command("log", path, "--json").stdout.splitlines()))
        for path in [*directories, reference_directory]
    )
    evidence = Evidence(history, final_logs, reference_log)
    violations = [violation for check in CHECKS for violation in check(evidence)]
    if (result := run_command("verify", *directories)).returncode:
        violations.append(f"verify failed:\n{result.stdout}{result.stderr}")
    return violations


if __name__ == "__main__":
    mesh_directory, reference = map(Path, sys.argv[1:])
    found_violations = find_violations(load_history(mesh_directory), mesh_directory, reference)
    print("\n".join(found_violations) or "every promise was kept")
    sys.exit(bool(found_violations))
