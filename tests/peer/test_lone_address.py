"""A lone member whose data predates its change of address names a remedy that works."""

import shutil

import pytest

from burstmesh.local.mesh import LocalPeer
from tests.support.member_histories import reserve_address
from tests.support.meshes import run_peers
from tests.support.runs import list_checksums, run_cli, write_run


def train_until(directory, step):
    with run_peers([LocalPeer(directory, [], ["--workers", "1"])], until_step=step):
        pass


@pytest.mark.parametrize("restored_step", [0, 1], ids=["deleted", "restored"])
def test_data_from_before_a_change_of_address_has_a_remedy(tmp_path, restored_step):
    run_cli("init", write_run(tmp_path, steps=100), "--dir", tmp_path, "--peer", "ada")
    peer = tmp_path / "ada"
    train_until(peer, 1)
    shutil.copytree(peer / "data", tmp_path / "backup")
    train_until(peer, 3)
    run_cli("members", "replace", peer, "ada", "--address", reserve_address())
    train_until(peer, 8)
    checksums = list_checksums(peer)
    shutil.rmtree(peer / "data")
    if restored_step:
        shutil.copytree(tmp_path / "backup", peer / "data")
    result = run_cli("peer", peer, "--workers", 1, expected_status=2, timeout_s=180)
    if restored_step:
        assert "fork PEER_DIR --step 1 " in result.stderr
        run_cli("fork", peer, "--step", 1, "--dir", tmp_path / "new/ada")
    else:
        assert "init PEER_DIR/run.toml --peer NAME --dir NEW_DIR" in result.stderr
        run_cli("init", peer / "run.toml", "--peer", "ada", "--dir", tmp_path / "new")
    train_until(tmp_path / "new/ada", 8)
    assert list_checksums(tmp_path / "new/ada")[:8] == checksums[:8]
