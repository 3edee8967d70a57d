"""Inputs for the tests of fixed point and the optimizer."""

import numpy as np
from msgspec.structs import replace

from burstmesh.config import run as config
from tests.support import tasks


def create_run(sequences=4, precision="mixed", **optimizer_fields):
    return replace(
        tasks.create_run(precision, sequences, context_length=8),
        steps=100,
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
