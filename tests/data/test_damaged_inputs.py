"""An input of `prepare` that is damaged or changes is read whole, or is refused."""

import bz2
import gzip
import io
import json
import lzma
import os
import random
import struct

import pyarrow
import pyarrow.parquet
import pytest
import zstandard

from burstmesh.data import compression, files, remote
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.text import TextOptions, read_passages
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory

DOCUMENTS = [random.Random(index).randbytes(200).hex() for index in range(300)]
COMPRESSORS = {
    "gz": gzip.compress,
    "bz2": bz2.compress,
    "xz": lzma.compress,
    "zst": zstandard.ZstdCompressor(write_checksum=True).compress,
}
OPTIONS = TextOptions(None, None, False)


def format_lines(documents):
    return "".join(json.dumps({"text": text}) + "\n" for text in documents).encode()


def compress_streams(suffix):
    return [COMPRESSORS[suffix](format_lines(DOCUMENTS[i : i + 100])) for i in (0, 100, 200)]


def format_parquet(**options):
    table, stream = pyarrow.table({"text": DOCUMENTS}), io.BytesIO()
    pyarrow.parquet.write_table(table, stream, row_group_size=100, **options)
    return stream.getvalue()


def read_documents(path, content):
    path.write_bytes(content)
    return [passage.text for passage in read_passages(*list_files([str(path)]), OPTIONS)]


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_damage_at_the_start_of_a_later_stream_loses_no_document(tmp_path, suffix):
    first, second, third = compress_streams(suffix)
    path, refusal_count = tmp_path / f"a.jsonl.{suffix}", 0
    assert read_documents(path, first + second + third) == DOCUMENTS
    for offset in range(40):
        damaged = second[:offset] + bytes([second[offset] ^ 0x10]) + second[offset + 1 :]
        try:
            assert read_documents(path, first + damaged + third) == DOCUMENTS
        except InputError:
            refusal_count += 1
        with pytest.raises(InputError, match=path.name):
            read_documents(path, first + second[: offset + 1])
    assert refusal_count > 30


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_archive_of_zero_bytes_is_refused(tmp_path, suffix):
    assert read_documents(tmp_path / f"a.jsonl.{suffix}", COMPRESSORS[suffix](b"")) == []
    with pytest.raises(InputError, match="is truncated: it has 0 bytes"):
        read_documents(tmp_path / f"a.jsonl.{suffix}", b"")


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_streams_that_are_overwritten_with_zeros_are_refused(tmp_path, suffix):
    first, second, third = compress_streams(suffix)
    for content in (first + bytes(len(second)) + third, first + second + bytes(len(third))):
        with pytest.raises(InputError, match="zero bytes follow a stream"):
            read_documents(tmp_path / f"a.jsonl.{suffix}", content)


@pytest.mark.parametrize("padding_bytes", [4, 28])
def test_xz_streams_may_be_padded(tmp_path, padding_bytes):
    content = bytes(padding_bytes).join([*compress_streams("xz"), b""])
    assert read_documents(tmp_path / "a.jsonl.xz", content) == DOCUMENTS
    with pytest.raises(InputError, match="padding"):
        read_documents(tmp_path / "a.jsonl.xz", content + b"\0")


@pytest.mark.parametrize("padding_bytes", [len(lzma.compress(b"")), 20_000])
@pytest.mark.parametrize("input_bytes", [5, 2**13])
def test_xz_padding_with_the_size_of_a_stream_is_refused(
    tmp_path, monkeypatch, padding_bytes, input_bytes
):
    monkeypatch.setattr(compression, "_INPUT_BYTES", input_bytes)
    first, second, _ = compress_streams("xz")
    for content in (first + bytes(padding_bytes) + second, first + bytes(padding_bytes)):
        with pytest.raises(InputError, match="if they are padding, decompress the file"):
            read_documents(tmp_path / "a.jsonl.xz", content)


