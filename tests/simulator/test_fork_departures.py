"""Labs that fork before and after the parent has dropped a key, in simulated time."""

import pytest

from burstmesh.mesh.consensus.departures import ABSENT
from tests.support.mesh_simulation import start_simulation


def start_fork(peer_count, departed_names):
    simulation, peers = start_simulation(peer_count, step_count=40)
    simulation.require_step("before the fork", 2, lambda: peers)
    assert simulation.operators.fork_run(peers, departed_names)
    return simulation, peers


def require_steps(simulation, peers):
    simulation.require_step("in the fork", len(simulation.checker.records) + 2, lambda: peers)


def list_pinned_names(peer):
    return [member.name for member in peer.node.membership.pinned_members]


@pytest.mark.parametrize(
    ("peer_count", "departed_names", "absent_count"),
    [
        (3, {"p01": ("p02",)}, 1),
        (5, {"p03": ("p04",)}, 1),
        (5, {"p01": ("p04",), "p02": ("p03", "p04")}, 2),
    ],
)
def test_early_labs_neither_await_nor_admit_a_key_that_a_late_lab_knows_as_dropped(
    peer_count, departed_names, absent_count
):
    simulation, peers = start_fork(peer_count, departed_names)
    remaining, absent = peers[:-absent_count], peers[-absent_count:]
    for peer in absent:
        peer.is_retired = True
    require_steps(simulation, remaining)
    for peer in remaining:
        peer.stop(loses_power=True)
    remaining[0].disk.replace_contents({})
    simulation.checker.record_disk_damage(remaining[0])
    for peer in absent:
        peer.is_retired = False
    for peer in peers:
        peer.start()
    require_steps(simulation, remaining)
    for peer in remaining:
        assert list_pinned_names(peer) == [other.name for other in remaining]
    for peer in absent:  # Two dropped keys can link to each other.
        assert not peer.node.is_ready
        assert not any(other.name in peer.node.neighbors.reachable for other in remaining)


def test_absent_member_joins_with_a_new_key():
    simulation, (*remaining, absent) = start_fork(3, {"p01": ("p02",)})
    require_steps(simulation, remaining)
    simulation.change_members("replace", absent.name)
    assert simulation.world.run_until(lambda: absent.node and absent.node.is_ready, 100)
    assert absent.member.certificate == "00"
    remaining[0].stop()
    require_steps(simulation, [remaining[1], absent])


def test_late_lab_gives_no_credit_for_a_member_that_runs_the_fork(caplog):
    simulation, (late, *early) = start_fork(8, {"p00": ("p07",)})
    late.is_retired = True
    require_steps(simulation, early)
    late.is_retired = False
    late.start()
    require_steps(simulation, [late, *early])
    assert not any(peer.node.consensus.absent_names for peer in (late, *early))
    assert "p07" not in list_pinned_names(late) and "p07" in list_pinned_names(early[0])
    assert caplog.text.count("this fork began with p07") == 1


def test_voters_recover_again_once_a_member_that_they_counted_as_absent_is_present():
    simulation, (*remaining, absent) = start_fork(3, {"p01": ("p02",)})
    require_steps(simulation, remaining)
    consensus = remaining[0].node.consensus
    assert consensus.state.incarnations[absent.name] == ABSENT
    consensus.merge_incarnations({absent.name: 0})
    simulation.world.run_until(lambda: False, 10)
    assert not any(peer.node.consensus.absent_names for peer in remaining)
    assert "missing p02" in remaining[1].describe_state()
    assert not remaining[1].node.is_ready


def test_peer_that_fetches_the_forks_step_does_not_await_an_absent_member():
    simulation, (*remaining, absent) = start_fork(3, dict.fromkeys(["p00", "p01"], ("p02",)))
    absent.is_retired = True
    remaining[0].disk.replace_contents({})
    simulation.checker.record_disk_damage(remaining[0])
    require_steps(simulation, remaining)
    assert simulation.world.counters["catch_up"]
