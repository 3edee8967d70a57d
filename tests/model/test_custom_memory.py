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
