"""What the node learns when a member's link changes, or is slow."""

from types import SimpleNamespace
from unittest.mock import Mock, call

import pytest

from burstmesh.mesh.links import DRAIN_S, MemberLinks
from burstmesh.mesh.messages import LinkReport
from burstmesh.mesh.neighbors import BULK_BYTES, MIN_TIMEOUT_S, Neighbors
from burstmesh.runtime import Identity, LinkStatistics


class StubLink:
    remote = Identity("member", "b")

    def __init__(self, process_id=b"first"):
        self.statistics = LinkStatistics(0, 0, 0.0, 0, process_id=process_id)
        self.close = Mock()

    def get_statistics(self):
        return self.statistics

    def update_statistics(self, **fields):
        self.statistics = self.statistics._replace(**fields)


@pytest.fixture
def peer():
    """A peer that reaches member b over `link`."""
    peer = SimpleNamespace(now=0.0, link=StubLink(), listener=Mock(), membership=None)
    peer.runtime, peer.schedule_update = SimpleNamespace(get_time=lambda: peer.now), Mock()
    peer.neighbors = Neighbors(peer.runtime, "a", None)
    peer.links = MemberLinks(peer, peer.listener)
    peer.links.handle_open(peer.link)
    peer.neighbors.handle_heartbeat("b", SimpleNamespace(links=LinkReport(live_members=("a",))))
    peer.listener.reset_mock()
    return peer


@pytest.mark.parametrize("close_time", [1, DRAIN_S + 1])
def test_handover_repeats_nothing_unless_the_old_link_closes_early(peer, close_time):
    peer.link.update_statistics(is_standby=True)
    peer.links.handle_open(new_link := StubLink())
    assert peer.listener.mock_calls == [call.handle_link_open("b")]
    assert not peer.link.close.called
    peer.now = close_time
    peer.links.handle_close(peer.link)
    assert peer.listener.handle_link_close.called == (close_time < DRAIN_S)
    assert "b" in peer.neighbors.reachable and peer.neighbors.get_link("b") is new_link


@pytest.mark.parametrize("process_id", [b"first", b"restarted"])
def test_new_link_leaves_only_the_same_process_reachable(peer, process_id):
    peer.links.handle_open(StubLink(process_id))
    assert peer.listener.mock_calls == [call.handle_link_close("b"), call.handle_link_open("b")]
    assert peer.link.close.called
    assert ("b" in peer.neighbors.reachable) == (process_id == b"first")


@pytest.mark.parametrize("bytes_per_s", [BULK_BYTES, 100])
def test_slow_payloads_stand_in_for_heartbeats(peer, bytes_per_s):
    while peer.now < 3 * MIN_TIMEOUT_S:
        peer.now += 0.2
        peer.link.update_statistics(arrived_bytes=int(peer.now * bytes_per_s))
        peer.neighbors.update_links(0.2)
    assert ("b" in peer.neighbors.reachable) == (bytes_per_s == BULK_BYTES)
