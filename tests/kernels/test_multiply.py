import numpy as np
import pytest
import torch
from hypothesis import example, given, settings
from hypothesis import strategies as st

from burstmesh.kernels.isa import get_supported_isas
from burstmesh.model.native.workspace import get_product_bytes, multiply
from tests.support.kernels import (
    assert_close,
    compute_on_every_isa,
    create_poisoned,
    create_workspace,
    decode_values,
    encode_values,
    use_isa,
)
from tests.support.pinned_products import INT8_DIGEST, compute_int8_digest

SIZES = st.integers(1, 140)
FLAG = st.booleans()
ROTATION_SIGNS = torch.tensor([1 - 2 * (0x9E3779B97F4A7C15 >> k & 1) for k in range(64)])


def quantize_rows(matrix, block_size, limit):
    """Return the rotated rows, rounded to integers with one scale for each block of columns."""
    blocks = []
    for block in matrix.float().split(block_size, dim=1):
        block = torch.nn.functional.pad(block, (0, -block.shape[1] % 64))
        groups = block.reshape(-1, 64) * ROTATION_SIGNS
        for distance in (1, 2, 4, 8, 16, 32):
            first, second = groups.reshape(-1, 2, distance).unbind(1)
            groups = torch.stack([first + second, first - second], 1)
        rotated = groups.reshape(block.shape)
        maxima = rotated.abs().amax(1, keepdim=True).clamp(min=2**-56)
        factors = torch.full_like(maxima, limit) / maxima
        blocks.append((rotated.double() * factors).round() * maxima / (limit * 8))
    return torch.cat(blocks, 1)


@settings(max_examples=200, deadline=None)
@given(
    shape=st.tuples(SIZES, SIZES, SIZES | st.integers(500, 1100)),
    types=st.sampled_from(["fff", "ffb", "fbb", "bfb", "bbb"]),
    transposes=st.tuples(FLAG, FLAG),
    segment_rows=st.integers(1, 200),
    options=st.sets(st.sampled_from(["bias", "addend"])),
    gelu=st.sampled_from([None, "forward", "backward"]),
    limit=st.sampled_from([0, 0, 63, 127]),
)
@example((600, 70, 520), "fbb", (True, False), 64, {"bias", "addend"}, None, 0)
@example((1100, 70, 520), "fbb", (True, False), 64, {"bias", "addend"}, None, 127)
@example((1100, 70, 520), "fbb", (True, False), 64, {"bias", "addend"}, None, 63)
@example((70, 33, 9001), "bbb", (False, True), 7, {"bias"}, "forward", 0)
@example((70, 100, 9001), "bbb", (False, True), 7, {"bias"}, "forward", 127)
@example((70, 100, 9001), "bbb", (False, True), 7, {"bias"}, "forward", 63)
@example((70, 100, 9001), "fff", (False, False), 100, set(), "backward", 0)
def test_product_matches_torch(shape, types, transposes, segment_rows, options, gelu, limit):
    rows, columns, depth = shape
    generator = np.random.default_rng(shape)
    output_is_bf16, a_is_bf16, is_mixed = (letter == "b" for letter in types)
    quantize = limit > 0 and is_mixed

    def create_view(row_count, column_count, is_bf16, scale=1.0):
        values = generator.normal(0, scale, (row_count, column_count + 3))
        return encode_values(values, is_bf16)[:, 3:]

    def to_tensor(values, is_transposed=False):
        tensor = torch.tensor(decode_values(values), dtype=torch.float64)
        return tensor.T if is_transposed else tensor

    a = create_view(*((depth, rows) if transposes[0] else (rows, depth)), a_is_bf16, depth**-0.5)
    b = create_view(*((columns, depth) if transposes[1] else (depth, columns)), is_mixed)
    segments = [b[row : row + segment_rows].copy() for row in range(0, len(b), segment_rows)]
    extras = {
        "bias": create_view(1, columns, False)[0] if "bias" in options else None,
        "addend": create_view(rows, columns, False) if "addend" in options else None,
    }
    gelu_inputs = create_view(rows, columns, output_is_bf16, 3.0)

    def compute_results():
        output, gelu_values = (
            create_poisoned((rows, columns), gelu_inputs.dtype),
            gelu_inputs.copy(),
        )
        multiply(
            output,
            a,
            segments,
            create_workspace(get_product_bytes(depth)),
            transpose_a=transposes[0],
            transpose_b=transposes[1],
            gelu=gelu_values if gelu else None,
            gelu_backward=gelu == "backward",
            quantize=quantize,
            has_7_bits=limit == 63,
            **extras,
        )
        return output, gelu_values

    output, gelu_values = compute_on_every_isa(compute_results)
    rounded_a = a if a_is_bf16 else encode_values(a, is_mixed)
    left, right = to_tensor(rounded_a, transposes[0]), to_tensor(b, transposes[1])
    if quantize:
        block_size = depth if output_is_bf16 or gelu else 512
        left = quantize_rows(left, block_size, limit)
        right = quantize_rows(right.T, block_size, limit).T
    expected = left @ right
    expected = expected + sum(to_tensor(extras[name]) for name in options)
    tolerance = 2**-8 if output_is_bf16 else 1e-5
    if gelu == "forward":
        assert_close(gelu_values, expected.numpy(), tolerance, floor=1)
        expected = torch.nn.functional.gelu(expected, approximate="tanh")
    elif gelu == "backward":
        inputs = to_tensor(gelu_inputs).requires_grad_()
        hidden = torch.nn.functional.gelu(inputs, approximate="tanh")
        assert_close(gelu_values, hidden.detach().numpy(), tolerance, floor=1)
        (expected,) = torch.autograd.grad(hidden, inputs, expected)
    assert_close(output, expected.detach().numpy(), tolerance, floor=1)


