"""The tokens of every shard of every step."""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from burstmesh.config.amendments import (
    AddedStream,
    find_dropped_streams,
    get_first_context_length,
    list_added_streams,
    list_used_streams,
    map_added_streams,
    select_effective,
)
from burstmesh.config.corpus_root import has_own_corpus
from burstmesh.config.locations import check_url, is_url, remove_url_credentials
from burstmesh.config.run import Amendments, EvaluationConfig, RunConfig
from burstmesh.data.added_streams import AddedStreams
from burstmesh.data.checks import check_contents, check_dtype, check_llmc_versions, check_sources
from burstmesh.data.files import REQUEST_CONCURRENCY
from burstmesh.data.length_changes import LengthPhase, get_sequence_order
from burstmesh.data.manifest import Manifest, Split, build_manifest, list_splits
from burstmesh.data.mixture import get_data_position
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.sampler import derive_source_seed, get_sequence_index
from burstmesh.data.shard_rows import (
    DOCUMENT_END,
    NO_TARGET,
    ShardRow,
    Tokens,
    encode_masked_row,
    stack_rows,
)
from burstmesh.data.stream import TokenStream
from burstmesh.errors import InputError, UnavailableError, check_invariant

logger = logging.getLogger(__name__)

_Sequence = tuple[TokenStream, int | tuple[range, ...]]
"""A stream, and the index of a sequence or, after a change of the context length, its pieces."""


