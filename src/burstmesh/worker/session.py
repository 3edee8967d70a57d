"""A worker's session, from its first message to the close of its peer's link."""

from collections.abc import Callable
from typing import Any, TypeAlias

from burstmesh.net.frames import WireProtocol
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.transfer.host_total import allocate_segment
from burstmesh.transfer.messages import (
    Registration,
    Rejection,
    Setup,
    TotalSegmentSpec,
    create_session_protocol,
)
from burstmesh.transfer.weight_store import WeightStore
from burstmesh.worker.canary_runner import CanaryRunner
from burstmesh.worker.worker import WorkerResources, WorkerStateMachine

LoadEngine: TypeAlias = Callable[[Setup], WorkerResources]
"""Runs off the event thread."""


class WorkerSession:
    """The LinkHandler of all of a worker's links, inbound ones included.

    The caller dials the peer with this handler and sets `peer_link`. `create_registration` is
    called once that link is open. `on_exit` receives the peer's reason for a refusal, or None.

    `connect` dials another worker's address, and `serve` starts to accept other workers. Both pass
    their links to this handler. Their protocol names the session, so nothing arrives from a worker
    of another peer, or of this peer's previous process.
    """

    def __init__(
        self,
        runtime: Runtime,
        connect: Callable[[str, WireProtocol], Link],
        serve: Callable[[WireProtocol], None],
        create_registration: Callable[[], Registration],
        load_engine: LoadEngine,
        on_exit: Callable[[str | None], None],
    ) -> None:
        self.peer_link: Link | None = None
        self.worker: WorkerStateMachine | None = None
        self.store: WeightStore | None = None
        """That of `worker`. It outlasts the session."""
        self.has_connected = False
        self._runtime = runtime
        self._connect = connect
        self._serve = serve
        self._create_registration = create_registration
        self._load_engine = load_engine
        self._on_exit = on_exit
        self._refusal: str | None = None
        self._has_setup = False
        self._total_location = ""

    def handle_open(self, link: Link) -> None:
        if self.worker:
            self.worker.handle_open(link)
        elif link is self.peer_link:
            self.has_connected = True
            registration = self._create_registration()
            self._total_location = registration.total_location
            link.send(registration)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if link is self.peer_link and isinstance(message, Setup):
            if not self._has_setup:
                self._has_setup = True
                self._runtime.submit(
                    "setup",
                    lambda: self._load_resources(message),
                    lambda loaded: self._start_worker(link, message, *loaded),
                )
        elif link is self.peer_link and isinstance(message, Rejection):
            self._refusal = message.reason
            link.close()
        elif self.worker:
            self.worker.handle_message(link, message, payload)
        elif link is not self.peer_link:
            link.close()

    def handle_close(self, link: Link) -> None:
        if link is self.peer_link:
            self.peer_link = None
            if self.worker:
                self.worker.close()
            self.worker = None
            self._on_exit(self._refusal)
        elif self.worker:
            self.worker.handle_close(link)

    def _load_resources(self, setup: Setup) -> tuple[WorkerResources, WeightStore, int]:
        resources = self._load_engine(setup)
        total_epoch, location, plan = 0, self._total_location, setup.plan
        self._total_file = resources.shared_memory.open_file(location) if plan.total_bytes else None
        if self._total_file:
            segment, chunks = (
                TotalSegmentSpec.from_plan(location, plan),
                resources.layout.gradient_chunks,
            )
            total_epoch = allocate_segment(self._total_file, segment, len(chunks))
        return resources, resources.create_store(setup), total_epoch

    def _start_worker(
        self,
        link: Link,
        setup: Setup,
        resources: WorkerResources,
        store: WeightStore,
        total_epoch: int,
    ) -> None:
        """The worker is ready once it has passed a canary."""
        beacon = next(filter(resources.shared_memory.can_reach, setup.beacons), None)
        canaries = CanaryRunner(resources.compute, link, setup.canary_index, beacon)

        def create_worker() -> None:
            if link is self.peer_link:
                self._runtime.record_event("ready", 0)
                self.store = store
                protocol = create_session_protocol(setup.session_id)
                self._serve(protocol)
                if setup.cached_stripe and beacon not in setup.beacons[:1]:  # That is the peer's.
                    store.segments.allocate_own(self._runtime)
                self.worker = WorkerStateMachine(
                    self._runtime,
                    setup,
                    resources,
                    store,
                    link,
                    lambda to: self._connect(to, protocol),
                    canaries,
                    total_epoch,
                )

        canaries.run_canary(setup.canary, create_worker)
