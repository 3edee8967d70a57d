"""The output directory of `prepare`: its state, its tokenizer, and the inputs that it holds."""

import os
import shutil
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

import msgspec

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.data.files import FILE_LIST_SUFFIX, File, report_errors
from burstmesh.data.formats import INDEX_SUFFIX, MASK_SUFFIX
from burstmesh.data.prepare_batches import hash_batch, hash_to_hex
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    STATE_VERSION,
    PrepareOptions,
    PrepareState,
    count_legacy_groups,
    get_shares_name,
    hash_input_sample,
    identify_input,
    parse_prepare_state,
)
from burstmesh.data.repeated_text import check_distinct_texts
from burstmesh.data.staged_files import get_staging_path, link_if_absent, remove_staged_files
from burstmesh.data.text import DEFAULT_FIELD, check_text_options
from burstmesh.data.tokenizer import (
    add_declared_tokens,
    describe_tokenizer_difference,
    parse_tokenizer,
    read_tokenizer_file,
    train_tokenizer,
)
from burstmesh.data.tokenizer_sample import read_first_batches, sample_batches
from burstmesh.durable_files import replace_file, sync_path
from burstmesh.errors import InputError

_TOKEN_FILE_PATTERNS = ("train-*.npy", "held-out-*.npy")
_LIST_PATTERNS = (f"train*{FILE_LIST_SUFFIX}", f"held-out*{FILE_LIST_SUFFIX}")
_MASK_PATTERNS = [
    p + suffix for p in _TOKEN_FILE_PATTERNS for suffix in (MASK_SUFFIX, INDEX_SUFFIX)
]
_OUTPUT_PATTERNS = (
    *_TOKEN_FILE_PATTERNS,
    *_MASK_PATTERNS,
    *_LIST_PATTERNS,
    TOKENIZER_FILE_NAME,
    STATE_FILE_NAME,
)


