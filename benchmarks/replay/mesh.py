"""Real mesh nodes, pools and worker sessions on the recorded machines, in simulated time."""

import csv
import dataclasses
import math
import random
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec import convert
from msgspec.structs import replace

from burstmesh.config.members import Member
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.model.engines import create_engine
from burstmesh.planning.hardware import Hardware, Lab
from burstmesh.planning.host_setup import plan_host
from burstmesh.runtime import Traffic
from burstmesh.testbed.simulator import timing
from burstmesh.testbed.simulator.network import Network
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.pool_process import PoolProcess
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.runtime import POLL_INTERVAL_S, World
from burstmesh.testbed.simulator.scaled_model import ScaledModel
from burstmesh.testbed.worker_faults import STANDARD_FAULTS
from burstmesh.worker.amended_plans import plan_step_memory
from tests.support.peer_machine import PeerCosts, PeerMachine
from tests.support.shared_links import SharedLinks

MODEL = {
    "family": "llama",
    "layers": 24,
    "width": 1024,
    "heads": 16,
    "kv_heads": 4,
    "ffn_width": 3072,
    "vocab_size": 50257,
    "context_length": 1024,
    "tie_embeddings": True,
}
SEQUENCES, HOST_COUNT, HOST_CORES, WORKERS_PER_HOST = 2048, 210, 8, 11
SHARD_CPU_S = 10.5
HOST_COST_DEVIATION = 0.1
HOST_LIFETIME_S = 8400.0
"""Two of the 210 hosts were killed every 80 s."""
SUM_BITS = 11.0
"""For each value of a packed sum of 128 shards, after step 2."""
EXTRA_BITS = {1: 9.1, 2: 2.1}
"""Of the first steps, whose quantum is not calibrated yet."""
CODED_SHARE = 0.88
"""The simulated chunks are too small for entropy coding, so the WAN is faster by this share."""
INTERFACE_MBIT = 1000.0
POOL_SHARE = 0.4
"""Of a peer's data path, if its members need it too."""


@dataclass(frozen=True)
class RecordedLab:
    """A row of machines.csv."""

    host_count: int
    shard_cpu_s: float
    host_stolen_share: float
    peer_core_count: int
    peer_stolen_share: float
    peer_cost_factor: float
    link_share: float = 1.0
    uplink_share: float | None = None
    is_relayed: bool = False


def read_labs() -> list[RecordedLab]:
    with Path(__file__).with_name("machines.csv").open() as file:
        return [convert(row, RecordedLab, strict=False) for row in csv.DictReader(file)]


class _LabPool(PoolSimulation):
    """Runs in the child process, on hosts with the recorded costs."""

    def __init__(self, lab: RecordedLab, *arguments) -> None:
        super().__init__(*arguments)
        self._lab, self._known_machines = lab, set()
        self.launcher.on_start = self._start_worker
        self.pool.set_path_rate = self._set_path_rate  # PoolProcess calls only the pool's methods.

    def _start_worker(self, worker) -> None:
        self._set_kill_timer(worker)
        machine, generator = worker.machine, self.world.random
        if machine not in self._known_machines:
            self._known_machines.add(machine)
            cost_factor = self._lab.shard_cpu_s / SHARD_CPU_S / (1 - self._lab.host_stolen_share)
            machine.cost_factor = cost_factor * generator.lognormvariate(0, HOST_COST_DEVIATION)
            lifetime_s = generator.expovariate(1 / HOST_LIFETIME_S)
            self.world.call_later(lifetime_s, partial(self.launcher.remove_machine, machine))

    def _set_path_rate(self, bytes_per_s: float) -> None:
        if (factor := bytes_per_s / self.host.bytes_per_s) > 1.5:
            self.interface.accelerate_backlog(self.world, factor)
        self.host.bytes_per_s = bytes_per_s


class _ReplayPeer(SimulatedPeer):
    def __init__(self, mesh: "ReplayMesh", lab: RecordedLab, member, members, config) -> None:
        super().__init__(mesh.scenario, mesh.network, mesh.recorder, member, members, config)
        self.lab, self._mesh = lab, mesh

    def start_with_pool(self, pool: PoolProcess, costs: PeerCosts, seed: int) -> None:
        self.pool_process, lab = pool, self.lab
        self.start()
        self.host.latency_s = self._scenario.latency_s
        fields = (lab.peer_core_count, lab.peer_stolen_share, lab.peer_cost_factor, seed)
        self.machine = PeerMachine(self, costs, self._mesh.model.scale, *fields)

    def start_interval(self) -> None:
        """The pool's transfers queue behind the members' bytes, on the same data path."""
        self._rate = min(self.machine.get_path_rate(), self._mesh.model.scale_rate(INTERFACE_MBIT))
        self._wan_bytes = [self._mesh.wan.take_bytes(self.name, key) for key in ("up", "down")]
        interface = self.pool_process.interface
        interface.sending_s, interface.receiving_s = (
            CODED_SHARE * count / self._rate for count in self._wan_bytes
        )
        self.pool_process.call_pool("set_path_rate", self._rate)
        self.pool_process.start_interval()

    def finish_interval(self, start_time: float) -> None:
        for pool_sum in self.pool_process.finish_interval(start_time):
            self.handle_pool_sum(pool_sum)
        interface = self.pool_process.interface
        backlogs_s = [
            max(0.0, t - start_time) for t in (interface.sent_until, interface.received_until)
        ]
        pool_bytes = [round(self._rate * min(time_s, POLL_INTERVAL_S)) for time_s in backlogs_s]
        for direction, count in zip(("up", "down"), pool_bytes, strict=True):
            wan_rate = self._rate - POOL_SHARE * count / POLL_INTERVAL_S
            self._mesh.wan.max_rates[self.name, direction] = wan_rate / CODED_SHARE
        self.pool_traffic = Traffic(
            self.pool_traffic.acknowledged_bytes + pool_bytes[0],
            self.pool_traffic.received_bytes + pool_bytes[1],
            round(self._rate * max(0.0, backlogs_s[0] - POLL_INTERVAL_S)),
        )
        byte_count = sum(pool_bytes) + CODED_SHARE * sum(self._wan_bytes)
        self.machine.advance_time(POLL_INTERVAL_S, byte_count)

    def _start_pool(self) -> PoolProcess:
        return self.pool_process

    def _start_node(self) -> None:
        super()._start_node()
        finish_assignment = self.node.contribution.on_progress

        finished_keys = set()

        def record_sum() -> None:
            """A repeat replaces the time of the lab's earlier sum."""
            for work in self.node.contribution.open_steps:
                keys = {(work.step.number, shards) for shards in work.results.computed}
                if any(not work.is_probe(shards) for _, shards in keys - finished_keys):
                    times = self._mesh.event_times[work.step.number, "pool_done"]
                    times[self.name] = self._world.time
                finished_keys.update(keys)
            finish_assignment()

        self.node.contribution.on_progress = record_sum

    def _handle_event(self, name: str, step: int) -> None:
        super()._handle_event(name, step)
        self._mesh.event_times[step, name].setdefault(self.name, self._world.time)
        if name == "commit" and step not in self._mesh.plans:
            self._mesh.plans[step] = self.node.steps.get_plans().get(step)


