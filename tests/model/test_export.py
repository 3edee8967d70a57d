"""An export's tokenizer, stop tokens and position limit, and its replacement of an earlier one."""

import json
import os
import shutil

import numpy as np
import pytest
import transformers
from msgspec.structs import replace
from tokenizers import Tokenizer, models, pre_tokenizers, processors

from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface.directory import write_export
from burstmesh.model.huggingface.output_files import MANIFEST_FILE_NAME
from burstmesh.model.initial_weights import create_initial_weights
from tests.support.pretrained import CONFIGS, UNSET_SHAPE, save_model
from tests.support.runs import create_run, run_cli, write_run

SPECIAL_TOKENS = ["<unk>", "<s>", "<|endoftext|>", "<|im_end|>", "<doc>"]
_, BOS, END_OF_TEXT, END_OF_TURN, DOC, ALPHA, BETA = range(7)
CHAT_TEMPLATE = "{% for m in messages %}{{ m.content }}<|im_end|>{% endfor %}"
FINE_TUNING = UNSET_SHAPE | {"init_from": "source"}


def save_tokenizer(directory):
    """Save a chat model's tokenizer. It adds tokens around a text, and names a wrong class."""
    vocabulary = {token: i for i, token in enumerate([*SPECIAL_TOKENS, "alpha", "beta"])}
    tokenizer = Tokenizer(models.WordLevel(vocabulary, "<unk>"))
    tokenizer.add_special_tokens(SPECIAL_TOKENS)
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.post_processor = processors.TemplateProcessing(
        "<s> $A <|im_end|>", special_tokens=[("<s>", BOS), ("<|im_end|>", END_OF_TURN)]
    )
    tokenizer.enable_truncation(2)
    directory.mkdir(exist_ok=True)
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {
        "tokenizer_class": "LlamaTokenizer",
        "bos_token": "<s>",
        "eos_token": {"content": "<|im_end|>"},
        "model_max_length": 4096,
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    (directory / "chat_template.jinja").write_text(CHAT_TEMPLATE)
    generation = {"eos_token_id": END_OF_TURN, "do_sample": True, "top_k": 3, "num_beams": 4}
    (directory / "generation_config.json").write_text(json.dumps(generation))


def create_tokenized_run(directory, document=(ALPHA, BETA, END_OF_TEXT), model=None, **data):
    save_tokenizer(directory / "source")
    np.save(directory / "tokens.npy", np.array(document * 50, np.uint16))
    data = {"files": ["tokens.npy"], "tokenizer": "source"} | data
    return create_run(directory, data=data, model=model or {})


def export_run(run, directory, **options):
    layout = get_layout(run)
    weights = create_initial_weights(replace(run, model=replace(run.model, init_from=None)), layout)
    write_export(run, layout, weights, directory, **options)
    return directory


def load_tokenizer_and_stop_ids(directory):
    stop_ids = transformers.GenerationConfig.from_pretrained(directory).eos_token_id
    assert transformers.AutoConfig.from_pretrained(directory).eos_token_id == stop_ids
    return transformers.AutoTokenizer.from_pretrained(directory), stop_ids


def read_files(directory):
    return {path.name: path.is_file() and path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize(
    ("document", "prefix", "expected_stop_ids"),
    [
        ((ALPHA, BETA, END_OF_TEXT), [], END_OF_TEXT),
        ((BOS, ALPHA, BETA, END_OF_TEXT), [BOS], END_OF_TEXT),
        ((ALPHA, END_OF_TURN, BETA, END_OF_TEXT), [], [END_OF_TURN, END_OF_TEXT]),
        ((BOS, ALPHA, 0, 0, BETA, DOC), [BOS], DOC),
        ((BOS, ALPHA, BETA), [BOS], BOS),
        ((ALPHA, BETA), [], None),
    ],
)
def test_special_tokens_are_those_of_the_corpus(
    tmp_path, family, document, prefix, expected_stop_ids
):
    run = create_tokenized_run(tmp_path, document, {"family": family})
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert tokenizer.encode("beta alpha beta") == [*prefix, BETA, ALPHA, BETA]
    assert stop_ids == expected_stop_ids
    assert tokenizer.eos_token_id == (
        END_OF_TURN if stop_ids is None else np.atleast_1d(stop_ids)[0]
    )


@pytest.mark.parametrize("source", ["source", "source/tokenizer.json", "corpus", None])
@pytest.mark.parametrize(("eos_token", "separator"), [("<doc>", DOC), ("beta", BETA)])
def test_separator_of_prepare_is_the_stop_token(tmp_path, source, eos_token, separator):
    save_tokenizer(tmp_path / "source")
    (tmp_path / "text.txt").write_text("alpha " * 99)
    options = ["--tokenizer", tmp_path / "source", "--eos-token", eos_token]
    run_cli("prepare", tmp_path / "text.txt", *options, "--output", tmp_path / "corpus")
    run = create_run(tmp_path, data={"files": ["corpus/train-*.npy"], "tokenizer": source})
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert stop_ids == separator
    assert tokenizer.encode("alpha betabeta") == [ALPHA, 0]
    other_path = str(tmp_path / "other.json")
    train_tokenizer(["other"], 260).save(other_path)
    with pytest.raises(InputError, match="corpus was prepared with another one"):
        export_run(run, tmp_path / "model", tokenizer=other_path)


def test_separator_is_not_guessed_without_the_corpus(tmp_path):
    run = create_tokenized_run(tmp_path)
    (tmp_path / "tokens.npy").unlink()
    with pytest.raises(InputError, match=r"tokens\.npy; name it with --eos-token"):
        export_run(run, tmp_path / "model")
    export_run(run, tmp_path / "model", eos_token="<doc>")
    assert load_tokenizer_and_stop_ids(tmp_path / "model")[1] == DOC
    train_tokenizer(["one special token"], 260).save(str(tmp_path / "single.json"))
    export_run(run, tmp_path / "model", tokenizer=str(tmp_path / "single.json"))
    assert load_tokenizer_and_stop_ids(tmp_path / "model")[1] == 0


def test_fine_tuned_model_keeps_its_chat_settings(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    run = create_tokenized_run(tmp_path, model=FINE_TUNING, tokenizer=None)
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert stop_ids == [END_OF_TEXT, END_OF_TURN]
    chat = tokenizer.apply_chat_template([{"role": "user", "content": "beta"}], tokenize=False)
    assert tokenizer.encode(chat, add_special_tokens=False) == [BETA, END_OF_TURN]
    assert tokenizer.encode("beta") == load_tokenizer(str(tmp_path / "source")).encode("beta").ids
    assert transformers.GenerationConfig.from_pretrained(tmp_path / "model").top_k == 3

    export_run(create_tokenized_run(tmp_path), tmp_path / "model")
    generation = json.loads((tmp_path / "model/generation_config.json").read_text())
    assert generation == {"bos_token_id": BOS, "eos_token_id": END_OF_TEXT}


@pytest.mark.parametrize(("name", "expected_limit"), [("gpt2", 16), ("llama", 128)])
def test_position_limit_of_a_shorter_context(tmp_path, name, expected_limit):
    save_model(tmp_path / "source", CONFIGS[name])
    run = create_tokenized_run(tmp_path, model=FINE_TUNING)
    assert run.model.context_length == 16
    # The first release stored no max_context_length.
    for model in (run.model, replace(run.model, max_context_length=None)):
        directory = export_run(replace(run, model=model), tmp_path / "model")
        config = transformers.AutoConfig.from_pretrained(directory)
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
        assert config.max_position_embeddings == tokenizer.model_max_length == expected_limit


def test_position_limit_is_not_guessed_without_the_base_model(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"] | {"eos_token_id": 7})
    run = create_run(tmp_path, model=FINE_TUNING)

    def export_config(run, **options):
        return transformers.AutoConfig.from_pretrained(export_run(run, tmp_path / "m", **options))

    assert export_config(run).eos_token_id == 7
    shutil.rmtree(tmp_path / "source")
    assert export_config(run, has_tokenizer=False).max_position_embeddings == 128
    run = replace(run, model=replace(run.model, max_context_length=None))
    for limit in (None, 15):
        with pytest.raises(InputError, match="--max-context-length"):
            export_config(run, has_tokenizer=False, max_context_length=limit)
    config = export_config(run, has_tokenizer=False, max_context_length=99)
    assert config.max_position_embeddings == 99


def test_qwen2_is_exported_as_such_only_with_its_own_kind_of_tokenizer(tmp_path):
    text = "It's 12345 cafe\u0301s\n\n  x"
    save_model(tmp_path / "source", CONFIGS["qwen2"] | {"vocab_size": 300})
    np.save(tmp_path / "tokens.npy", np.arange(99))
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": ["tokens.npy"]})
    train_tokenizer([text], 300).save(str(tmp_path / "source/tokenizer.json"))
    for model_type in ("llama", "qwen2"):
        directory = export_run(run, tmp_path / "model")
        assert transformers.AutoConfig.from_pretrained(directory).model_type == model_type
        expected_ids = load_tokenizer(str(tmp_path / "source")).encode(text).ids
        assert transformers.AutoTokenizer.from_pretrained(directory).encode(text) == expected_ids
        qwen2_tokenizer = transformers.Qwen2Tokenizer.from_pretrained(tmp_path / "source")
        assert (qwen2_tokenizer.encode(text) == expected_ids) == (model_type == "qwen2")
        qwen2_tokenizer.save_pretrained(tmp_path / "source")


def test_vocabulary_files_are_exported_with_their_class(tmp_path):
    source, tokenizer = tmp_path / "source", train_tokenizer(["alpha beta"], 270)
    source.mkdir()
    tokenizer.model.save(str(source))
    run = create_run(tmp_path, model={"family": "llama"}, data={"tokenizer": "source"})
    with pytest.raises(InputError, match=r"source has no tokenizer\.json"):
        export_run(run, tmp_path / "model")
    settings = {"tokenizer_class": "GPT2Tokenizer", "eos_token": "<|endoftext|>"}
    (source / "tokenizer_config.json").write_text(json.dumps(settings))
    exported, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert exported.encode("beta alpha") == tokenizer.encode("beta alpha").ids
    assert stop_ids == tokenizer.token_to_id("<|endoftext|>")


def test_export_replaces_all_files_of_an_earlier_one_and_no_others(tmp_path):
    run, output = create_tokenized_run(tmp_path), tmp_path / "model"
    export_run(run, output)
    manifest = json.loads((output / MANIFEST_FILE_NAME).read_text())
    manifest["file_names"] += ["special_tokens_map.json", "vocab.json"]  # Of another tokenizer.
    (output / MANIFEST_FILE_NAME).write_text(json.dumps(manifest))
    for name in ("special_tokens_map.json", "vocab.json", "README.md"):
        (output / name).write_text("{}")
    for options in ({"tokenizer": f"{tmp_path}/source/tokenizer.json"}, {"has_tokenizer": False}):
        expected = read_files(export_run(run, tmp_path / "new", **options))
        assert read_files(export_run(run, output, **options)) == expected | {"README.md": b"{}"}
        shutil.rmtree(tmp_path / "new")
    assert expected.keys() == {"config.json", "model.safetensors", MANIFEST_FILE_NAME}


def test_failure_at_any_rename_keeps_the_earlier_export(tmp_path, monkeypatch):
    run, output = create_tokenized_run(tmp_path), tmp_path / "model"
    earlier = read_files(export_run(create_run(tmp_path, seed=2), output))
    later = read_files(export_run(run, tmp_path / "new"))
    rename = os.replace

    def rename_or_fail(source, target):
        nonlocal remaining_count
        # This is the state that a killed process would leave.
        files = {name: content for name, content in read_files(output).items() if content}
        assert files in (earlier, later) or "model.safetensors" not in files
        remaining_count -= 1
        if remaining_count == -1:
            raise OSError(5, "Input/output error")
        rename(source, target)

    monkeypatch.setattr(os, "replace", rename_or_fail)
    for remaining_count in range(len(earlier) + len(later)):  # noqa: B007
        with pytest.raises(InputError, match="Input/output error"):
            export_run(run, output)
        assert read_files(output) == earlier
    assert read_files(export_run(run, output)) == later


def test_output_directory_of_another_model_is_refused(tmp_path):
    source = tmp_path / "source"
    save_model(source, CONFIGS["llama"])
    save_model(tmp_path / "sharded", CONFIGS["llama"], max_shard_size="8KB")
    for run, directory, message in [
        (create_tokenized_run(tmp_path, model=FINE_TUNING), source, r"holds model\.init_from"),
        (create_tokenized_run(tmp_path, tokenizer="source/tokenizer.json"), source, "tokenizer"),
        (create_tokenized_run(tmp_path), tmp_path / "sharded", r"index\.json belongs to another"),
    ]:
        before = read_files(directory)
        with pytest.raises(InputError, match=message):
            export_run(run, directory)
        assert read_files(directory) == before


def test_command_fails_without_its_tokenizer_and_changes_nothing(tmp_path):
    save_tokenizer(tmp_path / "source")
    path, output = write_run(tmp_path, data={"tokenizer": "source"}), tmp_path / "model"
    run_cli("reference", path, "--dir", tmp_path / "run", "--processes", 1, "--until-step", 0)
    command = ["export", tmp_path / "run", "--output", output]
    (tmp_path / "source").rename(tmp_path / "moved")
    assert "--tokenizer" in run_cli(*command, expected_status=2).stderr
    assert not output.exists()
    run_cli(*command, "--tokenizer", tmp_path / "moved", "--eos-token", "<doc>")
    assert load_tokenizer_and_stop_ids(output)[1] == DOC
    before = read_files(output)
    (tmp_path / "moved/tokenizer.json").write_text("{")
    run_cli(*command, "--tokenizer", tmp_path / "moved", expected_status=2)
    assert read_files(output) == before
    run_cli(*command, "--no-tokenizer")
    assert read_files(output).keys() == {"config.json", "model.safetensors", MANIFEST_FILE_NAME}
