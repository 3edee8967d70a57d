"""Lists of amendments: their added streams, their comparison and their text."""

from collections.abc import Callable, Collection, Iterator, Mapping
from functools import lru_cache
from itertools import pairwise, zip_longest
from typing import NamedTuple

import msgspec
import tomli_w
from blake3 import blake3
from msgspec.structs import replace

from burstmesh.config.run import (
    Amendment,
    Amendments,
    DataChange,
    DataSource,
    EvaluationConfig,
    HeldOutSource,
    RunConfig,
)
from burstmesh.errors import InputError

MAX_LIST_BYTES = 4 << 20
"""Every record holds the whole list, and a message or a log entry holds at most 16 MiB."""


class AddedStream(NamedTuple):
    """Token files that an amendment adds: a new source, or a new held-out set."""

    name: str
    files: tuple[str, ...]
    digest: str | None
    is_held_out: bool


class Phase(NamedTuple):
    """Consecutive steps that have the same settings."""

    steps: range
    settings: RunConfig


def get_held_out_name(amendment: Amendment) -> str:
    return f"evaluation-{amendment.from_step}"


def map_added_streams(
    amendments: Amendments, function: Callable[[AddedStream], AddedStream]
) -> Amendments:
    """Return `amendments` with the `files` and `digest` that `function` gives each added stream."""

    def map_source(source: DataSource) -> DataSource:
        if source.files is None:
            return source
        stream = function(AddedStream(source.name, source.files, source.digest, False))
        return replace(source, files=stream.files, digest=stream.digest)

    def map_held_out(from_step: int, source: HeldOutSource) -> HeldOutSource:
        name = source.get_stream_name(from_step)
        stream = function(AddedStream(name, source.files, source.digest, True))
        return replace(source, files=stream.files, digest=stream.digest)

    def map_amendment(amendment: Amendment) -> Amendment:
        data, evaluation = amendment.data, amendment.evaluation
        if data:
            data = DataChange(sources=tuple(map(map_source, data.sources)))
        if evaluation and evaluation.files is not None:
            name = get_held_out_name(amendment)
            stream = function(AddedStream(name, evaluation.files, evaluation.digest, True))
            evaluation = replace(evaluation, files=stream.files, digest=stream.digest)
        if evaluation and evaluation.sources:
            sources = (map_held_out(amendment.from_step, s) for s in evaluation.sources)
            evaluation = replace(evaluation, sources=tuple(sources))
        return replace(amendment, data=data, evaluation=evaluation)

    return tuple(map(map_amendment, amendments))


def list_added_streams(amendments: Amendments) -> list[AddedStream]:
    streams: list[AddedStream] = []

    def collect_stream(stream: AddedStream) -> AddedStream:
        streams.append(stream)
        return stream

    map_added_streams(amendments, collect_stream)
    return streams


def get_first_context_length(run: RunConfig, stream: AddedStream) -> int:
    """Return the context length of the step from which an amendment of `run` adds `stream`."""
    steps = (a.from_step for a in run.amendments if stream.name in get_stream_locations((a,)))
    return run.get_settings(min(steps, default=1)).model.context_length


def list_used_streams(run: RunConfig, step: int) -> list[AddedStream]:
    """Return the added streams that are in the mixture or the held-out set of `step`."""
    settings = run.get_settings(step)
    added = list_added_streams(select_effective(run.amendments, step))
    names = {source.stream_name for source in settings.data.list_sources()}
    # An amendment replaces all held-out sources, so the last ones added are in effect.
    held_out_count = (settings.evaluation or EvaluationConfig()).source_count
    held_out = [stream for stream in added if stream.is_held_out][-held_out_count:]
    return [s for s in added if not s.is_held_out and s.name in names] + held_out


def find_dropped_streams(run: RunConfig, step: int) -> set[AddedStream]:
    """Return the added streams that no step after `step` uses."""
    changes = (a for a in run.amendments if a.from_step > step and (a.data or a.evaluation))
    steps = [step + 1, *(amendment.from_step for amendment in changes)]
    used = {stream for first_step in steps for stream in list_used_streams(run, first_step)}
    return set(list_added_streams(run.amendments)) - used


def relocate_streams(
    amendments: Amendments, locations: Mapping[str, tuple[str, ...]]
) -> Amendments:
    """Replace the files of each added stream whose name is in `locations`."""
    return map_added_streams(amendments, lambda s: s._replace(files=locations.get(s.name, s.files)))


def map_held_out_files(
    evaluation: EvaluationConfig, function: Callable[[HeldOutSource], tuple[str, ...]]
) -> EvaluationConfig:
    """Return `evaluation` with the files that `function` gives each of its sources."""
    sources = tuple(replace(s, files=function(s)) for s in evaluation.sources or ())
    return replace(evaluation, sources=sources or None)


