"""A host whose workers keep connecting, but finish no attempt. `finish_step` checks every sum."""

import pytest

from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


class BrokenHostPool(PilotPool):
    """`fault` ends every attempt on `broken`, whose pilot replaces its workers."""

    def __init__(self, worker_counts, fault, **settings):
        self.fault, self.fault_count = None, 0
        super().__init__(sum(worker_counts), worker_counts, get_bits=lambda _: 12, **settings)
        self.working, self.broken = self.machines
        self.run_step()
        self.fault, self._worker_count = fault, worker_counts[1]
        self._apply_fault()

    def _apply_fault(self):
        self.world.call_later(0.5, self._apply_fault)
        workers = self.list_workers(self.broken)
        for _ in range(self._worker_count - len(workers)):
            self.launcher._launch_worker(f"pilot-{next(self._worker_numbers)}", self.broken)
        running_names = {record.name for record in self.pool.step.scheduler.running}
        for worker in [worker for worker in workers if worker.worker_id in running_names]:
            self.fault_count += 1
            if self.fault == "raise":
                worker.compute.next_error = RuntimeError("an injected error")
            elif self.fault == "kill":
                worker.stop("killed")

    def _corrupt_worker(self, worker, *_):
        """A hang precedes the first stage, so that no attempt advances."""
        super()._corrupt_worker(worker)
        if worker.compute and self.fault == "hang" and worker.machine is self.broken:
            worker.compute.is_hung = True


@pytest.mark.parametrize(("worker_counts", "audit_fraction"), [([2, 1], 0.5), ([1, 2], 1)], ids=str)
@pytest.mark.parametrize("fault", ["kill", "raise", "hang"])
def test_steps_and_audits_continue_beside_a_failing_host(fault, worker_counts, audit_fraction):
    simulated = BrokenHostPool(worker_counts, fault, audit_fraction=audit_fraction)
    durations_s = [simulated.run_step(30 * SHARD_S) for _ in range(8)]
    shards_per_working_worker = sum(worker_counts) / worker_counts[0]
    assert sum(durations_s) < 8 * 6 * SHARD_S * shards_per_working_worker
    assert simulated.fault_count > 1 and not simulated.counters["faulty_worker"]
    simulated.corruptions[simulated.working] = flip_low_bit
    for _ in range(0 if audit_fraction == 1 else 2):
        if not simulated.counters["audit_mismatch"]:
            simulated.start_step()
            simulated.wait_until(
                lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"]
            )
    simulated.start_step()
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["faulty_worker"])
    assert not simulated.is_step_finished


def test_a_starting_host_neither_delays_nor_replaces_an_audit():
    simulated = PilotPool(1, [2], audit_fraction=1)
    simulated.launcher.on_load = lambda worker: worker.process.pause()
    simulated.launcher.launch("starting")
    simulated.wait_until(lambda: len(simulated.pool.manager.connected) == 3)
    assert simulated.run_step() < 4 * SHARD_S
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["faulty_worker"])
    assert not simulated.sums


def test_an_audit_ends_although_each_stage_outlasts_the_verifiers_first_timeout():
    simulated = PilotPool(1, [1], audit_fraction=1)
    simulated.add_local_workers(0).cost_factor = 400
    simulated.run_step()
    assert simulated.pool.get_status().counters["verifier_launch"] > 1
