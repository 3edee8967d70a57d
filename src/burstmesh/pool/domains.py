"""Which workers share memory, and which may share a fault.

A name proves neither: cloned machines have equal names, and the pods of one node different ones.
So workers share a memory domain only if one has reached the other's beacon, a check avoids every
worker that may be on the same machine, and an exclusion covers only what is known to be there.
"""

from collections.abc import Callable, Collection, Iterable
from typing import TypeAlias

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Registration

ExclusionKey: TypeAlias = tuple[str, str] | str
"""A host name and a boot id, or the id of a CPU set."""

_LEVELS: tuple[Callable[[Worker], object], ...] = (
    lambda worker: worker.host.failure_domain,
    lambda worker: worker.memory_domain,
    lambda worker: worker,
)
"""What two workers can have in common, from the widest unit to the narrowest."""


def select_independent(candidates: Collection[Worker], others: Collection[Worker]) -> list[Worker]:
    """Return the candidates that have the least in common with any of `others`.

    Workers of the memory domains of `others` qualify only if there is just one memory domain.
    """
    has_one_domain = len({worker.memory_domain for worker in (*candidates, *others)}) == 1
    for get_unit in _LEVELS if has_one_domain else _LEVELS[:-1]:
        units = set(map(get_unit, others))
        if selected := [worker for worker in candidates if get_unit(worker) not in units]:
            return selected
    return []


def are_independent(first: Worker, second: Worker, workers: Collection[Worker]) -> bool:
    """No unit can outvote another of `workers` by repeating itself."""
    for get_unit in _LEVELS:
        if len(set(map(get_unit, workers))) > 1:
            return get_unit(first) != get_unit(second)
    return True


def list_exclusion_keys(registration: Registration) -> tuple[ExclusionKey, ExclusionKey]:
    return (registration.host.name, registration.host.boot_id), registration.cpu_set.set_id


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
