"""Approvals that are revoked, withdrawn and restored from backups, in the mesh simulator."""

from collections import Counter
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from burstmesh.config.run import Amendment, EvaluationChange
from burstmesh.mesh.consensus import control
from burstmesh.mesh.decisions import state as state_module
from burstmesh.mesh.decisions.commands import ApproveAmendments, ApproveMembers, Withdraw
from burstmesh.mesh.decisions.state import DecisionState
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import create_scenario
from tests.simulator.test_faulty_peers import start_simulation

FAULT_NAMES = ["amendment", "revocation", "withdrawal", "late_approval", "disk_rollback"]


@pytest.mark.parametrize("peer_count", [3, 5])
def test_approvals_count_once_and_withdrawals_last(peer_count):
    """A revocation needs a committed future amendment, which few seeds have."""
    counters = Counter()
    for seed in range(100):
        outcome = run_scenario(create_scenario(seed, peer_count, FAULT_NAMES))
        assert outcome.failure is None
        counters += outcome.counters
        missing_faults = [name for name in FAULT_NAMES if not counters[f"fault:{name}"]]
        if seed >= 4 and not missing_faults:
            break
    assert not missing_faults


def ignore_the_base(monkeypatch):
    original = DecisionState.is_outstanding
    monkeypatch.setattr(
        DecisionState,
        "is_outstanding",
        lambda state, approval: original(state, replace(approval, base=state.position)),
    )


def approve_revoked_amendment_again():
    """One lab approves it again, and another still holds its approval from before."""
    simulation = start_simulation(3, steps=20)
    first, second, third = simulation.peers.values()
    checker, amendments = simulation.checker, (Amendment(from_step=20, skip_batches=1),)
    for approvers, approved in [([first, second], amendments), ([second, third], ())]:
        simulation.operators.approve_list(approvers, approved)
        assert simulation.world.run_until(lambda a=approved: checker.run.amendments == a, 60)
    assert len(checker.records) < 15
    simulation.operators.approve_list([third], amendments)
    simulation.finish_run()
    return checker.run.amendments


def test_checker_finds_an_approval_that_counts_twice(monkeypatch):
    assert approve_revoked_amendment_again() == ()
    ignore_the_base(monkeypatch)
    with pytest.raises(ViolationError, match="P4"):
        approve_revoked_amendment_again()


def count_withdrawn_approvals(monkeypatch):
    original = state_module._set_approval

    def set_approval(state, approval):
        return state if isinstance(approval, Withdraw) else original(state, approval)

    monkeypatch.setattr(state_module, "_set_approval", set_approval)


@pytest.mark.parametrize("has_bug", [False, True])
def test_checker_finds_a_withdrawn_approval_that_counts(monkeypatch, has_bug):
    if has_bug:
        count_withdrawn_approvals(monkeypatch)
    simulation = start_simulation(3, steps=1000)
    first, second, _ = simulation.peers.values()
    simulation.operators.approve_list([first], AMENDMENTS)
    simulation.world.run_until(lambda: False, 3)
    withdraw_approval(first)
    simulation.world.run_until(lambda: False, 3)
    simulation.operators.approve_list([second], AMENDMENTS)
    with pytest.raises(ViolationError, match="P4") if has_bug else nullcontext():
        simulation.world.run_until(lambda: False, 5)


@pytest.mark.parametrize("has_bug", [False, True])
def test_checker_finds_a_fork_that_begins_without_a_majority(monkeypatch, has_bug):
    if has_bug:
        monkeypatch.setattr(DecisionTracker, "is_fork_undecided", False)
    simulation = start_simulation(3, steps=1000)
    operators, approve_list = simulation.operators, simulation.operators.approve_list
    operators.approve_list = lambda peers, amendments: approve_list(peers[:1], amendments)
    assert operators.fork_run(list(simulation.peers.values()))
    step = len(simulation.checker.records)
    with pytest.raises(ViolationError, match="P4") if has_bug else nullcontext():
        assert not simulation.world.run_until(lambda: len(simulation.checker.records) > step, 20)


AMENDMENTS = (Amendment(from_step=900, skip_batches=1),)


def withdraw_approval(peer, subject="amendments"):
    approval = peer.node.decisions.own.find_approval(subject)
    return peer.submit_decision(
        Withdraw(subject=subject, base=approval.base, digest=approval.digest)
    )


