import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.config.launcher import LauncherConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import Capacity, Heartbeat, Plan, PoolReport, ShardAssignment
from burstmesh.monitoring.step_metrics import METRICS_FILE_NAME, read_step_metrics
from burstmesh.monitoring.work_ledger import WorkLedger, count_credited_shards
from burstmesh.pool.usage import CoreTime, PoolUsage
from tests.support.runs import create_run, read_log, run_cli


def test_repeated_shards_are_credited_once_and_probes_never():
    assignments = (
        ShardAssignment("a", (0, 4)),
        ShardAssignment("slow", (4, 8)),
        ShardAssignment("a", (4, 7)),
        ShardAssignment("b", (7, 8)),
        ShardAssignment("idle", (0, 4), is_probe=True),
    )
    plan = Plan(1, (Ballot(1, "a"), 1), assignments, {})
    assert count_credited_shards(plan, 8) == {"a": 7, "b": 1}


@pytest.mark.parametrize("delivering_names", ["ab", "a", "b"])
def test_shards_that_two_labs_deliver_are_useful_once(delivering_names):
    assignments = (ShardAssignment("a", (0, 4)), ShardAssignment("b", (0, 4)))
    plan = Plan(1, (Ballot(1, "a"), 1), assignments, {})
    ledger = WorkLedger(0.0)
    ledger.sample_workers(
        dict.fromkeys(
            "ab", Heartbeat(pool=PoolReport(worker_memory_bytes=1, capacity=Capacity(1)))
        ),
        1.0,
    )
    labs = ledger.close_step(
        plan, 4, dict.fromkeys(delivering_names, CoreTime(10, 8, shard_count=4))
    )
    assert sum(lab.useful_core_seconds for lab in labs.values()) == 8
    repeated_s = sum(lab.repeated_core_seconds for lab in labs.values())
    assert repeated_s == 8 * (len(delivering_names) - 1)


@pytest.mark.parametrize(("counts_by_step", "expected_useful_s"), [({1: 4}, 8), ({1: 2, 2: 2}, 12)])
def test_retracted_shards_that_move_to_another_lab_are_useful_once(
    counts_by_step, expected_useful_s
):
    assignments = (ShardAssignment("a", (0, 2)), ShardAssignment("b", (2, 4)))
    core_times = {"a": CoreTime(10, 8, shard_count=4), "b": CoreTime(10, 4, shard_count=2)}
    ledger, report = WorkLedger(0.0), PoolReport(usage=PoolUsage(shard_counts=counts_by_step))
    ledger.sample_workers({"a": Heartbeat(pool=report)}, 1.0)
    labs = ledger.close_step(Plan(1, (Ballot(1, "a"), 2), assignments, {}), 4, core_times)
    assert sum(lab.useful_core_seconds for lab in labs.values()) == expected_useful_s
    assert sum(lab.repeated_core_seconds for lab in labs.values()) == 12 - expected_useful_s


def test_the_work_of_each_lab_survives_a_restart(tmp_path):
    run = create_run(tmp_path, steps=12)
    launcher = LauncherConfig(worker_memory="1GB")
    # With two pools, all steps may commit before the second one has a worker.
    for until_step, counts in ((4, [1, 0]), (8, [0, 1]), (12, [1, 1])):
        settings = MeshSettings(worker_counts=counts, launcher=launcher, until_step=until_step)
        with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
            mesh.wait_for_step()
    directory = mesh.peers[0].directory
    log = read_log(directory)
    for entry in log:
        assert sum(lab["shard_count"] for lab in entry["labs"].values()) == entry["shard_count"]
    duration_s = sum(entry.duration_s for entry in read_step_metrics(directory))
    rows = [line.split() for line in run_cli("report", directory).stdout.splitlines()]
    for name in ("peer-0", "peer-1"):
        shard_count = sum(entry["labs"][name]["shard_count"] for entry in log)
        gb_seconds = sum(entry["labs"][name]["worker_gb_seconds"] for entry in log)
        assert 0 < gb_seconds <= duration_s + 0.1
        row = next(row for row in rows if row[0] == name)
        assert (int(row[1]), float(row[3])) == (shard_count, pytest.approx(gb_seconds, abs=0.51))

    ledger, steps = WorkLedger(0), read_step_metrics(directory)
    ledger.sample_workers({"peer-0": Heartbeat()}, 1)
    steps[0] = replace(steps[0], labs=ledger.close_step(None, steps[0].shard_count, {}))
    assert steps[0].labs  # Those of a fetched step.
    (directory / METRICS_FILE_NAME).write_bytes(msgspec.json.Encoder().encode_lines(steps))
    assert read_log(directory)[0]["labs"] == {}
    assert "the 11 steps that this peer saw" in run_cli("report", directory).stdout


@pytest.mark.parametrize(("reported_count", "expected_useful_s"), [(2, 0), (0, 8)])
def test_a_left_out_lab_is_useful_only_for_the_previous_step(reported_count, expected_useful_s):
    ledger = WorkLedger(0.0)
    heartbeats = dict.fromkeys(
        "ab", Heartbeat(pool=PoolReport(worker_memory_bytes=1, capacity=Capacity(1)))
    )
    steps = [
        ((ShardAssignment("a", (0, 2)), ShardAssignment("b", (2, 4))), (2, reported_count)),
        ((ShardAssignment("a", (0, 4)),), (4, 2)),
    ]
    for step, (assignments, counts) in enumerate(steps, 1):
        ledger.sample_workers(heartbeats, step)
        times = {n: CoreTime(20, 4 * c, shard_count=c) for n, c in zip("ab", counts, strict=True)}
        labs = ledger.close_step(Plan(step, (Ballot(1, "a"), 1), assignments, {}), 4, times)
    assert [lab.useful_core_seconds for lab in labs.values()] == [16, expected_useful_s]


def test_shards_of_the_next_open_step_are_useful_in_a_lab_that_the_oldest_step_omits():
    ledger = WorkLedger(0.0)
    plans = [
        Plan(step, (Ballot(1, "a"), 1), (ShardAssignment(name, (0, 4)),), {})
        for step, name in enumerate("ab", 1)
    ]
    report = PoolReport(1, capacity=Capacity(1), worker_memory_bytes=1, later_steps={2: ((0, 4),)})
    ledger.sample_workers(dict.fromkeys("ab", Heartbeat(pool=report)), 1.0)
    times = dict.fromkeys("ab", CoreTime(10, 8, shard_count=4))
    labs = ledger.close_step(plans[0], 4, times, plans[1])
    assert [lab.useful_core_seconds for lab in labs.values()] == [8, 8]
