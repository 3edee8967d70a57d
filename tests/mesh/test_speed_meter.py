"""The estimate of an uplink, from the counters of links that have socket buffers."""

from types import SimpleNamespace

import pytest

from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import Heartbeat, StepReport
from burstmesh.mesh.planning.speed_meter import SpeedMeter
from burstmesh.runtime import LinkStatistics, Traffic

TICK_S = 0.2
HEARTBEAT = Heartbeat(steps={2: StepReport(plan_version=(Ballot(1, "p0"), 1))})
"""A mesh that has a plan is not probed."""


class MeteredLink:
    queued_bytes = buffered_bytes = acknowledged_bytes = received_bytes = 0

    def get_statistics(self):
        sent_bytes = self.acknowledged_bytes + self.buffered_bytes
        return LinkStatistics(sent_bytes, self.received_bytes, None, self.acknowledged_bytes)


class MeteredPeer:
    def __init__(self, link_count):
        self._time = 0.0
        self._links = {f"p{index}": MeteredLink() for index in range(link_count)}
        context = SimpleNamespace(
            runtime=SimpleNamespace(get_time=lambda: self._time),
            neighbors=SimpleNamespace(
                name="own",
                timeout_s=2.0,
                reachable=dict.fromkeys(self._links, HEARTBEAT),
                list_names=self._links.keys,
                get_link=self._links.get,
            ),
            replica=SimpleNamespace(step=1, gradient_bytes=1 << 28),
            ports=SimpleNamespace(
                measure_pool_bytes=Traffic, measure_relayed_bytes=int, measure_cpu_s=float
            ),
        )
        self._meter = SpeedMeter(context, dict)

    def measure_uplink(self, sent_per_s=0, received_per_s=0, queued_bytes=0, buffered_bytes=0):
        """Return the estimate after 4 s. Rates are totals, and backlogs are those of each link."""
        for _ in range(20):
            self._time += TICK_S
            for link in self._links.values():
                link.queued_bytes, link.buffered_bytes = queued_bytes, buffered_bytes
                link.acknowledged_bytes += sent_per_s * TICK_S / len(self._links)
                link.received_bytes += received_per_s * TICK_S / len(self._links)
            self._meter.handle_tick()
        return self._meter.build_report().uplink.bytes_per_s


@pytest.mark.parametrize("link_count", [1, 3])
def test_filling_the_socket_buffers_does_not_raise_the_estimate(link_count):
    peer = MeteredPeer(link_count)
    assert peer.measure_uplink() is None
    assert peer.measure_uplink(10e6, queued_bytes=3e6, buffered_bytes=2e6) == pytest.approx(10e6)


def test_a_link_whose_backlog_fits_into_the_socket_buffers_is_measured():
    assert MeteredPeer(8).measure_uplink(3e6, buffered_bytes=500_000) == pytest.approx(3e6)


def test_a_faster_download_direction_does_not_hide_a_slow_link():
    peer = MeteredPeer(3)
    peer.measure_uplink(10e6, received_per_s=50e6, queued_bytes=1e6)
    assert peer.measure_uplink(received_per_s=50e6) == pytest.approx(10e6)


def test_queues_that_drain_between_ticks_are_no_bottleneck():
    assert MeteredPeer(3).measure_uplink(10e6) is None
