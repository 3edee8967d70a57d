"""The time and traffic of a step, computed from the model's size and the hardware's rates.

Forward and backward passes follow each other, and within each, transfers overlap compute:

    roofline = max(forward, weights) + max(backward, a pool's gradient traffic, the all-reduce)

If attempts follow each other on a core, only the first forward pass is in the first term.
With a gradient delay, two steps share that latency. Hosts with two aggregators then also fill the
idle start and end of each step with the shards of the other.
This module adds the pools' details to the leader's `StepModel`, which divides the step and times
everything between the pools. The constants are fitted to the benchmarks in journal/roofline.md.
"""

import math
from collections.abc import Sequence
from statistics import median_low

import msgspec

from burstmesh.config.run import RunConfig
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.planning.solver import solve_step
from burstmesh.mesh.planning.step_model import (
    CODED_SHARE,
    ChunkShares,
    LabEstimate,
    Labs,
    StepModel,
    Workload,
    estimate_step_s,
    overlap_times,
)
from burstmesh.model.layout import Layout
from burstmesh.model.matrices import list_muon_matrices
from burstmesh.model.weights import get_weight_bytes
from burstmesh.planning.compute_time import ComputeTime, Hosts, predict_compute_time
from burstmesh.planning.hardware import Hardware, Lab
from burstmesh.planning.host_setup import HostSetup, plan_host
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.reduction.totals import MAX_TASKS_PER_CORE
from burstmesh.training.orthogonalization import count_orthogonalization_flops
from burstmesh.training.sizes import DELTA_SHARE, estimate_gradient_bytes, estimate_sum_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.host_total import FIRST_SUM_SHARE
from burstmesh.worker.cache_plans import plan_reducer

UPDATE_S_PER_VALUE = 3e-9
"""The peer's optimizer pass."""
MUON_FLOPS_PER_S = 1.4e12
"""Of six threads with AVX-512 BF16, without the overlap with the gather (journal/muon.md)."""
TRAFFIC_S_PER_BYTE = 1.5e-9
"""The time of a peer's cores for each byte that it sends or receives, coding included."""
STEP_OVERHEAD = 1.3
"""A pool's time over that of its two phases, from the slowest worker and from transfer costs."""
BUSY_OVERHEAD = 1.12
"""A host's CPU time over that of its attempts, which is all that two open steps leave."""
RESIDUAL_SHARE = 2 / 3
"""Of a resource's time for one step, what the other step awaits: 1/2 if constant, 1 if random."""
FAULT_OVERHEAD = 1.1
"""A step's time under the standard worker faults, over its fault-free time."""
SURVIVAL_PROBABILITY = 0.98
"""Of one worker during one step, under the standard worker faults."""


class LinkTraffic(msgspec.Struct, frozen=True, kw_only=True):
    """The bytes of one step on one link."""

    name: str
    megabits_per_s: float
    weight_bytes: int
    """Sent by a peer, and received by a worker."""
    received_gradient_bytes: int
    sent_gradient_bytes: int
    pool_gradient_bytes: int
    """Those that pass in the busier direction before the all-reduce."""
    early_share: float = 0.0
    """The share of `pool_gradient_s` that precedes the last round of attempts."""

    @property
    def weights_s(self) -> float:
        return self.weight_bytes * 8e-6 / self.megabits_per_s

    @property
    def gradient_s(self) -> float:
        busier_bytes = max(self.received_gradient_bytes, self.sent_gradient_bytes)
        return busier_bytes * 8e-6 / self.megabits_per_s

    @property
    def pool_gradient_s(self) -> float:
        return self.pool_gradient_bytes * 8e-6 / self.megabits_per_s


