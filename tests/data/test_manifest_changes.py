"""Manifests and token files that change while they are in use, and old manifests."""

import os
import shutil
import subprocess
import sys

import numpy as np
import pytest
from aiohttp import web

from burstmesh.config.amendments import AddedStream
from burstmesh.data import manifest, remote
from burstmesh.data.added_streams import AddedStreams
from burstmesh.data.corpus import open_corpus
from burstmesh.data.manifest import Manifest
from burstmesh.errors import InputError, UnavailableError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens, write_run


@pytest.mark.parametrize("replace_path", [shutil.copyfile, os.replace])
@pytest.mark.parametrize("page_bytes", [8, 2**15])
def test_replaced_manifest_admits_no_other_tokens(tmp_path, monkeypatch, replace_path, page_bytes):
    monkeypatch.setattr(manifest, "_PAGE_BYTES", page_bytes)
    run, other_run = create_run(tmp_path), create_run(tmp_path / "other")
    np.memmap(tmp_path / "other/corpus/train-0.bin", np.uint16, "r+")[35_000] ^= 1
    open_corpus(other_run, tmp_path / "other/manifest.bin")
    stream = open_corpus(run, tmp_path / "manifest.bin").streams[0]
    expected = stream.read_tokens(34_990, 17)
    names = ("manifest.bin", "corpus/train-0.bin")
    originals = {name: (tmp_path / name).read_bytes() for name in names}
    for name in names:
        replace_path(tmp_path / "other" / name, tmp_path / name)
    with pytest.raises(UnavailableError, match=r"manifest\.bin has been replaced"):
        stream.read_tokens(34_990, 17)
    for name, content in originals.items():
        (tmp_path / name).write_bytes(content)
    np.testing.assert_array_equal(stream.read_tokens(34_990, 17), expected)


def test_file_that_changes_during_the_scan_gives_no_manifest(tmp_path, monkeypatch):
    run, read_blocks = create_run(tmp_path), manifest.read_blocks

    def read_and_modify(file, *arguments):
        content = read_blocks(file, *arguments)
        np.memmap(file.location, np.uint16, "r+")[0] ^= 1
        os.utime(file.location, (1, 1))
        return content

    monkeypatch.setattr(manifest, "read_blocks", read_and_modify)
    with pytest.raises(UnavailableError, match=r"train-0\.bin has changed while it was read"):
        open_corpus(run, tmp_path / "manifest.bin")
    assert not (tmp_path / "manifest.bin").exists()


def test_scan_does_not_resume_for_a_file_without_a_revision(tmp_path, monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())

    async def omit_validators(request):
        if request.method == "HEAD" and (path := tmp_path / request.path[1:]).exists():
            return web.Response(body=path.read_bytes())
        return None

    np.save(tmp_path / "a.npy", generate_tokens(1000, 101))
    np.save(tmp_path / "b.npy", np.full(1000, 101))
    with serve_directory(tmp_path) as server:
        server.intercept = omit_validators
        run = create_run(tmp_path, data={"files": [f"{server.url}/{n}.npy" for n in "ab"]})
        with pytest.raises(InputError, match="token id 101"):
            open_corpus(run, tmp_path / "manifest.bin")
        for seed, name in enumerate(("a.npy", "b.npy"), 1):
            np.save(tmp_path / name, generate_tokens(1000, 101, seed))
        resumed = open_corpus(run, tmp_path / "manifest.bin")
        assert not resumed.streams[0].files[0].revision
        assert resumed.digest == open_corpus(run, tmp_path / "expected.bin").digest


def test_parallel_scan_runs_neither_the_calling_script_nor_local_modules(tmp_path):
    write_run(tmp_path)
    (tmp_path / "socket.py").write_text("print('local module')")
    (tmp_path / "scripts").mkdir()
    (tmp_path / "scripts/train.py").write_text(
        "from pathlib import Path\n"
        "from burstmesh import api\n"
        "from burstmesh.data import manifest\n"
        "print('started', flush=True)\n"
        "manifest._MIN_PARALLEL_BYTES = 0\n"
        "manifest.build_manifest(api.load_config('run.toml'), Path('manifest.bin'))\n"
    )
    command = [sys.executable, "scripts/train.py"]
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "started\n"


