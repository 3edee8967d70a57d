"""A WAN in which flows share each lab's uplink and downlink fairly, as TCP's do.

A flow between two labs without an address also uses both directions of its relay's link. The pools
have a network of their own.
"""

import math
import random
from bisect import insort
from collections import Counter, defaultdict, deque
from functools import partial
from itertools import combinations
from operator import itemgetter

from burstmesh.net.frames import HEADER
from burstmesh.testbed.simulator.network import SimulatedLink

TICK_S = 0.05
FAILOVER_S = 3.0
"""Of links without a standby. With one, the model's next dial is slower than its activation."""


class SharedLink(SimulatedLink):
    def __init__(self, wan, *arguments):
        super().__init__(*arguments)
        self.wan, self.relay, self.frames, self.progress_bytes = wan, None, deque(), 0.0

    def dial(self, address, waited_s):
        if self.wan.needs_relay(self) and self._world.time < self.wan.failover_ends_at:
            self._world.call_later(TICK_S, partial(self.dial, address, waited_s))
        else:
            super().dial(address, waited_s)
            if self.other_end and self.wan.needs_relay(self):
                self.relay = self.other_end.relay = self.wan.select_relay(self)

    def send(self, message, payload=None, on_sent=None, priority=()):
        if not payload or self.close_reason:
            return super().send(message)
        head = self._protocol.encode_head(message, len(payload))[HEADER.size :]
        self.queued_bytes += len(payload)
        frame, first_index = (head, bytes(payload), on_sent, priority), min(1, len(self.frames))
        return insort(self.frames, frame, first_index, key=itemgetter(3))

    def cancel_payloads(self, is_obsolete):
        removed = [frame for frame in list(self.frames)[1:] if is_obsolete(frame[3])]
        self.frames = deque(f for f in self.frames if not any(f is other for other in removed))
        self.queued_bytes -= sum(len(frame[1]) for frame in removed)
        return [frame[3] for frame in removed]

    def get_statistics(self):
        statistics, other = super().get_statistics(), self.other_end
        return statistics._replace(
            received_bytes=other._sent_bytes + int(other.progress_bytes) if other else 0,
            acknowledged_bytes=statistics.sent_bytes + int(self.progress_bytes),
            relay_name=self.relay and self.relay.process.name,
        )

    def transfer_bytes(self, byte_count):
        start_bytes = self._sent_bytes + int(self.progress_bytes)
        self.progress_bytes += byte_count
        while self.frames and len(self.frames[0][1]) <= self.progress_bytes:
            head, payload, on_sent, _ = self.frames.popleft()
            self.progress_bytes -= len(payload)
            host, interface = self.other_end.host, self.other_end.host.interface
            host.interface = None
            self._transmit_frame(head, payload, None)
            host.interface = interface
            if on_sent:
                on_sent()
        self.progress_bytes *= bool(self.frames)
        moved_bytes = self._sent_bytes + int(self.progress_bytes) - start_bytes
        if self.relay:
            self.relay.relayed_bytes += moved_bytes
        return moved_bytes

    def list_resources(self):
        ends = [(self.host.process.name, "up"), (self.remote.name, "down")]
        return ends + [(self.relay.process.name, key) for key in ("up", "down") if self.relay]


class SharedLinks:
    def __init__(self, mesh):
        self._mesh, self._peers = mesh, {peer.name: peer for peer in mesh.peers}
        self.failover_ends_at, self.rate_noise = 0.0, 0.0
        self.has_standby_links = False
        self.max_rates = {}
        """By member and direction, what its data path can move, if that is limited."""
        self._direct_pairs, self._byte_counts = set(), Counter()
        mesh.network.create_link = self._create_link
        self._advance_flows()

    def get_rate(self, name, direction):
        lab = self._peers[name].lab
        share = (direction == "up" and lab.uplink_share) or lab.link_share
        return min(self._mesh.bytes_per_s * share, self.max_rates.get((name, direction), math.inf))

    def take_bytes(self, name, direction):
        """Return the bytes since the previous call."""
        return self._byte_counts.pop((name, direction), 0)

    def connect_pairs(self, share, generator):
        """Give `share` of the pairs without an address a direct link, before they dial."""
        names = [name for name, peer in self._peers.items() if peer.lab.is_relayed]
        pairs = list(map(frozenset, combinations(names, 2)))
        self._direct_pairs = set(generator.sample(pairs, round(share * len(pairs))))

    def needs_relay(self, link):
        pair = frozenset((link.host.process.name, link.remote.name))
        return pair not in self._direct_pairs and all(self._peers[n].lab.is_relayed for n in pair)

    def select_relay(self, link):
        relays = [p.host for p in self._mesh.peers if not p.lab.is_relayed and p.process.is_alive]
        return relays[(int(link.host.process.name[1:]) + int(link.remote.name[1:])) % len(relays)]

    def _create_link(self, host, remote, *arguments):
        is_wan = host.identity.role == remote.role == "member"
        return (partial(SharedLink, self) if is_wan else SimulatedLink)(host, remote, *arguments)

    def _advance_flows(self):
        world, links = self._mesh.world, self._mesh.network.open_links
        links = [link for link in links if isinstance(link, SharedLink)]
        world.call_later(TICK_S, self._advance_flows)
        for link in [link for link in links if link.relay and not link.relay.process.is_alive]:
            link.abort("the relay has ended")
            self.failover_ends_at = world.time + FAILOVER_S * (not self.has_standby_links)
        flows = defaultdict(dict)
        for link in links:
            for resource in link.list_resources() if link.frames and not link.close_reason else ():
                flows[resource][link] = None
        draws = {
            key: random.Random(f"{key} {int(world.time)}").uniform(-1, 1)
            for key in flows
            if self.rate_noise
        }
        spare = {
            key: self.get_rate(*key) * (1 + self.rate_noise * draws.get(key, 0)) for key in flows
        }
        while flows := {key: users for key, users in flows.items() if users}:
            bottleneck = min(flows, key=lambda key: spare[key] / len(flows[key]))
            rate = spare[bottleneck] / len(flows[bottleneck])
            for link in list(flows[bottleneck]):
                byte_count = link.transfer_bytes(rate * TICK_S)
                for resource in link.list_resources():
                    spare[resource] -= rate
                    self._byte_counts[resource] += byte_count
                    del flows[resource][link]
