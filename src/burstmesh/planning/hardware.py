"""The labs, hosts and links for which a step is predicted."""

import math
from collections.abc import Sequence

import msgspec

from burstmesh.planning.compute_time import Hosts


class Lab(msgspec.Struct, frozen=True):
    worker_count: int
    megabits_per_s: float
    """The rate of the peer's link to the other labs, in each direction."""
    host_count: int | None = None
    """By default, enough hosts to give every worker its `Hardware.worker_cpus`."""
    lan_megabits_per_s: float | None = None
    """The rate of the peer's interface, which also serves its pool. By default `megabits_per_s`."""
    peer_speed: float = 1.0
    """Of the peer's CPU, relative to 8 cores of Zen 5."""
    has_address: bool = True
    can_punch: bool = True


class Hardware(msgspec.Struct, frozen=True, kw_only=True):
    labs: Sequence[Lab]
    worker_gflops: float
    """The speed of one thread, which a quota below one core lowers."""
    worker_megabits_per_s: float
    worker_memory_bytes: int
    worker_cpus: float = 1.0
    host_cores: int | None = None
    """By default, a host has the cores of its workers, and a lab has a host for each worker."""
    host_memory_bytes: int = 1 << 60
    round_trip_s: float = 0.0
    accepts_connections: bool = True
    """Whether workers can relay and sum for each other."""
    aggregator_count: int = 0
    """In each lab, for workers that accept no connections."""

    def count_hosts(self, lab: Lab) -> int:
        """Return the hosts of `lab`, including any that have no worker."""
        if lab.host_count or not self.host_cores:
            return lab.host_count or lab.worker_count
        needed_count = math.ceil(lab.worker_count * self.worker_cpus / self.host_cores)
        return min(lab.worker_count, needed_count)

    def count_held_cores(self, lab: Lab) -> float:
        if self.host_cores:
            return self.host_cores * self.count_hosts(lab)
        return lab.worker_count * self.worker_cpus

    def describe_hosts(self, lab: Lab, max_threads: int) -> Hosts:
        count = min(self.count_hosts(lab), lab.worker_count)
        workers_per_host = lab.worker_count / count
        max_threads = max_threads if self.worker_cpus >= 1 else 1
        worker_cores = min(self.worker_cpus, max_threads)
        cores = min(self.host_cores or math.inf, workers_per_host * worker_cores)
        return Hosts(
            count=count,
            workers_per_host=workers_per_host,
            parallelism=cores / min(self.worker_cpus, 1),
            max_threads=max_threads,
        )
