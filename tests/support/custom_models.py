"""Custom models that a test writes as source text, and the cgroups that their workers need."""

import importlib
import os
import uuid

import pytest

from burstmesh.launch.cgroups import get_own_cgroup
from tests.support.runs import write_run

_MODEL_SOURCE = """
import torch
from torch import nn

class Block(nn.Module):
    def forward(self, hidden):
        return activate(hidden)

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), Block(), nn.Linear(8, model.vocab_size)]
"""

NATIVE_GETENV_SOURCE = """
import ctypes
get_native_variable = ctypes.CDLL(None).getenv
get_native_variable.restype = ctypes.c_char_p
"""
"""Lets a model inject a fault into some processes, although `os.environ` hides their variables."""


def can_create_cgroups():
    try:
        get_own_cgroup().create_owned_child().remove()
    except OSError:
        return False
    return True


requires_cgroups = pytest.mark.skipif(not can_create_cgroups(), reason="cannot create cgroups")


def write_custom_run(directory, monkeypatch, source, model=None, **overrides):
    """Return the path of a run.toml. `source` defines `activate(hidden)`, the second stage.

    The module gets a new name, since this process keeps its imports. It joins any `source_files`.
    """
    name, model = f"model_{uuid.uuid4().hex}", dict(model or {})
    (directory / f"{name}.py").write_text(NATIVE_GETENV_SOURCE + source + _MODEL_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    monkeypatch.syspath_prepend(directory)
    importlib.invalidate_caches()
    if "source_files" in model:
        model["source_files"] = [name, *model["source_files"]]
    model |= {"family": "custom", "factory": f"{name}:create_stages"}
    return write_run(directory, model=model, **overrides)
