"""Resumable, parallel conversion of text files into token files.

The passages of all inputs form one sequence, which is cut into batches and then into parts at
positions that depend on the text alone. So the output depends neither on interruptions nor on the
thread count. A repeated run compares each recorded part with the text and with the files on disk,
and tokenizes only what is missing. It never replaces a token file, so inputs that are added to a
finished corpus begin a new sequence.
"""

import dataclasses
import io
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.data import prepare_batches
from burstmesh.data.chat_encoder import ChatEncoder
from burstmesh.data.chat_files import (
    TEXT_PAIR_END,
    count_conversations,
    count_stop_ids,
    encode_chat_files,
    list_final_ids,
    list_inner_ids,
)
from burstmesh.data.chat_renderer import ChatRenderer
from burstmesh.data.files import (
    File,
    find_duplicate,
    get_file_identity,
    map_files,
    report_errors,
)
from burstmesh.data.held_out import HeldOutSplit
from burstmesh.data.prepare_batches import (
    Batch,
    EncodedText,
    PassageReader,
    encode_batches,
    hash_batch,
    hash_to_hex,
    regroup_texts,
)
from burstmesh.data.prepare_output import OutputDirectory, describe_modified_output
from burstmesh.data.prepare_shares import PendingShares, Share, ShareStore
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    STATE_VERSION,
    ChatFormat,
    InputGroup,
    Part,
    PrepareOptions,
    PrepareState,
    get_token_file_name,
    hash_input_sample,
    identify_input,
)
from burstmesh.data.progress import show_progress
from burstmesh.data.repeated_text import InputSamples, sample_keys
from burstmesh.data.text import get_file_format
from burstmesh.data.tokenizer import (
    PassageEncoder,
    get_token_content,
    parse_tokenizer,
    select_default_separator,
)
from burstmesh.errors import InputError

PART_TOKENS = 2**25


def prepare_corpus(
    files: Sequence[File],
    directory: Path,
    options: PrepareOptions,
    skips_malformed: bool = False,
    has_legacy_listing: bool = False,
) -> PrepareState:
    """Write train-*.npy, held-out-*.npy and tokenizer.json to `directory`, or finish doing so."""
    files = [dataclasses.replace(file, accepts_any_version=True) for file in files]
    output = OutputDirectory(files, directory, options, skips_malformed, compares_inputs=True)
    return _PrepareJob(output, options, skips_malformed, has_legacy_listing).run()


def prepare_share(
    files: Sequence[File],
    directory: Path,
    options: PrepareOptions,
    share: Share,
    skips_malformed: bool = False,
    has_legacy_listing: bool = False,
) -> PrepareState | PendingShares:
    """Tokenize one share. The job that finishes last writes what `prepare_corpus` writes."""
    # No array finishes without its first share, so only that job opens all inputs.
    output = OutputDirectory(files, directory, options, skips_malformed, share.number == 1)
    return _PrepareJob(output, options, skips_malformed, has_legacy_listing).run_share(share)


def check_distinct_inputs(files: Sequence[File]) -> None:
    if indices := find_duplicate(map(get_file_identity, files)):
        first, second = (files[index].location for index in indices)
        alias = "" if first == second else f", also as {second}"
        raise InputError(f"{first} is listed twice{alias}; list each input once")


