"""The commands that describe a run include its amendments."""

import json
import shutil

import numpy as np
import pytest

from burstmesh import api
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import load_tokenizer
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.reference.trainer import run_reference
from tests.data.test_checks import ENGLISH, GERMAN, prepare_text
from tests.support.runs import append_text, create_run, run_cli, write_run

SOURCES = [{"name": "default", "weight": 1}, {"name": "code", "files": ["code.npy"], "weight": 1}]


@pytest.fixture(scope="module")
def peer_directory(tmp_path_factory):
    """Its log has the amendment, and its run.toml does not, as at a lab that did not approve."""
    root = tmp_path_factory.mktemp("amended")
    np.save(root / "code.npy", np.arange(3000, dtype=np.uint16) % 97)
    change = {"steps": 6, "batch": {"sequences": 10}, "data": {"sources": SOURCES}}
    run = create_run(root, batch={"sequences": 2}, amendments=[{"from_step": 3} | change])
    with LocalMesh(run, root / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        mesh.wait_for_step()
    run_path = mesh.peers[0].directory / "run.toml"
    run_path.write_text(run_path.read_text().partition("[[amendments]]")[0])
    return run_path.parent


def test_report_counts_the_tokens_of_each_batch_size(peer_directory):
    assert f"6 steps, {(2 * 2 + 4 * 10) * 16} tokens" in run_cli("report", peer_directory).stdout


def test_plan_times_each_batch_size(peer_directory, tmp_path):
    options = ["--gflops=1", "--workers=1"]
    output = run_cli("plan", peer_directory, *options).stdout
    assert "10 sequences a step from step 3" in output
    assert "for 6 steps" in output
    first, amended = (
        json.loads(run_cli("plan", path, "--json", *options).stdout)
        for path in (write_run(tmp_path, batch={"sequences": 2}), peer_directory)
    )
    expected_s = 2 * first["prediction"]["step_s"] + 4 * amended["prediction"]["step_s"]
    assert amended["run_s"] == pytest.approx(expected_s)


def test_manifest_compares_an_added_source_at_the_local_location(peer_directory, tmp_path):
    output = run_cli("manifest", peer_directory).stdout
    assert "source code: 3,000 tokens" in output
    assert "epochs of code in 6 steps: 0.107" in output
    assert "all files match" in output
    copy = shutil.copytree(peer_directory, tmp_path / "peer")
    np.save(tmp_path / "zeroed.npy", np.zeros(3000, np.uint16))
    append_text(copy / "peer.toml", f'[data.sources]\ncode = ["{tmp_path}/zeroed.npy"]')
    assert "zeroed.npy does not match" in run_cli("manifest", copy, expected_status=2).stderr


def test_manifest_reports_no_match_for_a_source_that_it_has_just_scanned(tmp_path):
    run_path = write_run(tmp_path, amendments=[{"from_step": 3, "data": {"sources": SOURCES}}])
    for value, expected in ((1, "written"), (1, "all files match"), (2, "written")):
        np.save(tmp_path / "code.npy", np.full(3000, value, np.uint16))
        output = run_cli("manifest", run_path, "--output", tmp_path / "manifest.bin").stdout
        assert output.strip().endswith(expected)


def test_added_held_out_set_of_another_tokenizer_is_refused(tmp_path):
    prepare_text(tmp_path, "english", ENGLISH)
    prepare_text(tmp_path, "german", GERMAN)
    amendments = [{"from_step": 2, "evaluation": {"files": ["german/train-*"]}}]
    data = {"files": ["english/train-*"]}
    run = create_run(tmp_path, model={"vocab_size": 300}, data=data, amendments=amendments)
    with pytest.raises(InputError, match="have different tokenizers"):
        run_reference(run, tmp_path / "run", 1)


@pytest.mark.parametrize(
    "export", [api.export_model, lambda path, output: run_cli("export", path, "--output", output)]
)
def test_export_stops_at_the_separator_of_each_source_trained_so_far(tmp_path, export):
    prepare_text(tmp_path, "base", ENGLISH)
    tokenizer = load_tokenizer(str(tmp_path / "base"))
    tokenizer.add_special_tokens(["<|turn|>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    first_token = tokenizer.id_to_token(min(tokenizer.get_added_tokens_decoder()))
    for name, text, eos_token in (("web", ENGLISH, first_token), ("chat", GERMAN, "<|turn|>")):
        (tmp_path / f"{name}.txt").write_text(text)
        options = PrepareOptions(tokenizer=str(tmp_path / "tokenizer.json"), eos_token=eos_token)
        prepare_corpus(list_files([str(tmp_path / f"{name}.txt")]), tmp_path / name, options)
    sources = [{"name": "chat", "files": ["chat/train-*"], "weight": 1}]
    amendments = [{"from_step": 3, "data": {"sources": sources}}]
    data = {"files": ["web/train-*"]}
    run = create_run(tmp_path, model={"vocab_size": 300}, data=data, amendments=amendments)
    stop_ids = []
    for step in (2, 3):
        run_reference(run, tmp_path / "run", 1, step)
        export(tmp_path / "run", tmp_path / "model")
        config = json.loads((tmp_path / "model/generation_config.json").read_text())
        stop_ids.append(config["eos_token_id"])
    first_id, turn_id = map(tokenizer.token_to_id, (first_token, "<|turn|>"))
    assert stop_ids == [first_id, [first_id, turn_id]]


def test_export_finds_the_tokenizer_without_the_files_of_an_added_source(tmp_path):
    prepare_text(tmp_path, "english", ENGLISH)
    np.save(tmp_path / "code.npy", np.arange(3000, dtype=np.uint16) % 97)
    amendments = [{"from_step": 2, "data": {"sources": SOURCES}}]
    data = {"files": ["english/train-*"]}
    run = create_run(tmp_path, model={"vocab_size": 300}, data=data, amendments=amendments)
    run_reference(run, tmp_path / "run", 1)
    (tmp_path / "code.npy").unlink()
    api.export_model(tmp_path / "run", tmp_path / "model")
    assert (tmp_path / "model/tokenizer.json").exists()
