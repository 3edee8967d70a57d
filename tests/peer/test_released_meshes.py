"""The whole directories of three members, as each earlier release wrote them, still resume.

Each commit in released-meshes.tar.xz ran `init` on format-1/run.toml, and its peers with
`snapshot_interval_steps` = 3 and `--until-step 5`. So did those in later-released-meshes.tar.xz,
where 4aa466f6 also wrote a lone member, an amended fork after step 3, and a Llama run with Muon,
the gradient delay and a longer context from step 7. Never regenerate the archives.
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
LATER_ARCHIVE_PATH = Path(__file__).with_name("later-released-meshes.tar.xz")
LATER_STEP_8_CHECKSUMS = {
    "123f9b9": "34353b93e4af096b8d24a2c6b9d0d379bf391db4796ebcafe3f5c3b4770c51fb",
    "4aa466f6": "34353b93e4af096b8d24a2c6b9d0d379bf391db4796ebcafe3f5c3b4770c51fb",
    "4aa466f6-lone": "34353b93e4af096b8d24a2c6b9d0d379bf391db4796ebcafe3f5c3b4770c51fb",
    "4aa466f6-fork": "abe9c3523909173acd82129426f2a035f5e7a5b53013375529be032e21135e42",
    "4aa466f6-muon": "e171ce7601f499033c528c8fde58064c7a4ea0eef6e897f09efac9efb4f07c29",
}
"""From each commit's own peers, which continued after the archive was made."""


@pytest.mark.parametrize("commit", STEP_8_CHECKSUMS | LATER_STEP_8_CHECKSUMS)
def test_mesh_of_a_release_resumes_with_its_checksums(tmp_path, commit):
    archive_path = ARCHIVE_PATH if commit in STEP_8_CHECKSUMS else LATER_ARCHIVE_PATH
    expected_checksum = (STEP_8_CHECKSUMS | LATER_STEP_8_CHECKSUMS)[commit]
    peers = extract_histories(tmp_path, archive_path)[commit]
    with run_peers(peers, until_step=8):
        pass
    for peer in peers:
        assert "starts after step 5" in peer.read_output()
        assert list_checksums(peer.directory)[7:] == [expected_checksum]
    assert "8 steps, intact" in run_cli("verify", *(peer.directory for peer in peers)).stdout