def test_zstandard_frames_may_be_skippable_and_have_a_long_window(tmp_path):
    parameters = zstandard.ZstdCompressionParameters(window_log=28, hash_log=10, chain_log=10)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    frame = compressor.compress(format_lines(DOCUMENTS)) + compressor.flush()
    assert zstandard.get_frame_parameters(frame).window_size == 2**28
    content = (struct.pack("<3I", 0x184D2A50, 4, len(frame)) + frame) * 2
    assert read_documents(tmp_path / "a.jsonl.zst", content) == DOCUMENTS * 2


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_compressed_parquet_and_highly_compressed_text_are_read(tmp_path, suffix):
    compress, text = COMPRESSORS[suffix], "quay " * 700_000
    assert read_documents(tmp_path / f"a.parquet.{suffix}", compress(format_parquet())) == DOCUMENTS
    assert "".join(read_documents(tmp_path / f"a.txt.{suffix}", compress(text.encode()))) == text


def test_parquet_page_checksum_is_verified(tmp_path):
    content = format_parquet(write_page_checksum=True, compression="none", write_statistics=False)
    assert read_documents(tmp_path / "a.parquet", content) == DOCUMENTS
    damaged = content.replace(DOCUMENTS[150].encode(), DOCUMENTS[150].upper().encode())
    with pytest.raises(InputError, match="checksum"):
        read_documents(tmp_path / "a.parquet", damaged)


def test_text_with_ustar_at_the_offset_of_the_tar_signature_is_read(tmp_path):
    text = "a" * 255 + " gustar mucho"
    assert read_documents(tmp_path / "a.txt", text.encode()) == [text]


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("is_reading", [False, True])
@pytest.mark.parametrize("new_documents", [DOCUMENTS[::-1], ["added", *DOCUMENTS]])
def test_input_that_is_replaced_after_its_listing_is_refused(
    tmp_path, monkeypatch, is_remote, is_reading, new_documents
):
    monkeypatch.setattr(files, "_REMOTE_BUFFER_BYTES", 2**14)
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())
    (tmp_path / "a.jsonl").write_bytes(format_lines(DOCUMENTS))
    os.utime(tmp_path / "a.jsonl", (1, 1))
    (tmp_path / "new").write_bytes(format_lines(new_documents))
    with serve_directory(tmp_path) as server:
        (file,) = list_files([f"{server.url if is_remote else tmp_path}/a.jsonl"])
        passages = read_passages(file, OPTIONS)
        if is_reading:
            next(passages)
        os.replace(tmp_path / "new", tmp_path / "a.jsonl")
        with pytest.raises(InputError, match=r"a\.jsonl.* has changed"):
            list(passages)


def test_remote_input_that_is_replaced_with_equal_size_and_time_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_REMOTE_BUFFER_BYTES", 2**14)
    for name, documents in {"a.jsonl": DOCUMENTS, "new": DOCUMENTS[::-1]}.items():
        (tmp_path / name).write_bytes(format_lines(documents))
        os.utime(tmp_path / name, (1, 1))
    with serve_directory(tmp_path) as server:
        passages = read_passages(*list_files([f"{server.url}/a.jsonl"]), OPTIONS)
        next(passages)
        os.replace(tmp_path / "new", tmp_path / "a.jsonl")
        with pytest.raises(InputError, match="has changed"):
            list(passages)


def test_remote_input_that_is_replaced_between_two_jobs_is_refused(tmp_path):
    train_tokenizer([], 257).save(tokenizer := str(tmp_path / "tokenizer.json"))
    options = PrepareOptions(tokenizer=tokenizer)

    def run_job(number, documents):
        (tmp_path / "a.jsonl").write_bytes(format_lines(documents))
        os.utime(tmp_path / "a.jsonl", (1, 1))
        inputs = list_files([f"{server.url}/a.jsonl"])
        return prepare_share(inputs, tmp_path / "array", options, Share(number, 2))

    with serve_directory(tmp_path) as server:
        run_job(1, DOCUMENTS)
        with pytest.raises(InputError, match="has changed since part 1 read it"):
            run_job(2, DOCUMENTS[::-1])
        state = run_job(1, DOCUMENTS[::-1])
    expected = prepare_corpus(list_files([f"{tmp_path}/a.jsonl"]), tmp_path / "single", options)
    assert state.parts == expected.parts
