"""Which steps a directory keeps, and the commands that use them."""

import shutil

import pytest

from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference import verify
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.reader import StoredRun, read_steps
from burstmesh.storage.snapshots import CHECKPOINT_PREFIX, compute_header
from burstmesh.storage.thinning import MAX_CHECKPOINT_COUNT, MIN_REACH_S, select_checkpoints
from burstmesh.training.record import hash_record
from tests.support.runs import create_run, run_cli


def thin_checkpoints(step_count, interval_steps, get_time):
    """Yield each snapshot's step, and the checkpoints that remain once it is one of them."""
    kept = set()
    for step in range(interval_steps, step_count + 1, interval_steps):
        kept = select_checkpoints({s: get_time(s) for s in (*kept, step)})
        yield step, kept


@pytest.mark.parametrize(("step_s", "interval_steps"), [(20, 16), (3, 100), (300, 1), (7200, 16)])
def test_checkpoints_are_bounded_and_reach_back_a_day(step_s, interval_steps):
    step_count = int(40 * MIN_REACH_S / step_s)
    for step, kept in thin_checkpoints(step_count, interval_steps, lambda step: step * step_s):
        assert len(kept) <= MAX_CHECKPOINT_COUNT
        reach_s = (step - min(kept)) * step_s
        assert reach_s >= MIN_REACH_S or min(kept) == interval_steps
        assert reach_s <= max(4 * MIN_REACH_S, MAX_CHECKPOINT_COUNT * interval_steps * step_s)
    assert min(kept) > interval_steps


def test_outage_expires_no_checkpoint():
    def get_time(step):
        return 20 * step + (10 * MIN_REACH_S if step > 20_000 else 0)

    *_, (step, kept) = thin_checkpoints(21_000, 16, get_time)
    assert 20 * (step - min(kept)) >= MIN_REACH_S


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=200, batch={"sequences": 1}, model={"layers": 1})
    run_reference(run, root / "reference", process_count=1)
    return run, root / "reference"


def test_delayed_pruning_never_exceeds_the_checkpoint_count(trained, tmp_path, monkeypatch):
    """A lagging peer's fetches leave several snapshots for one call of `prune_behind`."""
    run, directory = trained[0], shutil.copytree(trained[1], tmp_path / "copy")
    store = open_run(run, get_layout(run), directory).store
    for step in (32, 48, 80):
        shutil.copy(directory / "data/checkpoint-16", directory / f"data/snapshot-{step}")
    times = {s: store.log.read_entry(s).committed_at for s in store.snapshots.list_all_steps()[:-1]}
    counts, rename = [], DiskDirectory.rename

    def count_checkpoints(*arguments):
        rename(*arguments)
        counts.append(len(store.snapshots.list_steps(CHECKPOINT_PREFIX)))

    monkeypatch.setattr(DiskDirectory, "rename", count_checkpoints)
    store.prune_behind(192)
    assert max(counts) == MAX_CHECKPOINT_COUNT
    assert store.snapshots.list_all_steps() == [*sorted(select_checkpoints(times)), 192]


def test_every_kept_step_restores_its_committed_state(trained):
    stored, steps = StoredRun(trained[1]), read_steps(trained[1])
    assert stored.list_kept_steps() == [16, 64, 96, 128, 144, 160, 176, 192, 200]
    for step in stored.list_kept_steps():
        restored = stored.restore_kept_state(step)
        assert compute_header(restored.state).checksum.hex() == steps[step - 1].checksum
        assert restored.head.record_hash == hash_record(stored.store.log.read_record(step))


def test_export_of_a_kept_step_equals_that_of_a_run_that_ends_there(trained, tmp_path):
    run_reference(trained[0], tmp_path / "short", 1, 16)
    run_cli("export", tmp_path / "short", "--output", tmp_path / "expected")
    run_cli("export", trained[1], "--step", 16, "--output", tmp_path / "actual")
    expected, actual = (tmp_path / name / "model.safetensors" for name in ("expected", "actual"))
    assert actual.read_bytes() == expected.read_bytes()


def test_export_of_another_step_lists_the_kept_ones(trained, tmp_path):
    arguments = ["export", trained[1], "--step", 32, "--output", tmp_path / "model"]
    error = run_cli(*arguments, expected_status=2).stderr
    assert "does not keep step 32; the kept steps are 16, 64, 96" in error
    assert not (tmp_path / "model").exists()


def test_recomputation_starts_from_the_nearest_checkpoint(trained, monkeypatch):
    start_steps, trainer_type = [], verify.LocalTrainer

    def create_trainer(state, *arguments):
        start_steps.append(state.step)
        return trainer_type(state, *arguments)

    monkeypatch.setattr(verify, "LocalTrainer", create_trainer)
    assert verify.recompute_step([StoredRun(trained[1])], 66) == []
    assert start_steps == [64]


def test_corrupt_checkpoint_is_reported_refused_and_removed(tmp_path):
    run = create_run(tmp_path, steps=64, batch={"sequences": 1})
    run_reference(run, tmp_path / "run", 1, 48)
    with (tmp_path / "run/data/checkpoint-16").open("r+b") as file:
        file.write(b"damage")
    assert "the snapshot of step 16" in verify.verify_directory(tmp_path / "run")[2][0]
    with pytest.raises(InputError, match="its disk is corrupt"):
        StoredRun(tmp_path / "run").restore_kept_state(16)
    run_reference(run, tmp_path / "run", 1)
    stored, _, defects = verify.verify_directory(tmp_path / "run")
    assert (stored.list_kept_steps(), defects) == ([32, 48, 64], [])


def test_restart_stores_missed_permanent_steps_and_never_removes_them(tmp_path):
    run, directory = create_run(tmp_path, steps=176, batch={"sequences": 1}), tmp_path / "run"
    run_reference(run, directory, 1, 12)
    store = open_run(run, get_layout(run), directory, keep_interval_steps=5).store
    assert store.snapshots.list_steps() == [5, 10]
    store.prune_behind(10)
    store.remove_one_checkpoint(10)
    run_reference(run, directory, 1)
    assert StoredRun(directory).restore_kept_state(5).state.step == 5


def test_view_outlasts_pruning(tmp_path):
    run, directory = create_run(tmp_path, steps=80, batch={"sequences": 1}), tmp_path / "run"
    run_reference(run, directory, 1, 20)
    stored = StoredRun(directory)
    run_reference(run, directory, 1)
    assert not (directory / "data/gradient-20").exists()
    assert stored.restore_kept_state().state.step == 20


@pytest.mark.parametrize("later_interval", [None, 100])
def test_permanent_steps_outlast_a_change_of_the_interval(tmp_path, later_interval):
    """At the change, step 16 is a checkpoint, 32 and 48 are snapshots, and 56 is replayed."""
    run, directory = create_run(tmp_path, steps=200, batch={"sequences": 1}), tmp_path / "run"
    run_reference(run, directory, 1, 50)
    open_run(run, get_layout(run), directory, keep_interval_steps=8)
    run_reference(run, directory, 1, 60)
    open_run(run, get_layout(run), directory, keep_interval_steps=14)
    open_run(run, get_layout(run), directory, keep_interval_steps=later_interval)
    run_reference(run, directory, 1)
    store = StoredRun(directory).store
    assert store.snapshots.list_steps("permanent-checkpoint-") == [16, 32, 48, 56]
    assert all(map(store.is_snapshot_intact, [16, 32, 48, 56]))
    assert not list(directory.glob("data/keep-*"))
