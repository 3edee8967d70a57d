"""Which labs are left out for a set of late links."""

import random
from itertools import product

import pytest

from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import (
    Capacity,
    Heartbeat,
    LinkReport,
    Plan,
    PoolReport,
    ShardAssignment,
)
from burstmesh.mesh.planning.delivery import DeliveryMonitor, _select_link_ends
from burstmesh.training.shards import ChunkSet

NAMES = [f"p{index:02}" for index in range(16)]
MAJORITY = 9


@pytest.mark.parametrize("pool_count", [1, 16])
def test_a_majority_with_workers_and_without_late_links_is_found_if_there_is_one(pool_count):
    peers = {
        name: Heartbeat(pool=PoolReport(capacity=Capacity(1, int(index < pool_count))))
        for index, name in enumerate(NAMES)
    }
    pairs = list(product(NAMES[:MAJORITY], NAMES[MAJORITY:]))
    for count in range(1, len(pairs) + 1):
        links = [frozenset(pair) for pair in random.Random(count).sample(pairs, count)]
        selected = _select_link_ends(links, peers, MAJORITY)
        assert all(link & selected for link in links)
        assert len(NAMES) - len(selected) >= MAJORITY
        assert set(NAMES[:pool_count]) - selected


@pytest.mark.parametrize(
    ("step_s", "report_interval_s", "expected_s"), [(1, 1, 7), (1, 20, 20), (50, 1, 26)]
)
def test_a_link_is_lost_after_half_a_step_that_its_recipient_has_reported(
    step_s, report_interval_s, expected_s
):
    names, monitor = NAMES[:3], DeliveryMonitor()
    owners = {name: ChunkSet(1 << index) for index, name in enumerate(names)}
    plan = Plan(1, (Ballot(1, "p00"), 1), (ShardAssignment("p02", (0, 1)),), owners, b"")
    owed_counts = {("p00", "p02"): 1, ("p01", "p02"): 1}

    def is_lost(time_s):
        links = LinkReport(sent_at=time_s - time_s % report_interval_s)
        heartbeat = Heartbeat(links=links, pool=PoolReport(capacity=Capacity(1, 1)))
        peers = dict.fromkeys(names, heartbeat)
        return monitor.check_deliveries(plan, owed_counts, step_s + time_s, peers, 2, time_s)

    assert next(filter(is_lost, range(60))) == pytest.approx(expected_s, abs=1)
