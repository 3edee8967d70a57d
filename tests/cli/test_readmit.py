"""The `readmit` command."""

import sys

import pytest

from burstmesh.cli.main import main
from burstmesh.directory.startup import lock_directory
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.transfer.messages import Host
from tests.support.decisions import load_fault_records, save_fault_records
from tests.support.runs import write_run


@pytest.fixture
def run_command(monkeypatch):
    def run_command(*arguments):
        monkeypatch.setattr(sys, "argv", ["burstmesh", *map(str, arguments)])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code

    return run_command


def test_readmit_removes_only_the_named_host_of_a_stopped_peer(
    tmp_path, run_command, capsys, monkeypatch
):
    directory = tmp_path / "mesh/a"
    run_command("init", write_run(tmp_path), "--dir", directory.parent, "--peer", "a=127.0.0.1:1")
    first, second = (FaultRecord(Host(name), "failed", frozenset([(name, "")])) for name in "xy")
    quarantines = tuple(FaultRecord(Host(name), "differs") for name in "xz")
    records = FaultRecords(exclusions=(first, second), quarantines=quarantines)
    save_fault_records(directory, records)
    monkeypatch.setattr("burstmesh.peer.control.client.REQUEST_TIMEOUT_S", 0.2)
    with lock_directory(directory):
        assert run_command("readmit", directory, "x") == 2
    assert "is in use" in capsys.readouterr().err
    assert load_fault_records(directory) == records
    assert run_command("readmit", directory, "x") == 0
    expected = FaultRecords(
        exclusions=(second,),
        quarantines=quarantines[1:],
    )
    assert load_fault_records(directory) == expected


def test_readmit_unlisted_ends_only_the_audits_after_a_damaged_file(tmp_path, run_command, capsys):
    directory = tmp_path / "mesh/a"
    run_command("init", write_run(tmp_path), "--dir", directory.parent, "--peer", "a=127.0.0.1:1")
    save_fault_records(directory, FaultRecords(is_incomplete=True))
    for arguments in (["x"], [], ["x", "--unlisted"]):
        assert run_command("readmit", directory, *arguments) == 2
        assert "--unlisted" in capsys.readouterr().err
    assert load_fault_records(directory).is_incomplete
    assert run_command("readmit", directory, "--unlisted") == 0
    assert load_fault_records(directory) == FaultRecords()
    assert run_command("readmit", directory, "--unlisted") == 2
    exclusions = (FaultRecord(Host("x"), "failed", frozenset([("x", "")])),)
    save_fault_records(directory, FaultRecords(exclusions=exclusions, is_incomplete=True))
    assert run_command("readmit", directory, "--unlisted") == 0
    expected = FaultRecords(exclusions=exclusions)
    assert load_fault_records(directory) == expected
