"""A host is accused after its sums have left the pool. The checker sees every committed term."""

import dataclasses

import pytest
from burstmesh.mesh.holds import UNKNOWN_CONTRIBUTOR
from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import Amendment, BatchConfig, OptimizerChange
from burstmesh.mesh.messages import FinishedChunk, Heartbeat, PoolSum
from burstmesh.mesh.step import STREAMING_EPOCH_COUNT
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.training.fixed_point import GradientRangeError

HOST_COUNT = 3
TIMEOUT_S = 60.0
DELAY_AMENDMENT = Amendment(from_step=3, optimizer=OptimizerChange(gradient_delay=1))
"""All pools then begin step 4 together, and have the weights of step 5."""


class FaultyLab:
    """A mesh in which one host of `peer` miscomputes from `step` on, unless `is_healthy`."""

    def __init__(self, member_count, is_leader, is_healthy=False, gradient_delay=0):
        scenario = create_scenario(0, member_count)
        run = replace(
            scenario.run,
            steps=8,
            model=replace(scenario.run.model, engine="native"),
            batch=BatchConfig(sequences=HOST_COUNT * member_count),
            evaluation=None,
        )
        self.simulation = simulation = Simulation(
            dataclasses.replace(
                scenario,
                run=run,
                pool_configs=(PoolConfig(workers=HOST_COUNT, audit_fraction=0),) * member_count,
                worker_profile=WorkerProfile(model=FakeModel(0.3), launch_s=0.05, bytes_per_s=1e6),
                latency_s=0.002,
                bytes_per_s=1e6,
                job_duration_s=0.0003,
            )
        )
        self.world, peers = simulation.world, list(simulation.peers.values())
        if gradient_delay:
            simulation.operators.approve_list(peers, (DELAY_AMENDMENT,))
        simulation.require_step("at the start", 3, lambda: peers)
        self.leader = next(peer for peer in peers if peer.node.consensus.is_leader)
        self.peer = next(peer for peer in peers if (peer is self.leader) == is_leader)
        self.others = [peer for peer in peers if peer is not self.peer]
        self.step = self.peer.node.contribution.working_step
        self.worker = next(iter(self.peer.pool.step.scheduler.running))
        self.compute = self.peer.launcher.workers[self.worker.name].compute
        self.compute.wrong_stage_index = None if is_healthy else 0

    def wait_until(self, condition):
        assert self.world.run_until(condition, TIMEOUT_S)

    def wait_for_scatter(self):
        """Pause another lab's workers, and wait until the owners hold this lab's sums."""
        paused = [worker.process for worker in self.others[-1].launcher.workers.values()]
        for process in paused:
            process.pause()
        self.wait_until(lambda: self.peer.node.contribution.computed)
        self.world.run_until(lambda: False, 0.1)
        assert len(self.simulation.checker.records) == self.step - 1
        return paused

    def wait_for_early_work(self):
        """Stall the leader's disk, and wait until the pool has delivered the next step too."""
        disk = SimulatedSlowDisk(self.leader.process, 2.0)
        contribution = self.peer.node.contribution
        self.wait_until(lambda: contribution.working_step > self.step and contribution.computed)
        assert not self.leader.node.consensus.proposal
        assert len(self.simulation.checker.records) == self.step - 1
        return disk

    def accuse_host(self, is_verdict):
        manager = self.peer.pool.manager
        if is_verdict:
            manager.exclude_host(self.worker, "is faulty")
        else:
            manager.add_suspects([self.worker], "is suspect")

    def finish_run(self):
        self.simulation.finish_run()
        return list(self.peer.pool.get_status().excluded_hosts)


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_host_that_fails_on_repeated_shards_loses_the_sums_of_its_first_assignment(is_leader):
    lab = FaultyLab(2, is_leader)
    lab.wait_for_scatter()
    lab.compute.next_error = GradientRangeError(0)
    assert lab.finish_run() == [lab.worker.host.name]
    assert lab.world.counters["range_error"] == 1


@pytest.mark.parametrize("is_verdict", [False, True])
@pytest.mark.parametrize(("member_count", "is_leader"), [(2, True), (3, False), (5, False)])
def test_sums_that_their_owners_hold_are_retracted(member_count, is_leader, is_verdict):
    lab = FaultyLab(member_count, is_leader)
    paused = lab.wait_for_scatter()
    lab.accuse_host(is_verdict)
    for process in paused:
        process.resume()
    assert lab.finish_run() == [lab.worker.host.name]


