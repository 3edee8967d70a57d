"""Tokenizers that differ only in their rules, or that are not wholly in a tokenizer.json."""

import json
import random
from contextlib import nullcontext
from itertools import product
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace
from tokenizers import Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, trainers

from burstmesh.data import checks
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import describe_tokenizer_difference, load_tokenizer, train_tokenizer
from burstmesh.data.word_search import WordSearch
from burstmesh.errors import InputError
from tests.support.runs import create_run, run_cli

TEXT = "Zwei Boote liegen seit 1987 am Steg. " * 50


def prepare_text(directory, text, source):
    (directory / "text.txt").write_text(text)
    options = PrepareOptions(tokenizer=str(source), keep_special_tokens=True, held_out_fraction=0)
    prepare_corpus(list_files([f"{directory}/text.txt"]), directory / "output", options)
    return np.load(directory / "output/train-000000.npy").tolist()


def encode_field(number, content):
    return bytes([number << 3 | 2, len(content)]) + content


def write_vocabulary(directory, file_name, tokenizer):
    vocabulary = tokenizer.get_vocab()
    content = json.dumps(vocabulary).encode()
    if file_name == "tokenizer.model":  # Each piece has a text, a score and a type.
        tokens = sorted(vocabulary, key=vocabulary.get)
        pieces = (encode_field(1, token.encode()) + b"\x15\0\0\0\0\x18\x01" for token in tokens)
        content = b"".join(encode_field(1, piece) for piece in pieces) + encode_field(
            2, b"\x18\x02"
        )
    (directory / file_name).write_bytes(content)


@pytest.mark.parametrize("change", ["normalizer", "pre-tokenizer", "merges", "spelling"])
def test_rules_are_compared_by_their_effect(change):
    first = train_tokenizer([TEXT], 290)
    content = json.loads(first.to_str())
    if change == "merges":
        content["model"]["merges"].pop()
    second = Tokenizer.from_str(json.dumps(content))
    second.add_tokens(["Boote"])
    if change == "normalizer":
        second.normalizer = normalizers.NFKC()
    elif change != "merges":
        steps = [pre_tokenizers.Split(Regex("(?<=19)8"), "isolated")] * (change == "pre-tokenizer")
        second.pre_tokenizer = pre_tokenizers.Sequence([*steps, first.pre_tokenizer])
    difference = describe_tokenizer_difference(first, second)
    assert difference is None if change == "spelling" else "different ids" in difference


def test_tokens_that_only_the_config_declares_are_added(tmp_path, capsys):
    (source := tmp_path / "source").mkdir()
    train_tokenizer([TEXT], 258).save(str(source / "tokenizer.json"))
    (tmp_path / "earlier").mkdir()
    earlier_tokens = prepare_text(tmp_path / "earlier", "<|a|><|b|>", source)
    declared = {"259": {"content": "<|b|>"}, "258": {"content": "<|a|>", "special": True}}
    (source / "tokenizer_config.json").write_text(json.dumps({"added_tokens_decoder": declared}))
    assert prepare_text(tmp_path, "<|a|><|b|>", source) == [258, 259, 0]
    for location in (source, tmp_path / "output"):
        added_tokens = load_tokenizer(str(location)).get_added_tokens_decoder()
        assert [added_tokens[index].special for index in (258, 259)] == [True, False]
    assert prepare_text(tmp_path / "earlier", "<|a|><|b|>", source) == earlier_tokens
    assert "lacks 2 added tokens" in capsys.readouterr().err


@pytest.mark.parametrize("file_name", ["vocab.json", "tokenizer.model"])
def test_vocabulary_without_a_tokenizer_json_is_compared(tmp_path, file_name):
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, TEXT, tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    data = {"files": ["output/train-*"], "tokenizer": "base", "dtype": None}
    run = create_run(tmp_path, model={"vocab_size": 300}, data=data)
    write_vocabulary(base, file_name, tokenizer)
    open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)
    write_vocabulary(base, file_name, train_tokenizer(["The barge left the quay."], 280))
    with pytest.raises(InputError, match="have different tokenizers: id 257"):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)
    (base / "tokenizer.json").write_text("{")
    with pytest.raises(InputError, match="base: Exception"):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


