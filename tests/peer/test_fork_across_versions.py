"""Two labs fork one step after a removal, one with commit ce3ffbc and one with this version."""

import shutil

import pytest

from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_id
from burstmesh.directory import fork
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.training.record import hash_bytes
from tests.peer.test_approvals import create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.support.meshes import run_peers
from tests.support.runs import append_text, list_checksums, run_cli

OTHER_FORK_ID = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the id of ce3ffbc covers the departed members"
)


def derive_released_fork_id(parent_fork_id, fork_point, name):
    key = (parent_fork_id, fork_point.step, name, *fork_point.departed)
    return hash_bytes(ascii(key).encode()).hex()[:16]


@pytest.mark.parametrize("is_file_copied", [True, pytest.param(False, marks=OTHER_FORK_ID)])
def test_forks_of_two_versions_are_one_run(tmp_path, monkeypatch, is_file_copied):
    first, second, removed = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for peer in (first, second):
        append_text(peer.directory / "peer.toml", "[storage]\nkeep_interval_steps = 1\n")
    with run_peers(peers, until_step=1):
        pass
    for peer in (first, second):
        run_cli("members", "remove", peer.directory, removed.name)
    with run_peers([first, second], until_step=3):
        pass
    with monkeypatch.context() as patch:
        patch.setattr(fork, "derive_fork_id", derive_released_fork_id)
        early = fork_peer(first, 1)
    late = fork_peer(second, 1)
    if is_file_copied:
        shutil.copy(early.directory / FOUNDERS_FILE_NAME, late.directory)
        shutil.rmtree(late.directory / DATA_DIRECTORY_NAME)
    assert len({load_fork_id(peer.directory / FOUNDERS_FILE_NAME) for peer in (early, late)}) == 1
    with run_peers([early, late], until_step=3):
        assert list_checksums(early.directory) == list_checksums(late.directory)
