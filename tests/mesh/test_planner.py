"""The leader's reaction to heartbeats, in simulated time."""

import random

import msgspec
import pytest

from burstmesh.config.run import BatchConfig
from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import (
    Capacity,
    Failure,
    FaultReport,
    Heartbeat,
    LinkReport,
    Overruns,
    Plan,
    PoolReport,
    RateReport,
    Receipt,
    SpeedReport,
    StepReport,
)
from burstmesh.mesh.planning.estimate import (
    HALF_LIFE_STEPS,
    AssignmentTimer,
    estimate_overrun_ratio,
)
from burstmesh.mesh.planning.planner import ABSENT_SETTLING_S, MAX_SETTLING_S, SETTLING_S, Planner
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.status import PoolCapacity
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet

BALLOT = Ballot(1, "a")
TIMEOUT_S = 2.0


def create_capacity(core_count, shard_s=None):
    throughput = shard_s and Throughput(shard_s / 4, core_count / shard_s)
    overruns = Overruns(samples=((0, 1.0),) * 2 if shard_s else ())
    return Capacity(core_count, core_count, throughput, overruns)


def create_speed(bytes_per_s, is_measured=True):
    rate = RateReport(bytes_per_s if is_measured else None, bytes_per_s)
    return SpeedReport(rate, rate, is_probed=True)


class Leader:
    def __init__(self, core_counts, shard_s=10.0, shard_count=32, gradient_bytes=0):
        self.world, self.plans, self.gradient_bytes = World(0), {}, gradient_bytes
        self.names = [chr(ord("a") + index) for index in range(len(core_counts))]
        run = msgspec.structs.replace(
            create_scenario(0).run,
            steps=1000,
            batch=BatchConfig(sequences=shard_count),
            evaluation=None,
        )
        layout = build_layout(stage_count=16, is_tied=True)
        self.planner = Planner(Process(self.world, "a"), run, layout, lambda: self.plans)
        self.peers = {
            name: Heartbeat(
                last_step=1000,
                is_ready=True,
                links=LinkReport(live_members=tuple(n for n in self.names if n != name)),
                pool=PoolReport(working_step=1, capacity=create_capacity(core_count, shard_s)),
            )
            for name, core_count in zip(self.names, core_counts, strict=True)
        }

    def change_heartbeat(self, name, **fields):
        """Each of `fields` belongs to the heartbeat, or to its link or pool report."""
        for key in ("links", "pool"):
            report = getattr(self.peers[name], key)
            changes = {f: fields.pop(f) for f in report.__struct_fields__ if f in fields}
            fields[key] = msgspec.structs.replace(report, **changes)
        self.peers[name] = msgspec.structs.replace(self.peers[name], **fields)

    def revise_plan(self, delay_s=0.0):
        self.world.run_until(lambda: False, delay_s)
        self.planner.remember_labs(self.peers)
        for plan in self.planner.revise_plans(
            BALLOT, self.peers, len(self.names), self.gradient_bytes, TIMEOUT_S
        ):
            self.plans[plan.step] = plan
        return self.plans.get(1, Plan(1, (BALLOT, 0), (), {}))

    def count_shards(self, delay_s=0.0):
        return list(map(self.revise_plan(delay_s).count_shards, self.names))


def test_peers_that_miss_a_failed_peer_before_the_leader_does_keep_their_chunks():
    leader = Leader([8, 8, 8, 8])
    owners = leader.revise_plan().owners
    leader.change_heartbeat("b", live_members=("a", "c"))
    leader.change_heartbeat("c", live_members=("a", "b"))
    assert leader.revise_plan(1.0).owners == owners
    del leader.peers["d"]
    assert leader.revise_plan(1.0).owners.keys() == {"a", "b", "c"}


@pytest.mark.parametrize("has_other_settings", [False, True])
def test_a_failure_counts_only_for_the_settings_of_its_step(has_other_settings):
    leader = Leader([8, 8, 8, 8])
    plan = leader.revise_plan()
    step_id = StepId(1, b"", b"before an amendment" if has_other_settings else plan.settings_id)
    failure = Failure("b", step_id, plan.list_shard_ranges("b")[0], "not finite")
    leader.change_heartbeat("b", faults=FaultReport(failures=(failure,)))
    assert (leader.revise_plan(0.1).assignments == plan.assignments) == has_other_settings


