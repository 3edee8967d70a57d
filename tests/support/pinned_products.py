"""Pinned digests of products that span several blocks. They need neither PyTorch nor pytest.

`python -m tests.support.pinned_products ISA` checks that ISA is selected and gives the digests.
"""

import itertools
import math
import sys

import numpy as np
from blake3 import blake3

from burstmesh.kernels.selected import ISA, kernels
from burstmesh.model.native import workspace
from burstmesh.training.muon import count_direction_bytes
from burstmesh.training.orthogonalization import orthogonalize, orthogonalize_int8
from tests.support.kernels import create_workspace, decode_values, use_threads

INT8_DIGEST = "cd1b692cb71fc8e9cdd2e0722ff7cfe2"
MUON_DIGEST = "defa3c018148f11413e80d078f1c2de1"
INT8_MUON_DIGEST = "38ab1e92c269c307628ebecb0eac14fa"


def _create_matrix(seed: bytes, shape: tuple[int, int], is_bf16: bool = True) -> np.ndarray:
    bits = np.frombuffer(blake3(seed).digest(2 * math.prod(shape)), "<u2")
    values = (bits & 0x83FF | 0x3C00).reshape(shape)
    return values if is_bf16 else decode_values(values)


def compute_int8_digest() -> str:
    """Cover each transposition, operand type and output mode, with whole and partial tiles."""
    hasher, flag = blake3(), (False, True)
    for (
        rows,
        columns,
        depth,
        thread_count,
    ), transpose_a, transpose_b, is_bf16, mode in itertools.product(
        [(64, 224, 576, 1), (37, 133, 601, 3)],
        flag,
        flag,
        flag,
        ["overwrite", "bf16", "reuse_b", "accumulate"],
    ):
        a = _create_matrix(b"a", (depth, rows) if transpose_a else (rows, depth), is_bf16)
        b = _create_matrix(b"b", (columns, depth) if transpose_b else (depth, columns))
        if mode == "reuse_b":
            cache = create_workspace(workspace.get_cache_bytes(columns, depth))
            b = workspace.ReusedOperand(b, workspace.OperandCache(cache))
        output = _create_matrix(b"output", (rows, columns), mode == "bf16")
        with use_threads(thread_count):
            workspace.multiply(
                output,
                a,
                b,
                create_workspace(workspace.get_product_bytes(depth)),
                transpose_a=transpose_a,
                transpose_b=transpose_b,
                addend=output if mode == "accumulate" else None,
                quantize=True,
            )
        hasher.update(output.tobytes())
    return hasher.hexdigest(16)


def compute_muon_digest() -> str:
    hasher = blake3()
    for shape in [(531, 531), (1100, 211), (211, 1100)]:
        orthogonalize(matrix := _create_matrix(b"matrix", shape), 5, 3.0, shape[0] != shape[1])
        hasher.update(matrix.tobytes())
    return hasher.hexdigest(16)


def compute_int8_muon_digest() -> str:
    hasher = blake3()
    for shape in [(531, 531), (1100, 211), (211, 1100)]:
        scale = orthogonalize_int8(matrix := _create_matrix(b"matrix", shape))
        records = np.empty(count_direction_bytes(shape, "int8"), np.uint8)
        kernels.round_direction(records, matrix.ravel(), 3 * scale, 7)
        kernels.read_direction(matrix.ravel(), records, 0, 7)
        hasher.update(records.tobytes() + matrix.tobytes())
    return hasher.hexdigest(16)


if __name__ == "__main__":
    results = [ISA, compute_int8_digest(), compute_muon_digest(), compute_int8_muon_digest()]
    print(*results, flush=True)
    sys.exit(results != [sys.argv[1], INT8_DIGEST, MUON_DIGEST, INT8_MUON_DIGEST])
