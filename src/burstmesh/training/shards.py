"""Sets of shard indices."""

from collections.abc import Iterable, Iterator
from typing import Self, TypeAlias


def get_lowest_bit(mask: int) -> int:
    """Return the index of the lowest set bit of `mask`, or -1 if it is 0."""
    return (mask & -mask).bit_length() - 1


def iterate_bits(mask: int) -> Iterator[int]:
    """Yield the indices of the set bits of `mask` in ascending order, in linear time."""
    start = max(0, get_lowest_bit(mask))
    digits, index = bin(mask >> start)[:1:-1], -1
    while (index := digits.find("1", index + 1)) >= 0:
        yield start + index


class ShardSet:
    """An immutable set of the shard indices of one step, held as a bit mask."""

    __slots__ = ("mask",)

    def __init__(self, mask: int = 0) -> None:
        self.mask = mask

    @classmethod
    def from_range(cls, start: int, stop: int) -> Self:
        return cls((1 << stop) - (1 << start))

    @classmethod
    def from_indices(cls, indices: Iterable[int]) -> Self:
        return cls(sum(1 << index for index in set(indices)))

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        return cls(int.from_bytes(data, "little"))

    def get_bounds(self) -> tuple[int, int]:
        """Return the arguments of `from_range` for a set of consecutive indices."""
        return get_lowest_bit(self.mask), self.mask.bit_length()

    def to_bytes(self) -> bytes:
        return self.mask.to_bytes((self.mask.bit_length() + 7) // 8, "little")

    def __or__(self, other: "ShardSet") -> "ShardSet":
        return ShardSet(self.mask | other.mask)

    def __and__(self, other: "ShardSet") -> "ShardSet":
        return ShardSet(self.mask & other.mask)

    def __sub__(self, other: "ShardSet") -> "ShardSet":
        return ShardSet(self.mask & ~other.mask)

    def __le__(self, other: "ShardSet") -> bool:
        return not self.mask & ~other.mask

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ShardSet) and self.mask == other.mask

    def __hash__(self) -> int:
        return hash(self.mask)

    def __bool__(self) -> bool:
        return self.mask != 0

    def __len__(self) -> int:
        return self.mask.bit_count()

    def __contains__(self, index: int) -> bool:
        return bool(self.mask >> index & 1)

    def __iter__(self) -> Iterator[int]:
        return iterate_bits(self.mask)

    def __repr__(self) -> str:
        return f"ShardSet({list(self)})"


ChunkSet: TypeAlias = ShardSet
"""Indices of weight chunks or of gradient chunks, in the same representation."""
