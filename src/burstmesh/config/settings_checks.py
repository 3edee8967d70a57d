"""Validation of a run's initial settings, and of the settings after each amendment."""

from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.config.run import (
    Amendment,
    DataChange,
    DataSource,
    DataSources,
    EvaluationChange,
    EvaluationConfig,
    OptimizerChange,
    OptimizerConfig,
    Precision,
    RunConfig,
    apply_amendment,
)
from burstmesh.errors import InputError


class _KnownSources(NamedTuple):
    """The first occurrence of each stream."""

    by_name: dict[str, DataSource]
    by_files: dict[tuple[str, ...] | None, DataSource]


def complete_amendments(run: RunConfig) -> RunConfig:
    """Validate the settings of every step, and leave each `files` only where it first occurs."""
    if (run.data.files is None) == (run.data.sources is None):
        raise InputError(
            "data.files and data.sources exclude each other"
            if run.data.files
            else "missing key data.files (or data.sources)"
        )
    sources = _KnownSources({}, {})
    if any(source.continues or source.digest for source in run.data.list_sources()):
        raise InputError("data.sources: continues and digest belong in amendments only")
    _complete_sources(run.data.list_sources(), sources, is_initial=True)
    if run.evaluation:
        _check_held_out_sources(run.evaluation, needs_files=True)
        if any(source.digest for source in run.evaluation.sources or ()):
            raise InputError("evaluation.sources: digest belongs in amendments only")
    _check_precision(run, run.precision)
    _check_document_masking(run)
    _check_schedule(run, run.optimizer)
    _check_resolution(run)
    _check_muon_keys(run.optimizer)
    settings, previous_step, amendments = replace(run, amendments=()), 0, []
    for index, amendment in enumerate(run.amendments):
        try:
            completed = _complete_amendment(settings, previous_step, amendment, sources)
            settings, previous_step = apply_amendment(settings, completed), amendment.from_step
            _check_schedule(settings, amendment.optimizer or OptimizerChange())
            _check_resolution(settings)
            _check_muon_keys(settings.optimizer)
        except InputError as error:
            subject = f"amendments[{index}] (from_step = {amendment.from_step})"
            raise InputError(f"{subject}: {error}") from None
        amendments.append(completed)
    return replace(run, amendments=tuple(amendments))


def _complete_amendment(
    previous: RunConfig, previous_step: int, amendment: Amendment, sources: _KnownSources
) -> Amendment:
    """`previous` are the settings from `previous_step` on."""
    if (from_step := amendment.from_step) <= previous_step:
        raise InputError(
            f"from_step must be greater than the previous one, {previous_step}; "
            "an amendment that is not in effect yet can be edited or moved"
        )
    if amendment == Amendment(from_step=from_step):
        raise InputError("it changes no key")
    if from_step > previous.steps + 1:
        raise InputError(f"from_step is never reached, because steps = {previous.steps}")
    if (steps := amendment.steps or previous.steps) < from_step:
        raise InputError(f"steps = {steps} must be at least from_step")
    # A stored run of version 2 may have committed one, so that gets a warning instead.
    if previous.numerics_version > 2 and (problem := find_elapsed_warmup(previous, amendment)):
        raise InputError(problem)
    if amendment.model and previous.model.family != "llama":
        raise InputError(
            "model.context_length and model.rope_theta can change only in a rotary model, "
            'with model.family = "llama"'
        )
    if amendment.precision:
        _check_precision(previous, amendment.precision)
    if amendment.data:
        amended_sources = _complete_sources(amendment.data.sources, sources)
        amendment = replace(amendment, data=DataChange(sources=amended_sources))
    if evaluation := amendment.evaluation:
        _check_held_out_sources(evaluation, needs_files=not previous.evaluation)
        if previous.evaluation and evaluation.files in (None, previous.evaluation.files):
            amendment = replace(amendment, evaluation=replace(evaluation, files=None, digest=None))
    return amendment


def _complete_sources(
    mixture: DataSources, known: _KnownSources, is_initial: bool = False
) -> DataSources:
    """`known` receives the new names and files."""
    sources = known.by_name
    completed: dict[str, DataSource] = {}
    for source in mixture:
        subject = f"data.sources: {source.name!r}"
        first = sources.get(source.name) or sources.get(source.stream_name)
        first = first or known.by_files.get(source.files)
        if first and source.continues and sources.get(source.continues) is not first:
            raise InputError(
                f"{subject} cannot continue {source.continues!r}: "
                + (
                    "an earlier source with other files has that name; choose an unused one"
                    if source.continues in sources
                    else f"the earlier sources are {', '.join(sources)}"
                )
            )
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
        sources[source.name] = first = first or source
        known.by_files[first.files] = first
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


def _check_document_masking(run: RunConfig) -> None:
    if run.data.document_masking and run.model.family == "custom":
        raise InputError(
            'data.document_masking needs model.family = "gpt2" or "llama": '
            "a custom model's stages receive no document boundaries"
        )
    if (token_id := run.data.separator_token_id) is None:
        return
    if not run.data.document_masking:
        raise InputError("data.separator_token_id needs data.document_masking = true")
    if token_id >= run.model.vocab_size:
        raise InputError(f"data.separator_token_id = {token_id} must be below model.vocab_size")


def _check_muon_keys(optimizer: OptimizerConfig) -> None:
    for key in ("momentum", "ns_steps", "muon_precision"):
        if optimizer.name != "muon" and getattr(optimizer, key) != getattr(OptimizerConfig(), key):
            raise InputError(f'optimizer.{key} needs optimizer.name = "muon"')


def _check_resolution(settings: RunConfig) -> None:
    if (resolution := settings.optimizer.gradient_resolution).bit_count() != 1:
        raise InputError(f"optimizer.gradient_resolution = {resolution} must be a power of two")


def _check_schedule(settings: RunConfig, table: OptimizerConfig | OptimizerChange) -> None:
    """`table` is the latest `[optimizer]` table that `settings` include."""
    optimizer, decay_steps = settings.optimizer, settings.optimizer.decay_steps
    if optimizer.min_learning_rate > optimizer.learning_rate:
        raise InputError(
            f"optimizer.min_learning_rate = {optimizer.min_learning_rate} exceeds "
            f"optimizer.learning_rate = {optimizer.learning_rate}"
        )
    if optimizer.schedule != "wsd":
        if table.decay_steps or table.decay_type:
            key = "decay_steps" if table.decay_steps else "decay_type"
            raise InputError(f'optimizer.{key} needs optimizer.schedule = "wsd"')
    elif decay_steps is None:
        raise InputError('optimizer.schedule = "wsd" needs optimizer.decay_steps')
    elif optimizer.warmup_steps + decay_steps > settings.steps:
        raise InputError(
            f"optimizer.warmup_steps + optimizer.decay_steps = "
            f"{optimizer.warmup_steps + decay_steps} exceeds steps = {settings.steps}"
        )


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
