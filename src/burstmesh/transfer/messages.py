"""The messages between a peer and its workers, and among workers.

Control messages carry whole states with sequence numbers, or sets that only grow, so neither
reordering nor duplication changes their effect. A generation numbers the weights that a pool has
published. Attempts emit their sums in the order of the gradient indices. All ids come from one
counter. The address None stands for the peer.

Generations and ids are unique only within a session, which is one process of one peer. A worker
has one link to its peer for life, and its links to other workers name the session.
"""

import dataclasses
from typing import Annotated, Literal, TypeAlias

import msgspec

from burstmesh.config.run import NUMERICS_VERSION, Precision, RunConfig, ShardSettings
from burstmesh.model.function_sample import FunctionSample
from burstmesh.net.frames import Index, WireProtocol
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import MemoryPlan

Quantity: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Name: TypeAlias = Annotated[str, msgspec.Meta(max_length=256)]
AttemptState: TypeAlias = Literal["waiting", "computing", "blocked", "finished"]
"""An attempt waits for weights, a checkpoint or a core, and is blocked if its sums lack memory."""
BoundaryKind: TypeAlias = Literal["activation", "gradient"]
BoundaryKey: TypeAlias = tuple[int, BoundaryKind, int]
"""A shard, a kind and a stage index."""

MAX_TOKEN_BYTES = 1 << 19
"""The most token bytes in one task, which keeps DesiredState within the limit on a message."""


class Record(msgspec.Struct, array_like=True, frozen=True):
    """Base class of the parts of messages."""


class Message(msgspec.Struct, array_like=True, tag=True, frozen=True):
    pass


class Host(Record, frozen=True):
    """What a process knows of its machine. `pool.domains` says what may be concluded from it."""

    name: Name
    boot_id: Name = ""
    is_named: bool = False
    """An operator has given `name` as that of the physical machine."""

    @property
    def failure_domain(self) -> str:
        return self.name if self.is_named else self.boot_id or self.name


class CpuSet(Record, frozen=True):
    """The cores that one pilot or launcher was given."""

    set_id: Name
    core_count: Annotated[int, msgspec.Meta(ge=1)]
    core_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    """The quota of a worker that has less than one core. It only serves the accounting."""


class Stripe(Record, frozen=True):
    """The weight chunks whose indices equal `index` modulo `count`."""

    index: Index
    count: Annotated[int, msgspec.Meta(ge=1, le=64)]


class Registration(Message, frozen=True):
    worker_id: Name
    host: Host
    beacon: Name
    cpu_set: CpuSet
    address: Name | None = None
    """Where the worker accepts connections from other hosts, if it does."""
    local_address: Name | None = None
    memory_cap_bytes: int | None = None
    is_aggregator: bool = False
    """The worker computes no shards."""
    is_replaceable: bool = False
    """The worker's pilot starts another one when this one exits."""
    killed_worker_id: Name | None = None
    """Its predecessor in that pilot, if that exceeded its memory cap."""
    has_kept_weights: bool = False
    """It has them from before it lost its peer."""
    cached_stripe: Stripe | None = None
    """The process is a weight cache (`worker.cache_plans`). `is_aggregator` is set too."""
    maps_caches: bool = False
    """The worker's pilot runs weight caches."""
    total_location: Name = ""
    """The segment of totals that an aggregator's pilot holds for it."""


class CanarySpec(Record, frozen=True):
    """See `worker.canary`."""

    seed: int
    precision: Precision
    answer: bytes
    """The peer's."""
    cpu_share: Quantity
    """The worker's CPU time for canaries, relative to that of its attempts."""


class CanaryMismatch(Message, frozen=True):
    spec: CanarySpec
    reached_beacon: Name | None
    """See `Report`. A worker that fails its first canary sends none."""


class WeightDigests(Record, frozen=True):
    generation: int
    digests: tuple[bytes, ...]


class Setup(Message, frozen=True):
    session_id: Name
    run: RunConfig
    plan: MemoryPlan
    factory_digest: str | None = None
    """The digest of the source of `run.model.factory` on the peer."""
    beacons: tuple[Name, ...] = ()
    """Those of the processes that may share the worker's memory domain."""
    function_sample: FunctionSample = ()
    """That of a custom model on the peer."""
    canary: CanarySpec | None = None
    canary_index: int = 0
    """The number of earlier workers of the CPU set, so that each begins on another core."""
    weight_digests: WeightDigests | None = None
    """For a worker with kept weights: the peer's latest complete generation."""
    cached_stripe: Stripe | None = None


class Rejection(Message, frozen=True):
    reason: str


