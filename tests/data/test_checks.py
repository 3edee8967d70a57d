"""A corpus that is not the one that was meant: duplicates, other tokenizers, other formats."""

import gzip
import io
import json
import pickle
import shutil
import struct
import tarfile
import zipfile
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from safetensors.numpy import save as encode_safetensors
from tokenizers import normalizers

from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.signatures import identify_foreign_format, identify_header
from burstmesh.data.tokenizer import load_tokenizer
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, read_log, run_cli, write_run

ENGLISH = "The barge left the quay at dawn. " * 200
GERMAN = "Zwei Boote liegen am Steg. " * 200


def open_new_run(directory, **settings):
    return open_corpus(create_run(directory, **settings), directory / "manifest.bin", True)


def prepare_text(directory, name, text):
    (directory / f"{name}.txt").write_text(text)
    files = list_files([str(directory / f"{name}.txt")])
    prepare_corpus(files, directory / name, PrepareOptions(vocab_size=270))


@pytest.mark.parametrize("create_alias", [Path.symlink_to, Path.hardlink_to, None])
@pytest.mark.parametrize("is_held_out", [False, True])
def test_link_or_copy_of_a_training_file_is_refused(tmp_path, create_alias, is_held_out):
    write_run(tmp_path)
    original, alias = tmp_path / "corpus/train-1.bin", tmp_path / "alias.bin"
    if create_alias:
        create_alias(alias, original)
    else:
        shutil.copy(original, alias)
    settings = {"data": {"files": ["corpus/train-*", "alias.bin"]}}
    message = "is listed twice in data.files"
    if is_held_out:
        settings = {"evaluation": {"files": ["alias.bin"]}}
        message = "is in both data.files and evaluation.files"
    with pytest.raises(InputError, match=f"{alias} .* {original}, so it {message}"):
        open_new_run(tmp_path, **settings)
    assert not list(tmp_path.glob("*manifest*"))


def test_run_that_has_begun_keeps_its_corpus(tmp_path):
    expected = open_new_run(tmp_path).digest
    settings = {"data": {"files": ["corpus/train-*", "corpus/train-0.bin"]}}
    with pytest.raises(InputError, match=r"train-0\.bin is listed twice in data\.files"):
        open_new_run(tmp_path, **settings)
    assert open_corpus(create_run(tmp_path, **settings), tmp_path / "old.bin").digest == expected


def test_commands_refuse_a_new_run_and_resume_an_old_one(tmp_path):
    run_cli("reference", write_run(tmp_path), "--dir", tmp_path / "old", "--until-step", 1)
    run_path = write_run(tmp_path, data={"files": ["corpus/train-*", "corpus/train-0.bin"]})
    run_cli("reference", run_path, "--dir", tmp_path / "old", "--until-step", 2)
    assert len(read_log(tmp_path / "old")) == 2
    for command, *options in (
        ("reference", "--dir", tmp_path / "reference"),
        ("init", "--dir", tmp_path / "labs", "--peer", "a=127.0.0.1:1"),
        ("local", "--dir", tmp_path / "local"),
        ("manifest", "--output", tmp_path / "manifest.bin"),
    ):
        assert "listed twice" in run_cli(command, run_path, *options, expected_status=2).stderr


def test_dtype_that_applies_to_no_file_is_refused(tmp_path):
    np.save(tmp_path / "a.npy", np.arange(100, dtype=np.uint32))
    with pytest.raises(InputError, match=r"'uint16' applies to no file: the files state uint32"):
        open_new_run(tmp_path, data={"files": ["a.npy"], "dtype": "uint16"})


def test_corpus_of_another_tokenizer_is_refused(tmp_path):
    prepare_text(tmp_path, "english", ENGLISH)
    prepare_text(tmp_path, "german", GERMAN)
    model = {"vocab_size": 300}
    english = {"files": ["english/train-*"], "tokenizer": "english"}
    with serve_directory(tmp_path) as server:
        for settings in (
            {"data": english | {"tokenizer": "german"}},
            {"data": {"files": [f"{server.url}/english/train-000000.npy"], "tokenizer": "german"}},
            {"data": {"files": ["english/train-*", "german/train-*"]}},
            {"data": english, "evaluation": {"files": ["german/held-out-*"]}},
        ):
            with pytest.raises(InputError, match=r"english and .*german'? have different token"):
                open_new_run(tmp_path, model=model, **settings)
    assert open_new_run(tmp_path, model=model, data=english).streams[0].token_count > 1000


def test_tokenizer_of_the_initial_model_is_compared(tmp_path):
    prepare_text(tmp_path, "english", ENGLISH)
    prepare_text(tmp_path, "german", GERMAN)
    (tmp_path / "base").mkdir()
    shape = {"n_layer": 2, "n_embd": 32, "n_head": 2, "n_positions": 16, "vocab_size": 300}
    (tmp_path / "base/config.json").write_text(json.dumps({"model_type": "gpt2", **shape}))
    model, prepared = {"init_from": "base", "vocab_size": 300}, {"files": ["english/train-*"]}
    expected = open_new_run(tmp_path, model=model, data=prepared).digest  # It has no tokenizer.

    tokenizer = load_tokenizer(str(tmp_path / "english"))
    tokenizer.add_special_tokens(["<|user|>"])
    tokenizer.save(str(tmp_path / "base/tokenizer.json"))
    assert open_new_run(tmp_path, model=model, data=prepared).digest == expected

    tokenizer.normalizer = normalizers.Lowercase()
    tokenizer.save(str(tmp_path / "base/tokenizer.json"))
    with pytest.raises(InputError, match=r"model\.init_from = .* they give different ids"):
        open_new_run(tmp_path, model=model, data=prepared)

    shutil.copy(tmp_path / "german/tokenizer.json", tmp_path / "base")
    for data in (prepared, {"tokenizer": "english"}):
        with pytest.raises(InputError, match=r"model\.init_from = .*: id 257 is"):
            open_new_run(tmp_path, model=model, data=data)


