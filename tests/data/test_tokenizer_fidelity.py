"""A corpus has the ids of each whole document, and represents all of its text."""

import gzip
import json
import random
from pathlib import Path

import numpy as np
import pytest
from tokenizers import AddedToken, Regex, Tokenizer, models, normalizers, pre_tokenizers, trainers

from burstmesh.data import passages, prepare_batches, tokenizer_sample
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import PassageEncoder, load_tokenizer, train_tokenizer
from burstmesh.errors import InputError

LATIN, GREEK = "etaoinshrd", "βδθλξπφψωζ"


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def generate_text(letters, word_count):
    generator = random.Random(letters)
    words = ["".join(generator.choices(letters, k=generator.randint(2, 7))) for _ in range(12)]
    return " ".join(generator.choices(words, k=word_count))


def write_documents(documents, name="input.jsonl"):
    Path(name).write_text("".join(json.dumps({"text": text}) + "\n" for text in documents))


def prepare_documents(tokenizer, documents, share_count=0, **options):
    tokenizer.save("source.json")
    write_documents(documents)
    options = PrepareOptions(tokenizer="source.json", held_out_fraction=0, **options)
    files, output = list_files(["input.jsonl"]), Path(f"output-{share_count}")
    for number in range(1, share_count + 1):
        prepare_share(files, output, options, Share(number, share_count))
    prepare_corpus(files, output, options)
    return np.load(output / "train-000000.npy").tolist()


def train_bpe(normalizer=None, pre_tokenizer=None, **options):
    tokenizer = Tokenizer(models.BPE(**options))
    tokenizer.normalizer, tokenizer.pre_tokenizer = normalizer, pre_tokenizer
    trainer = trainers.BpeTrainer(
        vocab_size=120, special_tokens=["</s>", "<unk>"], show_progress=False
    )
    tokenizer.train_from_iterator([generate_text(LATIN, 500)], trainer)
    return tokenizer


BYTE_LEVEL = pre_tokenizers.ByteLevel(add_prefix_space=False)
RULES = {
    "strip": (normalizers.Strip(), BYTE_LEVEL),
    "prepend": (normalizers.Prepend("_"), BYTE_LEVEL),
    "replace": (normalizers.Replace(Regex("[a-n] [a-n]"), "e"), BYTE_LEVEL),
    "merges across words": (None, pre_tokenizers.ByteLevel(use_regex=False)),
    "metaspace": (None, pre_tokenizers.Metaspace(prepend_scheme="first", split=False)),
    "trailing spaces": (None, pre_tokenizers.Split(" ", "merged_with_previous")),
    "GPT-2": (normalizers.NFC(), BYTE_LEVEL),
    "added tokens": (None, BYTE_LEVEL),
}


@pytest.mark.parametrize("has_windows", [False, True])
@pytest.mark.parametrize("rules", RULES)
def test_long_document_has_the_ids_of_its_whole_text(monkeypatch, rules, has_windows):
    monkeypatch.setattr(passages, "PASSAGE_CHARACTERS", 2_100)
    monkeypatch.setattr(passages, "_MAX_PASSAGE_CHARACTERS", 2_500)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 9_000)
    if has_windows:
        monkeypatch.setattr(passages, "_FIRST_WINDOW_CHARACTERS", 5_000)
        monkeypatch.setattr(passages, "_WINDOW_CHARACTERS", 5_000)
    tokenizer, text = train_bpe(*RULES[rules]), generate_text(LATIN, 12_000)
    if rules == "added tokens":
        words = text.split()
        tokenizer.add_tokens([" ".join(words[:2]), AddedToken(words[2], rstrip=True)])
    documents = [text[:50], text, text[7:9_000], text.replace(" ", "")]
    expected = [index for item in documents for index in [*tokenizer.encode(item).ids, 0]]
    assert prepare_documents(tokenizer, documents) == expected
    assert prepare_documents(tokenizer, documents, share_count=2) == expected


