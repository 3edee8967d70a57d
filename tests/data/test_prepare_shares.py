"""Job arrays, added inputs and malformed records of `prepare`."""

import gzip
import json
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from burstmesh.data import prepare, prepare_batches, prepare_shares
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_shares import PendingShares, Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import PassageEncoder, load_tokenizer, train_tokenizer
from burstmesh.errors import InputError
from tests.support.held_out_split import assert_documents
from tests.support.runs import run_cli

DOCUMENTS = [f"Barge {index} left the café. " * (1 + index**3 % 29) for index in range(300)]
OPTIONS = PrepareOptions(tokenizer="source.json", held_out_fraction=0.1, allow_duplicates=True)
JOB_OPTIONS = PrepareOptions(vocab_size=270, held_out_fraction=0.1, allow_duplicates=True)
# The command with small sizes. It kills itself before its `argv[1]`th rename to a name that
# matches `argv[2]`, unless that index is 0.
JOB_PROGRAM = """
import fnmatch, os, signal, sys
from burstmesh.cli.main import main
from burstmesh.data import prepare, prepare_batches, prepare_shares
prepare.PART_TOKENS, prepare_batches.BATCH_CHARACTERS = 15_000, 4_000
prepare_shares._CHUNK_CHARACTERS = 9_000
remaining_count, pattern = int(sys.argv.pop(1)), sys.argv.pop(1)
def count_renames(event, arguments):
    global remaining_count
    if event == "os.rename" and fnmatch.fnmatch(str(arguments[1]), f"*output/{pattern}"):
        if (remaining_count := remaining_count - 1) == 0:
            os.kill(os.getpid(), signal.SIGKILL)
sys.addaudithook(count_renames)
main()
"""


@pytest.fixture(autouse=True)
def create_job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 15_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    monkeypatch.setattr(prepare_shares, "_CHUNK_CHARACTERS", 9_000)
    train_tokenizer(DOCUMENTS, 270).save("source.json")
    Path("inputs").mkdir()


@pytest.fixture
def encoded_lengths(monkeypatch):
    """The length of each passage that is tokenized."""
    encode_passages, lengths = PassageEncoder.encode_passages, []

    def record_passages(self, passages):
        lengths.extend(len(passage.text) for passage in passages)
        return encode_passages(self, passages)

    monkeypatch.setattr(PassageEncoder, "encode_passages", record_passages)
    return lengths


def format_lines(documents, line_end="\n"):
    lines = (json.dumps({"text": text}, ensure_ascii=False) + line_end for text in documents)
    return "".join(lines).encode()


def write_input(name, documents=DOCUMENTS):
    path = Path("inputs", name)
    if name.endswith(".parquet"):
        pyarrow.parquet.write_table(pyarrow.table({"text": documents}), path, row_group_size=7)
    elif name.endswith(".txt"):
        path.write_text("\n".join(documents))
    else:
        content = format_lines(documents)
        path.write_bytes(gzip.compress(content) if name.endswith(".gz") else content)


def write_mixed_inputs(has_distinct_texts=False):
    for name in ("a.jsonl", "b.jsonl.gz", "d.txt", "e.parquet"):
        prefix = name[0] if has_distinct_texts else ""
        write_input(name, [prefix + text for text in DOCUMENTS])
    for index in range(20):
        write_input(f"c-{index:02d}.txt", DOCUMENTS[index : index + index % 3])


def read_output(name="output"):
    return {path.name: path.is_file() and path.read_bytes() for path in Path(name).iterdir()}


def run_single(name="expected", options=OPTIONS, **keywords):
    prepare_corpus(list_files(["inputs/*"]), Path(name), options, **keywords)
    return read_output(name)


def run_share(number, total, options=OPTIONS, name="output", **keywords):
    files = list_files(["inputs/*"])
    return prepare_share(files, Path(name), options, Share(number, total), **keywords)


