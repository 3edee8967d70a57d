import math

import msgspec
import numpy as np
import pytest
import torch

from burstmesh.config.run import Amendment, BatchConfig, RunConfig
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.weights import get_weight_bytes, view_weights
from burstmesh.training import optimizer
from burstmesh.training.fixed_point import finish_chunk, quantize_gradient
from burstmesh.training.schedule import get_bias_correction, get_learning_rate
from burstmesh.training.state import TrainingState
from burstmesh.training.versions import encode_weights
from tests.support.numerics import create_run

TIED = TensorSpec("tied", (37, 50))
LAYOUT = Layout([[TIED], [TensorSpec("matrix", (9, 31)), TensorSpec("bias", (9,))], [TIED]])
SEGMENTS = [segment for chunk in LAYOUT.chunks for segment in chunk.segments]


def get_span(segment):
    start = LAYOUT.chunks[segment.chunk_index].offset + segment.offset
    return slice(start, start + segment.size)


def create_values(random, scale=1.0):
    values = np.zeros(LAYOUT.size, np.float32)
    for segment in SEGMENTS:
        values[get_span(segment)] = scale * random.standard_normal(segment.size)
    return values


def run_step(state, random, scale):
    """Advance `state` on random shard gradients. Return the exact gradient and the update."""
    step = state.step + 1
    run = state.run.get_settings(step)
    exact = np.zeros(LAYOUT.size)
    packed = [[] for _ in LAYOUT.chunks]
    for gradient_chunk in LAYOUT.gradient_chunks[1:]:
        chunk, total = gradient_chunk.chunk, b""
        span = slice(chunk.offset, chunk.offset + chunk.size)
        exponents = view_weights(state.build_weights(chunk), chunk, run.precision).exponents
        exponents = exponents - np.int8(state.run.get_quantum_shift(step))
        for shard in range(run.batch.sequences):
            gradient = create_values(random, scale / run.batch.sequences)[span]
            exact[span] += gradient
            total = quantize_gradient(run, step, shard, gradient_chunk, gradient, exponents, total)
        packed[chunk.index].append(finish_chunk(run, step, gradient_chunk, total))
    pairs = list(zip(LAYOUT.chunks, packed, strict=True))
    update = optimizer.plan_update(state, [optimizer.measure_chunk(state, *pair) for pair in pairs])
    hashes = [state.hash_chunk(chunk) for chunk in LAYOUT.chunks]
    previews = []
    for chunk, uses in pairs:
        chunk_hash, *arrays = optimizer.preview_chunk(state, update, chunk, uses)
        previews.append((chunk_hash, encode_weights(chunk, run.precision, *arrays)))
    assert hashes == [state.hash_chunk(chunk) for chunk in LAYOUT.chunks]
    for pair in pairs:
        optimizer.apply_chunk(state, update, *pair)
    optimizer.finish_update(state, update)
    assert previews == [(state.hash_chunk(c), state.build_weights(c)) for c in LAYOUT.chunks]
    return exact, update


def create_state(run: RunConfig):
    random = np.random.default_rng(0)
    return TrainingState(run, LAYOUT, create_values(random)), random


@pytest.mark.parametrize(("precision", "tolerance"), [("full", 3e-6), ("mixed", 1.2e-2)])
@pytest.mark.parametrize("scale", [1e-4, 0.3])
def test_matches_torch_adamw_with_clipping(precision, tolerance, scale):
    run = create_run(sequences=5, precision=precision, learning_rate=0.01, warmup_steps=3)
    state, random = create_state(run)
    parameters = [torch.tensor(state.weights[get_span(segment)]) for segment in SEGMENTS]
    groups = [
        {"params": [parameter], "weight_decay": 0.1 * segment.tensor.is_matrix}
        for parameter, segment in zip(parameters, SEGMENTS, strict=True)
    ]
    adamw = torch.optim.AdamW(groups, betas=(0.9, 0.95))
    for _ in range(20):
        exact, update = run_step(state, random, scale)
        for group, parameter, segment in zip(adamw.param_groups, parameters, SEGMENTS, strict=True):
            parameter.grad = torch.tensor(exact[get_span(segment)], dtype=torch.float32)
            group["lr"] = update.learning_rate
        norm = torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        assert update.gradient_norm == pytest.approx(float(norm), rel=tolerance)
        assert (update.gradient_scale < 1) == (scale == 0.3)
        adamw.step()
    expected = np.zeros(LAYOUT.size, np.float32)
    for parameter, segment in zip(parameters, SEGMENTS, strict=True):
        expected[get_span(segment)] = parameter.numpy()
    np.testing.assert_allclose(state.weights, expected, rtol=0, atol=tolerance)
    for array in (state.weights, state.first_moment, state.second_moment):
        assert not array[expected == 0].any()


