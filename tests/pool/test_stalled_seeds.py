"""The seeds of `burstmesh simulate --pool --seeds 10000` that have exceeded the stall limit."""

from burstmesh.testbed.simulator.runner import run_pool_seed


def test_throttled_only_auditor_does_not_stall_the_step():
    assert run_pool_seed(4711).failure is None


def test_slow_link_of_short_lived_workers_does_not_stall_the_step():
    assert run_pool_seed(7362).failure is None


def test_flipped_weight_on_the_only_host_with_a_slow_link_does_not_stall_the_step():
    assert run_pool_seed(9642).failure is None
