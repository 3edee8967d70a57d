"""A lab streams wrong sums before its pool doubts them, and other labs complete the gradient."""

from dataclasses import replace

import numpy as np
import pytest
from burstmesh.mesh.holds import MAX_HOLD_S
from msgspec import structs

from burstmesh.config.run import Amendment, BatchConfig
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.neighbors import MIN_TIMEOUT_S
from burstmesh.mesh.step_contribution import StepContribution
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.training.codec import pack, summarize_packed
from tests.support.lab_model import CHUNK_SIZE, Lab, ModelMesh

STEP = 3
STREAMED_COUNT = 10
WRONG_SUM = pack(np.full(CHUNK_SIZE, 1 << 30))
ROLES = pytest.mark.parametrize("is_leader", [False, True])


def create_mesh(is_streaming=True):
    return ModelMesh([Lab(is_streaming=is_streaming) for _ in range(3)], 384, noise=0.0)


SUM_COUNT = len(create_mesh().sums)


class StreamingLab:
    """In STEP, the pool of `peer` delivers `sum_count` marked sums, and then no more."""

    def __init__(self, is_leader, sum_count=STREAMED_COUNT):
        self.mesh = mesh = create_mesh()
        mesh.run_steps(STEP - 1)
        self.peer = next(p for p in mesh.peers if p.node.consensus.is_leader == is_leader)
        self.others = [peer for peer in mesh.peers if peer is not self.peer]
        self.is_stopped, marked_sums = True, []

        def deliver_sum(pool_sum):
            if pool_sum.step_id.step == STEP and len(marked_sums) < sum_count:
                if pool_sum.gradient_index != LOSS_INDEX:
                    checksum = summarize_packed(WRONG_SUM, CHUNK_SIZE)[0]
                    pool_sum = replace(pool_sum, packed=WRONG_SUM, checksum=checksum)
                marked_sums.append(pool_sum)
            elif pool_sum.step_id.step == STEP and self.is_stopped:
                return
            self.peer.node.handle_pool_sum(pool_sum)

        self.peer.handle_pool_sum = deliver_sum
        self.wait_until(lambda: len(marked_sums) == sum_count)
        self.last_sum = marked_sums[-1]
        self.wait_until(lambda: all(len(self.get_all_reduce(p).digests) > 2 for p in self.others))

    def wait_until(self, condition):
        assert self.mesh.world.run_until(condition, 300)

    def get_all_reduce(self, peer):
        assert peer.committed_step == STEP - 1
        return peer.node.steps.get_all_reduce(peer.node.replica.next_step_id)

    def wait_for_blocked_gradient(self):
        self.wait_until(lambda: all(self.get_all_reduce(p).is_complete for p in self.mesh.peers))
        assert not self.mesh.world.run_until(lambda: self.mesh.step >= STEP, MAX_HOLD_S / 2)
        assert f"{self.peer.name} to confirm its sums" in self.others[0].describe_state()

    def commits_marked_sums(self):
        self.wait_until(lambda: self.mesh.step >= STEP)
        records = self.mesh.records
        return records[STEP].gradient_norm > 1000 * records[STEP - 1].gradient_norm


def test_streaming_shortens_a_step_and_repeats_none():
    streaming, buffering = create_mesh(), create_mesh(is_streaming=False)
    assert max(streaming.run_steps(5)[2:]) < min(buffering.run_steps(5)[2:])
    assert not streaming.world.counters["retraction"]


@ROLES
@pytest.mark.parametrize("is_confirmed", [False, True])
def test_a_hold_blocks_the_proposal_until_the_pool_decides(is_leader, is_confirmed):
    lab = StreamingLab(is_leader, SUM_COUNT)
    lab.peer.node.doubts.handle_pool_hold(True)
    lab.wait_for_blocked_gradient()
    assert lab.peer.node.contribution.working_step == STEP
    lab.is_stopped = False
    if not is_confirmed:
        lab.peer.node.driver.retract_sums("a", [STEP])
    lab.peer.node.doubts.handle_pool_hold(False)
    assert lab.commits_marked_sums() == is_confirmed
    assert bool(lab.mesh.world.counters["retraction"]) != is_confirmed


