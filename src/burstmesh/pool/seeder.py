"""Sends weights from the peer: on request, or each chunk once into the workers' swarm.

Workers that cannot hold all weights need a chunk again in each pass, so it is seeded on demand.
"""

import heapq
import math

from burstmesh.pool.neighbors import NeighborGraph
from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.speed import SLOW_FACTOR, SpeedModel
from burstmesh.pool.state import PoolState
from burstmesh.runtime import Buffer, Timer
from burstmesh.training.shards import ChunkSet
from burstmesh.worker.messages import Digests, SeedReceipt, WeightDemand, Weights, compute_digest
from burstmesh.worker.weight_coding import compress_weights
from burstmesh.worker.weight_server import WeightServer

_MAX_UNCONFIRMED_SEEDS = 10
"""A small window keeps the chunks in order on the peer's link, and a smaller one leaves it idle."""
_MAX_CPU_LIMITED_SEEDS = 4
"""A shorter queue lets the timeout expose a throttled receiver, which would relay too slowly."""
_MIN_CONFIRMATION_TIMEOUT_S = 0.1
_DIGEST_DELAY_S = 0.03
_RELAY_DELAY_S = 0.1
"""With the confirmation timeout, the time that a seed has to reach the others that demand it."""
_MAX_UNHEALTHY_DEMAND = 4
"""The chunks seeded for one demand of an unhealthy worker, which must not fill the window."""
_MAX_COMPRESSED_SEEDS = 24
"""Only seeds that wait for the window are compressed, so the link never waits for compression."""


