"""A run with an HTTP pattern, and unfinished corpora, as commit 123f9b9 left them."""

import json
import re
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.data import prepare, prepare_batches, tokenizer_sample
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import load_tokenizer
from tests.support.http_server import serve_directory
from tests.support.runs import list_checksums, run_cli

FIXTURES = Path(__file__).with_name("123f9b9")
OPTIONS = {
    "strip": PrepareOptions(tokenizer="source.json"),
    "trained": PrepareOptions(vocab_size=300),
}


def test_run_with_an_http_pattern_resumes(tmp_path):
    shutil.copytree(FIXTURES / "http", tmp_path, dirs_exist_ok=True)
    path = tmp_path / "run.toml"
    with serve_directory(tmp_path / "served") as server:
        path.write_text(re.sub("http://[^/]*", server.url, path.read_text()))
        run_cli("reference", path, "--dir", tmp_path / "run", "--processes", 1)
        result = run_cli("reference", path, "--dir", tmp_path / "new", expected_status=2)
    assert list_checksums(tmp_path / "run") == json.loads((tmp_path / "checksums.json").read_text())
    assert "train.filelist" in result.stderr


@pytest.fixture
def unfinished_corpora(tmp_path, monkeypatch):
    shutil.copytree(FIXTURES / "prepare", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 1_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    monkeypatch.setattr(tokenizer_sample, "SAMPLE_CHARACTERS", 4_000)


def resume_corpus(name, *added_inputs):
    options = replace(OPTIONS[name], allow_duplicates=bool(added_inputs))
    files = list_inputs(["inputs", *added_inputs], Path(name)).files
    state = prepare.prepare_corpus(files, Path(name), options)
    return {key: value for part in state.parts for key, value in part.file_hashes.items()}


@pytest.mark.parametrize("name", OPTIONS)
def test_unfinished_corpus_gets_the_tokens_of_its_release(unfinished_corpora, name):
    expected = json.loads(Path("file_hashes.json").read_text())[name]
    assert not Path(name, "train-000001.npy").exists()
    assert resume_corpus(name) == expected
    Path(name, "train-000000.npy").unlink()
    assert resume_corpus(name) == expected


def test_added_input_gets_the_ids_of_its_whole_text(unfinished_corpora):
    old_names = resume_corpus("strip").keys()
    Path("added.txt").write_text(text := Path("inputs/b.txt").read_text())
    names = resume_corpus("strip", "added.txt").keys() - old_names
    arrays = {name: np.load(f"strip/{name}") for name in names}
    ids = load_tokenizer("strip/tokenizer.json").encode(text).ids
    assert sorted(token for array in arrays.values() for token in array if token) == sorted(ids)
    # The document ends once in the training files, and so does each held-out piece.
    assert sum((a == 0).sum() for name, a in arrays.items() if name.startswith("train")) == 1
    for array in (array for name, array in arrays.items() if name.startswith("held-out")):
        assert array[0] and not array[-1] and (array[:-1] | array[1:]).all()
