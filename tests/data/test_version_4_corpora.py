"""Outputs of `prepare` as commit 4aa466f6 left them. "greetings" and "long" have wrong tokens."""

import json
import shutil
from pathlib import Path

import pytest

from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import find_prepared_corpora, parse_prepare_state
from burstmesh.errors import InputError


@pytest.fixture(autouse=True)
def copy_corpora(tmp_path, monkeypatch):
    shutil.copytree(Path(__file__).with_name("4aa466f6"), tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)


def read_files(name):
    return {path.name: path.read_bytes() for path in Path(name).iterdir()}


def repeat_command(name, *added_inputs, share=None):
    options = parse_prepare_state(Path(name, "prepare.json").read_bytes(), name).options
    arguments = (list_files([f"{name}.jsonl", *added_inputs]), Path(name), options)
    return prepare_share(*arguments, share) if share else prepare_corpus(*arguments)


def mark_unfinished(name):
    state = json.loads((path := Path(name, "prepare.json")).read_text())
    path.write_text(json.dumps(state | {"is_complete": False, "groups": []}))


@pytest.mark.parametrize("name", ["chats", "short", "long"])
def test_finished_corpus_keeps_its_files(name):
    expected = read_files(name)
    Path(name, "train-000000.npy").unlink()
    repeat_command(name)
    assert read_files(name) == expected
    shutil.copy(f"{name}.jsonl", "added.jsonl")
    assert repeat_command(name, "added.jsonl").version == 5
    Path(name, "train-000000.npy").unlink()
    repeat_command(name, "added.jsonl")
    files = read_files(name)
    assert files["train-000000.npy"] == expected["train-000000.npy"]
    assert (files["train-000001.npy"] == files["train-000000.npy"]) == (name != "long")


@pytest.mark.parametrize("share", [None, Share(1, 1)])
def test_extended_chats_record_the_stop_ids_of_all_parts(share):
    shutil.copy("chats.jsonl", "added.jsonl")
    state = repeat_command("chats", "added.jsonl", share=share)
    assert [part.stop_id_counts for part in state.parts] == [{30: 2}] * 2
    assert state.chat_format.stop_ids == [30]


@pytest.mark.parametrize("name", ["chats", "short"])
def test_unfinished_corpus_with_unchanged_tokens_resumes(name):
    mark_unfinished(name)
    assert repeat_command(name).is_complete


@pytest.mark.parametrize(
    ("name", "is_finished"), [("greetings", True), ("greetings", False), ("long", False)]
)
def test_corpus_whose_tokens_would_change_is_refused_and_kept(name, is_finished):
    if not is_finished:
        mark_unfinished(name)
    expected = read_files(name)
    with pytest.raises(InputError, match=r"earlier release that gave it other tokens.*--output"):
        repeat_command(name)
    assert read_files(name) == expected
    assert find_prepared_corpora(list_files([f"{name}/*.npy"]))
