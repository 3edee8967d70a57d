"""The gradient's delay and resolution in the reference run, and the files that hold versions."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh import api
from burstmesh.config.fingerprint import get_config_fields
from burstmesh.errors import InputError
from burstmesh.reference import trainer
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import recompute_step, verify_directory
from burstmesh.storage.reader import StoredRun, read_steps
from tests.support.custom_models import write_custom_run
from tests.support.runs import create_run, list_checksums

ADJACENT_AMENDMENTS = [
    {"from_step": 3, "batch": {"sequences": 9}},
    {"from_step": 4, "optimizer": {"gradient_delay": 0}},
    {"from_step": 5, "optimizer": {"gradient_delay": 1, "gradient_resolution": 4}},
    {"from_step": 6, "model": {"context_length": 24}, "batch": {"sequences": 2}},
    {"from_step": 7, "optimizer": {"gradient_resolution": 64}, "precision": "int8"},
    {"from_step": 8, "optimizer": {"gradient_delay": 0}, "batch": {"sequences": 8}},
]


def train_run(directory, **overrides):
    run = create_run(directory, **({"model": {"layers": 1}} | overrides))
    run_reference(run, directory / "run", 1)
    return read_steps(directory / "run")


def test_every_snapshot_resumes_forks_and_recomputes(tmp_path, monkeypatch):
    run = create_run(
        tmp_path,
        steps=9,
        model={"family": "llama", "layers": 1},
        batch={"sequences": 2},
        optimizer={"gradient_delay": 1},
        evaluation={"sequences": 2, "interval_steps": 3},
        amendments=ADJACENT_AMENDMENTS,
    )
    assert [run.get_version_step(step) for step in range(1, 10)] == [0, 0, 1, 2, 4, 4, 5, 6, 8]
    for version, shifts in {
        5: [0, 0, 1, 1, -2, -2, 2, 3, 2],
        6: [0, 0, 2, 2, -2, 2, 6, 4, 2],
    }.items():
        assert (
            list(map(replace(run, numerics_version=version).get_quantum_shift, range(1, 10)))
            == shifts
        )
    run_reference(run, tmp_path / "expected", 2)
    expected = list_checksums(tmp_path / "expected")
    for step in range(1, 10):
        run_reference(run, tmp_path / "replayed", 1, step)
    assert list_checksums(tmp_path / "replayed") == expected

    monkeypatch.setattr(trainer, "DEFAULT_SNAPSHOT_INTERVAL_STEPS", 1)
    for step in range(1, 10):
        run_reference(run, tmp_path / "resumed", 1, step)
        stored, restored_step, defects = verify_directory(tmp_path / "resumed")
        assert stored.restore_state(step).snapshot_step == step
        assert (restored_step, defects, recompute_step([stored], step)) == (step, [], [])
        api.fork_directory(tmp_path / "resumed", tmp_path / f"fork-{step}", step=step)
        run_reference(run, tmp_path / f"fork-{step}", 1)
        assert list_checksums(tmp_path / f"fork-{step}") == expected
    assert list_checksums(tmp_path / "resumed") == expected


@pytest.mark.parametrize("version_index", [0, 1])
def test_corrupt_version_in_a_snapshot_is_found_and_replayed(tmp_path, version_index):
    run = create_run(tmp_path, steps=19, model={"layers": 1}, optimizer={"gradient_delay": 1})
    run_reference(run, tmp_path / "run", 1, 16)
    shutil.copytree(tmp_path / "run", tmp_path / "expected")
    path = tmp_path / "run/data/snapshot-16"
    content = bytearray(path.read_bytes())
    content[(13 + 2 * version_index) * StoredRun(tmp_path / "run").layout.size] ^= 1
    path.write_bytes(content)
    assert "snapshot of step 16 does not match" in verify_directory(tmp_path / "run")[2][0]
    for name in ("run", "expected"):
        run_reference(run, tmp_path / name, 1)
    assert list_checksums(tmp_path / "run") == list_checksums(tmp_path / "expected")


def test_export_has_the_master_weights_and_held_out_loss_the_version(tmp_path):
    evaluation, losses, exports = {"sequences": 2, "interval_steps": 1}, [], []
    for delay in (0, 1):
        directory = tmp_path / str(delay)
        run = create_run(directory, optimizer={"gradient_delay": delay}, evaluation=evaluation)
        run_reference(run, directory / "run", 1, 1)
        api.export_model(directory / "run", directory / "model")
        exports.append((directory / "model/model.safetensors").read_bytes())
        run_reference(run, directory / "run", 1, 2)
        losses.append([step.held_out_loss for step in read_steps(directory / "run")])
    assert exports[0] == exports[1]
    assert losses[0][0] == losses[1][0] == losses[1][1] != losses[0][1]


def test_each_halving_of_the_resolution_saves_about_a_bit(tmp_path):
    bit_counts, losses = [], []
    for resolution in (64, 16, 4):
        directory = tmp_path / str(resolution)
        steps = train_run(directory, steps=12, optimizer={"gradient_resolution": resolution})
        stored = StoredRun(directory / "run")
        byte_count = sum(map(len, stored.store.gradients.read_chunks(12).values()))
        bit_counts.append(8 * byte_count / sum(c.size for c in stored.layout.gradient_chunks))
        losses.append(steps[-1].loss)
    assert bit_counts == pytest.approx([bit_counts[1] + bits for bits in (2, 0, -2)], abs=0.3)
    assert losses == pytest.approx([losses[1]] * 3, abs=0.05)


def test_custom_model_learns_with_the_delay(tmp_path, monkeypatch):
    optimizer = {"gradient_delay": 1, "gradient_resolution": 8, "learning_rate": 0.05}
    path = write_custom_run(
        tmp_path, monkeypatch, "activate = lambda x: x.tanh()", steps=18, optimizer=optimizer
    )
    for step in (16, 18):
        run_reference(api.load_config(path), tmp_path / "run", 1, step)
    steps = read_steps(tmp_path / "run")
    assert steps[-1].loss < steps[0].loss - 0.5
    assert not verify_directory(tmp_path / "run")[2]


@pytest.mark.parametrize(
    "optimizer",
    [
        {"gradient_delay": 2},
        {"gradient_delay": True},
        {"gradient_resolution": 0},
        {"gradient_resolution": 12},
        {"gradient_resolution": 2048},
    ],
)
def test_invalid_values_are_refused(tmp_path, optimizer):
    table = {"optimizer": optimizer}
    for tables in (table, {"amendments": [table | {"from_step": 2}]}):
        with pytest.raises(InputError, match=next(iter(optimizer))):
            create_run(tmp_path, **tables)


def test_only_other_values_than_the_defaults_enter_the_fingerprint(tmp_path):
    def list_keys(delay, resolution):
        optimizer = {"gradient_delay": delay, "gradient_resolution": resolution}
        fields = get_config_fields(create_run(tmp_path, optimizer=optimizer))
        return [key for key in fields if "gradient" in key]

    assert list_keys(0, 16) == []
    assert list_keys(1, 8) == ["optimizer.gradient_delay", "optimizer.gradient_resolution"]
