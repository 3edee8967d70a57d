"""Which workers share memory, and which may share a fault.

A name proves neither: cloned machines have equal names, and the pods of one node different ones.
So workers share a memory domain only if one has reached the other's beacon, an audit avoids every
worker that may be on the same machine, and a fault record covers only what is known to be there.
"""

from collections.abc import Iterable
from typing import TypeAlias

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Host, Registration

HostKey: TypeAlias = tuple[str, str] | str
"""A host name and its boot id, a name that an operator has given and "", or a CPU set's id."""


def is_same_domain(first: Host, second: Host) -> bool:
    """Return whether the hosts have one given name or one boot id. Two given names override it."""
    if first.failure_domain == second.failure_domain:
        return True
    is_same_kernel = bool(first.boot_id) and first.boot_id == second.boot_id
    return is_same_kernel and not (first.is_named and second.is_named)


def is_independent(worker: Worker, earlier: Worker) -> bool:
    """Return whether the live `worker` is on another machine than `earlier`.

    A reboot changes the boot id, so two with one name must have been connected at once.
    """
    was_concurrent = worker.host.name != earlier.host.name or worker.ready_at <= earlier.heard_at
    return was_concurrent and not is_same_domain(worker.host, earlier.host)


def list_host_keys(host: Host) -> frozenset[HostKey]:
    return frozenset(
        [(host.name, host.boot_id), (host.name, "" if host.is_named else host.boot_id)]
    )


def list_worker_keys(registration: Registration) -> frozenset[HostKey]:
    return list_host_keys(registration.host) | {registration.cpu_set.set_id}


def choose_host_keys(faulty_worker: Worker, workers: Iterable[Worker]) -> frozenset[HostKey]:
    """Return the widest keys that cover only the machine of `faulty_worker` among `workers`.

    Equal names and boot ids with different machine ids are those of cloned machines, unless an
    operator has given the name, or they follow each other, as the pilots of one machine do.
    A memory domain would end with the last worker of its machine.
    """
    host_keys = list_host_keys(faulty_worker.host)
    members, covered, has_other_host = [faulty_worker], [], False
    for worker in workers:
        if worker.machine_id == faulty_worker.machine_id:
            members.append(worker)
        elif worker.registration.is_aggregator:
            continue
        elif host_keys.isdisjoint(list_host_keys(worker.host)):
            has_other_host = True
        else:
            covered.append(worker)
    heard_at = max(worker.heard_at for worker in members)
    has_clone = len({w.machine_id for w in covered}) > 1 or any(
        worker.ready_at <= heard_at for worker in covered
    )
    if not covered or faulty_worker.host.is_named or (has_other_host and not has_clone):
        return host_keys
    return frozenset(worker.cpu_set.set_id for worker in members)
