"""Measures what the stages of a custom model allocate, for the memory plan."""

import functools
import itertools
import tracemalloc
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from contextvars import copy_context

import torch
from torch.autograd import profiler_legacy

from burstmesh.config.run import Precision, RunConfig
from burstmesh.model.pytorch.autograd_stage import use_eager_backend
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.custom_digest import draw_stage_call
from burstmesh.model.pytorch.factory_modules import seed_generators

_FRAGMENTATION_FACTOR = 1.5
"""Freed tensors leave gaps in the heap. journal/custom-model-caps.md has the measurements."""
_TRACED_UNIT_BYTES = 8 << 20
"""PyTorch's Python objects take up to 2 MiB and vary, which must not change the smallest cap."""


def measure_stage_bytes(run: RunConfig, model: CustomModel) -> list[int]:
    """Return each stage's `unplanned_bytes`. Call `model.create_stages` first."""

    @functools.cache
    def measure_stage(index: int) -> int:
        # A worker's function sample runs without autocast. Zeros are in every stage's domain.
        # The run's precision is first, since a call can fill a cache that training reads.
        variants: list[tuple[Precision, int]] = [
            (run.precision, 1),
            (run.precision, 0),
            ("full", 1),
        ]
        peak_bytes = max(
            _measure_peak_bytes(run, model, index, *v) for v in dict.fromkeys(variants)
        )
        return int(_FRAGMENTATION_FACTOR * (peak_bytes + _measure_traced_bytes(run, model, index)))

    # A thread has at most one profiler, and a caller of the Python API may use its own.
    with ThreadPoolExecutor(1) as executor:
        results = map(measure_stage, model.first_equal_indices.values())
        return executor.submit(copy_context().run, lambda: list(results)).result()


def _measure_peak_bytes(
    run: RunConfig, model: CustomModel, index: int, precision: Precision, value_scale: int
) -> int:
    """Return the peak of PyTorch's allocator in a forward and a backward pass.

    The default profiler would print to standard error, and only one thread at a time can use it.
    """
    with warnings.catch_warnings(action="ignore"):
        config = profiler_legacy.profile(profile_memory=True).config()  # type: ignore[no-untyped-call]
    with seed_generators(index), use_eager_backend(run):
        shape = model.input_shapes[index]
        call_stage = draw_stage_call(run, model, index, shape, precision, value_scale)
        torch.autograd._enable_profiler_legacy(config)  # type: ignore[attr-defined]
        with suppress(Exception):  # The values can be outside the stage's domain.
            call_stage()
        events = itertools.chain(*torch.autograd._disable_profiler_legacy())  # type: ignore[attr-defined]
    return max(itertools.accumulate(event.cpu_memory_usage() for event in events), default=0)


def _measure_traced_bytes(run: RunConfig, model: CustomModel, index: int) -> int:
    """Return the peak of NumPy's arrays and Python's objects in a call that is not the first.

    Unlike the resident size, that does not depend on which freed pages the heap can reuse.
    """
    with seed_generators(index), use_eager_backend(run), ExitStack() as tracing:
        call_stage = draw_stage_call(run, model, index, model.input_shapes[index], run.precision)
        if not tracemalloc.is_tracing():
            tracemalloc.start()
            tracing.callback(tracemalloc.stop)
        tracemalloc.reset_peak()
        initial_bytes, _ = tracemalloc.get_traced_memory()
        with suppress(Exception):
            call_stage()
        peak_bytes = tracemalloc.get_traced_memory()[1] - initial_bytes
    return peak_bytes - peak_bytes % _TRACED_UNIT_BYTES
