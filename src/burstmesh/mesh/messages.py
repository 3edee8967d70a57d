"""The messages among peers. Each may be lost, repeated or reordered."""

from collections import Counter
from functools import cached_property, reduce
from operator import or_
from typing import Literal, TypeAlias

import msgspec

from burstmesh.mesh.consensus import paxos
from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.net.frames import Index
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.usage import PoolUsage
from burstmesh.training.norm_summary import NormSummary, RepetitionResult
from burstmesh.training.partial import StepId
from burstmesh.training.record import ControlEntry, SlotId
from burstmesh.training.shards import ChunkSet, ShardSet

ShardRange: TypeAlias = tuple[Index, Index]
"""The start and stop of consecutive shard indices."""

STEP_WINDOW = 3
"""A peer takes plans and chunks for this many steps after its committed one, plus any delay."""


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class ShardAssignment(msgspec.Struct, frozen=True, array_like=True):
    name: str
    shards: ShardRange
    is_probe: bool = False
    """It only measures the lab's pool. Nobody waits for it."""

    @property
    def shard_count(self) -> int:
        return self.shards[1] - self.shards[0]


PlanVersion: TypeAlias = tuple[Ballot, int]


class Plan(Message, frozen=True):
    """Who computes which shards and who sums which chunks. No result depends on a plan."""

    step: int
    version: PlanVersion
    assignments: tuple[ShardAssignment, ...]
    """Some subset of these covers the step's shards exactly. The rest are repeats or probes.

    A plan has none while the first pools are filling.
    """
    owners: dict[str, ChunkSet]
    settings_id: bytes = b""

    def list_shard_ranges(self, name: str) -> list[ShardRange]:
        """Return the shards of each assignment of member `name`."""
        return [assignment.shards for assignment in self.assignments if assignment.name == name]

    def count_shards(self, name: str) -> int:
        return sum(a.shard_count for a in self.assignments if a.name == name and not a.is_probe)

    def list_contributors(self) -> list[str]:
        return list(dict.fromkeys(a.name for a in self.assignments if not a.is_probe))


class PoolSum(Message, frozen=True):
    """To a chunk's owner. The payload is the packed sum over one assignment."""

    step_id: StepId
    gradient_index: Index
    shards: ShardRange
    checksum: int
    weights_digest: bytes
    """Of the weights that the sender's workers received."""
    epoch: int
    summary: NormSummary
    is_coded: bool = False
    """The payload is the result of `encode_sum`."""


class FinishedChunk(Message, frozen=True):
    """From a chunk's owner. The payload is the finished sum over all shards."""

    step_id: StepId
    gradient_index: Index
    digest: bytes
    """The packed sum's hash when the chunk was finished."""
    epoch: int
    summary: NormSummary
    is_coded: bool = False
    """The payload is the result of `encode_sum`."""


class RepetitionKey(msgspec.Struct, frozen=True, array_like=True):
    step_id: StepId
    epoch: int
    shards: ShardRange


class RepetitionRequest(Message, frozen=True):
    """Asks a lab to compute shards again, and to return only their checksums and norms."""

    key: RepetitionKey
    is_required: bool
    """The gate or the sender's sums wait for it. Otherwise it is a sample."""


class RepetitionReply(Message, frozen=True):
    key: RepetitionKey
    result: RepetitionResult
    has_one_machine: bool
    """The sender's pool has no other machine to repeat its own tasks on."""


class RepetitionMismatch(Message, frozen=True):
    """From the leader. The recipient quarantines the hosts that have computed that term."""

    step: int
    shards: ShardRange
    gradient_index: Index
    is_repetition: bool
    """The hosts of the repetition are meant, and not those of the original task."""


class Receipt(msgspec.Struct, frozen=True, array_like=True):
    """What a peer has of one step's all-reduce, so that others know what to send again."""

    step_id: StepId
    finished: ChunkSet
    pool_sums: tuple[tuple[ShardRange, ChunkSet], ...]


