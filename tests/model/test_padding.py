"""The row of `pad_token_id` trains as in transformers: it has no gradient from the inputs."""

from importlib.metadata import version

import numpy as np
import pytest
import torch
import transformers
from torch import nn

from burstmesh import api
from burstmesh.data.corpus import open_corpus
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.tensors import read_tensor
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import StoredRun
from tests.support.oracle import load_pretrained, train_model
from tests.support.pretrained import CONFIGS, UNSET_SHAPE, save_model
from tests.support.runs import create_run

FREQUENT_TOKEN = 1
OPTIMIZER = {"betas": [0.9, 0.95], "eps": 1e-5, "weight_decay": 0.1, "clip_norm": 1.0}
OPTIMIZER |= {"learning_rate": 3e-3, "warmup_steps": 2}


def train_run(directory, model, **overrides):
    """Train three steps in `directory`/run, and return their batches."""
    run = create_run(directory, steps=3, model=model, optimizer=OPTIMIZER, **overrides)
    run_reference(run, directory / "run", 1)
    corpus = open_corpus(run, directory / "run/manifest.bin")
    batches = [corpus.read_shards(step, range(run.batch.sequences)) for step in (1, 2, 3)]
    assert FREQUENT_TOKEN in batches[0][:, :-1]
    return batches


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize(
    ("name", "is_tied", "pad_token_id"),
    [
        ("llama", False, FREQUENT_TOKEN),
        ("llama", True, FREQUENT_TOKEN - 101),
        ("qwen2", True, FREQUENT_TOKEN),
        ("qwen3", False, FREQUENT_TOKEN),
        ("gpt2", True, FREQUENT_TOKEN),
    ],
)
def test_training_agrees_with_transformers(tmp_path, name, is_tied, pad_token_id, engine):
    config = CONFIGS[name] | {"pad_token_id": pad_token_id, "tie_word_embeddings": is_tied}
    expected = save_model(tmp_path / "base", config)
    model = UNSET_SHAPE | {"init_from": "base", "engine": engine, "context_length": 32}
    batches = train_run(tmp_path, model, precision="full")
    train_model(expected, batches, batches[0][:, 1:].size, OPTIMIZER)
    api.export_model(tmp_path / "run", tmp_path / "export")
    exported = load_pretrained(tmp_path / "export")
    torch.testing.assert_close(exported.state_dict(), expected.state_dict(), atol=1e-4, rtol=0)
    embeddings = [item.get_input_embeddings() for item in (exported, expected)]
    assert embeddings[0].padding_idx == embeddings[1].padding_idx


def test_fresh_llama_with_a_zero_row_does_not_diverge(tmp_path):
    shape = {"vocab_size": 101, "hidden_size": 256, "intermediate_size": 512}
    shape |= {"num_hidden_layers": 8, "num_attention_heads": 4, "pad_token_id": FREQUENT_TOKEN}
    torch.manual_seed(0)
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**shape))
    model.save_pretrained(tmp_path / "base")
    batches = train_run(tmp_path, UNSET_SHAPE | {"init_from": "base"}, batch={"sequences": 24})
    assert FREQUENT_TOKEN in batches[0][:, 0]
    losses = train_model(model, batches, batches[0][:, 1:].size, OPTIMIZER)
    assert [step.loss for step in api.read_log(tmp_path / "run")] == pytest.approx(losses, abs=0.02)


def test_configured_row_starts_at_zero_and_is_exported(tmp_path):
    train_run(tmp_path, {"family": "llama", "pad_token_id": FREQUENT_TOKEN})
    api.export_model(tmp_path / "run", tmp_path / "export")
    embedding = load_pretrained(tmp_path / "export").get_input_embeddings()
    assert embedding.padding_idx == FREQUENT_TOKEN
    assert (~embedding.weight.any(1)).nonzero().tolist() == [[FREQUENT_TOKEN]]


def create_padded_stages(model):
    embedding = nn.Embedding(model.vocab_size, model.width, padding_idx=FREQUENT_TOKEN)
    return [embedding, nn.Linear(model.width, model.vocab_size)]


def test_custom_model_keeps_its_padding_index(tmp_path):
    model = {"family": "custom", "factory": f"{__name__}:create_padded_stages"}
    requirements = [f"{name}=={version(name)}" for name in ("pytest", "transformers")]
    train_run(tmp_path, model | {"requirements": requirements})
    state = StoredRun(tmp_path / "run").restore_kept_state().state
    moments = read_tensor(state.layout, state.second_moment, "0.weight")
    assert moments[FREQUENT_TOKEN + 1].all()
    assert not moments[FREQUENT_TOKEN].any()


def test_run_config_overrides_the_base_model(tmp_path):
    base = save_model(tmp_path / "base", CONFIGS["llama"] | {"pad_token_id": 5})
    run = create_run(tmp_path, model=UNSET_SHAPE | {"init_from": "base", "pad_token_id": 0})
    layout = get_layout(run)
    table = read_tensor(layout, create_initial_weights(run, layout), "token_embedding")
    np.testing.assert_array_equal(table, base.get_input_embeddings().weight.detach())
    assert run.model.pad_token_id == 0


@pytest.mark.parametrize(
    ("model", "numerics_version", "expected_message"),
    [
        ({"pad_token_id": 0}, 3, 'model.pad_token_id needs model.family = "llama"'),
        ({"family": "llama", "pad_token_id": 101}, 3, "must be below model.vocab_size"),
        ({"family": "llama", "pad_token_id": 0}, 2, "needs numerics_version = 3"),
    ],
)
def test_invalid_pad_token_id_is_refused(tmp_path, model, numerics_version, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_run(tmp_path, model=model, numerics_version=numerics_version)
