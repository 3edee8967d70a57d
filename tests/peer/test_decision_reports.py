"""What a command reports of an approval or a withdrawal agrees with its effect."""

from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.directory import approval_files
from burstmesh.errors import InputError
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.monitoring.monitor import _get_approval_status
from tests.peer.test_approvals import create_mesh
from tests.support.mesh_simulation import start_simulation
from tests.support.runs import append_text


def test_record_of_an_old_step_does_not_hide_a_later_proposal(monkeypatch):
    """A withdrawal is confirmed only once its peer has committed `known_step`."""
    simulation, (peer, *_) = start_simulation(3)
    node, record = peer.node, simulation.checker.records[0]
    proposed_step = node.catch_up.known_step + 3
    monkeypatch.setattr(node.decision, "get_record", lambda: record)
    monkeypatch.setattr(StepDriver, "accepted_step", proposed_step)
    assert _get_approval_status(node).known_step == proposed_step


def test_decision_that_only_its_first_file_holds_is_no_failure(tmp_path, monkeypatch, caplog):
    def fail_write(*_):
        raise InputError("No space left on device")

    (peer,) = create_mesh(tmp_path, [0]).peers
    append_text(peer.directory / "run.toml", "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
    monkeypatch.setattr(approval_files, "save_ledger", fail_write)
    approve_amendments(peer.directory)
    assert approval_files.load_amendment_approval(peer.directory).amendments
    assert "the decision counts" in caplog.text and "No space left" in caplog.text
