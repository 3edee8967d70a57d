"""`muon_precision = "int8"`: the fitted iterations, the rounding, and the steps that use them."""

import math

import numpy as np
import pytest
import torch

from benchmarks.learning import emulation
from burstmesh.config.fingerprint import get_config_fields
from burstmesh.errors import InputError
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.kernels.selected import kernels
from burstmesh.model import layout as layout_module
from burstmesh.model.engines import get_layout
from burstmesh.storage.reader import create_initial_state
from burstmesh.training import muon
from burstmesh.training.codec import pack
from burstmesh.training.muon import EarlyDirections, count_direction_bytes
from burstmesh.training.orthogonalization import FITTED_COEFFICIENTS, orthogonalize_int8
from burstmesh.training.transition import Transition
from tests.support.kernels import compute_on_every_isa, decode_values, encode_values, use_isa
from tests.support.pinned_products import INT8_MUON_DIGEST, compute_int8_muon_digest
from tests.support.runs import create_run
from tests.training import test_muon_clipping as clipping
from tests.training.test_muon import ODD_LLAMA, create_matrix

SHAPES = [(1, 1), (1, 40), (70, 1), (2, 3), (50, 50), (70, 53), (37, 601), (300, 130)]


def compute_direction(values):
    scale = orthogonalize_int8(matrix := encode_values(values, True))
    return decode_values(matrix).astype(float) * scale


def compute_exact_direction(values):
    left, singular_values, right = np.linalg.svd(values.astype(float), False)
    singular_values /= max(np.linalg.norm(singular_values, 4), 1e-7)
    for a, b, c in FITTED_COEFFICIENTS:
        singular_values = np.polyval([c, 0, b, 0, a, 0], singular_values)
    return left * singular_values @ right


def round_values(values, scale=1.0, key=1):
    """Return the records of the bf16 `values`, and the values that they hold."""
    records = np.empty(count_direction_bytes((1, values.size), "int8"), np.uint8)
    kernels.round_direction(records, values.ravel(), scale, key)
    kernels.read_direction(output := np.empty(values.size, np.uint16), records, 0, key)
    return records, output


def test_fitted_iterations_tolerate_rounding_errors():
    values = np.linspace(0.006, 1, 10_000)
    for a, b, c in FITTED_COEFFICIENTS:
        values = np.polyval([c, 0, b, 0, a, 0], np.concatenate([values, 1.03 * values]))
    assert 0.85 < values.min() < values.max() < 1.15


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("magnitude", [1e-30, 1e-6, 1.0, 1e17, 1e22, 1e40])
def test_direction_equals_the_exact_one_at_any_magnitude(shape, magnitude):
    values = create_matrix(shape, decay=0.7).astype(float) * magnitude
    expected = compute_exact_direction(values)
    error = np.linalg.norm(compute_direction(values) - expected)
    assert error < 0.08 * np.linalg.norm(expected)


@pytest.mark.parametrize("shape", SHAPES)
def test_singular_values_stay_bounded(shape):
    random = np.random.default_rng(0)
    matrices = [
        create_matrix(shape, decay, seed) for seed, decay in enumerate(np.arange(0, 8, 0.5))
    ]
    for power in [0, 1, 3, 9] * 10:  # Rank 1, from constant to nearly one-hot.
        matrices.append(np.outer(*(random.normal(size=size) ** power for size in shape)) * 1e6)
    for matrix in [*matrices, np.eye(*shape)]:
        assert 0.8 < np.linalg.norm(compute_direction(matrix), 2) < 1.2


@pytest.mark.parametrize("shape", [(1, 1), (3, 67), (70, 53)])
@pytest.mark.parametrize("value", [0.0, 1e-38, 1e-20, 1.0, 3e38, math.inf, math.nan])
def test_extreme_matrices_have_equal_bytes_on_every_instruction_set(shape, value):
    values = np.random.default_rng(0).uniform(-1, 1, shape) * (value if value < math.inf else 1)
    values[-1, -1] = value

    def compute_rounded_direction():
        scale = orthogonalize_int8(matrix := encode_values(values, True))
        return round_values(matrix, scale)

    records, direction = compute_on_every_isa(compute_rounded_direction)
    assert np.all(np.isfinite(decode_values(direction)) == math.isfinite(value))
    assert value or not (records.any() or decode_values(direction).any())


@pytest.mark.parametrize("isa", get_supported_isas())
def test_blocked_products_give_the_pinned_digest(isa):
    with use_isa(isa):
        assert compute_int8_muon_digest() == INT8_MUON_DIGEST


def test_rounding_error_is_unbiased_and_within_half_a_step():
    values = np.random.default_rng(0).normal(size=(40, 64)) * np.logspace(-6, 1, 40)[:, None]
    values[:, 0], values[:, 1:9] = 0, values[:, 1:9] / 20
    values[-2:, :2] = [[3.5, -3.5], [-28, 28]]  # These need no rounding of the step.
    values[-2:] = np.clip(values[-2:].T, [-3.5, -28], [3.5, 28]).T
    values = encode_values(values, True)
    expected = decode_values(values)
    results = [decode_values(round_values(values, key=key * 7919)[1]) for key in range(1000)]
    steps = np.abs(expected).max(1, keepdims=True) / 3.5
    errors = (np.reshape(results, (-1, 40, 64)) - expected) / steps
    assert 0.5 < np.abs(errors).max() < 0.5 * 1.125 + 0.02
    assert np.abs(errors.mean(0)).max() < 0.05


