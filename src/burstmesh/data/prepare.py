"""Resumable, parallel conversion of text files into token files.

The passages of all inputs form one sequence, which is cut into batches and then into parts at
positions that depend on the text alone. So an interrupted run resumes after its last complete part,
and the output depends neither on interruptions nor on the thread count.
"""

import io
import os
from collections.abc import Iterator, Sequence
from itertools import accumulate, islice
from pathlib import Path
from typing import TypeAlias

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray
from tokenizers import Tokenizer

from burstmesh.data.atomic_write import replace_file
from burstmesh.data.files import REQUEST_CONCURRENCY, File, report_errors
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.progress import show_progress
from burstmesh.data.text import Passage, read_passages
from burstmesh.data.tokenizer import PassageEncoder, load_tokenizer, train_tokenizer
from burstmesh.errors import InputError

Tokens: TypeAlias = NDArray[np.unsignedinteger]

PART_TOKENS = 2**25
_BATCH_CHARACTERS = 2**20
_TOKENIZER_TRAINING_CHARACTERS = 2**28
_STATE_FILE_NAME = "prepare.json"
_STATE_VERSION = 1
_OUTPUT_PATTERNS = ("train-*.npy", "held-out-*.npy", "tokenizer.json", _STATE_FILE_NAME)


class PrepareOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The options of `burstmesh prepare` that determine its output."""

    tokenizer: str | None = None
    vocab_size: int | None = None
    """The size of a new tokenizer, trained on the input, to use if `tokenizer` is None."""
    eos_token: str | None = None
    field: str = "text"
    held_out_fraction: float = 0.01


class Position(msgspec.Struct, frozen=True):
    """The first passage that has not been read."""

    file_index: int = 0
    passage_index: int = 0
    byte_count: int = 0


class PrepareState(msgspec.Struct, kw_only=True):
    """The content of prepare.json, which is replaced after each part."""

    version: int = _STATE_VERSION
    options: PrepareOptions
    input_hash: str
    position: Position = Position()
    part_count: int = 0
    training_token_count: int = 0
    held_out_token_count: int = 0
    vocab_size: int = 0
    is_complete: bool = False


def prepare_corpus(files: Sequence[File], directory: Path, options: PrepareOptions) -> PrepareState:
    """Write train-*.npy, held-out-*.npy and tokenizer.json to `directory`, or finish doing so."""
    # An input directory may contain the output directory.
    outputs = {os.path.abspath(path) for name in _OUTPUT_PATTERNS for path in directory.glob(name)}
    files = [file for file in files if os.path.abspath(file.location) not in outputs]
    state = _load_state(files, directory, options)
    if state.is_complete:
        return state
    tokenizer_path = directory / "tokenizer.json"
    if state.part_count:
        tokenizer = load_tokenizer(str(tokenizer_path))
    else:
        tokenizer = _create_tokenizer(files, options)
    encoder = PassageEncoder(tokenizer, options.eos_token)
    state.vocab_size = encoder.vocab_size

    def encode_batch(batch: tuple[list[Passage], Position]) -> tuple[Tokens, Tokens, Position]:
        tokens = encoder.encode_passages(batch[0])
        split_index = _find_split(tokens, encoder.eos_id, options.held_out_fraction)
        return tokens[:split_index], tokens[split_index:], batch[1]

    training: list[Tokens] = []
    held_out: list[Tokens] = []

    def write_part() -> None:
        if not state.part_count:
            replace_file(directory / _STATE_FILE_NAME, initial_state)
            replace_file(tokenizer_path, tokenizer.to_str().encode())
        state.training_token_count += _write_tokens(directory, "train", state.part_count, training)
        state.held_out_token_count += _write_tokens(
            directory, "held-out", state.part_count, held_out
        )
        state.part_count += 1
        replace_file(directory / _STATE_FILE_NAME, msgspec.json.encode(state))

    initial_state = msgspec.json.encode(state)
    remaining_bytes = sum(file.size for file in files) - state.position.byte_count
    with show_progress("Tokenizing", remaining_bytes) as add_progress:
        batches = _read_batches(files, options.field, state.position)
        # The tokenizer spreads each batch over its threads; overlapping batches keep them busy.
        for training_tokens, held_out_tokens, position in map_in_threads(encode_batch, batches, 4):
            training.append(training_tokens)
            held_out.append(held_out_tokens)
            add_progress(position.byte_count - state.position.byte_count)
            state.position = position
            if sum(map(len, training)) >= PART_TOKENS:
                write_part()
    if not training and not state.part_count:
        raise InputError(f"no text in {', '.join(file.location for file in files[:5])}")
    state.is_complete = True
    write_part()
    return state


def _load_state(files: Sequence[File], directory: Path, options: PrepareOptions) -> PrepareState:
    """Return the saved state if it is of the same job. Never overwrite another job's output."""
    # Modification times would change when the input is copied, so hash each file's start instead.
    samples = map_in_threads(_hash_start, files, REQUEST_CONCURRENCY)
    input_hash = blake3(b"".join(samples))
    state = PrepareState(options=options, input_hash=input_hash.hexdigest())
    path = directory / _STATE_FILE_NAME
    if not path.exists():
        for pattern in _OUTPUT_PATTERNS:
            if existing_path := next(directory.glob(pattern), None):
                raise InputError(f"{existing_path} already exists; choose another --output")
        return state
    with report_errors(str(path)):
        saved = msgspec.json.decode(path.read_bytes(), type=PrepareState)
    differences = [
        f"--{name.replace('_', '-')} {value}"
        for name, value in msgspec.structs.asdict(saved.options).items()
        if value != getattr(options, name)
    ]
    differences += ["other input files"] * (saved.input_hash != state.input_hash)
    differences += [f"format version {saved.version}"] * (saved.version != state.version)
    if differences:
        raise InputError(
            f"{directory} was prepared with {', '.join(differences)}; "
            "delete it or choose another --output"
        )
    return saved


