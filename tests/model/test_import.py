"""A checkpoint computes what it computes in transformers, or is refused by name."""

import json
import shutil
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface.export import export_model
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import create_initial_state, read_steps
from burstmesh.training.fixed_point import get_losses
from tests.support.oracle import compute_loss, load_pretrained
from tests.support.pretrained import (
    CONFIGS,
    LLAMA3_SCALING,
    UNSET_SHAPE,
    compute_logits,
    create_import_run,
    replace_tensors,
    save_model,
    write_config,
)
from tests.support.runs import run_cli, write_run
from tests.support.tasks import TaskRunner

ENGINES = ["native", "torch"]
TOKENS = np.random.default_rng(0).integers(0, 101, 17)
ORIGINAL_LENGTH = "original_max_position_embeddings"
SCALING_FACTORS = {key: value for key, value in LLAMA3_SCALING.items() if "factor" in key}
ABSENT = "absent"


def get_config(name, changes):
    return {key: value for key, value in (CONFIGS[name] | changes).items() if value is not ABSENT}


def import_state(directory, **model):
    run = create_import_run(directory, **model)
    return create_initial_state(run, get_layout(run))


def assert_equal_logits(state, model):
    with torch.no_grad():
        expected = model(torch.from_numpy(TOKENS[None, :-1])).logits[0].numpy()
    np.testing.assert_allclose(compute_logits(state, TOKENS), expected, atol=1e-4)


def measure_loss_error(run, model):
    runner = TaskRunner(run)
    loss, _ = get_losses(run, runner.run_task([0, 1], [LOSS_INDEX]).sums[LOSS_INDEX])
    with torch.no_grad():
        return abs(
            loss - compute_loss(model, runner.tokens[:2]).item() / runner.tokens[:2, 1:].size
        )


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        *((name, {}) for name in CONFIGS),
        ("gpt2", {"tie_word_embeddings": False, "n_inner": 31, "layer_norm_epsilon": 0.01}),
        ("gpt2", {"num_attention_heads": 2}),
        ("gpt2", {"n_embd": ABSENT, "hidden_size": 18, "n_layer": ABSENT, "num_hidden_layers": 1}),
        ("gpt2", {"max_position_embeddings": 16, "n_ctx": 3}),
        ("gpt2", {"n_positions": ABSENT, "n_head": ABSENT, "n_layer": ABSENT}),
        ("gpt2", {"reorder_and_upcast_attn": True, "head_dim": 4}),
        *(
            ("gpt2", {"activation_function": f"gelu_{name}"})
            for name in ("pytorch_tanh", "python_tanh", "fast", "accurate")
        ),
        ("llama", {"tie_word_embeddings": True, "rms_norm_eps": 0.01, "hidden_act": "swish"}),
        ("llama", {"num_key_value_heads": ABSENT, "rope_theta": ABSENT, "head_dim": None}),
        ("llama", {"max_position_embeddings": ABSENT, "pretraining_tp": 2, "pad_token_id": 3}),
        ("llama", {"attention_bias": True, "head_dim": 8}),
        ("llama", {"rope_parameters": {"rope_theta": 7.0}}),
        ("llama", {"rope_scaling": {"type": "default", "rope_theta": 7.0}}),
        ("llama", {"rope_scaling": None, "rope_type": "linear", "factor": 2.0}),
        ("llama3", {"rope_scaling": ABSENT, "rope_parameters": LLAMA3_SCALING}),
        ("llama3", {"rope_parameters": {"rope_type": "default", "rope_theta": 7.0}}),
        ("llama3", {"rope_scaling": {"type": "llama3", **SCALING_FACTORS}}),
        ("llama3", {"rope_scaling": LLAMA3_SCALING | {"type": "linear"}}),
        ("llama3", {ORIGINAL_LENGTH: 64}),
        ("qwen2", {"tie_word_embeddings": True, "attention_bias": False, "head_dim": 6}),
        ("qwen2", {"attention_bias": True, "num_key_value_heads": None}),
        ("qwen2", {"sliding_window": 4, "use_sliding_window": False, "max_window_layers": 0}),
        ("qwen2", {"sliding_window": 4, "use_sliding_window": True, "max_window_layers": 2}),
        ("qwen2", {"rope_scaling": LLAMA3_SCALING, "layer_types": ["full_attention"] * 2}),
        ("qwen3", {"head_dim": ABSENT, "rms_norm_eps": 0.01}),
        ("qwen3", {"attention_bias": True, "hidden_size": 25, "tie_word_embeddings": True}),
    ],
    ids=str,
)
def test_config_variant_keeps_its_logits_through_import_and_export(tmp_path, name, changes):
    save_model(tmp_path / "pretrained", get_config(name, changes))
    expected = load_pretrained(tmp_path / "pretrained")
    for engine in ENGINES:
        state = import_state(tmp_path, engine=engine)
        assert_equal_logits(state, expected)
    export_model(state.run, state.layout, state.weights, tmp_path)
    exported = load_pretrained(tmp_path)
    assert type(exported) is type(expected)
    assert_equal_logits(state, exported)


