"""Requests for a model's files, against a mock of the Hub."""

import os
import subprocess
import sys
import threading
from unittest.mock import Mock

import huggingface_hub.constants
import pytest
from aiohttp import web

from burstmesh.config import pretrained
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory

SCRIPT = """
import pytest
from huggingface_hub import constants
from burstmesh.errors import InputError
from burstmesh.config.pretrained import list_model_files, read_model_json

assert read_model_json("lab/model", "config.json") == {}
assert list_model_files("lab/renamed") == {"config.json"}
with pytest.raises(InputError, match="404") as failure:
    list_model_files("other/model")
assert "a:b@" not in str(failure.value)
assert constants.HF_HUB_ETAG_TIMEOUT * 1000 < 2**31
"""


@pytest.mark.parametrize(
    ("login", "expected_credential"), [("", "Bearer hf_test"), ("a:b@", "Basic YTpi")]
)
def test_model_requests_omit_netrc_and_have_a_bounded_timeout(tmp_path, login, expected_credential):
    """`login` is that of a mirror, in HF_ENDPOINT."""
    (tmp_path / "netrc").write_text("default login user password SECRET\n")
    (tmp_path / "config.json").write_text("{}")
    hub_credentials, storage_credentials = set(), set()

    async def record_request(request):
        storage_credentials.add(request.headers.get("Authorization"))

    async def serve_hub(request):
        if "/lab/" not in request.path:  # The client also fetches its own settings.
            raise web.HTTPNotFound
        hub_credentials.add(request.headers.get("Authorization"))
        if "/renamed/" in request.path:
            raise web.HTTPFound(request.path.replace("/renamed/", "/model/"))
        if "/tree/" in request.path:
            return web.json_response(
                [{"type": "file", "path": "config.json", "size": 2, "oid": ""}]
            )
        if request.method == "GET":
            raise web.HTTPFound(f"{storage.url}/config.json")
        return web.Response(body=b"{}", headers={"X-Repo-Commit": "a" * 40, "ETag": "0"})

    with serve_directory(tmp_path) as hub, serve_directory(tmp_path) as storage:
        hub.intercept, storage.intercept = serve_hub, record_request
        environment = {
            "HF_ENDPOINT": hub.url.replace("//", f"//{login}"),
            "HF_HOME": str(tmp_path / "home"),
            "HF_HUB_CACHE": str(tmp_path / "cache"),
            "HF_HUB_ETAG_TIMEOUT": "1500000000",
            "HF_HUB_OFFLINE": "0",
            "HF_TOKEN": "hf_test",
            "NETRC": str(tmp_path / "netrc"),
            "NO_PROXY": "*",
        }
        subprocess.run([sys.executable, "-c", SCRIPT], env=os.environ | environment, check=True)
    assert hub_credentials == {expected_credential}
    assert storage_credentials == {None}


def test_silent_hub_times_out_unless_the_commit_has_a_saved_listing(tmp_path, monkeypatch):
    has_ended, commit = threading.Event(), "a" * 40
    request_listing = Mock(side_effect=lambda *_, **__: has_ended.wait(60) and [])
    monkeypatch.setattr(huggingface_hub, "list_repo_files", request_listing)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", False)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(pretrained, "LISTING_TIMEOUT_S", 0.1, raising=False)
    repository = tmp_path / "models--lab--model"
    for name in (f"snapshots/{commit}/config.json", f"burstmesh-listings/{commit}.json"):
        (repository / name).parent.mkdir(parents=True)
        (repository / name).write_text('{"file_names": ["config.json", "other.bin"]}')
    try:
        assert pretrained.list_model_files(f"lab/model@{commit}") == {"config.json", "other.bin"}
        request_listing.assert_not_called()
        with pytest.raises(InputError, match=r"no reply within 0\.1 s"):
            pretrained.list_model_files("lab/model")
    finally:
        has_ended.set()
