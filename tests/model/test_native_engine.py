"""Every stage of the native engine against the torch engine, and on every instruction set."""

import random
from unittest import mock

import numpy as np
import pytest

from burstmesh.config.run import RopeScaling
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.model import layout
from burstmesh.model.engines import create_engine
from burstmesh.model.native import head
from burstmesh.model.native.rotary import compute_rotations
from burstmesh.model.tensors import view_segment
from tests.support.kernels import (
    assert_close,
    compute_on_every_isa,
    create_workspace,
    decode_values,
    use_isa,
)
from tests.support.stage_oracle import StageOracle
from tests.support.stages import create_weights, run_stages
from tests.support.tasks import create_run

ROPE_SCALING = RopeScaling(
    factor=8, low_freq_factor=1, high_freq_factor=4, original_max_position_embeddings=64
)
CANCELING_SHAPE = {"width": 8, "heads": 1, "kv_heads": 1, "context_length": 2, "layers": 1}
CANCELING_CASES = [
    (CANCELING_SHAPE | {"family": "gpt2", "ffn_width": 4, "vocab_size": 166}, layout.CHUNK_SIZE),
    (
        CANCELING_SHAPE
        | {"family": "llama", "ffn_width": 121, "vocab_size": 132, "tie_embeddings": False},
        layout.CHUNK_SIZE,
    ),
    (
        CANCELING_SHAPE
        | {"family": "gpt2", "width": 33, "heads": 3, "kv_heads": 3}
        | {"ffn_width": 131, "vocab_size": 131},
        100,
    ),
]


def draw_case(seed):
    """Hypothesis would also draw constants of the imported modules, and so vary between runs."""
    generator = random.Random(seed)

    def draw_size(minimum, maximum):  # Small sizes are likelier, since their errors are larger.
        return minimum + round((maximum - minimum) * generator.random() ** 2)

    family = generator.choice(["gpt2", "llama"])
    kv_heads = draw_size(1, 3)
    heads = kv_heads * (draw_size(1, 3) if family == "llama" else 1)
    head_size = 2 * draw_size(4, 12) if family == "llama" else draw_size(8, 35)
    model = {
        "family": family,
        "layers": draw_size(1, 2),
        "width": heads * head_size,
        "heads": heads,
        "kv_heads": kv_heads,
        "ffn_width": draw_size(4, 150),
        "vocab_size": draw_size(5, 400),
        "context_length": draw_size(2, 70),
        "tie_embeddings": generator.choice([False, True]),
    }
    return model, generator.choice([100, 3000, 12000, layout.CHUNK_SIZE])


def get_relative_error(actual, expected):
    return np.abs(decode_values(actual) - expected).max(initial=0) / np.abs(expected).max(
        initial=1e-3
    )


@pytest.mark.parametrize(("model", "chunk_size"), [*CANCELING_CASES, *map(draw_case, range(40))])
def test_stages_match_the_torch_engine(model, chunk_size):
    def compute_native_results(precision):
        run = create_run(precision, engine="native", **model)
        weights = create_weights(run)
        return compute_on_every_isa(lambda: run_stages(run, weights))

    with mock.patch.object(layout, "CHUNK_SIZE", chunk_size):
        run = create_run("full", engine="torch", **model)
        exact = StageOracle(run, rounds_to_bf16=False).compute_results()
        rounded = StageOracle(run, rounds_to_bf16=True).compute_results()
        for results in (run_stages(run, create_weights(run)), compute_native_results("full")):
            for actual, expected in zip(results, exact, strict=True):
                assert_close(actual, expected, 2e-5, floor=1e-3)
        mixed_results = compute_native_results("mixed")
    for actual, exact_values, rounded_values in zip(mixed_results, exact, rounded, strict=True):
        # Where terms cancel, no percentage bounds the effect of bf16. Then the oracle must have the
        # same error, except for a few values that an error of fp32 has moved across a tie.
        if not get_relative_error(actual, exact_values) <= 0.05:
            assert_close(actual, rounded_values, 0.02, floor=1e-3)


@pytest.mark.parametrize("chunk_size", [100, layout.CHUNK_SIZE])
@pytest.mark.parametrize("head_dim", [None, 6, 40])
@pytest.mark.parametrize(
    "variant",
    [
        {"rope_scaling": ROPE_SCALING},
        {"attention_bias": True},
        {"qk_norm": True},
        {"qk_norm": True, "attention_bias": True, "attention_output_bias": True},
    ],
)
def test_llama_variants_match_the_torch_engine(variant, head_dim, chunk_size):
    shape = {"layers": 2, "width": 60, "heads": 6, "head_dim": head_dim, "context_length": 37}
    test_stages_match_the_torch_engine({"family": "llama"} | shape | variant, chunk_size)


