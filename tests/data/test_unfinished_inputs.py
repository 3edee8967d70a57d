"""Files that other tools left unfinished, or wrote with other tokenizers, are refused."""

from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest

from burstmesh.data.corpus import open_corpus
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.support.runs import create_run, generate_tokens


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def expect_refusal(message):
    return pytest.raises(InputError, match=message) if message else nullcontext()


def open_new_corpus(*patterns, vocab_size=300, **data):
    data = {"files": list(patterns), "dtype": None, **data}
    run = create_run(Path.cwd(), model={"vocab_size": vocab_size}, data=data)
    return open_corpus(run, Path("manifest.bin"), is_new_run=True)


def add_source(first_pattern, pattern):
    amendment = {
        "from_step": 2,
        "data": {"sources": [{"name": "b", "files": [pattern], "weight": 1}]},
    }
    data = {"files": [first_pattern], "dtype": None}
    run = create_run(Path.cwd(), data=data, amendments=[amendment])
    open_corpus(run, Path("first.bin"), is_new_run=True).pin_amendments(run.amendments)


@pytest.mark.parametrize(
    ("token_count", "start", "stop", "token", "is_refused"),
    [
        (500_000, 50_000, 500_000, 0, True),
        (500_000, 0, 40_000, 0, True),
        (500_000, 100_000, 170_000, 0, True),
        (500_000, 100_000, 300_000, 7, True),
        (500_000, 490_000, 500_000, 7, True),
        (30_000, 5_000, 20_000, 0, True),
        (6_000, 600, 6_000, 0, True),
        (500_000, 492_000, 500_000, 0, False),
        (2_000_000, 100_000, 200_000, 7, False),
    ],
)
def test_unwritten_part_is_refused(token_count, start, stop, token, is_refused):
    tokens = generate_tokens(token_count, 101).astype(np.uint16)
    np.save("a.npy", tokens[:100])
    tokens[start:stop] = token
    np.save("b.npy", tokens)
    message = is_refused and rf"b\.npy has a run of .* with id {token},"
    with expect_refusal(message):
        open_new_corpus("*.npy")
    with expect_refusal(message):
        add_source("a.npy", "b.npy")
    run = create_run(Path.cwd(), data={"files": ["b.npy"]})
    assert open_corpus(run, Path("stored.bin")).streams[0].token_count == token_count


def write_datatrove_file(name, tokenizer_name, seed):
    generate_tokens(500, 101, seed).astype("<u2").tofile(name)
    Path(f"{name}.metadata").write_text(f"{tokenizer_name}|2\n500\n500 T")


@pytest.mark.parametrize(
    ("second_name", "message"),
    [
        ("first.json", None),
        ("copy.json", None),
        ("other.json", "have different tokenizers: id 257"),
        ("absent.json", r"b\.ds.*a\.ds.* 'absent\.json' cannot be loaded"),
    ],
)
def test_tokenizers_of_datatrove_files_are_compared(second_name, message):
    for name, text in {"first": "aa", "copy": "aa", "other": "bb"}.items():
        train_tokenizer([text], 258).save(f"{name}.json")
    write_datatrove_file("a.ds", "first.json", 0)
    write_datatrove_file("b.ds", second_name, 1)
    with expect_refusal(message):
        add_source("a.ds", "b.ds")
    with expect_refusal("data.tokenizer = .* have different tokenizers"):
        open_new_corpus("a.ds", tokenizer="other.json")
    with expect_refusal(message):
        open_new_corpus("*.ds")


def test_llmc_files_of_two_tokenizers_are_refused():
    for name, header, dtype, offset in (
        ("a.bin", [20240520, 1, 500], "<u2", 0),
        ("b.bin", [20240801, 7, 500], "<u4", 128_000),
    ):
        tokens = (generate_tokens(500, 101) + offset).astype(dtype)
        Path(name).write_bytes(np.int32(header).tobytes().ljust(1024, b"\0") + tokens.tobytes())
    with expect_refusal("GPT-2, and b.bin that of Llama 3"):
        open_new_corpus("?.bin", vocab_size=128_256)


def write_inputs(*names):
    for path in map(Path, names):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("text")


@pytest.mark.parametrize(
    "name",
    [
        "_temporary/0/attempt_1/a.jsonl",
        "__magic/job-1/a.txt",
        "_delta_log/0.json",
        "_old/a.parquet",
        "_metadata.parquet",
        "b.txt.part",
        "b.txt._COPYING_",
        "a.txt~",
        "metadata/v1.metadata.json",
        "f1-0_0-21-28_20260101120000.parquet",
    ],
)
def test_input_that_is_no_data_is_refused_unless_it_is_named(name):
    write_inputs("table/a.txt", f"table/{name}")
    for argument in ("table", "table/*", "t*"):
        with expect_refusal(f"matches table/{name}, but"):
            list_inputs([argument], Path("output"))
    assert list_inputs([f"table/{name}"], Path("output")).files


def test_ordinary_names_with_an_underscore_are_inputs():
    names = ["_posts/a.md", "__init__.py", "_year=2026/a.parquet", "only.bak"]
    write_inputs(*(f"_temporary/{name}" for name in names))
    assert len(list_inputs(["_temporary"], Path("output")).files) == len(names)


def test_uncommitted_token_file_is_refused():
    Path("tokens/_temporary").mkdir(parents=True)
    for seed, name in enumerate(["a", "_temporary/a"]):
        np.save(f"tokens/{name}.npy", generate_tokens(500, 101, seed))
    with expect_refusal("'_temporary' marks the output of an unfinished job"):
        open_new_corpus("tokens/**/*.npy")
