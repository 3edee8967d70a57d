"""Passages, read from the inputs of `prepare` and grouped into batches by their length alone."""

import sys
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.data.chat_renderer import ChatRenderer
from burstmesh.data.files import File
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.passages import Passage
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.text import TextOptions, read_passages
from burstmesh.data.tokenizer import PassageEncoder

Tokens: TypeAlias = NDArray[np.unsignedinteger]
Batch: TypeAlias = list[Passage]
SamplePassages: TypeAlias = Callable[[File, Iterable[Passage]], Iterable[Passage]]

BATCH_CHARACTERS = 2**20
KEY_LIMIT = 2**53
"""Any parser of JSON keeps smaller integers exact."""
_DIGEST_BYTES = 16
_PASSAGE_DTYPE = np.dtype(
    [
        ("digest", f"V{_DIGEST_BYTES}"),
        ("character_count", "<u4"),
        ("token_count", "<u4"),
        ("spelled_token_count", "<u4"),
    ]
)


class EncodedText(NamedTuple):
    """Consecutive passages without their text. It suffices to cut and to hash their batches."""

    tokens: Tokens
    passages: NDArray[np.void]

    def compute_hash(self) -> bytes:
        """Equals `hash_batch` of the text."""
        return blake3(self.passages["digest"].tobytes()).digest()

    def compute_keys(self) -> NDArray[np.int64]:
        """Return the hash of each passage as an integer below KEY_LIMIT."""
        return _convert_to_keys(self.passages["digest"].tobytes())


class PassageReader:
    """Reads inputs, and reports the progress and the malformed records that it skips."""

    def __init__(
        self,
        options: PrepareOptions,
        skips_malformed: bool,
        add_progress: Callable[[int], None] = lambda byte_count: None,
        sample_passages: SamplePassages = lambda file, passages: passages,
    ) -> None:
        self._renderer = ChatRenderer(options) if options.format == "chat" else None
        render_chat = self._renderer.render_record if self._renderer else None
        self._options = TextOptions(
            options.field, options.format, options.keep_special_tokens, render_chat
        )
        self._skips_malformed = skips_malformed
        self._add_progress, self._sample_passages = add_progress, sample_passages
        self.skipped_record_count = 0

    def set_version_4_checks(self, is_enabled: bool) -> None:
        """It applies from the next batch on, since `read_batches` reads no record ahead."""
        if self._renderer:
            self._renderer.applies_version_4_checks = is_enabled

    def read_batches(self, files: Iterable[File], is_counted: bool = True) -> Iterator[Batch]:
        passages = (item for file in files for item in self.read_file(file, None, is_counted))
        return group_passages(passages, BATCH_CHARACTERS)

    def read_file(
        self, file: File, byte_range: range | None, is_counted: bool
    ) -> Generator[Passage, None, None]:
        """Without `is_counted`, another reader reports the skipped records of this text."""
        skipped_count, first_reason = 0, ""

        def skip_record(reason: str) -> None:
            nonlocal skipped_count, first_reason
            skipped_count, first_reason = skipped_count + 1, first_reason or reason

        on_malformed = skip_record if self._skips_malformed else None
        offset, stop = (byte_range.start, byte_range.stop) if byte_range else (0, file.size)
        passages = read_passages(file, self._options, byte_range, on_malformed)
        for passage in self._sample_passages(file, passages):
            yield passage
            if offset + BATCH_CHARACTERS <= passage.file_offset <= stop:
                self._add_progress(passage.file_offset - offset)
                offset = passage.file_offset
        self._add_progress(stop - offset)
        if skipped_count and is_counted:
            self.skipped_record_count += skipped_count
            others = f", and {skipped_count - 1:,} more of that file" if skipped_count > 1 else ""
            print(f"skipped: {first_reason}{others}", file=sys.stderr)


def group_passages(passages: Iterable[Passage], min_character_count: int) -> Iterator[Batch]:
    batch, character_count = [], 0
    for passage in passages:
        batch.append(passage)
        character_count += len(passage.text)
        if character_count >= min_character_count:
            yield batch
            batch, character_count = [], 0
    if batch:
        yield batch