def capture_output(write):
    stream = io.BytesIO()
    write(stream)
    return stream.getvalue()


def write_tar(stream):
    with tarfile.open(fileobj=stream, mode="w") as archive:
        archive.addfile(tarfile.TarInfo("a"))


def write_zip(stream):
    with zipfile.ZipFile(stream, "w") as archive:
        archive.writestr("a", ENGLISH)


def write_arrow(stream):
    with pyarrow.ipc.new_stream(stream, TABLE.schema) as writer:
        writer.write_table(TABLE)


TABLE = pyarrow.table({"text": [ENGLISH]})
FOREIGN_FILES = {
    "gzip data": gzip.compress(ENGLISH.encode()),
    "Zstandard data": pyarrow.compress(ENGLISH.encode(), "zstd", asbytes=True),
    "a tar archive": capture_output(write_tar),
    "a zip archive": capture_output(write_zip),
    "Parquet": capture_output(lambda stream: pyarrow.parquet.write_table(TABLE, stream)),
    "Arrow": capture_output(write_arrow),
    "safetensors": encode_safetensors({"tokens": np.arange(100)}),
    "a pickle": pickle.dumps(list(range(100))),
    "a Git LFS pointer": b"version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 9\n",
    "HTML": b"\n<!DOCTYPE html>\n<title>Sign in</title>",
    "JSON": b'\xef\xbb\xbf{"text": "a"}\n{"text": "b"}\n',
    "a PDF": b"%PDF-1.4\n",
}


@pytest.mark.parametrize("description", FOREIGN_FILES)
def test_foreign_file_is_neither_text_nor_tokens(tmp_path, description):
    content = FOREIGN_FILES[description]
    (tmp_path / "data.bin").write_bytes(content + b"\n" * (len(content) % 2))
    with pytest.raises(InputError, match=f"data.bin is {description}.*, not a token file"):
        open_new_run(tmp_path, model={"vocab_size": 2**16}, data={"files": ["data.bin"]})
    files = list_files([str(tmp_path / "data.bin")])
    with pytest.raises(InputError, match=f"data.bin is {description}.*its name says plain text"):
        prepare_corpus(files, tmp_path / "output", PrepareOptions(vocab_size=257))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (ENGLISH.encode(), "is text, not a token file"),
        ("日本語".encode() * 2000, "is text, not a token file"),
        (struct.pack("<3i", 20240520, 2, 100).ljust(1224, b"\0"), "unknown llm.c version 2"),
    ],
    ids=["ascii", "japanese", "llm.c"],
)
def test_file_whose_bytes_are_valid_ids_is_refused(tmp_path, content, message):
    (tmp_path / "data.bin").write_bytes(content)
    with pytest.raises(InputError, match=message):
        open_new_run(tmp_path, model={"vocab_size": 2**16}, data={"files": ["data.bin"]})


def test_no_signature_matches_random_tokens():
    samples = np.random.default_rng(0).integers(50_257, size=(20_000, 150), dtype=np.uint16)
    assert not any(identify_foreign_format("a.bin", sample.tobytes()) for sample in samples)
    skewed_samples = np.random.default_rng(0).zipf(1.2, (2_000, 150)) % 50_257 - 1
    for dtype in map(np.dtype, ("<u2", "<u4")):
        for index, sample in enumerate([*samples[:2_000], *skewed_samples.clip(0)]):
            file_size = (300 + 997 * index) * dtype.itemsize
            assert not identify_header(sample.astype(dtype).tobytes(), file_size, dtype.itemsize)


HEADERS = {
    "lit-gpt": (b"LITPKDS" + struct.pack("<QBQ", 1, 8, 400), "the magic string 'LITPKDS'"),
    "magic and version": (b"toks" + struct.pack("<I", 2), "the magic string 'toks'"),
    "LitData": (struct.pack("<4I", 2, 16, 416, 816), "a table of offsets"),
    "token count": (struct.pack("<I", 400), "a header of 4 bytes"),
    "byte count": (struct.pack("<Q", 800), "a header of 8 bytes"),
    "padded": (struct.pack("<IIQ", 7, 1, 400).ljust(256, b"\0"), "a header of 256 bytes"),
}


@pytest.mark.parametrize("kind", HEADERS)
def test_header_of_another_tool_is_refused_unless_the_run_has_begun(tmp_path, kind):
    header, message = HEADERS[kind]
    (tmp_path / "data.bin").write_bytes(header + np.arange(400, dtype="<u2").tobytes())
    settings = {"model": {"vocab_size": 2**16}, "data": {"files": ["data.bin"]}}
    with pytest.raises(InputError, match=f"data.bin begins with {message}"):
        open_new_run(tmp_path, **settings)
    begun = open_corpus(create_run(tmp_path, **settings), tmp_path / "manifest.bin")
    assert begun.streams[0].token_count == len(header) // 2 + 400

    source = {"name": "added", "files": ["data.bin"], "weight": 1}
    amendment = {"from_step": 2, "data": {"sources": [source]}}
    run = create_run(tmp_path, model=settings["model"], amendments=[amendment])
    with pytest.raises(InputError, match=f"data.bin begins with {message}"):
        open_corpus(run, tmp_path / "amended.bin").pin_amendments(run.amendments)
