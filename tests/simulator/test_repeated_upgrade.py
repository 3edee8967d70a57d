"""Only what a majority runs or stages at present starts an upgrade."""

import pytest

from burstmesh.directory.upgrades import Upgrade
from burstmesh.errors import InputError
from tests.support.mesh_simulation import start_simulation

UPGRADE = Upgrade(step=1, old_version="0", new_version="1", program="1")


def wait_for_upgrade(simulation, peers):
    assert simulation.world.run_until(lambda: all(peer.version == "1" for peer in peers), 30)


def upgrade_peers(simulation, peers):
    for peer in peers:
        peer.stage_upgrade(UPGRADE)
    wait_for_upgrade(simulation, peers)


def withdraw_upgrade(simulation, peer):
    peer.stage_upgrade(None)
    peer.install_version("0")
    simulation.world.run_until(lambda: False, 10)


def check_no_peer_upgrades(simulation):
    count = simulation.world.counters["upgraded"]
    assert not simulation.world.run_until(lambda: simulation.world.counters["upgraded"] > count, 70)


def check_repeated_approval_waits(simulation, peer):
    assert simulation.world.counters["version_refusal"]
    peer.stage_upgrade(UPGRADE)
    check_no_peer_upgrades(simulation)


def test_repeated_approval_needs_a_new_majority():
    simulation, peers = start_simulation(3, step_count=2)
    upgrade_peers(simulation, peers)
    for peer in peers:
        withdraw_upgrade(simulation, peer)
    check_repeated_approval_waits(simulation, peers[0])
    upgrade_peers(simulation, peers[:2])


def test_report_ends_when_the_only_other_approver_goes_back():
    simulation, peers = start_simulation(3, step_count=2)
    upgrade_peers(simulation, peers[:2])
    for peer in peers[:2]:
        withdraw_upgrade(simulation, peer)
    check_repeated_approval_waits(simulation, peers[0])


def test_member_that_has_withdrawn_reports_no_upgrade_before_its_restart():
    simulation, peers = start_simulation(3, step_count=2)
    upgrade_peers(simulation, peers[:2])
    peers[1].upgrader.reported_version = "0"
    withdraw_upgrade(simulation, peers[0])
    check_repeated_approval_waits(simulation, peers[0])


def test_member_that_stays_upgraded_does_not_outweigh_those_that_went_back():
    simulation, peers = start_simulation(5, step_count=2)
    upgrade_peers(simulation, peers)
    for peer in peers[:4]:
        withdraw_upgrade(simulation, peer)
    check_repeated_approval_waits(simulation, peers[0])


def test_repeated_approval_counts_a_lab_that_never_approved_as_opposed():
    simulation, peers = start_simulation(4, step_count=2)
    upgrade_peers(simulation, peers[:3])
    simulation.world.run_until(lambda: False, 10)
    peers[0].stop()
    for peer in peers[1:3]:
        withdraw_upgrade(simulation, peer)
    check_repeated_approval_waits(simulation, peers[1])
    peers[0].start()
    upgrade_peers(simulation, peers[2:3])


def test_late_approver_follows_once_a_majority_runs_or_stages_the_version():
    simulation, (late, *others) = start_simulation(5, step_count=2)
    late.stop()
    upgrade_peers(simulation, others[:3])
    for peer in others[1:]:
        peer.stop()
    late.start()
    late.stage_upgrade(UPGRADE)
    check_no_peer_upgrades(simulation)
    others[1].start()
    wait_for_upgrade(simulation, [late])


@pytest.mark.parametrize("fault", ["stop", "broken_program", "other_build", "withdrawal"])
def test_approver_that_cannot_upgrade_does_not_count(fault):
    """The fault happens at the very time at which the second lab completes the majority."""
    simulation, (first, second, _) = start_simulation(3, step_count=2)
    first.stage_upgrade(UPGRADE)
    simulation.world.run_until(lambda: False, 5)
    match fault:
        case "stop":
            first.stop()
        case "broken_program":
            first.is_program_broken = True
        case "other_build":
            first.install_version("other")
        case "withdrawal":
            first.stage_upgrade(None)
    second.stage_upgrade(UPGRADE)
    check_no_peer_upgrades(simulation)


def test_withdrawal_is_either_refused_or_strands_no_peer():
    outcomes = set()
    for delay_s in (index / 4 for index in range(16)):
        simulation, (first, second, _) = start_simulation(3, step_count=2)
        for peer in (first, second):
            peer.stage_upgrade(UPGRADE)
        if simulation.world.run_until(lambda peer=first: peer.version == "1", delay_s):
            break
        try:
            first.stage_upgrade(None)
        except InputError:
            wait_for_upgrade(simulation, [first, second])
        simulation.world.run_until(lambda: False, 20)
        outcomes.add((first.version, second.version))
    assert outcomes == {("0", "0"), ("1", "1")}


def test_refused_peer_counts_a_majority_of_the_latest_members():
    simulation, (late, *others) = start_simulation(3, step_count=1000)
    late.stop()
    simulation.change_members("add")
    assert simulation.world.run_until(lambda: len(simulation.checker.members) == 4, 60)
    simulation.world.run_until(lambda: False, 1)
    for peer in simulation.peers.values():
        peer.stop()
    others[0].install_version("1")
    others[0].start()
    late.stage_upgrade(UPGRADE)
    late.start()
    check_no_peer_upgrades(simulation)
    assert simulation.world.counters["version_refusal"]
    assert len(late.node.membership.members) == 3
