"""A base model on Hugging Face is pinned, and every lab caches what its export needs."""

import hashlib
import shutil
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest
from aiohttp import web

from burstmesh import api
from burstmesh.config import pretrained
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.storage.reader import find_data
from tests.model.test_export import FINE_TUNING, save_tokenizer
from tests.support.http_server import serve_directory
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import run_cli, write_run

COMMIT = "a" * 40
REFERENCE_OPTIONS = ("--processes", 1, "--until-step", 0)


@contextmanager
def serve_repository(directory, cache_directory):
    """Yield the environment in which "lab/model" has the files of `directory`."""
    files = {path.name: path.read_bytes() for path in directory.iterdir()}

    async def serve_hub(request):
        if "/tree/" in request.path:
            entries = [{"type": "file", "path": name, "size": 1, "oid": "0"} for name in files]
            return web.json_response(entries)
        if "/resolve/" not in request.path:
            return web.json_response({"id": "lab/model", "sha": COMMIT})
        if (body := files.get(request.path.split("/", 5)[5])) is None:
            return web.Response(status=404)
        headers = {"X-Repo-Commit": COMMIT, "ETag": hashlib.sha256(body).hexdigest()}
        return web.Response(body=body, headers=headers)

    with serve_directory(directory) as server:
        server.intercept = serve_hub
        cache = dict.fromkeys(("HF_HOME", "HF_HUB_CACHE"), str(cache_directory))
        yield cache | {"HF_ENDPOINT": server.url, "NO_PROXY": "*"}


def test_lab_with_a_complete_run_config_can_export_offline(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    save_tokenizer(tmp_path / "source")
    path = write_run(tmp_path, model=FINE_TUNING | {"init_from": "lab/model"})
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        options = (*REFERENCE_OPTIONS, "--dir")
        run_cli("reference", path, *options, tmp_path / "first", environment=environment)
        path.write_text(format_run_config(find_data(tmp_path / "first")[1].run))
        shutil.rmtree(tmp_path / "cache")
        run_cli("reference", path, *options, tmp_path / "second", environment=environment)
    environment |= {"HF_HUB_OFFLINE": "1"}
    run_cli("export", tmp_path / "second", "--output", tmp_path / "model", environment=environment)
    assert (tmp_path / "model/chat_template.jinja").exists()


def test_export_refuses_a_tokenizer_whose_branch_has_moved_to_other_ids(tmp_path):
    save_tokenizer(source := tmp_path / "source")
    path = write_run(tmp_path, data={"files": ["corpus/train-*.bin"], "tokenizer": "lab/model"})
    with serve_repository(source, tmp_path / "cache") as environment:
        arguments = ("reference", path, *REFERENCE_OPTIONS, "--dir", tmp_path / "run")
        run_cli(*arguments, environment=environment)
    tokenizer_path = source / "tokenizer.json"
    tokenizer_path.write_text(tokenizer_path.read_text().replace('"alpha"', '"gamma"'))
    with serve_repository(source, tmp_path / "other-cache") as environment:
        arguments = ("export", tmp_path / "run", "--output", tmp_path / "model")
        result = run_cli(*arguments, environment=environment, expected_status=2)
    assert "lab/model gives other ids than it did when the run began" in result.stderr


def test_adapter_in_a_repository_is_refused(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    (tmp_path / "source/adapter_config.json").write_text("{}")
    path = write_run(tmp_path, model=FINE_TUNING | {"init_from": "lab/model"})
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        arguments = ("reference", path, *REFERENCE_OPTIONS, "--dir", tmp_path / "run")
        result = run_cli(*arguments, environment=environment, expected_status=2)
    assert "merge the adapter" in result.stderr


@pytest.mark.parametrize(
    ("revision", "expected_commit"), [("", COMMIT), ("@main", COMMIT), (f"@{'b' * 40}", "b" * 40)]
)
def test_resumed_run_keeps_its_commit_unless_the_config_names_another(
    tmp_path, monkeypatch, revision, expected_commit
):
    for commit in (COMMIT, "b" * 40):
        save_model(tmp_path / commit, CONFIGS["llama"])
    branches = {"main": COMMIT}

    def download_file(name, file_name, revision):
        return tmp_path / branches.get(revision or "main", revision) / file_name

    monkeypatch.setattr("huggingface_hub.hf_hub_download", download_file)
    monkeypatch.setattr(pretrained, "cache_export_files", lambda source: None)
    stored = load_run_config(write_run(tmp_path, model=FINE_TUNING | {"init_from": "lab/model"}))
    (directory := tmp_path / "mesh/peer-0").mkdir(parents=True)
    (directory / "run.toml").write_text(format_run_config(stored))
    (directory / "peer.toml").write_text('name = "peer-0"')
    branches["main"] = "b" * 40
    path = write_run(tmp_path, model=FINE_TUNING | {"init_from": f"lab/model{revision}"})
    assert load_run_config(path, stored).model.init_from == f"lab/model@{expected_commit}"
    with (
        mock.patch.object(api, "LocalMesh", side_effect=InterruptedError) as create_mesh,
        pytest.raises(InterruptedError),
    ):
        api.run_local_mesh(api.load_config(path), tmp_path / "mesh")
    assert create_mesh.call_args.args[0].model.init_from == f"lab/model@{expected_commit}"


def test_custom_base_model_is_pinned(tmp_path):
    imports = {"PYTHONPATH": str(Path(__file__).parents[2] / "examples/custom_model")}
    model = {"family": "custom", "factory": "gated_convolution:create_stages"}
    arguments = ("reference", write_run(tmp_path, model=model), *REFERENCE_OPTIONS, "--dir")
    run_cli(*arguments, tmp_path / "first", environment=imports)
    run_cli("export", tmp_path / "first", "--output", tmp_path / "source", environment=imports)
    write_run(tmp_path, model=model | {"init_from": "lab/model"})
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        run_cli(*arguments, tmp_path / "second", environment=environment | imports)
    assert find_data(tmp_path / "second")[1].run.model.init_from == f"lab/model@{COMMIT}"
