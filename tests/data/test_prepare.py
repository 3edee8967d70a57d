import argparse
import bz2
import gzip
import json
import lzma
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from tokenizers import Tokenizer, models, pre_tokenizers, trainers

from burstmesh.data import passages, prepare, prepare_batches, prepare_output
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import run_cli, write_run

TEXT = Path(argparse.__file__).read_text() + "Ünïcödé 日本語 \u2028 🙂\n"
DOCUMENTS = [document for document in TEXT.split("\n\n") if document]
JSON_LINES = "".join(json.dumps({"text": text}) + "\n" for text in DOCUMENTS).encode()
COMPRESSORS = {
    "": bytes,
    ".gz": gzip.compress,
    ".bz2": bz2.compress,
    ".xz": lzma.compress,
    ".zst": lambda content: pyarrow.compress(content, "zstd", asbytes=True),
}


@pytest.fixture(scope="module")
def tokenizer_path(tmp_path_factory: pytest.TempPathFactory) -> str:
    tokenizer = train_tokenizer([TEXT], 500)
    tokenizer.enable_truncation(8)
    path = str(tmp_path_factory.mktemp("tokenizer") / "tokenizer.json")
    tokenizer.save(path)
    return path


def encode_documents(tokenizer_path: str, documents: list[str]) -> list[int]:
    tokenizer = load_tokenizer(tokenizer_path)
    return [token for text in documents for token in [*tokenizer.encode(text).ids, 0]]


def read_tokens(directory: Path, split: str = "train") -> list[int]:
    return np.concatenate([np.load(p) for p in sorted(directory.glob(f"{split}-*"))]).tolist()


def prepare_file(
    source: Path | str, output: Path, tokenizer_path: str, **options: Any
) -> list[int]:
    options = {"tokenizer": tokenizer_path, "held_out_fraction": 0.0} | options
    prepare_corpus(list_files([str(source)]), output, PrepareOptions(**options))
    return read_tokens(output)


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_json_lines(tmp_path: Path, tokenizer_path: str, suffix: str) -> None:
    path = tmp_path / f"input.jsonl{suffix}"
    # Concatenated compressed streams are valid files.
    content = COMPRESSORS[suffix](JSON_LINES) + COMPRESSORS[suffix](b'\r\n{"text": "last"}')
    path.write_bytes(content)
    tokens = prepare_file(path, tmp_path / "output", tokenizer_path)
    assert tokens == encode_documents(tokenizer_path, [*DOCUMENTS, "last"])
    path.write_bytes(content[: len(content) // 2])
    with pytest.raises(InputError, match=path.name):
        prepare_file(path, tmp_path / "truncated", tokenizer_path)


def test_parquet_over_http(tmp_path: Path, tokenizer_path: str) -> None:
    table = pyarrow.table({"body": [None, "", *DOCUMENTS]})
    pyarrow.parquet.write_table(table, tmp_path / "input.parquet", row_group_size=100)
    with serve_directory(tmp_path) as server:
        url = f"{server.url}/input.parquet"
        tokens = prepare_file(url, tmp_path / "output", tokenizer_path, field="body")
    assert tokens == encode_documents(tokenizer_path, DOCUMENTS)


@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_long_text_equals_one_encoding_call(
    tmp_path: Path, tokenizer_path: str, encoding: str, newline: str
) -> None:
    (tmp_path / "input.txt").write_text(TEXT * 4, encoding, newline=newline)
    tokens = prepare_file(tmp_path / "input.txt", tmp_path / "output", tokenizer_path)
    assert tokens == encode_documents(tokenizer_path, [TEXT * 4])
    assert load_tokenizer(str(tmp_path / "output")).decode(tokens) == TEXT * 4


def test_long_text_with_a_tokenizer_that_prepends_a_space(tmp_path: Path) -> None:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
    trainer = trainers.BpeTrainer(vocab_size=400, special_tokens=["</s>"], show_progress=False)
    tokenizer.train_from_iterator([TEXT], trainer)
    tokenizer_path = str(tmp_path / "metaspace.json")
    tokenizer.save(tokenizer_path)
    (tmp_path / "input.txt").write_text(TEXT)
    tokens = prepare_file(tmp_path / "input.txt", tmp_path / "output", tokenizer_path)
    assert tokens == encode_documents(tokenizer_path, [TEXT])


def test_held_out_split_follows_documents(tmp_path: Path, tokenizer_path: str) -> None:
    path, output = tmp_path / "input.jsonl", tmp_path / "output"
    documents = list(dict.fromkeys(DOCUMENTS))  # A repeated one gets the split of its first copy.
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in documents))
    training = prepare_file(path, output, tokenizer_path, held_out_fraction=0.1)
    held_out = read_tokens(output, "held-out")
    assert training + held_out == encode_documents(tokenizer_path, documents)
    assert training[-1] == 0
    assert len(held_out) / len(training + held_out) == pytest.approx(0.1, abs=0.01)


