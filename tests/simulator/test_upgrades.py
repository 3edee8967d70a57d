"""The peers' own upgrade decisions under faults, in simulated time."""

from collections import Counter

import pytest

from burstmesh.mesh.decisions.commands import Upgrade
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


def test_simulator_finds_an_upgrade_without_a_quorum(monkeypatch):
    monkeypatch.setattr(upgrade.Upgrader, "_is_due", lambda *_: True)
    simulation, peers = start_simulation(3)
    simulation.upgrades.start_upgrade(peers[:1], 1)
    with pytest.raises(ViolationError, match="P4: p00 upgrades"):
        simulation.world.run_until(lambda: False, 10)


UPGRADE = Upgrade(step=1, old_version="0", new_version="1", program="1")


def wait_for_upgrade(simulation, peers):
    assert simulation.world.run_until(lambda: all(peer.version == "1" for peer in peers), 30)


def stage_upgrade(simulation, peers):
    for peer in peers:
        peer.stage_upgrade(UPGRADE)
    simulation.world.run_until(lambda: False, 0.01)


def revert_upgrade(simulation, peers):
    for peer in peers:
        peer.stage_upgrade(None)
        peer.install_version("0")
        simulation.world.run_until(lambda: False, 10)


def check_no_peer_upgrades(simulation):
    count = simulation.world.counters["upgraded"]
    assert not simulation.world.run_until(lambda: simulation.world.counters["upgraded"] > count, 70)


@pytest.mark.parametrize(("peer_count", "quorum"), [(1, 1), (3, 3), (8, 7)])
def test_upgrade_needs_the_members_of_a_cold_start(peer_count, quorum):
    simulation, peers = start_simulation(peer_count, step_count=2)
    stage_upgrade(simulation, peers[: quorum - 1])
    check_no_peer_upgrades(simulation)
    stage_upgrade(simulation, peers[quorum - 1 : quorum])
    wait_for_upgrade(simulation, peers[:quorum])
    stage_upgrade(simulation, peers[quorum:])
    wait_for_upgrade(simulation, peers)


@pytest.mark.parametrize("ignores_notes", [False, True])
def test_peer_that_was_down_upgrades_by_the_notes_of_refused_links(monkeypatch, ignores_notes):
    if ignores_notes:
        monkeypatch.setattr(upgrade.Upgrader, "handle_note", lambda *_: None)
    simulation, (*others, late) = start_simulation(3, step_count=4)
    stage_upgrade(simulation, [late])
    simulation.world.run_until(lambda: False, 5)
    late.stop()
    stage_upgrade(simulation, others)
    assert simulation.world.run_until(lambda: any(peer.version == "1" for peer in others), 30)
    late.start()
    assert simulation.world.run_until(lambda: late.version == "1", 30) != ignores_notes
    assert simulation.world.counters["version_refusal"]


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("delay_s", [0.0, 0.1, 0.2, 0.4, 0.8, 1.2])
def test_peer_that_stops_or_reboots_just_before_an_upgrade_follows(delay_s, loses_power):
    simulation, (stopped, *others) = start_simulation(3, step_count=1000)
    stage_upgrade(simulation, [stopped, *others[1:]])
    simulation.world.run_until(lambda: False, 5)
    stage_upgrade(simulation, others[:1])
    simulation.world.run_until(lambda: False, delay_s)
    stopped.stop(loses_power)
    wait_for_upgrade(simulation, others)
    simulation.require_step("without it", len(simulation.checker.records) + 2, lambda: others)
    stopped.start()
    wait_for_upgrade(simulation, [stopped])
    simulation.require_step("with it", len(simulation.checker.records) + 2, lambda: [stopped])


def test_withdrawn_upgrade_of_a_restored_lab_completes_no_quorum():
    simulation, (restored, *others) = start_simulation(3)
    stage_upgrade(simulation, [restored])
    simulation.world.run_until(lambda: False, 5)
    backup = restored.request_file
    restored.stage_upgrade(None)
    simulation.world.run_until(lambda: False, 5)
    restored.stop()
    restored.request_file = backup
    stage_upgrade(simulation, others)
    restored.start()
    check_no_peer_upgrades(simulation)


@pytest.mark.parametrize(("peer_count", "reverted_count"), [(2, 2), (3, 3), (5, 4)])
def test_repeated_approval_needs_a_new_quorum(peer_count, reverted_count):
    simulation, peers = start_simulation(peer_count, step_count=2)
    stage_upgrade(simulation, peers)
    wait_for_upgrade(simulation, peers)
    revert_upgrade(simulation, peers[:reverted_count])
    stage_upgrade(simulation, peers[:1])
    check_no_peer_upgrades(simulation)
    stage_upgrade(simulation, peers[1:reverted_count])
    wait_for_upgrade(simulation, peers)


def test_lab_with_a_broken_program_does_not_execute_it_until_it_is_repaired():
    simulation, (broken, *others) = start_simulation(3, step_count=2)
    broken.is_program_broken = True
    stage_upgrade(simulation, [broken, *others])
    wait_for_upgrade(simulation, others)
    check_no_peer_upgrades(simulation)
    broken.is_program_broken = False
    assert simulation.world.run_until(lambda: broken.version == "1", 70)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log has no failed check")
def test_lab_whose_program_breaks_leaves_the_mesh_a_majority():
    simulation, (broken, other) = start_simulation(2)
    stage_upgrade(simulation, [broken])
    broken.is_program_broken = True
    check_no_peer_upgrades(simulation)
    stage_upgrade(simulation, [other])
    check_no_peer_upgrades(simulation)


def test_withdrawal_is_either_too_late_or_strands_no_peer():
    outcomes = set()
    for delay_s in (0.0, 0.01, 0.03, 0.1, 0.3, 0.6):
        simulation, peers = start_simulation(3, step_count=1000)
        stage_upgrade(simulation, peers[:2])
        simulation.world.run_until(lambda: False, 5)
        if delay_s:
            peers[2].stage_upgrade(UPGRADE)
        if simulation.world.run_until(lambda peer=peers[0]: peer.version == "1", delay_s):
            break
        peers[0].stage_upgrade(None)
        simulation.world.run_until(lambda: False, 30)
        outcomes.add("".join(peer.version for peer in peers))
    assert outcomes == {"000", "111"}


def test_refused_peer_counts_a_majority_of_the_latest_members():
    simulation, (late, *others) = start_simulation(3, step_count=1000)
    late.stop()
    simulation.change_members("add")
    assert simulation.world.run_until(lambda: len(simulation.checker.members) == 4, 60)
    simulation.world.run_until(lambda: False, 1)
    for peer in simulation.peers.values():
        peer.stop()
    for peer in others:
        peer.install_version("1")
        peer.start()
    stage_upgrade(simulation, [late])
    late.start()
    check_no_peer_upgrades(simulation)
    assert simulation.world.counters["version_refusal"]
    assert len(late.node.membership.members) == 3
