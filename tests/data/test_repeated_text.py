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

from burstmesh.data import passages, prepare, prepare_batches, prepare_shares, sample
from burstmesh.data.files import list_files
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
    capsys.readouterr()
    run_prepare("--allow-duplicates")
    assert "warning" not in capsys.readouterr().err
    assert len(json.loads(Path("output/prepare.json").read_text())["groups"]) == 2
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


@pytest.mark.parametrize("total", [None, 3])
@pytest.mark.parametrize("is_added", [False, True])
@pytest.mark.parametrize(
    "copies", [["all.jsonl"], ["z.jsonl.gz"], ["x.parquet", "y.parquet", "z.parquet"]]
)
def test_shuffled_copy_is_refused_in_any_sharding(copies, is_added, total):
    def run_jobs(*options):
        for part in [("--part", f"{n}/{total}") for n in range(total)] if total else [()]:
            run_prepare(*part, *options)

    for index in range(4):
        write_input(f"shard-{index}.jsonl", DOCUMENTS[index:800:4])
    if is_added:
        run_jobs()
    shuffled = random.Random(0).sample(DOCUMENTS[:800], 800)
    for index, name in enumerate(copies):
        write_input(name, shuffled[index :: len(copies)])
    with pytest.raises(InputError, match=r"documents of inputs/\S+ are also in other inputs"):
        run_jobs()
    assert not Path("output/train.2.filelist" if is_added else "output/train.filelist").exists()
    run_jobs("--allow-duplicates")
    text = "".join(read_documents("train") + read_documents("held-out"))
    assert sorted(text) == sorted("".join(2 * DOCUMENTS[:800]))
    write_input("new.jsonl", DOCUMENTS[800:900])
    run_jobs()  # The copies are all finished.


def test_inputs_that_share_some_documents_are_accepted(capsys):
    write_input("a.jsonl", DOCUMENTS[:600] * 2)
    write_input("b.jsonl", DOCUMENTS[400:1_000])
    run_prepare()
    assert "warning: about 4" in capsys.readouterr().err


@pytest.mark.xfail(strict=True, reason="the larger input's sample has none of the subset's keys")
def test_small_subset_of_another_input_is_refused():
    write_input("all.jsonl")
    write_input("subset.jsonl", DOCUMENTS[7::40])
    with pytest.raises(InputError, match="also in other inputs"):
        run_prepare()


@pytest.mark.parametrize("parts", [[()], [("--part", "1/2"), ("--part", "2/2")]])
def test_added_input_cannot_mix_the_splits_of_an_earlier_release(monkeypatch, parts):
    def add_input(documents, output):
        shutil.copytree("output", output)
        write_input("b.jsonl", documents)
        for part in parts:
            run_prepare(*part, output=output)

    write_input("a.jsonl", DOCUMENTS[:100])
    with monkeypatch.context() as patch:
        patch.setattr(prepare._PrepareJob, "_get_version", lambda _, group_index: 5)
        run_prepare()
    path = Path("output/prepare.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"version": 5}))
    held_out, outcomes = set(read_documents("held-out")), set()
    for index, document in enumerate(DOCUMENTS[:40]):
        try:
            add_input([*DOCUMENTS[100:120], document], output := f"output-{index}")
        except InputError as error:
            assert "held-out ones could be trained on" in str(error)
            assert not list(Path(output).glob("*-000001.npy"))
            outcomes.add(("refused", document in held_out))
        else:
            assert not {*read_documents("train", output)} & {*read_documents("held-out", output)}
            outcomes.add(("accepted", document in held_out))
    assert outcomes == {("refused", True), ("refused", False), ("accepted", False)}


def test_source_code_may_have_the_name_of_metadata():
    write_input("a.txt")
    Path("inputs/manifest.json").write_text('{"name": "barge"}')
    run_prepare("--format", "text")
    assert '{"name": "barge"}' in "".join(read_documents("train") + read_documents("held-out"))


def test_sample_corpus_may_have_copies(monkeypatch, capsys):
    for name in ("a.txt", "b.txt"):
        write_input(name, DOCUMENTS[:100])
    monkeypatch.setattr(sample, "list_sample_files", lambda: list_files(["inputs/*"]))
    call_command("prepare", "--sample", "--output", "output", *OPTIONS)
    sample.write_sample_corpus(Path("library"), 257)
    assert "warning" not in capsys.readouterr().err


def test_equal_documents_have_one_split_in_every_job_and_command(capsys):
    generator = random.Random(0)
    write_input("a.jsonl", (repeated := generator.choices(DOCUMENTS[:100], k=200)) + DOCUMENTS)
    write_input("b.parquet", generator.sample(DOCUMENTS, len(DOCUMENTS)))
    run_prepare("--allow-duplicates")
    for part in ("3/3", "1/3", "2/3"):
        run_prepare("--allow-duplicates", "--part", part, output="array")
    expected = read_files("output")
    assert read_files("array") == expected
    state = json.loads(expected["prepare.json"])
    unfinished_state = state | {"is_complete": False, "groups": [], "parts": state["parts"][:3]}
    Path("output/prepare.json").write_text(json.dumps(unfinished_state))
    for path in [*Path("output").glob("*-000001.npy"), *Path("output").glob("*-000005.npy")]:
        path.unlink()
    run_prepare("--allow-duplicates")
    assert read_files("output") == expected
    write_input("c.jsonl.gz", DOCUMENTS[::-1])
    run_prepare("--allow-duplicates")
    run_prepare()  # It adds no input.
    assert "warning: about 6" in capsys.readouterr().err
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


def test_token_file_in_another_width_and_a_merged_one_are_refused(tmp_path):
    np.save("inputs/a.npy", (tokens := generate_tokens(70_000, 200)).astype("<u2"))
    np.save("inputs/b.npy", tokens.astype("<i8"))
    with pytest.raises(InputError, match=r"b\.npy has the same tokens as .*a\.npy"):
        open_new_corpus(tmp_path, "inputs/*.npy")
    np.save("inputs/b.npy", np.append(tokens, tokens[::-1]).astype("<u2"))
    with pytest.raises(InputError, match=r"b\.npy begins with the tokens of .*a\.npy"):
        open_new_corpus(tmp_path, "inputs/*.npy")