@pytest.mark.parametrize("is_verdict", [False, True])
@pytest.mark.parametrize(("member_count", "is_leader"), [(1, True), (3, True), (3, False)])
def test_a_finished_gradient_and_the_early_work_on_it_are_retracted(
    member_count, is_leader, is_verdict
):
    lab = FaultyLab(member_count, is_leader)
    disk = lab.wait_for_early_work()
    lab.accuse_host(is_verdict)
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
    lab.accuse_host(is_verdict=True)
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
    lab.accuse_host(is_verdict=True)
    lab.world.run_until(lambda: False, 0.1)
    disk.heal()
    lab.wait_until(lambda: len(lab.simulation.checker.records) >= lab.step)
    del lab.simulation.network.cuts["test"]
    assert lab.finish_run() == [lab.worker.host.name]


def test_the_first_accusation_after_a_restart_retracts_the_sums_of_the_previous_process():
    lab = FaultyLab(3, is_leader=False)
    disk = lab.wait_for_early_work()
    lab.peer.stop()
    lab.peer.start()
    lab.wait_until(lambda: lab.peer.node and lab.peer.pool.manager.ready)
    lab.worker = next(iter(lab.peer.pool.manager.ready))
    lab.accuse_host(is_verdict=True)
    lab.world.run_until(lambda: False, 0.3)
    disk.heal()
    lab.finish_run()


@pytest.mark.parametrize("loses_data", [False, True])
@pytest.mark.parametrize(
    ("earlier_epoch", "is_readmitted"), [(0, False), (1, False), (1 << 50, False), (0, True)]
)
def test_a_retraction_that_no_member_has_heard_outlasts_a_restart(
    earlier_epoch, is_readmitted, loses_data
):
    lab = FaultyLab(2, is_leader=False)
    step = lab.leader.node.steps.get_step(lab.step)
    step.request_epoch(earlier_epoch)
    disk = lab.wait_for_early_work()
    names = (lab.peer.name, lab.leader.name)
    lab.simulation.network.cuts["test"] = {names, names[::-1]}
    lab.accuse_host(is_verdict=True)
    lab.wait_until(lambda: lab.peer.pool.manager.ledger.is_saved)
    if is_readmitted:
        lab.peer.pool.readmit_host(lab.worker.host.name)
        finished_writes = []
        lab.peer.node.disk.submit(lambda: None, lambda: finished_writes.append(True))
        lab.wait_until(lambda: finished_writes)
    lab.peer.stop()
    if loses_data:
        lab.simulation.checker.record_disk_damage(lab.peer)
        lab.peer.disk.replace_contents({})
    lab.peer.start()
    del lab.simulation.network.cuts["test"]
    assert step.epoch == earlier_epoch and step.is_complete
    lab.wait_until(lambda: step.epoch > earlier_epoch)
    disk.heal()
    assert lab.finish_run() == ([] if is_readmitted else [lab.worker.host.name])


@pytest.mark.parametrize("loses_data", [False, True])
def test_a_retraction_for_the_peers_own_fault_outlasts_a_restart(loses_data):
    lab = FaultyLab(2, is_leader=False, is_healthy=True)
    step = lab.leader.node.steps.get_step(lab.step)
    disk = lab.wait_for_early_work()
    names = (lab.peer.name, lab.leader.name)
    lab.simulation.network.cuts["test"] = {names, names[::-1]}
    lab.peer.pool.reset()
    lab.peer.node.doubts.handle_pool_fault("two canary answers differ")
    lab.world.run_until(lambda: False, 0.1)
    lab.peer.stop()
    if loses_data:
        lab.simulation.checker.record_disk_damage(lab.peer)
        lab.peer.disk.replace_contents({})
    lab.peer.start()
    del lab.simulation.network.cuts["test"]
    assert not step.epoch and step.is_complete
    lab.wait_until(lambda: step.epoch or step.is_committed)
    assert step.epoch
    disk.heal()
    assert not lab.finish_run()


