"""What all parts of a pool read: its constants, its steps and its clock."""

import itertools
import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.memory import was_receiving_paused
from burstmesh.model.layout import Layout
from burstmesh.runtime import Link, Runtime
from burstmesh.training.partial import StepId
from burstmesh.training.record import hash_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import CpuSet, Host, Registration, Report, TotalSegmentSpec

ID_PREFIX = "launched-"
AUDIT_WORKER_PREFIX = f"{ID_PREFIX}audit-"


@dataclass(eq=False)
class Worker:
    """What a worker has said about itself. Each policy keeps its own state about it."""

    link: Link
    registration: Registration
    plan: MemoryPlan
    memory_domain: str
    """The beacon of the domain's first process. It is final once the worker is ready."""
    machine_id: str = ""
    """Like `memory_domain`, but it outlasts the replacement of all workers of a CPU set."""
    cpu_type: str = ""
    """Workers of one type compute equal bits. With the native engine, all have the same."""
    has_equal_cores: bool = True
    """False if its torch engine has reported no type. Then `cpu_type` is its machine id."""
    report: Report = field(default_factory=Report)
    generation: int = 0
    """That of the step in which `Membership` has put the worker."""
    has_weights: bool = False
    """Some report has listed all chunks, so the worker can follow with deltas."""
    ready_at: int = 0
    heard_at: int = 0
    """The positions of its first and latest report in the sequence of all workers' reports."""

    @property
    def name(self) -> str:
        return self.registration.worker_id

    @property
    def host(self) -> Host:
        return self.registration.host

    @property
    def cpu_set(self) -> CpuSet:
        return self.registration.cpu_set

    @property
    def is_audit_worker(self) -> bool:
        """Whether it computes only repetitions (`pool.audits.local_worker`)."""
        return self.name.startswith(AUDIT_WORKER_PREFIX)

    @property
    def is_lone(self) -> bool:
        """Whether the worker computes, and its CPU set has only one core."""
        return self.cpu_set.core_count == 1 and not self.registration.is_aggregator


@dataclass(eq=False)
class TotalSegment:
    """A segment of totals, which outlasts its aggregator. `pool.reduction.totals` assigns it."""

    spec: TotalSegmentSpec
    owner: Worker
    """The latest aggregator, which may have died."""
    claim_numbers: list[int]
    epoch: int = 0
    is_usable: bool = True
    users: dict[int, tuple[int, int]] = field(default_factory=dict)
    """The generation and the id of the total in each occupied table."""


@dataclass
class TotalLifetimes:
    """Weighted sums of the time for which totals have existed, and of their losses."""

    exposure_s: float = 0.0
    loss_count: float = 0.0


class PoolContext:
    """Only `Pool` assigns the attributes, except that `PlanFallback` replaces `plan`."""

    def __init__(
        self,
        runtime: Runtime,
        run: RunConfig,
        layout: Layout,
        plan: MemoryPlan,
        config: PoolConfig,
        peer_beacon: str,
    ) -> None:
        self.session_id = hash_bytes(peer_beacon.encode()).hex()[:32]
        """Unique to this process, as its beacon is. Generations and ids repeat in every session."""
        self.runtime = runtime
        self.run = run
        self.layout = layout
        self.model = run.model
        """The workers' model, for which `plan` was made. An amendment can change it."""
        self.plan = plan
        self.plan_error: str | None = None
        """Why the memory cap cannot hold `model`. The pool has no workers meanwhile."""
        self.config = config
        self.chunks = layout.gradient_chunks
        self.generation = 0
        self.step_id = StepId(0, b"")
        """With `generation`, the step that was opened last."""
        self.open_generations: tuple[int, ...] = ()
        """Oldest step first. The results of all other generations are discarded."""
        self.timer_interval_s = math.inf
        """The pool reads its clock at least this often while the peer runs."""
        self.counters: Counter[str] = Counter()
        self.total_segments: dict[str, TotalSegment] = {}
        """By location. The open steps share them."""
        self.total_lifetimes = TotalLifetimes()
        self._ids = itertools.count(1)
        self._time = self._read_at = runtime.get_time()

    def get_time(self) -> float:
        """Return a monotonic clock that stands still while the peer or its receiving is paused.

        The workers' reports are unread during a pause, so it must not count as their silence. The
        first reading after it detects it, whether a timer or a message causes that reading.
        """
        now = self.runtime.get_time()
        elapsed_s, self._read_at = now - self._read_at, now
        was_paused = elapsed_s > 2 * self.timer_interval_s
        if not was_receiving_paused():
            self._time += self.timer_interval_s if was_paused else elapsed_s
        return self._time

    def overlaps_next_step(self, step: int) -> bool:
        return len(self.open_generations) > 1 or self.run.get_version_step(step + 1) < step

    def create_id(self) -> int:
        return next(self._ids)

    def create_launch_id(self, prefix: str, counter_name: str) -> str:
        """Count a launch. Its id names the session, since a queued job can outlast the peer."""
        self.counters[counter_name] += 1
        return f"{prefix}{self.session_id[:10]}-{self.counters[counter_name]}"

    def record_event(
        self, name: str, worker: Worker | None = None, step: int | None = None, **fields: Any
    ) -> None:
        """Count an event, and add it to the timeline of `step`, by default the latest opened."""
        self.counters[name] += 1
        track = worker.name if worker else "pool"
        self.runtime.record_event(name, step or self.step_id.step, track=track, **fields)


@dataclass(eq=False)
class StepContext:
    """What all parts of one step read. `Membership` decides who may compute it."""

    pool: PoolContext
    generation: int
    step_id: StepId
    memory_domains: Collection[str] | None = None
    """Those that may compute the step. None stands for all."""
    bound_workers: Collection[Worker] = ()
    """The workers that the other open step depends on."""
    replaced_domains: set[str] = field(default_factory=set)
    """Those whose throttled aggregator has been replaced, which happens once a step."""

    def record_event(self, name: str, worker: Worker | None = None, **fields: Any) -> None:
        self.pool.record_event(name, worker, self.step_id.step, **fields)
