"""Old copies of a peer's directory: moved away from, or restored from a backup."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from burstmesh.config.members import Member, load_membership_step
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.peer import directory_copies
from burstmesh.peer.birth_time import read_birth_time_ns
from burstmesh.peer.directory_copies import VoteLocation, infer_missing_location
from burstmesh.peer.member_notices import format_notice, parse_notice
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.peer.vote_digest import MEMBER_ID_LINK_NAME, MemberDigests, get_vote_digest_path
from burstmesh.storage.files import create_directory
from burstmesh.storage.reader import read_steps
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME, VoteFile
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.running_peers import start_joiner, wait_for_progress, wait_for_status
from tests.support.runs import create_run, run_cli

RUN_KEY = bytes(32)


def open_vote_file(directory, run_key=RUN_KEY):
    digests, data_directory = (
        MemberDigests(directory, run_key),
        create_directory(directory / "data"),
    )
    digests.remove_other_digests(data_directory)
    return VoteFile(data_directory, digests.open_directory())


@pytest.fixture
def original(tmp_path):
    """The files that identify a member, and one vote."""
    (directory := tmp_path / "original").mkdir()
    for name in ("certificate.pem", "founders.toml"):
        (directory / name).write_text(str(tmp_path))
    open_vote_file(directory).write(b"first vote")
    return directory


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_start_of_a_copy_voids_the_digest_of_its_original(original, tmp_path, is_earlier_release):
    assert open_vote_file(original).is_current
    if is_earlier_release:
        (get_vote_digest_path(original) / MEMBER_ID_LINK_NAME).unlink()
    copy = shutil.copytree(original, tmp_path / "copy")
    open_vote_file(copy).write(b"second vote")
    shutil.rmtree(copy)
    assert not open_vote_file(original).is_current


def test_another_run_of_the_same_key_voids_no_digest(original, tmp_path):
    open_vote_file(shutil.copytree(original, tmp_path / "other"), b"another run").write(b"vote")
    assert open_vote_file(original).is_current


@pytest.mark.parametrize("is_deleted", [False, True])
def test_digest_of_a_hidden_directory_is_no_orphan(original, tmp_path, is_deleted):
    """Another directory at an ancestor's path stands for another mount."""
    hidden = shutil.copytree(original, tmp_path / "mount" / "peer")
    open_vote_file(hidden, b"another run").write(b"vote")
    if is_deleted:
        shutil.rmtree(hidden)
    else:
        (tmp_path / "empty").mkdir()
        (tmp_path / "mount").rename(tmp_path / "covered")
        (tmp_path / "empty").rename(tmp_path / "mount")
    open_vote_file(original)
    assert get_vote_digest_path(hidden).exists() != is_deleted


def test_own_members_file_keeps_its_relative_path(original, monkeypatch):
    """The peer warns if it gets another path than its own."""
    (original / "members.toml").write_text("members = []")
    monkeypatch.chdir(original.parent)
    directory = Path(original.name)
    assert MemberDigests(directory, RUN_KEY).find_latest_members() == directory / "members.toml"


def test_notice_is_valid_only_for_its_run_recipient_and_step():
    member, other = (Member(name=name, certificate=name) for name in "ab")
    notice = format_notice(RUN_KEY, member, 7)
    assert parse_notice(RUN_KEY, member, notice) == 7
    assert parse_notice(RUN_KEY, other, notice) is None
    assert parse_notice(b"x" * 32, member, notice) is None
    assert [parse_notice(RUN_KEY, member, text) for text in ("9" + notice, "", "x")] == [None] * 3


def stop_peer(peer):
    peer.send_signal(signal.SIGTERM)
    peer.wait_for_exit()


def test_copy_on_another_machine_does_not_skip_recovery(tmp_path):
    run = create_run(tmp_path, steps=1_000_000, model={"layers": 1})
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        peer = mesh.peers[0]
        wait_until((peer.directory / "vote-location").exists)
        stop_peer(peer)
        copy = shutil.copytree(peer.directory, tmp_path / "copy")
        shutil.rmtree(get_vote_digest_path(peer.directory))  # It stays on the first machine.
        error = run_cli("peer", copy, "--trust-disk", expected_status=2, timeout_s=60).stderr
        assert "is a copy" in error

        mesh.peers[0] = peer = LocalPeer(copy, [], ["--workers", "1"])
        old_location = (copy / "vote-location").read_bytes()
        peer.start()
        wait_until(lambda: (copy / "vote-location").read_bytes() != old_location)
        stop_peer(peer)
        shutil.rmtree(get_vote_digest_path(copy))
        peer.command = [*peer.command, "--trust-disk"]
        peer.start()
        wait_for_progress(peer)


