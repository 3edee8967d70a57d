import numpy as np
import pytest

from burstmesh.data.shard_rows import ShardRow
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.training.codec import add_packed, pack, unpack
from burstmesh.training.fixed_point import (
    GradientRangeError,
    finish_chunk,
    get_losses,
    quantize_gradient,
    quantize_loss,
)
from tests.support.numerics import create_run

SIZE = 4096
LOSS_CHUNK, GRADIENT_CHUNK = Layout([[TensorSpec("matrix", (64, 64))]]).gradient_chunks
EXPONENTS = np.full(SIZE // 64, -20, np.int8)
RUN = create_run(sequences=2048)


def quantize_constant(quanta, shard=0, step=1, addend=b""):
    gradient = np.full(SIZE, quanta * 2.0**-20, np.float32)
    return quantize_gradient(RUN, step, shard, GRADIENT_CHUNK, gradient, EXPONENTS, addend)


@pytest.mark.parametrize("quanta", [0.001, -0.001, 0.5, -7.3, 20_000.25, -70_000.75])
def test_rounding_is_unbiased_and_independent_between_shards(quanta):
    total = b""
    for shard in range(2048):
        total = quantize_constant(quanta, shard, addend=total)
    variance = 2048 * (quanta % 1) * (1 - quanta % 1)
    errors = (unpack(total, SIZE) - 2048 * quanta) / np.sqrt(variance)
    # A fraction is truncated to 16 bits, which moves a sum by at most 2048 / 2^16.
    assert abs(errors.mean()) < 4 / np.sqrt(SIZE) + 2048 / 2**16 / np.sqrt(variance)
    assert errors.var() == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("quanta", [0.02, 0.5])
def test_rounding_errors_of_different_elements_are_uncorrelated(quanta):
    errors = np.array([unpack(quantize_constant(quanta, shard), SIZE) for shard in range(256)])
    power = np.square(np.abs(np.fft.rfft(errors - quanta))).mean(axis=0)
    covariances = np.fft.irfft(power)
    assert np.abs(covariances[1:] / covariances[0]).max() < 0.01


def test_rounding_depends_on_step_and_shard_only():
    assert quantize_constant(0.5, 1, 2) == quantize_constant(0.5, 1, 2)
    assert len({quantize_constant(0.5, shard, step) for shard in (1, 2) for step in (1, 2)}) == 4


def test_addend_equals_a_separate_addition():
    addend = quantize_constant(-300.5, shard=1)
    expected = add_packed([quantize_constant(9.5), addend], SIZE)
    assert quantize_constant(9.5, addend=addend) == expected


def test_multiples_of_the_quantum_are_exact():
    assert quantize_constant(0) == b""
    for quanta in (1, -1, 2**14, -(2**14), 2**36):
        assert quantize_constant(quanta) == pack(np.full(SIZE, quanta))
    assert (unpack(quantize_constant(2**48), SIZE) == 2**48).all()


def test_gradients_of_different_norms_can_have_equal_terms():
    """So no function of the sums can remove the rounding noise from `gradient_norm`."""
    small = np.random.default_rng(0).normal(0, 0.1 * 2**-20, SIZE).astype(np.float32)
    term = quantize_gradient(RUN, 1, 0, GRADIENT_CHUNK, small, EXPONENTS)
    large = np.ldexp(unpack(term, SIZE), -20).astype(np.float32)
    assert quantize_gradient(RUN, 1, 0, GRADIENT_CHUNK, large, EXPONENTS) == term
    assert np.linalg.norm(large) > 2.5 * np.linalg.norm(small)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_gradient_names_the_shard(value):
    with pytest.raises(GradientRangeError, match="shard 7 "):
        quantize_constant(value, shard=7)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 2.0**49, -(2.0**49)])
def test_loss_out_of_range_names_the_shard(value):
    with pytest.raises(GradientRangeError, match="shard 7 "):
        quantize_loss(RUN, 1, 7, value)


@pytest.mark.parametrize("value", [0, 1, -1, 16, -100_003, 2**40 + 5])
def test_finished_chunk_is_an_unbiased_fraction_of_the_sum(value):
    finished = unpack(finish_chunk(RUN, 1, GRADIENT_CHUNK, pack(np.full(SIZE, value))), SIZE)
    assert set(finished.tolist()) <= {value // 32, -(-value // 32)}
    assert finished.mean() == pytest.approx(value / 32, abs=0.03, rel=0)


def test_one_shard_can_hold_all_targets_of_a_large_batch():
    run = create_run(sequences=2**20)
    row = ShardRow(np.zeros(run.model.context_length + 1, np.int32), loss_weight=2**20)
    assert get_losses(run, quantize_loss(run, 1, 0, 12.0 * row.target_count, row=row))[0] == 12


def test_losses_keep_training_and_held_out_shards_apart():
    run, total = create_run(sequences=3), b""
    for shard, mean_loss in enumerate([1.0, 2.0, 4.5, 10.0, 20.5]):
        total = quantize_loss(run, 1, shard, mean_loss * run.model.context_length, total)
    assert get_losses(run, finish_chunk(run, 1, LOSS_CHUNK, total)) == (2.5, 15.25)
