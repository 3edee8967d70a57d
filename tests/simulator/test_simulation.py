import json
import random
from collections import Counter

import pytest

from burstmesh.storage.files import DiskFullError
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.testbed.simulator.model_check import Bounds, ModelChecker
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import EXTENSION_STEP_COUNT, FAULT_NAMES
from tests.support.runs import run_cli, write_run

QUICK_BOUNDS = (
    Bounds(commits=3),
    Bounds(commits=3, control_proposers="a"),
    Bounds(faults=(("a", "wipe"),), control_proposers="a"),
    Bounds(2, commits=2, faults=(("a", "wipe"),)),
    Bounds(faults=(("a", "wipe"),)),
    Bounds(faults=(("c", "rollback"),)),
    Bounds(2, faults=(("a", "move"), ("a", "return"))),
)


def run_to_last_step(scenario):
    outcome = run_scenario(scenario)
    assert outcome.failure is None, f"seed {scenario.seed}: {outcome.failure}"
    extension_steps = EXTENSION_STEP_COUNT * outcome.counters["fault:extension"]
    assert outcome.step_count == scenario.run.steps + extension_steps
    assert not outcome.counters["protocol_error"]
    return outcome.counters


@pytest.mark.parametrize("peer_count", [1, 2, 3, 4, 5, 7, 16])
def test_promises_hold_under_mixed_faults(peer_count):
    seeds = range(100 * peer_count, 100 * peer_count + 20 // peer_count + 1)
    counters = sum((run_to_last_step(create_scenario(s, peer_count)) for s in seeds), Counter())
    assert any(name.startswith("fault:") for name in counters)


@pytest.mark.parametrize("fault_name", FAULT_NAMES)
def test_promises_hold_under_each_fault(fault_name):
    counters = (run_to_last_step(create_scenario(seed, 3, [fault_name])) for seed in range(30))
    assert any(counter[f"fault:{fault_name}"] for counter in counters)


@pytest.mark.parametrize("fault_names", [(), ("relay_fault", "worker_kill", "slow_worker")])
def test_promises_hold_when_relayed_weights_exceed_the_cap(fault_names):
    scenarios = [
        scenario
        for scenario in (create_scenario(seed, 1, fault_names) for seed in range(80))
        if not scenario.memory_plan.keeps_weights and scenario.pool_configs[0].topology == "relayed"
    ]
    counters = sum(map(run_to_last_step, scenarios), Counter())
    assert len(scenarios) >= 3
    assert any(name.startswith("fault:") for name in counters)
    assert all(counters[f"fault:{name}"] for name in fault_names)


@pytest.mark.parametrize("peer_count", [1, 3, 5])
def test_promises_hold_while_a_run_is_amended_and_forked(peer_count):
    names = ["amendment", "amendment", "extension", "fork", "kill", "partition", "mesh_disorder"]
    scenarios = (create_scenario(seed, peer_count, names) for seed in range(4))
    counters = sum(map(run_to_last_step, scenarios), Counter())
    assert all(counters[name] for name in ("amendments", "fault:fork", "fault:extension"))


def test_seed_replays_identically_in_another_process():
    arguments = ["simulate", "--first-seed", 5, "--peers", 4, "--trace"]
    first, second = (
        run_cli(*arguments, environment={"PYTHONHASHSEED": hash_seed}).stdout.splitlines()[1:]
        for hash_seed in "12"
    )
    assert len(first) > 1000
    assert first == second


@pytest.mark.parametrize("bounds", QUICK_BOUNDS, ids=str)
def test_no_two_records_are_chosen(bounds):
    result = ModelChecker(bounds).run()
    assert result.counterexample is None, "\n".join(result.counterexample)
    assert result.chosen_count > 1


def test_power_loss_keeps_synced_bytes_and_may_lose_the_rest():
    outcomes = set()
    for seed in range(200):
        disk = SimulatedDisk()
        disk.write("a", 0, b"12")
        disk.sync("a")
        disk.write("a", 2, b"34")
        disk.write("b", 0, b"5")
        assert disk.copy_synced().copy_contents() == {"a": b"12"}
        disk.lose_power(random.Random(seed))
        outcomes.add((disk.read("a", 0, 9), "b" in disk.list_files()))
    assert outcomes == {(data, has_b) for data in (b"12", b"123", b"1234") for has_b in (0, 1)}


def test_full_disk_takes_part_of_a_write():
    disk = SimulatedDisk({"a": b"12"})
    disk.capacity_bytes = 3
    with pytest.raises(DiskFullError):
        disk.write("a", 1, b"xyz")
    assert disk.copy_contents() == {"a": b"1xy"}


def test_simulated_step_time_follows_the_hardware(tmp_path):
    run_path = write_run(tmp_path, model={"width": 512, "layers": 4}, batch={"sequences": 8})

    def get_prediction(peer_mbit):
        options = ["--peers", 2, "--workers", 2, "--gflops", 2, "--peer-mbit", peer_mbit]
        return json.loads(run_cli("plan", run_path, *options, "--simulate", 3, "--json").stdout)

    fast, slow = get_prediction(1000), get_prediction(50)
    for result in (fast, slow):
        roofline_s = result["prediction"]["roofline_s"]
        assert 0.7 * roofline_s < min(result["simulated_step_s"]) < 2 * roofline_s
    assert min(slow["simulated_step_s"]) > 2 * min(fast["simulated_step_s"])
