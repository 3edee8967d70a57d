"""What a fork inherits from its parent: amendments, members and addresses."""

import pytest

from burstmesh.config.members import load_members
from burstmesh.config.peer import StorageConfig
from burstmesh.directory.members import read_membership
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.storage.files import create_directory
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import is_abbreviated
from burstmesh.storage.reader import StoredRun, read_steps
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, create_run, run_cli


def create_mesh(directory, worker_counts, **changes):
    run = create_run(directory, steps=1000, model={"layers": 1}, **changes)
    storage = StorageConfig(keep_interval_steps=4, snapshot_interval_steps=2)
    settings = MeshSettings(worker_counts=worker_counts, storage=storage)
    return LocalMesh(run, directory / "mesh", settings)


def fork_peer(peer, step, *options):
    """Return the fork's peer, and the command's output."""
    directory = peer.directory.parents[1] / "fork" / peer.name
    output = run_cli("fork", peer.directory, "--step", step, "--dir", directory, *options).stdout
    return LocalPeer(directory, (), ()), output


def approve_rates(peer, rates):
    """Approve a list that sets each learning rate from its step."""
    path = peer.directory / "run.toml"
    path.write_text(path.read_text().split("[[amendments]]")[0])
    for step, rate in rates.items():
        append_text(path, f"[[amendments]]\nfrom_step = {step}\noptimizer.learning_rate = {rate}\n")
    run_cli("amend", peer.directory)


def get_rate(peer, step):
    return read_steps(peer.directory)[step - 1].learning_rate


@pytest.mark.parametrize("abbreviates_changes", [False, True], ids=["new log", "format 2 log"])
def test_fetching_lab_amends_a_fork_from_an_archived_step(tmp_path, abbreviates_changes):
    holder, fetcher = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        approve_rates(peer, {2: 2e-3})
    with run_peers(peers, until_step=8):
        pass
    fingerprint = StoredRun(fetcher.directory).identity.fingerprint
    log = RecordLog(create_directory(fetcher.directory / "data"), fingerprint)
    if abbreviates_changes:
        log.list_amendment_changes = lambda last_step: {}
    log.archive_before(8, ())
    assert is_abbreviated(log.read_record(4))
    forks = [fork_peer(holder, 4)[0], fork_peer(fetcher, 4, "--fetch")[0]]
    for fork in forks:
        assert "from_step = 2" in run_cli("amend", fork.directory, "--list").stdout
        approve_rates(fork, {2: 2e-3, 5: 1e-5})
    with run_peers(forks, until_step=5):
        assert get_rate(forks[1], 5) <= 1e-5 < get_rate(holder, 5)


def test_fork_waits_until_a_majority_approves_one_list(tmp_path):
    amendments = [{"from_step": 6, "optimizer": {"learning_rate": 0.05}}]
    peers = create_mesh(tmp_path, [1, 0, 0], amendments=amendments).peers
    with run_peers(peers, until_step=4):
        pass
    forks = [fork_peer(peer, 4)[0] for peer in peers]
    approve_rates(forks[0], {5: 1e-4})
    approve_rates(forks[1], {5: 1e-5})

    def is_decided_or_waiting():
        statuses = [fork.get_status() for fork in forks]
        return all(s and (s.step > 4 or "list of amendments" in s.waiting_for) for s in statuses)

    with run_peers([], until_step=6, other_peers=forks):
        wait_until(is_decided_or_waiting)
        approve_rates(forks[1], {5: 1e-4})
        wait_until(lambda: forks[2].has_step(6))
    assert get_rate(forks[2], 6) <= 1e-4


def test_fork_keeps_its_addresses_and_needs_no_departed_lab(tmp_path):
    *peers, leaver = create_mesh(tmp_path, [1, 0, 0, 0]).peers
    with run_peers([*peers, leaver], until_step=4):
        pass
    for peer in peers:
        run_cli("members", "remove", peer.directory, leaver.name)
    # With `leaver`, step 5 could commit before the third approver is reachable.
    with run_peers(peers, until_step=6):
        assert read_membership(peers[0].directory)[0] == 5
    forks, outputs = zip(*(fork_peer(peer, 4) for peer in peers), strict=True)
    assert f"burstmesh members remove {forks[0].directory} {leaver.name}" in outputs[0]
    for path in tmp_path.glob("fork/*/*.toml"):
        if path.name in ("members.toml", "peer.toml"):
            path.write_text(path.read_text().replace("127.0.0.1:", "127.0.0.2:"))
    with run_peers(forks, until_step=6):
        pass
    for fork in forks:
        run_cli("members", "remove", fork.directory, leaver.name)
    members_path = forks[0].directory / "members.toml"
    with run_peers(forks, until_step=8):
        wait_until(lambda: "membership_step = 7" in members_path.read_text())
    assert [member.address[:10] for member in load_members(members_path)] == ["127.0.0.2:"] * 3
    with run_peers(forks, until_step=9):
        pass
