"""The leader's reaction to heartbeats, in simulated time."""

import msgspec
import pytest

from burstmesh.config.run import BatchConfig
from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import Capacity, Heartbeat, RoundTimes
from burstmesh.mesh.planning.estimate import HALF_LIFE_STEPS, estimate_round_seconds
from burstmesh.mesh.planning.planner import FILLING_S, Planner
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.testbed.simulator.scenario import create_scenario

NAMES = ("a", "b", "c", "d")
BALLOT = Ballot(1, "a")
TIMEOUT_S = 2.0


class Leader:
    def __init__(self, worker_counts):
        self.world, self.plans = World(0), {}
        run = msgspec.structs.replace(
            create_scenario(0).run, batch=BatchConfig(sequences=32), evaluation=None
        )
        layout = build_layout(stage_count=16, is_tied=True)
        self.planner = Planner(Process(self.world, "a"), run, layout, self.plans)
        self.peers = {
            name: Heartbeat(
                sequence=1,
                live_members=tuple(other for other in NAMES if other != name),
                committed_step=0,
                working_step=1,
                last_step=10,
                membership_step=0,
                is_ready=True,
                promised=BALLOT,
                ballot=None,
                has_leader=True,
                capacity=Capacity(worker_count),
                plan_versions={},
                computed=(),
                receipts=(),
                first_gradient_step=1,
                snapshot_steps=(),
            )
            for name, worker_count in zip(NAMES, worker_counts, strict=True)
        }

    def change_heartbeat(self, name, **fields):
        self.peers[name] = msgspec.structs.replace(self.peers[name], **fields)

    def revise_plan(self, delay_s=0.0):
        self.world.run_until(lambda: False, delay_s)
        for plan in self.planner.revise_plans(BALLOT, self.peers, len(NAMES), 0, TIMEOUT_S):
            self.plans[plan.step] = plan
        return self.plans[1]

    def count_shards(self, delay_s=0.0):
        return list(map(self.revise_plan(delay_s).count_shards, NAMES))


def test_peers_that_miss_a_failed_peer_before_the_leader_does_keep_their_chunks():
    leader = Leader([8, 8, 8, 8])
    owners = leader.revise_plan().owners
    leader.change_heartbeat("b", live_members=("a", "c"))
    leader.change_heartbeat("c", live_members=("a", "b"))
    assert leader.revise_plan(1.0).owners == owners
    del leader.peers["d"]
    assert leader.revise_plan(1.0).owners.keys() == {"a", "b", "c"}


def test_the_ends_of_a_cut_link_give_up_their_chunks():
    leader = Leader([8, 8, 8, 8])
    leader.revise_plan()
    leader.change_heartbeat("b", live_members=("a", "c"))
    leader.revise_plan(1.0)
    assert leader.revise_plan(TIMEOUT_S + 0.1).owners.keys() == {"a", "c"}


def test_the_first_step_is_planned_again_once_uneven_pools_have_filled():
    leader = Leader([1, 0, 0, 0])
    assert leader.count_shards() == [8, 8, 8, 8]
    for name, worker_count in zip(NAMES, (24, 4, 4, 0), strict=True):
        leader.change_heartbeat(name, capacity=Capacity(worker_count))
    assert leader.count_shards(1.0) == [8, 8, 8, 8]
    assert leader.count_shards(FILLING_S + 1) == [24, 4, 4, 0]


def test_a_step_in_which_a_shard_is_computed_is_not_planned_again():
    leader = Leader([8, 8, 8, 8])
    leader.revise_plan()
    leader.change_heartbeat("a", capacity=Capacity(100, 10.0))
    leader.revise_plan(1.0)
    assert leader.count_shards(FILLING_S + 1) == [8, 8, 8, 8]


def test_an_unmeasured_link_counts_as_the_median():
    leader = Leader([8, 8, 8, 8])
    for name in "abc":
        leader.change_heartbeat(name, capacity=Capacity(8, 1.0, 50e6))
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
        ((320, 320), HALF_LIFE_STEPS, 80),
        ((320, 320), 4 * HALF_LIFE_STEPS, 20),
    ],
)
def test_the_estimate_ignores_noise_and_decays_toward_the_median(samples_s, age, expected_s):
    estimate_s = estimate_round_seconds(RoundTimes(samples_s, 1), [20.0] * 4, 1 + age, True)
    assert estimate_s == pytest.approx(expected_s)
