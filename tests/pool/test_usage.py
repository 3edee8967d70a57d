"""The pool's accounting of core time, and of what an assignment waited for last."""

from types import SimpleNamespace

import pytest

from burstmesh.pool.context import Worker
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.usage import CoreTime, UsageMeter, find_last_delay, get_useful_shares
from burstmesh.transfer.messages import AttemptReport, CpuSet, Host, Registration, Report
from tests.support.pool_simulation import SHARD_S, SimulatedPool

ALL_CHUNKS = 0b1111


def create_worker(name, cpu_set=None):
    registration = Registration(name, Host(name), name, cpu_set or CpuSet(name, 1))
    return Worker(None, registration, None, name)


def create_attempt(shards, chunks=ALL_CHUNKS, times=(0, 10), name="a", role_id=0, **task_fields):
    task_fields = {"assignment": None} | task_fields
    task = Task(input_id=0, lineage_id=0, missing=0, needed=0, indices=shards, **task_fields)
    worker = create_worker(name)
    return Attempt(role_id, worker, chunks, task, 1.0, *times, (), 0, (worker,))


def test_attempt_is_useful_for_the_sums_that_no_later_one_computed():
    attempts = [
        create_attempt(range(2)),
        create_attempt(range(2, 3)),
        create_attempt(range(1), chunks=0b1100),
        create_attempt(range(2, 3)),
    ]
    shares = get_useful_shares(attempts)
    assert [shares.get(attempt, 0) for attempt in attempts] == [0.75, 0, 1, 1]


LOST_WORKER = create_worker("lost")


@pytest.mark.parametrize(
    ("times", "task_fields", "ready", "expected"),
    [
        ((0, 18), {}, [], ("last", "slow attempt", 8)),
        ((9, 19), {}, [], ("last", "queued attempt", 9)),
        ((9, 19), {"lost_workers": (LOST_WORKER,)}, [], ("lost", "death", 9)),
        ((9, 19), {"lost_workers": (LOST_WORKER,)}, [LOST_WORKER], ("lost", "straggler", 9)),
        ((9, 19), {"is_audit": True}, [], ("last", "audit", 9)),
        ((0, 11), {}, [], ("last", "transfer", 9)),
    ],
)
def test_longest_delay_of_the_last_attempt_is_named(times, task_fields, ready, expected):
    last = create_attempt(range(2, 3), times=times, name="last", **task_fields)
    attempts = [create_attempt(range(1)), create_attempt(range(1, 2)), last]
    assert find_last_delay(attempts, [], ready, now=20) == expected


@pytest.mark.parametrize(
    ("undelivered", "expected"), [(0, CoreTime(82.5, 7, 0, 3, 1)), (1, CoreTime(82.5, 0, 7, 3))]
)
def test_cpu_time_follows_its_assignment_also_when_it_is_reported_late(undelivered, expected):
    def send_report(compute_s, transfer_s, *attempts):
        report = Report(compute_cpu_s=compute_s, transfer_cpu_s=transfer_s, attempts=attempts)
        meter.handle_report(attempt.worker, report, [attempt] * len(attempts))
        attempt.worker.report = report

    clock = SimpleNamespace(get_time=lambda: 0)
    assignment = Assignment(0, range(1), None, undelivered, 1)
    attempt = create_attempt(range(1), role_id=5, assignment=assignment)
    assignment.attempts.append(attempt)
    cpu_sets = [CpuSet("pilot", 8)] * 13 + [CpuSet("alone", 1, 0.25)]
    connected = {index: create_worker("b", cpu_set) for index, cpu_set in enumerate(cpu_sets)}
    meter = UsageMeter(
        SimpleNamespace(runtime=clock, get_time=lambda: 10),
        SimpleNamespace(connected=connected, ready=[attempt.worker]),
    )
    scheduler = SimpleNamespace(attempts={5: attempt}, running={})
    send_report(1, 1)
    send_report(6, 2, AttemptReport(5, "computing", 0.9, 5, False))
    meter.close_assignment(assignment, scheduler)
    send_report(8, 2)
    clock.get_time = lambda: 10
    usage = meter.get_usage()
    assert (usage.core_count, usage.totals) == (8.25, expected)
    assert (usage.end is None) == bool(undelivered)


def test_start_up_before_a_cpu_set_is_held_counts_as_held_time():
    clock, cpu_set, connected = SimpleNamespace(get_time=lambda: 0), CpuSet("pilot", 2), {}
    meter = UsageMeter(
        SimpleNamespace(runtime=clock),
        SimpleNamespace(connected=connected),
    )

    def start_worker(name, time_s):
        clock.get_time = lambda: time_s
        meter.sample_cores()
        worker = connected[name] = create_worker(name, cpu_set)
        for report in (Report(sequence=1), Report(sequence=2, compute_cpu_s=3)):
            meter.handle_report(worker, report, [])
            worker.report = report

    start_worker("first", 10)
    assert meter.get_usage().totals == CoreTime(held_s=3, transfer_s=3)
    start_worker("on held cores", 20)
    assert meter.get_usage().totals == CoreTime(held_s=23, transfer_s=6)


@pytest.mark.parametrize("steps", [(1, 1), (1, 2, 1, 2)])
def test_shards_that_are_delivered_again_for_their_step_are_useful_once(steps):
    simulated = SimulatedPool(2, workers=2)
    for step in steps:
        simulated.start_step(step)
        simulated.finish_step()
    simulated.advance_time(SHARD_S)
    totals, shard_count = simulated.pool.usage.get_usage().totals, 2 * max(steps)
    assert totals.shard_count == shard_count
    assert simulated.pool.usage.get_usage().shard_counts == dict.fromkeys(steps, 2)
    assert totals.useful_s == pytest.approx(shard_count * SHARD_S, rel=0.05)
    assert totals.repeated_s == pytest.approx(shard_count * SHARD_S, rel=0.05)
