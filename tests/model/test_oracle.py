"""Ten steps through the command line agree with Hugging Face's models and torch.optim.AdamW."""

import copy
from dataclasses import dataclass

import numpy as np
import pytest
import torch

from tests.support.oracle import compute_loss, load_pretrained, train_model
from tests.support.runs import read_log, run_cli, write_run

STEPS = 10
SEQUENCES = 7
CONTEXT_LENGTH = 19
TOKEN_COUNT = SEQUENCES * CONTEXT_LENGTH
OPTIMIZER = {
    "learning_rate": 3e-3,
    "betas": [0.9, 0.95],
    "eps": 1e-6,
    "weight_decay": 0.1,
    "clip_norm": 1.0,
    "warmup_steps": 3,
    "schedule": "cosine",
}
MODELS = {
    "gpt2": {"family": "gpt2", "width": 36, "heads": 3},
    "llama": {"family": "llama", "width": 36, "heads": 6, "kv_heads": 2, "rope_theta": 500.0},
}
LOSS_TOLERANCE = 1e-5
UPDATE_TOLERANCE = 5e-5


@dataclass
class ProductRun:
    initial_model: torch.nn.Module
    final_model: torch.nn.Module
    losses: list[float]


@pytest.fixture(scope="module")
def batches(tmp_path_factory):
    directory = tmp_path_factory.mktemp("batches")
    path = write_oracle_run(directory, {})
    for step in range(1, STEPS + 1):
        run_cli("batch", path, "--step", step, "--output", directory / f"{step}.npy")
    return [np.load(directory / f"{step}.npy") for step in range(1, STEPS + 1)]


def write_oracle_run(directory, model, amendments=None):
    return write_run(
        directory,
        steps=STEPS,
        precision="full",
        model={"context_length": CONTEXT_LENGTH, "ffn_width": 53, **model},
        batch={"sequences": SEQUENCES},
        optimizer=OPTIMIZER,
        amendments=amendments,
    )


def run_product(directory, model, amendments=None):
    path = write_oracle_run(directory, model, amendments)
    for step in (0, STEPS):
        run_cli(
            "reference", path, "--dir", directory / "run", "--processes", 2, "--until-step", step
        )
        run_cli("export", directory / "run", "--output", directory / f"export-{step}")
    losses = [line["loss"] for line in read_log(directory / "run")]
    models = [load_pretrained(directory / f"export-{step}") for step in (0, STEPS)]
    return ProductRun(*models, losses)


def measure_errors(product, batches, **settings):
    """Return the largest difference of a loss, and the relative difference of the total update."""
    model = copy.deepcopy(product.initial_model)
    losses = train_model(model, batches, TOKEN_COUNT, OPTIMIZER | settings)
    initial, expected, actual = (
        torch.nn.utils.parameters_to_vector(item.parameters()).detach()
        for item in (product.initial_model, model, product.final_model)
    )
    update_error = (actual - expected).norm() / (expected - initial).norm()
    return np.abs(np.subtract(losses, product.losses)).max(), update_error.item()


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize("family", MODELS)
def test_oracle_agrees_unless_a_shard_is_dropped_or_repeated(tmp_path, batches, family, engine):
    product = run_product(tmp_path, {**MODELS[family], "engine": engine})
    loss_error, update_error = measure_errors(product, batches)
    assert loss_error < LOSS_TOLERANCE
    assert update_error < UPDATE_TOLERANCE
    assert product.losses[-1] < product.losses[0] - 0.3

    with torch.no_grad():
        exported_loss = compute_loss(product.initial_model, batches[0]).item() / TOKEN_COUNT
    assert exported_loss == pytest.approx(product.losses[0], abs=LOSS_TOLERANCE)

    for faulty_batch in (batches[5][1:], np.concatenate([batches[5], batches[5][:1]])):
        loss_error, update_error = measure_errors(
            product, [*batches[:5], faulty_batch, *batches[6:]]
        )
        assert loss_error > 100 * LOSS_TOLERANCE
        assert update_error > 100 * UPDATE_TOLERANCE


def test_oracle_agrees_only_with_the_same_gradient_delays(tmp_path, batches):
    delays = [1, 1, 1, 0, 1, 0, 0, 1, 1, 1]
    amendments = [
        {
            "from_step": step,
            "optimizer": {"gradient_delay": d, "gradient_resolution": 8 << step % 3},
        }
        for step, d in enumerate(delays, 1)
    ]
    product = run_product(tmp_path, MODELS["gpt2"], amendments)
    loss_error, update_error = measure_errors(product, batches, delays=delays)
    assert loss_error < LOSS_TOLERANCE
    assert update_error < UPDATE_TOLERANCE

    delays[5] = 1
    loss_error, update_error = measure_errors(product, batches, delays=delays)
    assert loss_error > 100 * LOSS_TOLERANCE
    assert update_error > 100 * UPDATE_TOLERANCE
