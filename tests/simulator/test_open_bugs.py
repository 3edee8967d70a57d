"""Open bugs of a mesh, in simulated time. docs/known-issues.md has a row for each."""

import pytest

from burstmesh.storage.lone_member import LostStepError
from tests.simulator.test_disk_repair import corrupt_record, open_store, train_mesh
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_fork_departures import require_steps, start_fork
from tests.simulator.test_retrained_steps import (
    check_records,
    stop_after_steps,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it refuses 4 of the 9 members")
def test_late_lab_votes_in_a_running_fork_after_its_parent_has_removed_four_members():
    simulation, (late, *early) = start_fork(9, {"p00": ("p05", "p06", "p07", "p08")})
    late.is_retired = True
    require_steps(simulation, early)
    late.is_retired = False
    late.start()
    assert simulation.world.run_until(lambda: late.node and late.node.is_ready, 30)


@pytest.mark.xfail(strict=True, raises=LostStepError, reason="no file has the record or its hash")
def test_lone_member_resumes_after_adjacent_records_are_lost_from_every_file():
    simulation, (peer,) = train_mesh(1, 4, snapshot_interval_steps=64)
    expected = stop_after_steps(simulation, peer)
    for step in (3, 4):
        corrupt_record(simulation, peer, step)
    check_records(simulation, peer, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no later step needs the record")
def test_lone_member_recomputes_an_old_record_that_is_lost_from_every_file():
    simulation, (peer,) = train_mesh(1, 20, snapshot_interval_steps=4)
    peer.stop()
    corrupt_record(simulation, peer, 3)
    peer.start()
    wait_for_step(simulation, 30, [peer])
    assert not open_store(simulation, peer).log.list_lost_steps()