@pytest.mark.parametrize(
    ("name", "key", "value"),
    [
        ("gpt2", "activation_function", "gelu"),
        ("gpt2", "scale_attn_weights", False),
        ("gpt2", "scale_attn_weights", None),
        ("gpt2", "scale_attn_by_inverse_layer_idx", True),
        ("gpt2", "add_cross_attention", True),
        ("gpt2", "pruned_heads", {"0": [1]}),
        ("gpt2", "model_type", "gemma"),
        ("llama", "hidden_act", "gelu"),
        ("llama", "mlp_bias", True),
        ("llama", "is_causal", False),
        ("llama", "sliding_window", 4),
        ("llama", "attention_chunk_size", 4),
        ("llama", "per_layer_config", {"0": {"rms_norm_eps": 0.1}}),
        ("llama", "quantization_config", {"quant_method": "fp8"}),
        ("llama", "transformers_weights", "other.safetensors"),
        ("llama", "auto_map", {"AutoModelForCausalLM": "modeling.Model"}),
        ("llama3", "partial_rotary_factor", 0.5),
        *(
            ("llama", table, rope)
            for table in ("rope_scaling", "rope_parameters")
            for rope in (
                {"type": "linear", "factor": 2.0},
                {"rope_type": "dynamic", "factor": 2.0},
                {"rope_type": "yarn", "factor": 2.0},
                {"rope_type": "llama3", "factor": 2.0},
                LLAMA3_SCALING | {"partial_rotary_factor": 0.5},
                {"full_attention": {"rope_theta": 7.0}},
            )
        ),
        ("qwen2", "use_sliding_window", True),
        ("qwen3", "layer_types", ["full_attention", "sliding_attention"]),
    ],
    ids=str,
)
def test_unsupported_field_is_refused_by_name(tmp_path, name, key, value):
    write_config(tmp_path / "pretrained", CONFIGS[name] | {key: value, "max_window_layers": 1})
    with pytest.raises(InputError, match=rf"config\.json: {key}\b"):
        create_import_run(tmp_path)


def test_run_config_with_the_whole_shape_cannot_drop_a_field(tmp_path):
    save_model(tmp_path / "pretrained", CONFIGS["llama"])
    (tmp_path / "whole.toml").write_text(format_run_config(create_import_run(tmp_path)))
    write_config(tmp_path / "pretrained", CONFIGS["llama"] | {"rope_scaling": LLAMA3_SCALING})
    run = load_run_config(tmp_path / "whole.toml")
    with pytest.raises(InputError, match=r"model\.rope_scaling = None, but"):
        create_initial_state(run, get_layout(run))


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("name", ["gpt2", "llama"])
@pytest.mark.parametrize(
    ("is_tied", "dtype", "max_shard_size"),
    [(True, torch.float32, "1GB"), (False, torch.bfloat16, "8KB"), (True, torch.float16, "1GB")],
)
def test_stored_type_and_sharding_keep_the_loss(
    tmp_path, engine, name, is_tied, dtype, max_shard_size
):
    source, config = tmp_path / "pretrained", CONFIGS[name] | {"tie_word_embeddings": is_tied}
    save_model(source, config, dtype, max_shard_size=max_shard_size)
    assert (source / "model.safetensors.index.json").exists() == (max_shard_size == "8KB")
    run = create_import_run(tmp_path, engine=engine)
    assert measure_loss_error(run, load_pretrained(source)) < 1e-5