def get_stream_locations(amendments: Amendments) -> dict[str, tuple[str, ...]]:
    return {stream.name: stream.files for stream in list_added_streams(amendments)}


@lru_cache(maxsize=256)
def hash_amendments(amendments: Amendments) -> bytes:
    """Locations differ between labs, so only the digests of added streams count."""
    contents = map_added_streams(amendments, lambda stream: stream._replace(files=()))
    return blake3(msgspec.json.encode(contents)).digest(16) if amendments else b""


def get_settings_id(amendments: Amendments, step: int) -> bytes:
    """Identifies the settings of `step` within a run. It is empty before the first amendment."""
    return hash_amendments(select_effective(amendments, step)) if amendments else b""


def remove_digests(amendments: Amendments) -> Amendments:
    return map_added_streams(amendments, lambda stream: stream._replace(digest=None))


def select_effective(amendments: Amendments, step: int) -> Amendments:
    """Return the amendments that determine the steps up to `step`."""
    return tuple(amendment for amendment in amendments if amendment.from_step <= step)


def list_phases(run: RunConfig, last_step: int | None = None) -> list[Phase]:
    """Divide the steps up to `last_step`, by default all, at each amendment."""
    stop = (run.last_step if last_step is None else last_step) + 1
    bounds = sorted({1, stop, *(a.from_step for a in run.amendments if a.from_step < stop)})
    return [Phase(range(start, end), run.get_settings(start)) for start, end in pairwise(bounds)]


def count_tokens(run: RunConfig, last_step: int) -> int:
    """Return the number of training tokens of the steps up to `last_step`."""
    return sum(
        len(steps) * settings.batch.sequences * settings.model.context_length
        for steps, settings in list_phases(run, last_step)
    )


def merge_added_sources(run: RunConfig) -> RunConfig:
    """Return `run` without amendments, and with every source that they add in `data.sources`."""
    added = (stream for stream in list_added_streams(run.amendments) if not stream.is_held_out)
    added_sources = (DataSource(name=s.name, files=s.files, weight=1.0) for s in added)
    data = replace(run.data, files=None, sources=(*run.data.list_sources(), *added_sources))
    return replace(run, data=data, amendments=())


def check_list_size(amendments: Amendments) -> None:
    if (size := len(msgspec.json.encode(amendments))) > MAX_LIST_BYTES:
        raise InputError(
            f"the amendments take {size:,} bytes, but at most {MAX_LIST_BYTES:,} fit in a record; "
            "use patterns instead of listing files"
        )


def is_equivalent(first: Amendments, second: Amendments) -> bool:
    return hash_amendments(first) == hash_amendments(second)


def find_first_change(first: Amendments, second: Amendments) -> int | None:
    """Return the first step whose settings differ between the two lists."""
    for old, new in zip_longest(first, second):
        if not (old and new and is_equivalent((old,), (new,))):
            return min(amendment.from_step for amendment in (old, new) if amendment)
    return None


def find_past_change(committed: Amendments, proposed: Amendments, step: int) -> str | None:
    """Describe how `proposed` would change one of the committed steps 1 to `step`, if it would."""
    old, new = (
        {a.from_step: a for a in select_effective(amendments, step)}
        for amendments in (committed, proposed)
    )
    for from_step in sorted(old | new):
        if from_step not in old:
            return (
                f"the amendment with from_step = {from_step} is too late: step {step} is "
                f"committed, so from_step must be at least {step + 1}"
            )
        if from_step not in new or not is_equivalent((old[from_step],), (new[from_step],)):
            return (
                f"the amendment with from_step = {from_step} is in effect, so it must stay "
                f"in the run config as follows:\n{format_amendments((old[from_step],)).strip()}"
            )
    return None


def format_amendments(amendments: Amendments, pinned: Collection[AddedStream] = ()) -> str:
    """Return [[amendments]] tables, to which a user can append more. Only `pinned` have digests."""
    amendments = map_added_streams(
        amendments, lambda stream: stream if stream in pinned else stream._replace(digest=None)
    )
    blocks = (
        "\n[[amendments]]\n" + "".join(_format_keys(msgspec.to_builtins(amendment)))
        for amendment in amendments
    )
    return "".join(blocks)


def _format_keys(table: dict[str, object], prefix: str = "") -> Iterator[str]:
    for key, value in table.items():
        if isinstance(value, dict) and value:  # An empty table counts in a list's digest.
            yield from _format_keys(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key} = {_format_value(value)}\n"


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {_format_value(item)}" for k, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return tomli_w.dumps({"value": value}).removeprefix("value = ").strip()
