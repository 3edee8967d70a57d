"""A lab that has no record of a fork's step keeps its exclusions, and admits no old credential."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.config.members import load_fork_id, load_members
from burstmesh.directory.decisions import read_decisions
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.mesh.decisions.commands import InheritExclusion, ReadmitHost
from burstmesh.mesh.decisions.state import DecisionState, record_decision
from tests.peer.test_fork_members import check_training, fork_peer
from tests.support.decisions import (
    EXCLUSION,
    list_pending_changes,
    load_amendment_approval,
    load_fault_records,
    load_revocations,
    save_fault_records,
    wait_for_logs,
)
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


@pytest.fixture
def histories(tmp_path):
    """The log of backup/a ends at step 2, and that of grown/b at step 8."""
    return extract_histories(tmp_path)


@pytest.fixture
def members(histories):
    return load_members(histories["grown"][1].directory / "members.toml")[:2]


def initialize_founder(histories, holder, member):
    directory = holder.directory.with_name("a")
    directory.mkdir()
    for name in ("key.pem", "certificate.pem"):
        shutil.copy(histories["backup"][0].directory / name, directory)
    options = ["--peer", f"a={member.address}", "--founders", holder.directory / "founders.toml"]
    run_cli("init", holder.directory / "run.toml", "--dir", directory.parent, *options)
    return directory


def test_lagging_lab_forks_with_the_founders_of_a_fork(histories, members, tmp_path):
    parent, target = histories["backup"][0].directory, tmp_path / "new/a"
    save_fault_records(parent)
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    founders_path = holder.directory / "founders.toml"
    with pytest.raises(InputError, match=r"no record of step 9.*founders\.toml"):
        fork_run(parent, 9, target, fetches=True, members_path=founders_path)
    fork_run(parent, 8, target, fetches=True, members_path=founders_path)
    assert load_fork_id(target / "founders.toml") == load_fork_id(founders_path)
    assert load_amendment_approval(target) is None  # Its list lacks a committed amendment.
    lagging = LocalPeer(target, [], ["--workers", "1"])
    with run_peers([holder, lagging], until_step=8):  # The lagging lab has seen no amendment.
        wait_until(lambda: list_pending_changes(target))
        run_cli("amend", target, "--approve", load_amendment_approval(holder.directory).digest)
    check_training([holder, lagging], "grown")
    assert load_fault_records(target).exclusions == (EXCLUSION,)


def test_init_approves_no_list_from_the_fork_of_a_lagging_lab(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    parent, target = histories["backup"][0].directory, tmp_path / "new/lagging"
    fork_run(parent, 8, target, fetches=True, members_path=holder.directory / "founders.toml")
    directory = initialize_founder(histories, LocalPeer(target, [], []), members[0])
    assert load_amendment_approval(directory) is None


def test_lab_that_enters_by_init_gets_its_exclusions_from_the_others(histories, members, tmp_path):
    peers = histories["grown"]
    save_fault_records(peers[0].directory)
    with run_peers(peers, until_step=8):
        wait_for_logs(*(peer.directory for peer in peers))
    holder = fork_peer(peers[1], tmp_path / "new/b", members)
    founder = LocalPeer(initialize_founder(histories, holder, members[0]), [], [])
    with run_peers([holder, founder], until_step=8):
        wait_for_logs(holder.directory, founder.directory)
    assert load_fault_records(founder.directory).exclusions == (EXCLUSION,)
    assert not load_fault_records(holder.directory).exclusions


def test_inherited_exclusion_does_not_undo_a_readmission():
    readmission = ReadmitHost(host_name=EXCLUSION.host.name)
    state = record_decision(DecisionState(members=()), "a", 1, readmission)
    state = record_decision(state, "b", 1, InheritExclusion(lab_name="a", record=EXCLUSION))
    assert not state.get_lab("a").exclusions


def test_init_with_a_members_key_revokes_its_earlier_credentials(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    assert load_revocations(initialize_founder(histories, holder, members[0])).generation


def test_approval_of_init_counts_for_the_first_step_of_a_fork_only(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    with open(holder.directory / "run.toml", "a") as file:
        file.write("[[amendments]]\nfrom_step = 11\noptimizer.learning_rate = 0.5\n")
    approval = load_amendment_approval(initialize_founder(histories, holder, members[0]))
    state = read_decisions(holder.directory).state
    assert approval.is_default and state.is_outstanding(approval)
    assert not replace(state, position=(9, 0)).is_outstanding(approval)