class Overruns(msgspec.Struct, frozen=True, array_like=True):
    """The times of a lab's assignments, with all transfers, over its pool's estimates for them."""

    samples: tuple[tuple[int, float], ...] = ()
    """Each has its step. The latest is last."""
    open_sample: tuple[int, float] | None = None
    """A lower bound for the assignment in progress."""
    expected_s: float = 0.0
    """The pool's estimate for the latest assignment."""


class Failure(msgspec.Struct, frozen=True, array_like=True):
    """Different hosts of lab `name` found that the gradient of one of `shards` is not finite."""

    name: str
    step_id: StepId
    shards: ShardRange
    message: str
    failure_id: int = 0
    """Differs between two failures on the same shards, since a withdrawal is final."""


CheckKind: TypeAlias = Literal["canary", "weights"]


class CheckResult(msgspec.Struct, frozen=True, array_like=True):
    """See `CrossCheck`."""

    kind: CheckKind
    step_id: StepId
    digest: bytes


class Capacity(msgspec.Struct, frozen=True, array_like=True):
    worker_count: int = 0
    core_count: int = 0
    throughput: Throughput | None = None
    overruns: Overruns = Overruns()
    remaining_s: float | None = None
    """The pool's estimate of the time until it has delivered its assignments."""
    max_open_steps: int = 1
    has_weights: bool = False


class _Report(msgspec.Struct, frozen=True, array_like=True):
    """The part of a heartbeat that one component owns."""


class LinkReport(_Report, frozen=True):
    sequence: int = 0
    live_members: tuple[str, ...] = ()
    sent_at: float = 0.0
    tick_interval_s: float = 0.0
    interval_s: float = 0.0
    """The time until the recipient's next heartbeat is due."""
    delay_s: float | None = None
    """The arrival times of the recipient's heartbeats minus their `sent_at`."""
    round_trip_s: float = 0.0
    """The time in which the peer reaches a majority."""
    relay_names: dict[str, str] = msgspec.field(default_factory=dict)
    """For each member whose link is relayed, `LinkStatistics.relay_name`."""
    loss_limited_names: tuple[str, ...] = ()
    """The members to which more streams would send faster."""


class RateReport(_Report, frozen=True):
    """One direction of a peer's link to the other members."""

    bytes_per_s: float | None = None
    """None unless the link has been a bottleneck."""
    peak_bytes_per_s: float = 0.0
    recent_bytes_per_s: float = 0.0


class CpuReport(_Report, frozen=True):
    """See `CpuMeter`."""

    core_count: float
    """The cores that the peer gets when it needs all of them."""
    update_cpu_s: float
    """Of one optimizer pass."""
    cpu_s_per_byte: float
    """All other CPU time, over the bytes of all links."""


class ProbeRequest(_Report, frozen=True):
    """Asks every member to fill its link to member `name`, and that member to fill all of its."""

    name: str
    requested_at: float


class SpeedReport(_Report, frozen=True):
    """See `SpeedMeter` and `LabEstimate`."""

    uplink: RateReport = RateReport()
    downlink: RateReport = RateReport()
    lan_bytes_per_s: float | None = None
    cpu: CpuReport | None = None
    backlogged_members: tuple[str, ...] = ()
    """Those for which data is waiting. Only a leader hears of others than itself."""
    is_probed: bool = False
    """This process has completed a probe of its links."""
    probe: ProbeRequest | None = None


class LoadReport(_Report, frozen=True):
    """The peer's work between its last two commits. It is only displayed."""

    sent_bytes: int = 0
    received_bytes: int = 0
    """These two count the links to other members, and what the peer relays."""
    thread_name: str = ""
    thread_s: float = 0.0
    """The time in which the busiest thread ran, or waited for a core."""
    paused_share: float = 0.0
    """The share of the recent time in which the event thread did not respond."""


class VoteReport(_Report, frozen=True):
    accepted_step: int = 0
    """The uncommitted step that the peer has voted for, if any."""
    incarnations: paxos.Incarnations = msgspec.field(default_factory=dict)
    promised: Ballot = paxos.VoteState().promised
    ballot: Ballot | None = None
    """Set while the peer campaigns or leads."""
    rejected_hash: bytes | None = None
    """The hash of a proposed record that the peer cannot reproduce."""