@pytest.mark.parametrize(
    ("file_name", "settings"),
    [
        ("tokenizer_config.json", {"additional_special_tokens": ["<|a|>", {"content": "<|b|>"}]}),
        ("tokenizer_config.json", {"extra_special_tokens": ["<|b|>"], "pad_token": "<|a|>"}),
        ("special_tokens_map.json", {"mask_token": "<|b|>", "bos_token": {"content": "<|a|>"}}),
    ],
)
def test_tokens_that_the_config_only_names_are_added(tmp_path, file_name, settings):
    (source := tmp_path / "source").mkdir()
    train_tokenizer([TEXT], 258).save(str(source / "tokenizer.json"))
    (source / file_name).write_text(json.dumps(settings | {"unk_token": None}))
    assert prepare_text(tmp_path, "<|a|><|b|>", source) == [258, 259, 0]


def test_ordinary_entry_with_a_well_known_name_is_no_separator(tmp_path):
    (source := tmp_path / "source").mkdir()
    content = json.loads(train_tokenizer([TEXT], 258, "<stop>").to_str())
    content["model"]["vocab"]["</s>"] = 258
    (source / "tokenizer.json").write_text(json.dumps(content))
    with pytest.raises(InputError, match="set --eos-token"):
        prepare_text(tmp_path, TEXT, source)
    (config_path := source / "tokenizer_config.json").write_text('{"eos_token": "<stop>"}')
    assert prepare_text(tmp_path, TEXT, source)[-1] == 0
    config_path.unlink()  # An existing corpus keeps its separator.
    assert prepare_text(tmp_path, TEXT, source)[-1] == 0


@pytest.mark.parametrize(("word", "is_refused"), [("Boote liegen", True), ("<think>", False)])
def test_corpus_must_have_the_added_words_of_the_base_that_it_spells(tmp_path, word, is_refused):
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, TEXT, tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    tokenizer.add_tokens([word])
    tokenizer.save(str(base / "tokenizer.json"))
    data = {"files": ["output/train-*"], "dtype": None}
    run = create_run(tmp_path, model={"vocab_size": 300}, data=data)
    run = replace(run, model=replace(run.model, init_from=str(base)))
    refusal = pytest.raises(InputError, match=f"only the model's has a token for '{word}'")
    with refusal if is_refused else nullcontext():
        assert open_corpus(run, tmp_path / "manifest.bin", is_new_run=True).streams


@pytest.mark.parametrize("eos_token", ["</s>", "<stop>"])
def test_token_that_only_the_config_names_is_no_separator(tmp_path, eos_token):
    (source := tmp_path / "source").mkdir()
    train_tokenizer([TEXT], 258, eos_token).save(str(source / "tokenizer.json"))
    config = {"eos_token": eos_token, "unk_token": "<|endoftext|>"}
    (source / "tokenizer_config.json").write_text(json.dumps(config))
    assert prepare_text(tmp_path, TEXT, source)[-1] == 0


def open_new_corpus(directory, pattern, init_from=None, **data):
    data = {"files": [pattern], "dtype": None, **data}
    run = create_run(directory, model={"vocab_size": 300}, data=data)
    run = replace(run, model=replace(run.model, init_from=init_from))
    return open_corpus(run, directory / "manifest.bin", is_new_run=True)


def test_corpus_that_spells_an_added_word_after_its_sample_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(checks, "_SAMPLE_TOKENS", 2**15)
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, f"{TEXT * 200}Hafenamt", tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    tokenizer.add_tokens(["Hafenamt"])
    tokenizer.save(str(base / "tokenizer.json"))
    with pytest.raises(InputError, match="only the model's has a token for 'Hafenamt'"):
        open_new_corpus(tmp_path, "output/train-*", init_from=str(base))


