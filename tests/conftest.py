"""Fixtures for all tests."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from burstmesh.local.mesh import LocalMesh


@pytest.fixture(autouse=True)
def keep_ports_reserved(monkeypatch):
    """A test may resume or fork a mesh that has ended, so no parallel test may take its ports."""
    reserve_port = LocalMesh._reserve_port
    with ExitStack() as resources:
        owner = SimpleNamespace(_resources=resources)
        monkeypatch.setattr(LocalMesh, "_reserve_port", lambda _: reserve_port(owner))
        yield
