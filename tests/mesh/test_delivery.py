"""Which labs are left out for a set of late links."""

import random
from itertools import product

import pytest

from burstmesh.mesh.messages import Capacity, Heartbeat, PoolReport
from burstmesh.mesh.planning.delivery import _select_link_ends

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
