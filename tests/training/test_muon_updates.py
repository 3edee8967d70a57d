"""Muon's update against `torch.optim.Muon`, for many layouts and for gradients of low rank."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from burstmesh.model.architecture import build_layout
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.matrices import list_muon_matrices
from burstmesh.model.tensors import read_tensor, write_tensor
from burstmesh.training.fixed_point import finish_chunk, quantize_gradient
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from tests.support.runs import create_run


def create_muon_run(directory, **settings):
    optimizer = {"name": "muon", "learning_rate": 1.0, "weight_decay": 0.0, "clip_norm": 1e9}
    optimizer |= {"warmup_steps": 0, "schedule": "constant"}
    return create_run(directory, batch={"sequences": 1}, optimizer=optimizer | settings)


def create_state(run, shapes, chunk_size=None):
    """Return a state of zeros whose block has a bias and, named by index, matrices of `shapes`."""
    block = [TensorSpec(str(index), shape) for index, shape in enumerate(shapes)]
    first, bias, last = (TensorSpec(name, (3,)) for name in ("first", "bias", "last"))
    layout = Layout([[first], [*block, bias], [last]], chunk_size)
    return TrainingState(run, layout, np.zeros(layout.size, np.float32))


def apply_gradients(state, gradients):
    """Advance `state`, and return its matrices."""
    layout, step, sums = state.layout, state.step + 1, [b""]
    values = np.zeros(layout.size, np.float32)
    for index, gradient in enumerate(gradients):
        write_tensor(layout, values, str(index), gradient)
    for use in layout.gradient_chunks[1:]:
        exponents = state.get_exponents(use.chunk) - np.int8(state.run.get_quantum_shift(step))
        chunk_values = values[use.chunk.offset :][: use.chunk.size]
        total = quantize_gradient(state.run, step, 0, use, chunk_values, exponents)
        sums.append(finish_chunk(state.run, step, use, total))
    Transition(state, sums).apply()
    return [read_tensor(layout, state.weights, str(index)) for index in range(len(gradients))]


def measure_error(state, steps):
    """Return the largest relative error of a matrix after `steps`, which are lists of gradients."""
    parameters = [torch.zeros(gradient.shape) for gradient in steps[0]]
    muon = torch.optim.Muon(parameters, 1.0, 0.0, adjust_lr_fn="match_rms_adamw")
    for gradients in steps:
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = torch.tensor(gradient)
        muon.step()
        matrices = apply_gradients(state, gradients)
    pairs = zip(matrices, parameters, strict=True)
    return max(
        float((torch.tensor(a) - expected).norm() / expected.norm()) for a, expected in pairs
    )


@pytest.mark.parametrize("family", ["gpt2", "llama"])
def test_pieces_cover_each_matrix_once_at_every_width(tmp_path, family):
    run = create_run(tmp_path, model={"family": family, "layers": 1}, optimizer={"name": "muon"})
    shared_chunk_count = 0
    for width in range(32, 4097, 16):
        shape = {"width": width, "heads": 8, "kv_heads": 8 if family == "gpt2" else 1}
        run = replace(run, model=replace(run.model, ffn_width=3 * width + 10, **shape))
        layout, ranges = build_layout(run.model), []
        for matrix in list_muon_matrices(run, layout):
            assert len({piece.chunk.index for piece in matrix.pieces}) == len(matrix.pieces)
            stop = 0
            for chunk, chunk_span, matrix_span in matrix.pieces:
                assert matrix_span.start == stop
                stop += chunk_span.stop - chunk_span.start
                assert matrix_span.stop == stop
                ranges.append((chunk.index, chunk_span.start, chunk_span.stop))
            assert stop == matrix.shape[0] * matrix.shape[1]
        segments = [s for c in layout.stage_chunks[1] for s in c.segments if s.tensor.is_matrix]
        expected_ranges = [(s.chunk_index, s.offset, s.offset + s.size) for s in segments]
        assert merge_ranges(ranges) == merge_ranges(expected_ranges)
        shared_chunk_count += len(segments) - len({(s.chunk_index, s.tensor) for s in segments})
    assert shared_chunk_count > 10


def merge_ranges(ranges):
    """Join the adjacent ones among the (chunk index, start, stop) of `ranges`."""
    merged = []
    for index, start, stop in sorted(ranges):
        is_adjacent = merged and merged[-1][::2] == (index, start)
        merged.append((index, merged.pop()[1] if is_adjacent else start, stop))
    return merged


@pytest.mark.parametrize("column_count", [5, 7, 10, 11, 16, 33])
def test_update_equals_that_of_pytorch_at_every_row_count(tmp_path, column_count):
    run, random = create_muon_run(tmp_path), np.random.default_rng(0)
    for row_count in range(1, 210):
        shapes = [(3, 5), (row_count, column_count), (4, 9)]
        steps = [[random.standard_normal(s, np.float32) for s in shapes] for _ in range(2)]
        assert measure_error(create_state(run, shapes, 1000), steps) < 0.06, row_count


def test_default_resolution_keeps_the_weak_directions(tmp_path):
    random, shape = np.random.default_rng(0), (128, 256)

    def create_gradient():
        return ((left * random.standard_normal(128) * singular_values) @ right).astype(np.float32)

    left, _, right = np.linalg.svd(random.standard_normal(shape), False)
    singular_values = np.arange(1, 129) ** -1.5
    steps = [[create_gradient()] for _ in range(8)]
    default_error, coarse_error = (
        measure_error(create_state(create_muon_run(tmp_path, **settings), [shape]), steps)
        for settings in ({}, {"gradient_resolution": 16})
    )
    assert default_error < 0.06 < coarse_error / 3


@pytest.mark.parametrize("row_count", [2, 64])
def test_update_of_two_opposite_rows_is_bounded(tmp_path, row_count):
    """A softmax over two experts has such a gradient."""
    random, shape = np.random.default_rng(0), (row_count, 128)
    gradients = np.zeros((1500, *shape), np.float32)
    gradients[:, 0] = random.standard_normal((1500, 128))
    noise = 10 ** random.uniform(-2.5, -0.5, (1500, 1)) * random.standard_normal((1500, 128))
    gradients[:, 1] = noise - gradients[:, 0]
    run, max_norms = create_muon_run(tmp_path, ns_steps=10), {}
    for version in (5, 6):
        state = create_state(replace(run, numerics_version=version), [shape] * len(gradients))
        matrices = np.nan_to_num(apply_gradients(state, gradients)).astype(float)
        max_norms[version] = np.linalg.norm(matrices, 2, (1, 2)).max() / (0.2 * 128**0.5)
        assert version == 5 or np.isfinite(state.weights).all()
    assert max_norms[6] < 1.25 < max_norms[5]
