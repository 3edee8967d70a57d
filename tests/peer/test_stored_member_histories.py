"""Runs whose members commit 123f9b9 changed, or whose steps it discarded, still resume."""

import pytest

from burstmesh.config.members import load_fork_id
from burstmesh.directory.fork import fork_run
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.identity import FORMAT_VERSION, read_format_version
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.running_peers import wait_for_status
from tests.support.runs import list_checksums, run_cli

# These values are from commit 123f9b9.
STEP_12_CHECKSUMS = {
    "grown": "778a93da76283128e0997131750df4df7accbd0bc90e972902f16aef942b0da8",
    "fork": "9a5559d72fb7a1f4fa7a983300c40035b80bd69aaf94cfc33a80f983cbb33d9d",
    "shrunk": "c1deabd33d3b7921311c472d35cc3c97910c1392c309690187cb023b29c44829",
    "discarded": "256dce3628b9b879f0b2a86bf1be53e0105fe78047a5c2501426efb53858e7e4",
}


@pytest.mark.parametrize("name", STEP_12_CHECKSUMS)
def test_stored_run_resumes_with_its_checksums(tmp_path, name):
    peers = extract_histories(tmp_path)[name]
    with run_peers(peers, until_step=12):
        pass
    assert list_checksums(peers[0].directory)[11:] == [STEP_12_CHECKSUMS[name]]
    assert "12 steps, intact" in run_cli("verify", *(peer.directory for peer in peers)).stdout


def test_late_fork_has_the_id_of_the_stored_one(tmp_path):
    histories = extract_histories(tmp_path)
    fork_run(histories["grown"][2].directory, 8, tmp_path / "late")
    expected_id = load_fork_id(histories["fork"][0].directory / "founders.toml")
    assert load_fork_id(tmp_path / "late/founders.toml") == expected_id


def test_start_raises_the_format(tmp_path):
    first = extract_histories(tmp_path)["grown"][0]
    data_directory = DiskDirectory(first.directory / "data")
    assert read_format_version(data_directory) == 3
    with run_peers([], until_step=9, other_peers=[first]):
        wait_for_status(first, lambda status: status.waiting_for.startswith("no majority"))
    assert read_format_version(data_directory) == FORMAT_VERSION
