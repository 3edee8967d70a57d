"""The order of sequences: a keyed permutation that needs no table."""

from array import array
from functools import lru_cache
from hashlib import blake2b

from burstmesh.config.run import RunConfig

_ROUND_COUNT = 6


def derive_source_seed(run: RunConfig, stream_name: str) -> int:
    """Return the seed of a source's order. The run's first source uses `run.seed` itself."""
    if run.numerics_version == 2 or stream_name == run.data.list_sources()[0].name:
        return run.seed
    return derive_seed(run.seed, stream_name)


def derive_seed(seed: int, label: str) -> int:
    return int.from_bytes(blake2b(f"{seed} {label}".encode(), digest_size=8).digest(), "little")


def get_sequence_index(seed: int, position: int, sequence_count: int) -> int:
    """Return the sequence at `position` of the endless sample order. Each epoch has its own key."""
    epoch, index = divmod(position, sequence_count)
    # A Feistel network permutes the next power of 4. Applying it again to a result that is out of
    # range (cycle walking) restricts it to a permutation of range(sequence_count).
    half_bits = _count_half_bits(sequence_count)
    mask = (1 << half_bits) - 1
    while True:
        left, right = index >> half_bits, index & mask
        for round_index in range(_ROUND_COUNT):
            left, right = right, left ^ (_hash_half(seed, epoch, round_index, right) & mask)
        index = left << half_bits | right
        if index < sequence_count:
            return index


def get_sequence_rank(seed: int, epoch: int, index: int, sequence_count: int) -> int:
    """Return the position of sequence `index` within `epoch`."""
    half_bits = _count_half_bits(sequence_count)
    tables = _build_round_tables(seed, epoch, half_bits)
    while True:
        left, right = divmod(index, 1 << half_bits)
        for table in reversed(tables):
            left, right = right ^ table[left], left
        index = left << half_bits | right
        if index < sequence_count:
            return index


def _count_half_bits(sequence_count: int) -> int:
    return ((sequence_count - 1).bit_length() + 1) // 2


def _hash_half(seed: int, epoch: int, round_index: int, half: int) -> int:
    return derive_seed(seed, f"{epoch} {round_index} {half}")


@lru_cache(maxsize=1024)
def _build_round_tables(seed: int, epoch: int, half_bits: int) -> list["array[int]"]:
    size = 1 << half_bits
    return [
        array("I", (_hash_half(seed, epoch, round_index, half) % size for half in range(size)))
        for round_index in range(_ROUND_COUNT)
    ]
