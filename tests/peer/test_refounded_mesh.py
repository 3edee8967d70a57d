"""A mesh or fork that is made again with the same keys ignores its predecessor's members."""

import shutil

import pytest

from burstmesh.config.members import format_members, load_members, load_membership_step
from burstmesh.peer.vote_digest import MemberDigests
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers
from tests.support.runs import run_cli, write_run


def open_digests(directory):
    """Return the membership step with which a peer in `directory` starts."""
    digests = MemberDigests(directory, bytes(32))
    step = load_membership_step(digests.find_latest_members())
    digests.open_directory()
    return step


def clear_directory(directory):
    """The directory stays, or any peer on this machine could remove its digest as an orphan."""
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def change_members(directory, step):
    path = directory / "members.toml"
    path.write_text(format_members(load_members(path), step))
    assert open_digests(directory) == step


@pytest.mark.parametrize("name", ["mesh", "other"])
@pytest.mark.parametrize(("source", "expected_step"), [("init", 0), ("rejoin", 7), ("backup", 7)])
def test_only_a_founding_init_starts_without_the_later_members(
    tmp_path, source, expected_step, name
):
    def create_directory(parent, *options):
        shutil.copytree(tmp_path / "keys", parent, dirs_exist_ok=True)
        run_cli("init", run_path, "--dir", parent, "--peer", "a=127.0.0.1:1", *options)

    run_path, directory = write_run(tmp_path), tmp_path / name / "a"
    run_cli("keygen", "a", "--dir", tmp_path / "keys")
    create_directory(tmp_path / "mesh")
    backup = shutil.copytree(tmp_path / "mesh", tmp_path / "backup")
    change_members(tmp_path / "mesh/a", 7)
    if name == "mesh":
        clear_directory(directory)
    if source == "backup":
        shutil.copytree(backup, directory.parent, dirs_exist_ok=True)
    else:
        options = ["--founders", backup / "a/founders.toml"] if source == "rejoin" else []
        create_directory(directory.parent, *options)
    assert [open_digests(directory) for _ in range(2)] == [expected_step] * 2


def test_fork_that_is_made_again_starts_without_the_later_members(tmp_path):
    peers, directory = create_mesh(tmp_path, [1]).peers, tmp_path / "fork"
    with run_peers(peers, until_step=1):
        pass
    for _ in range(2):
        run_cli("fork", peers[0].directory, "--step", 1, "--dir", directory)
        assert [open_digests(directory) for _ in range(2)] == [0, 0]
        change_members(directory, 7)
        clear_directory(directory)