@pytest.mark.parametrize("loses_data", [False, True])
def test_a_retraction_that_no_member_has_heard_outlasts_a_restore_after_a_reboot(loses_data):
    lab = FaultyLab(2, is_leader=False, is_healthy=True)
    step = lab.leader.node.steps.get_step(lab.step)
    disk = lab.wait_for_early_work()
    names = (lab.peer.name, lab.leader.name)
    lab.simulation.network.cuts["test"] = {names, names[::-1]}
    backup = lab.peer.approvals, lab.peer.host_evidence
    lab.accuse_host(is_verdict=True)
    lab.world.run_until(lambda: False, 0.1)
    lab.peer.stop(loses_power=True)
    lab.peer.approvals, lab.peer.host_evidence = backup
    if loses_data:
        lab.simulation.checker.record_disk_damage(lab.peer)
        lab.peer.disk.replace_contents({})
    lab.peer.start()
    del lab.simulation.network.cuts["test"]
    assert not step.epoch and step.is_complete
    lab.world.run_until(lambda: step.epoch or step.is_committed, TIMEOUT_S)
    assert step.epoch
    disk.heal()
    lab.finish_run()


@pytest.mark.parametrize("has_heartbeats", [False, True])
def test_a_withdrawal_outlasts_its_process_and_covers_sums_that_arrive_later(has_heartbeats):
    """The leader first learns of the faulty sums from a member that returns after a cut."""
    lab = FaultyLab(3, is_leader=False)
    (member,) = (peer for peer in lab.others if peer is not lab.leader)
    node, network = lab.leader.node, lab.simulation.network
    step, handle_message = node.steps.get_step(lab.step), node.handle_message
    delayed_messages, is_delaying = [], True

    def delay_message(sender, message, payload):
        if isinstance(message, PoolSum | FinishedChunk) and is_delaying:
            delayed_messages.append((sender, message, bytes(payload)))
            return
        if isinstance(message, Heartbeat) and (is_delaying or not has_heartbeats):
            reports = {
                number: replace(r, holds=replace(r.holds, contributor_ids=frozenset()))
                for number, r in message.steps.items()
            }
            message = replace(message, steps=reports)
        handle_message(sender, message, payload)

    def list_contributors(mesh_step):
        return [name for name, _ in mesh_step.holds.known.contributor_ids]

    node.handle_message = delay_message
    lab.wait_until(lambda: lab.peer.node.contribution.computed)
    lab.world.run_until(lambda: False, 0.1)
    assert lab.peer.name in list_contributors(member.node.steps.get_step(lab.step))
    links = {(member.name, lab.peer.name), (member.name, lab.leader.name)}
    network.cuts["member"] = links | {link[::-1] for link in links}
    network.cuts["peer"] = {(lab.peer.name, lab.leader.name)}
    backup = lab.peer.approvals, lab.peer.host_evidence
    lab.accuse_host(is_verdict=True)
    lab.peer.stop(loses_power=True)
    lab.peer.approvals, lab.peer.host_evidence = backup
    lab.peer.start()
    del network.cuts["peer"]
    lab.wait_until(lambda: step.holds.known.withdrawals)
    lab.peer.stop()
    assert not step.epoch and lab.peer.name not in list_contributors(step)
    is_delaying = False
    del network.cuts["member"]
    if not has_heartbeats:
        for arguments in delayed_messages:
            handle_message(*arguments)
    lab.wait_until(lambda: len(lab.simulation.checker.records) >= lab.step)
    assert step.epoch > STREAMING_EPOCH_COUNT


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="no message of the lab arrives")
def test_a_majority_commits_no_sums_that_a_cut_off_lab_has_retracted():
    lab = FaultyLab(3, is_leader=False)
    disk = SimulatedSlowDisk(lab.leader.process, 2.0)  # Else a complete step is proposed at once.
    lab.wait_until(lambda: lab.peer.node.steps.get_step(lab.step).holds.known.released_ids)
    lab.wait_until(lambda: lab.leader.node.steps.get_step(lab.step).is_complete)
    lab.world.run_until(lambda: False, 0.1)
    links = {(lab.peer.name, other.name) for other in lab.others}
    lab.simulation.network.cuts["test"] = links | {link[::-1] for link in links}
    lab.accuse_host(is_verdict=True)
    assert not lab.leader.node.consensus.proposal
    disk.heal()
    lab.wait_until(lambda: len(lab.simulation.checker.records) >= lab.step)


def test_a_proposed_step_commits_and_is_logged(caplog):
    lab = FaultyLab(3, is_leader=True, is_healthy=True)
    disks = [SimulatedSlowDisk(peer.process, 2.0) for peer in lab.others]
    lab.wait_until(lambda: lab.leader.node.consensus.proposal)
    record = lab.leader.node.consensus.proposal.record
    lab.accuse_host(is_verdict=True)
    for disk in disks:
        disk.heal()
    lab.finish_run()
    assert lab.simulation.checker.records[lab.step - 1] == record
    assert (
        f"step {lab.step} may include a wrong result of host {lab.worker.host.name}" in caplog.text
    )


