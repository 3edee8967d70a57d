"""The seed sweep reaches these combinations of faults, and fails on a protocol error."""

from collections import Counter

import pytest

from burstmesh.errors import ProtocolError
from burstmesh.mesh.node import MeshNode
from burstmesh.pool.pool import Pool
from burstmesh.testbed.simulator.host_faults import HostFaultInjector
from burstmesh.testbed.simulator.runner import run_pool_seed, run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.transfer.messages import Sum
from tests.support.pool_simulation import SimulatedPool


@pytest.mark.parametrize(
    ("peer_count", "fault_names", "expected_events"),
    [
        (
            2,
            ("membership_change", "disk_rollback"),
            ("fault:members_rollback", "members_copy_used"),
        ),
        (2, ("membership_change", "write_failure"), ("failed_write:members_copy",)),
        (3, ("membership_change", "disk_rollback"), ("outage_during_member_change",)),
        (3, ("membership_change", "extension"), ("extension_during_member_change",)),
        (3, ("fork",), ("fork_after_end_of_log",)),
        (3, ("upgrade",), ("fault:upgrade_reversion", "fault:mesh_reversion")),
        (1, ("corrupt_sum",), ("corrupt_payload_rejection",)),
    ],
)
def test_promises_hold_when_the_events_occur(peer_count, fault_names, expected_events):
    counters = Counter()
    for seed in range(200):
        outcome = run_scenario(create_scenario(seed, peer_count, fault_names))
        assert outcome.failure is None, f"seed {seed}: {outcome.failure}"
        counters += outcome.counters
        if all(counters[name] for name in expected_events):
            return
    pytest.fail(f"some of {expected_events} never happened: {counters}")


def test_protocol_error_without_a_corrupt_payload_fails_the_seed(monkeypatch):
    handle_message, errors = MeshNode.handle_message, [ProtocolError("a planted error")]

    def reject_first_message(node, *arguments):
        if errors:
            raise errors.pop()
        handle_message(node, *arguments)

    monkeypatch.setattr(MeshNode, "handle_message", reject_first_message)
    failure = run_scenario(create_scenario(0, 2, ["link_reset"])).failure
    assert failure.startswith("protocol: ")
    assert "a planted error" in failure


def test_protocol_error_without_a_corrupt_payload_fails_the_pool_seed(monkeypatch):
    handle_message, errors = Pool.handle_message, [ProtocolError("a planted error")]

    def reject_first_sum(pool, link, message, payload):
        if errors and isinstance(message, Sum):
            raise errors.pop()
        handle_message(pool, link, message, payload)

    monkeypatch.setattr(Pool, "handle_message", reject_first_sum)
    failure = run_pool_seed(0).failure
    assert failure.startswith("protocol: ")
    assert "a planted error" in failure


@pytest.mark.parametrize("kind", ["received_sum", "retained_sum"])
def test_flip_that_makes_a_sum_malformed_is_no_protocol_error(monkeypatch, kind):
    simulated = SimulatedPool(3, workers=4, topology="relayed", megabits_per_s=600)
    injector = HostFaultInjector(simulated, kind, max_count=100)
    # The first byte is a block's width.
    monkeypatch.setattr(injector, "_choose_offset", lambda values: 0)
    simulated.run_step()
    assert simulated.counters["corrupt_payload_rejection"]
    assert not simulated.network.protocol_errors
