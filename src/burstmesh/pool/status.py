"""What a pool tells the mesh's planner and the `status` command."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from burstmesh.pool.capacity import Throughput
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.reconciler import Reconciler
from burstmesh.pool.services import PoolServices
from burstmesh.pool.sources import Node, Task
from burstmesh.pool.step import PoolStep
from burstmesh.pool.step_list import StepList
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.training.shards import get_lowest_bit


class PoolCapacity(msgspec.Struct, frozen=True):
    worker_count: int
    remaining_s: float | None = None
    """The estimated time until every current assignment is delivered, with all transfers.

    It is 0 without assignments, infinite without workers, and None before any measurement.
    """
    core_count: int = 0
    """The cores that the connected workers can use."""
    throughput: Throughput | None = None
    """Of the whole pool, once it has been measured. Until then the mesh plans by `core_count`."""
    max_open_steps: int = 1
    """The steps whose weights and assignments the pool can hold at once."""
    has_weights: bool = False
    """Most memory domains have held all chunks of some weights, so they need only deltas."""
    has_plan_error: bool = False
    """The model of the open steps exceeds a memory limit, so the pool refuses every worker."""
    has_one_machine: bool = False
    """Its repetitions then run on the machine that they check."""


class PoolStatus(msgspec.Struct, frozen=True, kw_only=True):
    topology: str
    """"relayed" if most workers get their weights from other workers, and otherwise "direct"."""
    workers: dict[str, int]
    """The number of workers in each state. Aggregators compute no shards, and have their own."""
    counters: dict[str, int]
    """Events and bytes since the peer started."""
    worker_seconds: float
    """The total time for which workers have been connected."""
    shard_seconds: float | None
    """The time in which the median core computes one shard, once it has been measured."""
    waiting_for: str | None
    excluded_hosts: dict[str, str] = {}
    quarantined_hosts: dict[str, str] = {}
    """The reason for each."""
    suspect_hosts: dict[str, str] = {}
    """Those, and the connected hosts that are unverified (`pool.quarantine`)."""
    audit_worker_error: str | None = None
    """Why the peer runs no audit worker, so that the only host confirms its own results."""


def estimate_capacity(pool: PoolServices, steps: StepList, reconciler: Reconciler) -> PoolCapacity:
    estimator = pool.estimator
    repeating = [w for w in pool.manager.list_repeating() if not estimator.is_silent(w)]
    workers = [worker for worker in repeating if not worker.is_audit_worker]
    remaining_s: float | None = 0.0
    if (step := steps.get_working()).scheduler.assignments:
        remaining_s = max(step.dispatcher.estimate_remaining_s(), reconciler.flows.peer_link_s)
        remaining_s = None if workers and not estimator.median_shard_s else remaining_s
    core_count, throughput = step.dispatcher.estimate_capacity()
    step_count = reconciler.membership.count_openable_steps(step.topology)
    step_count = max(step_count, len(pool.context.open_generations))
    domains = {worker.memory_domain for worker in workers}
    loaded_domains = {w.memory_domain for w in pool.manager.ready if w.has_weights}
    has_weights = 2 * len(domains & loaded_domains) > len(domains)
    fields = (len(workers), remaining_s, core_count, throughput, step_count, has_weights)
    machine_ids = {worker.machine_id for worker in repeating}
    return PoolCapacity(*fields, has_one_machine=len(machine_ids) == 1)


def build_status(pool: PoolServices, steps: StepList) -> PoolStatus:
    manager, step = pool.manager, steps.get_working()
    counters = pool.context.counters.copy()
    counters.update(weight_bytes_sent=pool.publisher.sent_bytes)
    for other in steps:
        counters.update(other.get_traffic())
    holders = {n.role.worker for s in steps for n in s.groups.list_nodes() if n.role}
    states = Counter(dict.fromkeys(("computing", "reducing", "idle", "slow"), 0))
    states["aggregator"] = sum(worker.registration.is_aggregator for worker in manager.ready)
    for worker in manager.list_computing():
        state = "reducing" if worker in holders else "idle"
        state = "computing" if worker in pool.estimator.running else state
        states[state if pool.estimator.can_serve(worker) else "slow"] += 1
    records = manager.ledger.records
    quarantined = {record.host.name: record.reason for record in records.quarantines if record.keys}
    unverified = (w.host.name for w in manager.list_computing() if pool.hosts.is_unverified(w))
    relayed_count = sum(any(s.relays.find_source(w, 0) for s in steps) for w in manager.ready)
    return PoolStatus(
        topology="relayed" if 2 * relayed_count >= max(1, len(manager.ready)) else "direct",
        workers={"launching": len(manager.launches.pending), **states},
        counters=dict(counters),
        worker_seconds=manager.get_worker_seconds(),
        shard_seconds=pool.estimator.median_shard_s,
        waiting_for=_describe_wait(pool, step) if step.scheduler.assignments else None,
        excluded_hosts={record.host.name: record.reason for record in records.exclusions},
        quarantined_hosts=quarantined,
        suspect_hosts=dict.fromkeys(unverified, "awaits its first match") | quarantined,
        audit_worker_error=_find_audit_worker_error(pool),
    )


def _find_audit_worker_error(pool: PoolServices) -> str | None:
    if any(worker.is_audit_worker for worker in pool.manager.list_quarantined()):
        return "the peer's machine is quarantined"
    return pool.manager.audit_launches.find_error()


def _describe_wait(pool: PoolServices, step: PoolStep) -> str:
    """Name what the assignments wait for."""
    context, manager, records = pool.context, pool.manager, pool.manager.ledger.records
    groups, relays, store = step.groups, step.relays, step.weights.store
    error = manager.launches.last_error
    cause = f"; launching backs off after: {error}" if error else ""
    if not manager.list_computing():
        for state, hosts in (
            ("excluded", records.exclusions),
            ("quarantined", records.quarantines),
        ):
            if names := ", ".join(dict.fromkeys(record.host.name for record in hosts)):
                cause += f"; {state} hosts: {names}"
        return f"workers: none is ready, {len(manager.launches.pending)} launching{cause}"
    if len(store.buffers) < len(store.sizes):
        return f"weights: {len(store.buffers)} of {len(store.sizes)} chunks are published"
    if not manager.ledger.is_saved:
        return f"the disk: the fault record of a host is not saved yet{cause}"
    if manager.ledger.is_outdated():
        return f"a member's copy of a lost record, which may exclude a host{cause}"
    for audit in step.auditor.audits:
        if (audit.failure or audit.terms.is_complete) and (
            reason := step.auditor.find_wait_reason(audit)
        ):
            is_starting = manager.audit_launches.is_starting
            progress = f"waits for {'the audit worker' if is_starting else 'another host'}"
            for task in [r.task for r in audit.repetitions if not r.is_complete]:
                progress = _describe_task(relays, task) if task else "is in another lab"
            return f"an audit, since {reason}: shard {audit.indices.start} {progress}{cause}"
    sources = [s for s in groups.list_sources() if not (isinstance(s, Task) and s.is_audit)]
    if not any(source.missing and not source.parents for source in sources):
        return f"the addition and verification of the last sums{cause}"
    return _describe_earliest_chunk(context, relays, sources) + cause


def _describe_earliest_chunk(
    context: PoolContext, relays: RelayTrees, sources: Sequence[Task | Node]
) -> str:
    """Name the earliest chunk that the peer lacks from `sources`, and who holds it up."""
    source = min((s for s in sources if not s.parents and s.missing), key=_get_gradient_index)
    gradient_index = _get_gradient_index(source)
    receiver = "the peer"
    while (
        isinstance(source, Node) and source.role and not source.role.produced >> gradient_index & 1
    ):
        pending = [child for child in source.children if child.needed >> gradient_index & 1]
        if not pending:
            break
        receiver = _describe_worker(source.role.worker)
        source = min(
            pending, key=lambda child: child.role.produced.bit_length() if child.role else -1
        )
    stage_index = context.chunks[gradient_index].stage_index
    subject = f"gradient chunk {gradient_index + 1} of {len(context.chunks)} (stage {stage_index})"
    if isinstance(source, Task) and not (
        source.role and source.role.produced >> gradient_index & 1
    ):
        return f"{subject}: shard {source.indices.start} {_describe_task(relays, source)}"
    if source.role is None:
        return f"{subject}: a reduction node has no worker"
    holder = _describe_worker(source.role.worker)
    if source.role.produced >> gradient_index & 1:
        return f"{subject}: in transfer from {holder} to {receiver}"
    return f"{subject}: being summed on {holder}"


def _describe_task(relays: RelayTrees, task: Task) -> str:
    if (attempt := task.role) is None:
        return "has no worker"
    state, chunk_index = attempt.state, get_lowest_bit(attempt.worker.report.requested_weights.mask)
    if state == "waiting" and chunk_index >= 0:
        relay = relays.find_source(attempt.worker, chunk_index)
        state = f"waiting for weights from {_describe_worker(relay) if relay else 'the peer'}"
    return f"is at {attempt.fraction:.0%} on {_describe_worker(attempt.worker)}, {state}"


def _get_gradient_index(source: Task | Node) -> int:
    return get_lowest_bit(source.missing)


def _describe_worker(worker: Worker) -> str:
    return f"{worker.name} (host {worker.host.name})"