def run_jobs(*jobs, pattern="*"):
    """Run each (part, index of the fatal rename) in a process, and return their exit statuses."""
    options = ["--vocab-size", "270", "--held-out-fraction", "0.1", "--threads", "1"]
    command = ["prepare", "inputs", "--output", "output", *options, "--allow-duplicates", "--part"]
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", JOB_PROGRAM, str(rename_index), pattern, *command, part]
        )
        for part, rename_index in jobs
    ]
    return [process.wait() for process in processes]


def test_concurrent_parts_that_store_equal_chunks_give_the_corpus_of_one_job():
    write_mixed_inputs()
    expected = run_single(options=JOB_OPTIONS)
    assert run_jobs(("1/3", 0), ("2/3", 0), ("3/3", 0)) == [0, 0, 0]
    assert read_output() == expected


def test_concurrent_parts_with_kills_give_the_corpus_of_one_job():
    # A job skips the chunks that another has stored, so equal texts would vary its rename count.
    write_mixed_inputs(has_distinct_texts=True)
    expected = run_single(options=JOB_OPTIONS)
    assert len(expected) > 20
    assert run_jobs(("0/3", 0), ("1/3", 3), ("2/3", 0)) == [0, -signal.SIGKILL, 0]
    assert not list(Path("output").glob("*.npy"))
    assert run_jobs(("1/3", 5), pattern="*.npy*") == [-signal.SIGKILL]
    assert 0 < len(list(Path("output").glob("[th]*.npy"))) < len(expected) - 2
    assert run_jobs(("1/3", 0), ("1/3", 0), ("3/3", 0)) == [0, 0, 0]
    assert read_output() == expected


def test_parts_that_store_equal_chunks_may_be_killed():
    write_mixed_inputs()
    expected = run_single(options=JOB_OPTIONS)
    assert run_jobs(("1/3", 3)) == [-signal.SIGKILL]
    assert len(list(Path("output").glob(".*/*.npz"))) == 2
    # Every job renames at least its index, whichever chunks the others have stored.
    assert run_jobs(("1/3", 0), ("2/3", 1), ("3/3", 0)) == [0, -signal.SIGKILL, 0]
    assert run_jobs(("2/3", 5), pattern="*.npy*") == [-signal.SIGKILL]
    assert 0 < len(list(Path("output").glob("[th]*.npy"))) < len(expected) - 2
    assert run_jobs(("1/3", 0), ("2/3", 0), ("3/3", 0)) == [0, 0, 0]
    assert read_output() == expected


@pytest.mark.parametrize("name", ["a.jsonl", "a.jsonl.gz", "a.parquet", "a.txt"])
def test_one_input_is_divided_evenly_and_tokenized_once(name, encoded_lengths):
    write_input(name, DOCUMENTS * 3)
    expected, total_length = run_single(), sum(encoded_lengths)
    share_lengths = []
    for number in (3, 1, 4, 2):
        encoded_lengths.clear()
        result = run_share(number, 4)
        assert isinstance(result, PendingShares) == (number != 2)
        share_lengths.append(sum(encoded_lengths))
    assert read_output() == expected
    assert sum(share_lengths) <= total_length
    assert max(share_lengths) < total_length / 3


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r", "\n\n\ufeff"])
def test_share_may_begin_at_any_byte(line_end):
    content = format_lines(["é", "quay", "\u2028\x85"], line_end)
    Path("inputs/a.jsonl").write_bytes(content)
    Path("inputs/b.jsonl").touch()
    total = len(content) + 3
    for number in range(1, total + 1):
        run_share(number, total)
    assert read_output() == run_single()


def test_correction_of_one_input_keeps_the_chunks_of_the_others(encoded_lengths):
    for index, name in enumerate("abcd"):
        write_input(f"{name}.jsonl", DOCUMENTS[index::4])
    with open("inputs/d.jsonl", "a") as stream:
        stream.write("{")
    assert run_share(1, 2) == PendingShares([2], 0)
    with pytest.raises(InputError, match=r"d\.jsonl, line 76: .*--skip-malformed"):
        run_share(2, 2)
    write_input("d.jsonl", DOCUMENTS[3::4])
    encoded_lengths.clear()
    assert run_share(2, 2) == PendingShares([1], 1)
    run_share(1, 2)
    assert len(encoded_lengths) < len(DOCUMENTS) / 3
    assert read_output() == run_single()


