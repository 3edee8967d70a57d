"""Faulty inputs that are still accepted. docs/known-issues.md has a row for each."""

import ctypes
import errno
import json
import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace

from burstmesh.data import checks, files, remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.staged_files import link_if_absent
from burstmesh.data.text import read_passages
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.data.test_damaged_inputs import DOCUMENTS, OPTIONS, format_lines, format_parquet
from tests.data.test_manifest_changes import resumed_run  # noqa: F401
from tests.data.test_tokenizer_sources import TEXT, prepare_text
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens

NOT_RAISED = pytest.fail.Exception


@pytest.fixture(autouse=True)
def disable_retries(monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())


def open_new_corpus(directory, pattern, init_from=None, **data):
    data = {"files": [pattern], "dtype": None, **data}
    run = create_run(directory, model={"vocab_size": 300}, data=data)
    run = replace(run, model=replace(run.model, init_from=init_from))
    return open_corpus(run, directory / "manifest.bin", is_new_run=True)


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="an absent mask gets status 403 too")
def test_forbidden_mask_is_an_error_on_a_server_that_forbids_absent_names(tmp_path):
    async def forbid_other_names(request):
        return None if request.path == "/a.ds" else web.Response(status=403)

    (tokens := generate_tokens(100, 50).astype("<u2")).tofile(tmp_path / "a.ds")
    (tokens % 2 == 0).tofile(tmp_path / "a.ds.loss")
    with serve_directory(tmp_path) as server:
        server.intercept = forbid_other_names
        with pytest.raises(InputError, match=r"a\.ds\.loss"):
            open_new_corpus(tmp_path, f"{server.url}/a.ds", dtype="uint16")


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="one target in a conversation suffices")
def test_mask_with_a_hole_within_a_conversation_is_refused(tmp_path):
    record = {"prompt": "Question?", "completion": " Answer." * 100}
    (tmp_path / "chats.jsonl").write_text(json.dumps(record))
    train_tokenizer(["Question Answer"], 260).save(tokenizer := str(tmp_path / "tokenizer.json"))
    options = PrepareOptions(tokenizer=tokenizer, format="chat", held_out_fraction=0)
    prepare_corpus(list_files([f"{tmp_path}/chats.jsonl"]), tmp_path / "chats", options)
    mask = np.fromfile(path := tmp_path / "chats/train-000000.npy.loss", np.uint8)
    mask[np.flatnonzero(mask)[10:-10]] = 0
    mask.tofile(path)
    with pytest.raises(InputError, match=r"npy\.loss"):
        open_new_corpus(tmp_path, "chats/train-*.npy")


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="only whole blocks and the end are read")
def test_hole_of_zeros_that_covers_no_whole_block_is_refused(tmp_path):
    tokens = generate_tokens(500_000, 101).astype(np.uint16)
    tokens[100_000:120_000] = 0
    np.save(tmp_path / "a.npy", tokens)
    with pytest.raises(InputError, match=r"a\.npy has a run of"):
        open_new_corpus(tmp_path, "a.npy")


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="an input is read only once")
def test_remote_input_that_is_replaced_with_equal_size_and_time_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_REMOTE_BUFFER_BYTES", 2**14)
    for name, documents in {"a.jsonl": DOCUMENTS, "new": DOCUMENTS[::-1]}.items():
        (tmp_path / name).write_bytes(format_lines(documents))
        os.utime(tmp_path / name, (1, 1))
    with serve_directory(tmp_path) as server:
        passages = read_passages(*list_files([f"{server.url}/a.jsonl"]), OPTIONS)
        next(passages)
        os.replace(tmp_path / "new", tmp_path / "a.jsonl")
        with pytest.raises(InputError, match="has changed"):
            list(passages)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scanned file is not read again")
def test_resumed_scan_notices_an_edit_with_the_same_revision(tmp_path, request):
    run = request.getfixturevalue("resumed_run")
    expected = open_corpus(run, tmp_path / "expected.bin")
    assert open_corpus(run, tmp_path / "manifest.bin").digest == expected.digest


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="only the first tokens are decoded")
def test_corpus_that_spells_an_added_word_after_its_sample_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(checks, "_SAMPLE_TOKENS", 2**15)
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, f"{TEXT * 200}Hafenamt", tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    tokenizer.add_tokens(["Hafenamt"])
    tokenizer.save(str(base / "tokenizer.json"))
    with pytest.raises(InputError, match="only the model's has a token for 'Hafenamt'"):
        open_new_corpus(tmp_path, "output/train-*", init_from=str(base))


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="only vocab.json is compared")
def test_merges_of_a_tokenizer_without_a_tokenizer_json_are_compared(tmp_path):
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, TEXT, tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    tokenizer.model.save(str(base))
    merges = (base / "merges.txt").read_text().splitlines(keepends=True)
    (base / "merges.txt").write_text("".join(merges[:-10]))
    with pytest.raises(InputError, match="have different tokenizers"):
        open_new_corpus(tmp_path, "output/train-*", tokenizer="base")


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="any other file is one document")
def test_readme_beside_parquet_files_is_refused(tmp_path):
    (tmp_path / "a.parquet").write_bytes(format_parquet())
    (tmp_path / "README.md").write_text("# Dataset card")
    with pytest.raises(InputError, match=r"README\.md"):
        list_inputs([str(tmp_path)], tmp_path.parent / "output")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename follows the existence test")
def test_publication_without_hard_links_or_an_exclusive_rename_is_exclusive(tmp_path, monkeypatch):
    path, rename, results = tmp_path / "published", Path.replace, []

    def publish_file(name):
        (tmp_path / name).write_text(name)
        results.append(link_if_absent(tmp_path / name, path))

    def rename_after_second_command(source, target):
        monkeypatch.setattr(Path, "replace", rename)
        publish_file("second")
        return rename(source, target)

    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "no hard links")))
    monkeypatch.setattr(ctypes, "CDLL", lambda _: Mock(renameat2=lambda *_: -1))
    monkeypatch.setattr(Path, "replace", rename_after_second_command)
    publish_file("first")
    assert results.count(True) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored corpus keeps its listing")
def test_pattern_of_an_earlier_releases_corpus_includes_a_matched_directory(tmp_path):
    (tmp_path / "inputs/nested").mkdir(parents=True)
    for name in ("a.txt", "nested/b.txt"):
        (tmp_path / "inputs" / name).write_text(TEXT)
    train_tokenizer([TEXT], 280).save(tokenizer := str(tmp_path / "source.json"))
    output = tmp_path / "output"
    prepare_corpus(
        list_files([f"{tmp_path}/inputs/a.txt"]), output, PrepareOptions(tokenizer=tokenizer)
    )
    state = json.loads((output / "prepare.json").read_text())
    del state["has_legacy_listing"]
    (output / "prepare.json").write_text(json.dumps(state))
    assert len(list_inputs([f"{tmp_path}/inputs/*"], output).files) == 2
