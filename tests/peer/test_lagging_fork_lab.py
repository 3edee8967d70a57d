"""A lab that has no record of a fork's step keeps its exclusions, and admits no old credential."""

import shutil

import msgspec
import pytest

from burstmesh.config.approvals import (
    AmendmentHistory,
    ApprovalSet,
    EvidenceCopy,
    get_approver_id,
)
from burstmesh.config.members import Member, format_members, load_fork_id, load_members
from burstmesh.directory.approval_files import load_amendment_approval, load_ledger, save_ledger
from burstmesh.directory.fault_record_file import open_fault_records
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.net.identity import create_member_credential
from burstmesh.net.revocation_file import load_revocations
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.transfer.messages import Host
from tests.peer.test_fork_members import check_training, fork_peer
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli

RECORDS = FaultRecords(
    exclusions=(FaultRecord(Host("faulty"), "failed", frozenset([("faulty", "")])),)
)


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
    open_fault_records(parent, lambda write, _: write()).save(RECORDS, None)
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    founders_path = holder.directory / "founders.toml"
    with pytest.raises(InputError, match=r"no record of step 9.*founders\.toml"):
        fork_run(parent, 9, target, fetches=True, members_path=founders_path)
    fork_run(parent, 8, target, fetches=True, members_path=founders_path)
    assert load_fork_id(target / "founders.toml") == load_fork_id(founders_path)
    assert load_amendment_approval(target) is None  # Its list lacks a committed amendment.
    lagging = LocalPeer(target, [], ["--workers", "1"])
    with run_peers([holder, lagging], until_step=8):  # The lagging lab has seen no amendment.
        wait_until(lambda: load_ledger(target).amendments)
        run_cli("amend", target, "--approve", load_amendment_approval(holder.directory).digest)
    check_training([holder, lagging], "grown")
    assert open_fault_records(target, None).initial.exclusions == RECORDS.exclusions


def test_init_approves_no_list_from_the_fork_of_a_lagging_lab(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    parent, target = histories["backup"][0].directory, tmp_path / "new/lagging"
    fork_run(parent, 8, target, fetches=True, members_path=holder.directory / "founders.toml")
    directory = initialize_founder(histories, LocalPeer(target, [], []), members[0])
    assert load_amendment_approval(directory) is None


def test_fork_keeps_the_copies_of_other_labs_exclusions(histories, members, tmp_path):
    parent, key = histories["grown"][1], get_approver_id(members[0])
    copy = EvidenceCopy(sequence=5, content=msgspec.json.encode(RECORDS))
    kept = {key: copy, f"{members[0].name}/00000000": copy}  # The latter is an earlier key.
    dropped = {"gone/00000000": copy, f"{key}/revocations": copy}
    save_ledger(parent.directory, ApprovalSet(hosts=kept | dropped))
    holder = fork_peer(parent, tmp_path / "new/b", members)
    assert load_ledger(holder.directory).hosts == kept


def test_init_with_a_members_key_revokes_its_earlier_credentials(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    assert load_revocations(initialize_founder(histories, holder, members[0])).generation


def test_approval_of_init_counts_for_the_first_step_of_a_fork_only(histories, members, tmp_path):
    holder = fork_peer(histories["grown"][1], tmp_path / "new/b", members)
    with open(holder.directory / "run.toml", "a") as file:
        file.write("[[amendments]]\nfrom_step = 11\noptimizer.learning_rate = 0.5\n")
    approval = load_amendment_approval(initialize_founder(histories, holder, members[0]))
    assert approval.sequence < load_amendment_approval(holder.directory).sequence
    assert approval.is_outstanding(AmendmentHistory(8, approval.amendments[:-1], {0: ()}, 8))
    assert not approval.is_outstanding(AmendmentHistory(9, approval.amendments[:-1], {0: ()}, 8))


@pytest.mark.parametrize("change", ["replaced", "removed", "added"])
def test_plain_fork_keeps_the_exclusions_of_a_lab_that_can_join_it(histories, tmp_path, change):
    parent = histories["grown"][1].directory
    *others, last = load_members(parent / "members.toml")
    name = "d" if change == "added" else last.name
    lab = Member(name=name, certificate=create_member_credential(name).certificate)
    latest = {"replaced": [*others, lab], "removed": others, "added": [*others, last, lab]}[change]
    (parent / "members.toml").write_text(format_members(latest, 9))
    copy = EvidenceCopy(sequence=5, content=msgspec.json.encode(RECORDS))
    save_ledger(parent, ApprovalSet(hosts={get_approver_id(lab): copy}))
    fork_run(parent, 8, target := tmp_path / "new/b")
    assert name not in [member.name for member in load_members(target / "members.toml")]
    assert load_ledger(target).hosts == {get_approver_id(lab): copy}
