"""The link rate estimate, in simulated time."""

import pytest

from burstmesh.mesh.messages import Heartbeat, LinkReport
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.link_rate import EXPIRY_ASSIGNMENT_COUNT, PEAK_COUNT, LinkRate, Traffic
from burstmesh.runtime import Identity, LinkStatistics
from burstmesh.testbed.simulator.runtime import Process, World

TICK_S = 0.2
OTHER_NAMES = ("a", "b", "c")


class MeteredLink:
    def __init__(self, name):
        self.remote = Identity("member", name)
        self.queued_bytes = self.buffered_bytes = self.acknowledged_bytes = self.received_bytes = 0

    def send(self, message, payload):
        self.queued_bytes += len(payload)

    def get_statistics(self):
        sent_bytes = self.acknowledged_bytes + self.buffered_bytes
        return LinkStatistics(sent_bytes, self.received_bytes, None, self.acknowledged_bytes)


class MeteredPeer:
    def __init__(self, names=OTHER_NAMES):
        self.links = [MeteredLink(name) for name in names]
        self.pool_bytes = self._sequence = 0
        self._world = World(0)
        self._neighbors = Neighbors(Process(self._world, "own"), "own", lambda *_: None)
        self.link_rate = self._neighbors.link_rate
        for link in self.links:
            self._neighbors.add_link(link)

    def transfer(
        self, tick_count, *, sent=0, to_pool=0, received=0, is_backlogged=False, burst=b""
    ):
        """Move that many bytes a second, and return the estimate."""
        for _ in range(tick_count):
            started_at = self._world.time
            self._world.run_until(lambda: False, TICK_S)
            elapsed_s = self._world.time - started_at
            self._sequence += 1
            self.pool_bytes += to_pool * elapsed_s
            for link in self.links:
                if not is_backlogged:
                    link.queued_bytes = 0
                if burst:
                    self._neighbors.send(link.remote.name, None, burst)
                link.acknowledged_bytes += sent * elapsed_s / len(self.links)
                if is_backlogged:
                    link.queued_bytes = 1.5 * sent * elapsed_s / len(self.links) + 1
                link.received_bytes += received * elapsed_s / len(self.links)
                heartbeat = Heartbeat(links=LinkReport(self._sequence, ("own",)))
                self._neighbors.handle_heartbeat(link.remote.name, heartbeat)
            self._neighbors.update_links(self.pool_bytes)
        return self._neighbors.link_rate.bytes_per_s


@pytest.mark.parametrize("names", [OTHER_NAMES[:1], OTHER_NAMES])
def test_filling_the_socket_buffers_does_not_raise_the_estimate(names):
    peer = MeteredPeer(names)
    assert peer.transfer(10) is None
    for link in peer.links:
        link.buffered_bytes = 2e6
    assert peer.transfer(20, sent=10e6, is_backlogged=True) == pytest.approx(10e6)


def test_a_link_whose_backlog_fits_into_the_socket_buffers_is_measured():
    peer = MeteredPeer(tuple("abcdefgh"))
    for link in peer.links:
        link.buffered_bytes = 500_000
    assert peer.transfer(10, sent=25e6 / 8) == pytest.approx(25e6 / 8)


def test_assignments_that_do_not_fill_the_queues_end_the_estimate():
    peer = MeteredPeer()
    peer.transfer(20, sent=10e6, is_backlogged=True)
    for _ in range(5):
        peer.link_rate.finish_assignment()
        assert peer.transfer(5, sent=10e6, is_backlogged=True) == pytest.approx(10e6)
    peer.transfer(5, sent=10e6)
    for _ in range(EXPIRY_ASSIGNMENT_COUNT):
        peer.link_rate.finish_assignment()
    assert peer.transfer(1) is None


@pytest.mark.parametrize(
    ("delays_s", "expected_s"),
    [([6], 0), ([8], 8), ([6, 0], 0), ([6, 3], 3), ([6, 6, 0], 6), ([8, 8, 0, 0], 0)],
)
def test_a_delay_counts_only_if_it_is_long_or_recurs(delays_s, expected_s):
    link_rate = LinkRate()
    for delay_s in delays_s:
        link_rate.start_assignment()
        link_rate.add_tick(20.0, Traffic(1e6, 1e6, 0), None)
        link_rate.finish_assignment()
        link_rate.add_tick(TICK_S, Traffic(1e6, 1e6, 0), delay_s)
    assert link_rate.delay_s == expected_s


def test_full_queues_without_acknowledgements_give_no_estimate():
    peer = MeteredPeer()
    assert peer.transfer(20, is_backlogged=True) is None
    assert peer.transfer(20, sent=10e6, is_backlogged=True) == pytest.approx(10e6)
    assert peer.transfer(2 * PEAK_COUNT, is_backlogged=True) is None


@pytest.mark.parametrize("direction", ["sent", "received"])
def test_a_slow_link_stays_slow_until_it_carries_more(direction):
    peer = MeteredPeer()
    peer.transfer(20, sent=10e6, is_backlogged=True)
    assert peer.transfer(2 * PEAK_COUNT, **{direction: 10e6}) == pytest.approx(10e6)
    assert peer.transfer(20, **{direction: 50e6}) is None


def test_only_full_queues_lower_the_estimate():
    peer = MeteredPeer()
    peer.transfer(20, sent=10e6, is_backlogged=True)
    assert peer.transfer(2 * PEAK_COUNT, sent=6e6) == pytest.approx(10e6)
    assert peer.transfer(2 * PEAK_COUNT, sent=6e6, is_backlogged=True) == pytest.approx(6e6)


@pytest.mark.parametrize(("pool_rate", "expected_rate"), [(25e6, 25e6), (125e6, 13e6)])
def test_the_weights_count_unless_they_use_a_faster_network(pool_rate, expected_rate):
    peer = MeteredPeer()
    for _ in range(PEAK_COUNT // 2):
        peer.transfer(10, to_pool=pool_rate)
        peer.pool_bytes = 0  # The workers are replaced.
        peer.transfer(5)
        peer.transfer(1, sent=25e6, is_backlogged=True)
        rate = peer.transfer(4, sent=10e6, is_backlogged=True)
    assert rate == pytest.approx(expected_rate, rel=0.1)


def test_a_faster_download_direction_does_not_hide_a_slow_link():
    peer = MeteredPeer()
    peer.transfer(20, sent=10e6, received=50e6, is_backlogged=True)
    assert peer.transfer(20, received=50e6) == pytest.approx(10e6)


def test_queues_that_drain_between_ticks_are_no_bottleneck():
    assert MeteredPeer().transfer(20, sent=10e6, burst=bytes(1000)) is None


def test_a_burst_shorter_than_the_window_gives_no_estimate():
    peer = MeteredPeer()
    for _ in range(5):
        peer.transfer(10)
        assert peer.transfer(3, sent=10e6, is_backlogged=True) is None