class Corpus:
    """Maps (step, shard) to tokens. Threads may share it."""

    def __init__(
        self,
        run: RunConfig,
        manifest: Manifest,
        manifest_directory: Path | None = None,
        find_unused_splits: Callable[[], Collection[Split]] = tuple,
    ) -> None:
        """`manifest_directory` receives the manifests of the streams that amendments add.

        Splits in `find_unused_splits()` may fail to open, until a step reads them.
        """
        self._run = run
        self.manifest = manifest
        self.digest = manifest.digest
        """Covers the streams that the run has before any amendment."""
        self._first_streams: dict[Split, TokenStream] = {}
        self.unopened_splits: list[Split] = []
        self.has_files, splits = has_own_corpus(run), list_splits(run)
        for split in splits if self.has_files else ():
            try:
                self._first_streams[split] = TokenStream(run, manifest, split)
            except InputError:
                if split not in find_unused_splits():
                    raise
                self.unopened_splits.append(split)
        self.streams = list(self._first_streams.values())
        self._source_splits = {split.name: split for split in splits if not split.is_held_out}
        self._held_out_splits = [split for split in splits if split.is_held_out]
        self.added_streams = AddedStreams(run, manifest_directory or manifest.path.parent)
        self.is_remote = any(stream.is_remote for stream in self.streams)
        """It also becomes true when a step reads an added stream that is remote."""

    def read_shards(
        self, step: int, shard_indices: Iterable[int], amendments: Amendments | None = None
    ) -> Tokens:
        """Return one row (data/shard_rows.py) for each of `shard_indices`.

        `amendments` replaces those of the run config.
        """
        rows = self.read_rows(step, shards := list(map(int, shard_indices)), amendments)
        if not rows:
            return np.empty((0, self._run.model.context_length + 1), np.int32)
        return stack_rows([rows[shard] for shard in shards])

    def read_rows(
        self, step: int, shard_indices: Iterable[int], amendments: Amendments | None = None
    ) -> dict[int, Tokens]:
        """Return the rows by shard, with all others that were read for their loss weights."""
        run = self._run if amendments is None else replace(self._run, amendments=amendments)
        settings, shard_count = run.get_settings(step), run.get_shard_count(step)
        groups: dict[range, list[int]] = {}
        for shard in shard_indices:
            is_valid = step >= 1 and 0 <= shard < shard_count
            check_invariant(is_valid, f"step {step} has no shard {shard}")
            groups.setdefault(_get_loss_group(settings, shard), []).append(shard)
        try:
            return dict(
                row for item in groups.items() for row in self._read_group(run, step, *item)
            )
        except InputError:
            self.added_streams.close_deleted_streams()  # For the caller's next attempt.
            raise

    def _read_group(
        self, run: RunConfig, step: int, group: range, shards: Sequence[int]
    ) -> Iterable[tuple[int, Tokens]]:
        """Rows are masked if a stream of `group` has flags, or a sequence has a masked junction.

        Their loss weight is the group's positions over its targets, or 0 if it has none.
        """
        settings, added = run.get_settings(step), list_used_streams(run, step)
        if group.start:
            streams = [stream for stream, _ in self._locate_shards(run, step, group[:1])]
        else:
            names = (source.stream_name for source in settings.data.list_sources() if source.weight)
            streams = [self._open_source(name, added) for name in names]
        has_flags = any(stream.has_flags for stream in streams)
        shards = group if has_flags else shards
        rows = list(self._read_sequences(run, step, shards))
        target_count = position_count = len(group) * settings.model.context_length
        if has_flags:
            target_count = sum(ShardRow(words).target_count for words in rows)
        elif any(amendment.model for amendment in select_effective(run.amendments, step)):
            for _, pieces in self._locate_shards(run, step, group):
                if not isinstance(pieces, int):
                    target_count -= len(_list_masked_junctions(run, pieces))
        if has_flags or target_count != position_count:
            weight = target_count and position_count / target_count
            rows = [encode_masked_row(words, weight) for words in rows]
        return zip(shards, rows, strict=True)

    def _read_sequences(self, run: RunConfig, step: int, shards: Iterable[int]) -> Iterable[Tokens]:
        sequences = self._locate_shards(run, step, shards)
        length = run.get_settings(step).model.context_length

        def read_sequence(sequence: _Sequence) -> Tokens:
            stream, location = sequence
            if isinstance(location, int):
                return stream.read_sequence(location, length)
            words = _join_pieces(stream, location, run.data.document_masking)
            words[_list_masked_junctions(run, location)] |= NO_TARGET
            return words

        if any(stream.is_remote for stream, _ in sequences):
            self.is_remote = True
            return map_in_threads(read_sequence, sequences, REQUEST_CONCURRENCY)
        return map(read_sequence, sequences)

    def pin_amendments(
        self, amendments: Amendments, committed: Amendments = (), step: int = 0, fork_step: int = 0
    ) -> Amendments:
        """Return `amendments` as other labs may receive them, after checking the new streams.

        `committed` is the list of the committed `step`. Each added stream gets its digest, and a
        committed one its committed `files`. Only another name or other `files` replace its tokens.
        A stream that no step after `fork_step` uses needs no files.
        """
        if names := _find_shared_names(amendments) - _find_shared_names(committed):
            raise InputError(
                f"data.sources: {min(names)!r} is also the name of an amendment's held-out files; "
                "give the source another name"
            )
        known = {stream.name: stream for stream in list_added_streams(committed)}
        effective = {s.name for s in list_added_streams(select_effective(committed, step))}
        new_streams: list[AddedStream] = []

        def pin_stream(stream: AddedStream) -> AddedStream:
            old, local = known.get(stream.name), self.added_streams.locate_stream(stream)
            if old and not stream.digest and (old.name in effective or old.files == stream.files):
                stream = stream._replace(digest=old.digest)
                if old.name not in effective:
                    self._warn_of_other_copy(stream)
                elif local.files == stream.files and (
                    problem := self.added_streams.describe_ignored_files(local, old)
                ):
                    logger.warning("%s", problem)
            if not (stream.digest or self.has_files):
                raise InputError(
                    f'{stream.name!r} is new, and with corpus = "mesh" this lab cannot hash it; '
                    "propose it in a lab with a copy, and approve the digest that `burstmesh amend "
                    "--pending` then shows here"
                )
            digest = stream.digest or self.added_streams.scan_stream(local).digest
            if old and old.digest == digest:
                return old._replace(files=tuple(map(remove_url_credentials, old.files)))
            for pattern in filter(is_url, stream.files):
                check_url(pattern)
            if not stream.digest:
                new_streams.append(stream._replace(digest=digest))
            return stream._replace(digest=digest)

        run = replace(self._run, amendments=map_added_streams(amendments, pin_stream))
        has_model_change = any(amendment.model for amendment in amendments)
        for amendment in run.amendments:
            if amendment not in committed and (amendment.data or amendment.evaluation):
                self._check_unchanged(list_used_streams(run, amendment.from_step))
            if amendment.from_step > step and has_model_change:
                self._check_lengths(run, amendment.from_step)
        for new_stream in new_streams:
            context_length = get_first_context_length(run, new_stream)
            self.added_streams.open_stream(new_stream).check_headers(context_length)
        if new_streams:
            added = self.open_added_streams(run, max(step, fork_step))
            accepted = [*self.streams, *(s for key, s in added.items() if key not in new_streams)]
            self._check_overlaps([*self.streams, *added.values()], {s.split for s in accepted})
        return run.amendments

    def open_added_streams(self, run: RunConfig, step: int) -> dict[AddedStream, TokenStream]:
        """Omit those that no step after `step` uses, if their files are gone or have changed."""
        streams, dropped = {}, find_dropped_streams(run, step)
        for stream in list_added_streams(run.amendments) if self.has_files else ():
            try:
                streams[stream] = self.added_streams.open_stream(stream)
            except UnavailableError:
                if stream not in dropped:
                    raise
        return streams

    def _check_unchanged(self, streams: Iterable[AddedStream]) -> None:
        """A known name or pattern stands for the tokens that it had when it was added."""
        for stream in streams:
            try:
                self.added_streams.open_stream(stream)
            except UnavailableError as error:
                if self.added_streams.has_files(self.added_streams.locate_stream(stream)):
                    raise UnavailableError(
                        f"{error}. New files need a new name, and a pattern that matches only them"
                    ) from None

    def _warn_of_other_copy(self, stream: AddedStream) -> None:
        try:
            self._check_unchanged([stream])
        except UnavailableError as error:
            logger.warning("%r keeps its committed tokens: %s", stream.name, error)

    def _check_overlaps(self, streams: Sequence[TokenStream], accepted: Collection[Split]) -> None:
        training = [stream for stream in streams if not stream.split.is_held_out]
        training_splits = [stream.split for stream in training]
        check_sources(self._run, training_splits, accepted)
        check_contents(training, accepted)
        # Held-out sets may overlap each other.
        for stream in streams:
            if stream.split.is_held_out:
                check_sources(self._run, [*training_splits, stream.split], accepted)
                check_contents([*training, stream], accepted)

    def _open_first_stream(self, split: Split) -> TokenStream:
        if split not in self._first_streams:
            try:
                self._first_streams[split] = TokenStream(self._run, self.manifest, split)
            except InputError as error:
                raise UnavailableError(str(error)) from None
        return self._first_streams[split]

    def _open_source(self, name: str, added: Iterable[AddedStream]) -> TokenStream:
        if split := self._source_splits.get(name):
            return self._open_first_stream(split)
        stream = next(s for s in added if s.name == name and not s.is_held_out)
        return self.added_streams.open_stream(stream)

    def _open_held_out(self, index: int, added: Iterable[AddedStream]) -> TokenStream:
        if streams := [stream for stream in added if stream.is_held_out]:
            return self.added_streams.open_stream(streams[index])
        return self._open_first_stream(self._held_out_splits[index])

    def _check_lengths(self, run: RunConfig, step: int) -> None:
        """Refuse a context length that a stream of `step` cannot supply."""
        settings, added = run.get_settings(step), list_used_streams(run, step)
        length, position = settings.model.context_length, get_data_position(run, step)
        for name in position.mixture.names:
            with suppress(UnavailableError):  # A lab may approve without a source's files.
                stream = self._open_source(name, added)
                _check_length(stream, length, position.list_length_phases(name), InputError)
        for index in range(settings.evaluation.source_count if settings.evaluation else 0):
            with suppress(UnavailableError):
                _check_length(self._open_held_out(index, added), length, (), InputError)

    def _locate_shards(self, run: RunConfig, step: int, shards: Iterable[int]) -> list[_Sequence]:
        settings = run.get_settings(step)
        length = settings.model.context_length
        added = list_used_streams(run, step)
        evaluation = settings.evaluation or EvaluationConfig()
        data_position = get_data_position(run, step)
        batch_size = settings.batch.sequences
        sequences: list[_Sequence] = []
        for shard in shards:
            if shard < batch_size:
                name, position = data_position.locate_shard(shard)
                seed, phases = derive_source_seed(run, name), data_position.list_length_phases(name)
                stream = self._open_source(name, added)
            else:
                # All steps and seeds use the same held-out sequences, so losses are comparable.
                seed, (index, position) = 0, divmod(shard - batch_size, evaluation.sequences)
                stream, phases = self._open_held_out(index, added), ()
            _check_length(stream, length, phases, UnavailableError)
            if phases and phases[-1].context_length == length:  # The source was paused meanwhile.
                position, phases = position + phases[-1].draw_count, phases[:-1]
            if not phases:
                count = stream.count_sequences(length)
                sequences.append((stream, get_sequence_index(seed, position, count)))
            else:
                order = get_sequence_order(seed, stream.token_count, phases, length)
                sequences.append((stream, order.locate_draw(position)))
        return sequences


