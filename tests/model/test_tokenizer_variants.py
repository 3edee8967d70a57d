"""Sources that were prepared with variants of one tokenizer, some of which are deleted later."""

import shutil

import pytest
import transformers
from tokenizers import Tokenizer, normalizers

from burstmesh import api
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.model.test_export import FINE_TUNING, export_run, read_files
from tests.model.test_export_sources import TEXT, start_run
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run

MODEL = {"vocab_size": 300}
LIGATURE = "\ufb01"


def prepare_source(directory, name, added_token="", normalizer=None):
    tokenizer = train_tokenizer([TEXT], 270)
    tokenizer.add_tokens([added_token] if added_token else [])
    if normalizer:
        tokenizer.normalizer = normalizer
    tokenizer.save(str(directory / f"{name}.json"))
    (directory / f"{name}.txt").write_text(f"{added_token}{name}{TEXT}" * 30)
    options = PrepareOptions(tokenizer=str(directory / f"{name}.json"))
    prepare_corpus(list_files([str(directory / f"{name}.txt")]), directory / name, options)
    return {"name": name, "files": [f"{name}/train-*.npy"], "weight": 1}


def save_base(directory):
    save_model(directory / "source", CONFIGS["llama"] | MODEL)
    train_tokenizer([TEXT], 270).save(str(directory / "source/tokenizer.json"))
    (directory / "source/tokenizer_config.json").write_text('{"chat_template": "template"}')


@pytest.mark.parametrize("is_amendment", [False, True])
def test_conflicting_added_tokens_are_refused_beside_a_source_without_them(tmp_path, is_amendment):
    tokens = {"web": "", "chat": "<think>", "code": "<indent>"}
    sources = [prepare_source(tmp_path, name, token) for name, token in tokens.items()]
    amendments = [{"from_step": 2, "data": {"sources": sources[1:]}}] * is_amendment
    data = {"files": None, "sources": sources[:1] if is_amendment else sources}
    run = create_run(tmp_path, model=MODEL, data=data, amendments=amendments)
    with pytest.raises(InputError, match="'<think>' in one and '<indent>' in the other"):
        open_corpus(run, tmp_path / "manifest.bin", True).pin_amendments(run.amendments)


@pytest.mark.parametrize("normalizer", [None, normalizers.NFKC(), normalizers.Replace("1", "2")])
def test_added_source_may_have_either_tokenizer_of_a_stored_run(tmp_path, normalizer):
    save_base(tmp_path)
    data = {"files": prepare_source(tmp_path, "web", normalizer=normalizers.NFKC())["files"]}
    added = prepare_source(tmp_path, "code", normalizer=normalizer)
    amendments = [{"from_step": 2, "data": {"sources": [added]}}]
    run = create_run(tmp_path, model=FINE_TUNING, data=data, amendments=amendments)
    corpus = open_corpus(run, tmp_path / "manifest.bin")
    if isinstance(normalizer, normalizers.Replace):
        with pytest.raises(InputError, match="different tokenizers"):
            corpus.pin_amendments(run.amendments)
    else:
        assert corpus.pin_amendments(run.amendments)


def test_export_has_the_rules_of_the_corpus_and_the_settings_of_the_base(tmp_path):
    save_base(tmp_path)
    data = {"files": prepare_source(tmp_path, "web", normalizer=normalizers.NFKC())["files"]}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    exported = transformers.AutoTokenizer.from_pretrained(output)
    trained, base = (load_tokenizer(str(tmp_path / name)) for name in ("web", "source"))
    assert exported.encode(LIGATURE) == trained.encode(LIGATURE).ids != base.encode(LIGATURE).ids
    assert exported.chat_template == "template"


@pytest.fixture
def run_directory(tmp_path):
    tokens = {"web": "", "code": "", "chat": "<think>"}
    sources = [prepare_source(tmp_path, name, token) for name, token in tokens.items()]
    run = create_run(tmp_path, model=MODEL, data={"files": None, "sources": sources})
    return start_run(run, tmp_path / "run")


@pytest.mark.parametrize("name", ["web", "code"])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_export_is_the_same_without_a_source(tmp_path, run_directory, name, is_replaced):
    api.export_model(run_directory, output := tmp_path / "model")
    expected = read_files(output)
    assert Tokenizer.from_file(str(output / "tokenizer.json")).token_to_id("<think>")
    if is_replaced:
        (tmp_path / name / "train-000000.npy").write_bytes(b"other")
    else:
        shutil.rmtree(tmp_path / name)
    api.export_model(run_directory, output)
    assert read_files(output) == expected


def test_export_without_the_added_tokens_of_a_deleted_source_is_refused(tmp_path, run_directory):
    shutil.rmtree(tmp_path / "chat")
    with pytest.raises(InputError, match=r"it lacks id 270.*--tokenizer"):
        api.export_model(run_directory, tmp_path / "model")
    api.export_model(run_directory, tmp_path / "model", tokenizer=str(tmp_path / "chat.json"))
    assert load_tokenizer(str(tmp_path / "model")).token_to_id("<think>") == 270
