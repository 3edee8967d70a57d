"""Inputs for the tests of fixed point and the optimizer."""

import numpy as np

from burstmesh.config import run as config


def create_run(sequences=4, precision="mixed", **optimizer_fields):
    model = config.ModelConfig(
        family="gpt2",
        layers=1,
        width=8,
        heads=1,
        kv_heads=1,
        ffn_width=8,
        vocab_size=8,
        context_length=8,
        tie_embeddings=True,
    )
    return config.RunConfig(
        steps=100,
        precision=precision,
        model=model,
        data=config.DataConfig(files=()),
        batch=config.BatchConfig(sequences=sequences),
        optimizer=config.OptimizerConfig(**optimizer_fields),
        evaluation=config.EvaluationConfig(files=(), sequences=2),
    )


def create_integers(widths, seed):
    """Return one block of random values for each width, with the most negative value in each."""
    blocks = np.random.default_rng(seed).integers(-(2**63), 2**63, (len(widths), 64))
    blocks[:, seed % 64] = -(2**63)
    return np.concatenate(
        [(block >> (64 - width)) * (width > 0) for block, width in zip(blocks, widths, strict=True)]
    )
