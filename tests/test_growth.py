"""Work that should grow linearly with its input. It is counted in calls, never timed."""

import cProfile

from burstmesh.directory.startup import open_run
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.store import Store
from tests.support.pool_simulation import create_warm_pool
from tests.support.runs import create_run


def count_calls(function, *arguments):
    profile = cProfile.Profile()
    profile.runcall(function, *arguments)
    return sum(entry.callcount for entry in profile.getstats())


def test_start_lists_its_directory_equally_often_for_any_number_of_kept_steps(
    tmp_path, monkeypatch
):
    def count_listings(last_step):
        run_reference(run, tmp_path / "run", 1, last_step)
        listings.clear()
        open_run(run, get_layout(run), tmp_path / "run", member_count=1)
        return len(listings)

    listings, list_files = [], DiskDirectory.list_files
    monkeypatch.setattr(DiskDirectory, "list_files", lambda d: listings.append(d) or list_files(d))
    monkeypatch.setattr(Store, "is_permanent_step", lambda _, step: step > 0)
    run = create_run(tmp_path, steps=128, batch={"sequences": 1}, model={"layers": 1})
    assert count_listings(64) == count_listings(128)


def test_step_is_linear_in_its_tasks():
    def count_step_calls(shard_count):
        return count_calls(create_warm_pool(shard_count, workers=2).measure_step)

    assert count_step_calls(600) < 6.3 * count_step_calls(100)
