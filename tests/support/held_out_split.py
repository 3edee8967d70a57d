"""The held-out split of earlier releases."""

from burstmesh.data import prepare


def disable_added_separators(monkeypatch):
    """Make `prepare` write exactly one separator for each document, also for a divided one."""
    monkeypatch.setattr(prepare._PrepareJob, "_add_separators", lambda _, *pieces: pieces)
