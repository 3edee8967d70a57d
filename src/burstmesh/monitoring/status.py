"""A running peer's status, served as JSON on a Unix socket in its directory."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, TypeAlias

import msgspec

from burstmesh.directory.pool_request import PoolLimit
from burstmesh.directory.sockets import connect_socket, read_held_socket, serve_socket
from burstmesh.errors import InputError
from burstmesh.launch.batch.launcher import JobStatus
from burstmesh.monitoring.link_meter import LinkStatus
from burstmesh.monitoring.pace import Pace
from burstmesh.monitoring.step_metrics import StepMetrics

SOCKET_NAME = "status.sock"
STARTING_SOCKET_NAME = "starting.sock"
"""A peer holds this one open from when it has its lock until it serves the other."""
TIMEOUT_S = 10.0

PeerRole = Literal["leader", "follower", "candidate", "recovering", "observer"]
RunState = Literal["training", "stalled", "paused", "finished", "diverged"]

logger = logging.getLogger(__name__)


class ApprovalStatus(msgspec.Struct, frozen=True, kw_only=True):
    unlogged_count: int = 0
    """This lab's decisions that wait for a majority to log them."""
    has_latest_members: bool = True
    """False if the peer knows of a change that `PeerStatus.members` lacks."""


class MemberStatus(msgspec.Struct, frozen=True):
    name: str
    is_reachable: bool
    is_voting: bool
    step: int | None
    worker_count: int | None
    shard_count: int
    """The member's shards in the current plan."""
    error: str | None
    """Why the latest connection to or from an unreachable member failed."""
    fault_count: int = 0
    """How often the member's process has found its machine faulty, and restored its state."""
    version: str | None = None
    core_count: float | None = None
    core_seconds: float | None = None
    useful_core_seconds: float | None = None
    total_tokens: int | None = None
    """These three are the member's totals in the whole run, as it has last announced them."""
    core_shares: dict[str, float] = {}
    """The uses of the member's cores in the recent steps."""
    relay: str | None = None
    """The member's name, or the standalone relay's address, that forwards the link."""
    is_punched: bool = False
    punch_error: str | None = None
    """Why a relayed link has not been replaced by a direct one."""
    shard_share: float | None = None
    """The member's fraction of the shards of the recent steps."""
    link: LinkStatus | None = None
    """This peer's link to the member, while the member is reachable."""
    uplink_bytes_per_second: float | None = None
    downlink_bytes_per_second: float | None = None
    """The member's estimates of its own link. None unless that has been a bottleneck."""
    min_batch_sequences: int | None = None
    """If the member is too slow for any shard, the `batch.sequences` that would include it."""
    shortfall: str | None = None
    """What would include it at the present batch, such as "1.4x its uplink"."""


def describe_route(relay_name: str | None, is_punched: bool, punch_error: str | None) -> str:
    if not relay_name:
        return "direct, by hole punching" if is_punched else "direct"
    return f"through relay {relay_name}" + (f" ({punch_error})" if punch_error else "")


class OpenStep(msgspec.Struct, frozen=True, kw_only=True):
    step: int
    is_planned: bool
    computing_labs: list[str]
    queued_labs: list[str]
    """Those that have shards of the step, but have not begun it."""
    finished_chunk_count: int
    """The chunks of the step's gradient that this peer holds."""
    chunk_count: int

    def describe_progress(self) -> str:
        labs = (("computing in", self.computing_labs), ("not begun in", self.queued_labs))
        parts = [f"{state} {', '.join(names)}" for state, names in labs if names]
        parts = parts or ["computed" if self.is_planned else "not planned"]
        chunks = f"{self.finished_chunk_count:,} of {self.chunk_count:,} chunks are here"
        return "; ".join([*parts, chunks])


class PeerStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    pid: int
    step: int
    """The last step that this peer has committed and holds."""
    last_step: int
    """The step at which this peer stops training. `--until-step` limits it."""
    run_last_step: int = 0
    """`last_step` without that limit."""
    state: RunState = "training"
    checksum: str | None
    loss: float | None
    gradient_norm: float | None = None
    learning_rate: float | None = None
    held_out_loss: float | None
    held_out_losses: dict[str, float] = {}
    held_out_step: int | None = None
    """The step of `held_out_loss`: the last one up to `step` that was evaluated."""
    tokens_per_second: float | None
    """Goodput over the recent steps that this peer did not replay, without those that stalled."""
    typical_step_s: float | None = None
    """The mean duration of those steps."""
    latest_step: StepMetrics | None
    role: PeerRole
    leader: str | None
    is_current: bool
    """The peer has recovered, holds an intact state, and keeps up with the members it reaches."""
    lacks_workers: bool = False
    """The lab should compute, but has had no worker for a while."""
    waiting_for: str
    """What the oldest open step waits for."""
    open_steps: list[OpenStep] = []
    pace: Pace | None = None
    seconds_since_commit: float
    membership_step: int
    members: list[MemberStatus]
    approvals: ApprovalStatus = msgspec.field(default_factory=ApprovalStatus)
    pool: dict[str, Any]
    desired_workers: int = 0
    is_pool_idle: bool = False
    """The pool has released its workers after `pool.idle_timeout_s`."""
    jobs: JobStatus | None = None
    pool_limit: PoolLimit | None = None
    refusals: dict[str, str]
    relay_errors: dict[str, str] = {}
    """Why this peer is not registered with a relay that it needs."""
    sent_bytes: int
    received_bytes: int
    metrics_url: str

    @property
    def remaining_s(self) -> float | None:
        """The training time until `run_last_step`, or None while no steps commit."""
        if self.state != "training" or self.typical_step_s is None:
            return None
        return max(self.run_last_step - self.step, 0) * self.typical_step_s

    def describe_state(self) -> tuple[str, Literal["healthy", "warning", "error"]]:
        """Return the headline of `status` and the dashboard, and its severity."""
        if self.state == "finished":
            return "finished", "healthy"
        if self.state == "paused":
            return "paused", "warning"
        if self.state == "diverged":
            return "diverged", "error"
        if self.state == "stalled":
            if not self.reaches_majority:
                return "stalled: no majority", "error"
            has_workers = any(member.worker_count for member in self.members)
            return "stalled" if has_workers else "stalled: no lab has workers", "error"
        if self.is_healthy:
            absent_names = [member.name for member in self.members if not member.is_voting]
            lagging_names = [member.name for member in self.members if member.shortfall]
            for condition, names in (("not voting", absent_names), ("lagging", lagging_names)):
                if names:
                    return f"healthy; {condition}: {', '.join(names)}", "warning"
            return "healthy", "healthy"
        if self.lacks_workers:
            return "unhealthy: this lab has no workers", "error"
        return f"unhealthy: waiting for {self.waiting_for}", "error"

    @property
    def is_healthy(self) -> bool:
        """Whether the peer is current, has its workers and reaches a voting majority."""
        voter_count = sum(member.is_voting for member in self.members)
        return self.is_current and not self.lacks_workers and 2 * voter_count > len(self.members)

    @property
    def reaches_majority(self) -> bool:
        reachable_count = sum(member.is_reachable for member in self.members)
        return self.approvals.has_latest_members and 2 * reachable_count > len(self.members)


_Reply: TypeAlias = PeerStatus | str | list[str]


class PeerStartingError(InputError):
    """The peer is running, but restores its state, or waits for the final list of founders."""


def serve_status(
    peer_directory: Path, get_status: Callable[[], PeerStatus | str]
) -> contextlib.AbstractAsyncContextManager[None]:
    """A text stands for a peer that waits for founders, and names them. A list holds an error."""

    def send_status(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            reply = msgspec.json.encode(get_status())
        except Exception as error:  # The request changes no training state.
            logger.exception("cannot report the status")
            reply = msgspec.json.encode([ascii(error)[:1000]])
        writer.write(reply)
        writer.close()

    return serve_socket(peer_directory / SOCKET_NAME, send_status)


def fetch_status(peer_directory: Path, timeout_s: float = TIMEOUT_S) -> PeerStatus:
    """Return the status of the peer in `peer_directory`. Raise InputError if none answers."""
    if (disk_error := read_held_socket(peer_directory / STARTING_SOCKET_NAME)) is not None:
        action = "opens its corpus and restores its state"
        action = f"waits for its disk: {disk_error}" if disk_error else action
        raise PeerStartingError(f"the peer in {peer_directory} is starting: it {action}")
    with (
        connect_socket(peer_directory / SOCKET_NAME, timeout_s) as connection,
        connection.makefile("rb") as stream,
    ):
        try:
            status: _Reply = msgspec.json.decode(stream.read(), type=_Reply)
        except msgspec.DecodeError:  # The peer has ended during its reply.
            raise EOFError from None
    if isinstance(status, str):
        raise PeerStartingError(f"the peer in {peer_directory} has no step yet. {status}")
    if isinstance(status, list):
        raise InputError(f"the peer in {peer_directory} cannot report its status: {status[0]}")
    return status
