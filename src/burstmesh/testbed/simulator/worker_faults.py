"""Faults of workers, of their links and of their launchers."""

from collections.abc import Callable
from functools import partial
from itertools import product
from types import UnionType
from typing import Any

from burstmesh.runtime import Link
from burstmesh.testbed.simulator.engine import FakeCompute
from burstmesh.testbed.simulator.faults import FaultInjector
from burstmesh.testbed.simulator.host_faults import readmit_all_hosts
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.messages import (
    POOL_PROTOCOL,
    DesiredState,
    Offer,
    Sum,
    WeightRequest,
    Weights,
)

_READMISSION_INTERVAL_S = 5.0


class WorkerFaultInjector(FaultInjector):
    def inject_worker_kill(self) -> None:
        for worker in self._list_workers()[: self._random.randint(1, 2)]:
            self._kill_worker("worker_kill", worker)

    def inject_pool_kill(self) -> None:
        workers = self._list_workers()
        for worker in workers[: round(0.7 * len(workers))]:
            self._kill_worker("pool_kill", worker)

    def inject_host_fault(self) -> None:
        """Kill, pause or slow all workers of one machine."""
        workers, action_index = self._list_workers(), self._random.randrange(3)
        for worker in [worker for worker in workers if worker.machine is workers[0].machine]:
            self._apply_action("host_fault", worker, action_index)

    def inject_aggregator_fault(self) -> None:
        for worker in [worker for worker in self._list_workers() if worker.is_aggregator][:1]:
            self._apply_action("aggregator_fault", worker, self._random.randrange(3))

    def inject_worker_hang(self) -> None:
        """The compute thread never returns, while the worker keeps reporting."""
        for compute in self._list_computes()[:1]:
            self._record_fault("worker_hang")
            compute.is_hung = True

    def inject_corrupt_base(self) -> None:
        """Flip a bit in a worker's copy of the previous weights, just before a delta arrives."""

        def corrupt_base(worker: SimulatedWorker) -> bool:
            store = worker.session.store
            if not (store and (own := store.segments.own)):
                return False
            missing = (index for index in range(len(store.sizes)) if index not in store.buffers)
            indices = [index for index in missing if store.find_base(index) is own]
            for index in indices[:1]:
                self._record_fault("corrupt_base", worker.process.name)
                self._schedule_readmissions()
                store.segments.view_chunk(own, index)[0] ^= 1
            return bool(indices)

        self._arm_on_message(Weights, corrupt_base)

    def inject_corrupt_sum(self) -> None:
        """Flip a bit in a sum that a worker retains."""

        def corrupt_sum(worker: SimulatedWorker) -> bool:
            sources = worker.session.worker.outbox.sources if worker.session.worker else {}
            sums = [s for source in sources.values() for s in source.sums.values() if s.packed]
            for retained in sums[:1]:
                self._record_fault("corrupt_sum", worker.process.name)
                self._schedule_readmissions()
                retained.packed = packed = bytearray(retained.packed)
                # The first byte is a block's width, whose change can make the sum malformed.
                offset = 0 if self._world.draw_boolean(0.3) else self._random.randrange(len(packed))
                packed[offset] ^= 1 << self._random.randrange(8)
                self._network.corrupt_payloads.add(bytes(packed))
            return bool(sums)

        self._arm_on_message(Offer | Sum | DesiredState, corrupt_sum)

    def inject_worker_termination(self) -> None:
        for worker in self._list_workers()[:1]:
            self._record_fault("worker_termination", worker.process.name)
            worker.terminate()

    def inject_worker_pause(self) -> None:
        for worker in self._list_workers()[:1]:
            self._record_fault("worker_pause", worker.process.name)
            self._pause_process(worker.process)

    def inject_slow_worker(self) -> None:
        for worker in self._list_workers()[: self._random.randint(1, 2)]:
            self._record_fault("slow_worker", worker.process.name)
            self._slow_down(worker.process)

    def inject_worker_error(self) -> None:
        for compute in self._list_computes()[:1]:
            self._record_fault("worker_error")
            compute.next_error = RuntimeError("an injected error")

    def inject_range_error(self) -> None:
        """At most one in a run, because a second one for the same shard must halt it."""
        computes = self._list_computes()
        if computes and not self._world.counters["fault:range_error"]:
            self._record_fault("range_error")
            self._schedule_readmissions()
            computes[0].next_error = GradientRangeError(0)

    def inject_worker_cut(self) -> None:
        if names := [worker.process.name for worker in self._list_workers()]:
            others = [*names[1:], names[0].partition(".")[0]]
            others = self._random.sample(others, self._random.randint(1, len(others)))
            self._record_fault("worker_cut", (names[0], others))
            self._cut_links(
                set(product(names[:1], others)), is_one_way=self._world.draw_boolean(0.3)
            )

    def inject_worker_link_reset(self) -> None:
        if links := [link for worker in self._list_workers() for link in worker.host.links]:
            self._record_fault("worker_link_reset")
            self._random.choice(links).abort("reset")

    def inject_launch_refusal(self) -> None:
        if (peer := self._choose_peer()).node:
            self._record_fault("launch_refusal", peer.name)
            peer.launcher.refuses_launches = True
            self._schedule_end(partial(setattr, peer.launcher, "refuses_launches", False))

    def inject_pool_disorder(self) -> None:
        """Links lose nothing while they are open, and the pool relies on that."""
        self._record_fault("pool_disorder")
        self._set_disorder(POOL_PROTOCOL.name, loss=0.0)

    def inject_reducer_fault(self) -> None:
        self._arm_action("reducer_fault", Sum)

    def inject_relay_fault(self) -> None:
        self._arm_action("relay_fault", WeightRequest)

    def _schedule_readmissions(self) -> None:
        """A transient fault can quarantine all hosts of a lab, which then needs `readmit`."""
        for peer in self._checker.peers.values():
            if peer.node and readmit_all_hosts(peer.pool):
                self._world.record_event("readmission", peer.name)
        self._world.call_later(_READMISSION_INTERVAL_S, self._schedule_readmissions)

    def _list_workers(self) -> list[SimulatedWorker]:
        peer = self._choose_peer()
        workers = list(peer.launcher.workers.values()) if peer.node else []
        return self._random.sample(workers, len(workers))

    def _kill_worker(self, name: str, worker: SimulatedWorker) -> None:
        self._record_fault(name, worker.process.name)
        worker.stop("killed", resets_links=self._world.draw_boolean(0.8))

    def _list_computes(self) -> list[FakeCompute]:
        return [worker.compute for worker in self._list_workers() if worker.compute]

    def _apply_action(self, name: str, worker: SimulatedWorker, action_index: int) -> bool:
        if action_index == 0:
            self._kill_worker(name, worker)
        else:
            self._record_fault(name, worker.process.name)
            (self._pause_process if action_index == 1 else self._slow_down)(worker.process)
        return True

    def _arm_action(self, name: str, message_type: type | UnionType) -> None:
        """Kill, pause or slow the next worker that receives `message_type` from another."""
        index = self._random.randrange(3)
        self._arm_on_message(message_type, partial(self._apply_action, name, action_index=index))

    def _arm_on_message(
        self, message_type: type | UnionType, inject: Callable[[SimulatedWorker], bool]
    ) -> None:
        """Call `inject` after such messages until it returns True."""
        if not (peer := self._choose_peer()).node:
            return
        launcher = peer.launcher

        def handle_message(worker: SimulatedWorker, link: Link, message: Any) -> None:
            if (
                isinstance(message, message_type)
                and self._world.draw_boolean(0.3)
                and inject(worker)
            ):
                disarm()

        def disarm() -> None:
            launcher.on_message = lambda *_: None

        launcher.on_message = handle_message
        self._schedule_end(disarm, duration_s=20.0)
