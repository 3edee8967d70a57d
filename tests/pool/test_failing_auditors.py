"""A host whose workers connect, but finish no attempt. `finish_step` checks every sum."""

import pytest

from burstmesh.pool.audits.outliers import OUTLIER_FACTOR
from burstmesh.pool.presence import ABSENCE_TIMEOUT_S
from burstmesh.testbed.simulator.runtime import ViolationError
from tests.pool.test_outlier_references import scale_values
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S

AWAITED_HANG = pytest.param(
    "hang",
    marks=pytest.mark.xfail(strict=True, raises=ViolationError, reason="it equals a long stage"),
)


class BrokenHostPool(PilotPool):
    """While `fault` is set, it ends every attempt on `broken`, whose pilot replaces its workers."""

    def __init__(self, worker_counts, fault, **settings):
        self.fault = None
        super().__init__(1, worker_counts, get_bits=lambda _: 12, **settings)
        self.healthy, self.broken = self.machines[:2]
        self.run_step()
        self.fault, self._worker_count = fault, worker_counts[1]
        self._apply_fault()

    def _apply_fault(self):
        self.world.call_later(0.5, self._apply_fault)
        workers = self.list_workers(self.broken)
        for _ in range(self._worker_count - len(workers)):
            self.launcher._launch_worker(f"pilot-{next(self._worker_numbers)}", self.broken)
        for worker in self.get_computing_workers():
            if worker.machine is self.broken and worker.compute and self.fault:
                if self.fault == "raise":
                    worker.compute.next_error = RuntimeError("an injected error")
                elif self.fault == "kill":
                    worker.stop("killed")

    def _corrupt_worker(self, worker, *_):
        """A hang precedes the first stage, so that no attempt advances."""
        super()._corrupt_worker(worker)
        if worker.compute and self.fault == "hang" and worker.machine is self.broken:
            worker.compute.is_hung = True

    def get_computing_workers(self):
        running, workers = self.pool.scheduler.running, self.launcher.workers
        return [workers[record.name] for record in running if record.name in workers]


@pytest.mark.parametrize("worker_counts", [[2, 2], [2, 1], [1, 2]])
@pytest.mark.parametrize("fault", ["kill", "raise", AWAITED_HANG])
def test_overdue_samples_do_not_wait_for_a_failing_host(fault, worker_counts):
    simulated = BrokenHostPool(worker_counts, fault, audit_fraction=0.5)
    durations_s = [simulated.run_step(30 * SHARD_S) for _ in range(16)]
    assert simulated.counters["failing_host"]
    assert sum(durations_s) < 16 * 6 * SHARD_S


def test_complete_audits_wait_for_a_failing_host_as_for_an_absent_one():
    simulated = BrokenHostPool([2, 2], "kill", audit_fraction=1)
    assert simulated.run_step(30 * SHARD_S) > ABSENCE_TIMEOUT_S
    assert simulated.run_step(30 * SHARD_S) < ABSENCE_TIMEOUT_S / 2


@pytest.mark.parametrize("fault", ["kill", AWAITED_HANG])
def test_a_required_audit_tries_a_failing_host_in_each_step(fault):
    simulated = BrokenHostPool([2, 2], fault, audit_fraction=1)
    for _ in range(2):
        simulated.run_step(60 * SHARD_S)
    simulated.fault, simulated.corruptions[simulated.healthy] = None, flip_low_bit
    simulated.kill_workers(simulated.broken)
    simulated.advance_time(SHARD_S)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


def test_a_repaired_host_audits_again():
    simulated = BrokenHostPool([2, 2], "kill", audit_fraction=0.5)
    for _ in range(8):
        simulated.run_step(30 * SHARD_S)
    assert simulated.counters["failing_host"]
    simulated.fault, simulated.corruptions[simulated.healthy] = None, flip_low_bit
    deadline = simulated.world.time + 20 * SHARD_S
    while not simulated.counters["audit_mismatch"]:
        assert simulated.world.time < deadline
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])


def test_a_contradicted_host_waits_for_a_failing_one_without_limit():
    simulated = BrokenHostPool([2, 2], None, audit_fraction=1)
    simulated.corruptions[simulated.healthy] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    simulated.fault = "kill"
    simulated.advance_time(3 * ABSENCE_TIMEOUT_S)
    assert simulated.counters["failing_host"] and not simulated.sums


def test_a_host_whose_short_lived_workers_advance_is_awaited():
    simulated = BrokenHostPool([2, 1], None, audit_fraction=0.5)
    simulated.corruptions[simulated.healthy] = flip_low_bit

    def kill_workers():
        simulated.kill_workers(simulated.broken)
        simulated.world.call_later(SHARD_S / 5, kill_workers)

    kill_workers()
    for _ in range(6):
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert simulated.counters["audit_mismatch"] and simulated.counters["death"] > 4


@pytest.mark.parametrize("factor", [1000, 2])
def test_a_repaired_host_without_a_task_audits_within_two_turns(factor):
    simulated = create_pool_with_hung_audit(audit_fraction=0.5)
    simulated.fault = None
    simulated.kill_workers(simulated.broken)
    simulated.finish_step(30 * SHARD_S)
    simulated.corruptions[simulated.healthy] = scale_values(factor)
    for _ in range(1 if factor > OUTLIER_FACTOR else 8):
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert simulated.counters["audit_mismatch"]


def create_pool_with_hung_audit(audit_fraction):
    simulated = BrokenHostPool([2, 2], "hang", audit_fraction=audit_fraction)
    for _ in range(5):
        simulated.start_step()
        if not simulated.world.run_until(lambda: simulated.sums, 5 * ABSENCE_TIMEOUT_S):
            return simulated
    raise AssertionError("no step has waited for the hanging host")


@pytest.mark.parametrize("audit_fraction", [0.5, 1])
def test_an_audit_waits_for_a_hanging_host_until_its_pilot_stops(audit_fraction):
    simulated = create_pool_with_hung_audit(audit_fraction)
    reason = f"attempts on {simulated.broken.name} hang or are very slow"
    assert reason in simulated.pool.get_status().waiting_for
    simulated._worker_count = 0
    simulated.kill_workers(simulated.broken)
    simulated.finish_step(10 * ABSENCE_TIMEOUT_S)


def test_a_third_host_audits_in_place_of_a_hanging_one():
    simulated = BrokenHostPool([2, 2, 2], "hang", audit_fraction=1)
    for _ in range(8):
        simulated.run_step(30 * SHARD_S)
    assert simulated.counters["stuck_worker"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="samples skip it during its backoff")
def test_a_host_that_is_repaired_after_deaths_audits_within_two_turns():
    simulated = BrokenHostPool([2, 2], "kill", audit_fraction=0.5)
    for _ in range(30):
        simulated.run_step(30 * SHARD_S)
    simulated.fault = None
    simulated.kill_workers(simulated.broken)
    simulated.advance_time(SHARD_S)
    simulated.corruptions[simulated.healthy] = scale_values(2)
    for _ in range(8):
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert simulated.counters["audit_mismatch"]
