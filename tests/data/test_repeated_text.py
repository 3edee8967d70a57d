"""No input is trained on twice unnoticed, and no held-out document is trained on."""

import gzip
import json
import random
import shutil
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from burstmesh.data import passages, prepare, prepare_batches, prepare_shares
from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.data.test_tokenizer_sources import open_new_corpus
from tests.support.guests import call_command
from tests.support.runs import generate_tokens

DOCUMENTS = [f"Barge {index}\nleft the café. " * (1 + index % 5) for index in range(2_000)]
OPTIONS = ("--tokenizer", "source.json", "--held-out-fraction", 0.2)


@pytest.fixture(autouse=True)
def create_job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 15_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 2_000)
    monkeypatch.setattr(prepare_shares, "_CHUNK_CHARACTERS", 9_000)
    train_tokenizer([], 257).save("source.json")
    Path("inputs").mkdir()


def write_input(name, documents=DOCUMENTS):
    path, records = Path("inputs", name), [{"text": text} for text in documents]
    lines = "".join(json.dumps(record) + "\n" for record in records)
    if name.endswith(".parquet"):
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), path)
    elif name.endswith(".gz"):
        path.write_bytes(gzip.compress(lines.encode()))
    elif name.startswith("windows"):
        text = "\n\n".join(documents) if name.endswith(".txt") else lines
        path.write_text(text, "utf-8-sig", newline="\r\n")
    else:
        path.write_text("\n".join(documents) if name.endswith(".txt") else lines)


def run_prepare(*options, output="output"):
    call_command("prepare", "inputs", "--output", output, *OPTIONS, *options)


def read_documents(split, output="output"):
    ids = np.concatenate([np.load(path) for path in sorted(Path(output).glob(f"{split}-*.npy"))])
    text = load_tokenizer("source.json").decode(ids.tolist(), skip_special_tokens=False)
    *documents, remainder = text.split("<|endoftext|>")
    assert all(documents) and not remainder
    return documents


def read_files(output):
    return {path.name: path.read_bytes() for path in Path(output).iterdir()}


@pytest.mark.parametrize(
    "name", ["b.jsonl", "a.jsonl.gz", "b.parquet", "b.txt", "windows.jsonl", "windows.txt"]
)
def test_copy_in_any_encoding_is_refused_before_any_effect(name):
    write_input("a.jsonl")
    write_input(name)
    for options in ((), ("--part", "1/3")):
        with pytest.raises(InputError, match=f"{name} repeats the text of inputs/a.jsonl;"):
            run_prepare(*options)
    assert not Path("output").exists()


def test_added_copy_and_merged_file_are_refused(capsys):
    write_input("a.jsonl", DOCUMENTS * 2)
    run_prepare()
    expected = read_files("output")
    write_input("all.parquet", [*DOCUMENTS * 2, "Another shard."])
    with pytest.raises(InputError, match=r"all\.parquet repeats the text of inputs/a\.jsonl"):
        run_prepare()
    assert read_files("output") == expected
    run_prepare("--allow-duplicates")
    assert "warning: inputs/all.parquet repeats" in capsys.readouterr().err
    run_prepare()  # It adds no input.


def test_shared_preamble_is_accepted_and_a_small_copy_draws_a_warning(capsys):
    for index in range(2):
        write_input(f"{index}.jsonl", [*DOCUMENTS[:10], *DOCUMENTS[10 + index :: 2]])
    run_prepare()
    assert not capsys.readouterr().err
    for name in ("notice-1.txt", "notice-2.txt"):
        write_input(name, ["All rights reserved."])
    run_prepare()
    assert "warning: inputs/notice-2.txt repeats the text" in capsys.readouterr().err


def test_equal_documents_have_one_split_in_every_job_and_command(capsys):
    generator = random.Random(0)
    write_input("a.jsonl", (repeated := generator.choices(DOCUMENTS[:100], k=200)) + DOCUMENTS)
    write_input("b.parquet", generator.sample(DOCUMENTS, len(DOCUMENTS)))
    run_prepare()
    assert "warning: about 5" in capsys.readouterr().err
    for part in ("3/3", "1/3", "2/3"):
        run_prepare("--part", part, output="array")
    expected = read_files("output")
    assert read_files("array") == expected
    state = json.loads(expected["prepare.json"])
    unfinished_state = state | {"is_complete": False, "groups": [], "parts": state["parts"][:3]}
    Path("output/prepare.json").write_text(json.dumps(unfinished_state))
    for path in [*Path("output").glob("*-000001.npy"), *Path("output").glob("*-000005.npy")]:
        path.unlink()
    run_prepare()
    assert read_files("output") == expected
    write_input("c.jsonl.gz", DOCUMENTS[::-1])
    run_prepare()
    training, held_out = read_documents("train"), read_documents("held-out")
    assert not {*training} & {*held_out}
    assert sorted("".join(training + held_out)) == sorted("".join(repeated + 3 * DOCUMENTS))
    assert len(held_out) / len(training + held_out) == pytest.approx(0.2, abs=0.03)


