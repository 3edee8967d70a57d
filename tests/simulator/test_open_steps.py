"""Faults while a gradient delay keeps several steps open. The checker sees every committed term."""

import math

import pytest

from burstmesh.testbed.memory_faults import flip_bit
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from tests.simulator.test_planted_version_bugs import retract_one_step
from tests.support.faulty_lab import FaultyLab


def create_lab(member_count=3, is_leader=False, is_healthy=True):
    return FaultyLab(member_count, is_leader, is_healthy, gradient_delay=1)


def has_computed(peer, number):
    step = peer.node.steps.find_step(number)
    return step and any(results.computed for results in step.own_results.values())


def pause_workers(peer):
    processes = [worker.process for worker in peer.launcher.workers.values()]
    for process in processes:
        process.pause()
    return processes


def record_pool_steps(peer):
    steps = []

    def record_step(name):
        if name == "step_start":
            steps.append(peer.pool.context.step_id.step)

    peer.on_event = record_step
    return steps


def compute_three_steps(lab):
    """Stall the leader's disk until the lab has delivered three uncommitted steps."""
    disk = SimulatedSlowDisk(lab.leader.process, math.inf)
    lab.wait_until(lambda: has_computed(lab.peer, lab.step + 2))
    assert len(lab.simulation.checker.records) == lab.step - 1
    assert not lab.leader.node.consensus.proposal
    return disk


def quarantine_after_three_steps(member_count, is_leader):
    lab = create_lab(member_count, is_leader, is_healthy=False)
    disk = compute_three_steps(lab)
    lab.quarantine_host(is_excluded=True)
    lab.world.run_until(lambda: False, 0.3)
    disk.heal()
    lab.finish_run()


@pytest.mark.parametrize("arguments", [(1, True), (3, True), (3, False)])
def test_a_quarantine_retracts_every_open_step(arguments):
    quarantine_after_three_steps(*arguments)


def test_simulator_finds_a_retraction_of_only_one_step(monkeypatch):
    retract_one_step(monkeypatch)
    with pytest.raises(ViolationError, match="P2"):
        quarantine_after_three_steps(3, is_leader=False)


def test_a_retraction_keeps_the_complete_next_step():
    lab = create_lab()
    disk = compute_three_steps(lab)
    lab.wait_until(lambda: lab.leader.node.steps.get_step(lab.step + 1).is_complete)
    pool_steps = record_pool_steps(lab.peer)
    lab.peer.node.driver.retract_sums([lab.step], "a host is quarantined")
    lab.world.run_until(lambda: False, 0.1)
    disk.heal()
    lab.finish_run()
    assert pool_steps[0] == lab.step
    assert lab.step + 1 not in pool_steps


def test_a_lab_that_has_moved_on_resends_its_sums_after_another_labs_retraction():
    lab = create_lab()
    paused, pool_steps = pause_workers(lab.others[-1]), record_pool_steps(lab.peer)
    lab.wait_until(lambda: pool_steps)
    lab.others[0].node.driver.retract_sums([lab.step], "a host is quarantined")
    lab.wait_until(lambda: lab.peer.node.steps.get_step(lab.step).epoch)
    for process in paused:
        process.resume()
    lab.finish_run()
    assert min(pool_steps) == lab.step + 1


@pytest.mark.parametrize("is_leader", [False, True])
def test_pools_return_to_the_oldest_step_for_the_shards_of_a_dead_lab(is_leader):
    lab = create_lab(is_leader=is_leader)
    pause_workers(lab.peer)
    lab.wait_until(lambda: all(p.node.contribution.working_step > lab.step for p in lab.others))
    pool_steps = [record_pool_steps(peer) for peer in lab.others]
    lab.peer.stop()
    lab.simulation.require_step("without a lab", lab.step + 4, lambda: lab.others)
    assert any(lab.step in steps for steps in pool_steps)


def test_a_pool_that_returns_in_mid_stream_keeps_the_later_steps_first_sums():
    lab = create_lab()
    paused, steps = pause_workers(lab.others[-1]), lab.peer.node.steps
    later_step, contribution = steps.get_step(lab.step + 1), lab.peer.node.contribution
    lab.wait_until(
        lambda: any(w.streamed and w.step is later_step for w in contribution.open_steps)
    )
    paused += pause_workers(lab.peer)
    lab.peer.node.driver.retract_sums([lab.step], "a host is quarantined")
    assert lab.world.run_until(lambda: contribution.working_step == lab.step, 0.1)
    for process in paused:
        process.resume()
    lab.finish_run()
    assert not later_step.epoch