def test_the_ends_of_a_cut_link_give_up_their_chunks():
    leader = Leader([8, 8, 8, 8])
    leader.revise_plan()
    leader.change_heartbeat("b", live_members=("a", "c"))
    leader.revise_plan(1.0)
    assert leader.revise_plan(TIMEOUT_S + 0.1).owners.keys() == {"a", "c"}


def test_the_first_step_waits_until_the_pools_stop_growing():
    leader = Leader([0, 0, 0, 0], shard_s=None)
    assert leader.count_shards() == [8, 8, 8, 8]
    for core_counts, count in [((4, 0, 0, 0), 8), ((20, 8, 8, 0), 0), ((48, 8, 8, 0), 0)]:
        for name, core_count in zip(leader.names, core_counts, strict=True):
            leader.change_heartbeat(name, capacity=create_capacity(core_count))
        assert leader.count_shards(SETTLING_S / 2) == [count] * 4
    assert leader.count_shards(ABSENT_SETTLING_S + 0.1) == [24, 4, 4, 0]
    leader.change_heartbeat("b", capacity=create_capacity(100))
    assert leader.count_shards(0.1)[:3] == leader.count_shards(SETTLING_S)[:3] == [24, 4, 4]


def test_a_pool_that_keeps_growing_delays_the_first_step_for_a_bounded_time():
    leader = Leader([8, 80, 80, 80], shard_s=None)
    while not sum(leader.count_shards(1.0)):
        leader.change_heartbeat("a", capacity=create_capacity(8 + int(leader.world.time)))
    assert leader.world.time == pytest.approx(MAX_SETTLING_S, abs=2.5)


def test_the_first_step_waits_longer_for_an_absent_member():
    leader = Leader([40, 40, 40, 40], shard_s=None)
    del leader.peers["d"]
    assert leader.count_shards() == leader.count_shards(ABSENT_SETTLING_S - 1) == [0] * 4
    assert leader.count_shards(1.1) == [11, 11, 10, 0]


def test_the_first_step_waits_longer_only_while_a_member_has_no_cores():
    leader = Leader([40, 0, 0, 0], shard_s=None)
    assert leader.count_shards() == leader.count_shards(SETTLING_S + 1) == [0] * 4
    for name in "bcd":
        leader.change_heartbeat(name, capacity=create_capacity(40))
    assert leader.count_shards() == [0] * 4
    assert leader.count_shards(SETTLING_S + 0.1) == [8] * 4


def test_the_first_pool_to_time_a_stage_does_not_get_the_whole_first_step():
    leader = Leader([0, 0, 0, 0], shard_s=None)
    leader.revise_plan()
    leader.change_heartbeat("a", capacity=Capacity(2, 2, Throughput(2.5, 0.2)))
    assert leader.count_shards(0.5) == [8] * 4


def test_a_step_in_which_a_shard_is_computed_is_not_planned_again():
    leader = Leader([8, 8, 8, 8])
    leader.revise_plan()
    leader.change_heartbeat("a", capacity=create_capacity(100, 10.0))
    leader.revise_plan(1.0)
    assert leader.count_shards(SETTLING_S + 1) == [8, 8, 8, 8]
    assert leader.plans[2].count_shards("a") > 24


def test_a_peer_that_is_catching_up_gets_no_part_of_a_lost_peers_work():
    leader = Leader([8, 8, 8, 800])
    leader.change_heartbeat("d", is_ready=False)
    leader.revise_plan()
    leader.change_heartbeat("d", is_ready=True, working_step=0)
    del leader.peers["c"]
    plan = leader.revise_plan(1.0)
    assert set(plan.list_contributors()) == plan.owners.keys() == {"a", "b"}


def test_an_unmeasured_pool_gets_a_probe_and_then_its_share_although_that_gains_little():
    leader = Leader([120] * 16, shard_count=2048)
    leader.change_heartbeat("p", capacity=create_capacity(120))
    leader.revise_plan()
    assert leader.plans[2].count_shards("p") == 0
    assert leader.plans[2].list_shard_ranges("p") == [(0, 128)]
    leader.change_heartbeat("p", capacity=create_capacity(120, 10.0))
    leader.revise_plan()
    assert leader.plans[2].count_shards("p") == 128


@pytest.mark.parametrize(
    ("core_count", "rate", "expected_rate"), [(120, 12, 10), (60, 6, 5), (120, 1, 1), (120, 30, 30)]
)
def test_a_lab_reports_the_previous_steps_throughput_unless_its_pool_has_changed(
    core_count, rate, expected_rate
):
    timer = AssignmentTimer()
    timer.end_step(PoolCapacity(200, core_count=120, throughput=Throughput(2, 10)), 0.0)
    pool = PoolCapacity(200, core_count=core_count, throughput=Throughput(2, rate))
    assert timer.get_throughput(pool) == Throughput(2, expected_rate)