@pytest.mark.parametrize("span", [slice(0, 1), slice(3, 60), slice(64, 192), slice(63, 301)])
def test_any_span_of_a_rounded_direction_can_be_read(span):
    records, expected = round_values(encode_values(np.random.default_rng(0).normal(size=301), True))
    assert records.size == 5 * 25

    def read_span():
        kernels.read_direction((output := np.zeros(301, np.uint16))[span], records, span.start, 1)
        return [output]

    expected[: span.start] = expected[span.stop :] = 0
    assert np.array_equal(compute_on_every_isa(read_span)[0], expected)
    with pytest.raises(ValueError, match="read_direction requires"):
        kernels.read_direction(expected, records, 20, 1)


@pytest.mark.parametrize("chunk_size", [500, 1 << 19])
def test_step_applies_the_rounded_direction_of_each_matrix(tmp_path, monkeypatch, chunk_size):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", chunk_size)
    optimizer = {"name": "muon", "muon_precision": "int8", "warmup_steps": 0}
    run = create_run(tmp_path, model=ODD_LLAMA, optimizer=optimizer)
    layout, random = get_layout(run), np.random.default_rng(0)
    state = create_initial_state(run, layout)
    state.weights[:] = 0
    gradient = [pack(random.integers(-9999, 9999, use.size)) for use in layout.gradient_chunks]
    (transition := Transition(state, gradient)).apply()
    for matrix in state.muon_matrices:
        weights, momentum = (
            np.concatenate([state.get_arrays(p.chunk)[index][p.chunk_span] for p in matrix.pieces])
            for index in (0, 1)
        )
        scale = -transition.update.learning_rate * 0.2 * math.sqrt(max(matrix.shape))
        expected = scale * compute_exact_direction(momentum.reshape(matrix.shape)).ravel()
        assert 0.15 < np.linalg.norm(weights - expected) / np.linalg.norm(expected) < 0.3


def test_direction_estimates_the_clipping_factor_and_momentum_is_exact(monkeypatch):
    inputs = []
    monkeypatch.setattr(muon, "orthogonalize_int8", lambda m: inputs.append(m.copy()) or 1.0)
    state = clipping.create_state(precision="full", muon_precision="int8")
    random, momentum = np.random.default_rng(0), np.zeros(math.prod(clipping.SHAPE))
    actual_momentum = state.get_arrays(clipping.LAYOUT.chunks[1])[1]
    mean_square, is_after_clipping = 0.0, False
    for step, norm in enumerate([20, 30, 5, 0.5, 0.2, 0.9, 1e3, 1e3, 0.4, 3, 1.2, 0.7, 0.9]):
        gradient = clipping.create_gradient(random, norm)
        max_norm = math.sqrt(mean_square / (1 - 0.95**step)) if is_after_clipping else 1.0
        estimate = gradient[1] * min(1.0, max_norm / np.linalg.norm(gradient[1]))
        blend = 0.95**2 * momentum + (1 - 0.95**2) * estimate
        clipping.apply_gradient(state, gradient)
        error = min(np.linalg.norm(decode_values(m).ravel() - blend) for m in inputs[-2:])
        assert error < 0.004 * np.linalg.norm(blend), step
        clipped, is_after_clipping = gradient[1] * min(1.0, 1 / norm), norm > 1
        momentum += 0.05 * (clipped - momentum)
        mean_square += 0.05 * (np.linalg.norm(clipped) ** 2 - mean_square)
        assert np.linalg.norm(actual_momentum - momentum) < 1e-4 * np.linalg.norm(momentum)


@pytest.mark.parametrize(("precision", "expected_count"), [("bf16", 0), ("int8", 1)])
def test_direction_after_a_clipped_step_needs_only_its_own_chunks(precision, expected_count):
    state, chunk = clipping.create_state(muon_precision=precision), clipping.LAYOUT.chunks[1]
    clipping.apply_gradient(state, clipping.create_gradient(np.random.default_rng(0), 20))
    assert len(EarlyDirections(state).add_chunk(chunk, [b""], 0.0)) == expected_count


def test_only_int8_changes_the_fingerprint(tmp_path):
    absent, bf16, int8 = (
        get_config_fields(create_run(tmp_path, optimizer={"name": "muon"} | keys))
        for keys in ({}, {"muon_precision": "bf16"}, {"muon_precision": "int8"})
    )
    assert "optimizer.muon_precision" not in absent
    assert absent == bf16 != int8


def test_amendment_needs_muon(tmp_path):
    amendments = [{"from_step": 2, "optimizer": {"muon_precision": "int8"}}]
    with pytest.raises(InputError, match=r"from_step = 2\): optimizer.muon_precision needs"):
        create_run(tmp_path, amendments=amendments)


@pytest.mark.parametrize("shape", [(128, 512), (576, 192)])
def test_emulation_of_the_learning_benchmark_has_the_errors_of_the_kernels(shape):
    values = create_matrix(shape, decay=0.7).astype(np.float32)
    expected, native = compute_exact_direction(values), compute_direction(values)
    wide = torch.from_numpy(values if shape[0] < shape[1] else values.T.copy())
    emulated = emulation.orthogonalize_int8(wide[None])[0].numpy()
    error = np.linalg.norm((emulated if shape[0] < shape[1] else emulated.T) - expected)
    assert error == pytest.approx(np.linalg.norm(native - expected), rel=0.1)
    native = decode_values(round_values(encode_values(native, True))[1]).reshape(shape)
    emulated = emulation.compute_direction(torch.from_numpy(values)[None], "int8")[0].numpy()
    error = np.linalg.norm(emulated / (0.2 * math.sqrt(max(shape))) - expected)
    assert error == pytest.approx(np.linalg.norm(native - expected), rel=0.02)