@pytest.mark.parametrize("types", ["ff", "fb", "bb"])
def test_values_near_underflow_give_the_same_bits(types):
    """VDPBF16PS flushes subnormal values and an FMA does not, which must not show."""
    generator = np.random.default_rng(0)
    scales = 2.0 ** np.linspace(-140, -30, 111)[:, None]
    a, b = (encode_values(generator.normal(size=(111, 77)) * scales, t == "b") for t in types)

    def compute_results():
        outputs = [create_poisoned((111, 111), dtype) for dtype in ("f4", "u2")]
        for output in outputs:
            multiply(output, a, b, create_workspace(get_product_bytes(77)), transpose_b=True)
        return outputs

    output, _ = compute_on_every_isa(compute_results)
    assert output[0, 0] == 0
    assert output[-1, -1] != 0
    assert ((output != 0) & (np.abs(output) < 2.0**-108)).any()


@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf])
@pytest.mark.parametrize("isa", get_supported_isas())
def test_int8_product_propagates_values_that_are_not_finite(isa, value):
    """Fixed point rejects such a gradient, so quantization must not make it finite."""
    a, b = np.ones((3, 70), np.float32), encode_values(np.ones((70, 5)), True)
    a[1, 9], a[2] = value, 0
    output = np.zeros((3, 5), np.float32)
    with use_isa(isa):
        multiply(output, a, b, create_workspace(get_product_bytes(70)), quantize=True)
    np.testing.assert_allclose(output[0], 70, rtol=0.01)
    assert not np.isfinite(output[1]).any()
    assert not output[2].any()


def test_segments_need_not_be_in_address_order():
    """The first and the last segment lie where a contiguous matrix would have them."""
    rows = np.arange(16 * 32, dtype=np.float32).reshape(4, 4, 32)
    segments = [rows[index] for index in (0, 2, 1, 3)]

    def compute_results():
        output = create_poisoned((16, 32), np.float32)
        multiply(output, np.eye(16, dtype="f4"), segments, create_workspace(get_product_bytes(16)))
        return [output]

    np.testing.assert_array_equal(compute_on_every_isa(compute_results)[0], np.vstack(segments))


@pytest.mark.parametrize("isa", get_supported_isas())
def test_int8_products_give_the_pinned_digest(isa):
    with use_isa(isa):
        assert compute_int8_digest() == INT8_DIGEST