class ElectionReport(_Report, frozen=True):
    has_leader: bool = False
    """False is a pre-vote for any candidate that this peer hears."""
    commit_load: float = 0.0
    """See `CommitLoad`."""
    slow_link_count: int = 0
    """How often this process has resigned because the steps waited for its links."""
    pool_count: int = 0
    """The labs with workers that the peer could plan for as the leader."""


class MembershipReport(_Report, frozen=True):
    step: int = 0
    missed_changes: dict[int, bytes] = msgspec.field(default_factory=dict)
    """See `Membership.list_missed_changes`."""
    is_lone: bool = False
    """The list of `step` has one member."""


class PoolReport(_Report, frozen=True):
    working_step: int = 0
    """The step whose weights the pool has, or any earlier one whose gradient the peer lacks."""
    computed: tuple[ShardRange, ...] = ()
    """The assignments of `working_step` that the pool has completed."""
    capacity: Capacity = Capacity()
    is_vote_only: bool = False
    """The lab is configured to have no workers, or lacks the memory or the files to compute."""
    worker_memory_bytes: int = 0
    """The cap of each of the pool's workers. It only serves the accounting."""
    usage: PoolUsage = PoolUsage()
    later_steps: dict[int, tuple[ShardRange, ...]] = msgspec.field(default_factory=dict)
    """The steps after `working_step` that the pool has begun, with their completed assignments."""

    def has_begun(self, step: int) -> bool:
        return self.working_step >= step or step in self.later_steps


class StepReport(_Report, frozen=True, dict=True):
    plan_version: PlanVersion | None = None
    epoch: int = 0
    """See `MeshStep`."""
    receipts: tuple[Receipt, ...] = ()
    is_complete: bool = False
    """Some peer has had every finished chunk of this epoch."""

    @property
    def finished_mask(self) -> int:
        return reduce(or_, (receipt.finished.mask for receipt in self.receipts), 0)

    def get_received_mask(self, shards: ShardRange) -> int:
        """Return the chunks of which the peer has received the sum over `shards`."""
        return self._received_masks[shards]

    @cached_property
    def _received_masks(self) -> Counter[ShardRange]:
        """A leader asks for each pair of labs in each tick."""
        masks = Counter[ShardRange]()
        for receipt in self.receipts:
            for shards, chunks in receipt.pool_sums:
                masks[shards] |= chunks.mask
        return masks


class FaultReport(_Report, frozen=True):
    failures: tuple[Failure, ...] = ()
    """Those of any lab, in steps that are not committed."""
    withdrawn_failures: tuple[Failure, ...] = ()
    """Those that their lab no longer reports. Every peer relays them, like `failures`."""
    divergence_verdict: tuple[Failure, ...] = ()
    """The failures by which some member has found that the run has diverged."""
    kept_steps: tuple[int, ...] = ()
    """The latest ones, while the run may have diverged. Every lab then advises the same fork."""
    fault_count: int = 0
    """How often this process has found that its machine miscomputed or corrupted memory."""
    lost_step: int = 0
    """The next step, if the peer has logged it, and no member holds or reproduces it."""


class FetchReport(_Report, frozen=True):
    first_gradient_step: int = 1
    snapshot_steps: tuple[int, ...] = ()
    manifest_digests: tuple[str, ...] = ()
    """Those of the committed or approved added streams whose manifests the peer has."""
    recipients: tuple[str, ...] = ()
    """The members whose links are carrying a FetchReply."""
    fetched_item_count: int = 0
    """The distinct items that this process has fetched since its last commit."""
    logged_step: int = 0
    """The last step of the peer's log, if its state is behind that, and otherwise 0."""
    has_corpus: bool = False


class LogReport(_Report, frozen=True):
    head: SlotId = SlotId()
    """See `ControlLog.head`."""
    is_fencing: bool = False
    contradicted_names: tuple[str, ...] = ()
    """See `HeadComparison`."""


class DecisionReport(_Report, frozen=True):
    approval_ids: tuple[int, ...] = ()
    """The lab's unlogged approvals and withdrawals. The leader logs them before the next step."""
    entry_count: int = 0
    """Of the control entries in the peer's log."""
    has_accepted_entry: bool = False


