"""Simulates one pool and its workers in a child process, in lockstep with the peers' simulation.

After every POLL_INTERVAL_S of simulated time, the two exchange calls, sums, and the time for which
each has occupied the peer's link. So a call or a sum is delayed by up to that interval.
"""

import gc
import multiprocessing
from collections.abc import Callable, Collection
from dataclasses import replace
from multiprocessing.connection import Connection
from typing import Any

from burstmesh.config.run import RunConfig
from burstmesh.data.shard_rows import Tokens
from burstmesh.pool.status import PoolCapacity
from burstmesh.runtime import Buffer
from burstmesh.testbed.simulator.network import SharedInterface
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.runtime import POLL_INTERVAL_S, ViolationError
from burstmesh.training.norm_summary import NormSummary
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.weight_coding import combine_digests, compute_digest

COLLECTION_THRESHOLD = 100_000
"""With Python's default, the garbage collector scans the queued events too often."""


class PoolProcess:
    """Implements WorkerPool for the parent."""

    def __init__(self, create_simulation: Callable[[], PoolSimulation], chunk_count: int) -> None:
        self.interface = SharedInterface()
        self._chunk_count = chunk_count
        self._digests: dict[StepId, list[bytes]] = {}
        self._calls: list[tuple[Any, ...]] = []
        self._capacity = PoolCapacity(0)
        context = multiprocessing.get_context("fork")
        self._connection, child_end = context.Pipe()

        def serve_parent() -> None:
            self._connection.close()
            gc.set_threshold(COLLECTION_THRESHOLD)
            _serve_parent(create_simulation(), child_end)

        self._process = context.Process(target=serve_parent, daemon=True)
        self._process.start()
        child_end.close()

    def publish_weights(self, step_id: StepId, chunk_index: int, buffer: Buffer) -> None:
        self._calls.append(("publish_weights", step_id, chunk_index, bytes(buffer)))
        self._digests.setdefault(step_id, []).append(compute_digest(buffer))

    def assign(
        self, step_id: StepId, shards: ShardSet, tokens: Tokens, indices: Collection[int]
    ) -> None:
        self._calls.append(("assign", step_id, shards, tokens, indices))

    def cancel(self, step_id: StepId, shards: ShardSet) -> None:
        self._calls.append(("cancel", step_id, shards))

    def close_step(self, step_id: StepId) -> None:
        self._calls.append(("close_step", step_id))
        self._digests.pop(step_id, None)

    def set_run(self, run: RunConfig) -> None:
        """The timing simulation has no amendments."""

    def repeat_shards(self, *arguments: object) -> None:
        raise ViolationError("progress", "the timing simulation has no norm summaries or faults")

    handle_remote_repetition = quarantine_producers = quarantine_peer_machine = repeat_shards

    def set_active(self, is_active: bool) -> None:
        self._calls.append(("set_active", is_active))

    def call_pool(self, name: str, *arguments: object) -> None:
        self._calls.append((name, *arguments))

    def get_weights_digest(self, step_id: StepId) -> bytes | None:
        digests = self._digests.get(step_id, [])
        return combine_digests(digests) if len(digests) == self._chunk_count else None

    def get_capacity(self) -> PoolCapacity:
        return self._capacity

    def start_interval(self) -> None:
        self._connection.send((self._calls, self.interface.take_load()))
        self._calls = []

    def finish_interval(self, start_time: float) -> list[CheckedPartial]:
        """Return the sums that the pool has completed in the interval."""
        try:
            sums, self._capacity, load = self._connection.recv()
        except EOFError:
            raise ViolationError("progress", "the simulation of a pool has failed") from None
        self.interface.add_load(load, start_time)
        return [replace(pool_sum, summary=NormSummary()) for pool_sum in sums]

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._connection.close()


def _serve_parent(simulation: PoolSimulation, connection: Connection) -> None:
    world, pool, interface = simulation.world, simulation.pool, simulation.interface
    while not simulation.failures:
        try:
            calls, load = connection.recv()
        except EOFError:
            return
        interface.add_load(load, world.time - POLL_INTERVAL_S)
        for name, *arguments in calls:
            getattr(pool, name)(*arguments)
            if name == "publish_weights" and arguments[1] == 0:
                simulation.draw_slow_workers()
        world.run_events(world.time + POLL_INTERVAL_S)
        connection.send((simulation.sums, pool.get_capacity(), interface.take_load()))
        simulation.steps[-1].sums = []