class Prediction(msgspec.Struct, frozen=True, kw_only=True):
    shard_counts: list[int]
    """For each lab. A lab without shards still receives the gradient and votes."""
    shards_per_worker: int
    round_count: int
    """The attempts that follow each other on a core of the busiest host."""
    host: HostSetup
    """Of the lab with the most shards."""
    links: list[LinkTraffic]
    """Each peer's link, then a worker's, then any aggregator's."""
    gradient_bytes: int
    """The size of a step's finished gradient."""
    forward_s: float
    """The compute time of the first forward pass."""
    backward_s: float
    """All later compute time."""
    forward_phase_s: float
    forward_bottleneck: str
    backward_bottleneck: str
    all_reduce_s: float
    all_reduce_bottleneck: str
    roofline_s: float
    step_s: float
    faulty_step_s: float
    tokens_per_s: float
    worker_gb_s_per_million_tokens: float
    core_count: float
    """The cores that all labs hold."""
    useful_core_share: float
    """The share of their time in which they compute shards."""
    unused_core_share: float
    """The share of their time without work even while the busiest host computes."""
    idle_worker_count: int
    """The workers that have no attempt while the others compute."""


class _PoolTraffic(msgspec.Struct, frozen=True):
    lab: Lab
    weight_bytes: int
    received_bytes: int
    early_bytes: int
    """Of `received_bytes`, those from rounds before the last."""
    sum_bytes: int


def count_forward_flops(run: RunConfig, layout: Layout) -> float:
    """Return one shard's forward FLOPs. The backward pass has twice as many."""
    model = run.model
    stages = layout.stage_chunks[1:] or layout.stage_chunks  # The first stage only looks up rows.
    matrix_values = sum(chunk.matrix_size for chunks in stages for chunk in chunks)
    causal_attention = model.layers * model.context_length * model.attention_width
    return 2.0 * model.context_length * (matrix_values + causal_attention)


