"""The `readmit` command."""

import sys

import msgspec
import pytest

from burstmesh.cli.main import main
from burstmesh.directory.host_evidence import EVIDENCE_FILE_NAME, open_evidence
from burstmesh.directory.startup import lock_directory
from burstmesh.pool.evidence import Exclusion, HostEvidence
from burstmesh.transfer.messages import Host
from tests.support.runs import write_run


def test_readmit_removes_only_the_named_host_of_a_stopped_peer(tmp_path, monkeypatch, capsys):
    def run_command(*arguments):
        monkeypatch.setattr(sys, "argv", ["burstmesh", *map(str, arguments)])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code

    directory = tmp_path / "mesh/a"
    run_command("init", write_run(tmp_path), "--dir", directory.parent, "--peer", "a=127.0.0.1:1")
    first, second = (Exclusion(Host(name), "failed", frozenset([(name, "")])) for name in "xy")
    evidence = HostEvidence(exclusions=(first, second))
    (directory / EVIDENCE_FILE_NAME).write_bytes(msgspec.json.encode(evidence))
    with lock_directory(directory):
        assert run_command("readmit", directory, "x") == 2
    assert "is in use" in capsys.readouterr().err
    assert open_evidence(directory, None).initial == evidence
    assert run_command("readmit", directory, "x") == 0
    assert open_evidence(directory, None).initial == HostEvidence(exclusions=(second,))
