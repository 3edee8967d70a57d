"""Faulty inputs that are still accepted. docs/known-issues.md has a row for each."""

import json

import numpy as np
import pytest
from aiohttp import web

from burstmesh.data import remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.data.test_manifest_changes import resumed_run  # noqa: F401
from tests.data.test_tokenizer_sources import TEXT, open_new_corpus
from tests.support.http_server import serve_directory
from tests.support.runs import generate_tokens

NOT_RAISED = pytest.fail.Exception


@pytest.fixture(autouse=True)
def disable_retries(monkeypatch):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", ())


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="an absent mask gets status 403 too")
def test_forbidden_mask_is_an_error_on_a_server_that_forbids_absent_names(tmp_path):
    async def forbid_other_names(request):
        return None if request.path == "/a.ds" else web.Response(status=403)

    (tokens := generate_tokens(100, 50).astype("<u2")).tofile(tmp_path / "a.ds")
    (tokens % 2 == 0).tofile(tmp_path / "a.ds.loss")
    with serve_directory(tmp_path) as server:
        server.intercept = forbid_other_names
        with pytest.raises(InputError, match=r"a\.ds\.loss"):
            open_new_corpus(tmp_path, f"{server.url}/a.ds", dtype="uint16")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scanned file is not read again")
def test_resumed_scan_notices_an_edit_with_the_same_revision(tmp_path, request):
    run = request.getfixturevalue("resumed_run")
    expected = open_corpus(run, tmp_path / "expected.bin")
    assert open_corpus(run, tmp_path / "manifest.bin").digest == expected.digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored corpus keeps its listing")
def test_pattern_of_an_earlier_releases_corpus_includes_a_matched_directory(tmp_path):
    (tmp_path / "inputs/nested").mkdir(parents=True)
    for name in ("a.txt", "nested/b.txt"):
        (tmp_path / "inputs" / name).write_text(TEXT)
    train_tokenizer([TEXT], 280).save(tokenizer := str(tmp_path / "source.json"))
    output = tmp_path / "output"
    prepare_corpus(
        list_files([f"{tmp_path}/inputs/a.txt"]), output, PrepareOptions(tokenizer=tokenizer)
    )
    state = json.loads((output / "prepare.json").read_text())
    del state["has_legacy_listing"]
    (output / "prepare.json").write_text(json.dumps(state))
    assert len(list_inputs([f"{tmp_path}/inputs/*"], output).files) == 2


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="a stored corpus keeps its HTTP listing")
def test_login_page_in_the_listing_of_an_earlier_releases_corpus_is_an_error(tmp_path):
    async def serve_login_page(request):
        if request.path.startswith("/inputs/b/"):
            page = '<a href="../">Back</a> <a href="/login">Sign in</a>'
            return web.Response(text=page, content_type="text/html")
        return None

    for name in "ab":
        (tmp_path / "inputs" / name).mkdir(parents=True)
        (tmp_path / "inputs" / name / "text.txt").write_text(TEXT)
    (output := tmp_path / "output").mkdir()
    (output / "prepare.json").write_text(
        '{"version": 3, "options": {}, "has_legacy_listing": false}'
    )
    with serve_directory(tmp_path) as server:
        patterns = [f"{server.url}/inputs/*/text.txt"]
        assert len(list_inputs(patterns, output).files) == 2
        server.intercept = serve_login_page
        with pytest.raises(InputError):
            list_inputs(patterns, output)


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="such a hole equals padding")
def test_short_hole_of_zeros_in_a_file_without_a_recorded_hash_is_refused(tmp_path):
    tokens = generate_tokens(500_000, 101).astype(np.uint16)
    tokens[100_000:104_096] = 0
    np.save(tmp_path / "a.npy", tokens)
    with pytest.raises(InputError, match=r"a\.npy has a run of"):
        open_new_corpus(tmp_path, "a.npy")
