"""Which silent links a lab without an address closes."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from burstmesh.peer.member_router import MemberRouter

TIMEOUT_TICK_COUNT = 10


@pytest.mark.parametrize(("first_tick", "is_nat_restart"), [(0, False), (8, True)])
def test_link_that_opens_during_the_silence_does_not_hide_a_nat_restart(first_tick, is_nat_restart):
    node, network, silent_link, working_link = (Mock() for _ in range(4))
    node.neighbors.timeout_s, node.ticker.interval_s = TIMEOUT_TICK_COUNT, 1
    node.membership.own_member.address = None
    router, last_active_tick = MemberRouter(node, network, Mock()), 5
    for tick in range(last_active_tick + TIMEOUT_TICK_COUNT + 2):
        assert not silent_link.close.called
        byte_counts = {silent_link: min(tick, last_active_tick)}
        if tick >= first_tick:
            byte_counts[working_link] = tick
        router._close_broken_links(
            {
                link: SimpleNamespace(acknowledged_bytes=count, arrived_bytes=1, is_punched=False)
                for link, count in byte_counts.items()
            }
        )
    assert silent_link.close.called == network.relays.close_registrations.called == is_nat_restart
    assert not working_link.close.called
