"""An export has the ids and the stop tokens of training, whatever is at the run's paths later."""

import json
import shutil
from unittest import mock

import pytest
import transformers
from msgspec.structs import replace
from tokenizers import Regex, normalizers, pre_tokenizers, processors

from burstmesh import api
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError, UnavailableError
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface.provenance import PROVENANCE_FILE_NAME
from tests.model.test_export import (
    END_OF_TEXT,
    END_OF_TURN,
    FINE_TUNING,
    create_tokenized_run,
    export_run,
    load_tokenizer_and_stop_ids,
    read_files,
    save_tokenizer,
)
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli

TEXT = "  The barge left quay 1234567 at dawn."


def start_run(run, directory):
    directory.mkdir(exist_ok=True)
    open_run(run, get_layout(run), directory)
    return directory


def prepare_corpus(directory, text):
    shutil.rmtree(directory / "corpus", ignore_errors=True)
    (directory / "text.txt").write_text(text * 30)
    options = ("--vocab-size", 280, "--held-out-fraction", 0, "--output", directory / "corpus")
    run_cli("prepare", directory / "text.txt", *options)


def create_prepared_run(directory, tokenizer):
    data = {"files": ["corpus/train-*.npy"], "tokenizer": tokenizer}
    return create_run(directory, model={"vocab_size": 280}, data=data)


@pytest.mark.parametrize("has_provenance", [True, False])
@pytest.mark.parametrize("tokenizer", ["corpus", None])
def test_tokenizer_of_a_later_corpus_is_refused(tmp_path, tokenizer, has_provenance):
    prepare_corpus(tmp_path, TEXT)
    directory, output = (
        start_run(create_prepared_run(tmp_path, tokenizer), tmp_path / "run"),
        tmp_path / "model",
    )
    if not has_provenance:
        (directory / PROVENANCE_FILE_NAME).unlink()
    api.export_model(directory, output)
    earlier = read_files(output)
    trained_path = shutil.copy(tmp_path / "corpus/tokenizer.json", tmp_path / "trained.json")
    prepare_corpus(tmp_path, "Wholly unrelated words fill this second corpus. ")
    with pytest.raises(InputError, match=r"(other ids|another corpus).*--tokenizer"):
        api.export_model(directory, output)
    assert read_files(output) == earlier
    api.export_model(directory, output, tokenizer=str(trained_path))
    assert read_files(output) == earlier


@pytest.mark.parametrize("has_provenance", [True, False])
def test_tokenizer_of_a_removed_corpus_stays_in_the_earlier_export(tmp_path, has_provenance):
    prepare_corpus(tmp_path, TEXT)
    directory = start_run(create_prepared_run(tmp_path, None), tmp_path / "run")
    if not has_provenance:
        (directory / PROVENANCE_FILE_NAME).unlink()
    api.export_model(directory, tmp_path / "model")
    shutil.rmtree(tmp_path / "corpus")
    with pytest.raises(InputError, match="--no-tokenizer"):
        api.export_model(directory, tmp_path / "model")
    assert (tmp_path / "model/tokenizer.json").exists()
    if has_provenance:
        with pytest.raises(InputError, match="no longer at its location"):
            api.export_model(directory, tmp_path / "new")


def test_unavailable_corpus_is_not_taken_for_one_without_a_tokenizer(tmp_path):
    error = UnavailableError("HTTP 503")
    with (
        mock.patch("burstmesh.model.huggingface.separator.list_token_files", side_effect=error),
        pytest.raises(InputError, match=r"HTTP 503.*--no-tokenizer"),
    ):
        export_run(create_run(tmp_path), tmp_path / "model")


@pytest.mark.parametrize("is_fine_tuned", [False, True])
def test_added_tokens_of_every_source_are_exported(tmp_path, is_fine_tuned):
    prepare_corpus(tmp_path, TEXT)
    save_model(source := tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 300})
    shutil.copy(tmp_path / "corpus/tokenizer.json", source)
    (source / "tokenizer_config.json").write_text('{"eos_token": "<|endoftext|>"}')
    tokenizer, chat = load_tokenizer(str(source)), "<|user|>quay<|assistant|>dawn"
    tokenizer.add_special_tokens(["<|user|>", "<|assistant|>"])
    tokenizer.save(str(tmp_path / "extended.json"))
    (tmp_path / "chat.txt").write_text(chat * 20)
    options = ("--tokenizer", tmp_path / "extended.json", "--keep-special-tokens")
    run_cli("prepare", tmp_path / "chat.txt", *options, "--output", tmp_path / "chat")
    data = {"files": ["corpus/train-*.npy", "chat/train-*.npy"]}
    model = FINE_TUNING if is_fine_tuned else {"vocab_size": 300}
    output = export_run(create_run(tmp_path, model=model, data=data), tmp_path / "model")
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert exported.encode(chat) == tokenizer.encode(chat).ids
    assert exported.decode(exported.encode(chat), skip_special_tokens=True) == "quaydawn"


