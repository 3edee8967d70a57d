"""`fork --members` changes a run to or from one member, and rescues it from a lost majority."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.api import fork_directory
from burstmesh.config.members import Member, format_members, load_fork_id, load_members
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.fork import fork_run
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.mesh.consensus.membership import Membership
from tests.peer.test_lone_repair import corrupt_record
from tests.peer.test_stored_member_histories import STEP_12_CHECKSUMS
from tests.support.decisions import list_pending_changes
from tests.support.member_histories import extract_histories, reserve_address
from tests.support.meshes import run_peers
from tests.support.runs import list_checksums, run_cli, write_run


@pytest.fixture
def histories(tmp_path):
    return extract_histories(tmp_path)


def write_members(path, members):
    path.write_text(format_members(members))
    return path


def fork_peer(peer, target, members, step=8, **options):
    members_path = write_members(peer.directory.parent / "new-members.toml", members)
    fork_run(peer.directory, step, target, members_path=members_path, **options)
    return LocalPeer(target, [], ["--workers", "1"])


def create_member(name, directory):
    run_cli("keygen", name, "--dir", directory)
    certificate = (directory / name / "certificate.pem").read_text()
    return Member(name=name, address=reserve_address(), certificate=certificate)


def check_training(peers, history_name):
    with run_peers(peers, until_step=12):
        pass
    for peer in peers:
        assert list_checksums(peer.directory)[-1] == STEP_12_CHECKSUMS[history_name]
        assert len(read_membership(peer.directory)[1]) == len(peers)


@pytest.mark.parametrize(
    ("name", "corrupt_step"),
    [("shrunk", None), ("shrunk", 2), ("grown", None)],
    ids=["lone", "corrupt-old-record", "amended"],
)
def test_new_labs_join_the_fork_of_one_member(histories, tmp_path, name, corrupt_step):
    parent, root = histories[name][0], tmp_path / "new"
    if corrupt_step:
        corrupt_record(parent.directory, corrupt_step, ["log"])
    joiners = [create_member("x", root), create_member("y", root)]
    members = [load_members(parent.directory / "members.toml")[0], *joiners]
    peers = [fork_peer(parent, root / "a", members)]
    for member in joiners:
        options = ["--peer", f"{member.name}={member.address}", "--dir", root]
        run_cli("init", root / "a/run.toml", *options, "--founders", root / "a/founders.toml")
        peers.append(LocalPeer(root / member.name, [], ["--workers", "0"]))
    check_training(peers, name)
    directories = [peer.directory for peer in peers]
    result = run_cli("verify", *directories, expected_status=1 if corrupt_step else 0)
    assert result.stdout.count("lacks 1 of the steps") == (len(peers) if corrupt_step else 0)


def test_survivor_of_a_lost_majority_continues_alone(histories, tmp_path):
    survivor, target = histories["grown"][1], tmp_path / "rescue"
    members = load_members(survivor.directory / "members.toml")[1:2]
    options = ["--dir", target, "--members", write_members(tmp_path / "members.toml", members)]
    output = run_cli("fork", survivor.directory, "--step", 8, *options).stdout
    assert "knows to be committed is 8" in output
    with run_peers([LocalPeer(target, [], ["--workers", "1"])], until_step=9):
        pass

    # A plain fork of that run has its members too, not those of its parent's records.
    fork_run(target, 9, tmp_path / "second")
    check_training([LocalPeer(tmp_path / "second", [], ["--workers", "1"])], "grown")
    with pytest.raises(InputError, match="--step 7 precedes step 8"):
        fork_run(target, 7, tmp_path / "refused", fetches=True)


def test_lost_change_of_the_parents_members_does_not_stall_the_fork(histories, tmp_path):
    first, second, _ = histories["grown"]
    members = load_members(first.directory / "members.toml")[:2]
    for peer in (first, second):
        corrupt_record(peer.directory, 5, ["log"])
    holder = fork_peer(first, tmp_path / "new/a", members)
    check_training([holder, fork_peer(second, tmp_path / "new/b", members, fetches=True)], "grown")


def test_fork_from_the_founding_step_has_the_founders(histories, tmp_path):
    """Step 4 has changed the parent's members to one."""
    (parent,), root = histories["shrunk"], tmp_path / "new"
    members = (load_members(parent.directory / "members.toml")[0], create_member("x", root))
    fork_run(fork_peer(parent, root / "a", members, step=4).directory, 4, tmp_path / "second")
    assert load_members(tmp_path / "second/members.toml") == members


def test_pasted_certificate_needs_no_final_newline(histories, tmp_path):
    (parent,), root = histories["shrunk"], tmp_path / "new"
    members = (load_members(parent.directory / "members.toml")[0], create_member("x", root))
    pasted = [replace(member, certificate=member.certificate.strip()) for member in members]
    assert (
        load_members(fork_peer(parent, root / "a", pasted).directory / "founders.toml") == members
    )
    assert Membership(members[1], tuple(pasted), members, 0).is_member  # In a stored fork.


def test_lone_member_replaces_its_key(histories, tmp_path):
    (parent,), member = histories["shrunk"], create_member("a", tmp_path / "keys")
    shutil.copytree(tmp_path / "keys/a", parent.directory, dirs_exist_ok=True)
    check_training([fork_peer(parent, tmp_path / "new", [member])], "shrunk")


