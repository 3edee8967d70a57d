"""A peer with the right key but another history changes nothing in a mesh of real processes."""

from burstmesh.config.members import FOUNDERS_FILE_NAME, load_founders_id
from burstmesh.local.mesh import LocalPeer
from tests.peer.test_approvals import approve_rate, copy_directory, create_mesh
from tests.peer.test_upgrades import stage_upgrade
from tests.storage.test_store import flip_byte
from tests.support.meshes import run_peers, wait_until
from tests.support.running_peers import wait_for_status
from tests.support.runs import list_checksums, run_cli


def test_member_with_an_abandoned_history_exits_and_the_majority_stays(tmp_path):
    *majority, stale = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for step in (2, 5, 7):
        with run_peers(peers, until_step=step):
            pass
        for peer in peers:
            copy_directory(peer.directory, tmp_path / f"backup-{peer.name}-{step}")
    for peer in peers:
        copy_directory(tmp_path / f"backup-{peer.name}-2", peer.directory)
        approve_rate(peer, 4)
    with run_peers(peers, until_step=5):
        pass
    # Without workers, they stay behind the longer history.
    majority = [LocalPeer(peer.directory, [], ["--workers", "0"]) for peer in majority]
    with run_peers([], until_step=7, other_peers=majority):
        wait_until(lambda: all(peer.has_step(5) for peer in majority))
        for step in (5, 7):
            copy_directory(tmp_path / f"backup-{stale.name}-{step}", stale.directory)
            with run_peers([], until_step=7, other_peers=[stale]):
                wait_until(lambda: stale.process.poll() is not None)
                assert stale.wait_for_exit() == 2
            assert "step 5 contradicts the log" in stale.read_output()
            assert all(peer.has_step(5) for peer in majority)


def test_lagging_member_copies_no_abandoned_history(tmp_path):
    healthy, lagging, stale = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for step in (2, 7):
        with run_peers(peers, until_step=step):
            pass
        for peer in peers:
            copy_directory(peer.directory, tmp_path / f"backup-{peer.name}-{step}")
    for peer in peers:
        copy_directory(tmp_path / f"backup-{peer.name}-2", peer.directory)
        approve_rate(peer, 4)
    with run_peers(peers, until_step=2):
        pass
    with run_peers([healthy, stale], until_step=5):
        checksums = list_checksums(healthy.directory)
    copy_directory(tmp_path / f"backup-{stale.name}-7", stale.directory)
    with run_peers([], until_step=7, other_peers=[lagging, stale]):
        wait_for_status(lagging, lambda status: "log contradicts" in status.waiting_for)
        assert len(list_checksums(lagging.directory)) == 2
        with run_peers([healthy], until_step=7):
            assert stale.wait_for_exit() == 2
            wait_until(lambda: lagging.has_step(7))
    assert list_checksums(lagging.directory)[:5] == checksums
    output = run_cli("verify", healthy.directory, stale.directory, expected_status=1).stdout
    assert "differ at step" in output


def test_verify_reports_a_corrupt_log_tail_and_a_start_repairs_it(tmp_path):
    """The first start's fences are in the tail at step 0, and in the record of step 1 at step 2."""
    peer, _ = peers = create_mesh(tmp_path, [1, 0]).peers
    for step in (0, 2):
        with run_peers(peers, until_step=step):
            pass
        flip_byte(peer.directory / "data/log-tail", 40)
        output = run_cli("verify", peer.directory, expected_status=1).stdout
        assert "the file log-tail is corrupt" in output
        with run_peers(peers, until_step=step):
            pass
        run_cli("verify", *(peer.directory for peer in peers))


def test_two_peers_that_contradict_each_other_report_a_stall(tmp_path):
    _, stale = peers = create_mesh(tmp_path, [1, 0]).peers
    for step in (2, 5):
        with run_peers(peers, until_step=step):
            pass
        for peer in peers:
            copy_directory(peer.directory, tmp_path / f"backup-{peer.name}-{step}")
    for peer in peers:
        copy_directory(tmp_path / f"backup-{peer.name}-2", peer.directory)
        approve_rate(peer, 4)
    with run_peers(peers, until_step=5):
        pass
    copy_directory(tmp_path / f"backup-{stale.name}-5", stale.directory)

    def is_contradiction_reported(peer):
        status = peer.get_status()
        if not status or "log contradicts" not in status.waiting_for:
            return False
        assert (status.state, status.is_current) == ("stalled", False)
        return True

    with run_peers([], until_step=5, other_peers=peers):
        wait_until(lambda: all(map(is_contradiction_reported, peers)))


def test_upgrade_of_a_mesh_with_equal_keys_does_not_count(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    path = peers[1].directory / FOUNDERS_FILE_NAME
    path.write_text(path.read_text().replace(load_founders_id(path), 16 * "0"))
    for peer in peers:
        stage_upgrade(peer, 500)
    with run_peers([], until_step=1, other_peers=peers):
        wait_until(lambda: all(peer.get_status() for peer in peers))
        # A peer handles the note of a refusal before it logs the reason.
        wait_until(lambda: any("founders.toml differs" in peer.read_output() for peer in peers))
        for peer in peers:
            assert (
                f"1 of 2, needs 2: {peer.name}\n"
                in run_cli("amend", peer.directory, "--pending").stdout
            )


def test_peers_with_equal_keys_and_another_founders_id_link_only_with_one_file(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    text = (path := second.directory / FOUNDERS_FILE_NAME).read_text()
    path.write_text(text.replace(load_founders_id(path), 16 * "0"))
    with run_peers([], until_step=1, other_peers=peers):
        wait_until(lambda: all((peer.directory / "peer.log").exists() for peer in peers))
        wait_until(lambda: "founders.toml differs" in first.read_output() + second.read_output())
    path.write_text(text)
    with run_peers(peers, until_step=1):
        pass
