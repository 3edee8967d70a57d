"""Each check of the history reports the violation that it exists for."""

import pytest

from burstmesh.testbed.history import CHECKS, Evidence, FaultRecord, History, Observation
from burstmesh.testbed.schedule import Kill, Split
from burstmesh.testbed.worker_events import WorkerEvent


def create_log():
    return [
        {"step": step, "checksum": f"c{step}", "loss": 1.0, "tokens": 8, "shard_count": 2}
        for step in (1, 2, 3)
    ]


@pytest.fixture
def evidence():
    seen = [Observation(step, peer, step, f"c{step}") for step in (1, 2, 3) for peer in range(3)]
    split = FaultRecord(Split(sides=((0,), (1, 2))), 0.0, start_step=1, end_steps=[2, 3, 3])
    events = [WorkerEvent(0, "supervisor", memory_cap_bytes=100)]
    history = History(3, 3, seen, [split], events)
    return Evidence(history, [create_log() for _ in range(3)], create_log())


def list_broken_promises(evidence):
    return {violation.split(":")[0] for check in CHECKS for violation in check(evidence)}


def test_correct_history_passes(evidence):
    assert list_broken_promises(evidence) == set()


def test_transient_divergence(evidence):
    evidence.history.observations.append(Observation(4, 1, 2, "other"))
    assert list_broken_promises(evidence) == {"P1", "P3"}


def test_agreement_on_a_wrong_result(evidence):
    evidence.reference_log[1]["checksum"] = "other"
    assert list_broken_promises(evidence) == {"P2"}


def test_missing_step(evidence):
    evidence.final_logs[2].pop()
    assert list_broken_promises(evidence) == {"P2", "P3"}


def test_only_a_damaged_disk_may_lose_steps(evidence):
    evidence.history.observations.append(Observation(4, 1, 0, ""))
    assert list_broken_promises(evidence) == {"P3"}
    evidence.history.faults.append(FaultRecord(Kill(peers=(1,), disk="wipe"), 3.5))
    assert list_broken_promises(evidence) == set()


def test_commit_by_a_minority(evidence):
    evidence.history.faults[0].end_steps[0] = 3
    assert list_broken_promises(evidence) == {"P4"}


@pytest.mark.parametrize("fields", [{"reason": "out_of_memory"}, {"peak_memory_bytes": 101}])
def test_exceeded_cap(evidence, fields):
    evidence.history.worker_events.append(WorkerEvent(1, "exit", **fields))
    assert list_broken_promises(evidence) == {"P5"}


@pytest.mark.parametrize(
    ("time", "error", "expected"),
    [
        (5, "error: cannot connect to peer peer-1: refused", set()),
        (5, "error: cannot connect to peer peer-0: refused", {"exit"}),
        (7, "error: cannot connect to peer peer-1: refused", {"exit"}),
        (5, "KeyError: 1", {"exit"}),
    ],
)
def test_a_worker_may_only_fail_to_reach_a_killed_peer(evidence, time, error, expected):
    evidence.history.faults.append(FaultRecord(Kill(peers=(1,)), 4, 6))
    evidence.history.worker_events.append(WorkerEvent(time, "exit", reason="error", error=error))
    assert list_broken_promises(evidence) == expected
