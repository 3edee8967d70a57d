"""Faults of workers, of their links and of their launchers."""

from functools import partial
from itertools import product
from typing import Any

from burstmesh.runtime import Link
from burstmesh.testbed.simulator.faults import FaultInjector
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.worker.messages import POOL_PROTOCOL, Sum, WeightRequest


class WorkerFaultInjector(FaultInjector):
    def inject_worker_kill(self) -> None:
        for worker in self._list_workers()[: self._random.randint(1, 2)]:
            self._kill_worker("worker_kill", worker)

    def inject_pool_kill(self) -> None:
        workers = self._list_workers()
        for worker in workers[: round(0.7 * len(workers))]:
            self._kill_worker("pool_kill", worker)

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
        for compute in [worker.compute for worker in self._list_workers() if worker.compute][:1]:
            self._record_fault("worker_error")
            compute.next_error = RuntimeError("an injected error")

    def inject_range_error(self) -> None:
        """At most one in a run, because a second one for the same shard must halt it."""
        computes = [worker.compute for worker in self._list_workers() if worker.compute]
        if computes and not self._world.counters["fault:range_error"]:
            self._record_fault("range_error")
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
        self._arm_on_message("reducer_fault", Sum)

    def inject_relay_fault(self) -> None:
        self._arm_on_message("relay_fault", WeightRequest)

    def _list_workers(self) -> list[SimulatedWorker]:
        peer = self._choose_peer()
        workers = list(peer.launcher.workers.values()) if peer.node else []
        return self._random.sample(workers, len(workers))

    def _kill_worker(self, name: str, worker: SimulatedWorker) -> None:
        self._record_fault(name, worker.process.name)
        worker.stop("killed", resets_links=self._world.draw_boolean(0.8))

    def _arm_on_message(self, name: str, message_type: type) -> None:
        """Kill, pause or slow the next worker that receives `message_type` from another."""
        if not (peer := self._choose_peer()).node:
            return
        launcher, action_index = peer.launcher, self._random.randrange(3)

        def handle_message(worker: SimulatedWorker, link: Link, message: Any) -> None:
            if isinstance(message, message_type) and self._world.draw_boolean(0.3):
                disarm()
                if action_index == 0:
                    self._kill_worker(name, worker)
                else:
                    self._record_fault(name, worker.process.name)
                    (self._pause_process if action_index == 1 else self._slow_down)(worker.process)

        def disarm() -> None:
            launcher.on_message = lambda *_: None

        launcher.on_message = handle_message
        self._schedule_end(disarm, duration_s=20.0)