def test_refresh_derives_the_exponents_of_the_update():
    state, random = create_state(create_run(sequences=3))
    for _ in range(3):
        run_step(state, random, 1.0)
    expected = state.exponents.copy()
    state.exponents[:] = 0
    state.derive_exponents()
    np.testing.assert_array_equal(state.exponents, expected)


def test_weight_buffer_holds_nearest_bf16_matrices_and_exact_vectors():
    state, _ = create_state(create_run())
    state.weights[:4] = [1 + 2**-8, 1 + 3 * 2**-8, -1 - 2**-8, 2 - 2**-9]
    for chunk in LAYOUT.chunks:
        buffer, weights = state.build_weights(chunk), state.get_arrays(chunk)[0]
        assert len(buffer) == get_weight_bytes(chunk, "mixed")
        views = view_weights(buffer, chunk, "mixed")
        expected = torch.tensor(weights[: chunk.matrix_size]).bfloat16().view(torch.uint16)
        np.testing.assert_array_equal(views.matrices, expected.numpy())
        np.testing.assert_array_equal(views.vectors, weights[chunk.matrix_size :])


@pytest.mark.parametrize("precision", ["mixed", "full"])
@pytest.mark.parametrize("eps", [1e-8, 1e-30])
def test_large_gradient_fits_where_the_second_moment_is_zero(precision, eps):
    state, random = create_state(create_run(sequences=4, precision=precision, eps=eps))
    run_step(state, random, 0.0)
    exact, update = run_step(state, random, 3000.0)
    assert update.gradient_norm == pytest.approx(np.linalg.norm(exact), rel=1e-6)
    assert np.isfinite(state.weights).all()


def test_loss_spike_leaves_the_next_quantum_fine():
    state, random = create_state(create_run(sequences=4))
    for scale in [0.03] * 5 + [1000.0]:
        _, update = run_step(state, random, scale)
    assert update.gradient_scale < 1e-4
    exact, update = run_step(state, random, 0.03)
    assert update.gradient_norm == pytest.approx(np.linalg.norm(exact), rel=0.01)


@pytest.mark.parametrize("spike_length", [7, 30, 200])
def test_long_spike_leaves_the_next_gradient_accurate(spike_length):
    state, random = create_state(create_run(sequences=16))

    def measure_error(scale):
        previous_moment = state.first_moment.copy()
        exact, update = run_step(state, random, scale)
        assert (update.gradient_scale < 0.02) == (scale > 1)
        applied = (state.first_moment - 0.9 * previous_moment) / (0.1 * update.gradient_scale)
        return np.linalg.norm(applied - exact) / np.linalg.norm(exact)

    errors = list(map(measure_error, [0.04] * 20 + [4.0] * spike_length + [0.04]))
    # The spike raises the second moment, which may double the quantum.
    assert errors[-1] < 2.5 * errors[19]


@pytest.mark.parametrize("eps", [1e-4, 0.1])
def test_large_eps_adds_no_rounding_error(eps):
    state, random = create_state(create_run(sequences=16, eps=eps))
    for _ in range(3):
        exact, update = run_step(state, random, 1e-4)
        assert update.gradient_norm == pytest.approx(np.linalg.norm(exact), rel=0.01)
    expected = state.exponents.copy()
    state.derive_exponents()
    np.testing.assert_array_equal(state.exponents, expected)


@pytest.mark.parametrize("beta2", [0.95, 0.999])
def test_flushed_second_moment_moves_no_weight_by_more_than_the_rate(beta2):
    settings = {"learning_rate": 1e-3, "weight_decay": 0.0, "betas": (0.9, beta2)}
    state, random = create_state(create_run(sequences=1, eps=1e-20, clip_norm=1e-7, **settings))
    initial_weights = state.weights.copy()
    run_step(state, random, 1e-14)
    assert (state.first_moment[state.second_moment == 0] != 0).any()
    assert np.abs(state.weights - initial_weights).max() < 1.01e-3


def test_quantum_of_version_3_follows_persistent_clipping():
    state, random = create_state(
        msgspec.structs.replace(create_run(sequences=1), numerics_version=3)
    )
    for _ in range(300):
        _, update = run_step(state, random, 0.15)
    assert 0.9 * update.gradient_scale < state.clip_factor < 1.1 * update.gradient_scale < 0.15


def test_decaying_moments_do_not_depend_on_denormal_handling():
    def compute_hashes(flushes_denormals):
        state, random = create_state(create_run(sequences=1, betas=(0.01, 0.02)))
        torch.set_flush_denormal(flushes_denormals)
        try:
            hashes = []
            for scale in [1e-3] + [0.0] * 30:
                run_step(state, random, scale)
                hashes += map(state.hash_chunk, LAYOUT.chunks)
        finally:
            torch.set_flush_denormal(False)
        assert not state.first_moment.any()
        return hashes

    assert compute_hashes(True) == compute_hashes(False)


