"""Resumable, parallel conversion of text files into token files.

The passages of all inputs form one sequence, which is cut into batches and then into parts at
positions that depend on the text alone. So the output depends neither on interruptions nor on the
thread count. A repeated run compares each recorded part with the text and with the files on disk,
and tokenizes only what is missing. It never replaces a token file.
"""

import io
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import TypeAlias

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.data.files import File, find_duplicate, get_file_identity, report_errors
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    STATE_VERSION,
    Part,
    PrepareOptions,
    PrepareState,
    read_prepare_state,
)
from burstmesh.data.progress import show_progress
from burstmesh.data.text import DEFAULT_FIELD, Passage, check_text_options, read_passages
from burstmesh.data.tokenizer import (
    PassageEncoder,
    describe_tokenizer_difference,
    parse_tokenizer,
    read_tokenizer_file,
    train_tokenizer,
)
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError

Tokens: TypeAlias = NDArray[np.unsignedinteger]
Batch: TypeAlias = list[Passage]

PART_TOKENS = 2**25
_BATCH_CHARACTERS = 2**20
_TOKENIZER_TRAINING_CHARACTERS = 2**28
_TOKEN_FILE_PATTERNS = ("train-*.npy", "held-out-*.npy")
_OUTPUT_PATTERNS = (*_TOKEN_FILE_PATTERNS, TOKENIZER_FILE_NAME, STATE_FILE_NAME)


def prepare_corpus(files: Sequence[File], directory: Path, options: PrepareOptions) -> PrepareState:
    """Write train-*.npy, held-out-*.npy and tokenizer.json to `directory`, or finish doing so."""
    # An input directory may contain the output directory.
    outputs = {os.path.realpath(path) for path in _list_outputs(directory, _OUTPUT_PATTERNS)}
    files = [file for file in files if os.path.realpath(file.location) not in outputs]
    for file in files:
        check_text_options(file, options.field, options.format)
    return _PrepareJob(files, directory, options).run()


def check_distinct_inputs(files: Sequence[File]) -> None:
    if indices := find_duplicate(map(get_file_identity, files)):
        first, second = (files[index].location for index in indices)
        alias = "" if first == second else f", also as {second}"
        raise InputError(f"{first} is listed twice{alias}; list each input once")


