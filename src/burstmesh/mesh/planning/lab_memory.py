"""What a peer remembers of each lab beyond its latest heartbeat.

Every peer keeps this, so that a new leader plans as its predecessor would have.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from burstmesh.mesh.messages import Capacity, Heartbeat, SpeedReport

LINK_RETURN_S = 8.0
"""Within this time, a silent link finds another relay, or a heartbeat passes a full queue."""


class LabMemory:
    def __init__(self) -> None:
        self._heartbeats: dict[str, tuple[float, Heartbeat]] = {}
        self._capacities: dict[str, Capacity] = {}
        self._speeds: dict[str, SpeedReport] = {}
        self._relayed_names: dict[str, set[str]] = {}

    def record_heartbeat(self, name: str, heartbeat: Heartbeat, now: float) -> None:
        self._heartbeats[name] = (now, heartbeat)
        capacity, links = heartbeat.pool.capacity, heartbeat.links
        if capacity.overruns.samples and capacity.throughput and capacity.core_count:
            self._capacities[name] = capacity
        if heartbeat.speed.is_probed:
            self._speeds[name] = heartbeat.speed
        self._relayed_names.setdefault(name, set()).update(links.relay_names)

    def is_expected_back(self, *names: str) -> bool:
        """Return whether this link has had a relay, or an end has a backlog for other members."""
        return any(
            self._relayed_names[name].intersection(names)
            or set(self._heartbeats[name][1].speed.backlogged_members).difference(names)
            for name in self._heartbeats.keys() & names
        )

    def complete_peers(
        self, own_name: str, peers: Mapping[str, Heartbeat], now: float
    ) -> dict[str, Heartbeat]:
        """Add the labs whose link to this peer is expected back, and what restarts erased."""
        failovers = {
            name: heartbeat
            for name, (received_at, heartbeat) in self._heartbeats.items()
            if name not in peers
            and now - received_at < LINK_RETURN_S
            and self.is_expected_back(name, own_name)
            and any(name in other.links.live_members for other in peers.values())
        }
        return {n: self._restore_estimates(n, h) for n, h in sorted({**failovers, **peers}.items())}

    def _restore_estimates(self, name: str, heartbeat: Heartbeat) -> Heartbeat:
        speed, capacity = heartbeat.speed, heartbeat.pool.capacity
        if not speed.is_probed and (old_speed := self._speeds.get(name)):
            speed = replace(
                speed,
                uplink=speed.uplink if speed.uplink.bytes_per_s else old_speed.uplink,
                downlink=speed.downlink if speed.downlink.bytes_per_s else old_speed.downlink,
                cpu=speed.cpu or old_speed.cpu,
                is_probed=True,
            )
            heartbeat = replace(heartbeat, speed=speed)
        old = self._capacities.get(name)
        can_compute = capacity.core_count and capacity.has_weights
        if old and old.throughput and can_compute and not capacity.overruns.samples:
            rate = old.throughput.shards_per_s * capacity.core_count / old.core_count
            capacity = replace(
                capacity,
                throughput=old.throughput._replace(shards_per_s=rate),
                overruns=replace(capacity.overruns, samples=old.overruns.samples),
            )
            heartbeat = replace(heartbeat, pool=replace(heartbeat.pool, capacity=capacity))
        return heartbeat
