"""Tells a reboot of one machine from two machines with the same host name."""

import itertools
from collections.abc import Collection, Iterable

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
        self._kernel_hosts: dict[str, set[Host]] = {}
        """The keys of `_intervals` by boot id."""

    def add_report(self, host: Host) -> None:
        last = next(self._sequence)
        first, _ = self._intervals.pop(host, (last, last))
        self._intervals[host] = (first, last)
        if first == last:
            self._kernel_hosts.setdefault(host.boot_id, set()).add(host)
        if len(self._intervals) > _MAX_HOST_COUNT:
            del self._intervals[oldest := next(iter(self._intervals))]
            self._kernel_hosts[oldest.boot_id].remove(oldest)
            if not self._kernel_hosts[oldest.boot_id]:
                del self._kernel_hosts[oldest.boot_id]

    def is_possible_reboot(
        self, earlier: Host, later: Host, ignored_names: Collection[str] = ()
    ) -> bool:
        """Return whether `later` may be the machine of `earlier` in another failure domain.

        Any containers of the two kernels may have the common name, unless it is in `ignored_names`.
        """
        if earlier.failure_domain == later.failure_domain:
            return False
        containers = (self._list_containers(earlier), self._list_containers(later))
        return any(
            self._is_successor(*hosts, ignored_names)
            for hosts in (({earlier}, {later}), containers)
        )

    def list_later_domains(self, host: Host) -> list[str]:
        """Return the failure domains that the machine of `host` may have had after a reboot."""
        return [h.failure_domain for h in self._intervals if self.is_possible_reboot(host, h)]

    def list_sibling_names(self, host: Host) -> frozenset[str]:
        """Return the names of the other containers on the kernel of `host`."""
        return frozenset(other.name for other in self._list_containers(host)) - {host.name}

    def list_shared_names(self) -> set[str]:
        """Return the host names that two machines have had at the same time."""
        shared_names, last_reports = set(), dict[str, int]()
        for host, (first, last) in self._intervals.items():
            if first < last_reports.get(host.name, -1):
                shared_names.add(host.name)
            last_reports[host.name] = last
        return shared_names

    def has_possible_reboot(
        self, earlier: Iterable[Worker], later: Iterable[Worker], ignored_names: Collection[str]
    ) -> bool:
        pairs = itertools.product(earlier, later)
        return any(self.is_possible_reboot(a.host, b.host, ignored_names) for a, b in pairs)

    def _list_containers(self, host: Host) -> set[Host]:
        """Return the hosts with the boot id of `host`. A given name overrides it."""
        if host.is_named or not host.boot_id:
            return {host}
        return {host, *self._kernel_hosts.get(host.boot_id, ())}

    def _is_successor(
        self, earlier: Collection[Host], later: Collection[Host], ignored_names: Collection[str]
    ) -> bool:
        names = {host.name for host in earlier} & {host.name for host in later}
        if not names.difference(ignored_names):
            return False
        last = max(self._intervals.get(host, (-1, -1))[1] for host in earlier)
        firsts = (self._intervals[host][0] for host in later if host in self._intervals)
        return last < min(firsts, default=-1)
