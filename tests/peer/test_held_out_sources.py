"""Held-out loss for each of several sources."""

import shutil

import numpy as np
import pytest

from burstmesh.config.peer import load_run_source
from burstmesh.data.corpus import open_corpus
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from tests.monitoring.test_monitoring import fetch_url
from tests.support.runs import append_text, create_run, generate_tokens, read_log, run_cli

SOURCES = [{"name": name, "files": [f"{name}.npy"]} for name in ("web", "code", "chat")]


def create_evaluated_run(directory, amendments=None, **evaluation):
    for seed, source in enumerate(SOURCES):
        tokens = generate_tokens(2000, 101 - 30 * seed, 10 + seed)
        np.save(directory / source["files"][0], tokens.astype(np.uint16))
    evaluation = {"files": None, "sequences": 3, "interval_steps": 2} | evaluation
    return create_run(directory, steps=6, evaluation=evaluation, amendments=amendments)


def test_each_loss_is_that_of_a_run_with_this_source_alone(tmp_path):
    amendments = [
        {"from_step": 3, "evaluation": {"sources": SOURCES[:0:-1]}},
        {"from_step": 5, "evaluation": {"files": ["web.npy"]}},
    ]
    run = create_evaluated_run(tmp_path, amendments, sources=SOURCES[:2])
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 2])) as mesh:
        mesh.wait_for_step()
    alone = {}
    for source in SOURCES:
        run = create_evaluated_run(tmp_path, files=source["files"])
        run_reference(run, tmp_path / source["name"], 1)
        alone[source["name"]] = read_steps(tmp_path / source["name"])
    log = read_log(mesh.peers[1].directory)
    assert [entry["checksum"] for entry in log] == [step.checksum for step in alone["web"]]
    for step, names in {1: ["web", "code"], 3: [], 4: ["chat", "code"], 6: []}.items():
        expected = {name: alone[name][step - 1].held_out_loss for name in names}
        assert log[step - 1]["held_out_losses"] == expected
    assert log[3]["held_out_loss"] == pytest.approx(np.mean([*log[3]["held_out_losses"].values()]))
    assert log[5]["held_out_loss"] == alone["web"][5].held_out_loss
    run_cli("verify", mesh.peers[1].directory, "--recompute", 4)


def test_every_view_names_the_sources_and_a_lab_relocates_them(tmp_path):
    run = create_evaluated_run(tmp_path, sources=SOURCES[:2])
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        mesh.wait_for_step()
        directory, status = mesh.peers[0].directory, mesh.peers[0].get_status()
        loss = read_steps(directory)[-1].held_out_losses["code"]
        metrics = fetch_url(status.metrics_url, "/metrics")[1]
        assert f'burstmesh_held_out_source_loss{{source="code"}} {loss}' in metrics
        for command in ("status", "log"):
            assert f"code {loss:.4f}" in run_cli(command, directory).stdout
    run_cli("report", directory, "--output", tmp_path / "report.svg")
    assert "held-out code" in (tmp_path / "report.svg").read_text()

    expected = open_corpus(run, directory / "manifest.bin").read_shards(1, range(13))
    shutil.move(tmp_path / "code.npy", tmp_path / "moved.npy")
    append_text(
        directory / "peer.toml", f'[data.sources]\nevaluation-code = ["{tmp_path}/moved.*"]'
    )
    corpus = open_corpus(load_run_source(directory), directory / "manifest.bin")
    assert np.array_equal(corpus.read_shards(1, range(13)), expected)


@pytest.mark.parametrize(
    ("evaluation", "expected"),
    [
        ({}, "missing key evaluation.files"),
        ({"files": ["web.npy"], "sources": SOURCES}, "exclude each other"),
        ({"sources": SOURCES[:1] * 2}, "repeats the name 'web'"),
        ({"sources": [{"name": "a", "files": ["corpus/train-1.bin"]}]}, "must not be trained on"),
    ],
)
def test_invalid_sources_are_refused(tmp_path, evaluation, expected):
    with pytest.raises(InputError, match=expected):
        open_corpus(create_evaluated_run(tmp_path, **evaluation), tmp_path / "manifest.bin", True)