def _hash_start(file: File) -> bytes:
    return blake3(b"%d " % file.size + file.read_range(0, min(file.size, 2**16))).digest()


def _create_tokenizer(files: Sequence[File], options: PrepareOptions) -> Tokenizer:
    if options.tokenizer:
        return load_tokenizer(options.tokenizer)
    if not options.vocab_size:
        raise InputError("set --tokenizer, or --vocab-size to train a new tokenizer")
    batch_count = _TOKENIZER_TRAINING_CHARACTERS // _BATCH_CHARACTERS
    batches = islice(_read_batches(files, options.field, Position()), batch_count)
    texts = [passage.text for passages, _ in batches for passage in passages]
    return train_tokenizer(texts, options.vocab_size)


def _read_batches(
    files: Sequence[File], field: str, start: Position
) -> Iterator[tuple[list[Passage], Position]]:
    """Yield the batches from `start` on, each with the position that follows it."""
    file_offsets = [0, *accumulate(file.size for file in files)]
    batch, character_count = [], 0
    for file_index in range(start.file_index, len(files)):
        skip_count = start.passage_index if file_index == start.file_index else 0
        passages = islice(read_passages(files[file_index], field), skip_count, None)
        for passage_count, passage in enumerate(passages, skip_count + 1):
            batch.append(passage)
            character_count += len(passage.text)
            if character_count >= _BATCH_CHARACTERS:
                byte_count = file_offsets[file_index] + passage.file_offset
                yield batch, Position(file_index, passage_count, byte_count)
                batch, character_count = [], 0
    if batch:
        yield batch, Position(len(files), 0, file_offsets[-1])


def _find_split(tokens: Tokens, eos_id: int, held_out_fraction: float) -> int:
    """Return the index at which a batch's held-out tail starts: a document's start, if near."""
    held_out_count = round(len(tokens) * held_out_fraction)
    target = len(tokens) - held_out_count
    distances = np.flatnonzero(tokens == eos_id) + 1 - target
    near_distances = distances[np.abs(distances) <= held_out_count // 2]
    return target + int(min(near_distances, key=abs, default=0))


def _write_tokens(directory: Path, split: str, part_index: int, batches: list[Tokens]) -> int:
    """Write `batches` as one file unless they are empty, clear them and return the token count."""
    token_count = sum(map(len, batches))
    if token_count:
        stream = io.BytesIO()
        np.save(stream, np.concatenate(batches))
        replace_file(directory / f"{split}-{part_index:06d}.npy", stream.getvalue())
    batches.clear()
    return token_count
