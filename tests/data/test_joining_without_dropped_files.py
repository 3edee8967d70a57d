"""A lab joins a run whose first files have been dropped and deleted."""

import shutil

import numpy as np
import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.directory.startup import open_stored_corpus
from tests.data.test_dropped_splits import CHANGES, EVALUATION
from tests.support.runs import generate_tokens, run_cli, write_run


@pytest.mark.parametrize("name", CHANGES)
def test_init_takes_a_members_manifest(tmp_path, name):
    np.save(tmp_path / "new.npy", generate_tokens(1000, 101, 9))
    amendments = [{"from_step": 3, **CHANGES[name]}]
    run_path = write_run(tmp_path, evaluation=EVALUATION, amendments=amendments)
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "ada=127.0.0.1:7000")
    (tmp_path / "corpus" / name).unlink()
    member, received = tmp_path / "mesh/ada", tmp_path / "received"
    received.mkdir()
    shutil.copy(member / "founders.toml", received)
    command = ["init", run_path, "--dir", tmp_path / "mesh", "--peer", "bell=127.0.0.1:7001"]
    command += ["--founders", received / "founders.toml"]
    # The pattern of the training files still matches one.
    expected = "get a member's manifest.bin, and add --manifest"
    assert expected in run_cli(*command, expected_status=2).stderr
    assert not (tmp_path / "mesh/bell").exists()
    command += ["--manifest", received / "manifest.bin"]
    assert str(received / "manifest.bin") in run_cli(*command, expected_status=2).stderr
    shutil.copy(member / "manifest.bin", received)
    run_cli(*command)
    shutil.rmtree(received)
    digests = {
        open_stored_corpus(load_run_config(path / "run.toml"), path, may_lag=True).digest
        for path in (member, tmp_path / "mesh/bell")
    }
    assert len(digests) == 1


def test_joining_lab_keeps_the_founders_corpus_digest(tmp_path):
    run_path, mesh = write_run(tmp_path, evaluation=EVALUATION), tmp_path / "mesh"
    run_cli("init", run_path, "--dir", mesh, "--peer", "ada=127.0.0.1:7000")
    token_path = tmp_path / "corpus/held-out.bin"
    np.fromfile(token_path, np.uint16)[::-1].tofile(token_path)
    run_cli("init", run_path, "--dir", tmp_path / "other", "--peer", "ada=127.0.0.1:7000")
    founders_path = mesh / "ada/founders.toml"
    options = "--founders", founders_path, "--manifest", tmp_path / "other/ada/manifest.bin"
    run_cli("init", run_path, "--dir", mesh, "--peer", "bell=127.0.0.1:7001", *options)
    assert (tmp_path / "other/ada/manifest.bin").read_bytes() != (
        mesh / "ada/manifest.bin"
    ).read_bytes()
    assert (mesh / "bell/founders.toml").read_text() == founders_path.read_text()


def test_init_ignores_a_manifest_beside_the_founders_file(tmp_path):
    run_path = write_run(tmp_path, evaluation=EVALUATION)
    run_cli("init", run_path, "--dir", tmp_path / "earlier", "--peer", "ada=127.0.0.1:7000")
    shutil.copy(tmp_path / "earlier/ada/manifest.bin", tmp_path)
    token_path = tmp_path / "corpus/held-out.bin"
    np.fromfile(token_path, np.uint16)[::-1].tofile(token_path)
    command = ["init", run_path, "--dir", tmp_path / "mesh", "--peer"]
    run_cli(*command, "ada=127.0.0.1:7000")
    shutil.copy(tmp_path / "mesh/ada/founders.toml", tmp_path)
    run_cli(*command, "bell=127.0.0.1:7001", "--founders", tmp_path / "founders.toml")
    earlier, member, joined = (
        (tmp_path / name / "manifest.bin").read_bytes() for name in (".", "mesh/ada", "mesh/bell")
    )
    assert earlier != member == joined


def test_refused_scan_leaves_no_manifest_at_the_configured_path(tmp_path):
    run_path = write_run(tmp_path)
    command = ["init", run_path, "--dir", tmp_path / "mesh", "--peer"]
    run_cli(*command, "ada=127.0.0.1:7000")
    (tmp_path / "corpus/train-0.bin").unlink()
    text = run_path.read_text().replace("[data]", '[data]\nmanifest = "shared.bin"')
    run_path.write_text(text)
    command += ["bell=127.0.0.1:7001", "--founders", tmp_path / "mesh/ada/founders.toml"]
    assert "put it at" in run_cli(*command, expected_status=2).stderr
    assert not (tmp_path / "shared.bin").exists()


@pytest.mark.parametrize("numerics_version", [3, 4])
def test_founders_file_has_the_corpus_digest(tmp_path, numerics_version):
    run_path = write_run(tmp_path, numerics_version=numerics_version)
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "ada=127.0.0.1:7000")
    text = (tmp_path / "mesh/ada/founders.toml").read_text()
    assert "corpus_digest" in text
