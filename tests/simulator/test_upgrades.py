"""The peers' own upgrade decisions under faults, in simulated time."""

from collections import Counter
from contextlib import nullcontext

import pytest

from burstmesh.peer import upgrade
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import create_scenario
from tests.support.mesh_simulation import start_simulation

FAULT_NAMES = ("upgrade", "upgrade", "kill", "partition", "disk_rollback")
EXPECTED_EVENTS = (
    *("upgraded", "version_refusal"),
    *("fault:upgrade_withdrawal", "fault:late_upgrade_approval"),
)


def test_every_approving_peer_upgrades_under_faults():
    counters = Counter()
    for seed in range(40):
        outcome = run_scenario(create_scenario(seed, 3, FAULT_NAMES))
        assert outcome.failure is None, f"seed {seed}: {outcome.failure}"
        counters += outcome.counters
        if all(counters[name] for name in EXPECTED_EVENTS):
            return
    pytest.fail(f"some of {EXPECTED_EVENTS} never happened: {counters}")


def test_simulator_finds_an_upgrade_without_a_majority(monkeypatch):
    monkeypatch.setattr(upgrade.Upgrader, "_has_majority", lambda *_: True)
    simulation, peers = start_simulation(3)
    simulation.upgrades.start_upgrade(peers[:1], 1)
    with pytest.raises(ViolationError, match="P4: p00 upgrades"):
        simulation.world.run_until(lambda: False, 10)


@pytest.mark.parametrize("ignores_notes", [False, True])
def test_peer_that_was_down_upgrades_by_the_notes_of_refused_links(monkeypatch, ignores_notes):
    if ignores_notes:
        monkeypatch.setattr(upgrade.Upgrader, "handle_note", lambda *_: None)
    simulation, (*others, late) = start_simulation(3, step_count=4)
    late.stop()
    simulation.upgrades.start_upgrade([*others, late], 2)
    assert simulation.world.run_until(lambda: all(peer.version == "1" for peer in others), 30)
    late.start()
    with (
        pytest.raises(ViolationError, match="does not upgrade") if ignores_notes else nullcontext()
    ):
        simulation.upgrades.finish_upgrade(20)
    assert simulation.world.counters["version_refusal"]
    assert simulation.world.counters["upgraded"] == 3 - ignores_notes


@pytest.mark.parametrize("is_restored", [False, True])
def test_withdrawn_upgrade_of_a_restored_lab_completes_no_majority(is_restored):
    simulation, (restored, other, _) = start_simulation(3)
    simulation.upgrades.start_upgrade([restored], 1)
    backup = restored.upgrade_file, restored.approvals
    if is_restored:
        restored.stage_upgrade(None)
    simulation.world.run_until(lambda: False, 3)
    restored.stop()
    restored.upgrade_file, restored.approvals = backup
    other.stage_upgrade(restored.upgrade_file.staged)
    restored.start()
    assert simulation.world.run_until(lambda: other.version == "1", 30) != is_restored


def test_restored_files_of_one_lab_do_not_repeat_a_reverted_upgrade():
    simulation, peers = start_simulation(3)
    upgrades, (restored, other, _) = simulation.upgrades, peers
    upgrades.start_upgrade([restored, other], 2)
    backup = restored.upgrade_file
    assert simulation.world.run_until(lambda: restored.version == other.version == "1", 30)
    for peer in (restored, other):
        peer.stop()
        peer.stage_upgrade(None)
        peer.install_version("0")
    restored.upgrade_file = backup
    for peer in (restored, other):
        peer.start()
    assert not simulation.world.run_until(lambda: restored.version == "1", 30)
    upgrades.finish_upgrade(20)
    assert simulation.world.counters["upgraded"] == 5


def test_withdrawn_upgrade_stays_withdrawn_after_every_member_is_restored():
    simulation, peers = start_simulation(3)
    simulation.upgrades.start_upgrade(peers[:1], 1)
    backups = [(peer.upgrade_file, peer.approvals) for peer in peers]
    peers[0].stage_upgrade(None)
    simulation.world.run_until(lambda: False, 3)
    for peer, backup in zip(peers, backups, strict=True):
        peer.stop()
        peer.upgrade_file, peer.approvals = backup
    peers[1].stage_upgrade(peers[0].upgrade_file.staged)
    for peer in peers:
        peer.start()
    assert not simulation.world.run_until(lambda: peers[0].version == "1", 30)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_rebooted_lab_completes_a_majority_only_if_it_stages_again_but_follows_one(is_repeated):
    simulation, (rebooted, second, third) = start_simulation(3)
    simulation.upgrades.start_upgrade([rebooted], 1)
    rebooted.stop(loses_power=True)
    rebooted.start()
    second.stage_upgrade(upgrade := rebooted.upgrade_file.staged)
    assert not simulation.world.run_until(lambda: simulation.world.counters["upgraded"], 30)
    assert list(second.upgrader.get_offers()) == [second.name]
    (rebooted if is_repeated else third).stage_upgrade(upgrade)
    assert simulation.world.run_until(lambda: rebooted.version == second.version == "1", 30)


def test_lone_member_that_was_ready_does_not_upgrade_without_its_marker():
    """Its directory may be a backup from before a withdrawal."""
    simulation, (peer,) = start_simulation(1, step_count=1000)
    simulation.upgrades.start_upgrade([peer], 2)
    assert simulation.world.run_until(
        lambda: any(offer.state == "ready" for offer in peer.upgrader.get_offers().values()), 30
    )
    peer.stop(loses_power=True)
    peer.start()
    assert not simulation.world.run_until(lambda: peer.version == "1", 10)


def test_backup_from_before_a_reverted_upgrade_does_not_follow_half_of_the_members():
    simulation, (restored, other) = start_simulation(2)
    simulation.upgrades.start_upgrade([restored, other], 2)
    backup = restored.upgrade_file, restored.approvals
    assert simulation.world.run_until(lambda: restored.version == other.version == "1", 30)
    restored.stop()
    restored.stage_upgrade(None)
    restored.install_version("0")
    restored.upgrade_file, restored.approvals = backup
    restored.start()
    assert not simulation.world.run_until(lambda: restored.version == "1", 30)
