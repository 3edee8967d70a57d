"""The outages that the seed sweep draws after its faults."""

from tests.support.mesh_simulation import start_simulation


def test_steps_commit_while_the_leader_is_cut_from_the_only_pool():
    simulation, _ = start_simulation(3, step_count=100)
    step = len(simulation.checker.records)
    simulation.run_leader_cut()
    assert simulation.world.counters["fault:lasting_leader_cut"]
    assert len(simulation.checker.records) >= step + 2


def test_steps_commit_once_one_of_the_vanished_pools_returns():
    simulation, _ = start_simulation(3, step_count=100)
    step = len(simulation.checker.records)
    simulation.run_pool_outage(30.0)
    assert simulation.world.counters["fault:lasting_pool_outage"]
    assert len(simulation.checker.records) >= step + 2