def test_equal_labs_with_noisy_estimates_keep_their_shares_and_get_one_plan_a_step():
    leader = Leader([120] * 16, shard_count=2048, gradient_bytes=400_000_000)
    generator, plan_counts = random.Random(0), []
    for step in range(2, 202):
        for _ in range(8):
            for name in leader.names:
                shard_s = 11.7 * generator.lognormvariate(0, 0.02)
                speed = create_speed(generator.uniform(146e6, 502e6) / 8, is_measured=False)
                capacity = create_capacity(120, shard_s)
                leader.change_heartbeat(
                    name,
                    committed_step=step - 2,
                    working_step=step - 1,
                    capacity=capacity,
                    speed=speed,
                )
            leader.revise_plan()
        plan = leader.plans[step]
        plan_counts.append(plan.version[1])
        assert all(115 < plan.count_shards(name) < 141 for name in leader.names)
    assert set(plan_counts) == {1}


@pytest.mark.parametrize("is_left_out", [False, True])
def test_a_slow_link_counts_only_if_data_has_waited_for_it(is_left_out):
    leader = Leader([120] * 4, shard_count=512, gradient_bytes=400_000_000)
    leader.change_heartbeat("d", speed=create_speed(146e6 / 8, is_measured=is_left_out))
    for name in "abc":
        leader.change_heartbeat(name, speed=create_speed(1e9 / 8, is_measured=False))
    assert leader.count_shards()[-1] == (0 if is_left_out else 128)


def test_an_unmeasured_link_counts_as_the_median():
    leader = Leader([8, 8, 8, 8])
    for name in "abc":
        leader.change_heartbeat(name, speed=create_speed(50e6))
    chunk_counts = [len(chunks) for chunks in leader.revise_plan().owners.values()]
    assert len(chunk_counts) == 4 and max(chunk_counts) - min(chunk_counts) <= 1


@pytest.mark.parametrize(
    ("samples_s", "age", "expected_s"),
    [
        ((), 0, 20),
        ((20, 20, 20, 50), 0, 20),
        ((20, 20, 20, 800), 0, 800),
        ((20, 20, 36, 40), 0, 36),
        ((24, 24, 24, 24), 0, 24),
        ((10, 10), 0, 10),
        ((90, 90, 90, 24), 0, 20),
        ((320, 320), HALF_LIFE_STEPS, 80),
        ((320, 320), 4 * HALF_LIFE_STEPS, 20),
    ],
)
def test_the_estimate_ignores_noise_and_decays_toward_the_median(samples_s, age, expected_s):
    overruns = Overruns(tuple((1, sample_s / 20) for sample_s in samples_s))
    estimate_s = 20 * estimate_overrun_ratio(overruns, {1: 1.0}, 1 + age, True)
    assert estimate_s == pytest.approx(expected_s)


@pytest.mark.parametrize("has_sums", [False, True])
def test_chunks_are_divided_again_if_pairs_become_direct_before_any_sum_arrives(has_sums):
    leader = Leader([120] * 6, shard_count=768, gradient_bytes=400_000_000)
    for name in leader.names:
        relay_names = {other: "a" for other in "bcdef" if name not in ("a", other)}
        leader.change_heartbeat(name, speed=create_speed(25e6), relay_names=relay_names)
    plan = leader.revise_plan()
    assert plan.owners.keys() == {"a"}
    receipt = Receipt(StepId(1, b""), ChunkSet(), (((0, 128), ChunkSet(int(has_sums))),))
    for name in leader.names:
        leader.change_heartbeat(name, relay_names={}, steps={1: StepReport(receipts=(receipt,))})
    revised = leader.revise_plan(0.1)
    assert revised.assignments == plan.assignments
    assert len(revised.owners) == (1 if has_sums else 6) and len(leader.plans[2].owners) == 6


def test_an_inherited_plan_may_name_an_owner_without_chunks():
    leader = Leader([8, 8, 8])
    plan = leader.revise_plan()
    owners = {"a": plan.owners["a"] | plan.owners["c"], "b": plan.owners["b"], "c": ChunkSet()}
    leader.plans[1] = msgspec.structs.replace(plan, owners=owners)
    assert leader.revise_plan(0.1).owners == owners
