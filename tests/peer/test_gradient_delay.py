"""Real peers with a gradient delay. `run_schedule` compares them with the reference run."""

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.reference.trainer import run_reference
from tests.support.meshes import STANDARD_TABLE, run_schedule
from tests.support.runs import list_checksums, run_cli, write_run


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_faulty_mesh_with_adjacent_amendments_equals_the_reference(tmp_path, precision):
    changes = [
        {"batch": {"sequences": 29}},
        {"optimizer": {"gradient_delay": 0}},
        {"optimizer": {"gradient_delay": 1, "gradient_resolution": 4, "muon_precision": precision}},
        {"model": {"context_length": 24}, "batch": {"sequences": 5}},
    ]
    path = write_run(
        tmp_path,
        steps=100_000,
        model={"family": "llama", "layers": 1},
        optimizer={"name": "muon", "gradient_delay": 1, "learning_rate": 1e-3},
        evaluation={"sequences": 2, "interval_steps": 3},
        amendments=[change | {"from_step": step} for step, change in enumerate(changes, 4)],
    )
    faults = [
        {"kind": "kill", "peers": [0, 1, 2], "step": 3},
        {"kind": "kill", "peers": [0], "point": "scatter", "duration_steps": 2},
        {"kind": "kill", "peers": [1], "point": "vote_synced", "duration_steps": 2},
        {"kind": "bit_flip", "peers": [1], "target": "versions", "duration_steps": 8},
        {"kind": "kill", "peers": [2], "disk": "wipe", "step": 50},
    ]
    faults = [fault | {"waits_for_recovery": True} for fault in faults]
    schedule = {"workers": STANDARD_TABLE, "faults": faults, "steps_after_faults": 3}
    run_schedule(path, tmp_path, schedule, "--peers", 3, "--workers", 2)
    assert "this machine is faulty" in (tmp_path / "mesh/peer-1/peer.log").read_text()
    assert "fetching the snapshot" in (tmp_path / "mesh/peer-2/peer.log").read_text()


def test_gradient_that_is_not_finite_halts_after_the_previous_commit(tmp_path):
    amendments = [{"from_step": 4, "optimizer": {"learning_rate": 1e25}}]
    path = write_run(tmp_path, steps=20, optimizer={"gradient_delay": 1}, amendments=amendments)
    with pytest.raises(InputError, match=r"diverged\. step 6"):
        run_reference(load_run_config(path), tmp_path / "reference", 1)
    options = ["--dir", tmp_path / "mesh", "--peers", 2, "--workers", 2]
    assert "peer-1: step 6" in run_cli("local", path, *options, expected_status=2).stderr
    assert list_checksums(tmp_path / "mesh/peer-0") == list_checksums(tmp_path / "reference")
