"""One pool without a mesh, on a ScaledModel, with a checker of its sums and of its liveness."""

import math
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial

import numpy as np

from burstmesh.config.pool import PoolConfig
from burstmesh.model.weights import get_weight_bytes
from burstmesh.pool.evidence import EvidenceStorage
from burstmesh.pool.pool import Pool
from burstmesh.runtime import Buffer, Identity
from burstmesh.testbed.simulator import engine
from burstmesh.testbed.simulator.network import Network, SharedInterface, SimulatedHost
from burstmesh.testbed.simulator.runtime import Process, ViolationError, World
from burstmesh.testbed.simulator.scaled_model import CHUNK_SIZE, ScaledModel
from burstmesh.testbed.simulator.workers import SimulatedLauncher, SimulatedWorker, WorkerProfile
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.training.codec import unpack
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import POOL_PROTOCOL

_WEIGHT_STEP_DEVIATION = 4.5
"""In units of the last place, which gives deltas of about 4.2 bits a value."""


class PoolSimulation:
    """Implements PoolListener. `faults` needs `step_seconds` if it has kill timers."""

    def __init__(
        self,
        scaled_model: ScaledModel,
        config: PoolConfig,
        profile: WorkerProfile,
        faults: WorkerFaults,
        peer_megabits_per_s: float = 1000.0,
        seed: int = 0,
        evidence_storage: EvidenceStorage | None = None,
    ) -> None:
        self.world = World(seed)
        self.network = Network(self.world)
        self.scaled_model = scaled_model
        self.faults = faults
        self.step_id = StepId(0, b"")
        self.shards = ShardSet.from_range(0, scaled_model.run.batch.sequences)
        self.sums: list[CheckedPartial] = []
        self.failures: list[str] = []
        self.is_held = False
        self.allows_wrong_sum: Callable[[], bool] = lambda: False
        self.longest_stall_s = 0.0
        """The longest time within a step in which the peer has acknowledged no byte of a sum."""
        self.process = Process(self.world, "peer", scaled_model.scale * CHUNK_SIZE * 1e-9)
        rate = scaled_model.scale_rate(peer_megabits_per_s)
        self.host = SimulatedHost(
            self.network, self.process, Identity("member", "peer"), bytes_per_s=rate
        )
        self.interface = self.host.interface = SharedInterface()
        self.host.local_bytes_per_s = scaled_model.scale_rate(max(16_000, peer_megabits_per_s))
        self.launcher = SimulatedLauncher(self.host, "peer", scaled_model.layout, profile)
        self.launcher.on_start = self._set_kill_timer
        fields = (scaled_model.run, scaled_model.layout, scaled_model.plan, config)
        self.pool = Pool(
            self.process,
            *fields,
            self.launcher,
            self.launcher.peer_memory,
            self,
            self.launcher.create_peer_compute(scaled_model.run),
            evidence_storage,
        )
        self.host.services[POOL_PROTOCOL.name] = self.pool
        self.host.listen("peer")
        self._generator = np.random.default_rng(seed)
        self._weights: dict[int, Buffer] = {}
        self._started_at = self._finished_at = 0.0
        self._committed_step_id = self.step_id
        self._is_retracting = False

    @property
    def counters(self) -> Counter[str]:
        return self.world.counters

    @property
    def weight_bytes(self) -> int:
        return sum(map(len, self._weights.values()))

    @property
    def is_step_finished(self) -> bool:
        """Whether a leader could propose the step."""
        is_complete = len(self.sums) >= len(self.scaled_model.layout.gradient_chunks)
        return is_complete and not (self.is_held or self._is_retracting)

    def draw_slow_workers(self) -> None:
        workers = list(self.launcher.workers.values())
        slow_workers = self.faults.draw_slow(self.world.random, workers)
        for worker in workers:
            worker.process.slowdown = self.faults.slow_factor if worker in slow_workers else 1.0
        self.counters["fault:slow_worker"] += len(slow_workers)

    def start_step(self, step: int | None = None) -> None:
        """Publish new weights, for the next step by default, and assign all shards."""
        step = step or self.step_id.step + 1
        self.step_id, self.sums = StepId(step, self._generator.bytes(8)), []
        self._started_at = self.world.time
        self.draw_slow_workers()
        for chunk in self.scaled_model.layout.chunks:
            size = get_weight_bytes(chunk, self.scaled_model.run.precision)
            buffer = bytearray(self._weights.get(chunk.index) or self._generator.bytes(size))
            words = np.frombuffer(buffer, np.int16, size // 2)
            words += self._generator.normal(0, _WEIGHT_STEP_DEVIATION, words.size).astype(np.int16)
            self._weights[chunk.index] = buffer
            self.pool.publish_weights(self.step_id, chunk.index, buffer)
        self.assign_shards()

    def assign_shards(self) -> None:
        shards = self.shards
        tokens = engine.read_shards(self.step_id.step, shards)
        self.pool.assign(
            self.step_id, shards, tokens, range(len(self.scaled_model.layout.gradient_chunks))
        )

    def finish_step(self, max_stall_s: float = math.inf) -> float:
        """Check the step's sums, and return its duration.

        Raise ViolationError if the peer acknowledges no byte of a sum for `max_stall_s`. Audit
        results are no progress, since a pool could repeat audits without end.
        """
        while not self.is_step_finished:
            if self.failures:
                raise ViolationError("progress", f"the pool has halted: {self.failures[0]}")
            since, progress = self.world.time, self._get_progress()
            has_progressed = partial(self._has_progressed, progress)
            if not self.world.run_until(has_progressed, min(max_stall_s, 1e4)):
                detail = f"no acknowledged byte for {self.world.time - since:.0f} s"
                raise ViolationError("progress", f"{detail}: {self.pool.get_status().waiting_for}")
            self.longest_stall_s = max(self.longest_stall_s, self.world.time - since)
        self._committed_step_id = self.step_id
        self._check_sums()
        return self._finished_at - self._started_at

    def run_step(self, max_stall_s: float = math.inf) -> float:
        self.start_step()
        return self.finish_step(max_stall_s)

    def wait_until(self, condition: Callable[[], object], timeout_s: float = 1000.0) -> None:
        if not self.world.run_until(condition, timeout_s):
            raise ViolationError("progress", f"a condition never held: {self.pool.get_status()}")

    def advance_time(self, duration_s: float) -> None:
        self.world.run_until(lambda: False, duration_s)

    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        self.sums.append(partial)
        self._finished_at = self.world.time

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        self.failures.append(message)

    def handle_pool_accusation(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """Like the mesh, assign a retracted step again, unless `finish_step` has committed it."""
        step_id = self.step_id

        def repeat_step() -> None:
            self._is_retracting = False
            if step_id == self.step_id != self._committed_step_id:
                self.sums = []
                self.pool.cancel(step_id, self.shards)
                self.assign_shards()

        if step_id.step in delivered_steps:
            self._is_retracting = True
            self.process.call_later(0, repeat_step)

    def handle_pool_hold(self, is_held: bool) -> None:
        self.is_held = is_held

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes) -> None:
        pass

    def is_canary_disputed(self) -> bool:
        return False

    def handle_pool_fault(self, description: str) -> None:
        self.failures.append(description)

    def _get_progress(self) -> tuple[int, int]:
        return self.pool.step.collector.reducer.accepted_bytes, len(self.sums)

    def _has_progressed(self, progress: tuple[int, int]) -> bool:
        return self._get_progress() != progress or bool(self.failures) or self.is_step_finished

    def _check_sums(self) -> None:
        scaled_model, step = self.scaled_model, self.step_id.step
        layout, shards = scaled_model.layout, range(scaled_model.run.batch.sequences)
        gradients = [engine.compute_gradients(layout, step, s, self._weights) for s in shards]
        totals = {total.gradient_index: total for total in self.sums}
        for chunk in layout.gradient_chunks:
            hashes = {shard: gradients[shard][chunk.stage_index] for shard in shards}
            expected = scaled_model.compute_sum(scaled_model.run, step, chunk, hashes, 0)
            total = totals.get(chunk.index)
            if not total or total.step_id != self.step_id or len(total.shards) != len(shards):
                raise ViolationError("P2", f"step {step}: chunk {chunk.index} is incomplete")
            if not np.array_equal(unpack(total.packed, chunk.size), expected):
                if self.allows_wrong_sum():
                    self.counters["unaudited_wrong_step"] += 1
                    return
                raise ViolationError("P2", f"step {step}: gradient chunk {chunk.index} is wrong")

    def _set_kill_timer(self, worker: SimulatedWorker) -> None:
        def kill_worker() -> None:
            self.world.record_event("fault:worker_kill", worker.process.name)
            worker.stop("killed")

        lifetime_steps = self.faults.draw_lifetime_steps(self.world.random)
        if lifetime_steps < math.inf:
            assert self.faults.step_seconds
            worker.process.call_later(lifetime_steps * self.faults.step_seconds, kill_worker)
