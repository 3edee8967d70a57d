"""`burstmesh pool`, `[limits]` and `burstmesh usage`, with real peers."""

import csv
import datetime
import json
import signal

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.limits import LimitsConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.meshes import wait_until, write_reference
from tests.support.pilots import WORKER_MEMORY, ExternalPool
from tests.support.running_peers import get_status, kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import append_text, create_run, list_checksums, run_cli


def create_mesh(tmp_path, worker_counts, **settings):
    run = create_run(tmp_path, steps=1_000_000)
    return LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=worker_counts, **settings))


def wait_for_workers(peer, count):
    def has_count(status):
        own = next(member for member in status.members if member.name == peer.name)
        return own.worker_count == count and not status.pool["workers"]["launching"]

    wait_for_status(peer, has_count)


def assert_only_votes(peer):
    """A restarted peer that is two steps behind is briefly not healthy."""
    wait_for_status(peer, lambda status: status.is_healthy)
    assert not get_status(peer).pool["counters"].get("launch")


def read_usage(directory, *options):
    lines = run_cli("usage", directory, "--json", *options).stdout.splitlines()
    return {row["lab"]: row for row in map(json.loads, lines)}


def test_paused_lab_votes_and_its_pause_and_size_outlast_a_restart(tmp_path):
    with create_mesh(tmp_path, [2, 1]) as mesh:
        peer, other = mesh.peers
        wait_for_workers(peer, 2)
        run_cli("pool", peer.directory, "resize", 1)
        wait_for_status(peer, lambda status: status.members[0].core_count == 1)
        wait_for_workers(peer, 1)
        assert "admits no workers" in run_cli("pool", peer.directory, "pause").stdout
        wait_for_workers(peer, 0)
        kill_peer(peer)
        peer.start()
        wait_for_progress(peer, other)  # With two members, each step needs this vote.
        assert_only_votes(peer)
        assert "up to 1 workers" in run_cli("pool", peer.directory, "resume").stdout
        wait_for_workers(peer, 1)
        error = run_cli("pool", peer.directory, "resize", 3, expected_status=2).stderr
        assert "size of 2, not 3" in error and "raise pool.workers" in error
        wait_for_workers(peer, 2)
        wait_for_progress(peer)
    checksums = list_checksums(peer.directory)
    reference = write_reference(tmp_path / "run.toml", "--until-step", len(checksums))
    assert checksums == list_checksums(reference)
    assert "once it has started" in run_cli("pool", peer.directory, "pause").stdout
    run_cli("pool", peer.directory, "resize", expected_status=2)


def test_pause_stops_the_pilots_of_a_lone_lab_until_it_resumes(tmp_path):
    launcher = LauncherConfig(kind="external", worker_memory=WORKER_MEMORY)
    with create_mesh(tmp_path, [1], launcher=launcher) as mesh:
        mesh.wait_for_step(0)
        peer, pool = mesh.peers[0], ExternalPool(mesh.peers[0], "rlimit")
        pilot = pool.start_pilot("worker")
        try:
            wait_for_progress(peer)
            run_cli("pool", peer.directory, "pause")
            wait_for_status(
                peer, lambda status: status.seconds_since_commit > 4 and status.refusals
            )
            assert not any(get_status(peer).pool["workers"].values())
            run_cli("pool", peer.directory, "resume")
            wait_for_progress(peer)
        finally:
            pilot.stop()