@ROLES
@pytest.mark.parametrize("fault", ["kill", "restart", "pause", "partition"])
def test_streamed_sums_do_not_commit_if_no_hold_can_be_announced(is_leader, fault):
    lab = StreamingLab(is_leader)
    if fault == "pause":
        lab.peer.process.pause()
    elif fault == "partition":
        lab.mesh.network.cuts["test"] = {(lab.peer.name, other.name) for other in lab.others}
    else:
        lab.peer.stop()
    if fault == "restart":
        lab.is_stopped = False
        lab.peer.start()
    pool_step_ids = [other.node.contribution.step_id for other in lab.others]
    lab.wait_until(lambda: all(other.node.steps.get_step(STEP).epoch for other in lab.others))
    assert [other.node.contribution.step_id for other in lab.others] == pool_step_ids
    assert not lab.commits_marked_sums()


def test_hold_of_a_killed_lab_expires_before_the_link_timeout():
    lab = StreamingLab(is_leader=False)
    lab.peer.stop()
    step = lab.others[0].node.steps.get_step(STEP)
    assert lab.mesh.world.run_until(lambda: step.epoch > 0, MIN_TIMEOUT_S)
    assert not lab.commits_marked_sums()


def test_hold_that_only_sums_have_announced_expires_before_the_link_timeout():
    mesh = create_mesh()
    mesh.run_steps(STEP - 1)
    leader, peer, _ = sorted(mesh.peers, key=lambda peer: not peer.node.consensus.is_leader)
    send_message = peer.node.neighbors.send

    def omit_own_hold(name, message, payload=b""):
        if isinstance(message, Heartbeat):
            steps = {n: structs.replace(r, own_hold_id=None) for n, r in message.steps.items()}
            message = structs.replace(message, steps=steps)
        send_message(name, message, payload)

    peer.node.neighbors.send = omit_own_hold
    step, own_holds = leader.node.steps.get_step(STEP), peer.node.steps.get_step(STEP).holds
    assert mesh.world.run_until(lambda: own_holds.own_id in step.holds.known.open_ids, 300)
    peer.stop()
    assert mesh.world.run_until(lambda: step.epoch > 0, MIN_TIMEOUT_S / 2)


@pytest.mark.parametrize("sum_count", [STREAMED_COUNT, SUM_COUNT])
def test_a_new_leader_knows_the_hold(sum_count):
    lab = StreamingLab(is_leader=False, sum_count=sum_count)
    lab.peer.node.doubts.handle_pool_hold(True)
    if sum_count == SUM_COUNT:  # No other lab completes an open stream.
        lab.wait_for_blocked_gradient()
    lab.peer.stop()
    leader, successor = sorted(lab.others, key=lambda peer: not peer.node.consensus.is_leader)
    leader.node.leadership.yield_leadership()
    assert not lab.commits_marked_sums()
    assert successor.node.consensus.is_leader


@ROLES
@pytest.mark.parametrize("is_in_doubt", [False, True])
def test_a_late_lab_withdraws_its_first_sums_once_others_repeat_its_shards(is_leader, is_in_doubt):
    lab = StreamingLab(is_leader)
    lab.peer.node.doubts.handle_pool_hold(is_in_doubt)
    pool_step_ids = [peer.node.contribution.step_id for peer in lab.mesh.peers]
    lab.wait_until(lambda: all(peer.node.steps.get_step(STEP).epoch for peer in lab.mesh.peers))
    assert [peer.node.contribution.step_id for peer in lab.mesh.peers] == pool_step_ids
    assert not lab.commits_marked_sums()
    assert lab.mesh.world.counters["retraction"] == len(lab.mesh.peers)


