"""What the surrounding process supplies to a mesh node, and what all parts of the node share."""

from collections.abc import Callable
from dataclasses import dataclass

from burstmesh.config.members import Member
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.mesh.consensus.control import ControlLog
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.membership import MemberChange, Members, Membership
from burstmesh.mesh.consensus.voter import VoteWriter
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.catch_up import CatchUp
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.tokens.supply import RowReader
from burstmesh.runtime import Link, LinkHandler, Runtime, Traffic
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS, Store
from burstmesh.training.record import StepRecord
from burstmesh.training.state import TrainingState

MAX_STEP = 2**31


@dataclass(frozen=True, kw_only=True)
class NodeSettings:
    name: str
    until_step: int | None = None
    nonce: int
    """A random number, different in every process."""
    version: str = ""
    snapshot_interval_steps: int = DEFAULT_SNAPSHOT_INTERVAL_STEPS

    @property
    def step_limit(self) -> int:
        return MAX_STEP if self.until_step is None else self.until_step


@dataclass(frozen=True, kw_only=True)
class NodePorts:
    """What the surrounding process supplies."""

    runtime: Runtime
    corpus: RowReader
    connect: Callable[[Member, LinkHandler], Link]
    measure_pool_bytes: Callable[[], Traffic] = Traffic
    """Returns that of the connected workers on other hosts."""
    measure_relayed_bytes: Callable[[], int] = lambda: 0
    """Returns the bytes that this process has forwarded between other members."""
    measure_cpu_s: Callable[[], float]
    """Returns the CPU time of all threads of this process."""
    create_initial_state: Callable[[], TrainingState]
    get_wall_time: Callable[[], float]
    request_file: RequestFile
    """As the start has read it."""
    save_request_file: Callable[[RequestFile], None]
    save_members: Callable[[MemberChange], None]
    """These two run in the DiskQueue, which repeats them after WriteError."""
    pin_members: Callable[[Members], None]
    """Closes and refuses the links of all others."""
    on_commit: Callable[[StepRecord], None]
    on_divergence: Callable[[str], None]
    """Halts the peer with the given message."""
    manifests: AddedManifests | None = None


@dataclass(frozen=True, kw_only=True)
class MeshContext:
    settings: NodeSettings
    ports: NodePorts
    runtime: Runtime
    store: Store
    disk: DiskQueue
    membership: Membership
    neighbors: Neighbors
    replica: Replica
    catch_up: CatchUp
    consensus: Consensus
    control: ControlLog
    vote_writer: VoteWriter
    schedule_update: Callable[[], None]
    """Runs the election and the planner in the next event, and announces a changed role."""
    schedule_heartbeat: Callable[[], None]
    """The same, but sends a heartbeat in any case."""