class OutputDirectory:
    """Refuses a directory that other inputs, options or another tokenizer have written.

    Commands may run concurrently. Each file but the state is created exclusively and compared
    with what every other command would write, so those with different text cannot all succeed.
    """

    def __init__(
        self,
        files: Sequence[File],
        directory: Path,
        options: PrepareOptions,
        skips_malformed: bool,
        compares_inputs: bool,
    ) -> None:
        self.path, self._options, self._skips_malformed = directory, options, skips_malformed
        # An input directory may contain the output directory.
        outputs = {os.path.realpath(path) for path in _list_outputs(directory, _OUTPUT_PATTERNS)}
        self.files = [
            f for f in files if not outputs or os.path.realpath(f.location) not in outputs
        ]
        for file in self.files:
            check_text_options(file, options.field, options.format)
        self._ambiguous_name = ""
        """Of an input whose name and size another has, if the state does not distinguish them."""
        self._saved_content = self._read_file(STATE_FILE_NAME)
        """The state file as this command last read or wrote it."""
        self.state = self.load_state()
        self.finished_files, self.new_files = self._match_inputs()
        # Inputs that an earlier release began are only warned of, so that its work is kept.
        is_earlier_group = self.state.version_5_group_count > len(self.state.groups)
        self.allows_duplicates = options.allow_duplicates or is_earlier_group
        if self.new_files and compares_inputs and not options.allow_duplicates:
            finished_files = [file for files in self.finished_files for file in files]
            check_distinct_texts(finished_files, self.new_files, options, is_earlier_group)
        self.tokenizer_content = self._load_or_create_tokenizer()

    def check_outputs(self) -> None:
        expected_names = {name for part in self.state.parts for name in part.file_hashes}
        for path in _list_outputs(self.path, _TOKEN_FILE_PATTERNS):
            if path.name not in expected_names:
                raise InputError(f"{path} was not prepared from this input; move or delete it")
        self.write_files({})

    def write_file_lists(self) -> None:
        file_lists = self.state.build_file_lists().items()
        self.write_files({name: "\n".join([*lines, ""]).encode() for name, lines in file_lists})

    def get_shares_directory(self, group_index: int) -> Path:
        return self.path / get_shares_name(group_index)

    def remove_shares(self) -> None:
        """Remove the shares of finished groups, and the temporary files of killed jobs."""
        for group_index in range(len(self.state.groups)):
            # Other jobs may write or remove files there at the same time.
            shutil.rmtree(self.get_shares_directory(group_index), ignore_errors=True)
        finished_parts = self.state.parts[: self.state.count_finished_parts()]
        names = {name for part in finished_parts for name in part.file_hashes}
        remove_staged_files(self.path, names | {STATE_FILE_NAME, TOKENIZER_FILE_NAME})

    def _match_inputs(self) -> tuple[list[list[File]], list[File]]:
        """Return the files of each finished group, and the other files."""
        groups, indices = self.state.groups, defaultdict[tuple[str, int], list[int]](list)
        for index, file in enumerate(self.files):
            indices[identify_input(file)].append(index)
        hash_sample = cache(lambda index: hash_input_sample(self.files[index]))
        finished_files: list[list[File]] = []
        for group in groups:
            finished_files.append([])
            for position, (name, size) in enumerate(group.inputs):
                if matches := indices[name, size]:
                    index = matches[0]
                    if len(matches) > 1 and group.sample_hashes:
                        expected = group.sample_hashes[position]
                        index = next((i for i in matches if hash_sample(i) == expected), index)
                    elif len(matches) > 1:
                        self._ambiguous_name = name
                    matches.remove(index)
                    finished_files[-1].append(self.files[index])
                elif len(groups) == 1 and len(self.files) == len(group.inputs):
                    return [self.files], []  # They may be renamed or compressed. The text decides.
                else:
                    raise self.describe_conflict(f"other input text, from {name} of {size} bytes")
        new_indices = sorted(index for remaining in indices.values() for index in remaining)
        return finished_files, [self.files[index] for index in new_indices]

    def load_state(self) -> PrepareState:
        """Return the saved state if it has the same options. Never use another job's output."""
        # Job arrays of earlier releases wrote token files first, and removed their shares last.
        existing_paths = _list_outputs(self.path, _OUTPUT_PATTERNS)
        has_shares = self.get_shares_directory(0).exists()
        if (content := self._read_file(STATE_FILE_NAME)) is None:
            if existing_paths and not has_shares:
                raise InputError(f"{existing_paths[0]} already exists; choose another --output")
            return self._raise_version(PrepareState(options=self._options), None)
        saved = parse_prepare_state(content, str(self.path / STATE_FILE_NAME))
        saved_options, options = (
            item.get_settings() | {"field": item.field or DEFAULT_FIELD}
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
            saved = PrepareState(version=1, options=self._options)
        return self._raise_version(saved, saved)

    def _raise_version(self, state: PrepareState, saved: PrepareState | None) -> PrepareState:
        state.legacy_group_count, state.version_4_group_count, state.version_5_group_count = [
            count_legacy_groups(saved, self.path, version) for version in (3, 4, 5)
        ]
        state.version = STATE_VERSION
        return state

    def _load_or_create_tokenizer(self) -> bytes:
        """Return the content of the output's tokenizer.json, after checking it and its source."""
        state, options, path = self.state, self._options, self.path / TOKENIZER_FILE_NAME
        content = self._read_file(TOKENIZER_FILE_NAME)
        if location := options.resolve_tokenizer():
            source = read_tokenizer_file(location)
            tokenizer, source_hash = parse_tokenizer(source, location), hash_to_hex(source)
            tokenizer = add_declared_tokens(tokenizer, location)
            conflict = f"another version of the tokenizer {options.tokenizer}"
        elif options.vocab_size:
            files = self.finished_files[0] if self.finished_files else self.new_files
            if state.legacy_group_count:
                batches = read_first_batches(files, options, self._skips_malformed)
            else:
                is_version_4 = bool(state.version_4_group_count)
                batches = sample_batches(files, options, self._skips_malformed, is_version_4)
            batch_hashes = (hash_batch(batch, version=1) for batch in batches)
            tokenizer, source_hash = None, hash_to_hex(b"".join(batch_hashes))
            conflict = "other input text"
        else:
            raise InputError("set --tokenizer, or --vocab-size to train a new tokenizer")
        if state.tokenizer_source_hash not in (None, source_hash):
            raise self.describe_conflict(conflict)
        # Without a state file, nothing records the options that gave an existing tokenizer.json.
        if tokenizer is None and (content is None or self._saved_content is None):
            texts = (passage.text for batch in batches for passage in batch)
            tokenizer = train_tokenizer(texts, options.vocab_size or 0, options.eos_token)
            conflict = "other input text or another --vocab-size"
        if content is None:
            assert tokenizer
            content = tokenizer.to_str().encode()
        elif state.tokenizer_hash not in (None, hash_to_hex(content)):
            raise describe_modified_output(path)
        elif tokenizer:
            saved = parse_tokenizer(content, str(path))
            # Earlier releases applied fewer of the declared tokens to the same source.
            is_same_source = state.legacy_group_count and state.tokenizer_source_hash
            if not is_same_source and describe_tokenizer_difference(tokenizer, saved):
                raise self.describe_conflict(conflict)
            if missing := sorted(tokenizer.get_vocab().keys() - saved.get_vocab().keys()):
                print(
                    f"warning: {path} lacks {len(missing)} added tokens of {options.tokenizer}, "
                    f"such as {missing[0]!r}; a new --output has them",
                    file=sys.stderr,
                )
        if state.tokenizer_hash not in (None, hash_to_hex(content)):
            raise self.describe_conflict(f"a {TOKENIZER_FILE_NAME} that cannot be made again")
        state.tokenizer_source_hash, state.tokenizer_hash = source_hash, hash_to_hex(content)
        return content

    def write_files(self, contents: dict[str, bytes]) -> None:
        """Write those of tokenizer.json and `contents` that are absent. Others must be equal."""
        for name, content in {TOKENIZER_FILE_NAME: self.tokenizer_content, **contents}.items():
            if not (path := self.path / name).exists():
                try:
                    with self._stage_file(path, content) as staging_path:
                        if link_if_absent(staging_path, path):
                            continue
                except InputError:
                    if not path.exists():  # Else its writer may have removed the staged file.
                        raise
            if self._read_file(name) != content:
                raise describe_modified_output(path)

    def create_state(self) -> None:
        """Write the state unless there is one. It marks the files that follow as this job's."""
        if self._saved_content is None:
            self.save_state()

    def save_state(self) -> None:
        """Write the state, unless a concurrent equal command has recorded as much."""
        state, path = self.state, self.path / STATE_FILE_NAME
        state.training_token_count = sum(part.training_token_count for part in state.parts)
        state.held_out_token_count = sum(part.held_out_token_count for part in state.parts)
        content = msgspec.json.encode(state)
        try:
            with self._stage_file(path, content) as staging_path:
                is_created = not path.exists() and link_if_absent(staging_path, path)
                if not is_created and not self._is_state_recorded():
                    with report_errors(str(path), "rename"):
                        staging_path.replace(path)
                    sync_path(self.path)
        except InputError:
            if not self._is_state_recorded():  # Else its writer may have removed the staged file.
                raise
        self._saved_content = content

    def _is_state_recorded(self) -> bool:
        """Return whether another command has saved this state or a later one of the same text."""
        if self._read_file(STATE_FILE_NAME) in (None, self._saved_content):
            return False
        saved, state = self.load_state(), self.state
        hashes, saved_hashes = ([part.file_hashes for part in s.parts] for s in (state, saved))
        if (
            saved.tokenizer_hash != state.tokenizer_hash
            or any(a != b for a, b in zip(hashes, saved_hashes, strict=False))
            or any(a != b for a, b in zip(state.groups, saved.groups, strict=False))
        ):
            raise self.describe_concurrent_command()
        return (len(saved.groups), len(saved.parts)) >= (len(state.groups), len(state.parts))

    @contextmanager
    def _stage_file(self, path: Path, content: bytes) -> Iterator[Path]:
        staging_path = get_staging_path(path)
        try:
            replace_file(staging_path, content)
            yield staging_path
        except InputError as error:
            raise InputError(str(error).replace(staging_path.name, path.name)) from None
        finally:
            with suppress(OSError):
                staging_path.unlink()

    def _read_file(self, name: str) -> bytes | None:
        with report_errors(str(path := self.path / name), "read"):
            return path.read_bytes() if path.exists() else None

    def describe_concurrent_command(self) -> InputError:
        return InputError(
            f"another prepare command has written other text or another tokenizer to {self.path}; "
            "give all inputs to one command, or to the jobs of --part"
        )

    def describe_conflict(self, difference: str) -> InputError:
        remedy = "delete it or choose another --output"
        if self._ambiguous_name and difference == "other input text":
            remedy = (
                f"several inputs named {self._ambiguous_name} have one size, so list the earlier "
                "inputs first, in their earlier order; or choose another --output"
            )
        return InputError(f"{self.path} was prepared with {difference}; {remedy}")


def _format_option(name: str, value: object) -> str:
    option = f"--{name.replace('_', '-')}"
    if value is None or value is False:
        return f"no {option}"
    return option if value is True else f"{option} {value}"


def describe_modified_output(path: Path) -> InputError:
    return InputError(
        f"{path} differs from what this input gives; choose another --output, or, unless another "
        "prepare command writes there, delete it to have it written again"
    )


def _list_outputs(directory: Path, patterns: Iterable[str]) -> list[Path]:
    return [path for pattern in patterns for path in sorted(directory.glob(pattern))]
