"""Exact tests that a custom model's results depend on no earlier call and on no random number.

The tolerances of custom_check.py hide a small effect, and its tokens lack most of the vocabulary.
"""

import gc
import pickle
import random
from collections.abc import Iterable
from contextlib import suppress

import numpy as np
import torch
from torch import Tensor, nn

from burstmesh.config.run import Precision, RunConfig
from burstmesh.model.pytorch.autograd_stage import compute_gradients, use_call_modes
from burstmesh.model.pytorch.factory_modules import hash_tensors

_RANDOM_PASS_COUNT = 64
"""For a model that draws numbers. It may ignore them, or use them rarely, as to skip a layer."""
_SCAN_PASS_COUNT = 24
_MIN_SCAN_PRODUCT_COUNT = 10**10
"""The scan of the vocabulary may cost that many forward passes, or this many multiplications."""


def find_history_problem(run: RunConfig, modules: nn.Sequential, ids: Tensor) -> str | None:
    """`ids` is an input of the first stage. A pass that raises shows no problem."""
    # bf16 can round a small difference away, but a model may need autocast.
    precisions: tuple[Precision, ...] = ("full", run.precision)
    for precision in dict.fromkeys(precisions):
        with suppress(Exception), use_call_modes(run, precision):
            if not _is_repeatable(modules, ids):
                return "two passes of one sequence give different logits or gradients"
            if len(modules) > 1 and _is_first_stage_bypassed(run, modules, ids):
                return "a later stage reads a tensor that stage 0 keeps, such as a mask"
            break
    return None


def _is_repeatable(modules: nn.Sequential, ids: Tensor) -> bool:
    _hash_results(modules, ids)  # It may fill a cache.
    generator_states = _get_generator_states()
    if _hash_results(modules, ids) != _hash_results(modules, ids):
        return False
    pass_count = 0 if _get_generator_states() == generator_states else _RANDOM_PASS_COUNT
    return len({hash_tensors([_call_stages(modules, ids)]) for _ in range(pass_count)}) <= 1


def _get_generator_states() -> bytes:
    return pickle.dumps((torch.get_rng_state().numpy(), np.random.get_state(), random.getstate()))


def _is_first_stage_bypassed(run: RunConfig, modules: nn.Sequential, ids: Tensor) -> bool:
    """Workers run the first stage for other sequences before they run the second for `ids`."""
    first_stage, *later_stages = modules
    boundary = _call_stages([first_stage], ids)
    expected = _hash_results(later_stages, boundary)
    length, vocab_size = run.model.context_length, run.model.vocab_size
    old_tensors, digests = _select_tensors(gc.get_objects()), {hash_tensors([])}
    # Costs are multiplications for one token. Unlike a timeout, they are equal on all machines.
    sizes = sorted(parameter.numel() for parameter in first_stage.parameters())
    first_cost = sum(sizes[:-1])  # The largest parameter is the embedding, which is only indexed.
    later_cost = sum(parameter.numel() for parameter in nn.ModuleList(later_stages).parameters())
    budget = max(_SCAN_PASS_COUNT * (first_cost + later_cost), _MIN_SCAN_PRODUCT_COUNT // length)
    # The sequences have every id. They overlap, since a last separator changes no mask.
    first_ids = range(0, vocab_size, max(1, length - 1))
    # Special tokens usually have the lowest or the highest ids.
    for first_id in sorted(first_ids, key=lambda start: min(start, vocab_size - length - start)):
        if (budget := budget - first_cost) < 0:
            break
        other_ids = torch.arange(first_id, first_id + length)[None] % vocab_size
        with suppress(Exception):  # The corpus may lack these ids.
            # That only saves passes of the later stages: most models keep nothing, or constants.
            if (digest := _hash_kept_tensors(first_stage, other_ids, old_tensors)) not in digests:
                digests.add(digest)
                budget -= 3 * later_cost
                if _hash_results(later_stages, boundary) != expected:
                    return True
    return False


def _hash_kept_tensors(stage: nn.Module, ids: Tensor, old_tensors: list[Tensor]) -> bytes:
    """Call `stage`. Hash its new tensors that outlive the call, and the changed `old_tensors`."""
    versions, was_enabled = [tensor._version for tensor in old_tensors], gc.isenabled()
    gc.collect(0)
    gc.disable()  # So the youngest generation has exactly the objects that the call creates.
    try:
        _call_stages([stage], ids)
        kept = _select_tensors(gc.get_objects(0))
    finally:
        if was_enabled:
            gc.enable()
    kept += [t for t, version in zip(old_tensors, versions, strict=True) if t._version != version]
    return hash_tensors([tensor.detach() for tensor in kept])


def _select_tensors(objects: list[object]) -> list[Tensor]:
    return [item for item in objects if type(item) is Tensor and not item.is_inference()]


def _hash_results(stages: Iterable[nn.Module], values: Tensor) -> list[bytes]:
    """Hash each stage's output and gradients. An auxiliary loss shows only in the latter."""
    digests = []
    for stage in stages:
        inputs = values.detach().requires_grad_(values.is_floating_point())
        outputs = stage(inputs.clone()).float().contiguous()
        variables = [item for item in (inputs, *stage.parameters()) if item.requires_grad]
        values = outputs.detach().clone()
        gradients = compute_gradients(outputs, variables, values.cos())
        digests += [hash_tensors([item.clone()]) for item in (values, *gradients)]
    return digests


def _call_stages(stages: Iterable[nn.Module], values: Tensor) -> Tensor:
    """As in a worker, each stage has autograd, and gets its own copy of the input."""
    for stage in stages:
        values = values.detach().requires_grad_(values.is_floating_point())
        values = stage(values.clone()).detach()
        values = values.float().contiguous() if values.is_floating_point() else values
    return values.clone()
