"""Evaluates each stage of a custom model at values that have the same bits on every machine.

Each stage gets its own inputs, so rounding errors do not grow with the depth, and a difference in
an early stage does not fade.
"""

import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from functools import partial

import numpy as np
import torch
from torch import Tensor

from burstmesh.config.run import Precision, RunConfig
from burstmesh.model.pytorch.autograd_stage import (
    compute_gradients,
    use_call_modes,
    use_default_modes,
    use_eager_backend,
)
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.factory_modules import seed_generators
from burstmesh.model.stage_sample import OUTPUT_GRADIENT_SCALES, RESULTS_PER_STAGE, StageSample

_PROJECTION_COUNT = 8
_MAX_SAMPLE_VALUES = 80_000
"""These take 720 kB of the 1 MiB that a worker's setup message may have."""
_MIN_RELATIVE_TOLERANCE = 1e-3
"""A constant such as a table of rotary angles can differ between CPU types by about 1e-4."""
_PERTURBATION = 2.0**-14
"""About 500 rounding errors of fp32. Its effect bounds theirs, also in a stage that rounds to bf16
or selects experts: with both signs, it crosses nearly every threshold that they cross."""
_PERTURBATION_MARGIN = 4
_BATCH_SIZE = 1 << 16


@use_default_modes()
def sample_stages(
    run: RunConfig, needs_tolerances: bool, uses_new_thread: bool = False
) -> tuple[StageSample, ...]:
    """It takes one stage's memory, one forward pass, and two backward passes of distinct stages.

    Mixed precision adds a forward pass, which fills the caches that `create_stages` has missed.
    `needs_tolerances` triples the other passes. With `uses_new_thread`, all run as on a worker's
    compute thread: with the caller's context variables, and without its other thread-local state.
    """
    model = CustomModel(run)
    model.create_stages()  # It fills a module's global caches as for a worker, under autocast.
    sample_model = partial(_sample_model, run, model, needs_tolerances)
    if not uses_new_thread:
        return sample_model()
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(copy_context().run, sample_model).result()


