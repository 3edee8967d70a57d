"""The messages between a peer and its workers, and among workers.

Control messages carry whole states with sequence numbers, or masks that only grow, so neither
reordering nor duplication changes their effect. An epoch numbers the steps that a pool has seen.
Attempts and reduction nodes take their ids from one counter, and an id is never reused. The
address None stands for the peer.
"""

from typing import Annotated, Literal, TypeAlias

import msgspec
from blake3 import blake3

from burstmesh.config.run import RunConfig
from burstmesh.net.frames import Index, WireProtocol
from burstmesh.runtime import Buffer
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.training.state import NUMERICS_VERSION
from burstmesh.worker.executor import BoundaryKind
from burstmesh.worker.planner import MemoryPlan

Quantity: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
AttemptState: TypeAlias = Literal["waiting", "computing", "blocked", "finished"]
"""An attempt waits for weights or a checkpoint, and is blocked by a full retention budget."""

MAX_TOKEN_BYTES = 1 << 19
"""The most token bytes in one task, which keeps Orders within the limit on a message."""
PROBE_DELAY_S = 0.1
"""One period of a CPU quota, so that a probe cannot run on what an idle worker had left."""
PROBE_REPORT_DELAY_S = 0.26


class Record(msgspec.Struct, array_like=True):
    """Base class of the parts of messages."""


class Message(msgspec.Struct, array_like=True, tag=True):
    pass


class Hello(Message):
    worker_id: Annotated[str, msgspec.Meta(max_length=256)]
    address: Annotated[str, msgspec.Meta(max_length=256)] | None
    """Where the worker accepts connections, if it does."""
    memory_cap_bytes: int | None


class Setup(Message):
    run: RunConfig
    plan: MemoryPlan
    factory_digest: str | None = None
    """The digest of the source of `run.model.factory` on the peer."""


class Refusal(Message):
    reason: str


class Route(Record):
    """The reduction node that receives `chunks`."""

    node_id: int
    address: str | None
    chunks: ChunkSet


class CheckpointOrder(Record):
    address: str | None
    interval_s: float
    includes_activations: bool


class AttemptInput(Record):
    tokens: bytes
    checkpoint_addresses: list[str | None]
    """The holders of earlier attempts' boundary values."""


class AttemptOrder(Record):
    attempt_id: int
    shards: ShardSet
    missing: ChunkSet
    """The attempt's gradient chunks that the peer has not acknowledged."""
    routes: list[Route]
    checkpoint: CheckpointOrder | None
    input: AttemptInput | None
    """Present until the worker has reported the attempt."""


class NodeOrder(Record):
    """Sum each of `missing` over exactly `shards`, then send it along `route`."""

    node_id: int
    shards: ShardSet
    missing: ChunkSet
    route: Route


class Orders(Message):
    """Everything that the peer currently expects of a worker. What is not listed is dropped."""

    sequence: int
    epoch: int
    step_id: StepId
    report_interval_s: float
    heartbeat_interval_s: float
    probe_cpu_s: float
    """The CPU time of the probe that a worker runs once an epoch; 0 for none."""
    neighbors: list[str] | None
    """The workers to exchange weights with, or None to read all weights from the peer."""
    preloads_weights: bool
    weight_slice: ChunkSet
    """The weight chunks that the worker holds for late attempts, if not all weights fit."""
    usual_task_shards: int
    attempts: list[AttemptOrder]
    nodes: list[NodeOrder]


class AttemptReport(Record):
    attempt_id: int
    state: AttemptState
    fraction: Annotated[float, msgspec.Meta(ge=0, le=1)]
    busy_s: Quantity
    """Wall time in the state "computing"."""
    cpu_s: Quantity
    """The process's CPU time during `busy_s`."""
    saved_stage: Index | None = None
    """The lowest stage whose input's gradient is on its way to the holder for every shard."""


class Probe(Record):
    wall_s: Quantity
    cpu_s: Quantity


class StreamReport(Record):
    source_id: int
    node_id: int
    received: ChunkSet
    lag_s: Quantity
    """The age of the oldest sum that the node has admitted but not received."""


class Report(Message):
    """A worker's whole state. The first report says that the worker is ready."""

    sequence: int
    orders_sequence: int
    epoch: int
    weight_count: Index
    """The number of distinct weight chunks that the worker has received in this epoch."""
    stalled_weights: ChunkSet
    probe: Probe | None
    needs_acknowledgements: bool
    attempts: list[AttemptReport]
    streams: list[StreamReport]
    unreachable: list[str]


class Failure(Message):
    attempt_id: int
    shard: int | None
    """The shard whose gradient is out of range, or None if the worker raised."""
    detail: str


def compute_digest(buffer: Buffer) -> bytes:
    """Return the digest of a weight chunk, as Digests carries it."""
    return blake3(buffer).digest(16)


class Digests(Message):
    epoch: int
    digests: dict[int, bytes]


class Have(Message):
    """Announces the resident weight chunks to a neighbor."""

    sequence: int
    epoch: int
    chunks: ChunkSet


class WeightDemand(Message):
    """Asks the peer for seeds, if not all weights fit. It is repeated while it is not empty."""

    sequence: int
    epoch: int
    chunks: ChunkSet
    """The missing chunks that no responsive neighbor has announced."""


class SeedReceipt(Message):
    epoch: int
    chunk_index: int


class WeightRequest(Message):
    epoch: int
    chunks: list[Index]


class WeightCancel(Message):
    epoch: int
    chunk_index: Index


class Weights(Message):
    """The payload is a weight buffer."""

    epoch: int
    chunk_index: Index
    is_seed: bool = False
    is_compressed: bool = False


class Offer(Message):
    """Opens a stream of sums from an attempt or a node to a node."""

    epoch: int
    node_id: int
    source_id: int
    shards: ShardSet


class Credit(Message):
    """Allows `window` unconfirmed sums among `admitted`, and confirms `received`."""

    sequence: int
    node_id: int
    source_id: int
    window: int
    admitted: ChunkSet
    received: ChunkSet


class Sum(Message):
    """The payload is the packed sum over `shards`."""

    node_id: int
    source_id: int
    step_id: StepId
    gradient_index: Index
    shards: ShardSet


class Boundary(Message):
    """The payload holds fp32 values: to be stored, or in reply to a CheckpointRequest."""

    epoch: int
    shard: Index
    kind: BoundaryKind
    stage_index: Index
    attempt_id: int | None = None


class CheckpointRequest(Message):
    epoch: int
    attempt_id: int
    shards: ShardSet
    lowest_stage: int
    top_stage: int
    """The range of stages whose gradients the attempt computes."""
    max_bytes: int


class CheckpointReply(Message):
    attempt_id: int
    boundary_count: int


POOL_PROTOCOL = WireProtocol(
    "pool",
    Hello | Setup | Refusal | Orders | Report | Failure
    | Digests | Have | WeightDemand | SeedReceipt | WeightRequest | WeightCancel | Weights
    | Offer | Credit | Sum
    | Boundary | CheckpointRequest | CheckpointReply,
    max_payload_bytes=1 << 28,
    fields={"pool_protocol_version": "3", "numerics_version": str(NUMERICS_VERSION)},
)  # fmt: skip
