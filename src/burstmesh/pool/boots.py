"""Tells a reboot of one machine from two machines with the same host name."""

import itertools
from collections.abc import Iterable

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Host

_MAX_HOST_COUNT = 4096
"""The intervals of this many of the hosts that have reported last are kept."""


class BootLog:
    """Two boot ids are those of different machines once their reports have interleaved."""

    def __init__(self) -> None:
        self._sequence = itertools.count()
        self._intervals: dict[Host, tuple[int, int]] = {}
        """The sequence numbers of each host's first and last report, ordered by the last."""

    def add_report(self, host: Host) -> None:
        last = next(self._sequence)
        first, _ = self._intervals.pop(host, (last, last))
        self._intervals[host] = (first, last)
        if len(self._intervals) > _MAX_HOST_COUNT:
            del self._intervals[next(iter(self._intervals))]

    def is_possible_reboot(self, earlier: Host, later: Host) -> bool:
        """Return whether `later` may be the machine of `earlier` in another failure domain."""
        if earlier.name != later.name or earlier.failure_domain == later.failure_domain:
            return False
        _, last = self._intervals.get(earlier, (-1, -1))
        first, _ = self._intervals.get(later, (-1, -1))
        return last < first

    def list_later_domains(self, host: Host) -> list[str]:
        """Return the failure domains that the machine of `host` may have had after a reboot."""
        return [h.failure_domain for h in self._intervals if self.is_possible_reboot(host, h)]

    def list_shared_names(self) -> set[str]:
        """Return the host names that two machines have had at the same time."""
        shared_names, last_reports = set(), dict[str, int]()
        for host, (first, last) in self._intervals.items():
            if first < last_reports.get(host.name, -1):
                shared_names.add(host.name)
            last_reports[host.name] = last
        return shared_names

    def has_possible_reboot(self, earlier: Iterable[Worker], later: Iterable[Worker]) -> bool:
        pairs = itertools.product(earlier, later)
        return any(self.is_possible_reboot(first.host, second.host) for first, second in pairs)