def test_query_strings_in_an_old_manifest_are_removed(tmp_path, monkeypatch):
    run, path = create_run(tmp_path), tmp_path / "manifest.bin"
    names = {"train-0.bin": "train-0.bin?signature=SECRET", "train-1.bin": "SECRET&key=SECRET"}
    with monkeypatch.context() as patch:
        patch.setattr(manifest.File, "name", property(lambda f: names[f.location[-11:]]))
        manifest.build_manifest(run, path)
    expected_digest = Manifest(path).digest
    assert b"SECRET" in path.read_bytes()
    corpus = open_corpus(run, path)
    assert b"SECRET" not in path.read_bytes()
    assert corpus.digest == Manifest(path).digest == expected_digest
    corpus.streams[0].verify_files()


def test_resumed_scan_notices_a_replacement_with_the_same_revision(tmp_path):
    path = tmp_path / "a.npy"
    np.save(path, generate_tokens(1000, 101))
    np.save(tmp_path / "b.npy", np.full(1000, 101))
    status = path.stat()
    with serve_directory(tmp_path) as server:
        run = create_run(tmp_path, data={"files": [f"{server.url}/{n}.npy" for n in "ab"]})
        with pytest.raises(InputError, match="token id 101"):
            open_corpus(run, tmp_path / "manifest.bin")
        for seed, name in enumerate(("a.npy", "b.npy"), 1):
            np.save(tmp_path / name, generate_tokens(1000, 101, seed))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        resumed = open_corpus(run, tmp_path / "manifest.bin")
        assert resumed.digest == open_corpus(run, tmp_path / "expected.bin").digest


def test_added_source_is_scanned_again_after_a_replacement_with_the_same_revision(tmp_path):
    path, digests = tmp_path / "a.npy", set()
    with serve_directory(tmp_path) as server:
        stream = AddedStream(
            name="new", files=(f"{server.url}/a.npy",), is_held_out=False, digest=None
        )
        for seed in range(2):
            np.save(path, generate_tokens(1000, 101, seed))
            os.utime(path, (1, 1))
            digests.add(AddedStreams(create_run(tmp_path), tmp_path).scan_stream(stream).digest)
    assert len(digests) == 2


@pytest.fixture
def resumed_run(tmp_path):
    """A run whose scan has resumed after an edit that kept a file's size, revision and start."""
    path = tmp_path / "a.npy"
    np.save(path, generate_tokens(20_000, 100))
    np.save(tmp_path / "b.npy", np.full(1000, 101))
    os.utime(path, (1, 1))
    with serve_directory(tmp_path) as server:
        run = create_run(tmp_path, data={"files": [f"{server.url}/{n}.npy" for n in "ab"]})
        with pytest.raises(InputError, match="token id 101"):
            open_corpus(run, tmp_path / "manifest.bin")
        np.save(tmp_path / "b.npy", generate_tokens(1000, 101))
        np.load(path, "r+")[10_000] ^= 1
        os.utime(path, (1, 1))
        open_corpus(run, tmp_path / "manifest.bin")
        yield run


def test_stale_manifest_admits_no_edited_token_and_can_be_rebuilt(tmp_path, resumed_run):
    stream = open_corpus(resumed_run, path := tmp_path / "manifest.bin").streams[0]
    for read_edited_block in (stream.verify_files, lambda: stream.read_tokens(10_000, 1)):
        with pytest.raises(InputError, match=r"a\.npy does not match .*manifest\.bin"):
            read_edited_block()
    path.unlink()
    open_corpus(resumed_run, path).streams[0].verify_files()


@pytest.mark.parametrize("corrupt_count", [1, 2, 3])
def test_corrupt_response_is_requested_again(tmp_path, corrupt_count):
    np.save(path := tmp_path / "a.npy", tokens := generate_tokens(1000, 101))
    corrupt_ranges = []

    async def corrupt_response(request):
        if len(corrupt_ranges) == corrupt_count:
            return None
        corrupt_ranges.append(span := request.http_range)
        headers = {"Content-Range": f"bytes {span.start}-{span.stop - 1}/{path.stat().st_size}"}
        return web.Response(status=206, body=bytes(span.stop - span.start), headers=headers)

    with serve_directory(tmp_path) as server:
        run = create_run(tmp_path, data={"files": [f"{server.url}/a.npy"]})
        stream = open_corpus(run, tmp_path / "manifest.bin").streams[0]
        server.intercept = corrupt_response
        if corrupt_count < 3:
            np.testing.assert_array_equal(stream.read_tokens(0, 17), tokens[:17])
        else:
            with pytest.raises(InputError, match=r"a\.npy does not match"):
                stream.read_tokens(0, 17)
    assert len(corrupt_ranges) == corrupt_count
