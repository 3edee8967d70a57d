"""A log or a vote of another fork in `data/` is refused, and the refusal changes no file."""

import shutil
from functools import partial

import msgspec
import pytest

from burstmesh.config.members import Member, format_members
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.model.engines import get_layout
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.reference.trainer import run_reference
from burstmesh.storage import identity
from burstmesh.storage.files import DiskDirectory, WriteError
from burstmesh.storage.fork_tag import IDENTITY_NAMES, ForkTag
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.reader import StoredRun, read_steps
from burstmesh.storage.votes import VoteFile
from tests.storage.test_foreign_snapshots import SETTINGS, start_peer, write_fork
from tests.support.runs import create_run, run_cli, write_run

REFUSAL = "belongs to another fork or run"


def write_vote(directory, step):
    state = msgspec.msgpack.encode(VoteState(committed_step=step))
    VoteFile(DiskDirectory(directory / "data"), None).write(state)
    return state


@pytest.fixture(scope="module")
def parents(tmp_path_factory):
    """Runs with 20 steps and a vote. An earlier release's has no tags."""
    root = tmp_path_factory.mktemp("parents")
    run = create_run(root, **SETTINGS)
    run_reference(run, root / "tagged", 1, 20)
    write_vote(root / "tagged", 20)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(identity, "FORMAT_VERSION", 4)
        patch.setattr(ForkTag, "get_written_tag", lambda _: None)
        run_reference(run, root / "untagged", 1, 20)
        write_vote(root / "untagged", 20)
    return run, root


def read_files(directory):
    return {path.name: path.read_bytes() for path in (directory / "data").iterdir()}


@pytest.mark.parametrize(
    ("source_name", "name"), [("log", "log"), ("log", "log-copy"), ("vote-1", "vote-1")]
)
@pytest.mark.parametrize(
    ("parent_name", "version"),
    [
        ("tagged", 5),
        ("untagged", 5),
        ("tagged", 4),
        pytest.param(
            "untagged",
            4,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="earlier releases wrote no tag"
            ),
        ),
    ],
)
def test_file_of_a_forks_parent_is_refused(
    parents, tmp_path, monkeypatch, parent_name, version, source_name, name
):
    run, root = parents
    parent = StoredRun(root / parent_name)
    with monkeypatch.context() as patch:
        patch.setattr(identity, "FORMAT_VERSION", version)
        write_fork(parent, tmp_path, 16)
    shutil.copy(root / parent_name / "data" / source_name, tmp_path / "data" / name)
    files = read_files(tmp_path)
    with pytest.raises(InputError, match=f"{name} {REFUSAL}"):
        StoredRun(tmp_path)
    if source_name == "log":
        with pytest.raises(InputError, match=REFUSAL):
            read_steps(tmp_path)
    for member_count in (1, 3):
        with pytest.raises(InputError, match=REFUSAL):
            start_peer(run, tmp_path, member_count, "fork")
    assert read_files(tmp_path) == files


def test_earlier_releases_directory_keeps_its_previous_vote_and_its_untagged_files(
    parents, tmp_path
):
    run, root = parents
    directory = shutil.copytree(root / "untagged", tmp_path / "copy")
    run_reference(run, directory, 1, 22)
    previous, state = read_files(directory)["vote-1"], write_vote(directory, 22)
    assert read_files(directory)["vote-1"] == previous
    data = DiskDirectory(directory / "data")
    assert VoteFile(data, None).stored_state == state
    assert identity.read_format_version(data) == identity.FORMAT_VERSION
    assert len(read_steps(directory)) == 22


def test_reference_run_resumes_after_the_loss_of_its_identity(parents, tmp_path):
    run, root = parents
    directory = shutil.copytree(root / "tagged", tmp_path / "copy")
    for name in (*IDENTITY_NAMES, "vote-1"):
        (directory / "data" / name).unlink()
    run_reference(run, directory, 1, 22)
    assert len(read_steps(directory)) == 22


def test_nothing_is_written_without_its_tag(parents, tmp_path):
    directory = shutil.copytree(parents[1] / "tagged", tmp_path / "copy")
    files = read_files(directory)
    for name in IDENTITY_NAMES:
        (directory / "data" / name).write_bytes(b"corrupt")
    vote_file = VoteFile(DiskDirectory(directory / "data"), None)
    with pytest.raises(WriteError, match="fork id"):
        vote_file.write(b"state")
    (directory / "data/identity").write_bytes(files["identity"])
    vote_file.write(b"state")
    assert VoteFile(DiskDirectory(directory / "data"), None).stored_state == b"state"


def read_tag(directory):
    return ForkTag(DiskDirectory(directory / "data")).get_written_tag()


def test_tag_is_equal_within_a_mesh_and_differs_between_meshes_of_one_run(parents, tmp_path):
    settings = MeshSettings(worker_counts=[1, 0])
    first, second = (LocalMesh(parents[0], tmp_path / name, settings).peers for name in "ab")
    for peer in (*first, second[0]):
        OpenedPeer(peer.directory, PeerOptions())
    directory, foreign = first[0].directory, second[0].directory
    tag = read_tag(directory)
    assert tag == read_tag(first[1].directory) != read_tag(foreign)
    shutil.rmtree(directory / "data")
    OpenedPeer(directory, PeerOptions())
    assert read_tag(directory) == tag
    write_vote(foreign, 1)
    shutil.copy(foreign / "data/vote-1", directory / "data")
    with pytest.raises(InputError, match=REFUSAL):
        OpenedPeer(directory, PeerOptions())


