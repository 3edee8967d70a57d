import pytest

from burstmesh.mesh.consensus import approvals
from burstmesh.testbed.simulator import simulation


@pytest.fixture
def allow_lone_changes(monkeypatch):
    """Let a run change to or from one member, as the stored runs of earlier releases have."""
    for module in (approvals, simulation):
        monkeypatch.setattr(module, "changes_lone_status", lambda members, new_members: False)