class TotalSegmentSpec(Record, frozen=True):
    location: Name
    shared_bytes: int
    slot_bytes: int
    """Each table has a reserve of two slots, for its earliest chunk at its largest size."""

    @classmethod
    def from_plan(cls, location: str, plan: MemoryPlan) -> "TotalSegmentSpec":
        return cls(location, plan.get_total_capacity(), plan.node_bytes // 2)


class TotalSpec(Record, frozen=True):
    """See `transfer.host_total`."""

    total_id: int
    segment: TotalSegmentSpec
    table_index: Index
    claim_numbers: tuple[int, ...]
    """Of each table. That of an unused one frees what an ended total has left there."""
    weight_location: str = ""
    """The segment of weights that the sender verifies on the attempts' behalf, once it is known."""


class Route(Record, frozen=True):
    """The reduction node that receives `chunks`, or the total to which the source adds them."""

    node_id: int
    address: str | None
    chunks: ChunkSet
    total: TotalSpec | None = None


class SourceSpec(Record, frozen=True):
    """What attempts and nodes have in common: they produce sums and send them along routes."""

    role_id: int
    input_id: int
    """Names the source among its parents' inputs. A replacement has the same `input_id`."""
    missing: ChunkSet
    """The chunks to produce, and to retain until they leave this set."""
    routes: tuple[Route, ...]


class CheckpointSpec(Record, frozen=True):
    address: str | None
    interval_s: float
    includes_activations: bool
    is_remote: bool
    """The holder is on another host, so it cannot verify the weights behind a boundary."""


class AttemptInput(Record, frozen=True):
    tokens: bytes
    checkpoint_addresses: tuple[str | None, ...]
    """The holder of earlier attempts' boundary values, if there is one."""
    settings: ShardSettings
    digest: bytes
    """See `hash_attempt_input`."""
    lineage_id: int
    """Separates the attempt's boundary values from those of discarded work and of audits."""


class AttemptSpec(Record, frozen=True):
    source: SourceSpec
    shards: ShardSet
    is_audit: bool
    """The attempt sends an AuditResult to the peer in place of each sum."""
    checkpoint: CheckpointSpec | None
    input: AttemptInput | None
    """Present until the worker has reported the attempt."""
    thread_count: Annotated[int, msgspec.Meta(ge=0)] = 1
    """With 0, the attempt waits."""


class InputSpec(Record, frozen=True):
    input_id: int
    shards: ShardSet
    chunks: ChunkSet
    """The chunks that are incomplete without this input."""


class NodeSpec(Record, frozen=True):
    source: SourceSpec
    inputs: tuple[InputSpec, ...]
    total: TotalSpec | None = None
    """The inputs add their sums there, and the node sends each chunk once it has them all."""


class WeightSpec(Record, frozen=True):
    sources: tuple[str | None, ...] = ()
    """Chunk i comes from `sources[i % len(sources)]`. Without sources, nothing is fetched."""
    relayed_stripe: int | None = None
    """The index in `sources` of the chunks that other hosts request from this worker."""
    base_locations: tuple[str, ...] = ()
    """The host's segments with the previous generation."""
    awaits_bases: bool = False
    """Those are still being written, so a chunk is requested only once its base is there."""
    is_on_demand: bool = False
    """Without an attempt, the worker fetches only after another one's request, and in its order."""


class ProbeSpec(Record, frozen=True):
    """The worker times the echo of `byte_count` bytes from `address`, once."""

    probe_id: int
    address: str | None
    beacon: str
    """That of the worker which is expected at `address`."""
    byte_count: Annotated[int, msgspec.Meta(ge=0, le=1 << 28)]
    timeout_s: Quantity


class ProbeResult(Record, frozen=True):
    probe_id: int
    duration_s: Quantity | None
    """None after a failure or the timeout."""


class EchoRequest(Message, frozen=True):
    probe_id: int
    beacon: Name


class EchoReply(Message, frozen=True):
    """The payload is that of the request."""

    probe_id: int


class DesiredState(Message, frozen=True):
    """Everything that the peer currently expects of a worker. What is not listed is dropped."""

    sequence: int
    generation: int
    step_id: StepId
    report_interval_s: float
    weights: WeightSpec
    attempts: tuple[AttemptSpec, ...]
    nodes: tuple[NodeSpec, ...]
    probes: tuple[ProbeSpec, ...] = ()
    canary: CanarySpec | None = None
    other_generations: tuple[int, ...] = ()
    """The peer's other open ones. It discards the results of all further generations."""


class AttemptReport(Record, frozen=True):
    role_id: int
    state: AttemptState
    fraction: Annotated[float, msgspec.Meta(ge=0, le=1)]
    cpu_s: Quantity
    """The process's CPU time while the attempt has been computing."""
    checkpoint_stage: int | None
    """The stage of the latest gradient boundary that the present holder has been sent."""


class StreamReport(Record, frozen=True):
    node_id: int
    received: ChunkSet
    backlog: ChunkSet
    """The sums that wait only for the link or for the node's process."""


class SourceReport(Record, frozen=True):
    role_id: int
    produced: ChunkSet
    streams: tuple[StreamReport, ...]
    released: ChunkSet = ChunkSet()
    """The sums that the source has dropped because its parent had received them."""


class Report(Message, frozen=True, kw_only=True):
    """A worker's whole state. The first report says that the worker is ready."""

    sequence: int = 0
    state_sequence: int = 0
    generation: int = 0
    is_available: bool = True
    """A new attempt could start at once."""
    is_running_canary: bool = False
    """A new attempt would wait for it."""
    has_full_total: bool = False
    """The worker has found no memory for a sum in a total that has its segment to itself."""
    total_epoch: int = 0
    """Not 0 once the aggregator has allocated its segment of totals."""
    shared_weight_location: Name = ""
    """See `WeightStore.get_shared_location`."""
    busy_s: Quantity = 0.0
    """The total time for which the worker has had something to compute."""
    cpu_s: Quantity = 0.0
    """The process's CPU time during `busy_s`."""
    compute_cpu_s: Quantity = 0.0
    transfer_cpu_s: Quantity = 0.0
    """The total CPU time of the compute threads, and of the others. A change causes no report."""
    remote_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The total traffic with other hosts. A change causes no report either."""
    canary_cpu_s: Quantity = 0.0
    canary_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The part of `compute_cpu_s` for canaries, and the number that the worker has passed."""
    held_weights: ChunkSet = ChunkSet()
    weight_locations: tuple[Name, ...] = ()
    """The segments of weights that the worker has open."""
    has_lost_claim: bool = False
    """The owner has reused a segment that the worker maps, so it cannot continue `generation`."""
    requested_weights: ChunkSet = ChunkSet()
    """All chunks that the worker lacks and needs now."""
    attempts: tuple[AttemptReport, ...] = ()
    sources: tuple[SourceReport, ...] = ()
    probes: tuple[ProbeResult, ...] = ()
    reached_beacon: Name | None = None
    """In the first report: the first of `Setup.beacons` that is in the worker's memory domain."""
    cpu_type: Name = ""
    """In the first report, with the torch engine: see `worker.cpu_type`."""

    @property
    def promises_heartbeat(self) -> bool:
        """Whether another report follows within the report interval."""
        return bool(self.sources or self.requested_weights or not self.is_available)


class AttemptFailure(Message, frozen=True):
    role_id: int
    shard: int | None
    """The shard whose gradient is out of range, or None if the worker raised."""
    detail: str


class SumMismatch(Message, frozen=True):
    """Sums at node `node_id` contradict their checksums. `role_ids` produced them."""

    node_id: int
    gradient_index: Index
    role_ids: tuple[int, ...]


TotalFailureCause: TypeAlias = Literal["segment", "claim", "checksum", "weights"]
"""The process cannot open the segment, another total uses the table, a sum is corrupt, or the
sender does not map the weights that it must verify."""


class TotalFailure(Message, frozen=True):
    total_id: int
    cause: TotalFailureCause


class BoundaryMismatch(Message, frozen=True):
    """A boundary that attempt `role_id` has saved or loaded contradicts its digest on receipt."""

    role_id: int
    is_loaded: bool


class CorruptBoundary(Message, frozen=True):
    """A boundary that the sender holds has changed since its digest was checked."""


class CorruptWeights(Message, frozen=True):
    """A chunk that the sender holds or maps has changed since its digest was checked."""

    generation: int
    chunk_index: Index


class AuditResult(Message, frozen=True):
    gradient_index: Index
    term: bytes


class WeightRequest(Message, frozen=True):
    """Each chunk is sent once, as soon as the recipient of the request has it."""

    generation: int
    chunks: ChunkSet
    bases: ChunkSet
    """The chunks of the previous generation that the requester can read."""
    beacon: Name | None
    """The requester's beacon, if it can map shared memory."""
    entry_count: int = 0
    """That of the requester's `WeightStore`. A greater one cancels its earlier requests."""
    resumed_visit: Index = 0
    """Where in `WeightWindow`'s order a retry continues whose hosts die before they have all."""
    needs_deltas: bool = False
    """The requester relays to whole hosts. A source without a delta answers with MissingDeltas."""


class MissingDeltas(Message, frozen=True):
    """The requester turns to the peer for `chunks`."""

    generation: int
    chunks: ChunkSet


class WeightMismatch(Message, frozen=True):
    """A received chunk contradicts its digest. Its source checks its own copy; the peer logs it."""

    generation: int
    chunk_index: Index


class Weights(Message, frozen=True):
    """The payload is a weight buffer, or its delta against the previous generation."""

    generation: int
    chunk_index: Index
    digest: bytes
    is_delta: bool


class SharedWeights(Message, frozen=True):
    """The chunks in `digests` are in the shared memory at `location` under `claim_number`."""

    generation: int
    location: str
    claim_number: int
    """See `transfer.weight_segments`."""
    digests: dict[int, bytes]


class Offer(Message, frozen=True):
    """Binds a node's input to the sender. The offer with the greatest `version` holds."""

    generation: int
    node_id: int
    input_id: int
    version: tuple[int, int]
    """The source's role id, and the number of its earlier offers."""


class Credit(Message, frozen=True):
    sequence: int
    node_id: int
    role_id: int
    requested: ChunkSet
    size_limits: tuple[Index, ...]
    """The bytes that the node has acquired for each requested sum, in the order of chunks."""
    received: ChunkSet
    is_limited: bool
    """The node has no memory for further requests."""
    weight_location: str
    """The segment of weights that the node can verify on the sender's behalf, if any."""


class SumSize(Message, frozen=True):
    """Answers a request whose size limit is below the sum's `byte_count`."""

    node_id: int
    input_id: int
    role_id: int
    gradient_index: Index
    byte_count: Index


class Sum(Message, frozen=True):
    """The payload is the packed sum over `shards`."""

    node_id: int
    input_id: int
    gradient_index: Index
    shards: ShardSet
    terms: bytes
    is_unverified: bool = False
    """The receiver must verify its weights before the sum leaves (`transfer.weight_verifier`)."""


class Boundary(Message, frozen=True):
    """The payload holds fp32 values: to be stored, or in reply to a CheckpointRequest."""

    generation: int
    shard: Index
    kind: BoundaryKind
    stage_index: Index
    producer_id: int
    digest: bytes
    """The producer's `hash_boundary`."""
    lineage_id: int
    role_id: int | None = None
    unverified_location: str = ""
    """The shared weights that the holder must verify before it passes the values on, if any."""

    @property
    def key(self) -> BoundaryKey:
        return (self.shard, self.kind, self.stage_index)


class BoundaryOffer(Message, frozen=True):
    """Asks a worker for the memory of a Boundary. A `byte_count` of 0 gives a credit back."""

    producer_id: int
    key: BoundaryKey
    byte_count: Index


class BoundaryCredit(Message, frozen=True):
    """The holder has reserved that memory until the Boundary arrives, or the link closes."""

    producer_id: int
    key: BoundaryKey


class CheckpointRequest(Message, frozen=True):
    generation: int
    role_id: int
    shards: ShardSet
    lowest_stage: int
    top_stage: int
    """The range of stages whose gradients the attempt computes."""
    max_bytes: int
    lineage_id: int


class CheckpointReply(Message, frozen=True):
    role_id: int
    boundary_count: int


IntegrityMessage: TypeAlias = (
    SumMismatch
    | TotalFailure
    | BoundaryMismatch
    | CorruptBoundary
    | WeightMismatch
    | CorruptWeights
)
"""What workers tell the peer about values that contradict their checksums."""

POOL_PROTOCOL = WireProtocol(
    "pool",
    Registration | Setup | Rejection | DesiredState | Report | AttemptFailure | AuditResult
    | SumMismatch | TotalFailure | BoundaryMismatch | CorruptBoundary | CorruptWeights
    | WeightRequest | Weights | SharedWeights | MissingDeltas | WeightMismatch
    | Offer | Credit | SumSize | Sum
    | EchoRequest | EchoReply | CanaryMismatch
    | Boundary | BoundaryOffer | BoundaryCredit | CheckpointRequest | CheckpointReply,
    max_payload_bytes=1 << 28,
    max_message_bytes=1 << 24,
    avoids_bbr=True,
    fields={"pool_protocol_version": "10", "numerics_version": str(NUMERICS_VERSION)},
)  # fmt: skip


def create_session_protocol(session_id: str) -> WireProtocol:
    """Return the protocol of the links between the workers of one session."""
    fields = {**POOL_PROTOCOL.fields, "session_id": session_id}
    return dataclasses.replace(POOL_PROTOCOL, fields=fields)
