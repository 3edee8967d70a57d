"""Evaluates each stage of a custom model at values that have the same bits on every machine.

Each stage gets its own inputs, so rounding errors do not grow with the depth, and a difference in
an early stage does not fade.
"""

import math

import numpy as np
import torch
from torch import Tensor

from burstmesh.config.run import Precision, RunConfig
from burstmesh.model.function_sample import FunctionSample, StageSample
from burstmesh.model.pytorch.autograd_stage import limit_threads, use_call_modes, use_default_modes
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.factory_modules import seed_generators

_PROJECTION_COUNT = 8
_MIN_RELATIVE_TOLERANCE = 1e-3
"""A constant such as a table of rotary angles can differ between CPU types by about 1e-4."""
_PERTURBATION = 2.0**-14
"""About 500 rounding errors of fp32. Its effect bounds theirs, also in a stage that rounds to bf16
or selects experts: with both signs, it crosses nearly every threshold that they cross."""
_PERTURBATION_MARGIN = 4
_BATCH_SIZE = 1 << 16


@use_default_modes()
def sample_stages(run: RunConfig, needs_tolerances: bool) -> FunctionSample:
    """It takes one stage's memory, and one forward pass, or three with `needs_tolerances`."""
    limit_threads()
    model = CustomModel(run)
    model.create_stages()  # It fills a module's global caches as for a worker, under autocast.
    samples = []
    for index in range(len(model.modules)):
        sample = StageSample(())
        # bf16 can round a small difference away, but a stage may need autocast.
        for precision in dict.fromkeys(("full", run.precision)):
            try:
                sample = _sample_stage(run, model, index, precision, needs_tolerances)
                break
            except MemoryError:
                raise
            except Exception:  # The values can be outside the stage's domain.
                continue
        samples.append(sample)
    return tuple(samples)


def _sample_stage(
    run: RunConfig, model: CustomModel, index: int, precision: Precision, needs_tolerance: bool
) -> StageSample:
    values = _project_output(run, model, index, precision, 0)
    if not needs_tolerance:
        return StageSample(values)
    perturbed = (
        _project_output(run, model, index, precision, sign * _PERTURBATION) for sign in (1, -1)
    )
    sensitivity = sum(math.dist(values, other) for other in perturbed)
    min_tolerance = _MIN_RELATIVE_TOLERANCE * math.hypot(*values)
    return StageSample(values, max(min_tolerance, _PERTURBATION_MARGIN * sensitivity))


def _project_output(
    run: RunConfig, model: CustomModel, index: int, precision: Precision, perturbation: float
) -> tuple[float, ...]:
    generator, noise_generator = np.random.PCG64([index, 0]), np.random.PCG64([index, 1])

    def draw_values(shape: tuple[int, ...], bound: float, mean: float = 0) -> Tensor:
        values = _draw_uniform(generator, shape).mul_(bound).add_(mean)
        if perturbation:
            values.mul_(_draw_uniform(noise_generator, shape).mul_(perturbation).add_(1))
        return values.requires_grad_()

    # Matrices have a gain of 1. Vectors are positive, as scales must be.
    parameters = {
        spec.name: draw_values(spec.shape, math.sqrt(3 / (math.prod(spec.shape[1:]) or 1)))
        if len(spec.shape) > 1
        else draw_values(spec.shape, 0.25, 0.5)
        for spec in model.list_specs(index)
    }
    input_shape = model.input_shapes[index]
    inputs = draw_values(input_shape, math.sqrt(3))
    ids = generator.random_raw(run.model.context_length + 1) % run.model.vocab_size
    function = model.create_function(index, input_shape, returns_loss=False)
    with torch.no_grad(), seed_generators(index), use_call_modes(run, precision):
        outputs = function(parameters, torch.from_numpy(ids.astype(np.int64)), inputs)
    # asinh keeps a few large values, such as masked logits, from hiding all others.
    rows = (
        outputs.reshape(-1, outputs.shape[-1] if outputs.ndim else 1)
        .float()
        .nan_to_num(0, 0, 0)
        .asinh_()
    )
    left = _draw_uniform(generator, (_PROJECTION_COUNT, rows.shape[0]))
    right = _draw_uniform(generator, (rows.shape[1], _PROJECTION_COUNT))
    return tuple((left @ rows @ right).flatten().tolist())


def _draw_uniform(generator: np.random.PCG64, shape: tuple[int, ...]) -> Tensor:
    """Return values between -1 and 1. NumPy keeps only a generator's raw stream stable."""
    values = torch.empty(shape, dtype=torch.float32)
    for batch in torch.split(values.view(-1), _BATCH_SIZE):
        integers = generator.random_raw((len(batch) + 1) // 2).view(np.int32)[: len(batch)]
        batch.copy_(torch.from_numpy(integers))
    return values.mul_(2.0**-31)
