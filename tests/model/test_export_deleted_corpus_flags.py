"""An export has the flags of the corpus's added tokens, also after its deletion."""

import json
import shutil

import pytest
from tokenizers import Tokenizer

from burstmesh import api
from burstmesh.data.tokenizer import train_tokenizer
from tests.support.runs import run_cli, write_run

TEXT = "The barge<|turn|> left the quay."
NO_RECORDED_FLAGS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="provenance.json records no flags"
)


@pytest.mark.parametrize("is_deleted", [False, pytest.param(True, marks=NO_RECORDED_FLAGS)])
def test_stored_run_is_exported_with_the_flags_of_its_corpus(tmp_path, is_deleted):
    tokenizer = train_tokenizer([TEXT], 260)
    tokenizer.add_special_tokens(["<|turn|>"])
    tokenizer.save(str(tmp_path / "corpus.json"))
    content = json.loads(tokenizer.to_str())
    content["added_tokens"][-1]["rstrip"] = True
    (tmp_path / "other.json").write_text(json.dumps(content))
    (tmp_path / "texts.jsonl").write_text((json.dumps({"text": TEXT}) + "\n") * 20)
    options = ("--tokenizer", tmp_path / "corpus.json", "--keep-special-tokens")
    arguments = (tmp_path / "texts.jsonl", "--output", tmp_path / "texts")
    run_cli("prepare", *arguments, *options, "--held-out-fraction", 0)
    data = {"files": ["texts/train-*.npy"], "tokenizer": "other.json"}
    run_path = write_run(tmp_path, model={"vocab_size": 261}, data=data)
    run_cli("reference", run_path, "--dir", tmp_path / "run", "--processes", 1, "--until-step", 0)
    if is_deleted:
        shutil.rmtree(tmp_path / "texts")
    api.export_model(tmp_path / "run", tmp_path / "model")
    exported = Tokenizer.from_file(str(tmp_path / "model/tokenizer.json"))
    assert exported.encode(TEXT).ids == tokenizer.encode(TEXT).ids