def test_labs_at_their_limits_only_vote_also_after_a_restart(tmp_path):
    mesh = create_mesh(tmp_path, [1, 1, 1])
    limited, closed, working = mesh.peers
    append_text(limited.directory / "peer.toml", f"[limits]\ncore_hours = {6 / 3600}\n")
    start, end = (datetime.datetime.now() + datetime.timedelta(hours=h) for h in (2, 3))
    append_text(closed.directory / "peer.toml", f'[limits]\nhours = "{start:%H:%M}-{end:%H:%M}"\n')
    with mesh:
        wait_for_status(
            limited, lambda status: "core_hours" in (status.pool_limit.suspension or "")
        )
        wait_for_workers(limited, 0)
        limited.send_signal(signal.SIGTERM)
        limited.wait_for_exit()
        limited.start()
        wait_for_progress(*mesh.peers)
        for peer in (limited, closed):
            assert_only_votes(peer)
        wait_for_status(working, lambda status: all(m.is_voting for m in status.members))
    usage = read_usage(mesh.directory)
    assert usage["peer-0"]["held_core_hours"] * 3600 >= 6
    assert usage["peer-1"]["held_core_hours"] == usage["peer-1"]["tokens"] == 0


def test_every_peer_has_the_same_totals_and_they_add_up_to_the_run(tmp_path):
    with create_mesh(tmp_path, [1, 1, 0], until_step=60) as mesh:
        mesh.wait_for_step(1)
        kill_peer(mesh.peers[2])
        mesh.wait_for_step()
        mesh.peers[2].start()
        mesh.wait_for_step()

        def list_token_counts():
            return {tuple(m.total_tokens for m in get_status(p).members) for p in mesh.peers}

        wait_until(lambda: [sum(n or 0 for n in c) for c in list_token_counts()] == [60 * 7 * 16])
    views = [read_usage(peer.directory) for peer in mesh.peers]
    assert len({tuple(row["tokens"] for row in view.values()) for view in views}) == 1
    usage = read_usage(mesh.directory)
    assert 0 < usage["peer-0"]["useful_core_hours"] < usage["peer-0"]["held_core_hours"]
    assert usage["peer-2"]["received_bytes"] > usage["peer-2"]["pool_received_bytes"] == 0
    assert not any(
        row["tokens"] for row in read_usage(mesh.directory, "--until", "2020-01-01").values()
    )
    rows = list(csv.DictReader(run_cli("usage", mesh.directory, "--csv").stdout.splitlines()))
    assert [int(row["tokens"]) for row in rows] == [row["tokens"] for row in usage.values()]
    assert "Core-hours" in run_cli("usage", mesh.directory).stdout
    assert "--since" in run_cli("usage", mesh.directory, "--since", "x", expected_status=2).stderr


def test_core_time_of_a_stall_outlasts_a_restart(tmp_path):
    with create_mesh(tmp_path, [1, 0]) as mesh:
        peer, voter = mesh.peers
        wait_for_progress(peer)
        voter.send_signal(signal.SIGSTOP)
        held_s = get_status(peer).members[0].core_seconds + 10
        wait_for_status(peer, lambda status: status.members[0].core_seconds > held_s)
        peer.send_signal(signal.SIGTERM)
        peer.wait_for_exit()
        assert read_usage(peer.directory)["peer-0"]["held_core_hours"] * 3600 >= held_s
        peer.start()
        voter.send_signal(signal.SIGCONT)
        for _ in range(2):
            wait_for_progress(peer)
    steps = map(json.loads, run_cli("log", peer.directory, "--json").stdout.splitlines())
    assert sum(s["labs"].get("peer-0", {}).get("core_seconds", 0) for s in steps) > 0.9 * held_s


@pytest.mark.parametrize(
    ("hours", "open_hours"),
    [("19:00-07:00", [0, 6, 19, 23]), ("07:00-19:00", [7, 18]), ("19:00-24:00", [19, 23])],
)
def test_hours_include_their_start_and_may_span_midnight(hours, open_hours):
    limits, times = LimitsConfig(hours=hours), [0, 6, 7, 18, 19, 23]
    reasons = {h: limits.find_reached_limit(0, datetime.datetime(2027, 1, 1, h)) for h in times}
    assert [hour for hour, reason in reasons.items() if not reason] == open_hours


@pytest.mark.parametrize("hours", ["", "19-7", "25:00-07:00", "07:00-07:00"])
def test_invalid_hours_are_refused(hours):
    with pytest.raises(ValueError, match="19:00-07:00"):
        LimitsConfig(hours=hours)
