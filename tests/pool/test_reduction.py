"""Reduction groups under faults and tight memory, in simulated time."""

import pytest

from burstmesh.testbed.simulator.network import Disorder
from burstmesh.testbed.simulator.pool_scenario import create_target_run, get_target_engine
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.testbed.simulator.scaled_model import MAX_SHARD_BITS
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.budget import Priority, SumBudget
from burstmesh.transfer.messages import Sum
from burstmesh.worker.planner import get_smallest_cap
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

TIGHT_PLAN = {"sum_bytes": 1, "arena_bytes": 200 << 20, "max_shards": 1}
"""No activations are kept, so an attempt has room for one sum."""


@pytest.mark.parametrize("first_seed", range(0, 32, 4))
def test_the_peer_keeps_acknowledging_bytes_at_real_ratios(first_seed):
    for seed in range(first_seed, first_seed + 4):
        outcome = run_pool_seed(seed)
        assert outcome.failure is None
        assert outcome.counters["pool_done"] == 3


def test_the_liveness_checker_finds_a_missing_reserve(monkeypatch):
    def try_acquire(budget, byte_count, priority):
        return original(budget, byte_count, min(priority, Priority.URGENT, key=lambda p: p.value))

    original = SumBudget.try_acquire
    monkeypatch.setattr(SumBudget, "try_acquire", try_acquire)
    monkeypatch.setattr("burstmesh.pool.reduction.groups._MAX_WAIT", 1e9)
    simulated = SimulatedPool(8, workers=8, plan=TIGHT_PLAN | {"sum_bytes": 40 << 20})
    simulated.start_step()
    with pytest.raises(Exception, match="no acknowledged byte"):
        simulated.finish_step(max_stall_s=SHARD_S)


@pytest.mark.parametrize("fan_in", [2, 16])
def test_the_widest_sums_flow_through_the_smallest_cap_without_any_fallback(fan_in):
    cap_bytes = get_smallest_cap(create_target_run(12), get_target_engine("mixed"))
    simulated = SimulatedPool(
        12,
        workers=24,
        cap_bytes=cap_bytes,
        get_bits=lambda _: MAX_SHARD_BITS,
        fan_in=fan_in,
    )
    assert simulated.run_step() < 2 * SHARD_S
    assert simulated.counters["group"] == 1
    assert not simulated.counters["group_dissolved"] + simulated.counters["retry"]


def test_at_2_gb_the_sums_of_a_whole_attempt_fit_in_its_freed_activations():
    simulated = create_warm_pool(1, 3, workers=1, cap_bytes=2 * 10**9)
    (worker,) = simulated.launcher.workers.values()
    simulated.start_step()
    simulated.advance_time(0.2 * SHARD_S)
    simulated.process.pause()
    simulated.advance_time(SHARD_S)
    (source,) = worker.session.worker.outbox.sources.values()
    assert len(source.sums) == len(simulated.scaled_model.layout.gradient_chunks)
    assert sum(len(s.packed) for s in source.sums.values()) > simulated.scaled_model.plan.sum_bytes
    simulated.process.resume()
    simulated.finish_step()
    assert not simulated.counters["retry"]


@pytest.mark.parametrize("fault", ["killed", "paused", "cut"])
@pytest.mark.parametrize("is_root", [False, True])
def test_a_failed_reducer_is_replaced_without_recomputation(fault, is_root):
    simulated = create_warm_pool(16, workers=40, fan_in=4)
    simulated.start_step()
    simulated.advance_time(0.6 * SHARD_S)
    node = next(
        node for node in simulated.pool.step.groups.list_nodes() if node.is_direct == is_root
    )
    simulated.apply_fault(simulated.get_worker(node.role.worker), fault, is_inbound=True)
    assert simulated.finish_step() < 1.2 * SHARD_S
    assert simulated.counters["reducer_replaced"]
    assert not simulated.counters["retry"]


