"""A custom model whose initial weights depend on the CPU type, as those of `normal_` do."""

from pathlib import Path

import pytest
import torch
from torch import nn

from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import create_initial_state
from tests.support.runs import create_run, run_cli

MODEL = {"family": "custom", "factory": "tests.model.test_export_cpu_type:create_stages"}
ENVIRONMENT = {"ATEN_CPU_CAPABILITY": "default", "PYTHONPATH": str(Path(__file__).parents[2])}

pytestmark = pytest.mark.skipif(
    not torch.backends.cpu.get_cpu_capability().startswith("AVX"),
    reason="ATEN_CPU_CAPABILITY cannot select other kernels on this CPU",
)


def create_stages(model):
    embedding = nn.Embedding(model.vocab_size, model.width)
    if torch.backends.cpu.get_cpu_capability() == "DEFAULT":  # They differ in every release.
        embedding.weight.data *= 1 + 2**-22
    return [embedding, nn.Linear(model.width, model.vocab_size)]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """Return a directory with the steps 0 to 2 and no snapshot."""
    directory = tmp_path_factory.mktemp("run")
    run_reference(create_run(directory, steps=2, model=MODEL), directory / "reference", 1)
    return directory / "reference"


@pytest.mark.xfail(strict=True, reason="state 0 is not stored, and this CPU type cannot compute it")
def test_export_before_the_first_snapshot_works_on_another_cpu_type(tmp_path, run_directory):
    run_cli("export", run_directory, "--output", tmp_path / "model", environment=ENVIRONMENT)


def test_refusal_of_other_initial_weights_names_the_cpu_type(tmp_path):
    run = create_run(tmp_path, model=MODEL)
    with pytest.raises(InputError, match=r"other initial weights .* CPU type"):
        create_initial_state(run, get_layout(run), expected_hash="00" * 32)
