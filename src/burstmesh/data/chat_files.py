"""The files of a chat corpus, made from the flagged ids of `ChatEncoder`."""

import io

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.formats import CHAT_COMMENT, INDEX_SUFFIX, MASK_SUFFIX
from burstmesh.data.prepare_batches import Tokens
from burstmesh.data.shard_rows import DOCUMENT_END, NO_TARGET

ANSWER_END = np.int32(1 << 28)
"""The token ends an answer. This flag is not stored in the files."""
FINAL_END = np.int32(1 << 27)
"""That answer is its conversation's last message, like a generated one. It is not stored either."""
TEXT_PAIR_END = np.int32(1 << 26)
"""No template has rendered that answer. It is not stored either."""
_FLAG_BITS = NO_TARGET | DOCUMENT_END | ANSWER_END | FINAL_END | TEXT_PAIR_END


def find_conversation_ends(words: Tokens) -> NDArray[np.intp]:
    return np.flatnonzero(words & DOCUMENT_END) + 1


def encode_chat_files(
    name: str, words: Tokens, dtype: np.dtype[np.unsignedinteger]
) -> dict[str, bytes]:
    """Return the contents of the token file `name`, its loss mask and its index, by name."""
    np.save(stream := io.BytesIO(), (words & ~_FLAG_BITS).astype(dtype))
    # The comment replaces a part of the header's padding.
    tokens = stream.getvalue().replace(b" " * len(CHAT_COMMENT) + b"\n", CHAT_COMMENT + b"\n", 1)
    return {
        name + MASK_SUFFIX: (words & NO_TARGET == 0).tobytes(),
        name + INDEX_SUFFIX: find_conversation_ends(words).astype("<u8").tobytes(),
        name: tokens,
    }


def count_stop_ids(words: Tokens) -> dict[int, int]:
    """Return `Part.stop_id_counts`."""
    ids, counts = np.unique(words[words & ANSWER_END != 0] & ~_FLAG_BITS, return_counts=True)
    return dict(zip(ids.tolist(), counts.tolist(), strict=True))


def list_inner_ids(words: Tokens, special_ids: list[int]) -> list[int]:
    """Return `Part.inner_stop_ids`. A target without any flag is within an answer."""
    return [int(index) for index in np.unique(words[np.isin(words, special_ids)])]


def list_final_ids(words: Tokens) -> list[int]:
    """Return `Part.final_stop_ids`."""
    return [int(index) for index in np.unique(words[words & FINAL_END != 0] & ~_FLAG_BITS)]


def count_conversations(words: Tokens) -> dict[int, int]:
    """Return `Part.conversation_counts`. A sequence has one token more than its context length."""
    context_lengths = np.maximum(np.diff(find_conversation_ends(words), prepend=0) - 1, 1)
    exponents, counts = np.unique(np.ceil(np.log2(context_lengths)), return_counts=True)
    return {2 ** int(e): int(count) for e, count in zip(exponents, counts, strict=True)}