def predict_step(
    run: RunConfig, layout: Layout, memory_plan: MemoryPlan, hardware: Hardware
) -> Prediction:
    shard_forward_s = count_forward_flops(run, layout) / hardware.worker_gflops / 1e9
    complete_bytes = estimate_gradient_bytes(run, layout)
    hosts = [hardware.describe_hosts(lab, memory_plan.max_threads) for lab in hardware.labs]
    setups = [plan_host(run, layout, memory_plan, hardware, lab) for lab in hardware.labs]
    plans = [setup.adapt_plan(run, layout, memory_plan) for setup in setups]
    peers = _estimate_labs(run, layout, hardware, hosts, setups, 3 * shard_forward_s)
    sum_bytes = estimate_sum_bytes(run, layout, run.batch.sequences / len(peers))
    majority, window = get_majority(len(peers)), 1 + run.optimizer.gradient_delay
    # A lone member exchanges nothing, and the pools' times below include the weights.
    wan_share = CODED_SHARE if len(peers) > 1 else 0.0
    sizes = (wan_share * complete_bytes, wan_share * sum_bytes, 0)
    workload = Workload(run.batch.sequences, *sizes, majority, window)
    division = solve_step(peers, workload, peers)
    model = StepModel(peers, workload, division.shard_counts)
    shard_counts = [division.shard_counts.get(name, 0) for name in peers]
    times = [
        predict_compute_time(lab_hosts, count, plan) if count else None
        for lab_hosts, count, plan in zip(hosts, shard_counts, plans, strict=True)
    ]
    labs = list(zip(hardware.labs, shard_counts, times, strict=True))
    slowest = max(filter(None, times), key=lambda time: time.total)
    compute_s, forward_s = slowest.total * shard_forward_s, slowest.first_forward * shard_forward_s
    last_backward_s = slowest.last_backward * shard_forward_s
    backward_s = compute_s - forward_s
    early_s = backward_s - last_backward_s

    pools = [
        _get_pool_traffic(run, layout, memory_plan, hardware, setup, *lab)
        for setup, lab in zip(setups, labs, strict=True)
    ]
    links = _get_peer_links(pools, model, division.chunk_shares)
    worker_link = _get_worker_link(
        run, layout, memory_plan, hardware, setups[times.index(slowest)], slowest
    )
    pool_links = [worker_link, *_list_aggregator_links(hardware, worker_link, times)]
    awaited = [*(link for link in links if link.name in division.shard_counts), *pool_links]
    forward_times = {"worker compute": forward_s} | {
        f"{link.name} link": link.weights_s for link in awaited
    }
    backward_times = {"worker compute": backward_s} | {
        f"{link.name} link": max(early_s, link.early_share * link.pool_gradient_s)
        + (1 - link.early_share) * link.pool_gradient_s
        for link in awaited
    }
    all_reduce_s = model.estimate_transfer_s(division.chunk_shares)
    _, slowest_owner = _find_bottleneck(model.estimate_owner_times_s(division.chunk_shares))
    forward_phase_s, forward_bottleneck = _find_bottleneck(forward_times)
    backward_phase_s, backward_bottleneck = _find_bottleneck(backward_times)
    phases_s = overlap_times(forward_s, max(link.weights_s for link in awaited))
    phases_s += max(
        max(early_s, link.early_share * link.pool_gradient_s)
        + overlap_times(last_backward_s, (1 - link.early_share) * link.pool_gradient_s)
        for link in awaited
    )
    # The slowest pool's share of time outside compute stands for every pool's.
    pass_s = STEP_OVERHEAD * phases_s / slowest.total
    link_s = max(max(link.weights_s, link.pool_gradient_s) for link in awaited)
    timed_peers, min_step_s, pool_s = dict(peers), max(all_reduce_s, link_s), 0.0
    for (name, lab), time in zip(peers.items(), times, strict=True):
        if time:
            end_s = cycle_s = pass_s * time.total
            core_s = shard_forward_s * (time.busy if lab.max_open_steps > 1 else time.total)
            if lab.max_open_steps > 1:
                cycle_s = min(end_s, BUSY_OVERHEAD * core_s)
            throughput = Throughput(end_s - cycle_s, lab.throughput.shards_per_s, end_s)
            timed_peers[name] = lab._replace(throughput=throughput)
            min_step_s, pool_s = max(min_step_s, core_s), max(pool_s, cycle_s)
    step_s = estimate_step_s(timed_peers, workload, division)
    if window > 1:
        serial_s = estimate_step_s(timed_peers, workload._replace(window=1), division)
        update_s = median_low(peer.update_s for peer in peers.values())
        step_s = max(step_s, _estimate_overlapped_s(serial_s, (pool_s, all_reduce_s, update_s)))
    latency_s = forward_phase_s + max(backward_phase_s, early_s + all_reduce_s)
    step_s = max(step_s, min_step_s)
    # Without spares, the only shard of a dead worker waits until the others have finished.
    exposed_count = sum(count for lab, count, _ in labs if count == lab.worker_count)
    shards_per_worker = max(math.ceil(count / lab.worker_count) for lab, count, _ in labs)
    is_serial = any(setup.max_open_steps == 1 for setup in setups)
    retry_probability = (
        is_serial * (shards_per_worker == 1) * (1 - SURVIVAL_PROBABILITY**exposed_count)
    )
    tokens_per_s = run.batch.sequences * run.model.context_length / step_s
    worker_count = sum(lab.worker_count for lab in hardware.labs)
    pool_gigabytes = worker_count * hardware.worker_memory_bytes / 1e9
    core_count = sum(map(hardware.count_held_cores, hardware.labs))
    pass_count = sum(count * (1 + time.backward_ratio) for _, count, time in labs if time)
    busy_s = pass_count * shard_forward_s * min(hardware.worker_cpus, 1) / core_count
    return Prediction(
        shard_counts=shard_counts,
        shards_per_worker=shards_per_worker,
        round_count=slowest.round_count,
        host=setups[shard_counts.index(max(shard_counts))],
        links=[*links, *pool_links],
        gradient_bytes=complete_bytes,
        forward_s=forward_s,
        backward_s=backward_s,
        forward_phase_s=forward_phase_s,
        forward_bottleneck=forward_bottleneck,
        backward_bottleneck=backward_bottleneck,
        all_reduce_s=all_reduce_s,
        all_reduce_bottleneck=f"{slowest_owner} link",
        roofline_s=min(step_s, max(min_step_s, latency_s / window)),
        step_s=step_s,
        faulty_step_s=step_s * FAULT_OVERHEAD + retry_probability * slowest.retry * shard_forward_s,
        tokens_per_s=tokens_per_s,
        worker_gb_s_per_million_tokens=pool_gigabytes / tokens_per_s * 1e6,
        core_count=core_count,
        useful_core_share=busy_s / step_s,
        unused_core_share=max(
            0.0, 1 - busy_s / (compute_s if is_serial else slowest.busy * shard_forward_s)
        ),
        idle_worker_count=worker_count - sum(time.busy_worker_count for time in times if time),
    )


