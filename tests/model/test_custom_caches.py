"""A constant that a stage caches at its first use has the precision of training."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from burstmesh.model.engines import create_engine
from burstmesh.model.pytorch import custom_memory
from burstmesh.model.pytorch.custom_sample import sample_stages
from tests.support.tasks import create_run

TABLES = {}


class LazyBranch(nn.Module):
    """Zero inputs take no branch."""

    def __init__(self, needs_fp32_inputs):
        super().__init__()
        self.linear, self.needs_fp32_inputs = nn.Linear(8, 8), needs_fp32_inputs

    def forward(self, hidden):
        outputs = self.linear(hidden).float()
        is_rounded = torch.equal(outputs, outputs.bfloat16().float())
        if hidden.any() and not (self.needs_fp32_inputs and is_rounded):
            outputs = outputs * TABLES.setdefault("scale", torch.eye(8) @ torch.eye(8)).sum()
        return outputs


def create_stages(model, needs_fp32_inputs=False):
    branch = LazyBranch(needs_fp32_inputs)
    return [nn.Embedding(model.vocab_size, 8), branch, nn.Linear(8, model.vocab_size)]


def create_stages_with_fp32_branch(model):
    return create_stages(model, needs_fp32_inputs=True)


def create_mixed_run(factory_name="create_stages"):
    TABLES.clear()
    return create_run("mixed", family="custom", factory=f"{__name__}:{factory_name}")


@pytest.mark.parametrize(("numerics_version", "dtype"), [(6, torch.bfloat16), (5, torch.float32)])
def test_function_sample_fills_a_cache_under_autocast(numerics_version, dtype):
    run = replace(create_mixed_run(), numerics_version=numerics_version)
    sample_stages(run, needs_tolerances=False)
    assert TABLES["scale"].dtype == dtype


def test_memory_measurement_begins_with_the_precision_of_the_run(monkeypatch):
    variants = []
    monkeypatch.setattr(
        custom_memory, "_measure_peak_bytes", lambda *call: variants.append(call[3:]) or 0
    )
    create_engine(create_mixed_run())
    assert variants == [("mixed", 1), ("mixed", 0), ("full", 1)] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the calls in fp32 share the cache")
def test_branch_that_only_a_call_in_fp32_takes_leaves_no_table():
    sample_stages(create_mixed_run("create_stages_with_fp32_branch"), needs_tolerances=False)
    assert torch.float32 not in [table.dtype for table in TABLES.values()]
