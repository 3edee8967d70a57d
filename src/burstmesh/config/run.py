"""The run config: the settings that all members share and that determine every step's result."""

from bisect import bisect_right
from functools import cached_property
from itertools import accumulate
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import asdict, replace

Precision = Literal["mixed", "int8", "full"]
MuonPrecision = Literal["bf16", "int8"]
TokenType = Literal["uint16", "uint32", "int32"]
PositiveInt = Annotated[int, msgspec.Meta(gt=0, lt=2**31)]
# The upper bounds exclude infinity.
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, lt=1e30)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0, lt=1e30)]
SequenceCount = Annotated[int, msgspec.Meta(gt=0, le=2**20)]
Beta = Annotated[float, msgspec.Meta(ge=0, lt=1)]
FilePatterns = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
StepCount = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
Schedule = Literal["cosine", "linear", "constant", "wsd"]
DecayType = Literal["linear", "sqrt", "cosine"]
SourceName = Annotated[str, msgspec.Meta(pattern=r"\A[\w.-]{1,64}\Z")]
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
NumericsVersion = Literal[2, 3, 4, 5, 6, 7]
GradientDelay = Annotated[int, msgspec.Meta(ge=0, le=1)]
GradientResolution = Annotated[int, msgspec.Meta(ge=1, le=1024)]

DEFAULT_RESOLUTION = 16
"""The `gradient_resolution` that the exponents of every weight version assume."""

MUON_RESOLUTION = 1024
"""Muon's default from numerics version 6 on, since its iteration amplifies rounding noise."""

NEW_LENGTH_SHIFT = 4
"""The quantum shift of a new context length. It suits one that is up to 256 times as long."""

MAX_QUANTUM_SHIFT = 16
"""Keeps the square of the finest quantum a normal float32."""

NUMERICS_VERSION: NumericsVersion = 7
"""The version of new runs. It changes whenever a checksum would, for the same run config."""

UNSTATED_NUMERICS_VERSION: NumericsVersion = 2
"""The version of a stored run whose files state none."""

DEFAULT_SOURCE_NAME = "default"
"""The name of the source that `data.files` stands for."""


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class of config tables: immutable, and unknown keys are errors."""


class RopeScaling(Section, frozen=True, kw_only=True):
    """Llama 3's scaling of the rotary frequencies, with the keys of its config.json."""

    factor: PositiveFloat
    low_freq_factor: PositiveFloat
    high_freq_factor: PositiveFloat
    original_max_position_embeddings: PositiveInt


class ModelConfig(Section, frozen=True, kw_only=True):
    """A model's shape, with every default and every value from `init_from` filled in."""

    family: Literal["gpt2", "llama", "custom"]
    engine: Literal["native", "torch"] = "native"
    layers: PositiveInt
    width: PositiveInt
    heads: PositiveInt
    kv_heads: PositiveInt
    ffn_width: PositiveInt
    vocab_size: PositiveInt
    context_length: PositiveInt
    tie_embeddings: bool
    rope_theta: PositiveFloat = 10000.0
    norm_eps: PositiveFloat = 1e-5
    head_dim: PositiveInt | None = None
    """None if it is width / heads. Use `head_size`."""
    qk_norm: bool = False
    attention_bias: bool = False
    """Whether Llama's query, key and value projections have biases."""
    attention_output_bias: bool = False
    rope_scaling: RopeScaling | None = None
    max_context_length: PositiveInt | None = None
    """The position limit of an exported Llama. It has no effect on training."""
    pad_token_id: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """The row of Llama's token embedding that receives no gradient from the inputs."""
    init_from: str | None = None
    factory: str | None = None
    """For family "custom": the `module:function` that returns the PyTorch stages."""
    source_files: FilePatterns | None = None
    """The factory's modules and data files. None stands for its top-level package."""
    requirements: tuple[str, ...] | None = None
    """NAME==VERSION for each library that those modules import."""
    environment: tuple[str, ...] | None = None
    """NAME=VALUE for each variable that they read."""

    @property
    def head_size(self) -> int:
        return self.head_dim or self.width // self.heads

    @property
    def attention_width(self) -> int:
        """The width of all query heads, and of the attention's output."""
        return self.heads * self.head_size

    @property
    def kv_width(self) -> int:
        return self.kv_heads * self.head_size


class DataSource(Section, frozen=True, kw_only=True, omit_defaults=True):
    name: SourceName
    files: FilePatterns | None = None
    """After loading, set only where the source first occurs."""
    weight: NonNegativeFloat
    continues: SourceName | None = None
    """In an amendment: the earlier name of this source."""
    digest: Digest | None = None
    """In an amendment: identifies the tokens of `files`, once they have been scanned."""

    @property
    def stream_name(self) -> str:
        return self.continues or self.name


