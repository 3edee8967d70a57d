"""An embedding row near 0 at position 0 gives a finite gradient above the fixed-point range."""

import numpy as np
import pytest
import torch
import transformers

from burstmesh.api import run_local_mesh
from burstmesh.data.corpus import open_corpus
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from tests.support.oracle import compute_loss, train_model
from tests.support.pretrained import UNSET_SHAPE
from tests.support.runs import create_run, list_checksums

UNTRAINED_ID, STEP_COUNT, SEQUENCE_COUNT, CONTEXT_LENGTH = 100, 6, 8, 16
OPTIMIZER = {
    "learning_rate": 1e-3,
    "betas": [0.9, 0.95],
    "eps": 1e-8,
    "weight_decay": 0.1,
    "clip_norm": 1.0,
    "warmup_steps": 1,
}


def read_batches(run, manifest_path):
    corpus = open_corpus(run, manifest_path)
    return [corpus.read_shards(step + 1, range(SEQUENCE_COUNT)) for step in range(STEP_COUNT)]


@pytest.mark.parametrize(
    ("precision", "engine", "spike_step"),
    [("mixed", "native", 1), ("int8", "native", 3), ("full", "native", 3), ("full", "torch", 1)],
)
def test_training_continues_as_in_pytorch(tmp_path, precision, engine, spike_step):
    torch.manual_seed(0)
    shape = {"hidden_size": 128, "intermediate_size": 64, "num_attention_heads": 4}
    config = transformers.LlamaConfig(vocab_size=101, num_hidden_layers=8, **shape)
    model = transformers.LlamaForCausalLM(config)
    model.get_input_embeddings().weight.data[UNTRAINED_ID] = 0
    model.save_pretrained(tmp_path / "base")
    run = create_run(
        tmp_path,
        steps=STEP_COUNT,
        precision=precision,
        model=UNSET_SHAPE | {"init_from": "base", "engine": engine},
        data={"files": ["tokens.npy"]},
        batch={"sequences": SEQUENCE_COUNT},
        optimizer=OPTIMIZER,
    )
    # The first token of a sequence is its index.
    sequences = ((np.arange(60)[:, None] + np.arange(CONTEXT_LENGTH)) % 60).astype("<u2")
    np.save(tmp_path / "tokens.npy", sequences.ravel())
    sequences[read_batches(run, tmp_path / "first.bin")[spike_step - 1][:3, 0], 0] = UNTRAINED_ID
    np.save(tmp_path / "tokens.npy", sequences.ravel())
    batches = read_batches(run, tmp_path / "second.bin")
    token_count = SEQUENCE_COUNT * CONTEXT_LENGTH
    (compute_loss(model, batches[spike_step - 1]) / token_count).backward()
    assert 1e11 < model.get_input_embeddings().weight.grad.abs().max() < 1e18
    expected_norm = float(torch.cat([p.grad.flatten() for p in model.parameters()]).double().norm())
    expected_losses = train_model(model, batches, token_count, OPTIMIZER)

    run_reference(run, tmp_path / "reference", 1)
    records = read_steps(tmp_path / "reference")
    assert [record.loss for record in records] == pytest.approx(expected_losses, abs=0.03)
    if spike_step == 1:
        tolerance = 1e-3 if precision == "full" else 0.05
        assert records[0].gradient_norm == pytest.approx(expected_norm, rel=tolerance)
    if precision == "mixed":
        steps = run_local_mesh(run, tmp_path / "mesh", peer_count=1, worker_count=2)
        assert [step.checksum for step in steps] == list_checksums(tmp_path / "reference")