def test_copy_with_equal_inode_numbers_is_recognized(original, tmp_path):
    """Two new XFS volumes allocate equal numbers, like a copy onto the same directories."""
    VoteLocation(original).save_location()
    VoteLocation(original).check_not_copied()
    copy, path = shutil.copytree(original, tmp_path / "copy"), original / "founders.toml"
    ctime_ns = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == ctime_ns:  # The file system's clock is coarse.
        shutil.copytree(copy, original, dirs_exist_ok=True)
    with pytest.raises(InputError, match="is a copy"):
        VoteLocation(original).check_not_copied()


def test_copy_that_has_waited_in_recovery_does_not_skip_it(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until((directory / "vote-location").exists)
    copy = shutil.copytree(directory, tmp_path / "copy")
    shutil.rmtree(get_vote_digest_path(directory))  # It stays on the first machine.
    digest_path = get_vote_digest_path(copy) / VOTE_DIGEST_FILE_NAME

    def has_saved_vote():
        digests = digest_path.read_bytes() if digest_path.exists() else b""
        return any(digests) and read_votes(copy) != read_votes(directory)

    def read_votes(path):
        return VoteFile(create_directory(path / "data"), None).stored_state

    with run_peers([], until_step=2, other_peers=[LocalPeer(copy, [], ["--workers", "0"])]):
        wait_until(has_saved_vote)
    for path in (copy, shutil.copytree(copy, tmp_path / "second-copy")):
        with pytest.raises(InputError, match="is a copy"):
            Peer(path, PeerOptions(trust_disk=True))


def test_copy_that_omits_its_vote_location_is_recognized(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory, trusting = peers[0].directory, PeerOptions(trust_disk=True)
    with run_peers(peers, until_step=1):
        wait_until((directory / "vote-location").exists)
    shutil.rmtree(get_vote_digest_path(directory))  # It stays on the first machine.
    copy = shutil.copytree(directory, tmp_path / "copy")
    (copy / "vote-location").unlink()
    for _ in range(2):
        with pytest.raises(InputError, match="is a copy"):
            Peer(copy, trusting)
    (copy / "vote-location").unlink()  # As the error advises, once the original is deleted.
    Peer(copy, trusting)


def test_data_that_is_copied_into_an_earlier_directory_is_recognized(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory, trusting = peers[0].directory, PeerOptions(trust_disk=True)
    with run_peers(peers, until_step=1):
        wait_until((directory / "vote-location").exists)
    shutil.rmtree(get_vote_digest_path(directory))
    Peer(moved := shutil.copytree(directory, tmp_path / "moved"), PeerOptions())
    shutil.rmtree(get_vote_digest_path(moved))  # It stays on the second machine.
    shutil.copytree(moved / "data", directory / "data", dirs_exist_ok=True)
    for _ in range(2):
        with pytest.raises(InputError, match="is a copy"):
            Peer(directory, trusting)
    (directory / "vote-location").unlink()  # As the error advises, once the original is deleted.
    Peer(directory, trusting)


def wait_for_file_clock(path):
    """Wait until the file system's coarse clock has passed the present time."""
    now = time.time()
    wait_until(lambda: path.touch() or path.stat().st_ctime > now)


def test_copy_of_a_directory_that_only_earlier_releases_have_run_is_recognized(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until(lambda: read_steps(directory))
    for name in ("vote-location", "data/identity-copy", "data/start-location"):
        (directory / name).unlink(missing_ok=True)
    shutil.rmtree(get_vote_digest_path(directory))  # A reboot, and another machine for the copies.
    wait_for_file_clock(tmp_path / "clock")
    trusting, copy = PeerOptions(trust_disk=True), shutil.copytree(directory, tmp_path / "copy")
    for _ in range(2):
        with pytest.raises(InputError, match="is a copy"):
            Peer(copy, trusting)
    (copy / "vote-location").unlink()  # As the error advises, once the original is deleted.
    Peer(copy, trusting)

    shutil.rmtree(get_vote_digest_path(copy))
    Peer(directory, trusting)
    with pytest.raises(InputError, match="is a copy"):
        Peer(shutil.copytree(directory, tmp_path / "later-copy"), trusting)


@pytest.mark.parametrize("restored", ["nothing", "data", "all", "all_of_an_earlier_release"])
def test_restored_files_do_not_inherit_the_digest_of_deleted_ones(tmp_path, restored):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until(lambda: read_steps(directory) and (directory / "vote-location").exists())
    if restored == "all_of_an_earlier_release":
        for name in ("vote-location", "data/identity-copy", "data/start-location"):
            (directory / name).unlink()
        (get_vote_digest_path(directory) / "data-id").unlink(missing_ok=True)
    wait_for_file_clock(tmp_path / "clock")
    if restored != "nothing":
        path = directory / "data" if restored == "data" else directory
        shutil.copytree(path, tmp_path / "archive")
        shutil.rmtree(path)
        shutil.copytree(tmp_path / "archive", path)
    for _ in range(2):
        assert Peer(directory, PeerOptions())._vote_file.is_current == (restored == "nothing")


def test_trusted_start_on_another_machine_voids_the_digest_of_this_one(tmp_path):
    """The vote files stay unchanged, as if a restore in place had reverted them."""
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until(lambda: read_steps(directory) and (directory / "vote-location").exists())
    trusting, digest_path = PeerOptions(trust_disk=True), get_vote_digest_path(directory)
    for options in (trusting, PeerOptions()):
        assert Peer(directory, options)._vote_file.is_current
    first_machine = shutil.move(digest_path, tmp_path / "first-machine")
    wait_for_file_clock(tmp_path / "clock")
    Peer(directory, trusting)
    shutil.rmtree(digest_path)
    shutil.move(first_machine, digest_path)
    assert not Peer(directory, PeerOptions())._vote_file.is_current


@pytest.mark.parametrize("has_birth_times", [False, True])
def test_copy_with_equal_inode_numbers_that_omits_its_vote_location_is_recognized(
    original, tmp_path, monkeypatch, has_birth_times
):
    stat = Path.stat

    def stat_with_constant_inode(path, **options):
        status = stat(path, **options)
        return os.stat_result((status[0], 1, *status[2:]), {"st_ctime_ns": status.st_ctime_ns})

    monkeypatch.setattr(Path, "stat", stat_with_constant_inode)
    if not has_birth_times:
        monkeypatch.setattr(directory_copies, "read_birth_time_ns", lambda path: None)
    (original / "data/identity-copy").touch()
    VoteLocation(original)
    wait_for_file_clock(tmp_path / "clock")
    copy = shutil.copytree(original, tmp_path / "copy")
    for directory in (original, copy):
        location = VoteLocation(directory, infer_missing_location(directory))
        assert location.is_copy == (directory == copy)


@pytest.mark.parametrize(
    "deleted_names", [["vote-location"], ["vote-location", "data/start-location"]]
)
def test_changed_mode_is_accepted_once_the_location_is_deleted(tmp_path, deleted_names):
    if len(deleted_names) == 1 and not read_birth_time_ns(tmp_path):
        pytest.skip("the file system of tmp_path stores no birth times")
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory, trusting = peers[0].directory, PeerOptions(trust_disk=True)
    with run_peers(peers, until_step=1):
        wait_until((directory / "vote-location").exists)
    wait_for_file_clock(tmp_path / "clock")
    subprocess.run(["chmod", "-R", "go-w", directory], check=True)
    shutil.rmtree(get_vote_digest_path(directory))
    for name in deleted_names:
        (directory / name).unlink()
    assert not Peer(directory, trusting)._location.is_copy


def test_restored_founder_never_continues_alone(tmp_path):
    run = create_run(tmp_path, steps=1_000_000, model={"layers": 1})
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        founder = mesh.peers[0]
        mesh.wait_for_step(2)
        stop_peer(founder)
        backup = shutil.copytree(founder.directory, tmp_path / "backup")
        joiner = start_joiner(mesh, "joiner")
        certificate_path = joiner.directory / "certificate.pem"
        run_cli("members", "add", founder.directory, "joiner", "--certificate", certificate_path)
        founder.start()
        wait_for_progress(founder, joiner)

        def restore_founder():
            stop_peer(founder)
            shutil.copytree(
                backup, founder.directory, dirs_exist_ok=True, ignore=lambda *_: ["data"]
            )
            for name in ("approval.toml", "approvals.json"):
                (founder.directory / name).unlink(missing_ok=True)
            shutil.rmtree(founder.directory / "data")
            shutil.copytree(backup / "data", founder.directory / "data")

        # Before a reboot, the machine still has the later members.
        restore_founder()
        founder.start()
        wait_for_status(founder, lambda status: len(status.members) == 2)
        wait_for_progress(founder, joiner)
        assert load_membership_step(founder.directory / "members.toml")

        # After one, only the other member's notice shows them. No worker races it.
        restore_founder()
        shutil.rmtree(get_vote_digest_path(founder.directory))
        error = run_cli("peer", founder.directory, "--workers", 0, expected_status=2, timeout_s=60)
        assert "this directory is an old copy" in error.stderr
        assert len(read_steps(founder.directory)) == len(read_steps(backup))

        shutil.copy(joiner.directory / "members.toml", founder.directory)
        shutil.rmtree(founder.directory / "data")
        founder.start()
        wait_for_progress(founder, joiner)
