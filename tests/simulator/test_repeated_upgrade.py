"""A member's report of an applied upgrade proves a majority only until the labs go back."""

from msgspec.structs import replace

from burstmesh.config.approvals import UpgradeApproval
from tests.support.mesh_simulation import start_simulation

APPROVAL = UpgradeApproval(step=1, old_version="0", new_version="1", program="1")


def upgrade_peers(simulation, peers):
    for peer in peers:
        peer.save_upgrade_approval(APPROVAL)
    assert simulation.world.run_until(lambda: all(peer.version == "1" for peer in peers), 30)


def withdraw_upgrade(simulation, peer, restarts=True):
    peer.save_upgrade_approval(replace(peer.upgrade_approval, is_withdrawn=True))
    peer.upgrade_files = peer.upgrade_files[-1:]
    if restarts:
        peer.restart_process()
    simulation.world.run_until(lambda: False, 10)


def check_repeated_approval_waits(simulation, peer):
    assert simulation.world.counters["version_refusal"]
    peer.save_upgrade_approval(APPROVAL)
    assert not simulation.world.run_until(lambda: peer.version == "1", 20)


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
    withdraw_upgrade(simulation, peers[1], restarts=False)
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
    upgrade_peers(simulation, peers[2:3])


def test_late_approver_follows_the_only_upgraded_member_that_it_reaches():
    simulation, (late, *others) = start_simulation(5, step_count=2)
    late.stop()
    upgrade_peers(simulation, others[:3])
    simulation.world.run_until(lambda: False, 10)
    for peer in others[1:]:
        peer.stop()
    late.start()
    upgrade_peers(simulation, [late])
