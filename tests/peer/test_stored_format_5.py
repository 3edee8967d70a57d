"""The whole directories that commit c352daf4 wrote resume with their checksums and decisions.

| Directory | Members | Last step | History |
|---|---|---|---|
| mesh, lone | a, b, c; a | 5 | format-1/run.toml with 12 steps |
| muon | a, b, c | 5 | An int8 Llama with Muon and the delay, whose context grows in step 7 |
| fork, lone-fork | a, b, c; a | 5 | Forks after step 3, which amended step 4 |
| unstarted-fork | a, b, c | 5 | A fork after step 5, whose peers have never run |
| shrunk | a, b | 5 | c was removed after step 2 |
| killed | a, b, c | 4 | All peers got SIGKILL during step 5 of 40 |
| decisions | a, b, c | 5 | c joined by invitation after step 2, and step 5 was amended |

In `decisions`, a has also approved an amendment of step 11, invited d, excluded a host, and issued
three credentials for 100 years, of which it revoked two. Never regenerate the archive. Its keys
serve only these tests.
"""

from pathlib import Path

import pytest

from burstmesh.directory.decisions import read_decisions
from tests.support.credentials import dial_pool
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.running_peers import get_status
from tests.support.runs import list_checksums, run_cli

ARCHIVE_PATH = Path(__file__).with_name("c352daf4-meshes.tar.xz")
UNAMENDED_CHECKSUM = "b65fe04ce67bcfe6417fc48ec52b5ddee6e4f5d38b7b48384e72764a9dc18ba0"
LAST_CHECKSUMS = {
    "mesh": UNAMENDED_CHECKSUM,
    "lone": UNAMENDED_CHECKSUM,
    "muon": "ae0f301b8aaf2bc9a7733532aca53ec996340733db5f2b354abd7102fe486b9a",
    "fork": "5901306eee6e94c3af1b1af150d2d6cc23e38c10802ab5d5b9a5c22814b340f3",
    "lone-fork": "bd6aa58c89d35e13c0ec546fbfdb98946e6b834ea1b9132ad77c5e804941db3a",
    "unstarted-fork": UNAMENDED_CHECKSUM,
    "shrunk": UNAMENDED_CHECKSUM,
    "killed": "8d7257794a72b5ee1c396766457d858ef46f41552a6f8a931c7f84533c6ef031",
    "decisions": "6e0a6dd976e335eb63276604ae8221b725c41b20ca290268bc9f73972a5a1e1e",
}
"""From that commit's own peers, which continued to the last step after the archive was made."""


@pytest.mark.parametrize("name", LAST_CHECKSUMS)
def test_stored_run_resumes_with_its_checksums(tmp_path, name):
    last_step = 40 if name == "killed" else 12
    peers = extract_histories(tmp_path, ARCHIVE_PATH)[name]
    with run_peers(peers, until_step=last_step):
        pass
    for peer in peers:
        assert list_checksums(peer.directory)[last_step - 1 :] == [LAST_CHECKSUMS[name]]
    output = run_cli("verify", *(peer.directory for peer in peers)).stdout
    assert f"{last_step} steps, intact" in output


def test_stored_decisions_stay_in_effect(tmp_path):
    peers = extract_histories(tmp_path, ARCHIVE_PATH)["decisions"]
    first = peers[0]
    with run_peers(peers, until_step=6):
        outcomes = {
            path.stem: dial_pool(first, path) for path in tmp_path.glob("decisions/*.credential")
        }
        assert list(get_status(first).pool["excluded_hosts"]) == ["faulty-host"]
        pending = run_cli("amend", first.directory, "--pending").stdout
    assert outcomes == {"valid": "admitted", "revoked": "revoked", "earlier-generation": "revoked"}
    assert "as of step 6: 0" in pending
    assert "pending approvals, unused tokens and staged upgrade lapse" in first.read_output()
    lab = read_decisions(peers[1].directory).state.get_lab("a")
    assert lab.exclusions and lab.revocations and "d" not in lab.invitations
    members = run_cli("members", "list", first.directory).stdout
    assert [line.split()[0] for line in members.splitlines()] == ["a", "b", "c"]
    assert "from_step = 5" in run_cli("amend", first.directory, "--list").stdout
