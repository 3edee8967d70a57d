"""The first step after an amendment that multiplies the batch size."""

import numpy as np
import pytest

from burstmesh.reference import trainer
from burstmesh.storage.reader import StoredRun
from tests.support.runs import create_run, list_checksums, read_log, run_cli, write_run

SETTINGS = {
    "steps": 4,
    "batch": {"sequences": 1},
    # The weights hardly move, so that runs of different precisions have the same gradients.
    "optimizer": {"learning_rate": 1e-9},
    "amendments": [{"from_step": 3, "batch": {"sequences": 1024}}],
}


def test_gradient_norm_equals_that_of_full_precision(tmp_path):
    norms = {}
    for precision in ("mixed", "full"):
        run_path = write_run(tmp_path, precision=precision, **SETTINGS)
        run_cli("reference", run_path, "--dir", tmp_path / precision, "--until-step", 3)
        norms[precision] = read_log(tmp_path / precision)[2]["gradient_norm"]
    assert norms["mixed"] == pytest.approx(norms["full"], rel=0.01)


def test_workers_compute_the_steps_of_the_reference(tmp_path):
    amendments = [{"from_step": 3, "batch": {"sequences": 16}}]
    run_path = write_run(tmp_path, **SETTINGS | {"amendments": amendments})
    run_cli("reference", run_path, "--dir", tmp_path / "reference")
    run_cli("local", run_path, "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 2)
    checksums = list_checksums(tmp_path / "reference")
    assert len(checksums) == 4
    assert list_checksums(tmp_path / "mesh" / "peer-0") == checksums


@pytest.mark.parametrize("optimizer", [{}, {"name": "muon", "gradient_delay": 1}])
def test_finer_quantum_after_a_drop_survives_snapshots_and_a_mesh(tmp_path, monkeypatch, optimizer):
    settings = SETTINGS | {"steps": 7, "amendments": [{"from_step": 3, "batch": {"sequences": 64}}]}
    settings["optimizer"] = SETTINGS["optimizer"] | optimizer | {"clip_norm": 100.0}
    run, resumed = create_run(tmp_path, **settings), tmp_path / "resumed"
    for index in range(2):  # The gradient of random tokens falls with the root of their number.
        tokens = np.random.default_rng(index).integers(0, run.model.vocab_size, 9000, np.uint16)
        tokens.tofile(tmp_path / "corpus" / f"train-{index}.bin")
    monkeypatch.setattr(trainer, "DEFAULT_SNAPSHOT_INTERVAL_STEPS", 2)
    for step in range(1, 8):
        trainer.run_reference(run, resumed, 1, step)
    assert StoredRun(resumed).restore_state(7).state.clip_factor > 1
    arguments = "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 2
    run_cli("local", tmp_path / "run.toml", *arguments)
    assert list_checksums(tmp_path / "mesh" / "peer-0") == list_checksums(resumed)
