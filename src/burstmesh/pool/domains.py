"""Which workers share memory, and which may share a fault.

A name proves neither: cloned machines have equal names, and the pods of one node different ones.
So workers share a memory domain only if one has reached the other's beacon, a check avoids every
worker that may be on the same machine, and an exclusion covers only what is known to be there.
"""

from collections.abc import Collection, Iterable, Sequence
from enum import IntEnum
from typing import TypeAlias

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Registration

ExclusionKey: TypeAlias = tuple[str, str] | str
"""A host name and, unless an operator has given it, a boot id. Or the id of a CPU set."""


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


def list_exclusion_keys(registration: Registration) -> tuple[ExclusionKey, ExclusionKey]:
    host = registration.host
    return (host.name, "" if host.is_named else host.boot_id), registration.cpu_set.set_id


def choose_exclusion_keys(faulty_worker: Worker, workers: Iterable[Worker]) -> set[ExclusionKey]:
    """Return the widest keys that cover only the machine of `faulty_worker`, and not all `workers`.

    Equal names and boot ids in different memory domains are those of cloned machines, unless an
    operator has given the name.
    """
    host_key, _ = list_exclusion_keys(faulty_worker.registration)
    members, outside_keys = [faulty_worker], set()
    for worker in workers:
        if worker.memory_domain == faulty_worker.memory_domain:
            members.append(worker)
        elif not worker.registration.is_aggregator:
            outside_keys.add(list_exclusion_keys(worker.registration)[0])
    if not outside_keys:
        return set()
    if host_key not in outside_keys or (faulty_worker.host.is_named and len(outside_keys) > 1):
        return {host_key}
    return {worker.registration.cpu_set.set_id for worker in members}