def _sample_model(
    run: RunConfig, model: CustomModel, needs_tolerances: bool
) -> tuple[StageSample, ...]:
    value_count = max(1, _MAX_SAMPLE_VALUES // (RESULTS_PER_STAGE * len(model.modules)))
    samples: list[StageSample] = []
    gradient_samples: dict[tuple[int, StageSample], list[StageSample]] = {}
    sample_result = partial(_sample_result, run, model, needs_tolerances, value_count)
    for index in range(len(model.modules)):
        if run.precision == "mixed" and run.numerics_version >= 6:
            # Training would read a global cache that the call in fp32 has filled.
            _sample_result(run, model, False, value_count, index, "mixed", _project_output)
        # bf16 can round a small difference away, but a stage may need autocast.
        for precision in dict.fromkeys(("full", run.precision)):
            if (output_sample := sample_result(index, precision, _project_output)).values:
                break
        key = (model.first_equal_indices[index], output_sample)
        if key not in gradient_samples:
            gradient_samples[key] = [
                sample_result(index, precision, partial(_project_gradients, scale))
                for scale in OUTPUT_GRADIENT_SCALES
            ]
        samples += [output_sample, *gradient_samples[key]]
    return tuple(samples)


class _StageCall:
    """Draws the same arguments for all equal stages, so that their results are equal."""

    def __init__(
        self,
        run: RunConfig,
        model: CustomModel,
        index: int,
        precision: Precision,
        perturbation: float,
    ) -> None:
        self._run, self._precision, self._perturbation = run, precision, perturbation
        self.generator, self._noise_generator = np.random.PCG64(0), np.random.PCG64(1)
        # Matrices have a gain of 1. Vectors are positive, as scales must be.
        self.parameters = {
            spec.name: self.draw_values(spec.shape, math.sqrt(3 / (math.prod(spec.shape[1:]) or 1)))
            if len(spec.shape) > 1
            else self.draw_values(spec.shape, 0.25, 0.5)
            for spec in model.list_specs(index)
        }
        input_shape = model.input_shapes[index]
        self.inputs = self.draw_values(input_shape, math.sqrt(3))
        for variable in (self.inputs, *self.parameters.values()):
            variable.requires_grad_()
        self._function = model.create_function(index, input_shape, returns_loss=False)

    def draw_values(self, shape: tuple[int, ...], bound: float, mean: float = 0) -> Tensor:
        values = _draw_uniform(self.generator, shape).mul_(bound).add_(mean)
        if self._perturbation:
            values.mul_(
                _draw_uniform(self._noise_generator, shape).mul_(self._perturbation).add_(1)
            )
        return values

    def compute_outputs(self) -> Tensor:
        config = self._run.model
        ids = self.generator.random_raw(config.context_length + 1) % config.vocab_size
        with use_call_modes(self._run, self._precision):
            tokens = torch.from_numpy(ids.astype(np.int64))
            return self._function(self.parameters, tokens, self.inputs).float()


def _sample_result(
    run: RunConfig,
    model: CustomModel,
    needs_tolerance: bool,
    value_count: int,
    index: int,
    precision: Precision,
    project_result: Callable[[_StageCall], Tensor],
) -> StageSample:
    def compute_values(perturbation: float) -> tuple[float, ...]:
        with seed_generators(0), use_eager_backend(run):
            projections = project_result(_StageCall(run, model, index, precision, perturbation))
        return tuple(projections.flatten()[:value_count].tolist())

    try:
        values = compute_values(0)
        if not needs_tolerance:
            return StageSample(values)
        perturbed = [compute_values(sign * _PERTURBATION) for sign in (1, -1)]
    except MemoryError:
        raise
    except Exception:  # The values can be outside the stage's domain.
        return StageSample(())
    sensitivity = sum(math.dist(values, other) for other in perturbed)
    min_tolerance = _MIN_RELATIVE_TOLERANCE * math.hypot(*values)
    return StageSample(values, max(min_tolerance, _PERTURBATION_MARGIN * sensitivity))


def _project_output(call: _StageCall) -> Tensor:
    with torch.no_grad():
        return _project_tensor(call.generator, call.compute_outputs())


def _project_gradients(output_gradient_scale: float, call: _StageCall) -> Tensor:
    """Return the sum of the gradients' projections, in which a tensor's size has no influence."""
    outputs = call.compute_outputs().contiguous()
    output_gradient = call.draw_values(tuple(outputs.shape), output_gradient_scale)
    variables = [call.inputs, *call.parameters.values()]
    projections = torch.zeros(_PROJECTION_COUNT, _PROJECTION_COUNT, dtype=torch.float32)
    for gradient in compute_gradients(outputs, variables, output_gradient):
        if not gradient.sum().isfinite():  # Kernels differ in how far they spread a NaN.
            raise FloatingPointError("a gradient is not finite")
        if size := gradient.numel():
            projections += _project_tensor(call.generator, gradient) / math.sqrt(size)
    return projections


def _project_tensor(generator: np.random.PCG64, tensor: Tensor) -> Tensor:
    # asinh keeps a few large values, such as masked logits, from hiding all others.
    rows = tensor.reshape(-1, tensor.shape[-1] if tensor.ndim else 1).nan_to_num(0, 0, 0).asinh_()
    left = _draw_uniform(generator, (_PROJECTION_COUNT, rows.shape[0]))
    right = _draw_uniform(generator, (rows.shape[1], _PROJECTION_COUNT))
    return left @ rows @ right


def _draw_uniform(generator: np.random.PCG64, shape: tuple[int, ...]) -> Tensor:
    """Return values between -1 and 1. NumPy keeps only a generator's raw stream stable."""
    values = torch.empty(shape, dtype=torch.float32)
    for batch in torch.split(values.view(-1), _BATCH_SIZE):
        integers = generator.random_raw((len(batch) + 1) // 2).view(np.int32)[: len(batch)]
        batch.copy_(torch.from_numpy(integers))
    return values.mul_(2.0**-31)