class ReplayMesh:
    """Has each lab's hosts over `host_divisor`, and at least one, with the same work for a host."""

    def __init__(
        self,
        labs: list[RecordedLab],
        costs: PeerCosts,
        host_divisor: float,
        megabits_per_s: float,
        direct_share: float,
        shard_time_ratio: float,
        has_wide_start: bool,
        seed: int,
    ) -> None:
        host_counts = [max(1, round(lab.host_count / host_divisor)) for lab in labs]
        self.sequences = round(SEQUENCES * sum(host_counts) / HOST_COUNT)
        run = _create_run(self.sequences, seed)
        engine, memory_plan = create_engine(run), plan_step_memory(run, 1, 2 * 10**9)
        # Fewer shards of wider values give sums of the recorded size.
        bits = SUM_BITS - 0.65 * math.log2(self.sequences / len(labs)) - 0.9
        self.model = ScaledModel(
            run,
            engine,
            memory_plan,
            SHARD_CPU_S * shard_time_ratio,
            get_bits=lambda step: bits + has_wide_start * EXTRA_BITS.get(step, 0.0),
        )
        hardware = Hardware(
            labs=[Lab(min(200, WORKERS_PER_HOST * n), megabits_per_s, n) for n in host_counts],
            worker_gflops=1.0,
            worker_megabits_per_s=INTERFACE_MBIT,
            worker_memory_bytes=2 * 10**9,
            worker_cpus=HOST_CORES,
            host_cores=HOST_CORES,
            round_trip_s=0.1,
        )
        self.scenario = timing.create_scenario(self.model, hardware)
        self.scenario = dataclasses.replace(self.scenario, job_duration_s=0.001)
        self.world, self.plans = World(seed), {}
        self.world.job_stall_probability = 0.0
        self.network, self.recorder = Network(self.world), timing.CommitRecorder(self.world)
        self.event_times: defaultdict[tuple[int, str], dict[str, float]] = defaultdict(dict)
        """By step and event name, when each peer first recorded it."""
        self.bytes_per_s = self.model.scale_rate(megabits_per_s) / CODED_SHARE
        names = [f"p{index:02}" for index in range(len(labs))]
        members = tuple(Member(name=name, address=name, certificate="0") for name in names)
        self.peers = [
            _ReplayPeer(self, lab, member, members, PoolConfig(workers=size.worker_count))
            for lab, member, size in zip(labs, members, hardware.labs, strict=True)
        ]
        self.wan = SharedLinks(self)
        self.wan.connect_pairs(direct_share, random.Random(seed))
        faults = replace(STANDARD_FAULTS, step_seconds=20.0)
        for peer, size in zip(self.peers, hardware.labs, strict=True):
            profile = timing.place_workers(
                self.model.create_profile(INTERFACE_MBIT),
                hardware.describe_hosts(size, memory_plan.max_threads),
                plan_host(run, engine.layout, memory_plan, hardware, size),
            )
            fields = (peer.lab, self.model, peer.pool_config, profile, faults, INTERFACE_MBIT)
            create_pool = partial(_LabPool, *fields, self.world.random.getrandbits(64))
            pool = PoolProcess(create_pool, len(self.model.layout.chunks))
            peer.start_with_pool(pool, costs, seed)

    def run_until_step(self, step: int, timeout_s: float) -> bool:
        """Return whether `step` was committed within `timeout_s` of simulated time."""
        while step not in self.recorder.commit_times and self.world.time < timeout_s:
            start_time = self.world.time
            for peer in self.peers:
                peer.start_interval()
            self.world.run_events(start_time + POLL_INTERVAL_S)
            for peer in self.peers:
                peer.finish_interval(start_time)
        return step in self.recorder.commit_times

    def close(self) -> None:
        for peer in self.peers:
            peer.pool_process.close()


def _create_run(sequences: int, seed: int) -> RunConfig:
    """The miniature is updated by AdamW, since `PeerCosts` gives the pass its time."""
    table = {
        "seed": seed,
        "steps": 1000,
        "precision": "int8",
        "model": MODEL,
        "data": {"files": ["training"]},
        "batch": {"sequences": sequences},
        "optimizer": {"gradient_delay": 1, "gradient_resolution": 16},
    }
    return convert(table, RunConfig)