DataSources = Annotated[tuple[DataSource, ...], msgspec.Meta(min_length=1, max_length=1024)]


class DataConfig(Section, frozen=True, kw_only=True, omit_defaults=True):
    files: FilePatterns | None = None
    sources: DataSources | None = None
    dtype: TokenType | None = None
    manifest: str | None = None
    tokenizer: str | None = None
    document_masking: bool = False
    """Attention and positions restart at each document, whose first token is no target.

    It is off because it changes the checksums, and needs a known separator. Turn it on for chats
    and for a context that holds several documents. See journal/masks-and-context.md.
    """
    separator_token_id: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """For `document_masking`: the token that ends a document. Default: that of `prepare`."""

    def list_sources(self) -> tuple[DataSource, ...]:
        return self.sources or (DataSource(name=DEFAULT_SOURCE_NAME, files=self.files, weight=1.0),)

    def list_patterns(self) -> list[str]:
        return [pattern for source in self.list_sources() for pattern in source.files or ()]


class HeldOutSource(Section, frozen=True, kw_only=True, omit_defaults=True):
    name: SourceName
    files: FilePatterns
    digest: Digest | None = None
    """See `DataSource.digest`."""

    def get_stream_name(self, from_step: int | None = None) -> str:
        """`from_step` is that of the amendment that lists this source."""
        return f"evaluation-{from_step}-{self.name}" if from_step else f"evaluation-{self.name}"


# The loss chunk has 64 values, one of which is the training loss.
HeldOutSources = Annotated[tuple[HeldOutSource, ...], msgspec.Meta(min_length=1, max_length=63)]


class EvaluationConfig(Section, frozen=True, kw_only=True):
    """Held-out loss, measured on the weights that enter a step."""

    files: FilePatterns | None = None
    sources: HeldOutSources | None = None
    interval_steps: PositiveInt = 100
    sequences: SequenceCount = 32
    """For each of `sources`."""

    @property
    def source_count(self) -> int:
        return len(self.sources) if self.sources else 1


class BatchConfig(Section, frozen=True, kw_only=True):
    sequences: SequenceCount


class LossConfig(Section, frozen=True, kw_only=True):
    z_loss: NonNegativeFloat = 0.0
    """The coefficient of the squared log partition function. The logged loss excludes it.

    It keeps the logits from drifting. It is off because it changes the checksums, and its gain is
    unmeasured. Turn it on for long runs at a high learning rate. See journal/masks-and-context.md.
    """


class OptimizerConfig(Section, frozen=True, kw_only=True):
    name: Literal["adamw", "muon"] = "adamw"
    """Muon updates the blocks' matrices, and needs fewer tokens for the same loss.

    It is off because it changes the checksums, and costs each peer 4.5 TFLOP a step at 355M
    parameters. Turn it on for pretraining. See journal/muon.md and journal/learning.md.
    """
    momentum: Beta = 0.95
    ns_steps: Annotated[int, msgspec.Meta(ge=1, le=99)] = 5
    """The iterations of `muon_precision = "bf16"`."""
    muon_precision: MuonPrecision = "bf16"
    """With "int8", a direction takes under half the CPU time, has 3 bits a value, and starts before
    the whole gradient has arrived, even in a clipped step.

    It is off because only "bf16" equals PyTorch's rule, and one run needed 3.5% more tokens. Turn
    it on if peers set the pace. See journal/int8-muon.md and journal/convergence.md.
    """
    learning_rate: NonNegativeFloat = 3e-4
    betas: tuple[Beta, Beta] = (0.9, 0.95)
    eps: PositiveFloat = 1e-8
    weight_decay: NonNegativeFloat = 0.1
    clip_norm: PositiveFloat = 1.0
    warmup_steps: StepCount = 0
    schedule: Schedule = "cosine"
    decay_steps: PositiveInt | None = None
    decay_type: DecayType | None = None
    """The shape of the decay of "wsd". None means "linear"."""
    min_learning_rate: NonNegativeFloat = 0.0
    gradient_delay: GradientDelay = 0
    """With 1, a step's gradient is computed at weights that are predicted a step earlier.

    Pools then need not wait for the exchange and the optimizer. It is off because it changes the
    checksums and costs tokens, many with AdamW. Turn it on with Muon, after the warm-up, if cores
    idle between steps. See journal/weight-versions.md.
    """
    gradient_resolution: GradientResolution = DEFAULT_RESOLUTION
    """Adam's denominator divided by quantum * sqrt(shard count), under mixed precision.

    Each doubling halves the rounding error and costs one bit a value (journal/gradient-quantum.md).
    The loader's default is `get_default_resolution`.
    """


