import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from burstmesh import api
from burstmesh.local.mesh import LocalMesh
from tests.support.meshes import write_reference
from tests.support.runs import run_cli, write_run

API_PAGE = (Path(__file__).parents[1] / "docs/commands.md").read_text()


def test_every_public_name_is_documented():
    assert [name for name in api.__all__ if name not in API_PAGE] == []


def test_documented_example_trains_and_exports(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    run_path, variables = write_run(tmp_path, model={"layers": 1}), {}
    exec(re.search(r"(?s)```python\n(.*?)```", API_PAGE)[1], variables)
    expected = [step.loss for step in api.read_log(write_reference(run_path))]
    assert variables["losses"] == list(map(float, capsys.readouterr().out.split())) == expected
    assert (tmp_path / "model/model.safetensors").exists()

    assert api.list_kept_steps("runs/first") == [5]
    api.fork_directory("runs/first", "runs/second", step=5)
    assert api.read_log("runs/second") == api.read_log("runs/first")
    with pytest.raises(api.InputError, match="the kept steps are 5"):
        api.export_model("runs/first", "other", step=2)
    with pytest.raises(api.InputError, match="worker_count = 0"):
        api.run_local_mesh(variables["run"], "runs/third", worker_count=0)


@pytest.mark.parametrize("error_type", [api.InputError, api.PeerFailedError])
def test_on_step_receives_the_steps_before_a_failure(tmp_path, monkeypatch, error_type):
    wait_for_step, received_steps = LocalMesh.wait_for_step, []

    def fail_after_last_step(mesh, timeout_s):
        wait_for_step(mesh)
        raise error_type("injected failure")

    monkeypatch.setattr(LocalMesh, "wait_for_step", fail_after_last_step)
    run = api.load_config(write_run(tmp_path, steps=2))
    with pytest.raises(error_type, match="injected failure"):
        api.run_local_mesh(
            run, tmp_path / "mesh", peer_count=1, worker_count=1, on_step=received_steps.append
        )
    assert [summary.step for summary in received_steps] == [1, 2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the model is built with the caller's default dtype"
)
def test_custom_model_is_exported_whatever_the_callers_default_dtype(tmp_path):
    (tmp_path / "small_model.py").write_text(
        "from torch import nn\n"
        "def create_stages(model):\n"
        "    return [nn.Embedding(model.vocab_size, 16), nn.Linear(16, model.vocab_size)]\n"
    )
    model = {"family": "custom", "factory": "small_model:create_stages"}
    run_path = write_run(tmp_path, steps=1, model=model)
    environment = {"PYTHONPATH": os.pathsep.join([str(tmp_path), *sys.path])}
    options = ("--dir", tmp_path / "run", "--processes", 1)
    run_cli("reference", run_path, *options, environment=environment)
    program = (
        "import torch; from burstmesh import api\n"
        "torch.set_default_dtype(torch.bfloat16)\n"
        "assert api.list_kept_steps('run') == [api.export_model('run', 'model')]\n"
        "assert torch.get_default_dtype() == torch.bfloat16\n"
    )
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, cwd=tmp_path, env=os.environ | environment, timeout=600)
    assert result.returncode == 0
