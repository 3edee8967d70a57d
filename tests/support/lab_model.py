"""Real mesh nodes on simulated links, around pools that are modelled by their timing alone.

The times are those of the 355M model: a gradient takes 3.5 s on links of 1 Gbit/s and 100 ms,
and 120 cores deliver 128 shards in about 20 s. Bytes and link rates are scaled down together.
"""

import math
import random
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from burstmesh.config.members import Member
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import BatchConfig
from burstmesh.model.layout import BLOCK_SIZE, LOSS_INDEX, Layout, TensorSpec
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.status import PoolCapacity
from burstmesh.testbed.simulator.network import Network, SharedInterface
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import World
from burstmesh.testbed.simulator.scenario import Scenario, create_scenario
from burstmesh.training.codec import pack, summarize_packed
from burstmesh.training.partial import CheckedPartial
from burstmesh.transfer.weight_coding import combine_digests, compute_digest
from tests.support.peer_machine import PeerCosts, PeerMachine
from tests.support.shared_links import SharedLinks

TICK_S = 0.25
GRADIENT_S = 3.5
CHUNK_SIZE = 8 * BLOCK_SIZE
LATENCY_SHARE = 0.28
"""Of one shard's time on one core."""
RATE_NOISE = 0.02
"""In the throughput that a pool reports, which is drawn anew at every tick."""
REPORTED_COSTS = ((0.1, 0.3, 0.6), (0.95, 0.83, 1.0))
"""An assignment's progress, and the shard time that its pool then reports over the true one."""
COLD_REPORTED_COSTS = ((0.15, 0.5), (2.4, 1.3))
"""The same in a pool's first assignment, if `Lab.cold_s` is set. Both are from real runs."""
FORWARD_SHARE = 0.4
"""The sums leave a pool evenly over the rest of its time."""


@dataclass
class Lab:
    worker_count: int = 200
    core_count: int = 120
    shard_s: float = 11.7
    transfer_s: float = 4.5
    """What the links to the workers add to every assignment. The pool's throughput omits it."""
    transfer_s_per_shard: float = 0.0
    link_share: float = 1.0
    """Of 1 Gbit/s."""
    start_s: float = 0.0
    """When the peer first starts."""
    filling_s: float = 0.0
    """After each start of the peer."""
    cold_s: float = 0.0
    """What new workers and the full weights add to a pool's first assignment."""
    is_miscomputing: bool = False
    is_streaming: bool = True
    """Otherwise the pool delivers all sums of an assignment together."""
    uplink_share: float | None = None
    """If it differs from `link_share`."""
    is_relayed: bool = False
    """The lab has no address. These two need `ModelMesh(has_shared_links=True)`."""
    peer_slowdown: float = 1.0
    peer_core_count: float | None = None
    """If set, the peer has a `PeerMachine`. That needs shared links too."""
    max_open_steps: int = 2


@dataclass
class _Work:
    step_id: object
    shard_count: int
    indices: list
    factor: float
    cold_s: float
    progress: float = 0.0
    elapsed_s: float = 0.0
    delivered_count: int = 0
    sums: list = field(default_factory=list)