def test_base_model_with_old_buffers_is_imported(tmp_path):
    model = save_model(tmp_path / "pretrained", CONFIGS["gpt2"])
    model.transformer.save_pretrained(tmp_path / "pretrained")
    buffers = {"h.0.attn.bias": torch.ones(1, 1, 32, 32), "h.0.attn.masked_bias": torch.ones(())}
    assert "wte.weight" in replace_tensors(tmp_path / "pretrained", buffers)
    assert_equal_logits(import_state(tmp_path), model)


@pytest.mark.parametrize("name", ["gpt2", "llama"])
def test_head_of_a_tied_config_is_never_dropped(tmp_path, name):
    source = tmp_path / "pretrained"
    model = save_model(source, CONFIGS[name] | {"tie_word_embeddings": False})
    write_config(source, CONFIGS[name] | {"tie_word_embeddings": True})
    with pytest.raises(
        InputError, match=r"lm_head\.weight differs .* model\.tie_embeddings = false"
    ):
        import_state(tmp_path)
    assert_equal_logits(import_state(tmp_path, tie_embeddings=False), model)


@pytest.mark.parametrize("tie_embeddings", [True, False])
@pytest.mark.parametrize("stored_names", [["embedding"], ["head"], ["embedding", "head"]], ids=str)
def test_tied_tensor_is_found_under_either_name(tmp_path, stored_names, tie_embeddings):
    model = save_model(tmp_path / "pretrained", CONFIGS["llama"] | {"tie_word_embeddings": True})
    names = {"embedding": "model.embed_tokens.weight", "head": "lm_head.weight"}
    tensors = {names[key]: model.lm_head.weight.detach().clone() for key in stored_names}
    replace_tensors(tmp_path / "pretrained", dict.fromkeys(names.values()) | tensors)
    assert_equal_logits(import_state(tmp_path, tie_embeddings=tie_embeddings), model)


@pytest.mark.parametrize("engine", ENGINES)
def test_mixed_precision_tolerates_large_logit_offsets(tmp_path, engine):
    model = save_model(tmp_path / "pretrained", CONFIGS["gpt2"] | {"tie_word_embeddings": False})
    model.transformer.ln_f.weight.data[0] = 0
    model.transformer.ln_f.bias.data[0] = -256
    model.lm_head.weight.data[:, 0] = 4
    replace_tensors(tmp_path / "pretrained", model.state_dict())
    assert measure_loss_error(create_import_run(tmp_path, "mixed", engine=engine), model) < 0.02


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("model.norm.weight", None, "{} is missing"),
        ("lm_head.weight", None, "{} is missing"),
        ("model.norm.weight", torch.zeros(25), r"shape \(25,\) of {}"),
        ("model.norm.weight", torch.full([24], np.nan), "{} is not finite"),
        ("model.norm.weight", torch.zeros(24, dtype=torch.int8), "{} has the type I8"),
        ("model.norm.weight", torch.zeros(24, dtype=torch.float8_e4m3fn), "{} .* F8_E4M3"),
        ("model.norm.weight", torch.zeros(24, dtype=torch.float8_e5m2), "{} .* F8_E5M2"),
        *(
            (name, torch.zeros(24), "{} is not part of this architecture")
            for name in (
                "norm.weight",
                "lm_head.bias",
                "score.weight",
                "model.layers.0.self_attn.q_proj.bias",
                "model.layers.0.self_attn.q_norm.weight",
                "model.layers.0.mlp.up_proj.weight_scale_inv",
                "model.layers.2.input_layernorm.weight",
            )
        ),
    ],
)
def test_invalid_tensor_is_named(tmp_path, name, values, message):
    save_model(tmp_path / "pretrained", CONFIGS["llama"])
    replace_tensors(tmp_path / "pretrained", {name: values})
    with pytest.raises(InputError, match=message.format(name)):
        import_state(tmp_path)


def test_invalid_file_is_named(tmp_path):
    source = tmp_path / "pretrained"
    save_model(source, CONFIGS["gpt2"])
    (source / "adapter_config.json").write_text("{}")
    with pytest.raises(InputError, match=r"adapter_config\.json: merge"):
        import_state(tmp_path)
    (source / "adapter_config.json").unlink()
    path = source / "model.safetensors"
    for name in ("a.safetensors", "b.safetensors"):
        shutil.copyfile(path, source / name)
    path.write_bytes(path.read_bytes()[:-10])
    with pytest.raises(InputError, match=r"model\.safetensors: invalid"):
        import_state(tmp_path)
    path.unlink()
    with pytest.raises(InputError, match=r"model\.safetensors: no such file"):
        import_state(tmp_path)
    index = {"weight_map": {"first": "a.safetensors", "second": "b.safetensors"}}
    (source / "model.safetensors.index.json").write_text(json.dumps(index))
    with pytest.raises(InputError, match=r"b\.safetensors: the tensor .* is also in"):
        import_state(tmp_path)


