"""CSV and JSON arrays as people and spreadsheets save them, and Parquet in large row groups."""

import errno
import gzip
import json
import os
import tracemalloc
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from burstmesh.data import record_streams
from burstmesh.data.files import list_files
from burstmesh.data.text import TextOptions, read_passages
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.model.huggingface.output_files import stage_export
from tests.support.guests import call_command

DOCUMENTS = ['A "barge", or two; three', "café\n\n🙂 ]}"]
CELLS = ['"A ""barge"", or two; three"', '"café\n\n🙂 ]}"']
RECORDS = [{"id": 1.5e10, "text": text, "tags": [None, {"a": True}]} for text in DOCUMENTS]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def format_table(delimiter=",", header=("id", "text", "label")):
    rows = [header, *((str(index), cell, "x") for index, cell in enumerate(CELLS))]
    return "".join(delimiter.join(row) + "\n" for row in rows)


def read_documents(name, text=None, on_malformed=None):
    if text is not None:
        Path(name).write_bytes((gzip.compress if name.endswith(".gz") else bytes)(text.encode()))
    (file,) = list_files([name])
    passages = read_passages(file, TextOptions(None, None, False), None, on_malformed)
    return [passage.text for passage in passages]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *(("a.csv", format_table(delimiter)) for delimiter in (",", ";", "|", ", ")),
        ("a.tsv.gz", format_table("\t")),
        ("a.csv", "\ufeffsep=;\r\n" + format_table(";").replace("\n", "\r\n")),
        ("a.csv", "Barges,,\n,,\n" + format_table(header=('"ID"', '"Text "', "")) + ",,\n\n3,,x"),
        ("a.csv", format_table().replace("x\n", "x,,\n") + "\ufeffid,text,label\n"),
        ("a.csv", f"text\n{DOCUMENTS[0]}\n{CELLS[1]}\n"),
        ("a.json", json.dumps(RECORDS)),
        ("a.json.gz", json.dumps(RECORDS, indent=2, ensure_ascii=False)),
        ("a.json", "\ufeff\r\n" + json.dumps([*DOCUMENTS, None])),
        ("a.json", f"[]{json.dumps(RECORDS[:1])}\n\ufeff{json.dumps(RECORDS[1:])}\n"),
    ],
)
def test_variants_give_the_same_documents(name, text):
    assert read_documents(name, text) == DOCUMENTS


def test_array_may_be_cut_into_blocks_anywhere(monkeypatch):
    text = json.dumps([*RECORDS, 1.25e-30, -np.inf, *RECORDS], indent=1)
    for size in range(1, 200):
        monkeypatch.setattr(record_streams, "_BLOCK_CHARACTERS", size)
        reasons = []
        assert read_documents("a.json", text, reasons.append) == 2 * DOCUMENTS
        assert len(reasons) == 2 and "element 3: field 'text' is float" in reasons[0]


def test_truncated_array_is_never_complete():
    text = json.dumps(RECORDS)
    for length in range(1, len(text)):
        with pytest.raises(InputError, match=r"a\.json, element \d: invalid JSON array"):
            read_documents("a.json", text[:length], lambda reason: None)


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("a.csv", "id,body\n1,text\n2,b\n", r"no column 'text'.*\['id', 'body'\]"),
        ("a.csv", "text\na\0\0\n", "contains NUL bytes"),
        ("a.csv", "text,Text\na,b\n", "several columns named 'text'"),
        ("a.csv", "id,text\n1,a, b\n", "line 2: expected 2 cells, got 3"),
        ("a.csv", 'text,id\n"a\nb",1\nc\nd,2\n', "line 4: expected 2 cells, got 1"),
        ("a.csv", 'id,text\n1,a\n2,"b\n3,c\n', "line 3: invalid CSV"),
        ("a.json", '[{"text": "a"} {"text": "b"}]', "element 2: invalid JSON array"),
        ("a.json", '[{"text": "a"},]', "element 2: invalid JSON array"),
    ],
)
def test_ambiguous_input_is_refused(name, text, message):
    with pytest.raises(InputError, match=message):
        read_documents(name, text)


@pytest.mark.parametrize("name", ["a.csv", "a.json"])
def test_job_array_equals_one_job_on_json_lines(name):
    Path(name).write_text(format_table() if name == "a.csv" else json.dumps(RECORDS))
    Path("a.jsonl").write_text("\n".join(map(json.dumps, RECORDS)))
    call_command("prepare", "a.jsonl", "--vocab-size", 260, "--output", "expected")
    for part in ("1/2", "2/2"):
        call_command("prepare", name, "--vocab-size", 260, "--output", "output", "--part", part)
    files = [Path(output, "train-000000.npy").read_bytes() for output in ("expected", "output")]
    assert files[0] == files[1]


@pytest.mark.parametrize(("document_bytes", "row_group_size"), [(2_000, None), (200_000, 5)])
def test_parquet_memory_does_not_depend_on_row_groups(document_bytes, row_group_size):
    count, generator = 60_000_000 // document_bytes, np.random.default_rng(0)
    texts = [generator.bytes(document_bytes // 2).hex() for _ in range(count)]
    table = pyarrow.table({"text": texts})
    pyarrow.parquet.write_table(table, "a.parquet", row_group_size=row_group_size)
    initial_bytes = pyarrow.total_allocated_bytes()
    passages = read_passages(*list_files(["a.parquet"]), TextOptions(None, None, False))
    tracemalloc.start()
    try:
        sizes = [pyarrow.total_allocated_bytes() - initial_bytes for _ in passages]
        python_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert len(sizes) == count and max(sizes) + python_bytes < 30_000_000


@pytest.mark.parametrize("call", ["os.fsync", "os.replace", "fcntl.flock"])
def test_error_of_the_file_system_names_the_path_and_the_operation(monkeypatch, call):
    def raise_error(*arguments):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    Path("output").mkdir()
    monkeypatch.setattr(call, raise_error)
    operation = {"os.fsync": "fsync", "os.replace": "rename", "fcntl.flock": "flock"}[call]
    with (
        pytest.raises(InputError, match=rf"^output\S*: Function not implemented \(in {operation}"),
        stage_export(Path("output")),
    ):
        replace_file(Path("output/file"), b"")