def test_fork_id_covers_the_keys_and_the_record(histories, tmp_path):
    (first, second, _), (backup,) = histories["grown"], histories["backup"]
    a, b, c = load_members(first.directory / "members.toml")
    with run_peers([backup], until_step=8):  # A second history, without the amendment.
        pass

    def get_fork_id(peer, members):
        shutil.rmtree(target := tmp_path / "new", ignore_errors=True)
        return load_fork_id(fork_peer(peer, target, members).directory / "founders.toml")

    fork_id = get_fork_id(first, [a, b])
    assert get_fork_id(second, [replace(b, address=None), a]) == fork_id
    assert get_fork_id(first, [a, c]) != fork_id
    assert get_fork_id(backup, [a, b]) != fork_id


def test_parents_change_of_members_does_not_count_as_committed_in_the_fork(histories, tmp_path):
    parent, fork = histories["grown"][0].directory, tmp_path / "new"
    fork_directory(
        parent,
        fork,
        step=8,
        members=write_members(tmp_path / "members.toml", read_membership(parent)[1]),
    )
    run_cli("members", "remove", fork, "c")  # The parent's step 5 has committed that list.
    run_cli("members", "withdraw", fork)


def test_unusable_members_are_refused(histories, tmp_path):
    peer, target = histories["grown"][0], tmp_path / "new"
    a, b, c = load_members(peer.directory / "members.toml")
    for members, options, message in [
        ([b, c], {}, "lists no peer's certificate.pem"),
        ([a, replace(b, name="x")], {}, "the certificate of x belongs to 'b'"),
        ([a, a], {}, "have the same name"),
        ([a], {"fetches": True}, "--fetch needs another member"),
        ([a, b], {"fetches": True, "step": 9}, "has no record of step 9"),
    ]:
        with pytest.raises(InputError, match=message):
            fork_peer(peer, target, members, **options)
        assert not target.exists()


def test_change_to_or_from_one_member_is_refused(histories, tmp_path):
    (lone,), (first, _) = histories["shrunk"], histories["pending-removal"]
    create_member("x", tmp_path)
    for arguments in (
        ["members", "add", lone.directory, "x", "--certificate", tmp_path / "x/certificate.pem"],
        ["members", "remove", first.directory, "a"],
    ):
        assert "--members FILE" in run_cli(*arguments, expected_status=2).stderr


@pytest.mark.parametrize("name", ["pending-addition", "pending-removal"])
def test_stored_approval_of_such_a_change_is_void(histories, name):
    with run_peers(peers := histories[name], until_step=6):
        pass
    assert read_membership(peers[0].directory)[0] == 0
    assert "approved" not in run_cli("members", "list", peers[0].directory).stdout
    assert not list_pending_changes(peers[0].directory)


@pytest.mark.parametrize(
    ("old_listen", "address", "expected_listen"),
    [
        (None, "127.0.0.1:7001", "127.0.0.1:7001"),
        (None, "a.invalid:7001", "0.0.0.0:7001"),
        ("127.0.0.2:9", "a.invalid:7001", "127.0.0.2:7001"),
        ("127.0.0.2:9", "a.invalid:{old_port}", "127.0.0.2:9"),
    ],
)
def test_listen_follows_a_new_address(histories, tmp_path, old_listen, address, expected_listen):
    parent = histories["grown"][0]
    own, *others = load_members(parent.directory / "members.toml")
    if old_listen:
        (parent.directory / "peer.toml").write_text(f'name = "a"\nlisten = "{old_listen}"\n')
    own = replace(own, address=address.format(old_port=own.address.rpartition(":")[2]))
    fork = fork_peer(parent, tmp_path / "moved", [own, *others])
    assert load_peer_config(fork.directory).listen == expected_listen


def test_edited_address_stays_local_in_a_fork(histories, tmp_path):
    first, second, _ = histories["grown"]
    *others, last = committed = read_membership(first.directory)[1]
    edited = (*others, replace(last, address=reserve_address()))
    path = first.directory / "members.toml"
    path.write_text(format_members(edited, read_membership(first.directory)[0]))
    forks = [fork_peer(first, tmp_path / "a", edited), fork_peer(second, tmp_path / "b", committed)]
    assert [read_membership(fork.directory)[1] for fork in forks] == [committed] * 2
    assert load_members(tmp_path / "a/members.toml") == edited


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no lab can tell a shared file from its own copy"
)
def test_labs_that_share_an_edited_address_agree(histories, tmp_path):
    first, second, _ = histories["grown"]
    members = load_members(first.directory / "members.toml")
    step, committed = read_membership(second.directory)
    (second.directory / "members.toml").write_text(format_members(committed, step))
    forks = [fork_peer(first, tmp_path / "a", members), fork_peer(second, tmp_path / "b", members)]
    assert read_membership(forks[0].directory) == read_membership(forks[1].directory)


def test_local_mesh_continues_a_fork_without_its_first_peer(tmp_path):
    mesh, fork = tmp_path / "mesh", tmp_path / "fork"
    run_cli("local", write_run(tmp_path), "--dir", mesh, "--workers", 1, "--until-step", 1)
    write_members(path := tmp_path / "members.toml", load_members(mesh / "peer-0/members.toml")[1:])
    run_cli("fork", mesh, "--step", 1, "--dir", fork, "--members", path)
    run_cli("local", "--dir", fork, "--workers", 1, "--until-step", 2)
    assert [len(list_checksums(peer)) for peer in sorted(fork.glob("peer-*"))] == [2, 2]