@pytest.mark.parametrize("precision", ["full", "mixed"])
@pytest.mark.parametrize(
    "model",
    [
        {"family": "gpt2"},
        {"family": "llama"},
        {"family": "llama", "head_dim": 128, "heads": 9, "qk_norm": True, "attention_bias": True},
    ],
)
@pytest.mark.parametrize("context_length", [300, 530])
def test_workspace_suffices_for_products_deeper_than_the_width(context_length, model, precision):
    shape = {"width": 16, "heads": 1, "kv_heads": 1, "ffn_width": 520, "vocab_size": 700}
    run = create_run(precision, layers=1, context_length=context_length, **shape | model)
    compute_on_every_isa(lambda: run_stages(run, create_weights(run)))


def compute_head_gradients(run, tokens, inputs):
    """Return the gradients of the head's inputs and of its matrix."""
    stage, weights = create_engine(run).stages[-1], create_weights(run)
    saved, scratch = map(create_workspace, (stage.memory.saved_bytes, stage.memory.scratch_bytes))
    opened = stage.open(lambda chunk: weights[chunk.index], scratch, run)
    empty, input_gradient, segments = np.empty(0, np.float32), np.empty_like(inputs), []

    def record_gradient(chunk, compute_gradient):
        gradient = compute_gradient()
        segments.extend(
            view_segment(gradient, s).copy() for s in chunk.segments if s.tensor.is_matrix
        )

    opened.forward(tokens, inputs, empty, saved)
    opened.backward(tokens, inputs, saved, empty, input_gradient, record_gradient)
    return input_gradient, np.concatenate(segments)


@pytest.mark.parametrize("chunk_size", [1 << 15, layout.CHUNK_SIZE])
def test_int8_keeps_the_softmax_terms_beside_a_target(monkeypatch, chunk_size):
    """Each probability is under 1/254 of a target's entry, so a common scale rounds it to zero."""
    monkeypatch.setattr(layout, "CHUNK_SIZE", chunk_size)
    shape = {"layers": 1, "width": 64, "vocab_size": 5000, "context_length": 300}
    generator = np.random.default_rng(0)
    tokens = generator.integers(0, 5000, 301, np.int32)
    inputs = generator.normal(size=(300, 64)).astype(np.float32).ravel()
    expected = compute_head_gradients(create_run("mixed", **shape), tokens, inputs)
    run = create_run("int8", **shape)
    actual = compute_on_every_isa(lambda: compute_head_gradients(run, tokens, inputs))
    is_target = np.isin(np.arange(5000), tokens[1:])
    row_errors = np.linalg.norm(actual[1] - expected[1], axis=1)
    softmax_norm = np.linalg.norm(expected[1][~is_target], axis=1).mean()
    assert row_errors[is_target].mean() < 0.02 * softmax_norm
    assert row_errors[~is_target].mean() < 0.02 * softmax_norm
    assert_close(actual[0], expected[0], 0.002)


@pytest.mark.parametrize("precision", ["mixed", "int8"])
@pytest.mark.parametrize("tie_embeddings", [True, False])
def test_recomputed_vocabulary_slices_give_the_same_bits(monkeypatch, tie_embeddings, precision):
    monkeypatch.setattr(layout, "CHUNK_SIZE", 512)
    run = create_run(precision, engine="native", layers=1, tie_embeddings=tie_embeddings)
    results, saved_sizes = set(), set()
    for kept_bytes in (0, 1500, 1 << 20):
        monkeypatch.setattr(head, "MAX_KEPT_BYTES", kept_bytes)
        saved_sizes.add(create_engine(run).stages[-1].memory.saved_bytes)
        results.add(b"".join(values.tobytes() for values in run_stages(run, create_weights(run))))
    assert len(saved_sizes) == 3
    assert len(results) == 1


@pytest.mark.parametrize("isa", get_supported_isas())
@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize("bits", [0x7F80, 0x7FFF, 0xFFFF])
def test_weight_that_is_not_finite_reaches_the_loss(isa, family, bits):
    run = create_run(engine="native", family=family, layers=1)
    for chunk in create_engine(run).layout.stage_chunks[1]:
        for segment in (segment for segment in chunk.segments if segment.tensor.is_matrix):
            weights = create_weights(run)
            weights[chunk.index].get_segment(segment)[-1, -1] = bits
            with use_isa(isa):
                assert not np.isfinite(run_stages(run, weights)[0]), segment.tensor.name


def test_rotations_match_the_math_library():
    run = create_run(family="llama", width=256, context_length=8192, rope_theta=500000.0)
    angles = np.outer(np.arange(8192), 500000.0 ** -(np.arange(32) / 32))
    cosines, sines = compute_rotations(run.model)
    assert_close(cosines, np.cos(angles), 6e-8)
    assert_close(sines, np.sin(angles), 6e-8)
