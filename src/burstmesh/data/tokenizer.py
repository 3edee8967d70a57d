"""Hugging Face tokenizers: loading, training and encoding of passages."""

from collections.abc import Iterable, Sequence
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

from burstmesh.config.pretrained import fetch_model_file
from burstmesh.data.files import report_errors
from burstmesh.data.text import Passage
from burstmesh.errors import InputError

_EOS_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<eos>", "</s>", "[SEP]")


def load_tokenizer(source: str) -> Tokenizer:
    """Load a tokenizer.json file, or that of a directory or a Hugging Face repository."""
    path = Path(source) if source.endswith(".json") else fetch_model_file(source, "tokenizer.json")
    with report_errors(str(path)):
        tokenizer = Tokenizer.from_file(str(path))
    # A tokenizer.json may enable either, which would silently change the text.
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def train_tokenizer(texts: Iterable[str], vocab_size: int) -> Tokenizer:
    """Return a byte-level BPE tokenizer, like GPT-2's, with at most `vocab_size` tokens."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=vocab_size,
        special_tokens=[_EOS_TOKENS[0]],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(texts, trainer)
    return tokenizer


class PassageEncoder:
    """Encodes passages, and appends the end-of-text token to each document."""

    def __init__(self, tokenizer: Tokenizer, eos_token: str | None) -> None:
        self._tokenizer = tokenizer
        vocabulary = tokenizer.get_vocab()
        candidates = [eos_token] if eos_token else list(_EOS_TOKENS)
        eos_ids = [vocabulary[token] for token in candidates if token in vocabulary]
        if not eos_ids:
            raise InputError(f"the tokenizer has none of {candidates}; set --eos-token")
        self.eos_id: int = eos_ids[0]
        self.vocab_size: int = max(vocabulary.values()) + 1
        self.dtype = np.dtype("<u2" if self.vocab_size <= 2**16 else "<u4")
        # SentencePiece-style tokenizers prepend the space at which a document was split.
        first, second, joined = self._encode_texts(["a", "b", "a b"])
        self._implied_prefix = " " if first + second == joined else ""

    def encode_passages(self, passages: Sequence[Passage]) -> NDArray[np.unsignedinteger]:
        texts = [
            text if starts_document else text.removeprefix(self._implied_prefix)
            for text, starts_document, _, _ in passages
        ]
        rows = self._encode_texts(texts)
        for row, passage in zip(rows, passages, strict=True):
            if passage.ends_document:
                row.append(self.eos_id)
        return np.fromiter(chain.from_iterable(rows), self.dtype, sum(map(len, rows)))

    def _encode_texts(self, texts: list[str]) -> list[list[int]]:
        encodings = self._tokenizer.encode_batch_fast(texts, add_special_tokens=False)
        return [encoding.ids for encoding in encodings]
