"""A mesh with pending approvals resumes with its checksums, and its labs approve again.

pending-approvals/ holds three members after step 2, as commit 123f9b9 wrote them. Never regenerate
it. Its keys serve only this test. All ledgers have a's approvals of an amendment and of an upgrade,
and b's of the removal of c. After the peers had stopped, c joined that removal with
`amend --approve`, and b withdrew it, so only their own TOML files have those two decisions.
"""

import shutil
from pathlib import Path

import pytest

from burstmesh.config.peer import load_peer_config
from burstmesh.directory.members import read_membership
from burstmesh.local.mesh import LocalPeer
from tests.peer.test_approvals import create_mesh
from tests.support.decisions import wait_for_logs
from tests.support.meshes import run_peers
from tests.support.runs import list_checksums, run_cli

FIXTURE_DIRECTORY = Path(__file__).with_name("pending-approvals")

# These two values are from commit 123f9b9.
AMENDMENT_DIGEST = "ecf13e76"
STEP_8_CHECKSUM = "63ef0a6d3989304b9a439856ada843883a73a64079f5b8119d01055dbd5eb2b3"


@pytest.fixture
def peers(tmp_path):
    directory = shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "stored")
    replacements = {"/tmp/pending-approvals": str(directory)}
    for port, peer in enumerate(create_mesh(tmp_path, [0, 0, 0]).peers, 9471):
        replacements[f"127.0.0.1:{port}"] = load_peer_config(peer.directory).listen
    for name in ("run.toml", "peer.toml", "members.toml", "upgrade-approval.toml"):
        for path in directory.glob(f"*/{name}"):
            for old, new in replacements.items():
                path.write_text(path.read_text().replace(old, new))
    return [LocalPeer(directory / name, [], ["--workers", str(int(name == "a"))]) for name in "abc"]


def test_stored_mesh_resumes_with_its_checksums_and_says_that_approvals_lapse(peers):
    first, second, _ = peers
    with run_peers(peers, until_step=4):
        pending = run_cli("amend", first.directory, "--pending").stdout
    assert "as of step 4: 0" in pending
    for peer in peers:
        assert not list(peer.directory.glob("*approval*"))
        assert "pending approvals, unused tokens and staged upgrade lapse" in peer.read_output()
    with run_peers([first, second], until_step=4):
        assert AMENDMENT_DIGEST in run_cli("amend", first.directory).stdout
        wait_for_logs(first.directory, second.directory)
        run_cli("amend", second.directory, "--approve", AMENDMENT_DIGEST)
    with run_peers([first, second], until_step=8):
        assert list_checksums(second.directory)[-1] == STEP_8_CHECKSUM
    assert read_membership(first.directory)[0] == 0
