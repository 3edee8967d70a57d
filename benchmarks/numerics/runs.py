"""The small model with GPT-2's vocabulary that the numerics experiments train."""

from pathlib import Path

from burstmesh.config import run as config


def create_run(corpus_directory: Path, *, is_tied: bool = True, **fields) -> config.RunConfig:
    """`corpus_directory` is the output of `burstmesh prepare --tokenizer openai-community/gpt2`."""
    model = config.ModelConfig(
        family="gpt2",
        engine="native",
        layers=4,
        width=128,
        heads=4,
        kv_heads=4,
        ffn_width=512,
        vocab_size=50257,
        context_length=128,
        tie_embeddings=is_tied,
    )
    defaults = {
        "steps": 500,
        "model": model,
        "data": config.DataConfig(files=(f"{corpus_directory.resolve()}/train-*.npy",)),
        "batch": config.BatchConfig(sequences=32),
        "optimizer": config.OptimizerConfig(learning_rate=2e-3, warmup_steps=50),
    }
    return config.RunConfig(**defaults | fields)
