"""Predicts step times by running the real mesh, pool and worker code on a ScaledModel.

Each pool runs in a process of its own.
"""

import dataclasses
from contextlib import ExitStack
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from burstmesh.config.members import Member
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.model.stage import Engine
from burstmesh.planning.compute_time import Hosts
from burstmesh.planning.hardware import Hardware
from burstmesh.planning.host_setup import HostSetup, plan_host
from burstmesh.planning.roofline import count_forward_flops
from burstmesh.testbed.simulator.network import Network
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.pool_process import PoolProcess
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.runtime import POLL_INTERVAL_S, ViolationError, World
from burstmesh.testbed.simulator.scaled_model import CHUNK_SIZE, ScaledModel
from burstmesh.testbed.simulator.scenario import Scenario
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.training.record import StepRecord
from burstmesh.transfer.budget import MemoryPlan

WARMUP_STEPS = 2
MIN_STEP_S = 1.0
"""Elections and launches take this long whatever the model's size."""


class CommitRecorder:
    """Takes the checker's role, and notes when each step is first committed."""

    def __init__(self, world: World) -> None:
        self.commit_times: dict[int, float] = {}
        self._world = world
        self._records: dict[int, StepRecord] = {}

    def check_commit(self, peer: SimulatedPeer, record: StepRecord) -> None:
        self.commit_times.setdefault(record.step, self._world.time)
        if self._records.setdefault(record.step, record) != record:
            raise ViolationError("P1", f"{peer.name} commits another record for {record.step}")

    def check_start(self, *_: object) -> None:
        pass

    check_proposal = check_state = check_sent_message = check_start


class _TimedPeer(SimulatedPeer):
    def start_with_pool(self, pool: PoolProcess, bytes_per_s: float) -> None:
        self._pool_process = pool
        self.start()
        self.host.bytes_per_s, self.host.latency_s = bytes_per_s, self._scenario.latency_s
        self.host.interface = pool.interface

    def _start_pool(self) -> PoolProcess:
        return self._pool_process


def simulate_steps(
    run: RunConfig,
    engine: Engine,
    memory_plan: MemoryPlan,
    hardware: Hardware,
    faults: WorkerFaults,
    step_count: int,
) -> list[float]:
    """Return the durations of `step_count` steps after warm-up. `faults` needs `step_seconds`."""
    assert faults.step_seconds
    last_step = WARMUP_STEPS + step_count
    shard_s = 3 * count_forward_flops(run, engine.layout) / hardware.worker_gflops / 1e9
    scaled_model = ScaledModel(replace(run, steps=last_step + 1), engine, memory_plan, shard_s)
    profile = dataclasses.replace(
        scaled_model.create_profile(hardware.worker_megabits_per_s, min(1, hardware.worker_cpus)),
        leaf_probability=float(not hardware.accepts_connections),
        version_counts=(1 + run.optimizer.gradient_delay,),
        aggregator_count=hardware.aggregator_count,
    )
    scenario = create_scenario(scaled_model, hardware)
    world = World(run.seed)
    network, recorder = Network(world), CommitRecorder(world)
    names = [f"p{index:02}" for index in range(len(hardware.labs))]
    members = tuple(Member(name=name, address=name, certificate="0") for name in names)
    timeout_s = 50 * max(faults.step_seconds, MIN_STEP_S) * last_step
    with ExitStack() as stack:
        pools: dict[_TimedPeer, PoolProcess] = {}
        for member, lab in zip(members, hardware.labs, strict=True):
            config = PoolConfig(workers=lab.worker_count)
            rate = scaled_model.scale_rate(lab.megabits_per_s)
            peer = _TimedPeer(scenario, network, recorder, member, members, config)
            lab_profile = place_workers(
                profile,
                hardware.describe_hosts(lab, memory_plan.max_threads),
                plan_host(run, engine.layout, memory_plan, hardware, lab),
            )
            fields = (scaled_model, config, lab_profile, faults, lab.megabits_per_s)
            pools[peer] = PoolProcess(
                partial(PoolSimulation, *fields, world.random.getrandbits(64)),
                len(scenario.layout.chunks),
            )
            stack.callback(pools[peer].close)
            peer.start_with_pool(pools[peer], rate)
        while last_step not in recorder.commit_times:
            if (start_time := world.time) > timeout_s:
                raise ViolationError("progress", f"step {last_step} took over {timeout_s} s")
            for pool in pools.values():
                pool.start_interval()
            world.run_events(start_time + POLL_INTERVAL_S)
            for peer, pool in pools.items():
                for pool_sum in pool.finish_interval(start_time):
                    peer.handle_pool_sum(pool_sum)
    times = [recorder.commit_times[step] for step in range(WARMUP_STEPS, last_step + 1)]
    return [later - earlier for earlier, later in pairwise(times)]


def place_workers(profile: WorkerProfile, hosts: Hosts, setup: HostSetup) -> WorkerProfile:
    return dataclasses.replace(
        profile,
        workers_per_machine=setup.worker_count,
        core_count=max(1, round(hosts.parallelism)),
        has_host_aggregators=setup.aggregator_count > 0,
        version_counts=(setup.max_open_steps,),
        cache_count=setup.cache_count // setup.max_open_steps,
    )


def create_scenario(scaled_model: ScaledModel, hardware: Hardware) -> Scenario:
    return Scenario(
        seed=scaled_model.run.seed,
        run=scaled_model.run,
        layout=scaled_model.layout,
        memory_plan=scaled_model.plan,
        pool_configs=(),
        worker_profile=WorkerProfile(),
        snapshot_interval_steps=scaled_model.run.steps,
        latency_s=hardware.round_trip_s / 6,
        bytes_per_s=1.0,
        job_duration_s=scaled_model.scale * CHUNK_SIZE * 1e-9,
        fault_count=0,
        fault_gap_s=0.0,
        fault_names=(),
    )