class _PrepareJob:
    def __init__(
        self,
        output: OutputDirectory,
        options: PrepareOptions,
        skips_malformed: bool,
        has_legacy_listing: bool,
    ) -> None:
        self._options, self._skips_malformed = options, skips_malformed
        self._output, directory = output, output.path
        self._state = state = output.state
        state.has_legacy_listing = has_legacy_listing
        tokenizer = parse_tokenizer(output.tokenizer_content, str(directory / TOKENIZER_FILE_NAME))
        # A corpus keeps its separator, which an earlier release may have chosen differently.
        try:
            eos_token = options.eos_token or select_default_separator(
                tokenizer, options.resolve_tokenizer()
            )
        except InputError:
            if not state.eos_token:
                raise
            eos_token = state.eos_token
        if state.eos_token not in (None, eos_token):
            print(
                f"warning: the documents in {directory} end with {state.eos_token!r}, but the "
                f"tokenizer's end-of-text token is {eos_token!r}; a new --output uses that",
                file=sys.stderr,
            )
        eos_token = state.eos_token or eos_token
        settings = (eos_token, options.keep_special_tokens, options.allow_unknown)
        # A share or a resumed command may read only a short remainder of a large input.
        is_large = sum(file.size for file in output.files) >= prepare_batches.BATCH_CHARACTERS
        min_characters = prepare_batches.BATCH_CHARACTERS * is_large
        self._create_encoder = cache(
            partial(PassageEncoder, tokenizer, *settings, min_batch_characters=min_characters)
        )
        self._tokenizer, self._chat_encoder, self._chat_format = tokenizer, None, None
        if options.format == "chat":
            self._chat_format = ChatRenderer(options).describe_format()
            self._record_chat_format(self._chat_format)
            self._chat_encoder = ChatEncoder(
                tokenizer, eos_token, options.allow_unknown, min_characters
            )
        self._encoder = self._get_encoder(len(state.groups))
        state.eos_token, state.eos_id = self._encoder.eos_token, self._encoder.eos_id
        state.vocab_size = self._encoder.vocab_size
        separator_id = None if self._chat_encoder else state.eos_id
        self._split = HeldOutSplit(options.held_out_fraction, separator_id)
        finished_files = [file for files in output.finished_files for file in files]
        self._samples = InputSamples(finished_files, output.new_files)
        self._refuses_copies = bool(output.new_files) and not output.allows_duplicates

    def _record_chat_format(self, chat_format: ChatFormat) -> None:
        """Store `chat_format` with the stop tokens of the parts, if those were rendered with it."""
        state = self._state
        if state.parts and (saved := state.chat_format):
            # Version 4 had no tool template. Its parts are compared with their files.
            has_tool_template = any(part.stop_id_counts for part in state.parts)
            if (
                saved.template != chat_format.template
                or (has_tool_template and saved.tool_template != chat_format.tool_template)
                or not saved.token_variables.items() <= chat_format.token_variables.items()
                or chat_format.stop_tokens[0] not in saved.stop_tokens
            ):
                raise self._output.describe_conflict("another chat template")
        counts = sum((Counter(part.stop_id_counts) for part in state.parts), Counter[int]())
        inner_ids = {index for part in state.parts for index in part.inner_stop_ids}
        final_ids = {index for part in state.parts for index in part.final_stop_ids}
        ids = sorted(
            counts.keys() - (inner_ids - final_ids), key=lambda index: (-counts[index], index)
        )
        tokens = [get_token_content(self._tokenizer, index) for index in ids]
        tokens += chat_format.stop_tokens
        state.chat_format = msgspec.structs.replace(
            chat_format,
            stop_ids=ids,
            stop_tokens=list(dict.fromkeys(filter(None, tokens))),
            inner_ids=sorted(inner_ids),
            final_ids=sorted(final_ids),
            has_only_text_pairs=0
            < sum(p.text_pair_count for p in state.parts)
            == sum(sum(p.conversation_counts.values()) for p in state.parts),
        )

    def _get_encoder(self, group_index: int) -> PassageEncoder:
        is_legacy = group_index < self._state.legacy_group_count
        return self._chat_encoder or self._create_encoder(is_legacy=is_legacy)

    def run(self) -> PrepareState:
        state = self._state
        self._verify_finished_groups()
        if state.is_complete and not self._output.new_files:
            self._output.check_outputs()
            self._output.write_file_lists()
            return state
        sample_hashes = self._hash_new_inputs()
        byte_count = sum(file.size for file in self._output.new_files)
        with show_progress("Tokenizing", byte_count) as add_progress:
            reader = self._create_reader(add_progress)
            batches = reader.read_batches(self._output.new_files)
            for index in range(state.count_finished_parts(), len(state.parts)):
                self._verify_part(index, reader, batches, len(state.groups))
            if state.is_complete and not state.groups and next(batches, None):
                raise self._output.describe_conflict("other input text")
            state.is_complete = False
            reader.set_version_4_checks(False)
            texts = self._check_repetitions(encode_batches(self._encoder, batches))
            for part, contents in self._build_parts(len(state.parts), len(state.groups), texts):
                self._output.create_state()
                self._output.write_files(contents)
                del contents  # Otherwise it stays in memory beside the next part.
                state.parts.append(part)
                self._output.save_state()
        return self._finish_group(reader.skipped_record_count, sample_hashes)

    def run_share(self, share: Share) -> PrepareState | PendingShares:
        state, group_index = self._state, len(self._state.groups)
        if state.is_complete and not state.groups:
            raise InputError(
                f"the {STATE_FILE_NAME} in {self._output.path} does not list its inputs yet; run "
                "its own command once more, without --part and without added inputs"
            )
        # One job of the array compares the finished text, since that reads all of it.
        if not self._output.new_files:
            self._output.remove_shares()
            listed = [list(map(identify_input, files)) for files in self._output.finished_files]
            is_unchanged = state.is_complete and listed == [group.inputs for group in state.groups]
            return state if is_unchanged and share.number > 1 else self.run()
        # Any job may assemble the corpus, and record the stop ids of earlier chats.
        if share.number == 1 or any(map(self._has_unchecked_chats, state.parts)):
            self._verify_finished_groups()
        chat_format = msgspec.json.encode(self._chat_format) if self._chat_format else b""
        store = ShareStore(
            self._output.get_shares_directory(group_index),
            self._output.new_files,
            self._options,
            hash_to_hex(self._output.tokenizer_content + chat_format),
            self._encoder.eos_token,
            share.total,
            self._get_version(group_index),
            self._samples,
        )
        self._detect_whole_batch()
        failure = None
        try:
            store.write_share(share, self._encoder, self._skips_malformed)
            if not (pending := store.find_pending_shares()).numbers:
                return self._assemble_shares(store)
        except InputError as error:
            failure = error
        # Another job may have assembled the corpus meanwhile, and removed the shares.
        saved, inputs = self._output.load_state(), list(map(identify_input, self._output.new_files))
        for group in saved.groups[group_index : group_index + 1]:
            if group.inputs != inputs or group.sample_hashes not in ([], self._hash_new_inputs()):
                raise self._output.describe_concurrent_command()
            self._output.state = saved
            self._output.remove_shares()
            return saved
        if failure:
            raise failure
        return pending

    def _detect_whole_batch(self) -> None:
        """Give a share the single job's limit on unknown text, which compressed sizes conceal."""
        if self._encoder.min_batch_characters:
            return
        reader = PassageReader(self._options, self._skips_malformed)
        with suppress(InputError):  # The share that has the malformed record reports it.
            batch = next(reader.read_batches(self._output.new_files, is_counted=False), [])
            if sum(len(item.text) for item in batch) >= prepare_batches.BATCH_CHARACTERS:
                self._encoder.min_batch_characters = prepare_batches.BATCH_CHARACTERS

    def _assemble_shares(self, store: ShareStore) -> PrepareState:
        """Several jobs may do this at once, so it saves only the first and the last state."""
        state, parts = self._state, self._state.parts
        del parts[state.count_finished_parts() :]
        sample_hashes = self._hash_new_inputs()
        texts, skipped_record_count = store.read_shares()
        if self._refuses_copies:
            self._samples.check_distinct_inputs()
            if state.version_5_group_count and not self._split.conflicting_keys:
                self._verify_finished_groups()
        texts = self._check_repetitions(regroup_texts(texts))
        for part, contents in self._build_parts(len(parts), len(state.groups), texts):
            self._output.create_state()
            self._output.write_files(contents)
            del contents
            parts.append(part)
        return self._finish_group(skipped_record_count, sample_hashes)

    def _create_reader(self, add_progress: Callable[[int], None]) -> PassageReader:
        sample_passages = self._samples.sample_passages
        return PassageReader(self._options, self._skips_malformed, add_progress, sample_passages)

    def _check_repetitions(self, batches: Iterable[EncodedText]) -> Iterator[EncodedText]:
        """Pass on the new inputs' `batches`. An error precedes the files of the current part."""
        conflicting_keys = self._split.conflicting_keys
        for batch in batches:
            if conflicting_keys and conflicting_keys.intersection(batch.compute_keys().tolist()):
                raise InputError(
                    f"the added inputs repeat documents that an earlier release prepared into "
                    f"{self._output.path}, so held-out ones could be trained on; prepare all "
                    "inputs into a new --output, or set --allow-duplicates"
                )
            yield batch
        if self._refuses_copies:
            self._samples.check_distinct_inputs()

    def _hash_new_inputs(self) -> list[str]:
        return list(map_files(hash_input_sample, self._output.new_files))

    def _finish_group(self, skipped_record_count: int, sample_hashes: list[str]) -> PrepareState:
        state = self._state
        if not state.parts:
            raise InputError(
                f"no text in {', '.join(file.location for file in self._output.files[:5])}"
            )
        part_count = len(state.parts) - state.count_finished_parts()
        inputs = list(map(identify_input, self._output.new_files))
        self._output.check_outputs()
        state.groups.append(InputGroup(inputs, part_count, skipped_record_count, sample_hashes))
        state.is_complete = True
        if self._chat_format:
            self._record_chat_format(self._chat_format)
        self._output.save_state()
        self._output.write_file_lists()
        self._output.remove_shares()
        return state

    def _verify_finished_groups(self) -> None:
        byte_count = sum(file.size for files in self._output.finished_files for file in files)
        with show_progress("Comparing", byte_count) as add_progress:
            reader, start = self._create_reader(add_progress), 0
            for group_index, group in enumerate(self._state.groups):
                batches = reader.read_batches(self._output.finished_files[group_index])
                if self._refuses_copies and group_index < self._state.version_5_group_count:
                    batches = self._split.record_conflicts(batches)
                for index in range(start, start + group.part_count):
                    self._verify_part(index, reader, batches, group_index)
                start += group.part_count
                if next(batches, None):
                    raise self._output.describe_conflict("other input text")

    def _verify_part(
        self, index: int, reader: PassageReader, batches: Iterator[Batch], group_index: int
    ) -> None:
        """Compare a recorded part with its text and its files, and write those that are missing.

        Version 4's chats must also have the files that this version gives.
        """
        state, part = self._state, self._state.parts[index]
        is_outdated = self._has_unchecked_chats(part)
        is_whole = any(not g.skipped_record_count for g in state.groups[group_index:][:1])
        has_checks = part.has_version_4_checks or (is_outdated and not is_whole)
        reader.set_version_4_checks(has_checks)
        batches = islice(batches, part.batch_count)
        paths = [self._output.path / name for name in part.file_hashes]
        for path in filter(Path.exists, paths):
            with report_errors(str(path), "read"):
                if hash_to_hex(path.read_bytes()) != part.file_hashes[path.name]:
                    raise describe_modified_output(path)
        if all(map(Path.exists, paths)) and not is_outdated:
            batch_hashes = (hash_batch(batch, part.text_hash_version) for batch in batches)
            if hash_to_hex(b"".join(batch_hashes)) != part.text_hash:
                raise self._output.describe_conflict("other input text")
            return
        texts = encode_batches(self._get_encoder(group_index), batches)
        built_parts = list(self._build_parts(index, group_index, texts))
        if [built_part.file_hashes for built_part, _ in built_parts] != [part.file_hashes]:
            if is_outdated:
                raise InputError(
                    f"{self._output.path} was prepared with other input text, or by an earlier "
                    "release that gave it other tokens or targets; prepare the inputs, or only the "
                    "added ones, into a new --output"
                )
            raise self._output.describe_conflict("other input text")
        self._output.write_files(built_parts[0][1])
        if is_outdated:
            state.parts[index] = msgspec.structs.replace(
                built_parts[0][0], has_version_4_checks=has_checks
            )

    def _has_unchecked_chats(self, part: Part) -> bool:
        """Version 4 neither checked conversations nor counted their stop ids."""
        return bool(self._chat_encoder) and not part.stop_id_counts

    def _get_version(self, group_index: int) -> int:
        """Return the version that began a group, and at least 3."""
        if group_index < self._state.legacy_group_count:
            return 3
        if group_index < self._state.version_4_group_count:
            return 4
        return 5 if group_index < self._state.version_5_group_count else STATE_VERSION

    def _build_parts(
        self, index: int, group_index: int, batches: Iterable[EncodedText]
    ) -> Iterator[tuple[Part, dict[str, bytes]]]:
        """Yield the parts from `index` on, each with the contents of its files by name."""
        split_batches, token_count = [], 0
        for batch in batches:
            split = self._split.find_tail(batch.tokens)
            split_batches.append((batch, split))
            token_count += split
            if token_count >= PART_TOKENS:
                yield self._build_part(index, group_index, split_batches)
                index, split_batches, token_count = index + 1, [], 0
        if split_batches:
            yield self._build_part(index, group_index, split_batches)

    def _count_inner_separators(self, batch: EncodedText, group_index: int) -> int:
        """In a plain text file, a separator that is kept is meant to divide the documents."""
        files = [*self._output.finished_files, self._output.new_files][group_index]
        if self._chat_encoder or not self._options.keep_special_tokens:
            return 0
        if all(get_file_format(file, self._options.format) == "text" for file in files):
            return 0
        stops = np.cumsum(batch.passages["token_count"], dtype=np.int64)
        is_separator = batch.tokens == self._encoder.eos_id
        if not len(indices := np.setdiff1d(np.flatnonzero(is_separator), stops - 1)):
            return 0
        ids = np.unique(batch.tokens)
        texts = self._tokenizer.decode_batch(ids[:, None].tolist(), skip_special_tokens=False)
        is_text = np.isin(batch.tokens, ids[[bool(text.strip()) for text in texts]]) & ~is_separator
        # A separator is within its record if text precedes and follows it there.
        text_counts = np.cumsum(np.insert(is_text, 0, False))
        bounds = text_counts[np.insert(stops, 0, 0)]
        return int(np.count_nonzero(~np.isin(text_counts[indices], bounds)))

    def _build_part(
        self, index: int, group_index: int, split_batches: list[tuple[EncodedText, int]]
    ) -> tuple[Part, dict[str, bytes]]:
        batches, version = [batch for batch, _ in split_batches], self._get_version(group_index)
        earlier_parts, overrides = self._state.parts[:index], dict[int, float]()
        has_open_document = bool(index) and earlier_parts[-1].ends_within_document
        if version > 5:
            overrides = {} if index else self._split.compute_overrides(batches)
            applied = earlier_parts[0].held_out_overrides if index else overrides
            pieces = [item for batch in batches for item in self._split.list_pieces(batch, applied)]
        else:
            pieces = [(b.tokens[:split], b.tokens[split:]) for b, split in split_batches]
        if not self._chat_encoder and version > 4:
            pieces = self._split.add_separators(pieces, has_open_document)
        training, held_out = map(np.concatenate, zip(*pieces, strict=True))
        contents: dict[str, bytes] = {}
        conversation_counts = Counter[int]()
        for split, tokens in (("train", training), ("held-out", held_out)):
            name = get_token_file_name(split, index)
            if len(tokens) and self._chat_encoder:
                contents |= encode_chat_files(name, tokens, self._encoder.dtype)
                conversation_counts.update(count_conversations(tokens))
            elif len(tokens):
                np.save(stream := io.BytesIO(), tokens)
                contents[name] = stream.getvalue()
        if len(training) and version > 5 and not self._chat_encoder:
            has_open_document = bool(training[-1] != self._encoder.eos_id)
        chats = np.concatenate([training, held_out]) if self._chat_encoder else None
        special_ids = [self._encoder.eos_id, *self._tokenizer.get_added_tokens_decoder()]
        part = Part(
            batch_count=len(batches),
            text_hash=hash_to_hex(b"".join(batch.compute_hash() for batch in batches)),
            file_hashes={name: hash_to_hex(content) for name, content in contents.items()},
            training_token_count=len(training),
            held_out_token_count=len(held_out),
            spelled_token_count=sum(int(b.passages["spelled_token_count"].sum()) for b in batches),
            text_hash_version=2,
            conversation_counts=dict(conversation_counts),
            stop_id_counts={} if chats is None else count_stop_ids(chats),
            inner_stop_ids=[] if chats is None else list_inner_ids(chats, special_ids),
            final_stop_ids=[] if chats is None else list_final_ids(chats),
            text_pair_count=0 if chats is None else int(np.count_nonzero(chats & TEXT_PAIR_END)),
            inner_separator_count=sum(
                self._count_inner_separators(b, group_index) for b in batches
            ),
            ends_within_document=has_open_document,
            held_out_overrides=overrides,
            sampled_key_counts=sample_keys(batches, earlier_parts),
        )
        return part, contents
