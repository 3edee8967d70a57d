"""The whole directories of three members, as each earlier release wrote them, still resume.

Each commit in released-meshes.tar.xz ran `init` on format-1/run.toml, and its peers with
`snapshot_interval_steps` = 3 and `--until-step 5`. Never regenerate the archive.
"""

from pathlib import Path

import pytest

from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import list_checksums, run_cli

ARCHIVE_PATH = Path(__file__).with_name("released-meshes.tar.xz")
STEP_8_CHECKSUMS = {
    "5307996": "44fc1617144256d1aa671343bd038de5fff770b72230f7b1e14a8b248df08ea1",
    "b4e17e2": "44fc1617144256d1aa671343bd038de5fff770b72230f7b1e14a8b248df08ea1",
    "ce3ffbc": "3662abf4f6270b357e34807dc58587e69c61da0ead06c3d476fa1cf106a948e9",
}
"""From each commit's reference run."""


@pytest.mark.parametrize("commit", STEP_8_CHECKSUMS)
def test_mesh_of_a_release_resumes_with_its_checksums(tmp_path, commit):
    peers = extract_histories(tmp_path, ARCHIVE_PATH)[commit]
    with run_peers(peers, until_step=8):
        pass
    for peer in peers:
        assert "starts after step 5" in peer.read_output()
        assert list_checksums(peer.directory)[7:] == [STEP_8_CHECKSUMS[commit]]
    assert "8 steps, intact" in run_cli("verify", *(peer.directory for peer in peers)).stdout
