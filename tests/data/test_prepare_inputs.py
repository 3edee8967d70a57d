"""What `prepare` makes of unusual text, of special tokens and of options without an effect."""

import json
from pathlib import Path

import numpy as np
import pytest
from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers, pre_tokenizers

from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions, find_prepared_corpora
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.support.runs import run_cli


def prepare_documents(path: Path, content: str, **options) -> list[str]:
    """Return the documents that the token file holds, decoded with their special tokens."""
    path.write_text(content)
    output = path.with_name("output")
    options = {"vocab_size": None if "tokenizer" in options else 257} | options
    state = prepare_corpus(
        list_files([str(path)]), output, PrepareOptions(held_out_fraction=0, **options)
    )
    tokenizer, tokens = load_tokenizer(str(output)), np.load(output / "train-000000.npy")
    special_ids = {i for i, token in tokenizer.get_added_tokens_decoder().items() if token.special}
    assert special_ids & set(tokens.tolist()) <= {state.eos_id}
    *documents, remainder = np.split(tokens, np.flatnonzero(tokens == state.eos_id) + 1)
    assert not len(remainder)
    return [tokenizer.decode(ids[:-1].tolist(), skip_special_tokens=False) for ids in documents]


def test_everything_that_json_dumps_writes_is_read(tmp_path):
    records = [
        {"text": "a", "scores": [float("nan"), float("inf"), -float("inf"), 10**400]},
        {"text": "b", "title": "cut \ud83d", "\udc80": 1},
        {"text": "cut \ud83d, whole \U0001f642, cut \ude42"},
        {"text": float("nan")},
        {"text": "NaN \0 \u2028"},
    ]
    content = "".join(f"\ufeff{json.dumps(record)}\r\n" for record in records)
    expected = ["a", "b", "cut \ufffd, whole \U0001f642, cut \ufffd", "NaN \0 \u2028"]
    assert prepare_documents(tmp_path / "a.jsonl", content) == expected


def create_byte_level_tokenizer():
    tokenizer = train_tokenizer(["text"], 257, "</s>")
    tokenizer.add_special_tokens(["<unk>", "<|user|>"])
    return tokenizer


def create_tokenizer_with_an_ordinary_separator():
    tokenizer = train_tokenizer(["text"], 257, "<unk>")
    tokenizer.add_tokens([AddedToken("</s>", special=False)])
    return tokenizer


def create_unigram_tokenizer():
    """Like T5's, its model has the special tokens as its most probable pieces."""
    special_tokens = ["<unk>", "</s>", "<|user|>"]
    characters = [*map(chr, range(33, 127)), "\u2581"]
    pieces = [(token, 0.0) for token in special_tokens] + [(item, -5.0) for item in characters]
    tokenizer = Tokenizer(models.Unigram(pieces, 0))
    tokenizer.normalizer = normalizers.NFKC()
    tokenizer.pre_tokenizer, tokenizer.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
    tokenizer.add_special_tokens(special_tokens)
    return tokenizer


@pytest.mark.parametrize(
    "create_tokenizer",
    [
        create_byte_level_tokenizer,
        create_tokenizer_with_an_ordinary_separator,
        create_unigram_tokenizer,
    ],
)
def test_text_that_spells_a_special_token_stays_text(tmp_path, create_tokenizer):
    create_tokenizer().save(path := str(tmp_path / "tokenizer.json"))
    documents = ["<s>struck</s> out", "</s>", "an <unk> and<|user|></s></s>"]
    content = "".join(json.dumps({"text": text}) + "\n" for text in documents)
    assert prepare_documents(tmp_path / "a.jsonl", content, tokenizer=path) == documents
    # The saved tokenizer is the model's, in whose prompts special tokens keep their meaning.
    saved = load_tokenizer(str(tmp_path / "output"))
    assert saved.encode("</s>").ids == [saved.token_to_id("</s>")]


@pytest.mark.parametrize("eos_token", [None, "END"])
def test_new_tokenizer_has_the_given_separator(tmp_path, eos_token):
    text = "END <|endoftext|>\n" * 50
    options = {"vocab_size": 300, "eos_token": eos_token}
    assert prepare_documents(tmp_path / "a.txt", text, **options) == [text]
    (corpus,) = find_prepared_corpora(list_files([f"{tmp_path}/output/*.npy"]))
    assert corpus.eos_token == (eos_token or "<|endoftext|>")
    assert corpus.tokenizer.token_to_id(corpus.eos_token) == 0


@pytest.mark.parametrize(
    ("name", "content", "options", "expected"),
    [
        ("a.txt", '{"body": "a"}\n{"body": "b"}', {"format": "jsonl", "field": "body"}, ["a", "b"]),
        ("a.jsonl", '{"text": "a"}', {"format": "text"}, ['{"text": "a"}']),
        ("a.csv", "id,text\n", {"format": "text"}, ["id,text\n"]),
        ("a.html", "<!DOCTYPE html>a", {}, ["<!DOCTYPE html>a"]),
        ("a.txt", "{a} [1] PAR1", {}, ["{a} [1] PAR1"]),
    ],
)
def test_format_of_an_input(tmp_path, name, content, options, expected):
    assert prepare_documents(tmp_path / name, content, **options) == expected


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.csv", '{"text": "a"}\n', "a.csv is JSON, but its name says CSV"),
        ("a.jsonl", "<html><body>Not found", "a.jsonl is HTML, but its name says JSON Lines"),
        ("a.txt", "word " * 100_000 + "\0", "a.txt contains NUL bytes"),
    ],
    ids=["csv", "html", "late NUL"],
)
def test_input_of_another_format_is_refused(tmp_path, name, content, message):
    with pytest.raises(InputError, match=message):
        prepare_documents(tmp_path / name, content)
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--field", "body"], "--field body has no effect on texts/a.txt"),
        (["--eos-token", ""], "--eos-token is empty"),
        (["--format", "xml"], "'xml' is not one of"),
        (["--held-out-fraction", "nan"], "--held-out-fraction"),
        (["texts/a.txt"], "texts/a.txt is listed twice;"),
        (["link.txt"], "texts/a.txt is listed twice, also as link.txt"),
    ],
)
def test_invalid_arguments(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    Path("texts").mkdir()
    Path("texts/a.txt").write_text("text")
    Path("link.txt").symlink_to("texts/a.txt")
    command = ("prepare", "texts", *arguments, "--vocab-size", 257, "--output", "output")
    assert message in run_cli(*command, expected_status=2).stderr
    assert not Path("output").exists()


def test_long_chat_is_not_split_beside_a_marker_that_strips_spaces(tmp_path):
    tokenizer = train_tokenizer(["quay"], 260)
    tokenizer.add_special_tokens([AddedToken("<|user|>", rstrip=True)])
    tokenizer.save(source := str(tmp_path / "source.json"))
    (tmp_path / "chat.txt").write_text(text := "<|user|> quay" * 3_000 + " at dawn")
    options = PrepareOptions(tokenizer=source, held_out_fraction=0, keep_special_tokens=True)
    prepare_corpus(list_files([str(tmp_path / "chat.txt")]), tmp_path / "output", options)
    tokens = np.load(tmp_path / "output/train-000000.npy")
    assert tokens.tolist() == [*tokenizer.encode(text).ids, 0]
