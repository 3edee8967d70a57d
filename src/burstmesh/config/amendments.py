"""Lists of amendments: their validation, their comparison and their text."""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache
from itertools import pairwise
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
    DataSources,
    EvaluationChange,
    EvaluationConfig,
    HeldOutSource,
    Precision,
    RunConfig,
)
from burstmesh.errors import InputError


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
    phases = list_phases(run, last_step)
    return run.model.context_length * sum(len(p.steps) * p.settings.batch.sequences for p in phases)


def merge_added_sources(run: RunConfig) -> RunConfig:
    """Return `run` without amendments, and with every source that they add in `data.sources`."""
    added = (stream for stream in list_added_streams(run.amendments) if not stream.is_held_out)
    added_sources = (DataSource(name=s.name, files=s.files, weight=1.0) for s in added)
    data = replace(run.data, files=None, sources=(*run.data.list_sources(), *added_sources))
    return replace(run, data=data, amendments=())


def is_equivalent(first: Amendments, second: Amendments) -> bool:
    return hash_amendments(first) == hash_amendments(second)


def find_first_change(first: Amendments, second: Amendments) -> int | None:
    """Return the first step whose settings differ between the two lists."""
    steps = sorted({amendment.from_step for amendment in first + second})
    return next((s for s in steps if get_settings_id(first, s) != get_settings_id(second, s)), None)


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


def find_elapsed_warmup(run: RunConfig, amendment: Amendment) -> str | None:
    """Describe a `warmup_steps` of `amendment` that warms up no step, if it has one."""
    warmup_steps = amendment.optimizer and amendment.optimizer.warmup_steps
    previous_steps = run.get_settings(amendment.from_step - 1).optimizer.warmup_steps
    if not warmup_steps or max(warmup_steps, previous_steps) >= amendment.from_step:
        return None
    return (
        f"optimizer.warmup_steps = {warmup_steps} counts from step 1, so it ends before "
        f"from_step = {amendment.from_step}; use rewarmup_steps to warm up again"
    )


def format_amendments(amendments: Amendments) -> str:
    """Return [[amendments]] tables, to which a user can append more. Digests are omitted."""
    blocks = (
        "\n[[amendments]]\n" + "".join(_format_keys(msgspec.to_builtins(amendment)))
        for amendment in remove_digests(amendments)
    )
    return "".join(blocks)


def _format_keys(table: dict[str, object], prefix: str = "") -> Iterator[str]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _format_keys(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key} = {_format_value(value)}\n"


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {_format_value(item)}" for k, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return tomli_w.dumps({"value": value}).removeprefix("value = ").strip()


def complete_amendments(run: RunConfig) -> RunConfig:
    """Validate the settings of every step, and leave each `files` only where it first occurs."""
    if (run.data.files is None) == (run.data.sources is None):
        raise InputError(
            "data.files and data.sources exclude each other"
            if run.data.files
            else "missing key data.files (or data.sources)"
        )
    sources: dict[str, DataSource] = {}
    if any(source.continues or source.digest for source in run.data.list_sources()):
        raise InputError("data.sources: continues and digest belong in amendments only")
    _complete_sources(run.data.list_sources(), sources, is_initial=True)
    if run.evaluation:
        _check_held_out_sources(run.evaluation, needs_files=True)
        if any(source.digest for source in run.evaluation.sources or ()):
            raise InputError("evaluation.sources: digest belongs in amendments only")
    _check_precision(run, run.precision)
    _check_schedule(run, has_decay_key=run.optimizer.decay_steps is not None)
    completed = replace(run, amendments=())
    for index, amendment in enumerate(run.amendments):
        try:
            completed = _append_amendment(completed, amendment, sources)
        except InputError as error:
            subject = f"amendments[{index}] (from_step = {amendment.from_step})"
            raise InputError(f"{subject}: {error}") from None
    return completed