@pytest.mark.parametrize("founders_id", ["", "founders"])
def test_peer_keeps_its_tag_and_resumes_after_the_loss_of_its_identity(
    parents, tmp_path, founders_id
):
    """A directory that an earlier release has created has no `founders_id`."""
    run = parents[0]
    open_peer = partial(open_run, run, get_layout(run), tmp_path, member_count=3)
    open_peer(founders_id=founders_id)
    tag, state = read_tag(tmp_path), write_vote(tmp_path, 0)
    open_peer(founders_id="other")
    open_peer(founders_id="founders")
    assert read_tag(tmp_path) == tag
    for name in IDENTITY_NAMES:
        (tmp_path / "data" / name).unlink()
    assert VoteFile(open_peer(founders_id="founders").directory, None).stored_state == state


def open_with_corrected_founders(run, directory):
    """A first start writes a vote, even if no member accepts its founders.toml."""
    open_peer = partial(open_run, run, get_layout(run), directory, member_count=3)
    open_peer(founders_id="mistaken")
    state = write_vote(directory, 0)
    assert VoteFile(open_peer(founders_id="corrected").directory, None).stored_state == state
    return open_peer


def test_data_directory_of_another_mesh_is_refused(parents, tmp_path):
    settings = MeshSettings(worker_counts=[1, 0])
    own, foreign = (LocalMesh(parents[0], tmp_path / n, settings).peers[0].directory for n in "ab")
    OpenedPeer(foreign, PeerOptions()).stored.store.log.add_entries([read_first_entry(parents)])
    shutil.copytree(foreign / "data", own / "data", dirs_exist_ok=True)
    files = read_files(own)
    with pytest.raises(InputError, match="belongs to another mesh"):
        OpenedPeer(own, PeerOptions())
    assert read_files(own) == files


def read_first_entry(parents):
    return LogEntry(StoredRun(parents[1] / "tagged").store.log.read_record(1), 0.0)


def test_first_record_binds_a_directory_to_its_corrected_founders(parents, tmp_path):
    open_peer = open_with_corrected_founders(parents[0], tmp_path)
    open_peer(founders_id="corrected").store.log.add_entries([read_first_entry(parents)])
    with pytest.raises(InputError, match="belongs to another mesh"):
        open_peer(founders_id="mistaken")
    for _ in range(2):
        assert open_peer(founders_id="corrected").store.log.head.step == 1


def test_peer_with_corrected_founders_resumes_after_the_loss_of_its_identity(parents, tmp_path):
    open_peer = open_with_corrected_founders(parents[0], tmp_path)
    for name in IDENTITY_NAMES:
        (tmp_path / "data" / name).unlink()
    VoteFile(open_peer(founders_id="corrected").directory, None)


def test_tag_differs_between_meshes_that_are_founded_with_the_same_keys(tmp_path):
    run_path = write_run(tmp_path)
    run_cli("keygen", "a", "--dir", tmp_path / "keys")
    for name in ("first", "second"):
        shutil.copytree(tmp_path / "keys", tmp_path / name)
        run_cli("init", run_path, "--dir", tmp_path / name, "--peer", "a=127.0.0.1:1")
        OpenedPeer(tmp_path / name / "a", PeerOptions())
    assert read_tag(tmp_path / "first/a") != read_tag(tmp_path / "second/a")


def init_from_founders(tmp_path, name, founders_path):
    shutil.copytree(tmp_path / "keys", tmp_path / name)
    arguments = ("--dir", tmp_path / name, "--peer", "a=127.0.0.1:1", "--founders", founders_path)
    run_cli("init", tmp_path / "run.toml", *arguments)
    OpenedPeer(tmp_path / name / "a", PeerOptions())
    return read_tag(tmp_path / name / "a")


def test_lab_that_joins_again_gets_the_tag_of_its_mesh(tmp_path):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path / "keys", "--peer", "a=127.0.0.1:1")
    directory = shutil.copytree(tmp_path / "keys/a", tmp_path / "first")
    (tmp_path / "keys/a/peer.toml").unlink()
    OpenedPeer(directory, PeerOptions())
    assert init_from_founders(tmp_path, "again", directory / "founders.toml") == read_tag(directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="--founders joins that file's mesh")
def test_tag_differs_between_meshes_that_are_founded_from_one_founders_file(tmp_path):
    write_run(tmp_path)
    run_cli("keygen", "a", "--dir", tmp_path / "keys")
    member = Member(name="a", certificate=(tmp_path / "keys/a/certificate.pem").read_text())
    (path := tmp_path / "founders.toml").write_text(format_members([member]))
    assert len({init_from_founders(tmp_path, name, path) for name in ("first", "second")}) == 2