def test_unreachable_base_is_not_taken_for_a_deleted_one(tmp_path, monkeypatch):
    save_tokenizer(tmp_path / "source")
    (tmp_path / "source/chat_template.jinja").unlink()
    run = create_run(tmp_path, data={"tokenizer": "source"})
    run = replace(run, model=replace(run.model, init_from="lab/base"))
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", False)
    monkeypatch.setattr("huggingface_hub.list_repo_files", mock.Mock(side_effect=ConnectionError))
    with pytest.raises(InputError, match=r"did not supply its list of files.*--tokenizer"):
        export_run(run, tmp_path / "model")


def test_vocabulary_files_of_another_tokenizer_are_refused(tmp_path):
    prepare_corpus(tmp_path, TEXT)
    (source := tmp_path / "source").mkdir()
    (source / "tokenizer_config.json").write_text('{"tokenizer_class": "GPT2Tokenizer"}')
    load_tokenizer(str(tmp_path / "corpus")).model.save(str(source))
    export_run(run := create_prepared_run(tmp_path, "source"), tmp_path / "model")
    train_tokenizer(["Other words"], 280).model.save(str(source))
    with pytest.raises(InputError, match="prepared with another one"):
        export_run(run, tmp_path / "model")


def test_tokenizer_with_other_rules_is_not_replaced_by_that_of_the_base(tmp_path):
    save_model(source := tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 300})
    (tokenizer := train_tokenizer([TEXT], 300)).save(str(source / "tokenizer.json"))
    (source / "tokenizer_config.json").write_text('{"eos_token": "<|endoftext|>"}')
    tokenizer.normalizer = normalizers.Lowercase()
    tokenizer.save(str(tmp_path / "own.json"))
    run = create_run(tmp_path, model=FINE_TUNING, data={"tokenizer": "own.json"})
    exported = transformers.AutoTokenizer.from_pretrained(export_run(run, tmp_path / "model"))
    assert exported.encode(TEXT) == tokenizer.encode(TEXT).ids


def test_replaced_tokenizer_is_refused_after_a_restart_but_added_tokens_are_not(tmp_path):
    tokenizer, path = train_tokenizer([TEXT], 280), str(tmp_path / "tokenizer.json")
    tokenizer.save(path)
    run = create_run(tmp_path, data={"tokenizer": path})
    directory = start_run(run, tmp_path / "run")
    tokenizer.add_special_tokens(["<|turn|>"])
    tokenizer.save(path)
    api.export_model(directory, tmp_path / "model")
    train_tokenizer(["Other words"], 280).save(path)
    start_run(run, directory)
    with pytest.raises(InputError, match="gives other ids than it did when the run began"):
        api.export_model(directory, tmp_path / "model")


def test_readers_of_a_moved_peer_use_its_present_locations(tmp_path):
    (work := tmp_path / "work").mkdir()
    prepare_corpus(work, TEXT)
    run = create_prepared_run(work, "corpus")
    api.run_local_mesh(run, work / "mesh", peer_count=1, worker_count=1, until_step=1)
    directory = work.rename(tmp_path / "first") / "mesh/peer-0"
    with open(directory / "peer.toml", "a") as config:
        config.write('[data]\nfiles = ["../../corpus/train-*.npy"]\ntokenizer = "../../corpus"\n')
    run_cli("verify", directory, "--recompute", 1)
    assert not work.exists()
    work.mkdir()
    prepare_corpus(work, "Wholly unrelated words fill this second corpus. ")
    api.export_model(directory, tmp_path / "model")
    vocabularies = [
        load_tokenizer(str(tmp_path / n)).get_vocab() for n in ("model", "first/corpus")
    ]
    assert vocabularies[0] == vocabularies[1]


@pytest.mark.parametrize(
    ("name", "class_name", "file_name"),
    [
        ("gpt2", "GPT2Tokenizer", "tokenizer_config.json"),
        ("gpt2", "BertTokenizer", "config.json"),
        ("gpt2", None, "config.json"),
        ("qwen3", "Qwen2TokenizerFast", "tokenizer_config.json"),
        ("llama", "CodeGenTokenizer", "tokenizer_config.json"),
    ],
)
def test_fine_tuned_tokenizer_gives_the_ids_of_its_file(tmp_path, name, class_name, file_name):
    save_model(source := tmp_path / "source", CONFIGS[name] | {"vocab_size": 300})
    tokenizer = train_tokenizer([TEXT], 300)
    tokenizer.normalizer = normalizers.Lowercase()
    digits = pre_tokenizers.Split(Regex(r"\p{N}{1,3}"), "isolated")
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([digits, tokenizer.pre_tokenizer])
    tokenizer.save(str(source / "tokenizer.json"))
    (source / "tokenizer_config.json").write_text('{"truncation_side": "left"}')
    settings = json.loads((source / file_name).read_text()) | {"tokenizer_class": class_name}
    (source / file_name).write_text(json.dumps(settings))
    expected_ids = tokenizer.encode(TEXT).ids
    rebuilt = transformers.AutoTokenizer.from_pretrained(source).backend_tokenizer
    assert str(rebuilt.pre_tokenizer) != str(tokenizer.pre_tokenizer)
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert (exported.encode(TEXT), exported.truncation_side) == (expected_ids, "left")


