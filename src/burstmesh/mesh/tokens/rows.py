"""The rows of one step in memory. Each keeps the hash that it got when it was read."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np

from burstmesh.data.shard_rows import Tokens, stack_rows
from burstmesh.mesh.messages import ShardRange, TokenKey
from burstmesh.runtime import Buffer
from burstmesh.training.record import hash_bytes
from burstmesh.training.shards import ShardSet


class HashedRow(NamedTuple):
    words: Tokens
    digest: bytes


Rows: TypeAlias = dict[int, HashedRow]
"""By shard index."""


def hash_rows(rows: Mapping[int, Tokens]) -> Rows:
    return {shard: HashedRow(words, hash_bytes(words.tobytes())) for shard, words in rows.items()}


def combine_digests(rows: Rows, shards: Iterable[int]) -> bytes:
    return hash_bytes(b"".join(rows[shard].digest for shard in shards))


def encode_rows(rows: Rows, shards: Iterable[int]) -> bytes:
    return msgspec.msgpack.encode([rows[shard].words.tobytes() for shard in shards])


def decode_rows(payload: Buffer, shards: ShardSet, expected_digest: bytes) -> Rows | None:
    """Return None unless `payload` has the rows that its sender has read."""
    try:
        items = zip(shards, msgspec.msgpack.decode(payload, type=list[bytearray]), strict=True)
        rows = hash_rows({shard: np.frombuffer(data, np.int32) for shard, data in items})
    except (msgspec.DecodeError, ValueError):
        return None
    return rows if combine_digests(rows, shards) == expected_digest else None


class StepRows:
    def __init__(self, step: int, settings_id: bytes) -> None:
        self.step, self.settings_id = step, settings_id
        self.rows: Rows = {}
        self.present = ShardSet()
        self.read_shards = ShardSet()
        """Those that this lab has read itself. It serves no others, so replies are independent."""
        self.readers: dict[str, ShardSet] = {}
        """By lab, the shards that the step's plans have given to it first."""
        self.stacked: dict[ShardRange, Tokens] = {}
        """The arrays that the pool has received."""

    def get_key(self, shards: ShardSet) -> TokenKey:
        return TokenKey(self.step, self.settings_id, shards)

    def add_rows(self, rows: Rows) -> bool:
        """Return False, and add nothing, if one of `rows` contradicts the present one."""
        if any(self.rows.get(shard, row).digest != row.digest for shard, row in rows.items()):
            return False
        self.rows |= rows
        self.present |= ShardSet.from_indices(rows)
        return True

    def get_tokens(self, shards: ShardRange) -> Tokens | None:
        if shards not in self.stacked and ShardSet.from_range(*shards) <= self.present:
            self.stacked[shards] = stack_rows([self.rows[i].words for i in range(*shards)])
        return self.stacked.get(shards)

    def verify_tokens(self, shards: ShardRange) -> bool:
        """Return whether the result of `get_tokens` still has the rows that were read."""
        if (tokens := self.stacked.get(shards)) is None:
            return True
        rows = [self.rows[shard] for shard in range(*shards)]
        return np.array_equal(tokens, stack_rows([row.words for row in rows])) and all(
            hash_bytes(row.words.tobytes()) == row.digest for row in rows
        )
