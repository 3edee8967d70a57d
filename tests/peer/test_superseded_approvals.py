"""Neither a corrupt ledger nor a repeated `fork` supersedes an operator's decision."""

import shutil

import msgspec

from burstmesh.config.approvals import AmendmentApproval, ApprovalSet
from burstmesh.directory.approval_files import (
    LEDGER_FILE_NAME,
    load_all_approvals,
    load_ledger,
    save_ledger,
)
from burstmesh.local.mesh import LocalPeer
from tests.peer.test_approvals import approve_list, approve_rate, create_mesh
from tests.peer.test_lone_repair import train_steps
from tests.support.runs import run_cli

APPROVALS = ApprovalSet(amendments={"ada/0": AmendmentApproval.from_lists(4, [()], ())})


def test_ledger_with_any_flipped_bit_counts_as_empty(tmp_path):
    save_ledger(tmp_path, APPROVALS)
    assert load_ledger(tmp_path) == APPROVALS
    path = tmp_path / LEDGER_FILE_NAME
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        with path.open("r+b") as file:
            file.write((int.from_bytes(content) ^ (1 << bit_index)).to_bytes(len(content)))
        assert load_ledger(tmp_path) == ApprovalSet()


def test_ledger_is_compatible_with_releases_without_a_checksum(tmp_path):
    save_ledger(tmp_path, APPROVALS)
    path = tmp_path / LEDGER_FILE_NAME
    assert msgspec.json.decode(path.read_bytes(), type=ApprovalSet) == APPROVALS
    path.write_bytes(msgspec.json.encode(APPROVALS))
    assert load_ledger(tmp_path) == APPROVALS


def test_repeated_fork_does_not_supersede_an_explicit_approval(tmp_path):
    (parent,) = create_mesh(tmp_path, [1]).peers
    approve_rate(parent, 100)
    train_steps(parent.directory, 2)
    directory = tmp_path / "fork"
    run_cli("fork", parent.directory, "--step", 2, "--dir", directory)
    approve_list(LocalPeer(directory, [], []), "")
    expected = load_all_approvals(directory)
    shutil.rmtree(directory)
    run_cli("fork", parent.directory, "--step", 2, "--dir", directory)
    assert load_all_approvals(directory) != expected
    assert expected.merge(load_all_approvals(directory)) == expected
