"""A suspect machine reboots in a pool whose machines all have one host name."""

import pytest

from burstmesh.testbed.simulator.runner import run_pool_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another machine ends the suspicion")
def test_suspect_with_a_shared_name_stays_suspect_after_its_reboot():
    assert run_pool_seed(6917).failure is None