def _append_amendment(
    run: RunConfig, amendment: Amendment, sources: dict[str, DataSource]
) -> RunConfig:
    from_step, previous = amendment.from_step, run.get_settings(amendment.from_step)
    if run.amendments and from_step <= run.amendments[-1].from_step:
        raise InputError(
            f"from_step must be greater than the previous one, {run.amendments[-1].from_step}; "
            "an amendment that is not in effect yet can be edited or moved"
        )
    if amendment == Amendment(from_step=from_step):
        raise InputError("it changes no key")
    if from_step > previous.steps + 1:
        raise InputError(f"from_step is never reached, because steps = {previous.steps}")
    if (steps := amendment.steps or previous.steps) < from_step:
        raise InputError(f"steps = {steps} must be at least from_step")
    # A stored run of version 2 may have committed one, so that gets a warning instead.
    if run.numerics_version > 2 and (problem := find_elapsed_warmup(run, amendment)):
        raise InputError(problem)
    if amendment.precision:
        _check_precision(previous, amendment.precision)
    if amendment.data:
        amended_sources = _complete_sources(amendment.data.sources, sources)
        amendment = replace(amendment, data=DataChange(sources=amended_sources))
    if evaluation := amendment.evaluation:
        _check_held_out_sources(evaluation, needs_files=not previous.evaluation)
        if previous.evaluation and evaluation.files in (None, previous.evaluation.files):
            amendment = replace(amendment, evaluation=replace(evaluation, files=None, digest=None))
    run = replace(run, amendments=(*run.amendments, amendment))
    has_decay_key = bool(amendment.optimizer and amendment.optimizer.decay_steps)
    _check_schedule(run.get_settings(from_step), has_decay_key)
    return run


def _complete_sources(
    mixture: DataSources, sources: dict[str, DataSource], is_initial: bool = False
) -> DataSources:
    """`sources` holds the first occurrence of each name's stream, and receives the new names."""
    completed: dict[str, DataSource] = {}
    for source in mixture:
        subject = f"data.sources: {source.name!r}"
        same_files = (known for known in sources.values() if known.files == source.files)
        first = sources.get(source.name) or sources.get(source.stream_name)
        first = first or next(same_files, None)
        if first and (is_initial or first.name in completed):
            raise InputError(f"{subject} repeats the name or the files of {first.name!r}")
        if first and source.files not in (None, first.files):
            raise InputError(
                f"{subject} already has the files {', '.join(first.files or ())}; "
                "omit files, or give the new files a new name"
            )
        if first:
            continues = None if first.name == source.name else first.name
            source = replace(source, files=None, digest=None, continues=continues)
        elif source.files is None or source.continues:
            known_names = f"; the earlier sources are {', '.join(sources)}" * (not is_initial)
            raise InputError(f"{subject} is a new source, so it needs files{known_names}")
        sources[source.name] = first or source
        completed[source.stream_name] = source
    if not any(source.weight for source in mixture):
        raise InputError("data.sources: every weight is 0")
    return tuple(completed.values())


def _check_held_out_sources(table: EvaluationConfig | EvaluationChange, needs_files: bool) -> None:
    if table.files and table.sources:
        raise InputError("evaluation.files and evaluation.sources exclude each other")
    if needs_files and not (table.files or table.sources):
        raise InputError("missing key evaluation.files (or sources): the run has no held-out files")
    names = [source.name for source in table.sources or ()]
    if repeated := [name for name in names if names.count(name) > 1]:
        raise InputError(f"evaluation.sources repeats the name {repeated[0]!r}")


def _check_precision(previous: RunConfig, precision: Precision) -> None:
    if precision != previous.precision and "full" in (precision, previous.precision):
        raise InputError(
            f'precision cannot change from "{previous.precision}" to "{precision}"; '
            'only "mixed" and "int8" can replace each other'
        )
    if precision == "int8" and previous.model.engine != "native":
        raise InputError('precision = "int8" needs model.engine = "native"')


def _check_schedule(settings: RunConfig, has_decay_key: bool) -> None:
    optimizer, decay_steps = settings.optimizer, settings.optimizer.decay_steps
    if optimizer.min_learning_rate > optimizer.learning_rate:
        raise InputError(
            f"optimizer.min_learning_rate = {optimizer.min_learning_rate} exceeds "
            f"optimizer.learning_rate = {optimizer.learning_rate}"
        )
    if optimizer.schedule != "wsd":
        if has_decay_key:
            raise InputError('optimizer.decay_steps needs optimizer.schedule = "wsd"')
    elif decay_steps is None:
        raise InputError('optimizer.schedule = "wsd" needs optimizer.decay_steps')
    elif optimizer.warmup_steps + decay_steps > settings.steps:
        raise InputError(
            f"optimizer.warmup_steps + optimizer.decay_steps = "
            f"{optimizer.warmup_steps + decay_steps} exceeds steps = {settings.steps}"
        )