class ModelPool:
    def __init__(self, mesh, peer):
        self._mesh, self._peer, self._lab = mesh, peer, peer.lab
        self._work, self._shard_s, self._digests = {}, None, {}
        self._rate_error, self._started_at = 1.0, mesh.world.time
        peer.process.call_later(TICK_S, self._advance_work)

    def publish_weights(self, step_id, chunk_index, buffer):
        self._digests.setdefault(step_id, []).append(compute_digest(buffer))

    def assign(self, step_id, shards, tokens, indices):
        assigned = [other for other_id, other in self._work if other_id == step_id]
        assert not any(other & shards for other in assigned)
        mesh = self._mesh
        # Every message and disk job draws from `world.random`, which would reshuffle this noise.
        generator = random.Random(f"{mesh.seed} {self._peer.name} {step_id.step} {len(assigned)}")
        factor = generator.lognormvariate(0, mesh.noise) * mesh.step_factors.get(step_id.step, 1)
        mesh.factors.setdefault(step_id.step, {}).setdefault(self._peer.name, factor)
        cold_s = 0.0 if self._shard_s else self._lab.cold_s
        self._work[step_id, shards] = _Work(step_id, len(shards), sorted(indices), factor, cold_s)
        mesh.started.append((step_id.step, self._peer.name, len(shards)))

    def cancel(self, step_id, shards):
        self._work.pop((step_id, shards), None)

    def close_step(self, step_id):
        self._work = {key: work for key, work in self._work.items() if work.step_id != step_id}

    def set_run(self, run):
        pass

    def get_weights_digest(self, step_id):
        digests, chunks = (
            self._digests.get(step_id, []),
            self._peer.node.replica.state.layout.chunks,
        )
        return combine_digests(digests) if len(digests) == len(chunks) else None

    def set_active(self, is_active):
        pass

    def get_capacity(self):
        remaining_s = max((end_s for _, _, end_s in self._list_queue()), default=0.0)
        if self._work and not self._count_cores():
            remaining_s = math.inf
        throughput = None
        if self._shard_s and self._count_cores():
            rate = self._rate_error * self._count_cores() / self._shard_s
            throughput = Throughput(LATENCY_SHARE * self._shard_s, rate)
        return PoolCapacity(
            self._count_workers(),
            remaining_s if self._mesh.reports_remaining else None,
            self._count_cores(),
            throughput,
            max_open_steps=self._lab.max_open_steps,
            has_weights=bool(self._shard_s) or not self._lab.cold_s,
        )

    def _count_cores(self):
        return min(self._lab.core_count, self._count_workers())

    def _list_queue(self):
        """Yield each assignment, its start and its end. It starts once cores fall idle."""
        start_s = 0.0
        for key, work in sorted(self._work.items(), key=lambda item: item[1].step_id.step):
            end_s = start_s + (1 - work.progress) * self._get_duration(work)
            yield key, start_s, end_s
            start_s = max(start_s, end_s - LATENCY_SHARE * self._lab.shard_s)

    def _count_workers(self):
        lab, now = self._lab, self._mesh.world.time - self._started_at
        return (
            lab.worker_count
            if now >= lab.filling_s
            else int(lab.worker_count * now / lab.filling_s)
        )

    def _get_duration(self, work):
        lab, core_count = self._lab, self._count_cores()
        if not core_count:
            return 1e9
        compute_s = lab.shard_s * (LATENCY_SHARE + work.shard_count / core_count)
        transfer_s = lab.transfer_s + work.shard_count * lab.transfer_s_per_shard
        return work.factor * (compute_s + transfer_s + work.cold_s)

    def _advance_work(self):
        peer, mesh = self._peer, self._mesh
        peer.process.call_later(TICK_S, self._advance_work)
        peer.host.bytes_per_s = mesh.bytes_per_s * self._lab.link_share
        self._rate_error = mesh.world.random.lognormvariate(0, RATE_NOISE)
        for step_id, shards in [key for key, start_s, _ in self._list_queue() if not start_s]:
            work = self._work[step_id, shards]
            work.progress += TICK_S / self._get_duration(work)
            work.elapsed_s += TICK_S
            progresses, costs = COLD_REPORTED_COSTS if work.cold_s else REPORTED_COSTS
            if work.elapsed_s > self._lab.shard_s / 10 + work.cold_s / 4:
                self._shard_s = self._lab.shard_s * float(
                    np.interp(work.progress, progresses, costs)
                )
            if work.progress > FORWARD_SHARE and self._lab.is_miscomputing:
                del self._work[step_id, shards]
                peer.node.driver.handle_pool_failure(work.step_id, shards, "not finite")
                continue
            due_count = len(work.indices) * (work.progress - FORWARD_SHARE) / (1 - FORWARD_SHARE)
            while work.delivered_count + 1 <= min(due_count, len(work.indices)):
                index = work.indices[work.delivered_count]
                work.delivered_count += 1
                load = (0.0, len(mesh.sums[index]) / mesh.bytes_per_s)
                peer.host.interface.add_load(load, mesh.world.time)
                fields = (shards, mesh.sums[index], mesh.checksums[index])
                work.sums.append(CheckedPartial(work.step_id, index, *fields))
            if work.progress >= 1:
                del self._work[step_id, shards]
            while work.sums and (self._lab.is_streaming or work.progress >= 1):
                peer.handle_pool_sum(work.sums.pop(0))