class _PrepareJob:
    def __init__(self, files: Sequence[File], directory: Path, options: PrepareOptions) -> None:
        self._files, self._directory, self._options = files, directory, options
        self._state = state = self._load_state()
        self._tokenizer_content = self._load_or_create_tokenizer()
        tokenizer = parse_tokenizer(self._tokenizer_content, str(directory / TOKENIZER_FILE_NAME))
        self._encoder = encoder = PassageEncoder(
            tokenizer, options.eos_token, options.keep_special_tokens
        )
        state.eos_token, state.eos_id = encoder.eos_token, encoder.eos_id
        state.vocab_size = encoder.vocab_size

    def run(self) -> PrepareState:
        state = self._state
        with show_progress("Tokenizing", sum(file.size for file in self._files)) as add_progress:
            batches = map(self._count_special_tokens, self._read_batches(add_progress))
            state.spelled_token_count = 0
            for index, part in enumerate(state.parts):
                self._verify_part(index, part, islice(batches, part.batch_count))
            if state.is_complete and next(batches, None):
                raise self._describe_conflict("other input text")
            for part, contents in self._encode_parts(len(state.parts), batches):
                self._write_files(contents)
                state.parts.append(part)
                self._save_state()
        if not state.parts:
            raise InputError(f"no text in {', '.join(file.location for file in self._files[:5])}")
        expected_names = {name for part in state.parts for name in part.file_hashes}
        for path in _list_outputs(self._directory, _TOKEN_FILE_PATTERNS):
            if path.name not in expected_names:
                raise InputError(f"{path} was not prepared from this input; move or delete it")
        self._write_files({})
        if not state.is_complete:
            state.is_complete = True
            self._save_state()
        return state

    def _load_state(self) -> PrepareState:
        """Return the saved state if it has the same options. Never use another job's output."""
        path = self._directory / STATE_FILE_NAME
        if not path.exists():
            for existing_path in _list_outputs(self._directory, _OUTPUT_PATTERNS):
                raise InputError(f"{existing_path} already exists; choose another --output")
            return PrepareState(options=self._options)
        saved = read_prepare_state(File(str(path), path.stat().st_size))
        saved_options, options = (
            msgspec.structs.asdict(item) | {"field": item.field or DEFAULT_FIELD}
            for item in (saved.options, self._options)
        )
        differences = [
            _format_option(name, value)
            for name, value in saved_options.items()
            if value != options[name]
        ]
        if differences:
            raise self._describe_conflict(", ".join(differences))
        # Version 1 has no hashes, so its text is tokenized again and compared with its files.
        return saved if saved.version == STATE_VERSION else PrepareState(options=self._options)

    def _load_or_create_tokenizer(self) -> bytes:
        """Return the content of the output's tokenizer.json, after checking it and its source."""
        state, options, path = self._state, self._options, self._directory / TOKENIZER_FILE_NAME
        with report_errors(str(path)):
            content = path.read_bytes() if path.exists() else None
        if options.tokenizer:
            source = read_tokenizer_file(options.tokenizer)
            tokenizer, source_hash = parse_tokenizer(source, options.tokenizer), _hash_bytes(source)
            conflict = f"another version of the tokenizer {options.tokenizer}"
        elif options.vocab_size:
            batch_count = _TOKENIZER_TRAINING_CHARACTERS // _BATCH_CHARACTERS
            batches = list(islice(self._read_batches(lambda byte_count: None), batch_count))
            tokenizer, source_hash = None, _hash_bytes(b"".join(map(_hash_batch, batches)))
            conflict = "other input text"
        else:
            raise InputError("set --tokenizer, or --vocab-size to train a new tokenizer")
        if state.tokenizer_source_hash not in (None, source_hash):
            raise self._describe_conflict(conflict)
        if content is None:
            if tokenizer is None:
                texts = (passage.text for batch in batches for passage in batch)
                tokenizer = train_tokenizer(texts, options.vocab_size or 0, options.eos_token)
            content = tokenizer.to_str().encode()
        elif state.tokenizer_hash not in (None, _hash_bytes(content)):
            raise _describe_modified_output(path)
        elif tokenizer and describe_tokenizer_difference(
            tokenizer, parse_tokenizer(content, str(path))
        ):
            raise self._describe_conflict(conflict)
        if state.tokenizer_hash not in (None, _hash_bytes(content)):
            raise self._describe_conflict(f"a {TOKENIZER_FILE_NAME} that cannot be made again")
        state.tokenizer_source_hash, state.tokenizer_hash = source_hash, _hash_bytes(content)
        return content

    def _read_batches(self, add_progress: Callable[[int], None]) -> Iterator[Batch]:
        batch, character_count = [], 0
        for file in self._files:
            reported_bytes = 0
            for passage in read_passages(file, self._options.field, self._options.format):
                batch.append(passage)
                character_count += len(passage.text)
                if character_count >= _BATCH_CHARACTERS:
                    yield batch
                    add_progress(passage.file_offset - reported_bytes)
                    batch, character_count, reported_bytes = [], 0, passage.file_offset
            add_progress(file.size - reported_bytes)
        if batch:
            yield batch

    def _count_special_tokens(self, batch: Batch) -> Batch:
        self._state.spelled_token_count += self._encoder.count_special_tokens(batch)
        return batch

    def _verify_part(self, index: int, part: Part, batches: Iterator[Batch]) -> None:
        """Compare a recorded part with its text and its files, and write those that are missing."""
        paths = [self._directory / name for name in part.file_hashes]
        for path in filter(Path.exists, paths):
            if _hash_bytes(path.read_bytes()) != part.file_hashes[path.name]:
                raise _describe_modified_output(path)
        if all(map(Path.exists, paths)):
            if _hash_bytes(b"".join(map(_hash_batch, batches))) != part.text_hash:
                raise self._describe_conflict("other input text")
            return
        encoded_parts = list(self._encode_parts(index, batches))
        if [encoded_part for encoded_part, _ in encoded_parts] != [part]:
            raise self._describe_conflict("other input text")
        self._write_files(encoded_parts[0][1])

    def _encode_parts(
        self, index: int, batches: Iterable[Batch]
    ) -> Iterator[tuple[Part, dict[str, bytes]]]:
        """Yield the parts from `index` on, each with the contents of its files by name."""
        encoded_batches, token_count = [], 0
        # The tokenizer spreads each batch over its threads; overlapping batches keep them busy.
        for text_hash, training, held_out in map_in_threads(self._encode_batch, batches, 4):
            encoded_batches.append((text_hash, training, held_out))
            token_count += len(training)
            if token_count >= PART_TOKENS:
                yield _build_part(index, encoded_batches)
                index, encoded_batches, token_count = index + 1, [], 0
        if encoded_batches:
            yield _build_part(index, encoded_batches)

    def _encode_batch(self, batch: Batch) -> tuple[bytes, Tokens, Tokens]:
        tokens = self._encoder.encode_passages(batch)
        split_index = _find_split(tokens, self._encoder.eos_id, self._options.held_out_fraction)
        return _hash_batch(batch), tokens[:split_index], tokens[split_index:]

    def _write_files(self, contents: dict[str, bytes]) -> None:
        """Write those of tokenizer.json and `contents` that are absent. Others must be equal."""
        if not (self._directory / STATE_FILE_NAME).exists():
            self._save_state()  # It marks the files that follow as this job's.
        for name, content in {TOKENIZER_FILE_NAME: self._tokenizer_content, **contents}.items():
            if not (path := self._directory / name).exists():
                replace_file(path, content)
            elif path.read_bytes() != content:
                raise _describe_modified_output(path)

    def _save_state(self) -> None:
        state = self._state
        state.training_token_count = sum(part.training_token_count for part in state.parts)
        state.held_out_token_count = sum(part.held_out_token_count for part in state.parts)
        replace_file(self._directory / STATE_FILE_NAME, msgspec.json.encode(state))

    def _describe_conflict(self, difference: str) -> InputError:
        return InputError(
            f"{self._directory} was prepared with {difference}; "
            "delete it or choose another --output"
        )


