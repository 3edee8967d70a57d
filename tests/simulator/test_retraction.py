"""A host is quarantined after its sums have left the pool. The checker sees every term."""

import pytest

from burstmesh.mesh.messages import FinishedChunk, PoolSum
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from burstmesh.training.fixed_point import GradientRangeError
from tests.support.faulty_lab import FaultyLab


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_host_that_fails_on_repeated_shards_loses_the_sums_of_its_first_assignment(is_leader):
    lab = FaultyLab(2, is_leader)
    lab.wait_for_scatter()
    lab.compute.next_error = GradientRangeError(0)
    assert lab.finish_run() == [lab.worker.host.name]
    assert lab.world.counters["range_error"] == 1


@pytest.mark.parametrize("is_excluded", [False, True])
@pytest.mark.parametrize(("member_count", "is_leader"), [(2, True), (3, False), (5, False)])
def test_sums_that_their_owners_hold_are_retracted(member_count, is_leader, is_excluded):
    lab = FaultyLab(member_count, is_leader)
    paused = lab.wait_for_scatter()
    lab.quarantine_host(is_excluded)
    for process in paused:
        process.resume()
    assert lab.finish_run() == [lab.worker.host.name]


@pytest.mark.parametrize("is_excluded", [False, True])
@pytest.mark.parametrize(("member_count", "is_leader"), [(1, True), (3, True), (3, False)])
def test_a_finished_gradient_and_the_early_work_on_it_are_retracted(
    member_count, is_leader, is_excluded
):
    lab = FaultyLab(member_count, is_leader)
    disk = lab.wait_for_early_work()
    lab.quarantine_host(is_excluded)
    lab.world.run_until(lambda: False, 0.1)
    disk.heal()
    assert lab.finish_run() == [lab.worker.host.name]


def test_messages_that_were_sent_before_a_retraction_are_ignored():
    lab, messages = FaultyLab(3, is_leader=False), []
    handle_message = lab.leader.node.handle_message

    def record_message(sender, message, payload):
        if isinstance(message, PoolSum | FinishedChunk):
            messages.append((sender, message, bytes(payload)))
        handle_message(sender, message, payload)

    lab.leader.node.handle_message = record_message
    disk = lab.wait_for_early_work()
    lab.quarantine_host(is_excluded=True)
    lab.wait_until(lambda: lab.leader.node.steps.get_step(lab.step).epoch)
    assert {type(message) for _, message, _ in messages} == {PoolSum, FinishedChunk}
    for arguments in list(messages):
        handle_message(*arguments)
    disk.heal()
    assert lab.finish_run() == [lab.worker.host.name]


def test_a_retraction_reaches_the_leader_through_another_member():
    lab = FaultyLab(3, is_leader=False)
    disk = lab.wait_for_early_work()
    lab.simulation.network.cuts["test"] = {(lab.peer.name, lab.leader.name)}
    lab.quarantine_host(is_excluded=True)
    lab.world.run_until(lambda: False, 0.1)
    disk.heal()
    lab.wait_until(lambda: len(lab.simulation.checker.records) >= lab.step)
    del lab.simulation.network.cuts["test"]
    assert lab.finish_run() == [lab.worker.host.name]


def test_a_proposed_step_commits_and_is_logged(caplog):
    lab = FaultyLab(3, is_leader=True, is_healthy=True)
    disks = [SimulatedSlowDisk(peer.process, 2.0) for peer in lab.others]
    lab.wait_until(lambda: lab.leader.node.consensus.proposal)
    record = lab.leader.node.consensus.proposal.record
    lab.quarantine_host(is_excluded=True)
    for disk in disks:
        disk.heal()
    lab.finish_run()
    assert lab.simulation.checker.records[lab.step - 1] == record
    assert f"step {lab.step}: retracting its sums, since host {lab.worker.host.name}" in caplog.text