def _estimate_overlapped_s(serial_s: float, busy_times_s: Sequence[float]) -> float:
    """Return the period of two open steps, each of which would take `serial_s` alone.

    By mean value analysis, a step finds the other at each resource in proportion to its busy time,
    and then waits for the rest of that time.
    """
    wait_s = RESIDUAL_SHARE * sum(busy_s**2 for busy_s in busy_times_s) / serial_s
    return (serial_s + min(wait_s, serial_s)) / 2


def _estimate_labs(
    run: RunConfig,
    layout: Layout,
    hardware: Hardware,
    hosts: Sequence[Hosts],
    setups: Sequence[HostSetup],
    shard_s: float,
) -> Labs:
    """Return what the leader would measure."""
    names = [f"peer {index}" for index in range(len(hosts))]
    relays = [name for name, lab in zip(names, hardware.labs, strict=True) if lab.has_address]
    shapes = (matrix.shape for matrix in list_muon_matrices(run, layout))
    muon_flops = sum(count_orthogonalization_flops(shape, run) for shape in shapes)
    update_s = layout.size * UPDATE_S_PER_VALUE + muon_flops / MUON_FLOPS_PER_S
    peers = {}
    for index, (lab, lab_hosts) in enumerate(zip(hardware.labs, hosts, strict=True)):
        thread_count = max(1, round(lab_hosts.count * lab_hosts.parallelism))
        single_s = shard_s / max(1, min(lab_hosts.max_threads, lab_hosts.parallelism))
        peers[names[index]] = LabEstimate(
            thread_count,
            Throughput(single_s / 2, thread_count / shard_s),
            uplink=lab.megabits_per_s * 1e6 / 8,
            downlink=lab.megabits_per_s * 1e6 / 8,
            lan=(lab.lan_megabits_per_s or lab.megabits_per_s) * 1e6 / 8,
            update_s=update_s / lab.peer_speed,
            traffic_s_per_byte=TRAFFIC_S_PER_BYTE / lab.peer_speed,
            round_trip_s=hardware.round_trip_s,
            max_open_steps=setups[index].max_open_steps,
            relay_names={
                name: relays[(index + other_index) % len(relays)]
                for other_index, name in enumerate(names)
                if relays and not (lab.has_address or name in relays or other_index == index)
                if not (lab.can_punch and hardware.labs[other_index].can_punch)
            },
        )
    return peers


def _estimate_seed_bytes(run: RunConfig, layout: Layout, keeps_weights: bool) -> int:
    """Return the size of one copy of a step's weights, as they are sent."""
    weight_bytes = sum(get_weight_bytes(chunk, run.precision) for chunk in layout.chunks)
    return round(weight_bytes * (DELTA_SHARE[run.precision] if keeps_weights else 1))


def _count_groups(
    run: RunConfig, layout: Layout, memory_plan: MemoryPlan, setup: HostSetup, time: ComputeTime
) -> int:
    """Return how many gradients a host sends in a step: one a round, or one a running total."""
    total_rounds = min(time.round_count, MAX_TASKS_PER_CORE)
    total_shards = time.host_shard_count * total_rounds / time.round_count
    convert_plan = plan_reducer if setup.cache_count else MemoryPlan.convert_for_aggregator
    capacity_bytes = convert_plan(memory_plan).add_totals(layout.size).get_total_capacity()
    fits = estimate_sum_bytes(run, layout, total_shards) <= FIRST_SUM_SHARE * capacity_bytes
    worker_plan = setup.adapt_plan(run, layout, memory_plan)
    has_totals = setup.aggregator_count and fits and worker_plan.max_shards_without_recomputation
    return math.ceil(time.round_count / total_rounds) if has_totals else time.round_count