class OptimizerChange(Section, frozen=True, kw_only=True, omit_defaults=True):
    """`betas` and `eps` are absent, because the stored moments and quanta depend on them."""

    learning_rate: NonNegativeFloat | None = None
    weight_decay: NonNegativeFloat | None = None
    clip_norm: PositiveFloat | None = None
    warmup_steps: StepCount | None = None
    schedule: Schedule | None = None
    decay_steps: PositiveInt | None = None
    decay_type: DecayType | None = None
    min_learning_rate: NonNegativeFloat | None = None
    gradient_delay: GradientDelay | None = None
    gradient_resolution: GradientResolution | None = None
    muon_precision: MuonPrecision | None = None


class ModelChange(Section, frozen=True, kw_only=True, omit_defaults=True):
    """The keys of a rotary model on which no parameter's shape depends."""

    context_length: PositiveInt | None = None
    rope_theta: PositiveFloat | None = None


class DataChange(Section, frozen=True, kw_only=True):
    sources: DataSources


class EvaluationChange(Section, frozen=True, kw_only=True, omit_defaults=True):
    files: FilePatterns | None = None
    sources: HeldOutSources | None = None
    interval_steps: PositiveInt | None = None
    sequences: SequenceCount | None = None
    digest: Digest | None = None
    """See `DataSource.digest`."""


class Amendment(Section, frozen=True, kw_only=True, omit_defaults=True):
    """The settings that change at `from_step`. Step records store this struct as JSON."""

    from_step: PositiveInt
    steps: PositiveInt | None = None
    precision: Precision | None = None
    """Only "mixed" and "int8" can replace each other, since their weights and quanta are equal."""
    skip_batches: PositiveInt | None = None
    rewarmup_steps: PositiveInt | None = None
    """The rate rises linearly to that of the schedule over this many steps from `from_step`."""
    max_loss_increase: PositiveFloat | None = None
    """The lasting rise of the loss, in nats, above which the run halts."""
    model: ModelChange | None = None
    optimizer: OptimizerChange | None = None
    batch: BatchConfig | None = None
    data: DataChange | None = None
    evaluation: EvaluationChange | None = None


Amendments = tuple[Amendment, ...]
"""In ascending order of `from_step`."""


class ShardSettings(Section, frozen=True, kw_only=True):
    """What amendments can change in a shard's result. Workers know no amendments.

    A worker has one `ModelConfig` for life, so its pool replaces it after a `ModelChange`.
    """

    precision: Precision
    sequence_count: SequenceCount
    held_out_count: SequenceCount | None
    """The sequences of each held-out source."""
    quantum_shift: Annotated[int, msgspec.Meta(ge=-4, le=MAX_QUANTUM_SHIFT)]
    """See `RunConfig.get_quantum_shift`."""


