"""prepare.json: the record of what `burstmesh prepare` has read and written."""

import dataclasses
import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3
from tokenizers import Tokenizer

from burstmesh.config.locations import resolve_source
from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.data.files import FILE_LIST_SUFFIX, File, report_errors
from burstmesh.data.text import TextFormat
from burstmesh.data.tokenizer import parse_tokenizer, select_separator
from burstmesh.errors import InputError

STATE_FILE_NAME = "prepare.json"
STATE_VERSION = 6
TOKEN_FILE_NAME = re.compile(r"(train|held-out)-\d{6}\.npy")
_SHARE_NAMES = {version: re.compile(rf"(v[0-{version}]-)?[0-9a-f]{{32}}") for version in (3, 4, 5)}
"""By the last version that wrote them."""
_INPUT_SAMPLE_BYTES = 2**14


class PrepareOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The options of `burstmesh prepare` that determine its output."""

    tokenizer: str | None = None
    vocab_size: int | None = None
    """The size of a new tokenizer, trained on the input, to use if `tokenizer` is None."""
    eos_token: str | None = None
    field: str | None = None
    format: TextFormat | None = None
    held_out_fraction: float = 0.01
    keep_special_tokens: bool = False
    chat_template: str | None = None
    allow_unknown: bool = False
    """It only lifts a refusal, so a resumed command may change it."""
    allow_omitted: tuple[str, ...] = ()
    """The message fields that the chat template may omit. It too only lifts a refusal."""
    allow_duplicates: bool = False

    def get_settings(self) -> dict[str, object]:
        """Return the options that can change the output."""
        return {k: v for k, v in msgspec.structs.asdict(self).items() if not k.startswith("allow_")}

    def resolve_tokenizer(self) -> str | None:
        """Return an absolute path or a Hugging Face name. The option is stored as it was given."""
        return self.tokenizer and resolve_source(self.tokenizer, Path.cwd())


class ChatFormat(msgspec.Struct, frozen=True):
    """How the conversations of a corpus are rendered. An export repeats it."""

    template: str | None
    token_variables: dict[str, str]
    """The special tokens that the templates name by their role, such as bos_token."""
    stop_tokens: list[str]
    """The tokens of `stop_ids`, and the eos_token. Version 4 has the token of a trial answer."""
    tool_template: str | None = None
    """If there is one, it renders the records that have tools instead of `template`."""
    stop_ids: list[int] = []
    """The ids that end the answers of the finished groups, most frequent first.

    It omits the ids in `inner_ids` but not in `final_ids`, which would stop a model too early.
    """
    inner_ids: list[int] = []
    """`Part.inner_stop_ids` of all those groups."""
    final_ids: list[int] = []
    """`Part.final_stop_ids` of all those groups."""
    has_only_text_pairs: bool = False
    """Whether the templates have rendered no record."""


class Part(msgspec.Struct, frozen=True):
    """Consecutive batches of text, and the token files that were made from them."""

    batch_count: int
    text_hash: str
    file_hashes: dict[str, str]
    training_token_count: int
    held_out_token_count: int
    spelled_token_count: int = 0
    """How often the text spells a special token."""
    text_hash_version: int = 1
    conversation_counts: dict[int, int] = {}
    """By the smallest power of two that, as a context length, holds the conversation."""
    stop_id_counts: dict[int, int] = {}
    """The number of answers that each id ends."""
    inner_stop_ids: list[int] = []
    """The special tokens that are targets within an answer."""
    final_stop_ids: list[int] = []
    """The ids that end an answer which is its conversation's last message."""
    text_pair_count: int = 0
    """The number of conversations that were concatenated without a template."""
    inner_separator_count: int = 0
    """How often a record that keeps its special tokens has the separator between two texts."""
    has_version_4_checks: bool = False
    """Whether it lacks the chats that version 4 skipped. That version does not state it."""
    ends_within_document: bool = False
    """Whether the last training token up to this part is no separator."""
    held_out_overrides: dict[int, float] = {}
    """In the first part: by a passage's key, its held-out share, if that key selects another."""
    sampled_key_counts: dict[int, int] = {}
    """How often the part has each of the smallest keys up to it. They show repeated passages."""


class InputGroup(msgspec.Struct, frozen=True):
    """The inputs that one finished command added to the corpus."""

    inputs: list[tuple[str, int]]
    """The name and the size of each."""
    part_count: int
    skipped_record_count: int
    sample_hashes: list[str] = []
    """`hash_input_sample` of each input. Earlier releases recorded none."""


