"""The link rate estimate, in simulated time."""

from types import SimpleNamespace

import pytest

from burstmesh.mesh.neighbors import RATE_SAMPLE_COUNT, Neighbors
from burstmesh.runtime import Identity, LinkStatistics
from burstmesh.testbed.simulator.runtime import Process, World

TICK_S = 0.2


class MeteredLink:
    def __init__(self):
        self.remote = Identity("member", "other")
        self.queued_bytes = self._sent_bytes = 0
        self._world = World(0)
        self.neighbors = Neighbors(Process(self._world, "own"), "own", lambda *_: None)
        self.neighbors.add_link(self)
        self._sequence = 0

    def get_statistics(self):
        return LinkStatistics(self._sent_bytes, 0, None)

    def transfer(self, bytes_per_s, tick_count, is_backlogged):
        self.queued_bytes = int(is_backlogged)
        for _ in range(tick_count):
            started_at = self._world.time
            self._world.run_until(lambda: False, TICK_S)
            self._sent_bytes += bytes_per_s * (self._world.time - started_at)
            self._sequence += 1
            heartbeat = SimpleNamespace(sequence=self._sequence, hears=("own",))
            self.neighbors.handle_heartbeat("other", heartbeat)
            self.neighbors.update_links()
        return self.neighbors.link_bytes_per_s


def test_filling_the_socket_buffers_hardly_raises_the_estimate():
    link = MeteredLink()
    assert link.transfer(0, 10, is_backlogged=False) is None
    link.transfer(30e6, 1, is_backlogged=True)
    assert 10e6 <= link.transfer(10e6, 20, is_backlogged=True) < 14e6


def test_a_slow_link_stays_slow_until_it_carries_more():
    link = MeteredLink()
    link.transfer(10e6, 20, is_backlogged=True)
    assert link.transfer(10e6, 2 * RATE_SAMPLE_COUNT, is_backlogged=False) == pytest.approx(10e6)
    assert link.transfer(50e6, 20, is_backlogged=False) is None


def test_only_full_queues_lower_the_estimate():
    link = MeteredLink()
    link.transfer(10e6, 20, is_backlogged=True)
    assert link.transfer(6e6, 2 * RATE_SAMPLE_COUNT, is_backlogged=False) == pytest.approx(10e6)
    assert link.transfer(6e6, 2 * RATE_SAMPLE_COUNT, is_backlogged=True) == pytest.approx(6e6)
