"""Scheduled faults of real peers. `run_schedule` checks every promise after each scenario."""

import pytest

from burstmesh.errors import InputError
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.schedule import load_schedule
from tests.support.meshes import run_schedule
from tests.support.runs import write_run


@pytest.fixture
def run_faults(tmp_path):
    def run_and_check(faults, peer_count=3, worker_count=1, steps_after_faults=3):
        run_path = write_run(tmp_path, steps=100_000, model={"layers": 1}, batch={"sequences": 11})
        faults = [{"step": 3, "waits_for_recovery": True} | fault for fault in faults]
        options = ["--peers", peer_count, "--workers", worker_count]
        schedule = {"faults": faults, "steps_after_faults": steps_after_faults}
        return run_schedule(run_path, tmp_path, schedule, *options).faults

    return run_and_check


def test_kills_at_named_points(run_faults):
    points = ["scatter", "gather", "vote_synced", "commit", "apply", "snapshot_chunk"]
    faults = [
        {"kind": "kill", "peers": [index % 3], "point": point, "occurrence": 2}
        for index, point in enumerate(points)
    ]
    run_faults(faults)


def test_damaged_disks(run_faults):
    run_faults(
        [
            {"kind": "backup", "peers": [0]},
            {"kind": "kill", "peers": [1], "disk": "wipe", "step": 40},
            {"kind": "kill", "peers": [1], "point": "catch_up", "waits_for_recovery": False},
            {"kind": "kill", "peers": [0], "disk": "restore"},
            # It fetches a snapshot. Else corrupt files that it never reads stay until pruning.
            {"kind": "kill", "peers": [2], "disk": "corrupt", "duration_steps": 40},
        ]
    )


def test_immediate_restart_with_corrupt_files(run_faults):
    """Corrupt files that the peer never reads must be gone after two more snapshots."""
    fault = {"kind": "kill", "peers": [2], "disk": "corrupt", "step": 40}
    run_faults([fault], steps_after_faults=60)


def test_full_disks(run_faults):
    minority, majority, *_ = run_faults(
        [
            {"kind": "full_disk", "peers": [0], "duration_steps": 5},
            {"kind": "full_disk", "peers": [1, 2], "duration_s": 3},
            {"kind": "kill", "peers": [0]},
            {"kind": "full_disk", "peers": [0], "duration_s": 3, "waits_for_recovery": False},
        ]
    )
    assert minority.end_steps[0] < minority.end_steps[1]
    assert "disk" in majority.explanations[1]


def test_splits_and_cut_links(run_faults):
    even, uneven, *_ = run_faults(
        [
            {"kind": "split", "sides": [[0, 1], [2, 3]], "duration_s": 6},
            {"kind": "split", "sides": [[0], [1, 2, 3]], "duration_steps": 5},
            {"kind": "cut", "links": [[1, 0], [2, 0], [3, 0]], "duration_steps": 5},
            {"kind": "cut", "links": [[0, 1], [0, 2], [0, 3]], "duration_steps": 5},
            {"kind": "cut", "links": [[0, 1], [1, 0]], "duration_steps": 5},
        ],
        peer_count=4,
    )
    assert "no majority: 2 of 4, missing peer-2, peer-3" in even.explanations[0]
    assert max(uneven.end_steps[1:]) >= uneven.start_step + 5


def test_all_peers_paused_killed_and_stopped(run_faults):
    everyone = [0, 1, 2]
    run_faults(
        [
            {"kind": "pause", "peers": [0], "duration_steps": 5},
            {"kind": "pause", "peers": [1, 2], "duration_s": 1},
            {"kind": "kill", "peers": everyone},
            {"kind": "kill", "peers": everyone, "reboot": True},
            {"kind": "kill", "peers": everyone, "signal": "TERM"},
            {"kind": "kill", "peers": [0], "signal": "INT"},
        ]
    )


@pytest.mark.parametrize(("worker_count", "is_relayed"), [(4, False), (20, True)])
def test_most_of_a_pool_fails_at_once(run_faults, worker_count, is_relayed):
    faults = [
        {"kind": "pool", "peers": [0], "action": action, "fraction": 0.7, "duration_steps": 5}
        for action in ("slow", "pause", "kill")
    ]
    counters = run_faults(faults, peer_count=1, worker_count=worker_count)[-1].pool_counters
    assert counters["death"] >= 1
    assert ("group" in counters) == is_relayed


def test_clock_jumps(run_faults, tmp_path):
    year_s = 365 * 86400
    lasting = {"duration_steps": 20}
    run_faults(
        [
            {"kind": "clock_jump", "peers": [0], "offset_s": year_s, **lasting},
            {"kind": "clock_jump", "peers": [1], "offset_s": -year_s, **lasting},
        ]
    )
    for name in ("peer-0", "peer-1"):
        times = [summary.committed_at for summary in read_steps(tmp_path / "mesh" / name)]
        assert max(times) - min(times) > year_s / 2


@pytest.mark.parametrize(
    ("fault", "expected_text"),
    [
        ('kind = "pause"\npeers = [3]', "peer 3"),
        ('kind = "flood"', "flood"),
        ('kind = "pause"\npeers = [0]\nseconds = 1', "seconds"),
        ('kind = "kill"\npeers = [0]\ndisk = "restore"', "backup"),
    ],
)
def test_invalid_schedule_is_named(tmp_path, fault, expected_text):
    (tmp_path / "faults.toml").write_text(f"[[faults]]\n{fault}")
    with pytest.raises(InputError, match=expected_text):
        load_schedule(str(tmp_path / "faults.toml"), peer_count=3)
