"""Defects that stored runs keep. docs/known-issues.md has a row for them."""

import pytest
from msgspec.structs import replace

from tests.support.numerics import create_run
from tests.training.test_optimizer import create_state, measure_norm_errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored run keeps its checksums")
def test_norm_of_numerics_version_5_is_accurate_from_the_second_step_of_a_drop():
    state, random = create_state(replace(create_run(), numerics_version=5))
    assert measure_norm_errors(state, random, [0.01] * 20 + [0.01 / 16] * 2)[-1] < 0.015
