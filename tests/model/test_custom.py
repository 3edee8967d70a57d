"""The example of a custom model, and factories that are invalid."""

import os
import pkgutil
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_model
from torch import nn

from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine, get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.tensors import read_tensor
from tests.support.custom_models import requires_cgroups
from tests.support.oracle import train_model
from tests.support.runs import read_log, run_cli, write_run
from tests.support.tasks import TaskRunner, create_run

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "custom_model"
EXAMPLE_FACTORY = "gated_convolution:create_stages"


@requires_cgroups
def test_example_trains_on_a_mesh_as_plain_pytorch_does(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLE_DIRECTORY), prepend=os.pathsep)
    optimizer = {"betas": [0.9, 0.95], "eps": 1e-6, "weight_decay": 0.1, "clip_norm": 1.0}
    optimizer |= {"learning_rate": 3e-3, "warmup_steps": 2}
    model = {"family": "custom", "factory": EXAMPLE_FACTORY}
    path = write_run(tmp_path, steps=4, precision="full", model=model, optimizer=optimizer)
    run_cli("local", path, "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 2)
    run_cli("export", tmp_path / "mesh" / "peer-0", "--output", tmp_path / "export")
    batches = []
    for step in range(1, 5):
        run_cli("batch", path, "--step", step, "--output", tmp_path / "batch.npy")
        batches.append(np.load(tmp_path / "batch.npy"))

    run = load_run_config(path)
    torch.manual_seed(run.seed)
    expected, exported = (
        nn.Sequential(*pkgutil.resolve_name(EXAMPLE_FACTORY)(run.model)) for _ in range(2)
    )
    losses = train_model(expected, batches, batches[0][:, 1:].size, optimizer)
    load_model(exported, tmp_path / "export" / "model.safetensors")
    actual_losses = [line["loss"] for line in read_log(tmp_path / "mesh" / "peer-0")]
    assert actual_losses == pytest.approx(losses, abs=1e-5)
    torch.testing.assert_close(exported.state_dict(), expected.state_dict(), atol=1e-4, rtol=0)

    resumed = load_run_config(write_run(tmp_path, model=model | {"init_from": "export"}))
    layout = get_layout(resumed)
    weights = create_initial_weights(resumed, layout)
    assert (read_tensor(layout, weights, "0.weight") == exported[0].weight.detach().numpy()).all()


class Scale(nn.Module):
    def __init__(self):
        super().__init__()
        self.factor = nn.Parameter(torch.tensor(2.0))
        self.unused = nn.Parameter(torch.ones(3))
        self.register_buffer("offset", torch.arange(5.0))

    def forward(self, hidden):
        return hidden * self.factor + self.offset


def create_unusual_stages(model):
    """Stages with changing widths, no parameters, dropout, in-place operations and a buffer."""
    return [
        nn.Embedding(model.vocab_size, 8),
        nn.Sequential(nn.ReLU(inplace=True), nn.Dropout(0.5)),
        nn.Linear(8, 5),
        Scale(),
        nn.Linear(5, model.vocab_size),
    ]


def create_single_stage(model):
    return [nn.Sequential(*create_unusual_stages(model))]


def create_frozen_stages(model):
    return [nn.Embedding(model.vocab_size, model.vocab_size).requires_grad_(False)]


def create_narrow_stages(model):
    return [nn.Embedding(model.vocab_size, 8)]


@pytest.fixture(autouse=True)
def make_factories_importable(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)


@pytest.mark.parametrize("factory", ["create_unusual_stages", "create_single_stage"])
def test_unusual_stages_are_deterministic(factory):
    runner = TaskRunner(create_run(family="custom", factory=f"test_custom:{factory}"))
    first = runner.run_task([0, 1])
    assert runner.run_task([1, 0], checkpoint=first.boundaries).sums == first.sums
    assert all(first.sums.values())


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        ("absent_module:create_stages", "No module named 'absent_module'.*PYTHONPATH"),
        ("test_custom:absent_function", "absent_function"),
        ("test_custom:create_frozen_stages", "0.weight is frozen"),
        ("test_custom:create_narrow_stages", r"stage 0 .* \(1, 13, 8\), not \(1, 13, 101\)"),
    ],
)
def test_invalid_factory_is_named(factory, message):
    with pytest.raises(InputError, match=f"model.factory = .*{message}"):
        create_engine(create_run(family="custom", factory=factory))
