"""Which workers share memory, and which may share a fault.

A name proves neither: cloned machines have equal names, and the pods of one node different ones.
So workers share a memory domain only if one has reached the other's beacon, a check avoids every
worker that may be on the same machine, and an exclusion covers only what is known to be there.
"""

from collections.abc import Collection, Iterable, Sequence
from enum import IntEnum
from typing import TypeAlias

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Host, Registration

ExclusionKey: TypeAlias = tuple[str, str] | str
"""A host name and its boot id, a name that an operator has given and "", or a CPU set's id."""


class Level(IntEnum):
    """The units that two workers can have in common, from the widest to the narrowest."""

    FAILURE_DOMAIN = 0
    MACHINE = 1
    WORKER = 2
    NONE = 3
    """At this level, even a worker's own repetition confirms its result."""


def get_unit(worker: Worker, level: Level) -> object:
    if level is Level.FAILURE_DOMAIN:
        return worker.host.failure_domain
    return worker.machine_id if level is Level.MACHINE else worker


def select_outside(
    candidates: Iterable[Worker], others: Iterable[Worker], level: Level
) -> list[Worker]:
    """Return the candidates that share no unit of `level` with any of `others`."""
    units = {get_unit(worker, level) for worker in others if level is not Level.NONE}
    return [worker for worker in candidates if get_unit(worker, level) not in units]


def select_independent(candidates: Collection[Worker], others: Collection[Worker]) -> list[Worker]:
    """Return the candidates outside the failure domains of `others`, or else their machines."""
    selected = select_outside(candidates, others, Level.FAILURE_DOMAIN)
    return selected or select_outside(candidates, others, Level.MACHINE)


def get_confirmation_level(lineages: Sequence[Iterable[Worker]]) -> Level:
    """Return the widest level at which no unit has affected all of the `lineages`' results."""
    for level in map(Level, range(Level.NONE)):
        if not set.intersection(*({get_unit(w, level) for w in workers} for workers in lineages)):
            return level
    return Level.NONE


def is_same_host(host: Host, worker: Worker) -> bool:
    """Return whether `worker` has the failure domain of `host`, or its name and boot id."""
    other = worker.registration.host
    if host.failure_domain in (other.failure_domain, worker.host.failure_domain):
        return True
    return (host.name, host.boot_id) == (other.name, other.boot_id)


def is_same_kernel(host: Host, worker: Worker) -> bool:
    """Return whether `worker` has the boot id of `host`. Only two given names override it."""
    other = worker.host
    is_equal = bool(host.boot_id) and host.boot_id == other.boot_id
    return is_equal and not (host.is_named and other.is_named)


def is_related(host: Host, worker: Worker) -> bool:
    """Return whether `worker` may be on `host`, even after a reboot or in another container."""
    is_same_name = host.name == worker.host.name
    return is_same_name or is_same_kernel(host, worker) or is_same_host(host, worker)


def list_host_keys(registration: Registration) -> set[ExclusionKey]:
    host = registration.host
    return {(host.name, host.boot_id), (host.name, "" if host.is_named else host.boot_id)}


def list_exclusion_keys(registration: Registration) -> set[ExclusionKey]:
    return list_host_keys(registration) | {registration.cpu_set.set_id}


def choose_exclusion_keys(faulty_worker: Worker, workers: Iterable[Worker]) -> set[ExclusionKey]:
    """Return the widest keys that cover only the machine of `faulty_worker`, and not all `workers`.

    Equal names and boot ids in different memory domains are those of cloned machines, unless an
    operator has given the name.
    """
    host_keys = list_host_keys(faulty_worker.registration)
    members, are_covered = [faulty_worker], []
    for worker in workers:
        if worker.memory_domain == faulty_worker.memory_domain:
            members.append(worker)
        elif not worker.registration.is_aggregator:
            are_covered.append(not host_keys.isdisjoint(list_host_keys(worker.registration)))
    if not are_covered:
        return set()
    if not (all if faulty_worker.registration.host.is_named else any)(are_covered):
        return host_keys
    return {worker.registration.cpu_set.set_id for worker in members}
