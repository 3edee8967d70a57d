"""A restored directory readmits no host that its lab has excluded since the backup."""

from tests.peer.test_approvals import create_mesh
from tests.support.credentials import remove_boot_files
from tests.support.decisions import EXCLUSION, load_fault_records, save_fault_records, wait_for_logs
from tests.support.guests import copy_directory
from tests.support.meshes import run_peers
from tests.support.runs import run_cli


def test_log_returns_an_exclusion_and_its_end_after_a_restore_and_a_reboot(tmp_path):
    peer, other = peers = create_mesh(tmp_path, [1, 0]).peers

    def list_excluded_hosts(step, backup=None):
        if backup:
            remove_boot_files(copy_directory(backup, peer.directory))
        with run_peers(peers, until_step=step):
            wait_for_logs(peer.directory, other.directory)
            return list(peer.get_status().pool["excluded_hosts"])

    initial = copy_directory(peer.directory, tmp_path / "initial")
    save_fault_records(peer.directory)
    assert list_excluded_hosts(1) == list_excluded_hosts(2, initial) == ["faulty"]
    excluded = copy_directory(peer.directory, tmp_path / "excluded")
    run_cli("readmit", peer.directory, "faulty")
    assert list_excluded_hosts(3) == list_excluded_hosts(4, excluded) == []


def test_lone_member_and_its_fork_have_the_exclusions_of_its_log(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    save_fault_records(peer.directory)
    with run_peers([peer], until_step=1):
        pass
    for path in peer.directory.glob("requests*.json"):
        path.unlink()
    run_cli("fork", peer.directory, "--step", 1, "--dir", tmp_path / "fork")
    assert load_fault_records(tmp_path / "fork").exclusions == (EXCLUSION,)
    with run_peers([peer], until_step=2):
        assert list(peer.get_status().pool["excluded_hosts"]) == ["faulty"]