def test_withdrawal_outlasts_the_restore_of_its_lab_and_the_absence_of_its_other_holder():
    simulation = start_simulation(3, steps=1000)
    world, peers = simulation.world, list(simulation.peers.values())
    (leader,) = [peer for peer in peers if peer.node.consensus.is_leader]
    restored, holder = [peer for peer in peers if peer is not leader]
    simulation.operators.approve_list([restored], AMENDMENTS)
    world.run_until(lambda: False, 3)
    backup = restored.request_file, restored.disk.copy_contents()
    simulation.network.cuts["test"] = {
        link for p in (restored, holder) for link in [(leader.name, p.name), (p.name, leader.name)]
    }
    key = restored.name, withdraw_approval(restored)
    assert world.run_until(lambda: key in holder.node.decisions.state.results, 30)
    holder.stop()
    restored.stop(loses_power=True)
    simulation.checker.record_disk_damage(restored)
    restored.request_file = backup[0]
    restored.disk.replace_contents(backup[1])
    del simulation.network.cuts["test"]
    simulation.operators.approve_list([leader], AMENDMENTS)
    restored.start()
    world.run_until(lambda: False, 10)
    assert not restored.node.is_ready
    holder.start()
    simulation.require_step("at the end", len(simulation.checker.records) + 3, lambda: peers)
    assert not simulation.checker.run.amendments


@pytest.mark.parametrize("subject", ["amendments", "members"])
@pytest.mark.parametrize("is_leader_back", [False, True])
def test_withdrawal_reports_whether_a_stopped_leaders_vote_has_committed(
    monkeypatch, subject, is_leader_back
):
    """The leader stops with the only vote for the slot that would commit the change."""
    simulation = start_simulation(3, steps=1000)
    world, checker, peers = simulation.world, simulation.checker, list(simulation.peers.values())
    (leader,) = [peer for peer in peers if peer.node.consensus.is_leader]
    approver, other = [peer for peer in peers if peer is not leader]
    members = tuple(replace(m, address=m.address or f"{m.name}:0") for m in checker.members)[::-1]
    approval = ApproveMembers(base=(0, 0), members=members)
    if subject == "amendments":
        approval = ApproveAmendments.from_list((0, 0), AMENDMENTS)
    key = approver.name, approver.submit_decision(approval)
    assert world.run_until(lambda: key in leader.node.decisions.state.results, 30)
    send = SimulatedLink.send

    def send_until_proposal(link, *arguments, **options):
        value = (proposal := leader.node.consensus.proposal) and proposal.record
        if getattr(value, "members" if subject == "members" else "command", None):
            simulation.network.cuts["test"] = {(leader.name, p.name) for p in (approver, other)}
        send(link, *arguments, **options)

    with monkeypatch.context() as patches:
        patches.setattr(SimulatedLink, "send", send_until_proposal)
        leader.submit_decision(approval)
        assert world.run_until(lambda: "test" in simulation.network.cuts, 30)
    world.run_until(lambda: False, 0.3)
    leader.stop()
    del simulation.network.cuts["test"]
    key = approver.name, withdraw_approval(approver, subject)
    if is_leader_back:
        other.stop()
        leader.start()
    assert world.run_until(lambda: key in approver.node.decisions.state.results, 60)
    for peer in peers:
        peer.start()
    simulation.require_step("at the end", len(checker.records) + 3, lambda: peers)
    is_committed = bool(checker.run.amendments or checker.membership_step)
    result = approver.node.decisions.state.results[key]
    assert is_committed == ("too late" in result)
    # The next leader may also log the stopped one's request, which completes a list's majority.
    assert is_committed == is_leader_back or (is_committed and subject == "amendments")


def test_largest_lists_of_all_labs_keep_every_record_within_a_message(monkeypatch):
    monkeypatch.setattr(control, "MAX_LIST_ENTRY_BYTES", 25_000)
    simulation, peers = start_simulation(5, steps=2), []
    simulation.finish_run()
    for index, peer in enumerate(peers := list(simulation.peers.values())):
        evaluation = EvaluationChange(files=("f" * 10_000,), sequences=1 + index % 3)
        amendments = (Amendment(from_step=3, steps=4, evaluation=evaluation),)
        simulation.operators.approve_list([peer], amendments)
        simulation.world.run_until(lambda: False, 10)
    assert sum(len(entry.command) for entry in simulation.checker.control_entries) < 25_000
    results = [result for result in peers[0].node.decisions.state.results.values() if result]
    assert len(results) == 1 and "no room" in results[0]
    assert [len(names) for _, names in peers[0].node.decisions.state.list_pending_changes()] == [
        2,
        2,
    ]
