"""The kernels. The modules of the other instruction sets have the same functions."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.runtime import Buffer

Matrix: TypeAlias = NDArray[Any]
Floats: TypeAlias = NDArray[np.float32]
Indices: TypeAlias = NDArray[np.int32]
Exponents: TypeAlias = NDArray[np.int8]
Mask: TypeAlias = NDArray[np.bool_]
Memory: TypeAlias = NDArray[np.uint8]

def count_supported_isas() -> float: ...
def set_threads(caller: int, thread_count: int, workspace_bytes: int, /) -> float:
    """See `set_thread_count` in kernels/threads.py. Return the number of helpers that exist."""

def multiply(
    output: Matrix,
    a: Matrix,
    b: Matrix | list[Matrix],
    workspace: Memory,
    flags: int,
    bias: Floats | None,
    addend: Matrix | None,
    gelu: Matrix | None,
    cache: Memory | bytearray,
    /,
) -> float:
    """See `multiply` in model/native/workspace.py."""

def attend(
    qkv: Matrix, output: Matrix, normalizers: Floats, head_size: int, workspace: Memory, /
) -> float:
    """Fill `output` and `normalizers` (heads, length). `qkv` has one row for each position."""

def attend_backward(
    qkv: Matrix,
    output: Matrix,
    normalizers: Floats,
    head_size: int,
    workspace: Memory,
    output_gradient: Matrix,
    qkv_gradient: Matrix,
    /,
) -> float:
    """Fill `qkv_gradient`."""

def add_rows(
    output: Matrix,
    output_rows: Indices,
    source: Matrix | list[Matrix],
    source_rows: Indices,
    factors: Matrix | None,
    /,
) -> float:
    """Add `factors[i] * source[source_rows[i]]` to `output[output_rows[i]]`.

    Indices out of range are skipped. The factors default to 1.
    """

def sum_rows(output: Floats, source: Matrix, /) -> float: ...
def normalize(
    output: Matrix, inputs: Matrix, weight: Floats, bias: Floats | None, epsilon: float, /
) -> float:
    """LayerNorm, or RMSNorm if `bias` is None."""

def normalize_backward(
    input_gradient: Matrix,
    inputs: Matrix,
    output_gradient: Matrix,
    addend: Matrix | None,
    weight: Floats,
    weight_gradient: Floats,
    bias_gradient: Floats | None,
    epsilon: float,
    /,
) -> float:
    """Fill the three gradients. `addend` is added to `input_gradient`."""

def rotate(heads: Matrix, cosines: Floats, sines: Floats, direction: float, /) -> float:
    """Rotate in place the pairs (i, i + head_size / 2) of each head; `direction` is 1 or -1."""

def apply_swiglu(output: Matrix, inputs: Matrix, /) -> float:
    """Each row of `inputs` holds the gates and then the values."""

def apply_swiglu_backward(output_gradient: Matrix, inputs: Matrix, /) -> float:
    """Replace `inputs` by their gradient."""

def exponentiate_logits(
    powers: Matrix, logits: Floats, summaries: Floats, targets: Indices, /
) -> float:
    """Fill `powers` with exp(logit - row maximum) for one slice of the vocabulary.

    `summaries` gets 3 values a token. `targets` count from the slice's first row.
    """

def sum_token_losses(normalizers: Floats, summaries: Floats, has_target: Mask, /) -> float:
    """Fill `normalizers` with each token's log-sum-exp over all slices; return the summed loss."""

def differentiate_logits(
    powers: Matrix,
    summaries: Floats,
    targets: Indices,
    normalizers: Floats,
    scale: float,
    has_target: Mask,
    z_loss: float,
    /,
) -> float:
    """Replace one slice's `powers` by the gradient of `scale` times the summed loss.

    That includes `z_loss` times each squared normalizer, and only the rows in `has_target`.
    """

def start_batch() -> None: ...
def finish_batch() -> float:
    """Run the queued calls up to the first negative result, and return the last result."""

def hash_parts(digest: bytearray, /, *parts: Buffer | NDArray[Any]) -> float: ...
def sum_values(values: Floats, /) -> float: ...
def compare_exchange(words: Buffer, index: int, expected: int, desired: int, /) -> int: ...
def copy_to_bytes(buffer: Memory, /) -> bytes: ...
def copy_bytes(output: Memory | memoryview, buffer: Buffer, /) -> float: ...
def compress_bytes(size: NDArray[Any], frame: Memory, data: Memory, /) -> float: ...
def decompress_bytes(data: Memory, frame: Buffer, /) -> float: ...
def check_packed(widths: Buffer, byte_count: int, size: int, /) -> float: ...
def encode_sum(
    coded_size: NDArray[Any], coded: Memory, scratch: Memory, packed: Buffer, size: int, /
) -> float: ...
def decode_sum(packed: Memory, scratch: Memory, coded: Buffer, size: int, /) -> float: ...
def summarize_packed(
    checksum: NDArray[np.int64], packed: Buffer, size: int, exponents: Exponents | bytes, /
) -> float: ...
def split_delta(size: NDArray[Any], delta: Memory, base: Buffer, buffer: Buffer, /) -> float: ...
def join_delta(output: memoryview, base: Buffer, delta: Buffer, /) -> float: ...
def pack_values(output: Memory, values: NDArray[np.int64], /) -> float: ...
def unpack_values(sums: NDArray[np.int64], packed: Buffer, /) -> float: ...
def add_packed(output: Memory, size: int, shift: int, key: int, /, *terms: Buffer) -> float: ...
def quantize_gradient(
    output: Memory,
    gradient: Floats,
    exponents: Exponents,
    key: int,
    limit: float,
    addend: Buffer,
    /,
) -> float: ...
def sum_packed_squares(exponents: Exponents, shift: int, /, *terms: Buffer) -> float: ...
def derive_exponents(exponents: Exponents, second_moment: Floats, rule: Floats, /) -> float: ...
def update_adamw(*arguments: NDArray[Any] | Buffer | int) -> float: ...
def update_muon(*arguments: NDArray[Any] | Buffer | int) -> float: ...
def blend_momentum(*arguments: NDArray[Any] | Buffer | int) -> float: ...
def round_direction(records: Memory, values: Matrix, scale: float, key: int, /) -> float: ...
def read_direction(values: Matrix, records: Memory, first_index: int, key: int, /) -> float: ...
def symmetrize(
    output: Matrix,
    sums: Matrix,
    scale: float,
    addend: Matrix | None,
    addend_scale: float,
    diagonal: float,
    /,
) -> float: ...
def encode_weights(
    output: Memory,
    weights: Floats,
    previous_weights: Floats,
    bf16_count: int,
    exponents: Exponents,
    /,
) -> float: ...
def receive_bytes(*arguments: Any) -> float: ...
def send_bytes(*arguments: Any) -> float: ...
def set_background_niceness(niceness: int, background_ns: Any, /) -> float: ...