class Seeder:
    def __init__(self, state: PoolState, speed: SpeedModel) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.server = WeightServer(len(state.layout.chunks))
        self.seeded_bytes = 0
        self._state = state
        self._speed = speed
        self._digests: dict[int, bytes] = {}
        self._unsent_digests: dict[int, bytes] = {}
        self._unseeded: list[int] = []
        self._compressed: dict[int, Buffer | None] = {}
        """For the next unseeded chunks. None while the compression is queued."""
        self._unconfirmed: dict[tuple[WorkerRecord, int], tuple[float, Timer]] = {}
        self._seeded_at: dict[int, float] = {}
        self._receivers: dict[int, WorkerRecord] = {}
        self._confirmed: set[int] = set()
        self._avoided: set[WorkerRecord] = set()
        self._confirmation_s = 0.0
        self._cursor = 0
        self._graph = NeighborGraph(state)

    def start_epoch(self) -> None:
        self.buffers, self._compressed = {}, {}
        self.server.start_epoch(self._state.epoch, self.buffers)
        for _, timer in self._unconfirmed.values():
            timer.cancel()
        self._digests, self._unsent_digests, self._unconfirmed, self._seeded_at = {}, {}, {}, {}
        self._unseeded, self._receivers, self._confirmed, self._avoided = [], {}, set(), set()
        if self._state.is_relayed:
            self._graph.update_neighbors()

    def add_chunk(self, chunk_index: int, buffer: Buffer) -> None:
        if chunk_index in self.buffers:
            return
        self.buffers[chunk_index] = buffer
        self.server.handle_new_chunk()
        if self._state.is_relayed:
            if not self._unsent_digests:
                self._state.runtime.call_later(_DIGEST_DELAY_S, self._send_digests)
            self._digests[chunk_index] = self._unsent_digests[chunk_index] = compute_digest(buffer)
            heapq.heappush(self._unseeded, chunk_index)
            self._seed_chunks()

    def add_worker(self, worker: WorkerRecord) -> None:
        if self._digests:
            worker.link.send(Digests(self._state.epoch, dict(self._digests)))

    def repair_seeds(self) -> None:
        """Replace lost neighbors, and seed again what workers report as stalled."""
        if not self._state.is_relayed:
            return
        self._graph.update_neighbors()
        self._replace_failed_seeds()
        self._seed_chunks()
        stalled = [worker for worker in self._state.workers if worker.stalled_weights]
        # The least recently served go first, so that none starves.
        for worker in sorted(stalled, key=lambda worker: worker.reseeded_at):
            self._reseed_chunks(worker)

    def handle_demand(self, worker: WorkerRecord, demand: WeightDemand) -> None:
        """Seed the demanded chunks that neither a recent seed nor a slice's holder will deliver."""
        if demand.epoch != self._state.epoch or demand.sequence <= worker.demand_sequence:
            return
        now, worker.demand_sequence = self._state.runtime.get_time(), demand.sequence
        worker.demanded_at = {index: worker.demanded_at.get(index, now) for index in demand.chunks}
        delay_s = _RELAY_DELAY_S + self._get_confirmation_timeout()
        pending = {*self._unseeded, *(index for _, index in self._unconfirmed)}
        indices = []
        for index, demanded_at in worker.demanded_at.items():
            due_at = self._seeded_at.get(index, -math.inf) + delay_s
            if any(index in source.weight_slice for source in worker.slice_sources):
                due_at = max(due_at, demanded_at + delay_s) + delay_s
            if due_at < now and index in self.buffers and index not in pending:
                indices.append(index)
        for index in indices if worker.is_healthy else indices[:_MAX_UNHEALTHY_DEMAND]:
            self._confirmed.discard(index)
            heapq.heappush(self._unseeded, index)
        self._seed_chunks()

    def handle_receipt(self, worker: WorkerRecord, receipt: SeedReceipt) -> None:
        if receipt.epoch != self._state.epoch or receipt.chunk_index not in self.buffers:
            return
        self._confirmed.add(receipt.chunk_index)
        worker.demanded_at.pop(receipt.chunk_index, None)
        if (key := (worker, receipt.chunk_index)) in self._unconfirmed:
            sent_at, timer = self._unconfirmed.pop(key)
            timer.cancel()
            elapsed_s = self._state.runtime.get_time() - sent_at
            self._confirmation_s += (elapsed_s - self._confirmation_s) / 4
            self._seed_chunks()
            self._reseed_chunks(worker)

    def _reseed_chunks(self, worker: WorkerRecord) -> None:
        """Send stalled chunks, but each to one worker at a time: its neighbors do the rest."""
        now = self._state.runtime.get_time()
        delay_s = 3 * self._speed.report_interval_s + self._get_confirmation_timeout()
        if not worker.is_healthy:
            delay_s += self._speed.timescale_s / 2
        for index in worker.stalled_weights:
            if not self._has_free_window():
                return
            if now - self._seeded_at.get(index, now) > delay_s:
                worker.reseeded_at = now
                worker.stalled_weights -= ChunkSet.from_indices([index])
                self._state.counters["reseed"] += 1
                self._send_seed(worker, index)

    def _send_digests(self) -> None:
        message, self._unsent_digests = Digests(self._state.epoch, self._unsent_digests), {}
        for worker in self._state.workers if message.digests else ():
            worker.link.send(message)

    def _seed_chunks(self) -> None:
        while self._unseeded and self._has_free_window():
            candidates = self._find_receivers(self._unseeded[0])
            if not candidates:
                if self._state.plan.keeps_weights:
                    break
                self._compressed.pop(heapq.heappop(self._unseeded), None)
                continue
            self._cursor += 1
            worker = candidates[self._cursor % len(candidates)]
            index = heapq.heappop(self._unseeded)
            if worker.is_healthy:
                self._receivers[index] = worker
            self._send_seed(worker, index)
        if not self._speed.is_cpu_limited:
            for index in heapq.nsmallest(_MAX_COMPRESSED_SEEDS, self._unseeded):
                if index not in self._compressed:
                    self._compress_seed(index)

    def _find_receivers(self, index: int) -> list[WorkerRecord]:
        state = self._state
        if state.plan.keeps_weights:
            workers = [w for w in state.workers if w.neighbors and not w.link.queued_bytes]
        else:
            workers = [w for w in state.workers if index in w.demanded_at]
        preferred = [w for w in workers if w.is_healthy and w not in self._avoided]
        # The newest workers are the last to get tasks.
        start = len(preferred) * 2 // 3 if state.plan.keeps_weights else 0
        return preferred[start:] or workers

    def _compress_seed(self, index: int) -> None:
        compressed, buffer = self._compressed, self.buffers[index]
        compressed[index] = None

        def compress_if_unsent() -> Buffer | None:
            return compress_weights(buffer) if index in compressed else None

        def store_result(result: Buffer | None) -> None:
            if index in compressed and result and len(result) < len(buffer):
                compressed[index] = result

        self._state.runtime.submit("seed", compress_if_unsent, store_result)

    def _send_seed(self, worker: WorkerRecord, index: int) -> None:
        runtime, compressed = self._state.runtime, self._compressed.pop(index, None)
        buffer = compressed or self.buffers[index]
        self._seeded_at[index] = runtime.get_time()
        if (worker, index) in self._unconfirmed:
            return

        def handle_timeout() -> None:
            del self._unconfirmed[worker, index]
            self._avoided.add(worker)
            worker.demanded_at.clear()  # A worker that still runs repeats its demand.
            self._confirmation_s = min(self._get_confirmation_timeout() / 3, 10.0)
            if index not in self._confirmed:
                heapq.heappush(self._unseeded, index)
            self._seed_chunks()

        timer = runtime.call_later(self._get_confirmation_timeout(), handle_timeout)
        self._unconfirmed[worker, index] = (runtime.get_time(), timer)
        self.seeded_bytes += len(buffer)
        self._state.counters["compressed_seed"] += bool(compressed)
        message = Weights(self._state.epoch, index, is_seed=True, is_compressed=bool(compressed))
        worker.link.send(message, buffer)

    def _has_free_window(self) -> bool:
        limit = _MAX_CPU_LIMITED_SEEDS if self._speed.is_cpu_limited else _MAX_UNCONFIRMED_SEEDS
        return len(self._unconfirmed) < limit

    def _replace_failed_seeds(self) -> None:
        """Seed again the recent chunks whose receiver has turned out slow, or has died."""
        deadline = self._state.runtime.get_time() - self._speed.timescale_s / 8
        for index, worker in list(self._receivers.items()):
            if self._seeded_at[index] < deadline:
                del self._receivers[index]
            elif not worker.is_connected or worker.slowdown >= SLOW_FACTOR:
                del self._receivers[index]
                if index not in self._unseeded:
                    heapq.heappush(self._unseeded, index)

    def _get_confirmation_timeout(self) -> float:
        return max(_MIN_CONFIRMATION_TIMEOUT_S, 4 * self._confirmation_s)
