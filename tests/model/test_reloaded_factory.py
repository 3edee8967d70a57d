"""The API describes a custom model by the code that the calling program has loaded."""

import importlib
import sys

import pytest

from burstmesh import api
from tests.support.runs import run_cli, write_run

MODEL_SOURCE = """
from torch import nn

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), nn.{}(), nn.Linear(8, model.vocab_size)]
"""


def test_export_follows_a_reload_but_not_an_edit(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    path = write_run(tmp_path, model={"family": "custom", "factory": "edited_model:create_stages"})
    for name in ("Tanh", "Sigmoid"):
        (tmp_path / "edited_model.py").write_text(MODEL_SOURCE.format(name))
        options = ("--dir", tmp_path / name, "--processes", 1, "--until-step", 0)
        run_cli("reference", path, *options, environment={"PYTHONPATH": str(tmp_path)})
        if module := sys.modules.get("edited_model"):
            with pytest.raises(api.InputError, match="differs from the one that trained"):
                api.export_model(tmp_path / name, tmp_path / "model")
            importlib.reload(module)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        api.export_model(tmp_path / name, tmp_path / "model")
    with pytest.raises(api.InputError, match="differs from the one that trained"):
        api.export_model(tmp_path / "Tanh", tmp_path / "model")
