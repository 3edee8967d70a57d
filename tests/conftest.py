"""The selection and order of the tests, and fixtures for all of them."""

import os
import tomllib
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.local.mesh import LocalMesh

TESTS_DIRECTORY = Path(__file__).parent
SELECTION = tomllib.loads((TESTS_DIRECTORY / "selection.toml").read_text())


def select_items(items, prefixes):
    return [
        item for prefix in prefixes for item in items if item.nodeid.startswith(f"tests/{prefix}")
    ]


def pytest_configure(config):
    config.addinivalue_line("markers", "quick: part of `make test`; see tests/selection.toml")


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items):
    for item in select_items(items, SELECTION["quick"]):
        item.add_marker("quick")
    result = yield
    # With `--dist worksteal`, each process starts on an equal slice of `items`.
    process_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0))
    long_items = select_items(items, SELECTION["long"])[:process_count]
    total_count, index = len(items), 0
    items[:] = [item for item in items if item not in long_items]
    for process_index, item in enumerate(long_items):
        items.insert(index, item)
        index += (total_count - index) // (process_count - process_index)
    return result


@pytest.fixture(autouse=True)
def keep_ports_reserved(monkeypatch):
    """A test may resume or fork a mesh that has ended, so no parallel test may take its ports."""
    reserve_port = LocalMesh._reserve_port
    with ExitStack() as resources:
        owner = SimpleNamespace(_resources=resources)
        monkeypatch.setattr(LocalMesh, "_reserve_port", lambda _: reserve_port(owner))
        yield