def test_merges_of_a_tokenizer_without_a_tokenizer_json_are_compared(tmp_path):
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    prepare_text(tmp_path, TEXT, tmp_path / "source.json")
    (base := tmp_path / "base").mkdir()
    tokenizer.model.save(str(base))
    open_new_corpus(tmp_path, "output/train-*", tokenizer="base")
    merges = (base / "merges.txt").read_text().splitlines(keepends=True)
    (base / "merges.txt").write_text("".join(merges[:-10]))
    with pytest.raises(InputError, match="have different tokenizers"):
        open_new_corpus(tmp_path, "output/train-*", tokenizer="base")


@pytest.mark.parametrize("is_byte_level", [False, True])
def test_word_search_finds_what_the_decoded_text_has(is_byte_level):
    generator = random.Random(0)

    def generate_text(length):
        return "".join(generator.choices("abc #<é字", k=length))

    texts = [generate_text(2000)]
    tokenizer = train_tokenizer(texts, 300)
    if not is_byte_level:
        tokenizer = Tokenizer(models.BPE())
        tokenizer.pre_tokenizer, tokenizer.decoder = (
            pre_tokenizers.Metaspace(),
            decoders.Metaspace(),
        )
        tokenizer.train_from_iterator(
            texts, trainers.BpeTrainer(vocab_size=60, show_progress=False)
        )
    results = set()
    for _ in range(300):
        word, ids = generate_text(generator.randint(1, 4)), tokenizer.encode(generate_text(99)).ids
        results.add(is_present := word in tokenizer.decode(ids))
        assert bool(WordSearch(tokenizer, [word]).find_word(np.array(ids))) == is_present
    assert results == {False, True}
    for word, _ in product(["  ", "   ", "##", "# ", " #"], range(30)):
        ids = tokenizer.encode("".join(generator.choices("ab  #", k=9))).ids
        is_present = word in tokenizer.decode(ids)
        assert bool(WordSearch(tokenizer, [word]).find_word(np.array(ids))) == is_present


@pytest.mark.parametrize("word", ["\t\t", "\n\n", "    ", "##"])
def test_search_for_a_blank_word_decodes_no_ordinary_text(word):
    text = "The barge left the quay. " * 20
    tokenizer = Mock(wraps=train_tokenizer([text], 300))
    search = WordSearch(tokenizer, [word])
    tokenizer.decode_batch.reset_mock()
    assert not search.find_word(np.array(tokenizer.encode(text.strip()).ids))
    assert not tokenizer.decode_batch.called
    assert search.find_word(np.array(tokenizer.encode(text + word + text).ids)) == word


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="special tokens are skipped")
def test_chats_that_spell_a_special_token_of_the_base_are_refused(tmp_path):
    (tokenizer := train_tokenizer([TEXT], 280)).save(str(tmp_path / "source.json"))
    (template_path := tmp_path / "chat.jinja").write_text(
        "{% for m in messages %}<|{{ m.role }}|>{{ m.content }}<|endoftext|>{% endfor %}"
    )
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Hello"}]
    (tmp_path / "chats.jsonl").write_text(json.dumps({"messages": messages}) + "\n")
    options = ("--tokenizer", tmp_path / "source.json", "--chat-template", template_path)
    arguments = (tmp_path / "chats.jsonl", "--format", "chat", "--output", tmp_path / "output")
    run_cli("prepare", *arguments, *options, "--held-out-fraction", 0)
    (base := tmp_path / "base").mkdir()
    tokenizer.add_special_tokens(["<|user|>"])
    tokenizer.save(str(base / "tokenizer.json"))
    with pytest.raises(InputError, match=r"only the model's has a token for '<\|user\|>'"):
        open_new_corpus(tmp_path, "output/train-*", init_from=str(base))