def _format_option(name: str, value: object) -> str:
    option = f"--{name.replace('_', '-')}"
    if value is None or value is False:
        return f"no {option}"
    return option if value is True else f"{option} {value}"


def _describe_modified_output(path: Path) -> InputError:
    return InputError(
        f"{path} differs from what this input gives; delete it to have it written again, "
        "or choose another --output"
    )


def _list_outputs(directory: Path, patterns: Iterable[str]) -> list[Path]:
    return [path for pattern in patterns for path in sorted(directory.glob(pattern))]


def _hash_bytes(content: bytes) -> str:
    return blake3(content).hexdigest(16)


def _hash_batch(batch: Batch) -> bytes:
    return blake3(
        msgspec.msgpack.encode([(item.text, item.ends_document) for item in batch])
    ).digest()


def _find_split(tokens: Tokens, eos_id: int, held_out_fraction: float) -> int:
    """Return the index at which a batch's held-out tail starts: a document's start, if near."""
    held_out_count = round(len(tokens) * held_out_fraction)
    target = len(tokens) - held_out_count
    distances = np.flatnonzero(tokens == eos_id) + 1 - target
    near_distances = distances[np.abs(distances) <= held_out_count // 2]
    return target + int(min(near_distances, key=abs, default=0))


def _build_part(
    index: int, encoded_batches: list[tuple[bytes, Tokens, Tokens]]
) -> tuple[Part, dict[str, bytes]]:
    text_hashes, training_batches, held_out_batches = zip(*encoded_batches, strict=True)
    training, held_out = np.concatenate(training_batches), np.concatenate(held_out_batches)
    contents = {}
    for split, tokens in (("train", training), ("held-out", held_out)):
        if len(tokens):
            np.save(stream := io.BytesIO(), tokens)
            contents[f"{split}-{index:06d}.npy"] = stream.getvalue()
    file_hashes = {name: _hash_bytes(content) for name, content in contents.items()}
    text_hash = _hash_bytes(b"".join(text_hashes))
    return Part(len(text_hashes), text_hash, file_hashes, len(training), len(held_out)), contents
