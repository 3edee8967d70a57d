"""Faulty inputs that are still accepted. docs/known-issues.md has a row for each."""

import numpy as np
import pytest
from aiohttp import web

from burstmesh.data import remote
from burstmesh.data.corpus import open_corpus
from burstmesh.errors import InputError
from tests.data.test_manifest_changes import resumed_run  # noqa: F401
from tests.data.test_tokenizer_sources import open_new_corpus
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


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="such a hole equals padding")
def test_short_hole_of_zeros_in_a_file_without_a_recorded_hash_is_refused(tmp_path):
    tokens = generate_tokens(500_000, 101).astype(np.uint16)
    tokens[100_000:104_096] = 0
    np.save(tmp_path / "a.npy", tokens)
    with pytest.raises(InputError, match=r"a\.npy has a run of"):
        open_new_corpus(tmp_path, "a.npy")
