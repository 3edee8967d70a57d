"""Instruction set selection, bf16 conversion and NaN-filled buffers for tests of the C kernels."""

import inspect
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from unittest import mock

import numpy as np

from burstmesh.kernels.isa import get_supported_isas, load_kernels
from burstmesh.kernels.selected import kernels


@contextmanager
def use_isa(isa: str) -> Iterator[None]:
    """Route every call of a selected kernel to the instruction set `isa`."""
    with mock.patch.multiple(
        kernels, **dict(inspect.getmembers(load_kernels(isa), inspect.isbuiltin))
    ):
        yield


def compute_on_every_isa(compute: Callable[[], Sequence[np.ndarray]]) -> Sequence[np.ndarray]:
    """Return `compute()`, after asserting that every instruction set gives the same bytes."""
    results = {}
    for isa in get_supported_isas():
        with use_isa(isa):
            results[isa] = compute()
        for index, (actual, expected) in enumerate(
            zip(results[isa], results["scalar"], strict=True)
        ):
            assert actual.tobytes() == expected.tobytes(), f"{isa} differs in result {index}"
    return results["scalar"]


def encode_values(values: np.ndarray, is_bf16: bool) -> np.ndarray:
    """Return `values` as float32, or rounded to the nearest bf16 and held as uint16."""
    values = values.astype(np.float32)
    bits = values.view(np.uint32)
    return ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype(np.uint16) if is_bf16 else values


def decode_values(values: np.ndarray) -> np.ndarray:
    if values.dtype == np.uint16:
        return (values.astype(np.uint32) << 16).view(np.float32)
    return values


def create_poisoned(shape: int | tuple[int, ...], dtype) -> np.ndarray:
    """Return an array of NaN, so that any use of an unwritten value shows in the result."""
    values = np.empty(shape, dtype)
    values.view(np.uint8).fill(0xFF)
    return values


def create_workspace(byte_count: int) -> np.ndarray:
    """Return poisoned memory that is aligned to 64 bytes."""
    memory = create_poisoned(byte_count + 63, np.uint8)
    return memory[-memory.ctypes.data % 64 :][:byte_count]


def assert_close(actual: np.ndarray, expected: np.ndarray, tolerance: float, floor=0.0) -> None:
    """Assert that no error exceeds `tolerance` times the largest expected magnitude or `floor`."""
    limit = tolerance * max(np.abs(expected).max(initial=0), floor)
    np.testing.assert_allclose(decode_values(actual), expected, 0, limit, equal_nan=False)