def regroup_texts(texts: Iterable[EncodedText]) -> Iterator[EncodedText]:
    """Cut the concatenation of `texts` into the batches that `read_batches` makes of its text."""
    remainder: list[EncodedText] = []
    for text in texts:
        tokens, passages = join_texts([*remainder, text])
        character_offsets, token_offsets = (
            np.cumsum(np.insert(passages[field], 0, 0), dtype=np.int64)
            for field in ("character_count", "token_count")
        )
        start = 0
        while (end := character_offsets[start] + BATCH_CHARACTERS) <= character_offsets[-1]:
            stop = int(np.searchsorted(character_offsets, end))
            yield EncodedText(
                tokens[token_offsets[start] : token_offsets[stop]], passages[start:stop]
            )
            start = stop
        remainder = [EncodedText(tokens[token_offsets[start] :], passages[start:])]
    yield from (text for text in remainder if len(text.passages))


def join_texts(texts: Iterable[EncodedText]) -> EncodedText:
    tokens, passages = zip(*texts, strict=True)
    return EncodedText(np.concatenate(tokens), np.concatenate(passages))


def encode_batches(encoder: PassageEncoder, batches: Iterable[Batch]) -> Iterator[EncodedText]:
    def encode_batch(batch: Batch) -> EncodedText:
        tokens, token_counts = encoder.encode_passages(batch)
        rows = [
            (_hash_passage(item), len(item.text), count, encoder.count_special_tokens(item.text))
            for item, count in zip(batch, token_counts, strict=True)
        ]
        return EncodedText(tokens, np.array(rows, _PASSAGE_DTYPE))

    def read_batches() -> Iterator[Batch]:
        for batch in batches:
            # The size of a compressed input does not show that it has a whole batch.
            if sum(len(item.text) for item in batch) >= BATCH_CHARACTERS:
                encoder.min_batch_characters = BATCH_CHARACTERS
            yield batch

    # The tokenizer spreads each batch over its threads; overlapping batches keep them busy.
    # Its native code must not be running when the interpreter exits.
    texts = map_in_threads(encode_batch, _align_to_windows(read_batches()), 4, is_daemon=False)
    return regroup_texts(texts)


def _align_to_windows(batches: Iterable[Batch]) -> Iterator[Batch]:
    """Move the passages of an unfinished window to the next batch, so that it is encoded once."""
    pending: Batch = []
    for batch in batches:
        pending += batch
        stop = len(pending)
        while stop and not pending[stop - 1].ends_window:
            stop -= 1
        if stop:
            yield pending[:stop]
            pending = pending[stop:]
    if pending:
        yield pending


def hash_batch(batch: Batch, version: int = 2) -> bytes:
    """Version 1 needs the text of the whole batch, which no job of an array has."""
    if version == 1:
        return blake3(msgspec.msgpack.encode([(p.text, p.ends_document) for p in batch])).digest()
    return blake3(b"".join(map(_hash_passage, batch))).digest()


def compute_batch_keys(batch: Batch) -> NDArray[np.int64]:
    """Equals `EncodedText.compute_keys` of its tokens."""
    return _convert_to_keys(b"".join(map(_hash_passage, batch)))


def _convert_to_keys(digests: bytes) -> NDArray[np.int64]:
    words: NDArray[np.int64] = np.frombuffer(digests, "<i8")
    return words[::2] & (KEY_LIMIT - 1)


def hash_to_hex(content: bytes) -> str:
    return blake3(content).hexdigest(_DIGEST_BYTES)


def _hash_passage(passage: Passage) -> bytes:
    flags = bytes([passage.starts_document, passage.ends_document])
    if passage.answer_spans:
        flags += msgspec.msgpack.encode(passage.answer_spans)
    return blake3(flags + passage.text.encode()).digest(_DIGEST_BYTES)