def test_totals_that_a_node_has_released_are_added_again_when_its_parent_dies():
    simulated = create_warm_pool(
        8,
        workers=20,
        fan_in=4,
        stripes=1,
        plan={"sum_bytes": 80 << 20},
        cap_bytes=2 * 10**9,
    )
    simulated.start_step()
    simulated.advance_time(0.3 * SHARD_S)
    late = simulated.tasks[0]
    (root,) = late.parents[0].parents
    (node,) = (child for child in root.children if late not in child.children)
    simulated.get_worker(late.role.worker).stop("killed")
    simulated.wait_until(lambda: node.missing & node.role.chunks & ~node.role.coverage, SHARD_S)
    role = node.role
    simulated.get_worker(root.role.worker).stop("killed")
    simulated.wait_until(lambda: node.role is not role, 1.0)
    simulated.finish_step(max_stall_s=SHARD_S)
    assert simulated.counters["retry"] == 1
    assert not simulated.counters["group_dissolved"]


@pytest.mark.parametrize("seed", range(3))
def test_an_attempt_behind_a_slow_link_moves(seed):
    simulated = create_warm_pool(12, 3, workers=24, megabits_per_s=2000, seed=seed)
    fault_free_s = simulated.run_step()
    simulated.start_step()
    simulated.advance_time(0.3 * SHARD_S)
    simulated.get_computing_workers()[0].host.bytes_per_s /= 100
    simulated.counters.subtract(
        slow_link=simulated.counters["slow_link"], move=simulated.counters["move"]
    )
    assert simulated.finish_step() < 2 * fault_free_s
    assert simulated.counters["slow_link"] == simulated.counters["move"] == 1


@pytest.mark.parametrize(("worker_count", "is_shared"), [(29, True), (40, False)])
def test_computing_workers_reduce_too_when_few_are_idle(worker_count, is_shared):
    simulated = SimulatedPool(24, workers=worker_count)
    simulated.start_step()
    simulated.wait_until(simulated.pool.step.groups.list_nodes)
    holders = {node.role.worker for node in simulated.pool.step.groups.list_nodes()}
    assert bool(holders & simulated.pool.step.scheduler.running.keys()) == is_shared
    simulated.finish_step()


@pytest.mark.parametrize("first_kill_s", [0.3 * SHARD_S, 0.4 * SHARD_S])
def test_sums_that_died_with_a_task_and_its_parent_are_recomputed(first_kill_s):
    simulated = create_warm_pool(8, workers=20, fan_in=4, stripes=1)
    simulated.start_step()
    simulated.advance_time(first_kill_s)
    _, delayed, task, *_ = simulated.tasks
    simulated.get_worker(delayed.role.worker).stop("killed")
    simulated.advance_time(0.3 * SHARD_S)
    simulated.get_worker(task.role.worker).stop("killed")
    simulated.advance_time(0.1)
    assert task.role.chunks.bit_count() < task.missing.bit_count()
    simulated.get_worker(task.parents[0].role.worker).stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry"] == 3


def test_finished_work_outlives_its_worker_while_a_shard_is_late():
    simulated = create_warm_pool(8, workers=16, checkpoint_interval_s=float("inf"))
    simulated.start_step()
    simulated.advance_time(0.8 * SHARD_S)
    first, second, *_ = simulated.get_computing_workers()
    first.stop("killed")
    simulated.advance_time(0.35 * SHARD_S)
    second.stop("killed")
    simulated.finish_step()
    assert (simulated.counters["death"], simulated.counters["retry"]) == (2, 1)


@pytest.mark.parametrize("kill_s", [0.4 * SHARD_S, 0.8 * SHARD_S])
def test_a_group_is_divided_when_full_workers_wait_for_a_task_that_has_no_worker(kill_s):
    simulated = create_warm_pool(8, workers=8, plan=TIGHT_PLAN)
    simulated.start_step()
    simulated.advance_time(kill_s)
    simulated.launcher.refuses_launches = True
    simulated.get_computing_workers()[0].stop("killed")
    simulated.finish_step(max_stall_s=SHARD_S)
    assert simulated.counters["group_divided"] == 1


def test_workers_that_cannot_reach_each_other_fall_back_to_the_peer():
    simulated = SimulatedPool(6, workers=8)
    for worker in simulated.launcher.workers.values():
        simulated.cut_links(worker)
    durations = [simulated.run_step() for _ in range(12)]
    assert durations[-1] < 1.1 * SHARD_S
    assert simulated.pool.get_status().topology == "direct"


