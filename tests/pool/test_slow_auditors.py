"""A healthy host has a stage that takes longer than the stuck timeout of 40 s."""

import pytest

from burstmesh.testbed.simulator.engine import FakeCompute
from tests.support.faulty_hosts import PilotPool, flip_low_bit

_RUN_JOB = FakeCompute._run_job


class SlowStagePool(PilotPool):
    """On `slow`, stage `stage_index` of each attempt takes a further `delay_s`."""

    def __init__(self, monkeypatch, slow_worker_count, audit_fraction):
        self.slow, self.delay_s, self.stage_index, self.delay_count = None, 0.0, 2, 0
        monkeypatch.setattr(FakeCompute, "_run_job", lambda *arguments: self._run_job(*arguments))
        super().__init__(
            1, [2, slow_worker_count], get_bits=lambda _: 12, audit_fraction=audit_fraction
        )
        self.fast, self.slow = self.machines
        self._slow_worker_count = slow_worker_count
        self._replace_workers()

    def count_steps_until_mismatch(self, max_step_count):
        self.corruptions[self.fast] = flip_low_bit
        for step_count in range(max_step_count):
            self.start_step()
            self.wait_until(lambda: self.sums or self.counters["audit_mismatch"], 20_000)
            if self.counters["audit_mismatch"]:
                return step_count
        return max_step_count

    def _replace_workers(self):
        self.world.call_later(2.0, self._replace_workers)
        for _ in range(self._slow_worker_count - len(self.list_workers(self.slow))):
            self.launcher._launch_worker(f"pilot-{next(self._worker_numbers)}", self.slow)

    def _run_job(self, compute, *arguments):
        waits = _RUN_JOB(compute, *arguments)
        is_slow = any(worker.compute is compute for worker in self.list_workers(self.slow))
        return self._delay_stage(waits) if is_slow else waits

    def _delay_stage(self, waits):
        index = -1
        for wait in waits:
            index += isinstance(wait, float)
            is_delayed = isinstance(wait, float) and index == self.stage_index and self.delay_s
            self.delay_count += bool(is_delayed)
            yield wait + self.delay_s if is_delayed else wait


@pytest.mark.parametrize(("worker_count", "delay_s"), [(3, 60.0), (2, 200.0), (1, 200.0)])
def test_an_overdue_sample_waits_for_a_host_with_a_long_stage(monkeypatch, worker_count, delay_s):
    simulated = SlowStagePool(monkeypatch, worker_count, audit_fraction=0.5)
    simulated.delay_s = delay_s
    assert simulated.count_steps_until_mismatch(8) <= 5
    assert simulated.delay_count and not simulated.counters["failing_host"]


def test_a_host_that_has_finished_a_long_stage_is_awaited_again(monkeypatch):
    simulated = SlowStagePool(monkeypatch, 2, audit_fraction=1)
    simulated.delay_s = 60.0
    for _ in range(2):
        simulated.run_step(20_000)
    assert simulated.count_steps_until_mismatch(1) == 0
    assert simulated.delay_count > 2 and not simulated.counters["failing_host"]


@pytest.mark.parametrize("is_first_stage", [False, True])
def test_an_overdue_sample_waits_for_a_long_first_stage_or_a_sudden_slowdown(
    monkeypatch, is_first_stage
):
    simulated = SlowStagePool(monkeypatch, 3, audit_fraction=0.5)
    for _ in range(0 if is_first_stage else 6):
        simulated.run_step()
    simulated.delay_s, simulated.stage_index = 200.0, 0 if is_first_stage else 2
    assert simulated.count_steps_until_mismatch(8) <= 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a long stage")
def test_steps_continue_beside_a_host_that_hangs_in_a_later_stage_from_its_first_task(monkeypatch):
    simulated = SlowStagePool(monkeypatch, 2, audit_fraction=0.5)
    simulated.delay_s = 1e9
    for _ in range(8):
        simulated.start_step()
        assert simulated.world.run_until(lambda: simulated.sums, 900.0)