def test_text_without_spaces_is_tokenized_whole_or_refused(monkeypatch):
    monkeypatch.setattr(passages, "_MAX_PASSAGE_CHARACTERS", 20_000)
    tokenizer = Tokenizer(models.WordLevel({"</s>": 0, "1": 1, "11": 2, "111": 3}))
    tokenizer.pre_tokenizer = pre_tokenizers.Split(Regex("1{1,3}"), "isolated")
    assert prepare_documents(tokenizer, ["111" * 20_000]) == [3] * 20_000 + [0]
    monkeypatch.setattr(passages, "_MAX_WINDOW_CHARACTERS", 20_000)
    with pytest.raises(InputError, match="too long to be tokenized at once"):
        prepare_documents(tokenizer, ["111" * 20_000], share_count=1)


def create_lossy_tokenizer(kind):
    metaspace = pre_tokenizers.Metaspace()
    if kind == "incomplete bytes":
        return train_bpe(None, BYTE_LEVEL)
    if kind == "removing normalizer":
        return train_bpe(normalizers.Replace(Regex("[^a-z ]"), ""), metaspace)
    if kind == "removing split":
        return train_bpe(None, pre_tokenizers.Split(Regex(" ?[a-z]+"), "removed", invert=True))
    if kind.startswith("unigram"):
        pieces = [(piece, -1.0) for piece in ["</s>", "<unk>", "\u2581", *LATIN]]
        tokenizer = Tokenizer(models.Unigram(pieces, 1 if kind == "unigram" else None))
        tokenizer.pre_tokenizer = metaspace
        return tokenizer
    unk_token = "<unk>" if kind == "unknown token" else None
    return train_bpe(None, metaspace, unk_token=unk_token, byte_fallback=kind == "byte fallback")


OMITTING_KINDS = ["no unknown token", "byte fallback", "incomplete bytes"]
DECLARED_KINDS = ["unknown token", "unigram", "removing normalizer", "removing split"]


@pytest.mark.parametrize("kind", OMITTING_KINDS + DECLARED_KINDS)
def test_lost_text_is_refused_unless_it_is_allowed(kind):
    tokenizer = create_lossy_tokenizer(kind)
    tokenizer.add_tokens(["added"])
    text = f"added {generate_text(LATIN, 200)} "
    text += "ψ" if kind in OMITTING_KINDS else generate_text(GREEK, 20)
    with pytest.raises(InputError, match=r"cannot encode .* \(U\+03..\).*--allow-unknown"):
        prepare_documents(tokenizer, [text])
    tokens = prepare_documents(tokenizer, [text], allow_unknown=True)
    assert tokens == [*tokenizer.encode(text).ids, 0]


@pytest.mark.parametrize("kind", DECLARED_KINDS)
def test_rare_declared_loss_is_reported(kind, capsys):
    assert prepare_documents(create_lossy_tokenizer(kind), [generate_text(LATIN, 200) + "ψ"])
    assert "cannot encode 1 of" in capsys.readouterr().err


@pytest.mark.parametrize("is_compressed", [False, True])
def test_short_remainder_may_lose_as_much_as_a_whole_batch(monkeypatch, capsys, is_compressed):
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    create_lossy_tokenizer("unknown token").save("source.json")
    write_documents(["eta " * 250] * 4 + ["ψ eta"], name := "input.jsonl")
    options = PrepareOptions(tokenizer="source.json")
    if is_compressed:
        Path(name := "input.jsonl.gz").write_bytes(gzip.compress(Path("input.jsonl").read_bytes()))
    else:  # The last share has only the last document.
        for number in range(1, 6):
            prepare_share(list_files([name]), Path("output"), options, Share(number, 5))
    assert prepare_corpus(list_files([name]), Path("output"), options).is_complete
    assert "warning: the tokenizer cannot encode 1 of" in capsys.readouterr().err


def test_share_of_a_small_compressed_corpus_may_lose_as_much_as_a_single_job(monkeypatch):
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    create_lossy_tokenizer("unknown token").save("source.json")
    for name, documents in (("a.jsonl", ["eta " * 250] * 4), ("b.jsonl", ["ψ eta"])):
        write_documents(documents, name)
        Path(f"{name}.gz").write_bytes(gzip.compress(Path(name).read_bytes()))
    files, options = list_files(["*.jsonl.gz"]), PrepareOptions(tokenizer="source.json")
    results = [prepare_share(files, Path("output"), options, Share(n, 2)) for n in (1, 2)]
    assert results[-1].is_complete


