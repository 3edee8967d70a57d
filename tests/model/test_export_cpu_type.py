"""A custom model whose initial weights depend on the CPU type, as those of `normal_` do."""

import os
import shutil
from pathlib import Path

import pytest
import torch
from torch import nn

from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import StoredRun, create_initial_state
from tests.support.runs import create_run, list_checksums, run_cli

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
    run_reference(
        create_run(directory, steps=3, model=MODEL), directory / "reference", 1, until_step=2
    )
    return directory / "reference"


def test_export_before_the_first_snapshot_works_on_another_cpu_type(tmp_path, run_directory):
    run_cli("export", run_directory, "--output", tmp_path / "model", environment=ENVIRONMENT)


def test_run_without_a_snapshot_resumes_on_another_cpu_type(tmp_path, run_directory):
    directory = shutil.copytree(run_directory, tmp_path / "reference")
    run_path = run_directory.with_name("run.toml")
    run_cli("reference", run_path, "--dir", directory, "--processes", 1, environment=ENVIRONMENT)
    assert list_checksums(directory)[:-1] == list_checksums(run_directory)


@pytest.mark.parametrize("size", [0, 401])
def test_damaged_initial_weights_are_computed_again(tmp_path, run_directory, size):
    directory = shutil.copytree(run_directory, tmp_path / "reference")
    os.truncate(directory / "data/initial-weights", size)
    assert StoredRun(directory).restore_kept_state().head.step == 2


def test_refusal_of_other_initial_weights_names_the_cpu_type(tmp_path):
    run = create_run(tmp_path, model=MODEL)
    with pytest.raises(InputError, match=r"other initial weights .* CPU type"):
        create_initial_state(run, get_layout(run), expected_hash="00" * 32)