@pytest.mark.parametrize(
    ("name", "class_name"),
    [("gpt2", "GPT2Tokenizer"), ("llama", "LlamaTokenizer"), ("qwen3", "Qwen2Tokenizer")],
)
def test_generic_class_has_the_defaults_of_the_base_class(tmp_path, name, class_name):
    save_model(source := tmp_path / "source", CONFIGS[name] | {"vocab_size": 300})
    tokenizer = train_tokenizer([TEXT], 290)
    tokenizer.add_special_tokens(["<unk>", "<s>", "</s>"])
    tokenizer.model.byte_fallback = True
    tokenizer.save(str(source / "tokenizer.json"))
    (source / "tokenizer_config.json").write_text(json.dumps({"tokenizer_class": class_name}))
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    base = getattr(transformers, class_name).from_pretrained(source)
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert exported.special_tokens_map == base.special_tokens_map
    assert exported.padding_side == base.padding_side


@pytest.mark.parametrize("are_settings_removed", [False, True])
def test_stop_tokens_of_the_base_are_kept_with_another_template(tmp_path, are_settings_removed):
    save_model(base := tmp_path / "base", CONFIGS["llama"])
    save_tokenizer(base)
    generation = {"eos_token_id": [4], "do_sample": True, "temperature": 0.6}
    (base / "generation_config.json").write_text(json.dumps(generation))
    create_tokenized_run(tmp_path, model=FINE_TUNING | {"init_from": "base"})
    (tmp_path / "source/generation_config.json").unlink()
    options = ("--dir", tmp_path / "run", "--processes", 1, "--until-step", 0)
    run_cli("reference", tmp_path / "run.toml", *options)
    if are_settings_removed:
        (base / "generation_config.json").unlink()
    api.export_model(tmp_path / "run", tmp_path / "model")
    assert load_tokenizer_and_stop_ids(tmp_path / "model")[1] == [END_OF_TEXT, END_OF_TURN, 4]
    assert transformers.GenerationConfig.from_pretrained(tmp_path / "model").temperature == 0.6


def test_fork_has_the_provenance_of_its_parent(tmp_path):
    save_model(base := tmp_path / "base", CONFIGS["llama"])
    (base / "generation_config.json").write_text('{"eos_token_id": [4]}')
    create_tokenized_run(tmp_path, model=FINE_TUNING | {"init_from": "base"})
    options = ("--dir", tmp_path / "run", "--processes", 1, "--until-step", 1)
    run_cli("reference", tmp_path / "run.toml", *options)
    api.fork_directory(tmp_path / "run", tmp_path / "fork", step=1)
    shutil.rmtree(base)
    api.export_model(tmp_path / "fork", tmp_path / "model")
    assert 4 in load_tokenizer_and_stop_ids(tmp_path / "model")[1]
    train_tokenizer(["Other words"], 280).save(str(tmp_path / "source/tokenizer.json"))
    with pytest.raises(InputError, match="gives other ids than it did when the run began"):
        api.export_model(tmp_path / "fork", tmp_path / "model")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, "<s>quay"),
        ({"add_bos_token": False}, "quay"),
        ({"add_eos_token": True}, "<s>quay</s>"),
    ],
)
def test_template_has_the_settings_of_the_llama_class(tmp_path, settings, expected):
    save_model(source := tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 300})
    tokenizer = train_tokenizer([TEXT], 290)
    tokenizer.add_special_tokens(["<unk>", "<s>", "</s>"])
    tokenizer.model.byte_fallback = True
    special_tokens = [("<s>", tokenizer.token_to_id("<s>"))]
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", None, special_tokens)
    tokenizer.save(str(source / "tokenizer.json"))
    config = {"tokenizer_class": "LlamaTokenizer", **settings}
    (source / "tokenizer_config.json").write_text(json.dumps(config))
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert exported.decode(exported.encode("quay")) == expected
    exported.save_pretrained(tmp_path / "saved")
    saved = transformers.AutoTokenizer.from_pretrained(tmp_path / "saved")
    assert saved.encode("quay") == exported.encode("quay")
