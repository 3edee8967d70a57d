"""Approvals that are revoked, withdrawn and restored from backups, in the mesh simulator."""

from collections import Counter

import pytest
from msgspec.structs import replace

from burstmesh.config.approvals import AmendmentApproval
from burstmesh.mesh.consensus.amendments import AmendmentSelector
from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario

FAULT_NAMES = ["amendment", "revocation", "withdrawal", "late_approval", "disk_rollback"]


@pytest.mark.parametrize("peer_count", [3, 5])
def test_approvals_count_once_and_withdrawals_last(peer_count):
    outcomes = [run_scenario(create_scenario(seed, peer_count, FAULT_NAMES)) for seed in range(5)]
    assert [outcome.failure for outcome in outcomes] == [None] * 5
    counters = sum((outcome.counters for outcome in outcomes), Counter())
    assert all(counters[f"fault:{name}"] for name in FAULT_NAMES)


def ignore_the_base_step(monkeypatch):
    original = AmendmentApproval.is_outstanding
    monkeypatch.setattr(
        AmendmentApproval,
        "is_outstanding",
        lambda approval, history: original(replace(approval, base_step=history.step), history),
    )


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
        (ignore_the_base_step, ["amendment", "revocation", "late_approval", "disk_rollback"]),
        (count_withdrawn_approvals, FAULT_NAMES),
        (start_forks_without_a_majority, ["amendment", "withdrawal", "fork"]),
    ],
)
def test_simulator_finds_the_bug(monkeypatch, plant_bug, fault_names):
    plant_bug(monkeypatch)
    scenarios = (create_scenario(seed, 3, fault_names) for seed in range(200))
    assert any((run_scenario(scenario).failure or "").startswith("P4") for scenario in scenarios)
