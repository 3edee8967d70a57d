import pytest

from burstmesh.testbed.simulator import simulation


@pytest.fixture
def allow_lone_changes(monkeypatch):
    """Let a run change to or from one member, as the stored runs of earlier releases have."""
    monkeypatch.setattr(simulation, "changes_lone_status", lambda members, new_members: False)