def _get_worker_link(
    run: RunConfig,
    layout: Layout,
    memory_plan: MemoryPlan,
    hardware: Hardware,
    setup: HostSetup,
    time: ComputeTime,
) -> LinkTraffic:
    keeps_weights = memory_plan.keeps_weights or setup.cache_count > 0
    fetch_count = 1 if keeps_weights else 2 * time.round_count
    group_count = _count_groups(run, layout, memory_plan, setup, time)
    group_shards = time.task_shards * time.round_count / group_count
    sum_bytes = group_count * estimate_sum_bytes(run, layout, group_shards)
    return LinkTraffic(
        name="worker",
        megabits_per_s=hardware.worker_megabits_per_s,
        weight_bytes=fetch_count * _estimate_seed_bytes(run, layout, keeps_weights),
        received_gradient_bytes=sum_bytes * hardware.accepts_connections,
        sent_gradient_bytes=sum_bytes,
        pool_gradient_bytes=sum_bytes,
        early_share=1 - 1 / group_count,
    )


def _list_aggregator_links(
    hardware: Hardware, worker_link: LinkTraffic, times: Sequence[ComputeTime | None]
) -> list[LinkTraffic]:
    """Return the link of the busiest aggregator, if the workers' traffic crosses any."""
    if hardware.accepts_connections or not hardware.aggregator_count:
        return []
    busy_count = max(time.busy_worker_count for time in times if time)
    worker_count = math.ceil(busy_count / hardware.aggregator_count)
    link = msgspec.structs.replace(
        worker_link,
        name="aggregator",
        weight_bytes=worker_count * worker_link.weight_bytes,
        received_gradient_bytes=worker_count * worker_link.sent_gradient_bytes,
        pool_gradient_bytes=worker_count * worker_link.sent_gradient_bytes,
    )
    return [link]


def _get_pool_traffic(
    run: RunConfig,
    layout: Layout,
    memory_plan: MemoryPlan,
    hardware: Hardware,
    setup: HostSetup,
    lab: Lab,
    shard_count: int,
    time: ComputeTime | None,
) -> _PoolTraffic:
    if time is None:
        return _PoolTraffic(lab, 0, 0, 0, 0)
    worker_link = _get_worker_link(run, layout, memory_plan, hardware, setup, time)
    group_count = _count_groups(run, layout, memory_plan, setup, time)
    if hardware.accepts_connections or hardware.aggregator_count:
        keeps_weights = memory_plan.keeps_weights or setup.cache_count > 0
        weight_bytes = _estimate_seed_bytes(run, layout, keeps_weights)
        received_bytes = group_count * estimate_sum_bytes(run, layout, shard_count / group_count)
    else:
        weight_bytes = time.busy_worker_count * worker_link.weight_bytes
        received_bytes = time.busy_worker_count * worker_link.sent_gradient_bytes
    early_bytes = round(worker_link.early_share * received_bytes)
    sum_bytes = estimate_sum_bytes(run, layout, shard_count)
    return _PoolTraffic(lab, weight_bytes, received_bytes, early_bytes, sum_bytes)


def _find_bottleneck(times: dict[str, float]) -> tuple[float, str]:
    name = max(times, key=times.__getitem__)
    return times[name], name


def _get_peer_links(
    pools: Sequence[_PoolTraffic], model: StepModel, shares: ChunkShares
) -> list[LinkTraffic]:
    """Return the traffic of each peer's interface: its pool's, and the all-reduce."""
    links, relayed_bytes = [], model.count_relayed_bytes(shares)
    for name, pool in zip(model.labs, pools, strict=True):
        sizes = model.count_bytes(name)
        sent, received = (
            size.evaluate_at(shares.get(name, 0.0), relayed_bytes[name]) for size in sizes
        )
        links.append(
            LinkTraffic(
                name=name,
                megabits_per_s=pool.lab.lan_megabits_per_s or pool.lab.megabits_per_s,
                weight_bytes=pool.weight_bytes,
                received_gradient_bytes=round(pool.received_bytes + received),
                sent_gradient_bytes=round(sent),
                pool_gradient_bytes=pool.received_bytes,
                early_share=pool.early_bytes / max(pool.received_bytes, 1),
            )
        )
    return links
