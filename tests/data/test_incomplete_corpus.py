"""A new run refuses token files that are empty, too wide, missing or unfinished."""

import json
import struct

import numpy as np
import pytest

from burstmesh.data import manifest, prepare, prepare_batches, prepare_output
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens

TOKENS = generate_tokens(500, 101).astype("<u2")
LLMC_FILE = struct.pack("<3i", 20240520, 1, 500).ljust(1024, b"\0") + TOKENS.tobytes()


@pytest.fixture(autouse=True)
def use_small_parts(monkeypatch):
    monkeypatch.setattr(prepare, "PART_TOKENS", 2_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 1_000)


def open_tokens(directory, *patterns, is_new_run=True, vocab_size=300, **data):
    data = {"files": list(patterns), "dtype": None} | data
    run = create_run(directory, data=data, model={"vocab_size": vocab_size})
    (directory / "manifest.bin").unlink(missing_ok=True)
    return open_corpus(run, directory / "manifest.bin", is_new_run).streams[0]


def run_prepare(directory, names="a", share=None):
    for name in names:
        lines = (json.dumps({"text": f"Barge {name}{index} left. " * 5}) for index in range(200))
        (directory / f"{name}.jsonl").write_text("\n".join(lines))
    files = list_files([f"{directory}/*.jsonl"])
    arguments = (files, directory / "output", PrepareOptions(vocab_size=260))
    prepare.prepare_share(*arguments, share) if share else prepare.prepare_corpus(*arguments)


@pytest.mark.parametrize(
    "contents",
    [
        {"b.npy": b""},
        {"b.bin": b"", "c.bin": LLMC_FILE},
        {"b.ds": b"", "b.ds.metadata": b"gpt2|2\n500\n1 kT"},
        {"b.ds": b"", "b.ds.index": struct.pack("<Q", 500)},
    ],
    ids=["npy", "llm.c", "metadata", "index"],
)
def test_truncation_to_zero_bytes_is_refused_unless_the_run_has_begun(tmp_path, contents):
    (tmp_path / "tokens").mkdir()
    np.save(tmp_path / "tokens/a.npy", TOKENS[::-1])
    (tmp_path / "tokens/_SUCCESS").touch()
    open_tokens(tmp_path, "tokens/*")
    for name, content in contents.items():
        (tmp_path / "tokens" / name).write_bytes(content)
    with pytest.raises(InputError, match=r"b\.\w+ is truncated: it has 0 bytes"):
        open_tokens(tmp_path, "tokens/*")
    assert open_tokens(tmp_path, "tokens/*", is_new_run=False).token_count >= 500


@pytest.mark.parametrize(("stored", "configured"), [("<i8", "uint32"), ("<u4", "uint16")])
def test_wider_ids_of_a_large_vocabulary_are_refused(tmp_path, stored, configured):
    tokens = np.append(65_536, TOKENS.astype(stored)).astype(stored)
    tokens.tofile(tmp_path / "wide.bin")
    with pytest.raises(InputError, match=f"wider than data.dtype = '{configured}'"):
        open_tokens(tmp_path, "wide.bin", vocab_size=128_256, dtype=configured)
    tokens.astype("<u4").tofile(tmp_path / "wide.bin")
    assert open_tokens(tmp_path, "wide.bin", vocab_size=128_256, dtype="uint32").token_count == 501


def test_prepared_corpus_with_a_missing_file_is_refused(tmp_path):
    run_prepare(tmp_path)
    (tmp_path / "output/train-000001.npy").unlink()
    with pytest.raises(InputError, match=r"lacks 1 of .* train-000001\.npy"):
        open_tokens(tmp_path, "output/train-*.npy")
    with (
        serve_directory(tmp_path) as server,
        pytest.raises(InputError, match=r"000001\.npy.* lacks"),
    ):
        open_tokens(tmp_path, f"{server.url}/output/train.filelist")
    for patterns in (["train-00000[023].npy"], ["train-000000.npy", "held-out-*"]):
        open_tokens(tmp_path, *(f"output/{pattern}" for pattern in patterns))
    open_tokens(tmp_path, "output/train-*.npy", is_new_run=False)


@pytest.mark.parametrize("share", [None, Share(1, 1)])
@pytest.mark.parametrize("has_finished_group", [False, True])
def test_interrupted_prepare_is_refused(tmp_path, monkeypatch, share, has_finished_group):
    if has_finished_group:
        run_prepare(tmp_path, "b")
    write_files, written_names = prepare_output.OutputDirectory.write_files, []

    def write_two_parts(self, contents):
        if len(written_names) >= 4:
            raise KeyboardInterrupt
        write_files(self, contents)
        written_names.extend(contents)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(prepare_output.OutputDirectory, "write_files", write_two_parts)
        run_prepare(tmp_path, share=share)
    with pytest.raises(InputError, match="has not finished"):
        open_tokens(tmp_path, "output/train-*.npy")
    if has_finished_group:
        open_tokens(tmp_path, "output/train-00000[01].npy")
    elif share:  # As earlier releases left it.
        (tmp_path / "output/prepare.json").unlink()
        with pytest.raises(InputError, match="has not finished"):
            open_tokens(tmp_path, "output/train-*.npy")
    run_prepare(tmp_path, share=share)
    open_tokens(tmp_path, "output/train-*.npy")