@pytest.mark.parametrize("schedule", ["cosine", "linear", "constant"])
def test_learning_rate_follows_the_schedule(schedule):
    run = create_run(learning_rate=2.0, warmup_steps=10, schedule=schedule)
    run = msgspec.structs.replace(run, steps=110)
    assert [get_learning_rate(run, step) for step in (1, 10)] == [0.2, 2.0]
    for step in range(11, 111):
        progress = (step - 11) / 100
        rates = {"cosine": 1 + math.cos(math.pi * progress), "linear": 2 - 2 * progress}
        assert get_learning_rate(run, step) == pytest.approx(rates.get(schedule, 2.0), rel=1e-12)


@pytest.mark.parametrize(
    ("settings", "expected_rates"),
    [
        ({"schedule": "wsd", "decay_steps": 3}, [2.0, 4.0, 4.0, 4.0, 3.0, 2.0]),
        ({"schedule": "linear"}, [2.0, 4.0, 4.0, 3.25, 2.5, 1.75]),
        ({"schedule": "cosine"}, [2.0, 4.0, 4.0, 2.5 + 1.125**0.5, 2.5, 2.5 - 1.125**0.5]),
    ],
)
def test_decay_ends_at_the_minimum_learning_rate(settings, expected_rates):
    run = create_run(learning_rate=4.0, min_learning_rate=1.0, warmup_steps=2, **settings)
    run = msgspec.structs.replace(run, steps=6)
    assert [get_learning_rate(run, step) for step in range(1, 7)] == pytest.approx(expected_rates)


@pytest.mark.parametrize("beta", [0.0, 0.9, 0.999])
def test_bias_correction_matches_pow(beta):
    for step in (1, 2, 7, 1000, 10**7):
        assert get_bias_correction(beta, step) == pytest.approx(1 - beta**step, rel=1e-12)


@pytest.mark.parametrize(("numerics_version", "expected_ratio"), [(3, 16), (4, 1)])
def test_first_step_of_a_much_larger_batch_has_the_noise_of_the_next(
    numerics_version, expected_ratio
):
    run = msgspec.structs.replace(create_run(sequences=2), numerics_version=numerics_version)
    state, random = create_state(run)
    for _ in range(20):
        run_step(state, random, 0.01)
    state.set_amendments((Amendment(from_step=21, batch=BatchConfig(sequences=512)),))
    first_noise, second_noise = (
        math.sqrt(update.gradient_norm**2 - np.linalg.norm(exact) ** 2)
        for exact, update in [run_step(state, random, 0.01) for _ in range(2)]
    )
    assert first_noise / second_noise == pytest.approx(expected_ratio, rel=0.5)


def test_norm_of_a_much_smaller_gradient_is_accurate():
    state, random = create_state(create_run(sequences=2))
    for _ in range(20):
        run_step(state, random, 0.01)
    state.set_amendments((Amendment(from_step=21, batch=BatchConfig(sequences=512)),))
    exact, update = run_step(state, random, 0.01)
    assert update.gradient_norm == pytest.approx(np.linalg.norm(exact), rel=0.05)


def measure_norm_errors(state, random, scales):
    results = [run_step(state, random, scale) for scale in scales]
    return [abs(update.gradient_norm / np.linalg.norm(exact) - 1) for exact, update in results]


def test_norm_stays_accurate_after_a_batch_that_lowers_it_64_times():
    state, random = create_state(create_run(sequences=1))
    measure_norm_errors(state, random, [0.01] * 20)
    state.set_amendments((Amendment(from_step=21, batch=BatchConfig(sequences=4096)),))
    assert max(measure_norm_errors(state, random, [0.01] * 3)) < 0.01


@pytest.mark.parametrize("beta2", [0.95, 0.999])
@pytest.mark.parametrize("drop", [4, 16, 64])
def test_quantum_follows_an_unannounced_drop_of_the_norm(drop, beta2):
    state, random = create_state(create_run(betas=(0.9, beta2)))
    measure_norm_errors(state, random, [0.01] * 20)
    assert state.clip_factor == 1
    small_scales = [0.01 / drop] * 30
    errors = measure_norm_errors(state, random, [*small_scales, 0.01, *small_scales])
    assert max(errors[1:]) < 0.015
    measure_norm_errors(state, random, [0.01] * 90)
    assert state.clip_factor == 1


def test_zero_gradient_is_no_drop_of_the_norm():
    state, random = create_state(create_run())
    for scale in (0.01, 0.01, 0.0, 0.0):
        run_step(state, random, scale)
    assert state.clip_factor == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a step's quantum is chosen before its gradient is known",
)
def test_first_norm_of_an_unannounced_drop_is_accurate():
    state, random = create_state(create_run())
    assert measure_norm_errors(state, random, [0.01] * 20 + [0.01 / 16])[-1] < 0.05
