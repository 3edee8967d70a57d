"""Simulated pools whose workers are started by the test, and hosts that miscompute in them."""

import contextlib
import itertools

from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.transfer.messages import CpuSet
from tests.support.pool_simulation import SimulatedPool


def flip_low_bit(values):
    values[0] ^= 1


def scale_values(factor):
    def corrupt_values(values):
        values[:] = values * factor

    return corrupt_values


class PilotPool(SimulatedPool):
    """Machine i has `worker_counts[i]` workers. Nothing replaces a worker that ends."""

    def __init__(self, shard_count, worker_counts, **settings):
        super().__init__(shard_count, workers=0, **settings)
        self.machines, self.corruptions = [], {}
        self._worker_numbers = itertools.count()
        self.launcher.on_message = self.launcher.verifier_launcher.on_message = self._corrupt_worker
        for worker_count in worker_counts:
            self.add_machine(worker_count)

    def add_machine(self, worker_count, host=None):
        machine = self.launcher._create_machine()
        machine.host = host or machine.host
        machine.cpu_set = CpuSet(machine.name, worker_count)
        machine.core_count = worker_count
        self.machines.append(machine)
        for _ in range(worker_count):
            self.start_worker(machine)
        return machine

    def add_local_workers(self, worker_count):
        """Return the peer's machine."""
        machine = self.launcher._peer_machine
        for _ in range(worker_count):
            self.start_worker(machine)
        return machine

    def start_worker(self, machine):
        """Return once the worker is ready, or has been refused."""
        name, ready = f"pilot-{next(self._worker_numbers)}", self.pool.manager.ready
        self.launcher._launch_worker(name, machine)
        self.wait_until(
            lambda: name not in self.launcher.workers or name in {w.name for w in ready}
        )

    def list_workers(self, machine):
        return [worker for worker in self.launcher.workers.values() if worker.machine is machine]

    def kill_workers(self, machine):
        for worker in self.list_workers(machine):
            worker.stop("killed")

    def get_excluded_hosts(self):
        return list(self.pool.get_status().excluded_hosts)

    def run_unchecked_step(self):
        with contextlib.suppress(ViolationError):
            self.run_step()

    def handle_pool_sum(self, partial):
        super().handle_pool_sum(partial)
        self._commit_finished_step()

    def handle_pool_hold(self, is_held):
        super().handle_pool_hold(is_held)
        self._commit_finished_step()

    def _commit_finished_step(self):
        """A leader may propose at once, so a later retraction must not empty `sums`."""
        if self.is_step_finished:
            self._committed_step_id = self.step_id

    def draw_slow_workers(self):
        """Keep the slowdowns that the test has set."""

    def _corrupt_worker(self, worker, *_):
        if worker.compute and worker.machine in self.corruptions:
            worker.compute.corrupt_values = self.corruptions[worker.machine]