@pytest.mark.parametrize("is_content_addressed", [False, True])
def test_tokenizer_of_a_linked_corpus_is_compared(tmp_path, is_content_addressed):
    run_prepare(tmp_path)
    train_tokenizer(["Zwei Boote liegen"], 260).save(str(tmp_path / "other.json"))
    (tmp_path / "links").mkdir()
    for index, path in enumerate(list((tmp_path / "output").iterdir())):
        if is_content_addressed:
            (tmp_path / "links" / path.name).symlink_to(path.rename(path.with_name(str(index))))
        elif path.suffix == ".npy":
            (tmp_path / "links" / path.name).symlink_to(path)
    with pytest.raises(InputError, match="have different tokenizers"):
        open_tokens(tmp_path, "links/train-*.npy", tokenizer="./other.json")


def test_mask_with_a_hole_within_a_conversation_is_refused(tmp_path):
    record = {"prompt": "Question?", "completion": " Answer." * 100}
    (tmp_path / "chats.jsonl").write_text(json.dumps(record))
    train_tokenizer(["Question Answer"], 260).save(tokenizer := str(tmp_path / "tokenizer.json"))
    options = PrepareOptions(tokenizer=tokenizer, format="chat", held_out_fraction=0)
    prepare.prepare_corpus(list_files([f"{tmp_path}/chats.jsonl"]), tmp_path / "chats", options)
    mask = np.fromfile(path := tmp_path / "chats/train-000000.npy.loss", np.uint8)
    mask[np.flatnonzero(mask)[10:-10]] = 0
    mask.tofile(path)
    with pytest.raises(InputError, match=r"npy\.loss"):
        open_tokens(tmp_path, "chats/train-*.npy")


@pytest.mark.parametrize(("start", "length"), [(100_000, 20_000), (2**17 - 4000, 8193)])
def test_hole_of_zeros_that_covers_no_whole_block_is_refused(tmp_path, monkeypatch, start, length):
    monkeypatch.setattr(manifest, "_SEGMENT_TOKENS", 2**17)
    tokens = generate_tokens(500_000, 101).astype(np.uint16) + 1
    tokens[start : start + 8192] = 0
    np.save(tmp_path / "a.npy", tokens)
    open_tokens(tmp_path, "a.npy")
    tokens[start : start + length] = 0
    np.save(tmp_path / "a.npy", tokens)
    np.save(tmp_path / "b.npy", np.full(1000, 300))
    with pytest.raises(InputError, match="token id 300"):  # The next scan resumes.
        open_tokens(tmp_path, "a.npy", "b.npy")
    with pytest.raises(InputError, match=r"a\.npy has a run of"):
        open_tokens(tmp_path, "a.npy")


@pytest.mark.parametrize(("dtype", "page_count"), [("<u2", 1), ("<u2", 4), ("<u4", 1)])
def test_hole_of_whole_pages_is_refused_unless_the_file_has_padding(tmp_path, dtype, page_count):
    np.save(path := tmp_path / "a.npy", generate_tokens(500_000, 101).astype(dtype) + 1)
    np.memmap(path, np.uint8, "r+")[50 * 4096 : (50 + page_count) * 4096] = 0
    with pytest.raises(InputError, match=r"a\.npy has a run of"):
        open_tokens(tmp_path, "a.npy")
    open_tokens(tmp_path, "a.npy", is_new_run=False)
    np.load(path, "r+")[400_000:400_100] = 0
    open_tokens(tmp_path, "a.npy")


def test_rows_whose_padding_fills_whole_pages_are_accepted(tmp_path):
    rows = generate_tokens(20 * 2048, 101).astype("<u4").reshape(20, 2048) + 1
    rows[:, 1024:] = 0
    rows.tofile(tmp_path / "a.bin")
    open_tokens(tmp_path, "a.bin", dtype="uint32")


def test_hole_of_one_sector_in_a_prepared_file_is_refused(tmp_path):
    (tmp_path / "a.txt").write_text("Barge left. " * 200 + "<|endoftext|>" * 300 + "Barge")
    train_tokenizer([], 257).save(tokenizer := str(tmp_path / "tokenizer.json"))
    options = PrepareOptions(tokenizer=tokenizer, held_out_fraction=0, keep_special_tokens=True)
    prepare.prepare_corpus(list_files([f"{tmp_path}/a.txt"]), tmp_path / "text", options)
    tokens = np.load(tmp_path / "text/train-000000.npy", "r+")
    assert np.count_nonzero(tokens == 0) > 300
    open_tokens(tmp_path, "text/train-*.npy")
    tokens[192:448] = 0
    with pytest.raises(InputError, match=r"000000\.npy differs from the file that its prepare"):
        open_tokens(tmp_path, "text/train-*.npy")