@ROLES
def test_a_late_lab_withdraws_its_first_sums_if_others_complete_the_gradient(
    is_leader, monkeypatch
):
    """The other labs send their repeats, as if they had not heard of the lab's hold yet."""
    monkeypatch.setattr(StepContribution, "_interrupts_stream", lambda *_: False)
    lab = StreamingLab(is_leader)
    steps = [peer.node.steps.get_step(STEP) for peer in lab.mesh.peers]
    contribution, completed_epochs = lab.peer.node.contribution, []
    has_interrupted_stream = contribution.has_interrupted_stream

    def record_completion(step):
        if step.number == STEP and step.is_complete and step.open_stream_count:
            completed_epochs.append(step.epoch)
        return has_interrupted_stream(step)

    contribution.has_interrupted_stream = record_completion
    lab.wait_until(lambda: completed_epochs)
    assert completed_epochs[0] == 0
    assert lab.mesh.world.run_until(lambda: all(step.epoch for step in steps), MAX_HOLD_S / 2)
    assert not lab.commits_marked_sums()


@ROLES
def test_an_amendment_that_closes_a_streaming_step_withdraws_its_first_sums(is_leader):
    """The other labs have not heard of it, and the lab then drops it again."""
    lab = StreamingLab(is_leader)
    node, lab.is_stopped = lab.peer.node, False
    amendment = Amendment(from_step=STEP, batch=BatchConfig(sequences=192))
    node.driver._amendments.select_amendments = lambda *_: (amendment,)
    lab.wait_until(lambda: node.driver.run.amendments)
    del node.driver._amendments.select_amendments
    assert not lab.commits_marked_sums()
    assert not lab.mesh.records[STEP].amendments


@ROLES
def test_an_accusation_drops_the_sums_that_have_not_left_without_a_new_epoch(is_leader):
    mesh = create_mesh()
    mesh.run_steps(STEP - 1)
    peer = next(p for p in mesh.peers if p.node.consensus.is_leader == is_leader)
    node, checksum = peer.node, summarize_packed(WRONG_SUM, CHUNK_SIZE)[0]
    node.doubts.handle_pool_hold(True)
    (work,) = node.contribution.open_steps
    assert mesh.world.run_until(lambda: any(len(s) > 1 for s in work.buffered_sums.values()), 300)
    (sums,) = work.buffered_sums.values()
    sums[1] = replace(sums[1], packed=WRONG_SUM, checksum=checksum)
    assert work.step.number == STEP and not work.step.has_own_sums
    node.driver.retract_sums("a", [STEP])
    node.doubts.handle_pool_hold(False)
    mesh.run_steps(1)
    assert mesh.records[STEP].gradient_norm < 1000 * mesh.records[STEP - 1].gradient_norm
    assert not mesh.world.counters["retraction"]


@ROLES
@pytest.mark.parametrize("sum_count", [STREAMED_COUNT, SUM_COUNT])
def test_a_hold_that_never_ends_delays_only_one_step(sum_count, is_leader):
    """With all sums, no stream is open, so only MAX_HOLD_S ends the hold."""
    lab = StreamingLab(is_leader, sum_count)
    lab.peer.node.doubts.handle_pool_hold(True)
    lab.is_stopped = False
    if sum_count == SUM_COUNT:
        lab.wait_for_blocked_gradient()
        step = lab.others[0].node.steps.get_step(STEP)
        assert lab.mesh.world.run_until(lambda: step.epoch > 0, MAX_HOLD_S / 2 + MIN_TIMEOUT_S)
    assert not lab.commits_marked_sums()
    lab.mesh.run_steps(3)
    assert lab.mesh.world.counters["retraction"] == len(lab.mesh.peers)


@ROLES
@pytest.mark.parametrize("fault", ["failure", "pool_fault", "replica_fault"])
def test_a_fault_after_the_first_sums_retracts_them(is_leader, fault):
    lab = StreamingLab(is_leader)
    node, last_sum = lab.peer.node, lab.last_sum
    if fault == "failure":
        node.driver.handle_pool_failure(last_sum.step_id, last_sum.shards, "not finite")
    elif fault == "pool_fault":
        node.doubts.handle_pool_fault("two canary answers differ")
    else:
        node.replica.report_fault("a chunk has changed")
    assert not lab.commits_marked_sums()