@pytest.mark.parametrize("repeat_count", [700, 3_000, 30_000])
def test_held_out_split_joins_no_documents(tmp_path, monkeypatch, repeat_count):
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 9_000)
    monkeypatch.setattr(passages, "PASSAGE_CHARACTERS", 1_000)
    (tokenizer := train_tokenizer([], 257)).save(source := str(tmp_path / "bytes.json"))
    texts = [f"{letter} " * repeat_count for letter in "abcdefgh"]
    (path := tmp_path / "a.jsonl").write_text("\n".join(json.dumps({"text": t}) for t in texts))
    prepare_file(path, tmp_path / "output", source, held_out_fraction=0.05)
    splits = [read_tokens(tmp_path / "output", split) for split in ("train", "held-out")]
    outputs = [tokenizer.decode(ids, skip_special_tokens=False) for ids in splits]
    for output in outputs:
        *documents, remainder = output.split("<|endoftext|>")
        assert not remainder
        assert all(len(set(document.split())) <= 1 for document in documents)
    assert outputs[0].count("<|endoftext|>") == len(texts)
    assert sorted("".join(outputs).replace("<|endoftext|>", "")) == sorted("".join(texts))


def test_resumed_output_is_identical(
    tmp_path: Path, tokenizer_path: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(prepare, "PART_TOKENS", 15_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 9_000)
    (tmp_path / "input-0.jsonl").write_bytes(JSON_LINES)
    (tmp_path / "input-1.txt").write_text(TEXT)
    write_file, written_names = prepare_output.replace_file, []
    write_limit = 1000

    def write_until_limit(path: Path, content: bytes) -> None:
        if len(written_names) == write_limit:
            raise KeyboardInterrupt
        write_file(path, content)
        written_names.append(path.name)

    def run_prepare(name: str) -> dict[str, bytes]:
        written_names.clear()
        source, output = tmp_path / "input-*", tmp_path / name
        prepare_file(source, output, tokenizer_path, held_out_fraction=0.1, allow_duplicates=True)
        return {path.name: path.read_bytes() for path in output.iterdir()}

    monkeypatch.setattr(prepare_output, "replace_file", write_until_limit)
    expected = run_prepare("expected")
    write_count = len(written_names)
    assert write_count > 12
    for interruption_index in range(write_count):
        write_limit = interruption_index
        with pytest.raises(KeyboardInterrupt):
            run_prepare(str(interruption_index))
        write_limit = 1000
        assert run_prepare(str(interruption_index)) == expected
        assert len(written_names) <= write_count - interruption_index + 4


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", "café au lait".encode("cp1252"), "a.txt is not UTF-8 near"),
        ("a.txt", "text".encode("utf-16-le"), "a.txt contains NUL bytes"),
        ("a.txt", b"", "no text in .*a.txt"),
        ("a.jsonl", b'{"text": "a"}\n{"body": "b"}', r"line 2 has no field 'text'.*\['body'\]"),
        ("a.jsonl", b'{"text": 1}', "line 1: field 'text' is int"),
        ("a.jsonl", b'[{"text": "a"}]', "line 1: expected one JSON object a line"),
        ("a.parquet", b"text", "a.parquet: .*Parquet"),
    ],
)
def test_invalid_input(
    tmp_path: Path, tokenizer_path: str, name: str, content: bytes, message: str
) -> None:
    (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=message):
        prepare_file(tmp_path / name, tmp_path / "output", tokenizer_path)
    assert not (tmp_path / "output").exists()


def test_other_output_is_not_overwritten(tmp_path: Path, tokenizer_path: str) -> None:
    path, output = tmp_path / "input.txt", tmp_path / "output"
    path.write_text(TEXT)
    expected = prepare_file(path, output, tokenizer_path)
    with pytest.raises(InputError, match=r"prepared with --held-out-fraction 0\.0"):
        prepare_file(path, output, tokenizer_path, held_out_fraction=0.1)
    path.write_text(TEXT.swapcase())
    with pytest.raises(InputError, match="prepared with other input text"):
        prepare_file(path, output, tokenizer_path)
    (output / "prepare.json").unlink()
    with pytest.raises(InputError, match="already exists"):
        prepare_file(path, output, tokenizer_path)
    assert read_tokens(output) == expected


def test_command_prints_usable_config(tmp_path: Path) -> None:
    (tmp_path / "text").mkdir()
    (tmp_path / "text/input.txt").write_text(TEXT)
    arguments = ("prepare", tmp_path / "text", "--vocab-size", 300, "--output", tmp_path / "text/x")
    printed = run_cli(*arguments).stdout
    assert run_cli(*arguments).stdout == printed
    run_path = write_run(tmp_path, model={"vocab_size": 300}, **tomllib.loads(printed))
    run_cli("batch", run_path, "--step", 1, "--output", tmp_path / "batch.npy")
    row = np.load(tmp_path / "batch.npy")[0]
    assert load_tokenizer(str(tmp_path / "text/x")).decode(row.tolist()) in TEXT