class Heartbeat(Message, frozen=True, kw_only=True):
    committed_step: int = 0
    last_step: int = 0
    is_ready: bool = False
    """The peer has recovered and can write to its disk."""
    version: str = ""
    """Of the sender's software."""
    links: LinkReport = LinkReport()
    speed: SpeedReport = SpeedReport()
    load: LoadReport = LoadReport()
    vote: VoteReport = VoteReport()
    election: ElectionReport = ElectionReport()
    membership: MembershipReport = MembershipReport()
    pool: PoolReport = PoolReport()
    steps: dict[int, StepReport] = msgspec.field(default_factory=dict)
    awaited_senders: dict[int, ShardSet] = msgspec.field(default_factory=dict)
    """By step, the indices of the members whose sums the peer lacks for the chunks that it owns."""
    faults: FaultReport = FaultReport()
    check_results: tuple[CheckResult, ...] = ()
    fetch: FetchReport = FetchReport()
    log: LogReport = LogReport()
    decisions: DecisionReport = DecisionReport()

    @property
    def role(self) -> tuple[object, ...]:
        """The fields that start and end an election."""
        return self.is_ready, self.vote.ballot, self.election.has_leader

    def get_step_report(self, step: int) -> StepReport:
        return self.steps.get(step) or StepReport()

    def get_finished_mask(self, step: int) -> int:
        """Return the finished chunks of `step` that the peer has."""
        return -1 if self.committed_step >= step else self.get_step_report(step).finished_mask


class Padding(Message, frozen=True):
    """Its payload only fills a link that is being probed."""


class ItemKey(msgspec.Struct, frozen=True, array_like=True):
    """Names records from `step` on, a part of its gradient or snapshot, or one of a manifest."""

    kind: Literal["records", "gradient_chunk", "snapshot_header", "snapshot_chunk", "manifest"]
    step: int
    digest: bytes = b""
    chunk_index: Index = 0


class Fetch(Message, frozen=True):
    key: ItemKey


class FetchReply(Message, frozen=True):
    key: ItemKey
    is_found: bool


class TokenKey(msgspec.Struct, frozen=True, array_like=True):
    step: int
    settings_id: bytes
    shards: ShardSet


class TokenRequest(Message, frozen=True):
    key: TokenKey
    needs_rows: bool
    """Otherwise the sender only compares the digest with another member's."""
    needs_new_read: bool = False
    """The rows in the recipient's memory may be corrupt."""


class TokenReply(Message, frozen=True):
    """The payload is the result of `encode_rows`, if the request was for the rows."""

    key: TokenKey
    digest: bytes
    """Of the hashes that the rows got when the sender read them."""
    error: str = ""


class Submit(Message, frozen=True):
    """Asks the leader for a `ControlEntry` with these fields."""

    request_id: int
    member: str
    command: bytes


class FetchEntries(Message, frozen=True):
    """Asks for the committed control entries that follow `head`."""

    head: SlotId


class ControlEntries(Message, frozen=True):
    entries: tuple[ControlEntry, ...]


MeshMessage: TypeAlias = (
    Heartbeat
    | Padding
    | Plan
    | PoolSum
    | FinishedChunk
    | RepetitionRequest
    | RepetitionReply
    | RepetitionMismatch
    | Fetch
    | FetchReply
    | TokenRequest
    | TokenReply
    | Submit
    | FetchEntries
    | ControlEntries
    | paxos.Prepare
    | paxos.Promise
    | paxos.Accept
    | paxos.Accepted
    | paxos.Chosen
    | paxos.Recover
    | paxos.RecoverReply
)

REPEATED_FIELDS = (
    (Heartbeat, "links.live_members"),
    (Heartbeat, "links.relay_names"),
    (Heartbeat, "links.loss_limited_names"),
    (Heartbeat, "vote.incarnations"),
    (Heartbeat, "check_results"),
    (paxos.Accept, "incarnations"),
    (paxos.Accepted, "incarnations"),
)
"""See `WireProtocol`. These types must never have a payload."""
