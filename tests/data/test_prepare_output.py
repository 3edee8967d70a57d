"""Commands that share an output directory, and the inputs and the separator that it records."""

import ctypes
import errno
import json
import os
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from tokenizers import Tokenizer, models, pre_tokenizers

from burstmesh.data import prepare, prepare_batches, prepare_output
from burstmesh.data.files import list_files
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions, find_prepared_corpora
from burstmesh.data.staged_files import get_staging_path, link_if_absent
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.support.held_out_split import assert_documents
from tests.support.runs import run_cli

OPTIONS = PrepareOptions(tokenizer="source.json", held_out_fraction=0.1)


@pytest.fixture(autouse=True)
def create_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 1_500)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 500)
    train_tokenizer(["Barge left"], 260).save("source.json")
    for name in "ab":
        Path("inputs", name).mkdir(parents=True)
        lines = (json.dumps({"text": f"Barge {name}{index} left."}) for index in range(200))
        Path("inputs", name, "part.jsonl").write_text("\n".join(lines))


def read_output(name):
    return {path.name: path.is_file() and path.read_bytes() for path in Path(name).iterdir()}


def run_prepare(pattern, output="output", options=OPTIONS, share=None):
    arguments = (list_files([f"inputs/{pattern}/*"]), Path(output), options)
    prepare.prepare_share(*arguments, share) if share else prepare.prepare_corpus(*arguments)
    return read_output(output)


@pytest.mark.parametrize("other_input", ["a", "b"])
@pytest.mark.parametrize("share", [None, Share(1, 1)])
@pytest.mark.parametrize("has_hard_links", [True, False])
def test_second_command_may_run_during_any_write(monkeypatch, other_input, share, has_hard_links):
    expected = {name: run_prepare(name, f"expected-{name}") for name in "ab"}
    replace_file, succeeded_names = prepare_output.replace_file, []

    def refuse_link(*paths):
        raise OSError(errno.EPERM, "Operation not permitted")

    def try_prepare(name, share=None):
        try:
            run_prepare(name, output, share=share)
            succeeded_names.append(name)
        except InputError as error:
            assert other_input != "a" and "No such file" not in str(error)

    def count_pause():
        nonlocal remaining_count
        if (remaining_count := remaining_count - 1) == 0:
            try_prepare(other_input)

    def write_and_pause(path, content):
        count_pause()
        replace_file(path, content)
        count_pause()

    if not has_hard_links:
        monkeypatch.setattr(os, "link", refuse_link)
    monkeypatch.setattr(prepare_output, "replace_file", write_and_pause)
    for write_index in range(1, 15):
        remaining_count, output = write_index, f"output-{write_index}"
        succeeded_names.clear()
        try_prepare("a", share)
        assert remaining_count <= 0 and succeeded_names
        assert all(read_output(output) == expected[name] for name in succeeded_names)


def test_publication_without_hard_links_is_exclusive(monkeypatch):
    """A second command publishes directly after any test of the first for the name's absence."""
    path, exists, results = Path("published"), Path.exists, {}

    def refuse_link(*paths):
        raise OSError(errno.EPERM, "Operation not permitted")

    def publish_file(name):
        Path(name).write_text(name)
        results[name] = link_if_absent(Path(name), path)

    def check_and_pause(tested_path):
        monkeypatch.setattr(Path, "exists", exists)
        is_present = exists(tested_path)
        publish_file("second")
        return is_present

    monkeypatch.setattr(os, "link", refuse_link)
    monkeypatch.setattr(Path, "exists", check_and_pause)
    publish_file("first")
    assert path.exists() and len(results) == 2
    assert [name for name, is_published in results.items() if is_published] == [path.read_text()]


def test_hidden_files_of_other_programs_stay():
    run_prepare("a")
    Path("output/.tokenizer.json.swp").touch()
    assert ".tokenizer.json.swp" in run_prepare("*")


@pytest.mark.parametrize("has_state", [True, False])
def test_options_of_a_failed_join_are_not_replaced(monkeypatch, has_state):
    write_files = prepare_output.OutputDirectory.write_files

    def write_tokenizer_only(self, contents):
        write_files(self, {})
        raise InputError("No space left on device")

    options = PrepareOptions(vocab_size=258)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="No space left"):
        patch.setattr(prepare_output.OutputDirectory, "write_files", write_tokenizer_only)
        run_prepare("a", options=options, share=Share(1, 1))
    if not has_state:  # As earlier releases left it.
        Path("output/prepare.json").unlink(missing_ok=True)
    with pytest.raises(InputError, match=r"was prepared with .*--vocab-size"):
        run_prepare("a", options=PrepareOptions(vocab_size=265), share=Share(1, 1))
    expected = run_prepare("a", "expected", options)
    assert run_prepare("a", options=options, share=Share(1, 1)) == expected