def _check_length(
    stream: TokenStream, length: int, phases: Sequence[LengthPhase], error_type: type[InputError]
) -> None:
    subject = f"model.context_length = {length}: {stream.split.key}"
    if stream.count_sequences(length) < 1:
        raise error_type(f"{subject} hold no sequence of that length")
    if stream.is_packed and any(phase.context_length != length for phase in phases):
        raise error_type(
            f"{subject} are chats that earlier steps read at another length, so packing them again "
            "would repeat conversations; keep the length, or give that source the weight 0"
        )


def _join_pieces(stream: TokenStream, pieces: Sequence[range], masks_documents: bool) -> Tokens:
    """Return the tokens of `pieces`, and the one after the last. A piece ends a document."""
    *leading, last = pieces
    parts = [stream.read_tokens(piece.start, len(piece), stream.has_flags) for piece in leading]
    for part in parts if masks_documents else ():
        part[-1] |= DOCUMENT_END
    return np.concatenate([*parts, stream.read_tokens(last.start, len(last) + 1, stream.has_flags)])


def _list_masked_junctions(run: RunConfig, pieces: Sequence[range]) -> list[int]:
    """Return the index in the joined row of each token that does not follow its predecessor."""
    indices, index = [], 0
    for piece, next_piece in pairwise(pieces) if run.numerics_version >= 6 else ():
        index += len(piece)
        if piece.stop != next_piece.start:
            indices.append(index)
    return indices