def test_the_chunks_of_a_proposal_have_unknown_contributors_in_a_later_epoch():
    lab = FaultyLab(3, is_leader=True, is_healthy=True)
    for peer in lab.others:
        SimulatedSlowDisk(peer.process, 2.0)
    lab.wait_until(lambda: lab.leader.node.consensus.proposal)
    step = lab.leader.node.steps.get_step(lab.step)
    step.request_retraction()
    step.holds.merge_withdrawals(frozenset([("absent", 10)]))
    lab.wait_until(lambda: (UNKNOWN_CONTRIBUTOR, 0) in step.holds.known.contributor_ids)
    lab.leader.node.driver.decide_step()
    assert step.epoch == 1


def test_a_new_leader_does_not_propose_the_retracted_chunks_of_a_dropped_proposal():
    """The followers know the proposal, and the leader stops before they have voted."""
    lab = FaultyLab(3, is_leader=False)
    followers = [peer for peer in lab.simulation.peers.values() if peer is not lab.leader]
    for peer in followers:
        peer.node.consensus.mark_stored = lambda record, is_reproduced: None
    lab.wait_until(lambda: all(peer.node.decision.get_record() for peer in followers))
    record = lab.leader.node.consensus.proposal.record
    assert record.step == lab.step
    lab.accuse_host(is_verdict=True)
    steps = [peer.node.steps.get_step(lab.step) for peer in followers]
    lab.wait_until(lambda: all(step.epoch and step.is_complete for step in steps))
    lab.leader.stop()
    lab.wait_until(lambda: any(peer.node.consensus.is_leader for peer in followers))
    for peer in followers:
        assert not peer.node.consensus.accepted_step
        del peer.node.consensus.mark_stored
    lab.wait_until(lambda: len(lab.simulation.checker.records) >= lab.step)
    assert lab.simulation.checker.records[lab.step - 1].gradient_hashes != record.gradient_hashes


def test_a_new_leader_replaces_the_chunks_of_a_dropped_proposal_only_once():
    """A member that the leader does not reach keeps the proposal, and adds them to each epoch."""
    lab = FaultyLab(3, is_leader=True, is_healthy=True)
    step = lab.leader.node.steps.get_step(lab.step)
    step.request_retraction()
    for _ in range(4):
        step.holds.add_contributor(UNKNOWN_CONTRIBUTOR)
        lab.leader.node.driver.decide_step()
    assert step.epoch == 2
    lab.finish_run()


def test_a_host_that_is_accused_after_every_delivery_retracts_a_step_only_once():
    lab = FaultyLab(2, is_leader=False, is_healthy=True)
    node, retracted_steps = lab.peer.node, []
    handle_accusation, handle_pool_sum = node.driver.retract_sums, node.handle_pool_sum

    def record_steps(host_names, steps):
        retracted_steps.extend(steps)
        handle_accusation(host_names, steps)

    def accuse_after_sum(pool_sum):
        handle_pool_sum(pool_sum)
        lab.accuse_host(is_verdict=False)

    node.driver.retract_sums, node.handle_pool_sum = record_steps, accuse_after_sum
    assert not lab.finish_run()
    assert lab.step in retracted_steps
    assert len(retracted_steps) == len(set(retracted_steps))


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_withdrawal_exceeds_the_pending_one_of_the_previous_process(is_restored):
    lab = FaultyLab(2, is_leader=False)
    for peer in (lab.peer, lab.leader):
        holds = peer.node.steps.get_step(lab.step).holds
        assert lab.peer.name not in dict(holds.known.contributor_ids)
        holds.merge_withdrawals(frozenset([(lab.peer.name, 1 << 50)]))
    step = lab.leader.node.steps.get_step(lab.step)
    disk = lab.wait_for_early_work()
    names = (lab.peer.name, lab.leader.name)
    lab.simulation.network.cuts["test"] = {names, names[::-1]}
    backup = lab.peer.approvals, lab.peer.host_evidence
    lab.accuse_host(is_verdict=True)
    lab.wait_until(lambda: lab.peer.pool.manager.ledger.is_saved)
    lab.peer.stop(loses_power=is_restored)
    if is_restored:
        lab.peer.approvals, lab.peer.host_evidence = backup
    lab.peer.start()
    del lab.simulation.network.cuts["test"]
    assert not step.epoch and step.is_complete
    lab.wait_until(lambda: step.epoch or step.is_committed)
    assert step.epoch > 1 << 50
    disk.heal()
    lab.finish_run()
