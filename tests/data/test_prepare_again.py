"""A repeated `prepare` succeeds only if its output holds the tokens of the present input."""

import json
import os
from pathlib import Path

import pytest
from blake3 import blake3
from msgspec import msgpack

from burstmesh.data import prepare, prepare_batches
from burstmesh.data.files import list_files
from burstmesh.data.prepare_state import PrepareOptions, find_prepared_corpora
from burstmesh.data.tokenizer import PassageEncoder, train_tokenizer
from burstmesh.errors import InputError
from tests.support.held_out_split import use_version_4_split

LINES = [json.dumps({"text": f"Call 555-{index:04d} at dawn. " * 10}) for index in range(400)]


@pytest.fixture(autouse=True)
def create_job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 15_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 4_000)
    write_input(LINES)
    train_tokenizer(["Call at dawn"], 260).save("source.json")


def write_input(lines):
    Path("input.jsonl").write_text("\n".join(lines))


def read_output(name="output"):
    return {path.name: path.read_bytes() for path in Path(name).iterdir()}


def run_prepare(name="output", **options):
    options = PrepareOptions(held_out_fraction=0.1, **options or {"tokenizer": "source.json"})
    prepare.prepare_corpus(list_files(["input.jsonl"]), Path(name), options)
    return read_output(name)


def redact_line(index):
    return [*LINES[:index], LINES[index].replace("555", "XXX"), *LINES[index + 1 :]]


@pytest.mark.parametrize(
    "lines",
    [redact_line(0), redact_line(300), redact_line(399), LINES[:-1], LINES[:50], LINES * 2],
)
@pytest.mark.parametrize("options", [{}, {"vocab_size": 260}])
def test_edited_input_is_refused(lines, options):
    expected, status = run_prepare(**options), os.stat("input.jsonl")
    write_input(lines)
    os.utime("input.jsonl", ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(InputError, match="output was prepared with other input text"):
        run_prepare(**options)
    assert read_output() == expected


def test_edited_tokenizer_is_refused():
    run_prepare()
    train_tokenizer(["Zwei Boote"], 260).save("source.json")
    with pytest.raises(InputError, match=r"another version of the tokenizer source\.json"):
        run_prepare()


@pytest.mark.parametrize("options", [{}, {"vocab_size": 260}])
def test_missing_output_is_written_again_and_modified_output_is_refused(options):
    expected = run_prepare(**options)
    assert len(expected) >= 10
    for name in expected.keys() - {"prepare.json"}:
        path = Path("output", name)
        path.write_bytes(expected[name][:-1] + b"\x7f")
        with pytest.raises(InputError, match=f"{name} differs from what this input gives"):
            run_prepare(**options)
        path.unlink()
        assert run_prepare(**options) == expected
    Path("output/train-000099.npy").touch()
    with pytest.raises(InputError, match=r"train-000099\.npy was not prepared from this input"):
        run_prepare(**options)


def test_missing_output_is_not_written_from_edited_input():
    run_prepare()
    os.remove("output/train-000000.npy")
    write_input(redact_line(0))
    with pytest.raises(InputError, match="other input text"):
        run_prepare()
    assert "train-000000.npy" not in read_output()


def test_job_resumes_after_an_invalid_line_is_corrected(monkeypatch):
    expected = run_prepare("expected")
    write_input([*LINES[:-1], "{"])
    with pytest.raises(InputError, match="line 400"):
        run_prepare()
    parts = json.loads(read_output()["prepare.json"])["parts"]
    batch_line_count = -(-4_000 // len(json.loads(LINES[0])["text"]))
    finished_line_count = batch_line_count * sum(part["batch_count"] for part in parts)
    write_input(LINES)
    encode_passages, passage_counts = PassageEncoder.encode_passages, []

    def count_passages(self, passages):
        passage_counts.append(len(passages))
        return encode_passages(self, passages)

    monkeypatch.setattr(PassageEncoder, "encode_passages", count_passages)
    assert run_prepare() == expected
    assert 0 < sum(passage_counts) == len(LINES) - finished_line_count < len(LINES)


def test_version_1_directory_is_read_and_verified(monkeypatch):
    with monkeypatch.context() as patch:
        use_version_4_split(patch)
        expected = run_prepare(vocab_size=260)
    options = {"tokenizer": None, "vocab_size": 260, "eos_token": None, "field": "text"}
    state = {
        "version": 1,
        "options": options | {"held_out_fraction": 0.1},
        "input_hash": "0" * 64,
        "position": {"file_index": 1, "passage_index": 0, "byte_count": 93_199},
        "part_count": 5,
        "vocab_size": 260,
        "is_complete": True,
    }
    Path("output/prepare.json").write_text(json.dumps(state))
    (corpus,) = find_prepared_corpora(list_files(["output/*.npy"]))
    assert corpus.eos_token == "<|endoftext|>"
    actual = run_prepare(vocab_size=260)
    for files in (actual, expected):
        files["prepare.json"] = json.loads(files["prepare.json"]) | {
            "legacy_group_count": None,
            "version_4_group_count": None,
            "version_5_group_count": None,
        }
    assert actual == expected

    Path("output/prepare.json").write_text(json.dumps(state))
    write_input(redact_line(399))
    with pytest.raises(InputError, match="differs from what this input gives"):
        run_prepare(vocab_size=260)


def test_version_2_directory_resumes_without_tokenizing_its_parts_again(monkeypatch):
    with monkeypatch.context() as patch:
        use_version_4_split(patch)
        expected = run_prepare()
    state = json.loads(expected["prepare.json"])
    passages = [(json.loads(line)["text"], True) for line in LINES]
    batches = iter(passages[start : start + 18] for start in range(0, len(passages), 18))
    for part in state["parts"]:
        hashes = [
            blake3(msgpack.encode(next(batches))).digest() for _ in range(part["batch_count"])
        ]
        part["text_hash"] = blake3(b"".join(hashes)).hexdigest(16)
        del part["text_hash_version"], part["spelled_token_count"]
    del state["groups"], state["options"]["keep_special_tokens"]
    state["version"] = 2

    Path("output/prepare.json").write_text(json.dumps(state))
    with monkeypatch.context() as patch:
        patch.setattr(PassageEncoder, "encode_passages", None)
        assert json.loads(run_prepare()["prepare.json"])["groups"]
    unfinished_state = state | {"is_complete": False, "parts": state["parts"][:2]}
    Path("output/prepare.json").write_text(json.dumps(unfinished_state))
    assert run_prepare() | {"prepare.json": b""} == expected | {"prepare.json": b""}