class RunConfig(Section, frozen=True, kw_only=True, dict=True):
    """The fields other than `amendments` are the run's immutable identity.

    Read whatever an Amendment can change from `get_settings(step)`.
    """

    seed: Annotated[int, msgspec.Meta(ge=0)] = 1
    steps: PositiveInt
    precision: Precision = "mixed"
    """With "int8", a 355M shard was 1.5 (AVX-512 BF16), 2.4 (VNNI) and 1.9 (AVX2) times as fast.

    It is off because long runs are untested, and a fine-tune ended outside the seeds' spread. It
    needed 0 to 1% more tokens up to 124M parameters, and its 7 bits 1 to 2% more at 1M. Use it for
    pretraining when compute is the limit. See journal/{int8,seven-bit}-products.md.
    """
    numerics_version: NumericsVersion = NUMERICS_VERSION
    model: ModelConfig
    data: DataConfig
    batch: BatchConfig
    optimizer: OptimizerConfig = OptimizerConfig()
    loss: LossConfig | None = None
    evaluation: EvaluationConfig | None = None
    amendments: Amendments = ()

    @property
    def z_loss(self) -> float:
        return self.loss.z_loss if self.loss else 0.0

    @property
    def last_step(self) -> int:
        return next((a.steps for a in reversed(self.amendments) if a.steps), self.steps)

    def get_settings(self, step: int) -> "RunConfig":
        """Return the config in which the amendments up to `step` are applied, and none remains."""
        if not self.amendments:
            return self
        return self._all_settings[bisect_right(self.amendments, step, key=lambda a: a.from_step)]

    @cached_property
    def _all_settings(self) -> tuple["RunConfig", ...]:
        """By the number of applied amendments. A cache's key would hash them all in each call."""
        initial = replace(self, amendments=())
        return tuple(accumulate(self.amendments, apply_amendment, initial=initial))

    def apply_model_amendments(self, step: int) -> "RunConfig":
        """Return the config from which the engine of `step` is created."""
        return replace(self, model=self.get_settings(step).model)

    def get_shard_settings(self, step: int) -> ShardSettings:
        settings = self.get_settings(step)
        return ShardSettings(
            precision=settings.precision,
            sequence_count=settings.batch.sequences,
            held_out_count=settings.evaluation.sequences if settings.evaluation else None,
            quantum_shift=self.get_quantum_shift(step),
        )

    def get_version_step(self, step: int) -> int:
        """Return the step that produces the weight version of `step`. Version 0 is initial."""
        return max(0, step - 1 - self.get_settings(step - 1).optimizer.gradient_delay)

    def get_quantum_shift(self, step: int) -> int:
        """Return how much lower the exponents of the shards of `step` are than their version's.

        Those suit DEFAULT_RESOLUTION and the batch size of the version's own step. Rounding noise
        grows with the root of the size, and the gradient can fall by as much.
        """
        settings = self.get_settings(step)
        resolution = settings.optimizer.gradient_resolution
        shift = resolution.bit_length() - DEFAULT_RESOLUTION.bit_length()
        version_step = self.get_version_step(step)
        version_count = self.get_settings(version_step).batch.sequences
        if self.numerics_version >= 6:
            shift += max(0, (settings.batch.sequences // version_count).bit_length() - 1)
            # The result of `apply_model_amendments` lacks the first length, so no ratio is known.
            changes = (a.model for a in self.amendments if version_step < a.from_step <= step)
            if any(change and change.context_length for change in changes):
                shift += NEW_LENGTH_SHIFT
            return min(shift, MAX_QUANTUM_SHIFT)
        if self.numerics_version < 4 or settings.batch.sequences <= version_count:
            return shift
        return shift + ((settings.batch.sequences // version_count).bit_length() - 1) // 2

    def apply_shard_settings(self, settings: ShardSettings) -> "RunConfig":
        """Return the config with which a shard is computed. It has no amendments."""
        held_out_count = settings.held_out_count
        return replace(
            self,
            precision=settings.precision,
            batch=BatchConfig(sequences=settings.sequence_count),
            evaluation=EvaluationConfig(sequences=held_out_count) if held_out_count else None,
            amendments=(),
        )

    def list_settings(self) -> list["RunConfig"]:
        """Return the initial settings, and those after each amendment."""
        return [self.get_settings(step) for step in (0, *(a.from_step for a in self.amendments))]

    def get_max_shard_count(self) -> int:
        return max(settings.get_shard_count(1) for settings in self.list_settings())

    def get_shard_count(self, step: int) -> int:
        """Return the number of shards of `step`, held-out ones included.

        Shards from index `batch.sequences` on are held-out sequences, source by source. They add
        to the held-out loss and add zero to every parameter's gradient.
        """
        settings = self.get_settings(step)
        evaluation = settings.evaluation
        if evaluation and (step in (1, settings.steps) or step % evaluation.interval_steps == 0):
            return settings.batch.sequences + evaluation.sequences * evaluation.source_count
        return settings.batch.sequences


def get_default_resolution(run: RunConfig) -> int:
    is_amplified = run.optimizer.name == "muon" and run.precision != "full"
    return MUON_RESOLUTION if is_amplified and run.numerics_version >= 6 else DEFAULT_RESOLUTION


def apply_amendment(settings: RunConfig, amendment: Amendment) -> RunConfig:
    """Return the settings that follow `settings`, which is a result of `get_settings`."""
    model, optimizer = settings.model, settings.optimizer
    data, evaluation = settings.data, settings.evaluation
    if amendment.model:
        model = replace(model, **_get_changes(amendment.model))
    if amendment.optimizer:
        optimizer = replace(optimizer, **_get_changes(amendment.optimizer))
    if amendment.data:
        data = replace(data, files=None, sources=amendment.data.sources)
    if amendment.evaluation:
        changes = _get_changes(replace(amendment.evaluation, digest=None))
        if changes.keys() & {"files", "sources"}:
            changes = {"files": None, "sources": None} | changes
        evaluation = replace(evaluation or EvaluationConfig(), **changes)
    return replace(
        settings,
        steps=amendment.steps or settings.steps,
        precision=amendment.precision or settings.precision,
        model=model,
        batch=amendment.batch or settings.batch,
        optimizer=optimizer,
        data=data,
        evaluation=evaluation,
    )


def _get_changes(change: Section) -> dict[str, Any]:
    return {key: value for key, value in asdict(change).items() if value is not None}
