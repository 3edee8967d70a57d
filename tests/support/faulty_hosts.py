"""Simulated pools whose workers are started by the test, and hosts that miscompute in them."""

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
        self.retracted_steps = []
        self._worker_numbers = itertools.count()
        self.launcher.on_message = self._corrupt_worker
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

    def get_quarantined_hosts(self):
        return list(self.pool.get_status().quarantined_hosts)

    def run_unchecked_step(self, commit_s=1.0):
        """Return whether wrong sums commit, if the leader proposes `commit_s` after the last."""
        try:
            self.run_step()
        except ViolationError as error:
            if "is wrong" not in str(error):
                raise
            self.advance_time(commit_s)
            return self.step_id.step not in self.retracted_steps
        self.advance_time(commit_s)
        return False

    def handle_pool_quarantine(self, host_names, delivered_steps):
        super().handle_pool_quarantine(host_names, delivered_steps)
        committed_steps = [step.step_id.step for step in self.steps if step.is_committed]
        self.retracted_steps += [step for step in delivered_steps if step in committed_steps]

    def draw_slow_workers(self):
        """Keep the slowdowns that the test has set."""

    def _corrupt_worker(self, worker, *_):
        if worker.compute and worker.machine in self.corruptions:
            worker.compute.corrupt_values = self.corruptions[worker.machine]