class ModelPeer(SimulatedPeer):
    def __init__(self, mesh, lab, member, members):
        self.mesh, self.lab = mesh, lab
        super().__init__(mesh.scenario, mesh.network, mesh, member, members, PoolConfig(workers=0))

    def _start_pool(self):
        self.host.interface, self.host.latency_s = SharedInterface(), 0.1 / 6
        self.host.bytes_per_s = self.mesh.bytes_per_s * self.lab.link_share
        self.process.slowdown = self.lab.peer_slowdown
        if self.lab.peer_core_count:
            scale = 125e6 / self.mesh.bytes_per_s
            self._advance_machine(PeerMachine(self, PeerCosts(), scale, self.lab.peer_core_count))
        return ModelPool(self.mesh, self)

    def _advance_machine(self, machine):
        wan, keys = self.mesh.wan, [(self.name, "up"), (self.name, "down")]
        machine.core_count = self.lab.peer_core_count
        machine.advance_time(TICK_S, sum(wan.take_bytes(*key) for key in keys))
        wan.max_rates |= dict.fromkeys(keys, machine.get_path_rate())
        self.process.call_later(TICK_S, lambda: self._advance_machine(machine))

    def _handle_divergence(self, message):
        self.mesh.halts[self.name] = message
        self.stop()


class ModelMesh:
    def __init__(
        self,
        labs,
        shard_count,
        seed=0,
        noise=0.1,
        step_factors=None,
        reports_remaining=True,
        has_shared_links=False,
        gradient_delay=0,
        chunk_count=48,
    ):
        self.seed, self.noise, self.reports_remaining = seed, noise, reports_remaining
        self.factors = {}
        """By step and lab, what the time of the first assignment was multiplied by."""
        self.step_factors = step_factors or {}
        """What every pool's time is multiplied by, for some steps."""
        self.started, self.halts, self.commit_times, self.plans = [], {}, {0: 0.0}, {}
        self.records = {}
        self.world = World(seed)
        self.network = Network(self.world)
        layout = Layout([[TensorSpec("weights", (chunk_count * 8, BLOCK_SIZE))]], CHUNK_SIZE)
        base = create_scenario(0)
        run = replace(
            base.run,
            steps=10**6,
            batch=BatchConfig(sequences=shard_count),
            optimizer=replace(base.run.optimizer, gradient_delay=gradient_delay),
            evaluation=None,
        )
        changes = {
            "run": run,
            "layout": layout,
            "job_duration_s": 0.002,
            "snapshot_interval_steps": 16,
            "keep_interval_steps": None,
        }
        self.scenario = Scenario(**vars(base) | changes)
        generator = np.random.default_rng(0)
        self.sums = [pack(generator.integers(-127, 128, c.size)) for c in layout.gradient_chunks]
        # A loss that grew with the number of assignments would halt the run.
        self.sums[LOSS_INDEX] = pack(np.zeros(layout.gradient_chunks[LOSS_INDEX].size, np.int64))
        self.checksums = [
            summarize_packed(packed, chunk.size)[0]
            for packed, chunk in zip(self.sums, layout.gradient_chunks, strict=True)
        ]
        self.bytes_per_s = sum(map(len, self.sums)) / GRADIENT_S
        names = [f"p{index:02}" for index in range(len(labs))]
        members = tuple(Member(name=name, address=name, certificate="0") for name in names)
        self.peers = [ModelPeer(self, *pair, members) for pair in zip(labs, members, strict=True)]
        if has_shared_links:
            self.wan = SharedLinks(self)
        for peer in self.peers:
            self.world.call_later(peer.lab.start_s, peer.start)

    @property
    def step(self):
        return max(self.commit_times)

    def run_steps(self, step_count):
        """Return the durations of the next `step_count` steps."""
        steps = range(self.step, self.step + step_count + 1)
        assert self.world.run_until(lambda: steps[-1] in self.commit_times, 1000 * step_count)
        return [end - start for start, end in pairwise(self.commit_times[step] for step in steps)]

    def count_shards(self, step=None):
        """Return each lab's shards in the last plan of `step`, with repeats and without probes."""
        return [self.plans[step or self.step].count_shards(peer.name) for peer in self.peers]

    def check_commit(self, peer, record):
        if record.step not in self.commit_times:
            self.records[record.step] = record
            self.commit_times[record.step] = self.world.time
            self.plans[record.step] = peer.node.steps.get_plans().get(record.step)

    def check_start(self, *_):
        pass

    check_state = check_sent_message = check_start
