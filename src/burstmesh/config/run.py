"""The run config: the settings that all members share and that determine every step's result."""

from typing import Literal

import msgspec

Precision = Literal["mixed", "full"]


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class of config tables: immutable, and unknown keys are errors."""


class ModelConfig(Section, frozen=True, kw_only=True):
    """A model's shape, with every default and every value from `init_from` filled in."""

    family: Literal["gpt2", "llama", "custom"]
    engine: Literal["native", "torch"] = "torch"
    layers: int
    width: int
    heads: int
    kv_heads: int
    ffn_width: int
    vocab_size: int
    context_length: int
    tie_embeddings: bool
    rope_theta: float = 10000.0
    norm_eps: float = 1e-5
    init_from: str | None = None
    factory: str | None = None
    """For family "custom": the `module:function` that returns the PyTorch stages."""


class DataConfig(Section, frozen=True, kw_only=True):
    files: tuple[str, ...]
    dtype: Literal["uint16", "uint32", "int32"] | None = None
    manifest: str | None = None
    tokenizer: str | None = None


class EvaluationConfig(Section, frozen=True, kw_only=True):
    """Held-out loss, measured on the weights that enter a step."""

    files: tuple[str, ...]
    interval_steps: int = 100
    sequences: int = 32


class BatchConfig(Section, frozen=True, kw_only=True):
    sequences: int


class OptimizerConfig(Section, frozen=True, kw_only=True):
    learning_rate: float = 3e-4
    betas: tuple[float, float] = (0.9, 0.95)
    eps: float = 1e-8
    weight_decay: float = 0.1
    clip_norm: float = 1.0
    warmup_steps: int = 0
    schedule: Literal["cosine", "linear", "constant"] = "cosine"


class RunConfig(Section, frozen=True, kw_only=True):
    seed: int = 1
    steps: int
    precision: Precision = "mixed"
    model: ModelConfig
    data: DataConfig
    batch: BatchConfig
    optimizer: OptimizerConfig = OptimizerConfig()
    evaluation: EvaluationConfig | None = None

    def get_shard_count(self, step: int) -> int:
        """Return the number of shards of `step`, held-out ones included.

        Shards from index `batch.sequences` on are held-out sequences. They add to the held-out
        loss and add zero to every parameter's gradient.
        """
        evaluation = self.evaluation
        if evaluation and (step in (1, self.steps) or step % evaluation.interval_steps == 0):
            return self.batch.sequences + evaluation.sequences
        return self.batch.sequences