class PrepareState(msgspec.Struct, kw_only=True):
    """The content of prepare.json.

    Version 1 has no hashes, no parts and no separator. Version 2 has no groups. Up to version 3,
    all groups have the legacy rules. Up to version 4, chats are unchecked and have no stop ids.
    """

    version: int = STATE_VERSION
    options: PrepareOptions
    has_legacy_listing: bool = True
    """Whether the patterns of the inputs are expanded as by the releases without this field."""
    legacy_group_count: int = 0
    """The number of groups that earlier releases began. They keep those releases' tokens."""
    version_4_group_count: int = 0
    """The number of groups that versions up to 4 began. Their held-out split adds no separators."""
    version_5_group_count: int = 0
    """The same for versions up to 5, which hold out the tail of every batch."""
    eos_token: str | None = None
    """The separator that follows each document."""
    eos_id: int | None = None
    chat_format: ChatFormat | None = None
    vocab_size: int = 0
    tokenizer_source_hash: str | None = None
    """Of the file that `options.tokenizer` names, or of the text that trained the tokenizer."""
    tokenizer_hash: str | None = None
    training_token_count: int = 0
    held_out_token_count: int = 0
    is_complete: bool = False
    parts: list[Part] = []
    groups: list[InputGroup] = []
    """They own the first parts, in order. Any further parts are of unfinished inputs."""

    def count_finished_parts(self) -> int:
        return sum(group.part_count for group in self.groups)

    def build_file_lists(self) -> dict[str, list[str]]:
        """Return the token files of each finished group and split, by the name of their list."""
        file_lists, start = {}, 0
        for number, group in enumerate(self.groups, 1):
            indices = range(start, start := start + group.part_count)
            for split in ("train", "held-out"):
                stem = split if number == 1 else f"{split}.{number}"
                file_lists[stem + FILE_LIST_SUFFIX] = [
                    name
                    for index in indices
                    if (name := get_token_file_name(split, index)) in self.parts[index].file_hashes
                ]
        return {name: file_names for name, file_names in file_lists.items() if file_names}


class PreparedCorpus(NamedTuple):
    """An output directory of `prepare`, local or remote."""

    location: str
    tokenizer: Tokenizer
    eos_token: str
    has_special_tokens: bool
    """Whether special tokens may also occur within documents."""
    chat_format: ChatFormat | None
    state: PrepareState
    files: list[File]
    """Those of the listed token files that it has."""


def identify_input(file: File) -> tuple[str, int]:
    """The directory is left out, so that inputs can move. A name need not be UTF-8."""
    return os.fsencode(file.name).decode(errors="backslashreplace"), file.size


def hash_input_sample(file: File) -> str:
    """Hash both ends of `file`, to distinguish inputs that have the same name and size."""
    head_bytes = min(file.size, _INPUT_SAMPLE_BYTES)
    tail_bytes = min(file.size - head_bytes, _INPUT_SAMPLE_BYTES)
    sample = file.read_range(0, head_bytes) + file.read_range(file.size - tail_bytes, tail_bytes)
    return blake3(sample).hexdigest(8)


def get_token_file_name(split: str, part_index: int) -> str:
    return f"{split}-{part_index:06d}.npy"


def get_shares_name(group_index: int) -> str:
    return f".parts-{group_index}"


def count_legacy_groups(state: PrepareState | None, directory: Path, version: int = 3) -> int:
    """Return the number of groups that versions up to `version` began in `directory`."""
    if state and state.version > version:
        counts = state.legacy_group_count, state.version_4_group_count, state.version_5_group_count
        return counts[version - 3]
    if state and not (state.is_complete and state.groups):
        return len(state.groups) + 1
    finished_count = len(state.groups) if state else 0
    with report_errors(str(path := directory / get_shares_name(finished_count)), "listdir"):
        try:
            return finished_count + any(map(_SHARE_NAMES[version].match, os.listdir(path)))
        except (FileNotFoundError, NotADirectoryError):
            return finished_count


def read_prepare_state(file: File) -> PrepareState:
    return parse_prepare_state(file.read_range(0, file.size), file.location)


def parse_prepare_state(content: bytes, location: str) -> PrepareState:
    with report_errors(location):
        state = msgspec.json.decode(content, type=PrepareState)
    if state.version > STATE_VERSION:
        raise InputError(f"{location} has format version {state.version}; upgrade burstmesh")
    return state


def find_prepared_corpora(token_files: Iterable[File]) -> list[PreparedCorpus]:
    """Return the tokenizer and the separator of each directory of `token_files` that has them."""
    files: dict[str, dict[str, File]] = {}
    for file in token_files:
        # A link's target may be in a prepared directory, or in a store that renames it by content.
        locations = (
            [file.location] if file.filesystem else [file.location, os.path.realpath(file.location)]
        )
        for location in locations:
            directory, name = os.path.split(location)
            if TOKEN_FILE_NAME.fullmatch(name):
                directory = directory if file.filesystem else os.path.realpath(directory)
                files.setdefault(directory, {})[name] = dataclasses.replace(file, location=location)
    corpora = []
    for location, named_files in files.items():
        file = (corpus_files := list(named_files.values()))[-1]
        state_file = file.find_sibling(STATE_FILE_NAME, file.name)
        if state_file and (source := file.find_sibling(TOKENIZER_FILE_NAME, file.name)):
            state = read_prepare_state(state_file)
            tokenizer = parse_tokenizer(source.read_range(0, source.size), source.location)
            recorded_token = state.eos_token or state.options.eos_token
            eos_token = select_separator(tokenizer, recorded_token, is_legacy=True)
            has_special_tokens = state.options.keep_special_tokens or state.options.format == "chat"
            corpora.append(
                PreparedCorpus(
                    location,
                    tokenizer,
                    eos_token,
                    has_special_tokens,
                    state.chat_format,
                    state,
                    corpus_files,
                )
            )
    return corpora
