"""Approvals that are revoked, withdrawn and restored from backups, in the mesh simulator."""

from collections import Counter

import pytest
from msgspec.structs import replace

from burstmesh.config.approvals import AmendmentApproval, get_approver_id
from burstmesh.config.run import Amendment
from burstmesh.mesh.consensus.amendments import AmendmentSelector
from burstmesh.mesh.consensus.approvals import ApprovalLedger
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


def ignore_the_base_step(monkeypatch):
    original = AmendmentApproval.is_outstanding
    monkeypatch.setattr(
        AmendmentApproval,
        "is_outstanding",
        lambda approval, history: original(replace(approval, base_step=history.step), history),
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
    ignore_the_base_step(monkeypatch)
    with pytest.raises(ViolationError, match="P4"):
        approve_revoked_amendment_again()


def count_withdrawn_approvals(monkeypatch):
    original = ApprovalLedger.list_counted

    def list_counted(ledger, approvals):
        return [replace(a, is_withdrawn=False) for a in original(ledger, approvals)]

    monkeypatch.setattr(ApprovalLedger, "list_counted", list_counted)


def start_forks_without_a_majority(monkeypatch):
    monkeypatch.setattr(AmendmentSelector, "is_fork_undecided", False)


@pytest.mark.parametrize(
    ("plant_bug", "fault_names"),
    [
        (count_withdrawn_approvals, FAULT_NAMES),
        (start_forks_without_a_majority, ["amendment", "withdrawal", "fork"]),
    ],
)
def test_simulator_finds_the_bug(monkeypatch, plant_bug, fault_names):
    plant_bug(monkeypatch)
    scenarios = (create_scenario(seed, 3, fault_names) for seed in range(200))
    assert any((run_scenario(scenario).failure or "").startswith("P4") for scenario in scenarios)


def test_recovered_peer_does_not_count_a_restored_member_in_its_ledgers_majority():
    """The leader misses a withdrawal, whose only other holder stops, and which a restore undoes."""
    simulation = start_simulation(3, steps=1000)
    world, peers = simulation.world, list(simulation.peers.values())
    (leader,) = [peer for peer in peers if peer.node.consensus.is_leader]
    restored, holder = [peer for peer in peers if peer is not leader]
    amendments = (Amendment(from_step=900, skip_batches=1),)
    simulation.operators.approve_list([restored], amendments)
    world.run_until(lambda: False, 3)
    backup = restored.approvals
    simulation.network.cuts["test"] = {
        link for p in (restored, holder) for link in [(leader.name, p.name), (p.name, leader.name)]
    }
    approval = backup.amendments[get_approver_id(restored.member)]
    simulation.operators._save_approval(restored, replace(approval, is_withdrawn=True))
    assert world.run_until(lambda: holder.approvals == restored.approvals, 10)
    holder.stop()
    restored.stop(loses_power=True)
    restored.approvals = backup
    del simulation.network.cuts["test"]
    simulation.operators.approve_list([leader], amendments)
    restored.start()
    world.run_until(lambda: False, 10)
    assert leader.node.ledger.is_synchronized and not restored.node.is_ready
    was_current = leader.node.ledger.is_current
    holder.start()
    simulation.require_step("at the end", len(simulation.checker.records) + 3, lambda: peers)
    assert not simulation.checker.run.amendments
    assert not was_current
