"""The output directory of `prepare`: its state, its tokenizer, and the inputs that it holds."""

import os
import shutil
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from itertools import islice
from pathlib import Path

import msgspec

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.data import prepare_batches
from burstmesh.data.files import File, report_errors
from burstmesh.data.prepare_batches import PassageReader, hash_batch, hash_to_hex
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    STATE_VERSION,
    PrepareOptions,
    PrepareState,
    identify_input,
    read_prepare_state,
)
from burstmesh.data.text import DEFAULT_FIELD, check_text_options
from burstmesh.data.tokenizer import (
    describe_tokenizer_difference,
    parse_tokenizer,
    read_tokenizer_file,
    train_tokenizer,
)
from burstmesh.durable_files import remove_file, replace_file
from burstmesh.errors import InputError

_TOKENIZER_TRAINING_CHARACTERS = 2**28
_TOKEN_FILE_PATTERNS = ("train-*.npy", "held-out-*.npy")
_OUTPUT_PATTERNS = (*_TOKEN_FILE_PATTERNS, TOKENIZER_FILE_NAME, STATE_FILE_NAME)


class OutputDirectory:
    """Refuses a directory that other inputs, options or another tokenizer have written."""

    def __init__(
        self, files: Sequence[File], directory: Path, options: PrepareOptions, skips_malformed: bool
    ) -> None:
        self.path, self._options, self._skips_malformed = directory, options, skips_malformed
        # An input directory may contain the output directory.
        outputs = {os.path.realpath(path) for path in _list_outputs(directory, _OUTPUT_PATTERNS)}
        self.files = [file for file in files if os.path.realpath(file.location) not in outputs]
        for file in self.files:
            check_text_options(file, options.field, options.format)
        self.state = self.load_state()
        self.finished_files, self.new_files = self._match_inputs()
        self.tokenizer_content = self._load_or_create_tokenizer()

    def check_outputs(self) -> None:
        expected_names = {name for part in self.state.parts for name in part.file_hashes}
        for path in _list_outputs(self.path, _TOKEN_FILE_PATTERNS):
            if path.name not in expected_names:
                raise InputError(f"{path} was not prepared from this input; move or delete it")
        self.write_files({})

    def get_shares_directory(self, group_index: int) -> Path:
        return self.path / f".parts-{group_index}"

    def remove_shares(self) -> None:
        """Remove the shares of finished groups, and the temporary files of killed jobs."""
        for group_index in range(len(self.state.groups)):
            # Other jobs may write or remove files there at the same time.
            shutil.rmtree(self.get_shares_directory(group_index), ignore_errors=True)
        finished_parts = self.state.parts[: self.state.count_finished_parts()]
        names = {name for part in finished_parts for name in part.file_hashes}
        names |= {STATE_FILE_NAME, TOKENIZER_FILE_NAME}
        for path in self.path.glob(".*.*"):
            if path.stem[1:] in names:
                remove_file(path)

    def _match_inputs(self) -> tuple[list[list[File]], list[File]]:
        """Return the files of each finished group, and the other files."""
        groups, indices = self.state.groups, defaultdict[tuple[str, int], deque[int]](deque)
        for index, file in enumerate(self.files):
            indices[identify_input(file)].append(index)
        finished_files: list[list[File]] = []
        for group in groups:
            finished_files.append([])
            for name, size in group.inputs:
                if matches := indices[name, size]:
                    finished_files[-1].append(self.files[matches.popleft()])
                elif len(groups) == 1 and len(self.files) == len(group.inputs):
                    return [self.files], []  # They may be renamed or compressed. The text decides.
                else:
                    raise self.describe_conflict(f"other input text, from {name} of {size} bytes")
        new_indices = sorted(index for remaining in indices.values() for index in remaining)
        return finished_files, [self.files[index] for index in new_indices]

    def load_state(self) -> PrepareState:
        """Return the saved state if it has the same options. Never use another job's output."""
        path = self.path / STATE_FILE_NAME
        # A job of an array writes token files before the state, and removes its shares after it.
        existing_paths = _list_outputs(self.path, _OUTPUT_PATTERNS)
        has_shares = self.get_shares_directory(0).exists()
        if not path.exists():
            if existing_paths and not has_shares:
                raise InputError(f"{existing_paths[0]} already exists; choose another --output")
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
            raise self.describe_conflict(", ".join(differences))
        # Version 1 has no hashes, so its text is tokenized again and compared with its files.
        if saved.version == 1:
            return PrepareState(options=self._options)
        saved.version = STATE_VERSION
        return saved

    def _load_or_create_tokenizer(self) -> bytes:
        """Return the content of the output's tokenizer.json, after checking it and its source."""
        state, options, path = self.state, self._options, self.path / TOKENIZER_FILE_NAME
        with report_errors(str(path)):
            content = path.read_bytes() if path.exists() else None
        if options.tokenizer:
            source = read_tokenizer_file(options.tokenizer)
            tokenizer, source_hash = parse_tokenizer(source, options.tokenizer), hash_to_hex(source)
            conflict = f"another version of the tokenizer {options.tokenizer}"
        elif options.vocab_size:
            batch_count = _TOKENIZER_TRAINING_CHARACTERS // prepare_batches.BATCH_CHARACTERS
            reader = PassageReader(options, self._skips_malformed)
            files = self.finished_files[0] if self.finished_files else self.new_files
            batches = list(islice(reader.read_batches(files, is_counted=False), batch_count))
            batch_hashes = (hash_batch(batch, version=1) for batch in batches)
            tokenizer, source_hash = None, hash_to_hex(b"".join(batch_hashes))
            conflict = "other input text"
        else:
            raise InputError("set --tokenizer, or --vocab-size to train a new tokenizer")
        if state.tokenizer_source_hash not in (None, source_hash):
            raise self.describe_conflict(conflict)
        if content is None:
            if tokenizer is None:
                texts = (passage.text for batch in batches for passage in batch)
                tokenizer = train_tokenizer(texts, options.vocab_size or 0, options.eos_token)
            content = tokenizer.to_str().encode()
        elif state.tokenizer_hash not in (None, hash_to_hex(content)):
            raise describe_modified_output(path)
        elif tokenizer and describe_tokenizer_difference(
            tokenizer, parse_tokenizer(content, str(path))
        ):
            raise self.describe_conflict(conflict)
        if state.tokenizer_hash not in (None, hash_to_hex(content)):
            raise self.describe_conflict(f"a {TOKENIZER_FILE_NAME} that cannot be made again")
        state.tokenizer_source_hash, state.tokenizer_hash = source_hash, hash_to_hex(content)
        return content

    def write_files(self, contents: dict[str, bytes]) -> None:
        """Write those of tokenizer.json and `contents` that are absent. Others must be equal."""
        for name, content in {TOKENIZER_FILE_NAME: self.tokenizer_content, **contents}.items():
            if not (path := self.path / name).exists():
                replace_file(path, content)
            elif path.read_bytes() != content:
                raise describe_modified_output(path)

    def save_state(self) -> None:
        state = self.state
        state.training_token_count = sum(part.training_token_count for part in state.parts)
        state.held_out_token_count = sum(part.held_out_token_count for part in state.parts)
        replace_file(self.path / STATE_FILE_NAME, msgspec.json.encode(state))

    def describe_conflict(self, difference: str) -> InputError:
        return InputError(
            f"{self.path} was prepared with {difference}; delete it or choose another --output"
        )


def _format_option(name: str, value: object) -> str:
    option = f"--{name.replace('_', '-')}"
    if value is None or value is False:
        return f"no {option}"
    return option if value is True else f"{option} {value}"


def describe_modified_output(path: Path) -> InputError:
    return InputError(
        f"{path} differs from what this input gives; delete it to have it written again, "
        "or choose another --output"
    )


def _list_outputs(directory: Path, patterns: Iterable[str]) -> list[Path]:
    return [path for pattern in patterns for path in sorted(directory.glob(pattern))]
