"""The first step after an amendment that multiplies the batch size."""

import pytest

from tests.support.runs import list_checksums, read_log, run_cli, write_run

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
