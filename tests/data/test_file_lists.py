"""A new source on an HTTP server names its files, directly or in a file list."""

from pathlib import Path

import pytest

from burstmesh.data import prepare, prepare_batches
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run


def prepare_inputs(*names):
    for name in names:
        Path(name).write_text("".join(f'{{"text": "{name} {i}"}}\n' for i in range(300)))
    prepare.prepare_corpus(list_files(names), Path("output"), PrepareOptions(vocab_size=257))


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 1_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 500)
    prepare_inputs("a.jsonl")
    with serve_directory(tmp_path) as server:
        yield server


def compute_digest(pattern):
    Path("manifest.bin").unlink(missing_ok=True)
    run = create_run(Path.cwd(), model={"vocab_size": 257}, data={"files": [pattern]})
    return open_corpus(run, Path("manifest.bin"), is_new_run=True).digest


def test_list_keeps_its_files_when_inputs_are_added(server):
    expected = compute_digest("output/train*")
    prepare_inputs("a.jsonl", "b.jsonl")
    assert compute_digest(f"{server.url}/output/train.filelist") == expected
    listed = list_files(["output/train.filelist", "output/train.2.filelist"])
    assert listed == list_files(["output/train-*.npy"])


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no file matches"),
        ("train-000000.npy\n", "lacks .* such as train-000001.npy"),
        ('<a href="/login">Sign in to read /output/</a>', "which its directory lacks"),
    ],
)
def test_damaged_list_is_refused(server, content, message):
    Path("output/train.filelist").write_text(content)
    with pytest.raises(InputError, match=message):
        compute_digest(f"{server.url}/output/train.filelist")


def test_names_in_a_list_are_literal(server):
    Path("output/C# [a]?.txt").write_text("text")
    Path("texts.filelist").write_bytes(b"\xef\xbb\xbfoutput/C# [a]?.txt\r\n\r\n")
    for pattern in ("texts.filelist", f"{server.url}/texts.filelist"):
        (file,) = list_inputs([pattern], Path("new")).files
        assert file.read_range(0, file.size) == b"text"


@pytest.mark.parametrize("path", ["*.jsonl", "output/"])
def test_new_input_needs_no_directory_index(server, path):
    with pytest.raises(InputError, match="needs the directory index of an HTTP server"):
        list_inputs([f"{server.url}/{path}"], Path("new"))
    assert list_inputs([f"{server.url}/*.jsonl"], Path("output")).files
