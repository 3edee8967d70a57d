import numpy as np
import pytest

from burstmesh.training.codec import pack
from burstmesh.training.projections import PROJECTION_BYTES, are_projections_close, project_packed

FAULTS = {
    "negated": lambda values: -values,
    "doubled": lambda values: 2 * values,
    "zeroed": np.zeros_like,
    "reversed": lambda values: values[::-1].copy(),
    "shifted by one block": lambda values: np.roll(values, 64),
    "absolute": np.abs,
    "half negated": lambda values: values * np.repeat([1, -1], values.size // 2),
}


def are_values_close(first, second):
    return are_projections_close(*(project_packed(pack(v), v.size) for v in (first, second)))


@pytest.mark.parametrize("size", [128, 1 << 19])
@pytest.mark.parametrize("bound", [16, 1 << 59])
@pytest.mark.parametrize("fault", FAULTS)
def test_wrong_gradient_is_not_close(size, bound, fault):
    values = np.random.default_rng(0).integers(-bound, bound, size)
    assert not are_values_close(values, FAULTS[fault](values))


@pytest.mark.parametrize("size", [64, 4096])
@pytest.mark.parametrize("scale_in_quanta", [1e-3, 0.05, 1, 16, 2.0**50])
def test_rounding_errors_of_two_percent_are_close_after_quantization(size, scale_in_quanta):
    generator = np.random.default_rng(0)
    for _ in range(200):
        gradient = generator.normal(0, scale_in_quanta, size) * generator.normal(1, 0.02, (2, size))
        assert are_values_close(*np.floor(gradient + generator.random(size)).astype(np.int64))


def test_empty_buffer_has_zero_projections():
    assert project_packed(b"", 64) == bytes(PROJECTION_BYTES)
