"""Divides the labs' cumulative core time, which their heartbeats carry, among the steps."""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import astuple

from burstmesh.mesh.messages import Heartbeat
from burstmesh.monitoring.step_metrics import LastPool
from burstmesh.pool.usage import CoreTime


class CoreLedger:
    def __init__(self, unlogged: Mapping[str, CoreTime] | None = None) -> None:
        self._totals: dict[str, CoreTime] = {}
        self.unlogged: defaultdict[str, CoreTime] = defaultdict(CoreTime, unlogged or {})
        """Since the last call of `take_core_times`, which may have been in an earlier process."""
        self._last_pools: dict[int, LastPool] = {}
        self._end_times: dict[int, float] = {}
        self._seen_ends: dict[str, tuple[int, str, float]] = {}

    def sample_usage(self, peers: Mapping[str, Heartbeat], unix_time: float) -> None:
        for name, heartbeat in peers.items():
            totals, end = heartbeat.pool.usage.totals, heartbeat.pool.usage.end
            # What a lab did before this peer first saw it belongs to earlier steps.
            previous = self._totals.get(
                name, totals if heartbeat.committed_step > 1 else CoreTime()
            )
            if totals.held_s < previous.held_s:  # The lab's peer has restarted.
                previous = CoreTime()
            columns = zip(*map(astuple, (self.unlogged[name], totals, previous)), strict=True)
            self.unlogged[name] = CoreTime(*(s + max(0, new - old) for s, new, old in columns))
            self._totals[name] = totals
            if end and self._seen_ends.get(name) != (key := (end.step, end.machine, end.delay_s)):
                self._seen_ends[name] = key
                ended_at, delay_s = round(unix_time - end.age_s, 3), round(end.delay_s, 3)
                if ended_at > self._end_times.get(end.step, 0.0):
                    self._end_times[end.step] = ended_at
                    last_pool = LastPool(end.step, ended_at, name, end.machine, end.cause, delay_s)
                    self._last_pools[end.step] = last_pool

    def take_end_time(self, step: int) -> float:
        """Return the Unix time of the last known delivery in `step`, or 0."""
        end_time = self._end_times.get(step, 0.0)
        self._end_times = {later: time for later, time in self._end_times.items() if later > step}
        return end_time

    def take_core_times(self) -> dict[str, CoreTime]:
        """Return each lab's core time since the previous call."""
        increases, self.unlogged = self.unlogged, defaultdict(CoreTime)
        return dict(increases)

    def take_last_pools(self) -> list[LastPool]:
        """Return, for each step, the latest of the pools' ends seen since the previous call."""
        last_pools, self._last_pools = self._last_pools, {}
        return list(last_pools.values())
