"""The directions and the quanta of Muon's clipped steps."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from burstmesh.config.run import NUMERICS_VERSION
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.training.fixed_point import finish_chunk, quantize_gradient
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from tests.support.numerics import create_run

torch.set_num_threads(1)  # On a loaded machine, OpenMP's barriers dominate these small products.

SHAPE = (32, 64)
LAYOUT = Layout([[TensorSpec(name, SHAPE)] for name in ("embedding", "first", "second", "head")])


def create_state(numerics_version=NUMERICS_VERSION, **settings):
    run = create_run(name="muon", schedule="constant", weight_decay=0.0, **settings)
    run = replace(run, numerics_version=numerics_version)
    return TrainingState(run, LAYOUT, np.zeros(LAYOUT.size, np.float32))


def create_gradient(random, norm):
    """Return one row for each chunk."""
    gradient = random.standard_normal((4, math.prod(SHAPE)), np.float32)
    return gradient * np.float32(norm / np.linalg.norm(gradient))


def apply_gradient(state, gradient):
    """Return the transition of a step whose first shard has all of `gradient`."""
    sums = [b""]
    for use in LAYOUT.gradient_chunks[1:]:
        arguments = state.run, state.step + 1
        exponents = state.next_version.get_exponents(use.chunk)
        total = quantize_gradient(*arguments, 0, use, gradient[use.chunk.index], exponents)
        sums.append(finish_chunk(*arguments, use, total))
    (transition := Transition(state, sums)).apply()
    return transition


@pytest.mark.parametrize(
    ("numerics_version", "delay", "is_estimated"),
    [(5, 0, True), (5, 1, True), (6, 1, False), (6, 0, False)],
)
def test_direction_has_its_clipping_factor_and_momentum_the_exact_one(
    numerics_version, delay, is_estimated
):
    state = create_state(
        numerics_version, precision="full", learning_rate=1.0, gradient_delay=delay
    )
    random = np.random.default_rng(0)
    parameter = torch.zeros(SHAPE)
    muon = torch.optim.Muon([parameter], 1.0, weight_decay=0.0, adjust_lr_fn="match_rms_adamw")
    momentum, mean_square, is_after_clipping = torch.zeros(SHAPE), 0.0, False
    weights, actual_momentum, _ = state.get_arrays(LAYOUT.chunks[1])
    for step, norm in enumerate([20, 30, 5, 0.5, 0.2, 0.9, 1e3, 1e3, 0.4, 3, 1.2, 0.7, 0.9]):
        gradient = create_gradient(random, norm)
        matrix = torch.from_numpy(gradient[1]).view(SHAPE)
        max_norm = math.sqrt(mean_square / (1 - 0.95**step)) if is_after_clipping else 1.0
        parameter.grad = matrix * min(1.0, max_norm / matrix.norm() if is_estimated else 1 / norm)
        muon.state[parameter]["momentum_buffer"] = momentum.clone()
        parameter[:] = weights[:] = 0
        muon.step()
        apply_gradient(state, gradient)
        assert np.linalg.norm(weights - parameter.numpy().ravel()) < 0.03 * parameter.norm(), step
        clipped, is_after_clipping = matrix * min(1.0, 1 / norm), norm > 1
        momentum.lerp_(clipped, 0.05)
        mean_square += 0.05 * (float(clipped.norm()) ** 2 - mean_square)
        assert np.linalg.norm(actual_momentum - momentum.numpy().ravel()) < 1e-4 * momentum.norm()


NOISY_DROP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the small gradient is mostly rounding noise"
)


@pytest.mark.parametrize(
    ("small_norm", "delay"), [(1e-3, 0), (1e-3, 1), pytest.param(0.1, 0, marks=NOISY_DROP)]
)
def test_clipped_steps_after_one_small_gradient_equal_those_of_pytorch(small_norm, delay):
    norms = [20] * 30 + [small_norm] + [20] * 10
    errors, clip_factors = zip(*compare_directions(norms, delay), strict=True)
    assert [factor > 1 for factor in clip_factors] == [norm == small_norm for norm in norms]
    assert max(errors[31:]) < 0.06


@pytest.mark.parametrize("delay", [0, 1])
def test_clipped_steps_between_unclipped_ones_equal_those_of_pytorch(delay):
    errors, _ = zip(*compare_directions([20, 0.9] * 15, delay), strict=True)
    assert max(errors[20::2]) < 0.1


def compare_directions(norms, delay):
    """Yield each step's relative difference from PyTorch's direction, and its `clip_factor`."""
    state, random = create_state(learning_rate=1.0, gradient_delay=delay), np.random.default_rng(0)
    parameter, weights = torch.zeros(SHAPE), state.get_arrays(LAYOUT.chunks[1])[0]
    muon = torch.optim.Muon([parameter], 1.0, weight_decay=0.0, adjust_lr_fn="match_rms_adamw")
    for norm in norms:
        gradient = create_gradient(random, norm)
        parameter.grad = torch.from_numpy(gradient[1]).view(SHAPE) * min(1.0, 1 / norm)
        parameter[:] = weights[:] = 0
        muon.step()
        apply_gradient(state, gradient)
        error = np.linalg.norm(weights - parameter.numpy().ravel()) / float(parameter.norm())
        yield error, state.clip_factor


@pytest.mark.parametrize("delay", [0, 1])
def test_small_gradients_between_clipped_steps_have_their_norm(delay):
    state, random = create_state(gradient_delay=delay), np.random.default_rng(0)
    norms = [3, 3, 0.02] * 10
    updates = [apply_gradient(state, create_gradient(random, norm)).update for norm in norms]
    assert [update.gradient_norm for update in updates[15:]] == pytest.approx(norms[15:], rel=0.03)


@pytest.mark.parametrize("previous_norm", [0.0, 0.5, 5.0])
def test_direction_of_a_huge_gradient_is_bounded(previous_norm):
    state, random = create_state(learning_rate=1.0), np.random.default_rng(0)
    apply_gradient(state, create_gradient(random, previous_norm))
    state.weights[:] = 0
    apply_gradient(state, create_gradient(random, 1e25))
    direction = state.get_arrays(LAYOUT.chunks[1])[0].reshape(SHAPE)
    assert 0.6 < np.linalg.norm(direction, 2) / (0.2 * 8) < 1.3


@pytest.mark.parametrize("delay", [0, 1])
def test_clipped_gradients_have_the_size_of_unclipped_ones(delay):
    sizes = []
    for clip_norm in (100.0, 1.0):
        state = create_state(clip_norm=clip_norm, gradient_delay=delay)
        random = np.random.default_rng(0)
        transitions = [apply_gradient(state, create_gradient(random, 25)) for _ in range(8)]
        sizes.append([sum(map(len, transition.gradient)) for transition in transitions[2:]])
    assert sizes[1] == pytest.approx(sizes[0], rel=0.03)


@pytest.mark.parametrize(("spike_length", "max_ratio"), [(1, 1.5), (30, 2.5), (300, 4.5)])
@pytest.mark.parametrize("usual_norm", [0.8, 10])
def test_gradient_after_a_spike_is_accurate(usual_norm, spike_length, max_ratio):
    """The second moment may also double the quantum, as it does with AdamW."""
    state, random = create_state(), np.random.default_rng(0)

    def measure_error(norm):
        previous_moment, gradient = state.first_moment.copy(), create_gradient(random, norm)
        scale = apply_gradient(state, gradient).update.gradient_scale
        applied = (state.first_moment - 0.95 * previous_moment).reshape(4, -1)[1] / (0.05 * scale)
        return np.linalg.norm(applied - gradient[1]) / np.linalg.norm(gradient[1])

    norms = [usual_norm] * 20 + [100 * usual_norm] * spike_length + [usual_norm]
    errors = list(map(measure_error, norms))
    assert errors[-1] < max_ratio * errors[19] < 0.2


def test_quantum_recovers_at_once_from_a_huge_first_gradient():
    state, random = create_state(), np.random.default_rng(0)
    norms = [apply_gradient(state, create_gradient(random, n)).update for n in (1e9, 1.0, 1.0)]
    assert norms[1].gradient_norm < 2
    assert norms[2].gradient_norm == pytest.approx(1, rel=0.01)
