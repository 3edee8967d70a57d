"""Instruction set selection, bf16 conversion and NaN-filled buffers for tests of the C kernels."""

import inspect
import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from unittest import mock

import numpy as np

from burstmesh.kernels.isa import get_supported_isas, load_kernels
from burstmesh.kernels.selected import kernels
from burstmesh.kernels.threads import set_thread_count

HELPER_BYTES = 8 << 20
"""Helpers keep their first workspace, so all tests of a process request the same size."""


@contextmanager
def use_isa(isa: str) -> Iterator[None]:
    """Route every call of a selected kernel to the instruction set `isa`."""
    with mock.patch.multiple(
        kernels, create=True, **dict(inspect.getmembers(load_kernels(isa), inspect.isbuiltin))
    ):
        yield


@contextmanager
def use_threads(thread_count: int) -> Iterator[None]:
    set_thread_count(threading.current_thread(), thread_count, HELPER_BYTES)
    try:
        yield
    finally:
        set_thread_count(threading.current_thread(), 1, HELPER_BYTES)


def compute_on_every_isa(compute: Callable[[], Sequence[np.ndarray]]) -> Sequence[np.ndarray]:
    """Return `compute()`, after asserting equal bytes for each instruction set and thread count."""
    results = {}
    for isa, thread_count in itertools.product(get_supported_isas(), (1, 3)):
        with use_isa(isa), use_threads(thread_count):
            actual = results[isa, thread_count] = compute()
        for index, (values, expected) in enumerate(zip(actual, results["scalar", 1], strict=True)):
            assert values.tobytes() == expected.tobytes(), (
                f"{isa} with {thread_count} threads differs in result {index}"
            )
    return results["scalar", 1]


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
