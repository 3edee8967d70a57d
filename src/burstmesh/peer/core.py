"""Assembles a peer from its pool and its mesh node, for the real process and the simulator."""

from collections.abc import Callable, Collection
from dataclasses import dataclass

from burstmesh.config.pool import PoolConfig
from burstmesh.launch.launcher import Launcher
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.context import NodePorts, NodeSettings
from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.stall import describe_wait
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.pool.fault_records import FaultRecords, FaultRecordStorage
from burstmesh.pool.pool import PeerCompute, Pool
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VoteFile
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.shared_memory import SharedMemory


@dataclass(frozen=True)
class PoolSetup:
    config: PoolConfig
    memory_plan: MemoryPlan
    launcher: Launcher | None
    shared_memory: SharedMemory
    peer_compute: PeerCompute


class PeerCore:
    """Has no socket, file or clock. The caller routes member links to `node` and worker links to
    `pool`, and then calls `node.start`.

    With `external_pool`, the node uses that instead of `pool`, which then stays inactive.
    """

    def __init__(
        self,
        settings: NodeSettings,
        ports: NodePorts,
        pool_setup: PoolSetup,
        membership: Membership,
        store: Store,
        restored: RestoredState,
        vote_file: VoteFile,
        external_pool: WorkerPool | None = None,
    ) -> None:
        self.pool = Pool(
            ports.runtime,
            restored.state.run,
            restored.state.layout,
            pool_setup.memory_plan,
            pool_setup.config,
            pool_setup.launcher,
            pool_setup.shared_memory,
            self,
            pool_setup.peer_compute,
            FaultRecordStorage(FaultRecords(), self._save_fault_records),
        )
        pool = external_pool or self.pool
        self.node = MeshNode(settings, ports, pool, membership, store, restored, vote_file)
        decisions, ledger = self.node.decisions, self.pool.manager.ledger
        ledger.load_records(decisions.own.fault_records)
        ledger.is_outdated = lambda: decisions.lacks_entries
        decisions.on_change.append(lambda: self.pool.set_fault_records(decisions.own.fault_records))

    def describe_wait(self) -> str:
        return describe_wait(self.node, self.pool.get_status().waiting_for or "nothing")

    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        self.node.handle_pool_sum(partial)

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        self.node.driver.handle_pool_failure(step_id, shards, message)

    def handle_pool_quarantine(self, host_names: str, delivered_steps: Collection[int]) -> None:
        self.node.pool_checks.handle_pool_quarantine(host_names, delivered_steps)

    def handle_pool_repetition(
        self, step_id: StepId, shards: ShardSet, result: RepetitionResult
    ) -> None:
        self.node.repetitions.handle_pool_repetition(step_id, shards, result)

    def request_repetition(
        self, step_id: StepId, shards: ShardSet, is_required: bool, has_mismatch: bool
    ) -> bool:
        return self.node.repetitions.request_repetition(step_id, shards, is_required, has_mismatch)

    def has_other_lab(self) -> bool:
        return bool(self.node.repetitions.list_computing_labs())

    def handle_pool_fault(self, description: str) -> None:
        self.node.pool_checks.handle_pool_fault(description)

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes = b"") -> None:
        self.node.pool_checks.handle_pool_canary(step, answer, variant)

    def is_canary_disputed(self) -> bool:
        return self.node.pool_checks.is_canary_disputed()

    def _save_fault_records(self, records: FaultRecords, on_saved: Callable[[], None]) -> None:
        self.node.decisions.save_fault_records(records, on_saved)
