"""One pool without a mesh, on a ScaledModel, with a checker of its sums and of its liveness."""

import math
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from burstmesh.config.pool import PoolConfig
from burstmesh.model.weights import get_weight_bytes
from burstmesh.pool.fault_records import FaultRecordStorage
from burstmesh.pool.pool import Pool
from burstmesh.runtime import Buffer, Identity
from burstmesh.testbed.simulator import engine
from burstmesh.testbed.simulator.network import Network, SharedInterface, SimulatedHost
from burstmesh.testbed.simulator.runtime import Process, ViolationError, World
from burstmesh.testbed.simulator.scaled_model import CHUNK_SIZE, ScaledModel
from burstmesh.testbed.simulator.workers import SimulatedLauncher, SimulatedWorker, WorkerProfile
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.training.codec import unpack
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import POOL_PROTOCOL

_WEIGHT_STEP_DEVIATION = 4.5
"""In units of the last place, which gives deltas of about 4.2 bits a value."""


@dataclass(eq=False)
class SimulatedStep:
    step_id: StepId
    weights: dict[int, Buffer]
    started_at: float = 0.0
    finished_at: float = 0.0
    sums: list[CheckedPartial] = field(default_factory=list)
    is_retracting: bool = False
    is_committed: bool = False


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
        fault_record_storage: FaultRecordStorage | None = None,
    ) -> None:
        self.world = World(seed)
        self.network = Network(self.world)
        self.scaled_model = scaled_model
        self.faults = faults
        self.steps = [SimulatedStep(StepId(0, b""), {})]
        """Those that are open in the pool, in the order of their start."""
        self.shards = ShardSet.from_range(0, scaled_model.run.batch.sequences)
        self.failures: list[str] = []
        self.repetitions: dict[ShardSet, RepetitionResult] = {}
        self.allows_wrong_sum: Callable[[int], bool] = lambda step: False
        self.longest_stall_s = 0.0
        """The longest time within a step in which the peer has acknowledged no byte of a sum."""
        self._generator = np.random.default_rng(seed)
        self._peer_settings = (config, profile, peer_megabits_per_s, fault_record_storage)
        self._start_peer()

    def restart_peer(self, stale_workers: Collection[SimulatedWorker]) -> None:
        """Replace the peer's process. `stale_workers` notice that only by their links' timeout."""
        self.world.record_event("fault:peer_restart")
        self.host.stop(resets_links=False)
        for worker in [w for w in self.launcher.workers.values() if w not in stale_workers]:
            worker.stop("killed")
        self._start_peer()

    def _start_peer(self) -> None:
        scaled_model = self.scaled_model
        config, profile, peer_megabits_per_s, fault_record_storage = self._peer_settings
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
            fault_record_storage,
        )
        self.host.services[POOL_PROTOCOL.name] = self.pool
        self.host.listen("peer")

    @property
    def step_id(self) -> StepId:
        return self.steps[-1].step_id

    @property
    def sums(self) -> list[CheckedPartial]:
        return self.steps[-1].sums

    @property
    def counters(self) -> Counter[str]:
        return self.world.counters

    @property
    def weight_bytes(self) -> int:
        return sum(map(len, self.steps[-1].weights.values()))

    @property
    def is_step_finished(self) -> bool:
        return self._is_finished(self.steps[-1])

    def draw_slow_workers(self) -> None:
        workers = list(self.launcher.workers.values())
        slow_workers = self.faults.draw_slow(self.world.random, workers)
        for worker in workers:
            worker.process.slowdown = self.faults.slow_factor if worker in slow_workers else 1.0
        self.counters["fault:slow_worker"] += len(slow_workers)

    def start_step(self, step: int | None = None, keeps_previous: bool = False) -> SimulatedStep:
        """Publish new weights, for the next step by default, and assign all shards."""
        previous = self.steps[-1]
        for _ in range(len(self.steps) - keeps_previous):
            self.pool.close_step(self.steps.pop(0).step_id)
        step_id = StepId(step or previous.step_id.step + 1, self._generator.bytes(8))
        self.steps.append(started := SimulatedStep(step_id, {}, self.world.time))
        self.draw_slow_workers()
        for chunk in self.scaled_model.layout.chunks:
            size = get_weight_bytes(chunk, self.scaled_model.run.precision)
            buffer = bytearray(previous.weights.get(chunk.index) or self._generator.bytes(size))
            words = np.frombuffer(buffer, np.int16, size // 2)
            words += self._generator.normal(0, _WEIGHT_STEP_DEVIATION, words.size).astype(np.int16)
            started.weights[chunk.index] = buffer
            self.pool.publish_weights(step_id, chunk.index, buffer)
        self.assign_shards()
        return started

    def assign_shards(self, step_id: StepId | None = None) -> None:
        step_id, chunk_count = (
            step_id or self.step_id,
            len(self.scaled_model.layout.gradient_chunks),
        )
        tokens = engine.read_shards(step_id.step, self.shards)
        self.pool.assign(step_id, self.shards, tokens, range(chunk_count))

    def finish_step(
        self, max_stall_s: float = math.inf, step: SimulatedStep | None = None
    ) -> float:
        """Check the sums of `step`, by default the latest, and return its duration.

        Raise ViolationError if the peer acknowledges no byte of them for `max_stall_s`. Audit
        results are no progress, since a pool could repeat audits without end.
        """
        step = step or self.steps[-1]
        while not self._is_finished(step):
            if self.failures:
                raise ViolationError("progress", f"the pool has halted: {self.failures[0]}")
            since, progress = self.world.time, self._get_progress(step)
            has_progressed = partial(self._has_progressed, step, progress)
            if not self.world.run_until(has_progressed, min(max_stall_s, 1e4)):
                detail = f"no acknowledged byte for {self.world.time - since:.0f} s"
                raise ViolationError("progress", f"{detail}: {self.pool.get_status().waiting_for}")
            self.longest_stall_s = max(self.longest_stall_s, self.world.time - since)
        step.is_committed = True
        self._check_sums(step)
        return step.finished_at - step.started_at

    def run_overlapped_steps(
        self, step_count: int, exchange_s: float = 0.0, max_stall_s: float = math.inf
    ) -> list[float]:
        """Open steps as a mesh with a gradient delay does, and return the times of their ends.

        The weights of step k + 2 exist `exchange_s` after the end of step k.
        """
        due_times, end_times = [self.world.time] * 2, list[float]()
        pending: list[SimulatedStep] = []

        def open_due_steps() -> None:
            while (index := len(end_times) + len(pending)) < min(step_count, len(due_times)):
                has_room = len(pending) < self.pool.get_capacity().max_open_steps
                if not has_room or self.world.time < due_times[index]:
                    return
                pending.append(self.start_step(keeps_previous=bool(pending)))

        while len(end_times) < step_count:
            open_due_steps()
            self.wait_until(lambda: pending, exchange_s + 1)
            self.finish_step(max_stall_s, pending[0])
            self.pool.close_step(pending.pop(0).step_id)
            end_times.append(self.world.time)
            due_times.append(self.world.time + exchange_s)
            self.process.call_later(exchange_s, open_due_steps)
        return end_times

    def run_step(self, max_stall_s: float = math.inf) -> float:
        self.start_step()
        return self.finish_step(max_stall_s)

    def wait_until(self, condition: Callable[[], object], timeout_s: float = 1000.0) -> None:
        if not self.world.run_until(condition, timeout_s):
            raise ViolationError("progress", f"a condition never held: {self.pool.get_status()}")

    def advance_time(self, duration_s: float) -> None:
        self.world.run_until(lambda: False, duration_s)

    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        step = next((s for s in self.steps if s.step_id == partial.step_id), self.steps[-1])
        step.sums.append(partial)
        step.finished_at = self.world.time

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        self.failures.append(message)

    def handle_pool_quarantine(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """Like the mesh, assign a retracted step again, unless `finish_step` has committed it."""

        def repeat_step(step: SimulatedStep) -> None:
            step.is_retracting = False
            if step in self.steps and not step.is_committed:
                step.sums = []
                self.pool.cancel(step.step_id, self.shards)
                self.assign_shards(step.step_id)

        for step in [step for step in self.steps if step.step_id.step in delivered_steps]:
            step.is_retracting = True
            self.process.call_later(0, partial(repeat_step, step))

    def handle_pool_repetition(
        self, step_id: StepId, shards: ShardSet, result: RepetitionResult
    ) -> None:
        self.repetitions[shards] = result

    def request_repetition(
        self, step_id: StepId, shards: ShardSet, is_required: bool, has_mismatch: bool
    ) -> bool:
        return False

    def has_other_lab(self) -> bool:
        return False

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes) -> None:
        pass

    def is_canary_disputed(self) -> bool:
        return False

    def handle_pool_fault(self, description: str) -> None:
        self.failures.append(description)

    def _is_finished(self, step: SimulatedStep) -> bool:
        """Return whether a leader could propose `step`."""
        is_complete = len(step.sums) >= len(self.scaled_model.layout.gradient_chunks)
        return is_complete and not step.is_retracting

    def _get_progress(self, step: SimulatedStep) -> tuple[int, int]:
        reducers = (s.collector.reducer for s in self.pool.steps if s.step_id == step.step_id)
        return sum(reducer.accepted_bytes for reducer in reducers), len(step.sums)

    def _has_progressed(self, step: SimulatedStep, progress: tuple[int, int]) -> bool:
        return (
            self._get_progress(step) != progress or bool(self.failures) or self._is_finished(step)
        )

    def _check_sums(self, finished: SimulatedStep) -> None:
        scaled_model, step = self.scaled_model, finished.step_id.step
        layout, shards = scaled_model.layout, range(scaled_model.run.batch.sequences)
        gradients = [engine.compute_gradients(layout, step, s, finished.weights) for s in shards]
        totals = {total.gradient_index: total for total in finished.sums}
        for chunk in layout.gradient_chunks:
            hashes = {shard: gradients[shard][chunk.stage_index] for shard in shards}
            expected = scaled_model.compute_sum(scaled_model.run, step, chunk, hashes, 0)
            total = totals.get(chunk.index)
            if not total or total.step_id != finished.step_id or len(total.shards) != len(shards):
                raise ViolationError("P2", f"step {step}: chunk {chunk.index} is incomplete")
            if not np.array_equal(unpack(total.packed, chunk.size), expected):
                if self.allows_wrong_sum(step):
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
