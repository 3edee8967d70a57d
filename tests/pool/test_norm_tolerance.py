"""Audits of the torch engine compare norms, whose rounding differs among attempts."""

from types import SimpleNamespace

import pytest

from burstmesh.pool.audits.mismatches import MismatchLog, Result


def compare_norms(first_norm, second_norm):
    context = SimpleNamespace(run=SimpleNamespace(model=SimpleNamespace(engine="torch")))
    return MismatchLog(context).are_equal(Result((), 1, first_norm), Result((), 2, second_norm))


@pytest.mark.parametrize("rounding_factor", [0.97, 1 - 1e-7, 1.0, 1 + 1e-7, 1.03])
@pytest.mark.parametrize("error_factor", [0.5, 2.0])
def test_a_doubled_or_halved_result_is_a_mismatch(error_factor, rounding_factor):
    assert not compare_norms(3.0, 3.0 * error_factor * rounding_factor)


@pytest.mark.parametrize("factor", [1.0, 1.03, 1.8])
def test_norms_within_the_tolerance_are_equal(factor):
    assert compare_norms(3.0, 3.0 * factor) and compare_norms(3.0 * factor, 3.0)
