"""What all faults share. A subclass's method `inject_NAME` starts one and schedules its end."""

from collections.abc import Callable
from functools import partial

from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.network import Disorder, Network
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import Process


class FaultInjector:
    """Keeps the list of active faults. Every fault counts itself when it takes effect."""

    def __init__(self, network: Network, checker: Checker) -> None:
        self._network = network
        self._world = network.world
        self._random = network.world.random
        self._checker = checker
        self._undo_actions: list[Callable[[], object]] = []

    @classmethod
    def list_names(cls) -> list[str]:
        return [name.removeprefix("inject_") for name in dir(cls) if name.startswith("inject_")]

    def end_all(self) -> None:
        while self._undo_actions:
            self._undo_actions.pop(0)()

    def _record_fault(self, name: str, detail: object = "") -> None:
        self._world.record_event(f"fault:{name}", detail)

    def _schedule_end(self, undo: Callable[[], object], duration_s: float | None = None) -> None:
        def end_fault() -> None:
            if undo in self._undo_actions:
                self._undo_actions.remove(undo)
                undo()

        # A few faults outlast the links' timeout.
        longest_s = 30.0 if self._world.draw_boolean(0.1) else 6.0
        self._undo_actions.append(undo := partial(undo))
        self._world.call_later(duration_s or self._world.draw_duration(0.05, longest_s), end_fault)

    def _list_peers(self) -> list[SimulatedPeer]:
        peers = [peer for peer in self._checker.peers.values() if not peer.is_retired]
        return self._random.sample(peers, len(peers))

    def _choose_peer(self) -> SimulatedPeer:
        peers = self._list_peers()
        leaders = [peer for peer in peers if peer.node and peer.node.consensus.is_leader]
        return leaders[0] if leaders and self._world.draw_boolean(0.4) else peers[0]

    def _cut_links(self, pairs: set[tuple[str, str]], is_one_way: bool = False) -> None:
        key = object()
        self._network.cuts[key] = pairs if is_one_way else pairs | {(b, a) for a, b in pairs}
        self._schedule_end(partial(self._network.cuts.pop, key))

    def _pause_process(self, process: Process) -> None:
        process.pause()
        self._schedule_end(process.resume)

    def _slow_down(self, process: Process) -> None:
        process.slowdown = 10.0
        self._schedule_end(partial(setattr, process, "slowdown", 1.0))

    def _set_disorder(self, protocol_name: str, loss: float) -> None:
        duplication, reordering = [self._random.choice([0.0, 0.05, 0.3]) for _ in range(2)]
        self._network.disorder[protocol_name] = Disorder(
            loss, duplication, reordering, self._random.uniform(0.1, 5)
        )
        self._schedule_end(partial(self._network.disorder.pop, protocol_name, None))
