"""PyTorch's global settings in a custom model's code change its function in no process."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE = """import importlib, os, torch
from torch import nn

BASIS = torch.linalg.qr(torch.randn(256, 256, generator=torch.Generator().manual_seed(1)))[0]

def apply_settings(location):
    if os.environ["LOCATION"] == location:
        torch.set_num_threads(2)
        torch.set_float32_matmul_precision("medium")
        torch.backends.cuda.matmul.fp32_precision = "ieee"
        torch.backends.mkldnn.conv.fp32_precision = "bf16"
        os.environ["LOCATION"] = "applied"

class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.convolution = nn.LayerNorm(256), nn.Conv1d(256, 256, 5, padding=2)
        self.basis = BASIS @ BASIS

    def forward(self, hidden):
        apply_settings("first_call")
        return self.convolution(self.norm(hidden @ self.basis).mT).mT

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 256), Block(), nn.Linear(256, model.vocab_size)]

apply_settings("import")
"""
PROGRAM = """import os, sys, torch
from burstmesh.model.factory import get_factory_fields
from burstmesh.model.pytorch.custom_digest import hash_function
from tests.support.tasks import create_run

torch.set_num_threads(int(sys.argv[2]))
run = create_run("full", family="custom", factory="lab_model:create_stages", context_length=128)
if sys.argv[1] == "fingerprint":
    get_factory_fields(run)
print(hash_function(run), os.environ["LOCATION"])
"""


def compute_digest(directory, location, first_operation, thread_count=1):
    (directory / "lab_model.py").write_text(SOURCE)
    search_path = os.pathsep.join([str(directory), *sys.path])
    digest, state = subprocess.check_output(
        [sys.executable, "-c", PROGRAM, first_operation, str(thread_count)],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONPATH": search_path, "LOCATION": location},
        text=True,
    ).split()
    assert state == ("applied" if location != "nowhere" else location)
    return digest


@pytest.fixture(scope="module")
def expected_digest(tmp_path_factory):
    return compute_digest(tmp_path_factory.mktemp("model"), "nowhere", "digest")


@pytest.mark.parametrize(
    "arguments",
    [
        ("import", "digest"),
        ("import", "fingerprint"),
        ("first_call", "digest"),
        ("nowhere", "fingerprint", 2),
    ],
    ids=str,
)
def test_function_ignores_global_settings(tmp_path, expected_digest, arguments):
    assert compute_digest(tmp_path, *arguments) == expected_digest