def test_other_batches_do_not_dilute_a_loss(monkeypatch):
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    documents = ["ψ eta " * 68 + "eta " * 898, "eta " * 900]
    with pytest.raises(InputError, match="cannot encode 68 of 4,000"):
        prepare_documents(create_lossy_tokenizer("unknown token"), documents)


def test_documents_just_under_a_batch_are_not_encoded_at_once(monkeypatch):
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    monkeypatch.setattr(passages, "PASSAGE_CHARACTERS", 100)
    encode_passages, lengths = PassageEncoder.encode_passages, []

    def record_length(self, batch):
        lengths.append(sum(len(passage.text) for passage in batch))
        return encode_passages(self, batch)

    monkeypatch.setattr(PassageEncoder, "encode_passages", record_length)
    prepare_documents(train_tokenizer([], 257), ["eta " * 990] * 20)
    assert sum(lengths) == 20 * 3_960 and max(lengths) <= 2 * 3_960


def test_error_of_the_tokenizer_is_an_input_error():
    with pytest.raises(InputError, match=r"cannot encode some characters.*unk_id"):
        prepare_documents(create_lossy_tokenizer("unigram without unk_id"), ["ψ"])


def test_dropout_is_not_applied():
    tokenizer = train_tokenizer([text := generate_text(LATIN, 500)], 300)
    expected = [*tokenizer.encode(text).ids, 0]
    tokenizer.model.dropout = 0.5
    assert prepare_documents(tokenizer, [text]) == expected


@pytest.mark.parametrize(
    ("config", "added_tokens"),
    [
        ({}, {"<b>": 259, "<c>": 258}),
        ({"additional_special_tokens": ["<b>"]}, {"<b>": 259, "<c>": 258}),
        ({"added_tokens_decoder": {}}, {"<b>": 258}),
        ({"added_tokens_decoder": {"257": {"content": "<a>", "rstrip": True}}}, {}),
        ({"image_token": "<c>", "pad_token": "<b>", "add_bos_token": False}, {}),
    ],
)
def test_declared_tokens_have_the_ids_of_transformers(tmp_path, config, added_tokens):
    transformers = pytest.importorskip("transformers")
    (tokenizer := train_tokenizer(["a"], 257)).add_tokens(["<a>"])
    tokenizer.save("tokenizer.json")
    config = config | {"tokenizer_class": "PreTrainedTokenizerFast"}
    Path("tokenizer_config.json").write_text(json.dumps(config))
    Path("added_tokens.json").write_text(json.dumps(added_tokens))
    text = "x <a> y <b> z <c>"
    expected = transformers.AutoTokenizer.from_pretrained(tmp_path).encode(text)
    assert load_tokenizer(str(tmp_path)).encode(text).ids == expected


@pytest.mark.parametrize("section_bytes", [2**23, 200])
@pytest.mark.parametrize("file_count", [1, 3])
def test_trained_tokenizer_covers_the_end_of_the_input(monkeypatch, file_count, section_bytes):
    monkeypatch.setattr(tokenizer_sample, "SAMPLE_CHARACTERS", 20_000)
    monkeypatch.setattr(tokenizer_sample, "SECTION_BYTES", section_bytes)
    latin, greek = generate_text(LATIN, 30), generate_text(GREEK, 30)
    for index, documents in enumerate(np.array_split([latin] * 1800 + [greek] * 200, file_count)):
        write_documents(documents, f"{index}.jsonl")
    for output in ("first", "second", "first"):
        options = PrepareOptions(vocab_size=500, allow_duplicates=True)
        prepare_corpus(list_files(["*.jsonl"]), Path(output), options)
    assert Path("first/tokenizer.json").read_bytes() == Path("second/tokenizer.json").read_bytes()
    assert [
        len(item) for item in load_tokenizer("first/tokenizer.json").encode_batch([latin, greek])
    ] == [30, 30]
