"""The parts of a pool that its steps share."""

from collections.abc import Callable
from dataclasses import dataclass

from burstmesh.pool.audits.canary import CanaryMonitor
from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.rotation import SampleRotation
from burstmesh.pool.context import PoolContext
from burstmesh.pool.listener import PoolListener
from burstmesh.pool.quarantine import HostMonitor
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.usage import UsageMeter
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.pool.workers import WorkerManager


@dataclass(frozen=True)
class PoolServices:
    context: PoolContext
    listener: PoolListener
    manager: WorkerManager
    estimator: Estimator
    usage: UsageMeter
    publisher: WeightPublisher
    hosts: HostMonitor
    canary: CanaryMonitor
    rotation: SampleRotation
    deliveries: DeliveryLog
    reconcile_now: Callable[[], None]
    reconcile_soon: Callable[[], None]
    on_assignment_change: Callable[[], None]
    on_peer_fault: Callable[[str], None]