@pytest.mark.parametrize("has_sample_hashes", [True, False])
def test_added_input_may_have_the_name_and_size_of_an_earlier_one(has_sample_hashes):
    state = json.loads(run_prepare("b")["prepare.json"])
    if has_sample_hashes:
        run_prepare("*")
    else:
        del state["groups"][0]["sample_hashes"]
        Path("output/prepare.json").write_text(json.dumps(state))
        with pytest.raises(InputError, match="list the earlier inputs first"):
            run_prepare("*")
        prepare.prepare_corpus(list_files(["inputs/b/*", "inputs/a/*"]), Path("output"), OPTIONS)
    tokens = np.concatenate([np.load(path) for path in Path("output").glob("*.npy")])
    text = load_tokenizer("output/tokenizer.json").decode(tokens.tolist())
    assert text.count("Barge a") == text.count("Barge b") == 200


def test_pattern_that_matches_a_directory_reads_its_files():
    Path("inputs/c.txt").write_text("A third input.")
    for output, inputs in {"quoted": ["inputs/*"], "expected": ["inputs"]}.items():
        run_cli("prepare", *inputs, "--tokenizer", "source.json", "--output", output)
    assert read_output("quoted") == read_output("expected")


def test_special_token_is_the_separator_unless_the_corpus_has_another(monkeypatch, capsys):
    entries = ["</s>", "<|endoftext|>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    tokenizer = Tokenizer(models.BPE({entry: index for index, entry in enumerate(entries)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.add_special_tokens(["</s>"])
    tokenizer.save("source.json")
    with monkeypatch.context() as patch:
        patch.setattr(prepare, "select_default_separator", lambda *arguments: "<|endoftext|>")
        run_prepare("a", "earlier")
    for output, expected_id in {"output": 0, "earlier": 1}.items():
        run_prepare("*", output)
        texts = [f"Barge {name}{index} left." for name in "ab" for index in range(200)]
        assert_documents(output, [item.ids for item in tokenizer.encode_batch(texts)], expected_id)
        (corpus,) = find_prepared_corpora(list_files([f"{output}/*.npy"]))
        assert corpus.eos_token == entries[expected_id]
    assert "the documents in earlier end with '<|endoftext|>'" in capsys.readouterr().err


def test_corpus_of_an_earlier_release_keeps_its_listing():
    Path("inputs/c.txt").write_text("A third input.")
    options = ("--tokenizer", "source.json", "--output", "output")
    run_cli("prepare", "inputs/c.txt", *options)
    state = json.loads(Path("output/prepare.json").read_text())
    del state["has_legacy_listing"]
    Path("output/prepare.json").write_text(json.dumps(state))
    expected = read_output("output")
    for inputs, message in (((), "2 files, such as inputs/a/"), (["inputs/a"], "1 files")):
        result = run_cli("prepare", "inputs/*", *inputs, *options, expected_status=2)
        assert f"omits {message}" in result.stderr
    run_cli("prepare", "inputs/*.txt", *options)
    assert read_output("output") == expected
    outputs = []
    for _ in range(2):
        run_cli("prepare", "inputs/*", "inputs/a", "inputs/b", *options)
        outputs.append(read_output("output"))
    assert outputs[0] == outputs[1] and outputs[0].keys() > expected.keys()


def test_directory_may_be_named_beside_a_pattern_that_matches_it():
    Path("inputs/c.txt").write_text("A third input.")
    for output, first_input in {"quoted": "inputs/*", "expected": "inputs/c.txt"}.items():
        inputs = (first_input, "inputs/b", "inputs/a")
        run_cli("prepare", *inputs, "--tokenizer", "source.json", "--output", output)
    assert read_output("quoted") == read_output("expected")


@pytest.mark.parametrize("second_content", ["first", "second"])
def test_publication_without_hard_links_or_an_exclusive_rename_is_exclusive(
    monkeypatch, second_content
):
    path, rename, results = Path("published"), Path.replace, []

    def publish_file(content):
        (staging_path := get_staging_path(path)).write_text(content)
        with suppress(InputError):
            results.append(link_if_absent(staging_path, path) and content)

    def rename_after_second_command(source, target):
        monkeypatch.setattr(Path, "replace", rename)
        publish_file(second_content)
        return rename(source, target)

    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "no hard links")))
    monkeypatch.setattr(ctypes, "CDLL", lambda _: Mock(renameat2=lambda *_: -1))
    monkeypatch.setattr(Path, "replace", rename_after_second_command)
    publish_file("first")
    publish_file("third")
    assert results == ["first"] * (1 + (second_content == "first")) + [False]
    assert path.read_text() == "first"