def _get_loss_group(settings: RunConfig, shard: int) -> range:
    """Return the shards that have one mean loss with `shard`: the batch, or a held-out source's."""
    batch_size = settings.batch.sequences
    if shard < batch_size or not settings.evaluation:
        return range(batch_size)
    start = shard - (shard - batch_size) % settings.evaluation.sequences
    return range(start, start + settings.evaluation.sequences)


def find_dropped_splits(run: RunConfig, step: int) -> set[Split]:
    """Return those of the run's first splits that no step after `step` uses."""
    splits = set(list_splits(run))
    for first_step in (step + 1, *(a.from_step for a in run.amendments if a.from_step > step)):
        names = {source.stream_name for source in run.get_settings(first_step).data.list_sources()}
        is_replaced = any(stream.is_held_out for stream in list_used_streams(run, first_step))
        splits = {s for s in splits if (is_replaced if s.is_held_out else s.name not in names)}
    return splits


def open_corpus(
    run: RunConfig,
    manifest_path: Path,
    is_new_run: bool = False,
    read_committed: Callable[[], tuple[int, Amendments]] = lambda: (0, ()),
    list_known_amendments: Callable[[], Iterable[Amendments]] = tuple,
) -> Corpus:
    """Open the corpus with `run.data.manifest`, or else `manifest_path`, built first if absent.

    Files may be gone if no step after `read_committed()`, a step and its amendments, uses them.
    Without a committed step, that holds for all files that the amendments of `run` drop.
    If the run may be ahead of that step, it also holds for those that any list in
    `list_known_amendments()` drops.
    """

    def find_unused_splits() -> set[Split]:
        step, amendments = read_committed()
        if step:
            splits = find_dropped_splits(replace(run, amendments=amendments), step)
        else:
            splits = set() if is_new_run else find_dropped_splits(run, run.last_step)
        for known in () if is_new_run else list_known_amendments():
            amended_run = replace(run, amendments=known)
            splits |= find_dropped_splits(amended_run, amended_run.last_step)
        return splits

    if is_new_run:
        check_sources(run, list_splits(run))
    path = Path(run.data.manifest or manifest_path)
    if not (was_present := path.exists()):
        build_manifest(run, path)
    try:
        (manifest := Manifest(path)).remove_query_strings()
        corpus = Corpus(run, manifest, manifest_path.parent, find_unused_splits)
        if is_new_run:
            check_contents(corpus.streams)
            check_dtype(run, corpus.manifest)
            check_llmc_versions(corpus.manifest)
            for stream in corpus.streams:
                stream.check_headers(run.model.context_length)
    except InputError as error:
        if not was_present and not isinstance(error, UnavailableError):
            path.unlink(missing_ok=True)  # It would contradict the corrected corpus.
        raise
    return corpus


def _find_shared_names(amendments: Amendments) -> set[str]:
    """Added streams are located by name, so such a source would read the held-out files."""
    streams = list_added_streams(amendments)
    held_out_names = {stream.name for stream in streams if stream.is_held_out}
    return held_out_names.intersection(stream.name for stream in streams if not stream.is_held_out)
