"""Each row-wise kernel and attention, against PyTorch in float64 and on every instruction set."""

import numpy as np
import torch
from hypothesis import example, given, settings
from hypothesis import strategies as st
from torch.nn import functional

from burstmesh.kernels.selected import kernels
from burstmesh.model.native.workspace import get_attention_bytes
from tests.support.kernels import (
    assert_close,
    compute_on_every_isa,
    create_poisoned,
    create_workspace,
    decode_values,
    encode_values,
)

ROWS = st.integers(1, 9)
COLUMNS = st.integers(1, 70)
FLAG = st.booleans()
SCALES = st.sampled_from([0.01, 1.0, 30.0])
examples = settings(max_examples=60, deadline=None)
torch.set_num_threads(1)  # On a loaded machine, OpenMP's barriers make these tests 20 times slower.


def create_values(shapes, is_bf16=False, scale=1.0):
    generator = np.random.default_rng([size for shape in shapes for size in shape])
    return [encode_values(generator.normal(0, scale, shape), is_bf16) for shape in shapes]


def to_tensor(values):
    return torch.tensor(decode_values(values), dtype=torch.float64, requires_grad=True)


def get_tolerance(is_bf16):
    return 2**-7 if is_bf16 else 1e-5


def compute_attention_gradient(qkv, output, upstream, head_size):
    """Return the float64 gradient of `qkv` for the stored `output`, an input of the backward pass.

    Where one score dominates, the softmax's gradient is a difference of nearly equal terms, and
    one of them has the rounding error of `output`. That is the same in PyTorch's own kernel.
    """
    inputs, length = to_tensor(qkv), len(qkv)
    parts, outputs, upstreams = (
        values.view(length, -1, head_size).transpose(0, 1)
        for values in (inputs, to_tensor(output), to_tensor(upstream))
    )
    queries = parts[: len(outputs)]
    keys, values = (
        part.repeat_interleave(len(queries) // len(part), 0)
        for part in parts[len(outputs) :].chunk(2)
    )
    is_masked = torch.ones(length, length, dtype=torch.bool).triu(1)
    scores = (queries @ keys.mT / head_size**0.5).masked_fill(is_masked, -torch.inf)
    weights, offsets = scores.softmax(-1), (upstreams * outputs).sum(-1, keepdim=True)
    score_gradients = weights * (upstreams @ values.mT - offsets)
    torch.autograd.backward([scores, values], [score_gradients, weights.mT @ upstreams])
    return inputs.grad.numpy()


@examples
@given(st.integers(1, 130), COLUMNS, st.integers(1, 2), st.integers(1, 3), FLAG, FLAG)
@example(300, 64, 2, 1, True, False)
@example(33, 129, 1, 2, False, True)
@example(8, 8, 2, 1, True, True)
def test_attention(length, head_size, kv_heads, group_size, is_bf16, is_peaked):
    heads = kv_heads * group_size
    shapes = [(length, (heads + 2 * kv_heads) * head_size), (length, heads * head_size)]
    qkv, upstream = create_values(shapes, is_bf16, 3.0 if is_peaked else 1.0)

    def compute_results():
        gradient, output = (create_poisoned(shape, qkv.dtype) for shape in shapes)
        normalizers = create_poisoned((heads, length), np.float32)
        shared = (qkv, output, normalizers, head_size)
        byte_count = get_attention_bytes(length, head_size)
        kernels.attend(*shared, create_workspace(byte_count))
        kernels.attend_backward(*shared, create_workspace(byte_count), upstream, gradient)
        return output, gradient, normalizers

    output, gradient, _ = compute_on_every_isa(compute_results)
    inputs = to_tensor(qkv)
    parts = inputs.view(length, -1, head_size).transpose(0, 1).split([heads, kv_heads, kv_heads])
    expected = functional.scaled_dot_product_attention(*parts, is_causal=True, enable_gqa=True)
    expected = expected.transpose(0, 1).flatten(1)
    expected.backward(to_tensor(upstream))
    assert_close(output, expected.detach().numpy(), get_tolerance(is_bf16))
    exact_gradient = compute_attention_gradient(qkv, expected.detach().numpy(), upstream, head_size)
    np.testing.assert_allclose(exact_gradient, inputs.grad.numpy(), 0, 1e-9)
    expected_gradient = compute_attention_gradient(qkv, output, upstream, head_size)
    assert_close(gradient, expected_gradient, 3 * get_tolerance(is_bf16))


@examples
@given(ROWS, st.integers(3, 70), FLAG, FLAG, FLAG)
def test_norms(rows, columns, is_bf16, is_centered, has_addend):
    shapes = [(rows, columns)] * 3 + [(columns,)] * 2
    inputs, upstream, addend, weight, bias = create_values(shapes)
    inputs += 3

    def compute_results():
        output = create_poisoned(inputs.shape, "u2" if is_bf16 else "f4")
        kernels.normalize(output, inputs, weight, bias if is_centered else None, 1e-3)
        gradients = [create_poisoned(values.shape, "f4") for values in (inputs, weight, bias)]
        kernels.normalize_backward(
            gradients[0],
            inputs,
            upstream,
            addend if has_addend else None,
            weight,
            gradients[1],
            gradients[2] if is_centered else None,
            1e-3,
        )
        return output, *gradients[: 2 + is_centered]

    output, *gradients = compute_on_every_isa(compute_results)
    tensors = [to_tensor(values) for values in (inputs, weight, bias)[: 2 + is_centered]]
    norm = functional.layer_norm if is_centered else functional.rms_norm
    expected = norm(tensors[0], (columns,), *tensors[1:], eps=1e-3)
    expected.backward(to_tensor(upstream))
    tensors[0].grad += torch.tensor(addend) * has_addend
    assert_close(output, expected.detach().numpy(), get_tolerance(is_bf16), floor=1)
    for gradient, tensor in zip(gradients, tensors, strict=True):
        assert_close(gradient, tensor.grad.numpy(), 3e-5, floor=1)


@examples
@given(ROWS, COLUMNS, FLAG, SCALES)
def test_swiglu(rows, columns, is_bf16, scale):
    inputs, upstream = create_values([(rows, 2 * columns), (rows, columns)], is_bf16, scale)

    def compute_results():
        output, gradient = create_poisoned(upstream.shape, inputs.dtype), inputs.copy()
        kernels.apply_swiglu(output, inputs)
        kernels.apply_swiglu_backward(upstream, gradient)
        return output, gradient

    output, gradient = compute_on_every_isa(compute_results)
    tensor = to_tensor(inputs)
    expected = functional.silu(tensor[:, :columns]) * tensor[:, columns:]
    expected.backward(to_tensor(upstream))
    assert_close(output, expected.detach().numpy(), get_tolerance(is_bf16), floor=1e-9)
    assert_close(gradient, tensor.grad.numpy(), get_tolerance(is_bf16), floor=1e-9)


@examples
@given(ROWS, st.integers(1, 40), st.integers(1, 3), FLAG, st.sampled_from([1, -1]))
def test_rotation(rows, half, heads, is_bf16, direction):
    (inputs,) = create_values([(rows, heads * 2 * half)], is_bf16)
    cosines, sines = create_values([(rows, half)] * 2)

    def compute_results():
        output = inputs.copy()
        kernels.rotate(output, cosines, sines, direction)
        return [output]

    (output,) = compute_on_every_isa(compute_results)
    pairs = torch.complex(*to_tensor(inputs).detach().view(rows, heads, 2, half).unbind(2))
    pairs *= torch.tensor(cosines + 1j * direction * sines)[:, None]
    expected = torch.stack([pairs.real, pairs.imag], 2).flatten(1)
    assert_close(output, expected.numpy(), get_tolerance(is_bf16))


@examples
@given(ROWS, st.lists(COLUMNS, min_size=1, max_size=3), FLAG, SCALES)
def test_cross_entropy(rows, slice_sizes, is_bf16, scale):
    slices = create_values([(rows, size) for size in slice_sizes], scale=scale)
    offsets = np.cumsum([0, *slice_sizes]).tolist()
    targets = np.random.default_rng(rows).integers(0, offsets[-1], rows, np.int32)

    def compute_results():
        powers = [create_poisoned(logits.shape, "u2" if is_bf16 else "f4") for logits in slices]
        summaries = create_poisoned((len(slices), rows, 3), np.float32)
        normalizers = create_poisoned(rows, np.float32)
        parts = list(zip(powers, slices, summaries, offsets, strict=False))
        for power, logits, summary, offset in parts:
            kernels.exponentiate_logits(power, logits, summary, targets - offset)
        has_target = np.ones(len(normalizers), bool)
        loss = kernels.sum_token_losses(normalizers, summaries, has_target)
        for power, _, summary, offset in parts:
            kernels.differentiate_logits(
                power, summary, targets - offset, normalizers, 0.25, has_target, 0
            )
        return np.array(loss), np.hstack(powers)

    loss, gradient = compute_on_every_isa(compute_results)
    logits = to_tensor(np.hstack(slices))
    expected = functional.cross_entropy(logits, torch.tensor(targets).long(), reduction="sum")
    (0.25 * expected).backward()
    assert_close(loss, expected.detach().numpy(), 1e-6, floor=rows * max(1, scale))
    assert_close(gradient, logits.grad.numpy(), get_tolerance(is_bf16), floor=0.25)


@examples
@given(ROWS, COLUMNS, FLAG, FLAG, st.lists(st.tuples(*[st.integers(-2, 10)] * 2), min_size=1))
def test_row_sums(rows, columns, is_bf16, has_factors, pairs):
    source, factors = create_values([(rows, columns), (len(pairs),)], is_bf16)
    output_rows, source_rows = np.array(pairs, np.int32).T.copy()

    def compute_results():
        output, total = np.zeros((5, columns), np.float32), create_poisoned(columns, np.float32)
        kernels.add_rows(output, output_rows, source, source_rows, factors if has_factors else None)
        kernels.sum_rows(total, source)
        return output, total

    output, total = compute_on_every_isa(compute_results)
    tensor, factor_tensor = to_tensor(source).detach(), to_tensor(factors).detach()
    expected = tensor.new_zeros(5, columns)
    for (output_row, source_row), factor in zip(pairs, factor_tensor, strict=True):
        if 0 <= output_row < 5 and 0 <= source_row < rows:
            expected[output_row] += tensor[source_row] * (factor if has_factors else 1)
    assert_close(output, expected.numpy(), 1e-5, floor=1)
    assert_close(total, tensor.sum(0).numpy(), 1e-5, floor=1)
