"""One pool in the deterministic simulator, on a scaled-down copy of the 355M model."""

import dataclasses
import itertools

from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.testbed.simulator.pool_scenario import create_target_run, get_target_engine
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.scaled_model import ScaledModel
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.worker.planner import plan_memory

SHARD_S = 8.0
FAST_MEGABITS_PER_S = 1e5
AMPLE_CAP_BYTES = 16 << 30


class SimulatedPool(PoolSimulation):
    """By default links and memory are ample, so that durations show only the policies.

    An attempt has one thread, and so takes `shard_s`, unless `plan` allows more.
    """

    def __init__(
        self,
        shard_count,
        *,
        seed=0,
        cap_bytes=AMPLE_CAP_BYTES,
        plan=None,
        profile=None,
        shard_s=SHARD_S,
        megabits_per_s=FAST_MEGABITS_PER_S,
        peer_megabits_per_s=FAST_MEGABITS_PER_S,
        faults=None,
        get_bits=None,
        fault_record_storage=None,
        **config,
    ):
        run, engine = create_target_run(shard_count), get_target_engine("mixed")
        memory_plan = replace(
            plan_memory(run, engine, cap_bytes), **{"max_threads": 1} | (plan or {})
        )
        scaled_model = ScaledModel(run, engine, memory_plan, shard_s, 28, get_bits)
        cpus = 1 if megabits_per_s < FAST_MEGABITS_PER_S else 100
        worker_profile = scaled_model.create_profile(megabits_per_s, cpus)
        pool_config = PoolConfig(**{"audit_fraction": 0} | config)
        profile = {"launch_s": 1.0} | (profile or {})
        if profile.get("workers_per_machine") == 0:
            profile.setdefault("core_count", pool_config.workers)
        worker_profile = dataclasses.replace(worker_profile, **profile)
        faults = faults or WorkerFaults()
        super().__init__(
            scaled_model,
            pool_config,
            worker_profile,
            faults,
            peer_megabits_per_s,
            seed,
            fault_record_storage,
        )
        self.process.job_duration_s /= cpus
        self.wait_until(lambda: len(self.pool.manager.list_computing()) == pool_config.workers)

    @property
    def tasks(self):
        return list(self.pool.step.scheduler.iterate_tasks())

    @property
    def totals(self):
        """The complete chunks of the step, delivered or not."""
        assignments = self.pool.step.scheduler.assignments
        return self.sums + [total for a in assignments for total in a.totals.values()]

    def get_worker(self, record) -> SimulatedWorker:
        return self.launcher.workers[record.name]

    def get_computing_workers(self) -> list[SimulatedWorker]:
        return [self.get_worker(record) for record in self.pool.step.scheduler.running]

    def cut_links(self, worker, is_inbound=False):
        """Cut the links from `worker` to all other workers, or from them to it."""
        name, others = worker.process.name, self.launcher.workers.values()
        pairs = {(name, other.process.name) for other in others}
        self.network.cuts[name] = {pair[::-1] for pair in pairs} if is_inbound else pairs

    def cut_machines(self, first, second):
        """Cut the links between each of the machines `first` and each other one of `second`."""
        pairs = {
            (a.process.name, b.process.name)
            for a, b in itertools.permutations(self.launcher.workers.values(), 2)
            if a.machine is not b.machine and a.machine in first and b.machine in second
        }
        self.network.cuts["machines"] = pairs | {pair[::-1] for pair in pairs}

    def apply_fault(self, worker, fault, is_inbound=False):
        if fault == "killed":
            worker.stop("killed")
        elif fault == "paused":
            worker.process.pause()
        elif fault == "slowed":
            worker.process.slowdown = 10.0
        else:
            self.cut_links(worker, is_inbound)

    def measure_step(self, inject_fault=lambda: None):
        """Run a step. Return its duration, and the peer's weight and sum bytes."""
        before = self.pool.get_status().counters
        self.start_step()
        inject_fault()
        duration_s, after = self.finish_step(), self.pool.get_status().counters
        keys = ("weight_bytes_sent", "sum_bytes_received")
        return duration_s, *(after[key] - before[key] for key in keys)


def create_warm_pool(shard_count, step_count=1, **settings):
    simulated = SimulatedPool(shard_count, **settings)
    for _ in range(step_count):
        simulated.run_step()
    return simulated