def test_held_out_passages_of_long_documents_join_no_documents(monkeypatch):
    monkeypatch.setattr(prepare, "PART_TOKENS", 1)
    monkeypatch.setattr(passages, "PASSAGE_CHARACTERS", 700)
    texts = [" ".join(f"{number}:{index}" for index in range(300)) for number in range(100)]
    write_input("a.jsonl", texts)
    run_prepare()
    pieces = read_documents("train") + read_documents("held-out")
    assert all(len({word.partition(":")[0] for word in piece.split()}) == 1 for piece in pieces)
    assert sorted("".join(pieces)) == sorted("".join(texts))


@pytest.mark.parametrize("output", ["single", "array"])
def test_unfinished_corpus_of_c352daf4_gets_the_tokens_of_that_release(monkeypatch, output, capsys):
    shutil.copytree(Path(__file__).with_name("c352daf4"), ".", dirs_exist_ok=True)
    monkeypatch.setattr(prepare, "PART_TOKENS", 1_500)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 500)
    options = ("--output", output, "--vocab-size", 260, "--held-out-fraction", 0.2)
    for part in (["--part", "1/2"], ["--part", "2/2"]) if output == "array" else [[]]:
        call_command("prepare", "inputs", *options, *part)
    assert "warning: inputs/a.jsonl.gz repeats" in capsys.readouterr().err
    parts = json.loads(Path(output, "prepare.json").read_text())["parts"]
    hashes = {name: digest for part in parts for name, digest in part["file_hashes"].items()}
    assert hashes == json.loads(Path("file_hashes.json").read_text())


@pytest.mark.parametrize(
    ("data_name", "name"),
    [
        *(("a.jsonl", f"a.jsonl{s}") for s in (".idx", ".idx.info", ".md5", ":Zone.Identifier")),
        *(("a.parquet", name) for name in ("logs/task_00000.log", "dataset.yaml", "md5sums.txt")),
        *(("a.jsonl", name) for name in ("dataset_info.json", "state.json", "README.md")),
        *(("a.txt", name) for name in ("a.txt.sha256", "SHA256SUMS", "a.txt.dvc", "desktop.ini")),
    ],
)
def test_side_file_of_text_is_refused_unless_it_is_named(data_name, name):
    write_input(data_name, DOCUMENTS[:100])
    (path := Path("inputs", name)).parent.mkdir(exist_ok=True)
    path.write_text('["a.jsonl"]' if name.endswith(".json") else "0 1024\n")
    with pytest.raises(InputError, match=f"matches {path}, but"):
        run_prepare()
    call_command("prepare", f"inputs/{data_name}", path, "--output", "output", *OPTIONS)


@pytest.mark.parametrize(
    "name",
    [
        "a_text_document_train_indexmap_100ns_1024sl_1234s_doc_idx.npy",
        "index-cache/0cc175b9c0f1b6a831c399e269772661_shuffle_idx.npy",
        "a/cache/GPTDataset_indices/0cc175b9c0f1b6a8-GPTDataset-train-document_index.npy",
        "0cc175b9c0f1b6a8-BlendedDataset-train-dataset_sample_index.npy",
        *("a.jsonl.idx.npy", "global_indices.npy", "labels_mask_part_0000.npy", "a_offsets.bin"),
        *("a.bin.crc", "_SUCCESS", "00000_unshuffled.ds"),
    ],
)
def test_side_file_of_tokens_is_refused_unless_it_is_named(tmp_path, name):
    generate_tokens(5_000, 200).astype("<u2").tofile("inputs/00000_00000_shuffled.ds")
    (path := tmp_path / "inputs" / name).parent.mkdir(exist_ok=True, parents=True)
    np.random.default_rng(0).permutation(200).astype("<u2").tofile(path)
    with pytest.raises(InputError, match=f"matches {path}, but"):
        open_new_corpus(tmp_path, "inputs/**", dtype="uint16")
    open_new_corpus(tmp_path, str(path), dtype="uint16")


def test_mask_of_any_name_and_listed_apple_double_file_are_refused(tmp_path):
    np.save("inputs/a.npy", tokens := generate_tokens(5_000, 200))
    np.save("inputs/b.npy", tokens % 2)
    with pytest.raises(InputError, match=r"b\.npy holds only 0 and 1"):
        open_new_corpus(tmp_path, "inputs/*.npy")
    Path("inputs/._a.npy").write_bytes(b"\0\5\x16\7\0\2\0\0Mac OS X")
    Path("inputs/all.filelist").write_text("._a.npy\na.npy\n")
    with pytest.raises(InputError, match="a file manager's metadata"):
        open_new_corpus(tmp_path, "inputs/all.filelist", dtype="uint16")


def test_token_file_in_another_width_is_refused_and_a_merged_one_is_named(tmp_path, caplog):
    np.save("inputs/a.npy", (tokens := generate_tokens(70_000, 200)).astype("<u2"))
    np.save("inputs/b.npy", tokens.astype("<i8"))
    with pytest.raises(InputError, match=r"b\.npy has the same tokens as .*a\.npy"):
        open_new_corpus(tmp_path, "inputs/*.npy")
    np.save("inputs/b.npy", np.append(tokens, tokens[::-1]).astype("<u2"))
    open_new_corpus(tmp_path, "inputs/*.npy")
    assert "b.npy begins with the tokens of" in caplog.text
