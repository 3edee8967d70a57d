"""The measurements of each committed step, their summaries, and the reading of their file."""

import contextlib
import statistics
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

METRICS_FILE_NAME = "metrics.jsonl"

# The phases of a step in order, by the event that ends them. The last one ends with the step.
PHASES_BY_END_EVENT = {
    "step_start": "start",
    "pool_done": "pool",
    "gradient_complete": "exchange",
    "vote_synced": "optimizer",
    "": "commit",
}
PHASE_NAMES = tuple(PHASES_BY_END_EVENT.values())
LATENCY_PHASES = ("pools", "exchange", "queue", "optimizer", "commit")
"""In "queue", a complete gradient waits for the previous step's commit."""
CORE_USES = ("useful", "repeated", "transfer", "idle")
LINK_CAUSES = ("uplink", "downlink", "link")
STALL_FACTOR = 3.0
MIN_STALL_TIMEOUT_S = 10.0


class LabWork(msgspec.Struct, frozen=True):
    shard_count: int
    worker_gb_seconds: float
    """The connected time of the lab's workers, idle ones too, times their memory cap."""
    core_seconds: float = 0.0
    """The cores that the lab held, times the time. This and its parts are 0 in version 1."""
    useful_core_seconds: float = 0.0
    repeated_core_seconds: float = 0.0
    transfer_core_seconds: float = 0.0
    sent_bytes: int = 0
    """This and the following fields come from the lab's latest `LoadReport`."""
    received_bytes: int = 0
    uplink_seconds: float = 0.0
    downlink_seconds: float = 0.0
    """The bytes over the link's capacity, or 0 unless the link has been a bottleneck."""
    peer_thread: str = ""
    peer_seconds: float = 0.0
    peer_paused_share: float = 0.0


class LastPool(msgspec.Struct, frozen=True):
    """The lab whose pool delivered its sums of `step` last, and the fields of its `PoolEnd`.

    With one of the `LINK_CAUSES`, it is the lab whose link the gradient awaited after that.
    """

    step: int
    ended_at: float
    lab: str
    machine: str
    cause: str
    delay_s: float


class StepMetrics(msgspec.Struct, frozen=True, kw_only=True):
    version: int = 2
    step: int
    checksum: str
    committed_at: float
    loss: float
    held_out_loss: float | None
    held_out_losses: dict[str, float] = {}
    gradient_norm: float
    learning_rate: float
    tokens: int
    shard_count: int
    duration_s: float
    """The time since this peer's previous commit, or since its start."""
    phase_seconds: dict[str, float]
    """The parts of `duration_s`."""
    latency_seconds: dict[str, float] = {}
    """The parts of the time from the step's weights to its commit, which other steps overlap."""
    worker_count: int
    is_timed: bool = True
    """False if the peer replayed the step or joined it late, or the run had ended before it."""
    labs: dict[str, LabWork] = {}
    last_pools: list[LastPool] = []
    """Those that became known in this step. A late heartbeat adds one of an earlier step."""

    @property
    def tokens_per_second(self) -> float:
        return self.tokens / max(self.duration_s, 1e-6)

    @property
    def credited_labs(self) -> dict[str, LabWork]:
        """Empty for a step that this peer fetched without its plan, so that no lab has a shard."""
        return self.labs if any(work.shard_count for work in self.labs.values()) else {}


def compute_goodput(steps: Iterable[StepMetrics]) -> float | None:
    """Return the tokens a second of those of `steps` that were timed."""
    timed_steps = [step for step in steps if step.is_timed]
    duration_s = sum(step.duration_s for step in timed_steps)
    return sum(step.tokens for step in timed_steps) / duration_s if duration_s else None


def compute_stall_timeout_s(step_s: float) -> float:
    """Return the wait for a commit that counts as a stall, if steps usually take `step_s`."""
    return max(MIN_STALL_TIMEOUT_S, STALL_FACTOR * step_s)


def compute_typical_step_s(durations_s: Collection[float]) -> float | None:
    """Return the mean of `durations_s` without the stalls."""
    if not durations_s:
        return None
    timeout_s = compute_stall_timeout_s(statistics.median_low(durations_s))
    return statistics.fmean(duration_s for duration_s in durations_s if duration_s <= timeout_s)


def compute_core_shares(works: Collection[LabWork]) -> dict[str, float]:
    """Return the share of each of the `CORE_USES`, or nothing if no core was held."""
    if not (held_s := sum(work.core_seconds for work in works)):
        return {}
    shares = [
        sum(work.useful_core_seconds for work in works) / held_s,
        sum(work.repeated_core_seconds for work in works) / held_s,
        sum(work.transfer_core_seconds for work in works) / held_s,
    ]
    return dict(zip(CORE_USES, [*shares, max(0.0, 1 - sum(shares))], strict=True))


def find_last_pools(steps: Collection[StepMetrics]) -> dict[int, LastPool]:
    """Return the pool that ended last in each of `steps`, or a link with a longer delay."""
    step_numbers = {metrics.step for metrics in steps}
    pools = (pool for metrics in steps for pool in metrics.last_pools if pool.step in step_numbers)
    last_pools: dict[int, LastPool] = {}
    for pool in sorted(pools, key=lambda pool: (pool.cause in LINK_CAUSES, pool.ended_at)):
        if pool.cause not in LINK_CAUSES or pool.delay_s >= last_pools.get(pool.step, pool).delay_s:
            last_pools[pool.step] = pool
    return last_pools


def read_step_metrics(peer_directory: Path) -> list[StepMetrics]:
    """Return the intact lines of the metrics file, or nothing if it is absent."""
    decoder, steps = msgspec.json.Decoder(StepMetrics), []
    path = peer_directory / METRICS_FILE_NAME
    with contextlib.suppress(FileNotFoundError), path.open("rb") as stream:
        for line in stream:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                steps.append(decoder.decode(line))
    return [step for step in steps if step.phase_seconds.keys() == set(PHASE_NAMES)]


def read_metrics_by_checksum(peer_directory: Path) -> dict[str, StepMetrics]:
    """A step that was fetched again after a loss of the disk keeps its first measurement."""
    return {entry.checksum: entry for entry in reversed(read_step_metrics(peer_directory))}
