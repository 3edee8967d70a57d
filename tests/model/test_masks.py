"""Masks and the z-loss agree with transformers on each document alone."""

from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from burstmesh.config.run import LossConfig
from burstmesh.data.shard_rows import DOCUMENT_END, NO_TARGET, encode_masked_row
from burstmesh.model import layout as layout_module
from burstmesh.model.huggingface.export import export_model
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.model.pytorch.factory_modules import create_seeded_modules
from burstmesh.model.tensors import read_tensor
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from burstmesh.training.fixed_point import get_losses
from tests.support import runs, stages, tasks
from tests.support.kernels import compute_on_every_isa
from tests.support.oracle import compute_masked_losses, load_pretrained
from tests.support.pretrained import CONFIGS, UNSET_SHAPE, create_import_run, save_model

Z_LOSS = 0.05


def set_masks(runner, end_indices):
    """Mask the rows of `runner`, and return the arrays of its two training shards."""
    tokens = runner.tokens[:2]
    is_end = np.zeros(tokens.shape, bool)
    for row, indices in zip(is_end, end_indices, strict=True):
        row[indices] = True
    is_target = np.random.default_rng(0).random(tokens.shape) < [[0.9], [0.3]]
    words = tokens | is_end * DOCUMENT_END | ~is_target * NO_TARGET
    document_ids = np.cumsum(is_end, axis=1) - is_end
    loss_mask = is_target & (np.diff(document_ids, prepend=-1) == 0)
    weight = tokens[:, 1:].size / loss_mask.sum()
    runner.tokens = np.array([encode_masked_row(row, weight) for row in words])
    return {"tokens": tokens, "loss_mask": loss_mask, "document_ids": document_ids}


def compute_mean_loss(runner):
    return get_losses(runner.run, runner.run_task([0, 1], [LOSS_INDEX]).sums[LOSS_INDEX])[0]


@pytest.mark.parametrize(
    ("engine", "precision", "tolerance"),
    [
        ("native", "full", 2e-5),
        ("native", "mixed", 0.1),
        ("native", "int8", 0.2),
        ("torch", "full", 2e-5),
        ("torch", "mixed", 0.1),
    ],
)
@pytest.mark.parametrize("name", ["gpt2", "llama3", "qwen3"])
def test_each_tensor_agrees_with_equal_bits_on_every_isa(
    tmp_path, monkeypatch, engine, precision, tolerance, name
):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    model = save_model(tmp_path / "pretrained", CONFIGS[name] | {"n_positions": 110})
    run = create_import_run(tmp_path, precision, engine=engine, context_length=110)
    runner = tasks.TaskRunner(replace(run, loss=LossConfig(z_loss=Z_LOSS)))
    batch = set_masks(runner, [[0, 1, 33, 66, 108, 110], [4, 75, 109]])
    loss, penalty = compute_masked_losses(model, **batch)
    (loss + Z_LOSS * penalty).backward()
    assert compute_mean_loss(runner) == pytest.approx(loss.item(), abs=tolerance / 5)
    (gradient,) = compute_on_every_isa(lambda: [runner.compute_gradient([0, 1])])
    export_model(run, runner.layout, gradient, tmp_path)
    actual = load_pretrained(tmp_path)
    for key, parameter in model.named_parameters():
        error = (actual.get_parameter(key) - parameter.grad).norm() / parameter.grad.norm()
        assert error < tolerance, key


def test_custom_model_applies_the_loss_mask_and_the_z_loss(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples/custom_model")
    run = tasks.create_run("full", 2, family="custom", factory="gated_convolution:create_stages")
    runner = tasks.TaskRunner(replace(run, loss=LossConfig(z_loss=Z_LOSS)))
    model = create_seeded_modules(run)
    loss, penalty = compute_masked_losses(model, **set_masks(runner, [[], []]))
    (loss + Z_LOSS * penalty).backward()
    assert compute_mean_loss(runner) == pytest.approx(loss.item(), abs=1e-5)
    gradient = runner.compute_gradient([0, 1])
    for name, parameter in model.named_parameters():
        actual = torch.from_numpy(read_tensor(runner.layout, gradient, name))
        assert (actual - parameter.grad).norm() < 1e-5 * parameter.grad.norm(), name


@pytest.mark.parametrize(
    ("engine", "precision"), [("native", "full"), ("native", "int8"), ("torch", "mixed")]
)
@pytest.mark.parametrize("weight", [0, 8])
def test_shard_without_a_target_adds_nothing(engine, precision, weight):
    run = replace(tasks.create_run(precision, engine=engine), loss=LossConfig(z_loss=Z_LOSS))
    runner = tasks.TaskRunner(run)
    runner.tokens = np.array([encode_masked_row(runner.tokens[0] | NO_TARGET, weight)])
    assert set(runner.run_task([0]).sums.values()) == {b""}


def test_logged_losses_are_means_over_the_targets_that_batch_writes(tmp_path):
    model = save_model(tmp_path / "base", CONFIGS["llama"])
    sources = [{"name": name, "files": f"corpus/{name}.bin"} for name in ("held-out", "train-1")]
    run = runs.create_run(
        tmp_path,
        precision="full",
        model=UNSET_SHAPE | {"init_from": "base"},
        data={"files": "corpus/train-0.bin", "document_masking": True, "separator_token_id": 1},
        loss={"z_loss": Z_LOSS},
        evaluation={"files": None, "sources": sources, "sequences": 3},
    )
    run_reference(run, tmp_path / "run", 3, 1)
    (step,) = read_steps(tmp_path / "run")

    def compute_expected_loss(rows, *options):
        path = tmp_path / "batch.npz"
        runs.run_cli("batch", tmp_path / "run.toml", "--step", 1, "--output", path, *options)
        batch = {name: array[rows] for name, array in np.load(path).items()}
        is_start = np.diff(batch["document_ids"]) == 1
        assert is_start.any()
        assert np.array_equal(is_start, batch["tokens"][:, :-1] == 1)
        assert np.array_equal(batch["loss_mask"], np.pad(~is_start, [(0, 0), (1, 0)]))
        return pytest.approx(compute_masked_losses(model, **batch)[0].item(), abs=1e-5)

    assert step.loss == compute_expected_loss(slice(None))
    assert step.held_out_losses["held-out"] == compute_expected_loss(slice(3), "--held-out")
    assert step.held_out_losses["train-1"] == compute_expected_loss(slice(3, 6), "--held-out")


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize("precision", ["mixed", "full"])
def test_masked_positions_read_no_unwritten_memory(tmp_path, engine, precision):
    run = runs.create_run(tmp_path, precision=precision, model={"engine": engine})
    words = stages.create_tokens(run)
    words[::3] |= NO_TARGET
    results = stages.run_stages(run, stages.create_weights(run), encode_masked_row(words, 1.5))
    assert all(np.isfinite(result).all() for result in results)
