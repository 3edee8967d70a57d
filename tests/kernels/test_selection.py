"""The choice of an instruction set, and the checks between Python and C."""

import ctypes
import ctypes.util
import importlib.util
import platform

import numpy as np
import pytest
import torch

from burstmesh.errors import InputError, InvariantError
from burstmesh.kernels import known_answer
from burstmesh.kernels.isa import get_supported_isas, load_kernels, select_isa
from burstmesh.kernels.selected import kernels
from burstmesh.model.native.workspace import multiply

ISAS = get_supported_isas()


@pytest.mark.parametrize("isa", ISAS)
def test_limit_selects_that_instruction_set(monkeypatch, isa):
    monkeypatch.setenv("BURSTMESH_MAX_ISA", isa)
    assert select_isa() == isa


def test_unknown_limit_is_refused(monkeypatch):
    monkeypatch.setenv("BURSTMESH_MAX_ISA", "sse9")
    with pytest.raises(InputError, match="BURSTMESH_MAX_ISA is 'sse9'"):
        select_isa()


def corrupt_products(monkeypatch, isa):
    """Make the last bit of one value of each float32 product wrong."""
    original = load_kernels(isa).multiply

    def multiply_wrongly(output, *arguments):
        original(output, *arguments)
        if output.dtype == np.float32:
            output.view(np.uint32)[-1, -1] ^= 1

    monkeypatch.setattr(load_kernels(isa), "multiply", multiply_wrongly)


def test_instruction_set_with_a_wrong_bit_is_dropped(monkeypatch, caplog):
    monkeypatch.setenv("BURSTMESH_MAX_ISA", ISAS[-1])
    for index in reversed(range(1, len(ISAS))):
        corrupt_products(monkeypatch, ISAS[index])
        assert select_isa() == ISAS[index - 1]
        assert f"the {ISAS[index]} kernels fail the known-answer test" in caplog.text
    corrupt_products(monkeypatch, "scalar")
    with pytest.raises(InvariantError, match="no instruction set passes"):
        select_isa()


@pytest.mark.parametrize("is_int8", [False, True])
@pytest.mark.parametrize("has_whole_tiles", [False, True])
def test_wrong_accumulation_fails_the_known_answer_test(monkeypatch, is_int8, has_whole_tiles):
    original = kernels.multiply

    def overwrite_output(output, a, b, workspace, flags, bias, addend, *arguments):
        is_faulty = (bool(flags & 8), len(output) % 32 == 0) == (is_int8, has_whole_tiles)
        addend = None if is_faulty and addend is output else addend
        original(output, a, b, workspace, flags, bias, addend, *arguments)

    monkeypatch.setattr(kernels, "multiply", overwrite_output)
    assert known_answer.compute_digest(kernels) != known_answer.EXPECTED_DIGEST


@pytest.mark.skipif(len(ISAS) < 2, reason="needs a CPU with two instruction sets")
def test_instruction_set_that_was_not_built_is_skipped(monkeypatch, caplog):
    monkeypatch.setenv("BURSTMESH_MAX_ISA", ISAS[-1])
    monkeypatch.setattr(importlib.util, "find_spec", lambda name: not name.endswith(ISAS[-1]))
    assert select_isa() == ISAS[-2]
    assert f"this CPU has {ISAS[-1]}, but those kernels were not built" in caplog.text


def test_kernels_ignore_the_floating_point_mode_of_the_thread():
    subnormal, total = np.full((2, 5), 1e-40, np.float32), np.zeros(5, np.float32)
    expected = subnormal.sum(0)
    round_toward_zero = 0xC00 if platform.machine() == "x86_64" else 0xC00000
    libm = ctypes.CDLL(ctypes.util.find_library("m"))
    try:
        assert torch.set_flush_denormal(True)
        assert libm.fesetround(round_toward_zero) == 0
        kernels.sum_rows(total, subnormal)
        digest = known_answer.compute_digest(kernels)
        assert not subnormal.sum(0).view(np.uint32).any(), "the caller's mode was not restored"
    finally:
        libm.fesetround(0)
        torch.set_flush_denormal(False)
    assert total.tobytes() == expected.tobytes()
    assert digest == known_answer.EXPECTED_DIGEST


def create_matrix(*shape, dtype="f4"):
    return np.zeros(shape, dtype)


@pytest.mark.parametrize(
    ("name", "value", "error"),
    [
        ("output", create_matrix(3, 6), ValueError),
        ("output", np.broadcast_to(create_matrix(5), (3, 5)), ValueError),
        ("a", create_matrix(3, 4, dtype="f8"), TypeError),
        ("a", create_matrix(4, 3).T, TypeError),
        ("a", create_matrix(3, 4, dtype="u2"), ValueError),
        ("a", "text", TypeError),
        ("b", None, ValueError),
        ("b", [], ValueError),
        ("b", [create_matrix(1, 5), create_matrix(3, 5)], TypeError),
        ("b", [create_matrix(2, 5), create_matrix(2, 4)], TypeError),
        ("b", [create_matrix(2, 5), create_matrix(1, 5), create_matrix(1, 5)], TypeError),
        ("workspace", create_matrix(100, dtype="u1"), ValueError),
        ("bias", create_matrix(4), ValueError),
        ("addend", create_matrix(2, 5), ValueError),
        ("gelu", create_matrix(3, 4), ValueError),
    ],
)
def test_invalid_buffer_is_refused(name, value, error):
    arguments = {
        "output": create_matrix(3, 5),
        "a": create_matrix(3, 4),
        "b": create_matrix(4, 5),
        "workspace": create_matrix(1 << 16, dtype="u1"),
    }
    multiply(**arguments)
    with pytest.raises(error):
        multiply(**arguments | {name: value})
