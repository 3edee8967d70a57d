"""The order of sequences: a keyed permutation that needs no table."""

from hashlib import blake2b

from burstmesh.config.run import RunConfig

_ROUND_COUNT = 6


def derive_source_seed(run: RunConfig, stream_name: str) -> int:
    """Return the seed of a source's order. The run's first source uses `run.seed` itself."""
    if run.numerics_version == 2 or stream_name == run.data.list_sources()[0].name:
        return run.seed
    digest = blake2b(f"{run.seed} {stream_name}".encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little")


def get_sequence_index(seed: int, position: int, sequence_count: int) -> int:
    """Return the sequence at `position` of the endless sample order. Each epoch has its own key."""
    epoch, index = divmod(position, sequence_count)
    # A Feistel network permutes the next power of 4. Applying it again to a result that is out of
    # range (cycle walking) restricts it to a permutation of range(sequence_count).
    half_bits = ((sequence_count - 1).bit_length() + 1) // 2
    mask = (1 << half_bits) - 1
    while True:
        left, right = index >> half_bits, index & mask
        for round_index in range(_ROUND_COUNT):
            digest = blake2b(b"%d %d %d %d" % (seed, epoch, round_index, right), digest_size=8)
            left, right = right, left ^ (int.from_bytes(digest.digest(), "little") & mask)
        index = left << half_bits | right
        if index < sequence_count:
            return index