def test_the_next_leader_commits_both_complete_steps_without_computing_them_again():
    lab = create_lab()
    compute_three_steps(lab)
    survivors = [peer for peer in lab.simulation.peers.values() if peer is not lab.leader]
    lab.wait_until(lambda: all(has_computed(peer, lab.step + 2) for peer in survivors))
    pool_steps = [record_pool_steps(peer) for peer in survivors]
    lab.leader.stop()
    lab.simulation.require_step("without the leader", lab.step + 4, lambda: survivors)
    assert min(map(min, pool_steps)) > lab.step + 1


def test_a_minority_commits_no_open_step():
    lab = create_lab(is_leader=True)
    disk, cuts = compute_three_steps(lab), lab.simulation.network.cuts
    links = {(lab.peer.name, other.name) for other in lab.others}
    cuts["test"] = links | {link[::-1] for link in links}
    disk.heal()
    lab.simulation.require_step("in the partition", lab.step + 4, lambda: lab.others)
    assert lab.peer.committed_step == lab.step - 1
    del cuts["test"]
    lab.finish_run()


def test_no_sum_leaves_if_a_version_changes_before_the_pool_has_copied_it(caplog):
    lab = create_lab()
    pool, replica, steps = lab.peer.pool, lab.peer.node.replica, []
    publish_weights = pool.publish_weights

    def flip_and_publish(step_id, chunk_index, buffer):
        buffer[0] ^= 1
        lab.simulation.checker.record_memory_fault(lab.peer)
        steps.append(lab.peer.node.steps.get_step(step_id.step))
        pool.publish_weights = publish_weights
        publish_weights(step_id, chunk_index, buffer)

    pool.publish_weights = flip_and_publish
    paused = pause_workers(lab.others[-1])  # No evaluation finds the bit first.
    lab.wait_until(lambda: replica.fault_count)
    assert lab.peer.committed_step == lab.step - 1
    assert f"the weights of step {steps[0].number} have changed in memory" in caplog.text
    assert not (steps[0].has_own_sums or steps[0].epoch)
    for process in paused:
        process.resume()
    lab.finish_run()


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("fault", [None, "retraction", "bit_flip"])
def test_the_pool_gets_a_version_during_its_evaluation(is_leader, fault, monkeypatch):
    """The fault precedes the verification of the evaluation's inputs."""
    lab = create_lab(is_leader=is_leader)
    node, paused = lab.peer.node, pause_workers(lab.others[-1])
    lab.wait_until(lambda: has_computed(lab.peer, lab.step + 1))
    for process in paused:
        process.resume()
    verified, delayed_passes = node.replica._verified, []
    run_pass = verified._run_pass

    def delay_verification(function, on_result):
        if function.__name__ == "verify_inputs":
            delayed_passes.append((function, on_result))
        else:
            run_pass(function, on_result)

    with monkeypatch.context() as patch:
        patch.setattr(verified, "_run_pass", delay_verification)
        lab.wait_until(lambda: node.contribution.working_step == lab.step + 2)
    work = node.contribution.open_steps[-1]
    assert node.replica.is_evaluating and work.step_id is None
    if fault == "retraction":
        node.driver.retract_sums([lab.step], "a host is quarantined")
    elif fault == "bit_flip":
        node.replica.state.get_arrays(node.replica.state.layout.chunks[0])[1].view("u1")[3] ^= 1
        lab.simulation.checker.record_memory_fault(lab.peer)
    run_pass(*delayed_passes.pop())
    lab.finish_run()
    assert node.replica.fault_count == (fault == "bit_flip")
    assert bool(work.results.computed) == (work.step_id is not None) == (fault is None)


@pytest.mark.parametrize("member_count", [1, 3])
@pytest.mark.parametrize("version_index", [0, 1])
def test_a_flipped_bit_in_either_version_is_a_fault(member_count, version_index):
    lab = create_lab(member_count, is_leader=True)
    replica, versions = lab.peer.node.replica, lab.peer.node.replica.state.versions
    replica.state.versions = (versions[version_index],)
    assert flip_bit(lab.peer.node, "versions", lab.world.random)
    replica.state.versions = versions
    lab.simulation.checker.record_memory_fault(lab.peer)
    lab.finish_run()
    assert replica.fault_count == 1
