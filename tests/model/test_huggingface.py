"""Import and export, against models that transformers itself creates and saves."""

import json

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer, models, pre_tokenizers

from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface import export_model, export_tokenizer
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.training.fixed_point import get_losses
from tests.support.oracle import compute_loss, load_pretrained
from tests.support.runs import create_run
from tests.support.tasks import TaskRunner

ENGINES = ["native", "torch"]
UNSET_SHAPE = dict.fromkeys(["family", "layers", "width", "heads", "vocab_size"])


def create_model(family, is_tied=True):
    common = {
        "vocab_size": 101,
        "tie_word_embeddings": is_tied,
        "bos_token_id": 1,
        "eos_token_id": 2,
    }
    if family == "gpt2":
        config = transformers.GPT2Config(n_layer=2, n_embd=24, n_head=3, n_positions=32, **common)
    else:
        config = transformers.LlamaConfig(
            num_hidden_layers=2,
            hidden_size=24,
            num_attention_heads=6,
            num_key_value_heads=2,
            intermediate_size=37,
            rope_theta=300.0,
            **common,
        )
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    for parameter in model.parameters():
        parameter.data += 0.3 * torch.randn_like(parameter)
    return model


def create_import_run(directory, engine="torch", precision="full"):
    model = UNSET_SHAPE | {"init_from": "pretrained", "engine": engine}
    return create_run(directory, precision=precision, model=model, batch={"sequences": 2})


def measure_loss_error(run, model):
    runner = TaskRunner(run)
    loss, _ = get_losses(run, runner.run_task([0, 1], [LOSS_INDEX]).sums[LOSS_INDEX])
    with torch.no_grad():
        return abs(
            loss - compute_loss(model, runner.tokens[:2]).item() / runner.tokens[:2, 1:].size
        )


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize(
    ("is_tied", "dtype", "max_shard_size"),
    [(True, torch.float32, "1GB"), (False, torch.bfloat16, "8KB"), (True, torch.float16, "1GB")],
)
def test_import_and_export_keep_the_loss(tmp_path, engine, family, is_tied, dtype, max_shard_size):
    source = tmp_path / "pretrained"
    create_model(family, is_tied).to(dtype).save_pretrained(source, max_shard_size=max_shard_size)
    assert (source / "model.safetensors.index.json").exists() == (max_shard_size == "8KB")
    run = create_import_run(tmp_path, engine)
    assert measure_loss_error(run, load_pretrained(source)) < 1e-5

    layout = get_layout(run)
    export_model(run, layout, create_initial_weights(run, layout), tmp_path)
    exported = load_pretrained(tmp_path)
    assert measure_loss_error(run, exported) < 1e-5
    assert exported.config.eos_token_id == 2


def test_base_model_without_name_prefix_is_imported(tmp_path):
    model = create_model("gpt2")
    model.transformer.save_pretrained(tmp_path / "pretrained")
    assert measure_loss_error(create_import_run(tmp_path), model) < 1e-5


@pytest.mark.parametrize("engine", ENGINES)
def test_mixed_precision_tolerates_large_logit_offsets(tmp_path, engine):
    model = create_model("gpt2", is_tied=False)
    model.transformer.ln_f.weight.data[0] = 0
    model.transformer.ln_f.bias.data[0] = -256
    model.lm_head.weight.data[:, 0] = 4
    model.save_pretrained(tmp_path / "pretrained")
    assert measure_loss_error(create_import_run(tmp_path, engine, "mixed"), model) < 0.02


@pytest.mark.parametrize(
    ("replacement", "message"),
    [
        (None, "transformer.ln_f.bias is missing"),
        (torch.zeros(25), r"shape \(25,\) of transformer.ln_f.bias"),
        (torch.full([24], np.nan), "ln_f.bias is quantized or not finite"),
        (torch.zeros(24, dtype=torch.int8), "ln_f.bias is quantized or not finite"),
    ],
)
def test_invalid_tensor_is_named(tmp_path, replacement, message):
    create_model("gpt2").save_pretrained(tmp_path / "pretrained")
    path = tmp_path / "pretrained" / "model.safetensors"
    tensors = {name: values.clone() for name, values in load_file(path).items()}
    tensors["transformer.ln_f.bias"] = replacement
    save_file({name: values for name, values in tensors.items() if values is not None}, path)
    run = create_import_run(tmp_path)
    with pytest.raises(InputError, match=message):
        create_initial_weights(run, get_layout(run))


def test_truncated_or_absent_weights_file_is_named(tmp_path):
    create_model("gpt2").save_pretrained(tmp_path / "pretrained")
    path = tmp_path / "pretrained" / "model.safetensors"
    run = create_import_run(tmp_path)
    path.write_bytes(path.read_bytes()[:-10])
    with pytest.raises(InputError, match=r"model\.safetensors: invalid"):
        create_initial_weights(run, get_layout(run))
    path.unlink()
    with pytest.raises(InputError, match=r"model\.safetensors: no such file"):
        create_initial_weights(run, get_layout(run))


def test_rope_scaling_is_refused_by_name(tmp_path):
    create_model("llama").save_pretrained(tmp_path / "pretrained")
    path = tmp_path / "pretrained" / "config.json"
    scaling = {"rope_scaling": {"rope_type": "llama3", "factor": 8.0}}
    path.write_text(json.dumps(json.loads(path.read_text()) | scaling))
    with pytest.raises(InputError, match="rope_scaling"):
        create_import_run(tmp_path)


@pytest.mark.parametrize("family", ["gpt2", "llama"])
def test_exported_tokenizer_file_and_directory_load(tmp_path, family):
    tokenizer = Tokenizer(models.WordLevel({"?": 0, "alpha": 1, "beta": 2}, "?"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    source = tmp_path / "words.json"
    tokenizer.save(str(source))
    for name in ("from-file", "from-directory"):
        create_model(family).save_pretrained(tmp_path / name)
        export_tokenizer(str(source), tmp_path / name)
        source = tmp_path / name
        assert transformers.AutoTokenizer.from_pretrained(source).encode("beta alpha") == [2, 1]
    with pytest.raises(InputError, match=r"tokenizer\.json"):
        export_tokenizer(str(tmp_path), source)
