"""Open bugs of custom models. docs/known-issues.md has a row for each."""

import numpy as np
import pytest
import torch
from torch import nn

from burstmesh.model.engines import create_engine
from tests.support.runs import create_run

SCRATCH_BYTES = 32 << 20


class NumpyBlock(nn.Module):
    def forward(self, hidden):
        return hidden * torch.tensor(np.ones(SCRATCH_BYTES, np.uint8).max(), dtype=hidden.dtype)


def create_numpy_stages(model):
    return [nn.Embedding(model.vocab_size, 8), NumpyBlock(), nn.Linear(8, model.vocab_size)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only PyTorch's allocator is counted")
def test_memory_plan_includes_a_custom_stages_numpy_arrays(tmp_path):
    model = {"family": "custom", "factory": "tests.model.test_open_bugs:create_numpy_stages"}
    memory = create_engine(create_run(tmp_path, model=model)).stages[1].memory
    assert memory.unplanned_bytes >= SCRATCH_BYTES