def test_parts_of_other_text_are_never_combined():
    write_input("a.jsonl")
    run_share(1, 2)
    write_input("a.jsonl", [text.replace("Barge", "XXXXX") for text in DOCUMENTS])
    assert run_share(2, 2) == PendingShares([1], 1)
    run_share(1, 2)
    assert read_output() == run_single()
    write_input("a.jsonl")
    with pytest.raises(InputError, match="other input text"):
        run_share(1, 2)


def test_corrupt_chunk_is_reported_and_made_again():
    write_input("a.jsonl")
    run_share(1, 2)
    path = next(Path("output").glob(".*/*.npz"))
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(InputError, match=f"{path.name}.*run part 1 again"):
        run_share(2, 2)
    path.unlink()
    run_share(1, 2)
    assert read_output() == run_single()


@pytest.mark.parametrize("options", [OPTIONS, PrepareOptions(vocab_size=270)])
def test_added_inputs_get_new_files(options, encoded_lengths):
    write_input("b.jsonl", DOCUMENTS[:200])
    earlier = run_single("output", options)
    run_single("expected", options)
    write_input("a.jsonl", DOCUMENTS[200:250])
    write_input("c.jsonl.gz", DOCUMENTS[250:])
    encoded_lengths.clear()
    expected = run_single("expected", options)
    assert len(encoded_lengths) == 100
    assert earlier.items() - expected.items() == {("prepare.json", earlier["prepare.json"])}
    encodings = load_tokenizer("expected/tokenizer.json").encode_batch(DOCUMENTS)
    assert_documents("expected", [encoding.ids for encoding in encodings], 0)
    for number in (2, 1, 2, 1):
        run_share(number, 2, options)
    assert read_output() == run_single("expected", options) == expected
    Path("inputs/a.jsonl").unlink()
    with pytest.raises(InputError, match=r"other input text, from a\.jsonl"):
        run_single("expected", options)


def test_malformed_records_are_skipped_and_counted_once():
    write_input("clean.jsonl", DOCUMENTS * 2)
    expected = run_single()
    Path("inputs/clean.jsonl").unlink()
    malformed_lines = [b"{", b"[1]", b'{"body": "a"}', b'{"text": 1}', b'{"text": "\xe9"}']
    content = b"".join(
        format_lines(DOCUMENTS[60 * index : 60 * index + 60]) + line + b"\n"
        for index, line in enumerate(malformed_lines)
    )
    Path("inputs/a.jsonl.gz").write_bytes(gzip.compress(content, 0))
    Path("inputs/b.jsonl").write_bytes(content)
    invalid_strings = pyarrow.array([b"\xe9"]).view(pyarrow.string())
    pyarrow.parquet.write_table(pyarrow.table({"text": invalid_strings}), "inputs/c.parquet")
    with pytest.raises(InputError, match=r"a\.jsonl\.gz, line 61"):
        run_single("output")
    states = [run_share(number, 5, skips_malformed=True) for number in range(1, 6)]
    assert states[-1].groups[0].skipped_record_count == 11
    assert read_output() == run_single("single", skips_malformed=True)
    assert read_output() | {"prepare.json": b""} == expected | {"prepare.json": b""}
    command = ("prepare", "inputs", "--tokenizer", "source.json", "--output", "command")
    command += ("--allow-duplicates",)
    assert "skipped 11 malformed records" in run_cli(*command, "--skip-malformed").stderr


@pytest.mark.parametrize("part", ["3/2", "0/0", "1", "-1/2", ""])
def test_invalid_part(part):
    command = ("prepare", "--sample", "--vocab-size", 257, "--output", "output", f"--part={part}")
    assert "expected I/N" in run_cli(*command, expected_status=2).stderr
