"""The memory plan of custom stages that allocate outside PyTorch."""

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.model.engines import create_engine
from tests.support.custom_models import write_custom_run

SCRATCH_BYTES = 32 << 20
SOURCE = """
import numpy as np

def activate(hidden):
    return hidden * float({expression})
"""


@pytest.mark.parametrize("expression", ["np.ones({}, np.uint8).max()", "(b'x' * {})[-1]"])
def test_memory_plan_includes_a_custom_stages_numpy_arrays(tmp_path, monkeypatch, expression):
    def measure_stage(scratch_bytes):
        source = SOURCE.format(expression=expression.format(f"max(1, {scratch_bytes})"))
        run = load_run_config(write_custom_run(tmp_path, monkeypatch, source))
        return create_engine(run).stages[1].memory.unplanned_bytes

    assert measure_stage(0) < 1 << 20
    assert SCRATCH_BYTES <= measure_stage(SCRATCH_BYTES) == measure_stage(SCRATCH_BYTES)


TABLE_BYTES = 200 << 20
CACHE_SOURCE = """
import functools
import numpy as np

@functools.cache
def get_table():
    return {expression}

def activate(hidden):
    return hidden * (1 + len(get_table()))
"""


@pytest.mark.parametrize(
    ("expression", "is_counted"),
    [
        ("np.empty({}, np.uint8)[:4]", True),
        ("[torch.empty({}, dtype=torch.uint8)] * 2", True),
        ("np.memmap(__file__ + '.bin', np.uint8, 'w+', shape={})", False),
        ("torch.from_file(__file__ + '.bin', True, {}, dtype=torch.uint8)", False),
        ("[torch.ones(1).expand({}), torch.ones(1).to_sparse()]", False),
    ],
)
def test_memory_plan_includes_a_table_that_the_first_call_caches(
    tmp_path, monkeypatch, expression, is_counted
):
    def load_run(expression):
        source = CACHE_SOURCE.format(expression=expression)
        return load_run_config(write_custom_run(tmp_path, monkeypatch, source))

    usual_bytes = create_engine(load_run("[]")).base_bytes
    run = load_run(expression.format(TABLE_BYTES))
    # The allowance for imports and buffers has room for 70 MiB of the table.
    expected_bytes = usual_bytes + is_counted * (TABLE_BYTES - (70 << 20))
    assert [create_engine(run).base_bytes for _ in range(2)] == [expected_bytes] * 2