def test_resumed_run_supplies_the_shape_of_a_deleted_source(tmp_path):
    write_config(tmp_path / "pretrained", CONFIGS["llama3"])
    run = create_import_run(tmp_path)
    shutil.rmtree(tmp_path / "pretrained")
    with mock.patch("huggingface_hub.hf_hub_download", side_effect=OSError("offline")):
        assert load_run_config(tmp_path / "run.toml", run) == run
        with pytest.raises(InputError, match="'other' is not a directory"):
            load_run_config(write_run(tmp_path, model={"init_from": "other"}), run)


def test_stored_run_resumes_from_a_source_that_a_new_run_refuses(tmp_path):
    save_model(tmp_path / "pretrained", CONFIGS["llama"] | {"tie_word_embeddings": True})
    run = create_import_run(tmp_path)
    run_reference(run, tmp_path / "uninterrupted", 1, 2)
    run_reference(run, tmp_path / "resumed", 1, 1)
    tensors = {"lm_head.weight": torch.ones(101, 24), "value_head.weight": torch.ones(24)}
    replace_tensors(tmp_path / "pretrained", tensors)
    with pytest.raises(InputError, match="value_head"):
        run_reference(run, tmp_path / "new", 1, 1)
    run_reference(run, tmp_path / "resumed", 1, 2)
    expected, actual = (read_steps(tmp_path / name)[1] for name in ("uninterrupted", "resumed"))
    assert actual.checksum == expected.checksum


def test_run_of_an_earlier_release_accepts_the_base_that_it_began_with(tmp_path, caplog):
    save_model(tmp_path / "pretrained", CONFIGS["llama"])
    run = replace(create_import_run(tmp_path), numerics_version=2)
    run_reference(run, tmp_path / "founder", 1, 1)
    replace_tensors(tmp_path / "pretrained", {"value_head.weight": torch.ones(24)})
    run_reference(run, tmp_path / "wiped", 1, 1)
    assert "value_head.weight is not part of this architecture" in caplog.text
    expected, actual = (read_steps(tmp_path / name)[0] for name in ("founder", "wiped"))
    assert actual.checksum == expected.checksum


def test_run_keeps_its_commit_when_the_main_branch_moves(tmp_path):
    """The client is offline, and reads a cache in which the test moves the branch."""
    repository = tmp_path / "cache" / "models--lab--base"
    environment = {"HF_HUB_CACHE": str(repository.parent), "HF_HUB_OFFLINE": "1"}
    commits = ["a" * 40, "b" * 40]
    for commit, name in zip(commits, ["gpt2", "llama"], strict=True):
        save_model(repository / "snapshots" / commit, CONFIGS[name])
        (repository / "snapshots" / commit / ".gitattributes").touch()  # As after `hf download`.
    (repository / "refs").mkdir()
    path = write_run(tmp_path, model=UNSET_SHAPE | {"init_from": "lab/base"})

    def run_command(*arguments):
        run_cli(*arguments, environment=environment)

    def train(name, until_step):
        options = ["--dir", tmp_path / name, "--until-step", until_step]
        if name == "local":
            run_command("local", path, *options, "--peers", 1, "--workers", 1)
            return [step.checksum for step in read_steps(tmp_path / name / "peer-0")]
        run_command("reference", path, *options, "--processes", 1)
        return [step.checksum for step in read_steps(tmp_path / name)]

    (repository / "refs" / "main").write_text(commits[0])
    expected = train("uninterrupted", 2)
    assert train("resumed", 1) == train("local", 1) == expected[:1]
    run_command("init", path, "--dir", tmp_path / "labs", "--peer", "a=127.0.0.1:7000")
    assert load_run_config(tmp_path / "labs/a/run.toml").model.init_from == f"lab/base@{commits[0]}"

    (repository / "refs" / "main").write_text(commits[1])
    assert train("new", 1) != expected[:1]
    assert train("resumed", 2) == train("local", 2) == expected
    run_command("export", tmp_path / "resumed", "--output", tmp_path / "model")
    assert load_pretrained(tmp_path / "model").config.model_type == "gpt2"