@pytest.mark.parametrize("seed", range(6))
def test_reordered_and_repeated_messages_with_kills(seed):
    plan = {"sum_bytes": 200 << 20, "max_shards": 1 + seed % 3}
    simulated = SimulatedPool(23, seed=seed, workers=12, fan_in=3, plan=plan)
    simulated.network.disorder["pool"] = Disorder(duplication=0.1, reordering=0.2)

    def kill_worker():
        simulated.world.random.choice(list(simulated.launcher.workers.values())).stop("killed")
        simulated.world.call_later(SHARD_S / 2, kill_worker)

    kill_worker()
    for _ in range(2):
        simulated.run_step()
    assert simulated.counters["fault:message_reordering"] and simulated.counters["retry"]


@pytest.mark.parametrize(
    ("shard", "packed", "terms"), [(99, b"", b""), (0, b"\x07", b""), (0, b"", b"x")]
)
def test_an_invalid_sum_closes_only_its_own_link(shard, packed, terms):
    simulated = SimulatedPool(3, workers=3, topology="direct")
    simulated.start_step()
    simulated.advance_time(0.1)
    task = next(task for task in simulated.tasks if task.indices.start == 0)
    link = simulated.get_worker(task.role.worker).session.peer_link
    shards = ShardSet.from_indices([shard])
    link.send(Sum(task.assignment.node_id, task.input_id, 1, shards, terms), packed)
    simulated.finish_step()
    assert simulated.counters["protocol_error"] == simulated.counters["death"] == 1


def test_a_sum_of_an_unknown_chunk_is_ignored():
    simulated = SimulatedPool(3, workers=3, topology="direct")
    simulated.start_step()
    simulated.advance_time(0.1)
    task = simulated.tasks[0]
    link = simulated.get_worker(task.role.worker).session.peer_link
    link.send(Sum(task.assignment.node_id, task.input_id, 10**6, task.shards, b""), b"")
    simulated.finish_step()
    assert simulated.pool.get_status().counters["duplicate_sum"] == 1


def test_the_status_names_the_earliest_missing_chunk_and_who_holds_it_up():
    simulated = create_warm_pool(8, workers=8, profile={"launch_s": 100.0})
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    task = simulated.tasks[3]
    simulated.get_worker(task.role.worker).process.slowdown = 3.0
    simulated.advance_time(0.3 * SHARD_S)
    description = simulated.pool.get_status().waiting_for
    assert description.startswith(f"gradient chunk {len(simulated.totals) + 1} of ")
    assert f"shard {task.indices.start} is at" in description
    assert f"on {task.role.worker.name} (host {task.role.worker.host.name})" in description


def test_an_audit_ends_although_the_only_other_worker_is_throttled():
    assert run_pool_seed(8238).failure is None
    simulated = SimulatedPool(1, workers=2, profile={"workers_per_machine": 2}, audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    spare = simulated.get_worker(simulated.pool.step.scheduler.audit_tasks[0].role.worker)
    simulated.apply_fault(spare, "slowed")
    simulated.finish_step(max_stall_s=12 * SHARD_S)
    assert simulated.counters["audit_match"]


def test_an_aggregator_with_a_small_cap_keeps_to_the_fan_in():
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(6, workers=6, fan_in=2, profile=profile, plan={"max_nodes": 1})
    simulated.start_step()
    simulated.wait_until(simulated.pool.step.groups.list_nodes)
    assert max(len(node.children) for node in simulated.pool.step.groups.list_nodes()) <= 2
    simulated.finish_step()


def test_a_single_aggregator_keeps_to_the_fan_in():
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(6, workers=6, fan_in=2, profile=profile)
    simulated.start_step()
    simulated.wait_until(simulated.pool.step.groups.list_nodes)
    assert [len(node.children) for node in simulated.pool.step.groups.list_nodes()] == [2] * 5
    simulated.finish_step()
    assert not simulated.counters["group_dissolved"]
