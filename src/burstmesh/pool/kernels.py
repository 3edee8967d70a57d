"""Keeps a machine in one failure domain if only some of its processes have BURSTMESH_HOST."""

from weakref import WeakSet

from msgspec.structs import replace

from burstmesh.pool.context import Worker
from burstmesh.transfer.messages import Registration

_MAX_BOOT_ID_COUNT = 4096
"""This many of the latest boot ids of computing workers without a given name are kept."""


class KernelLog:
    """A worker without a given name may be on any named host that has its boot id.

    So from its registration on, the boot id is the failure domain of all of them.
    """

    def __init__(self) -> None:
        self._unnamed_boot_ids: dict[str, None] = {}
        self._named_workers: WeakSet[Worker] = WeakSet()
        """Includes disconnected ones, whose results may still await an audit."""

    def convert_registration(self, registration: Registration) -> Registration:
        if registration.host.boot_id not in self._unnamed_boot_ids:
            return registration
        return replace(registration, host=replace(registration.host, is_named=False))

    def add_worker(self, worker: Worker) -> list[Worker]:
        """Return the workers whose failure domain has changed."""
        boot_id = worker.host.boot_id
        if worker.host.is_named:
            self._named_workers.add(worker)
            return []
        if not boot_id or worker.registration.is_aggregator:
            return []
        self._unnamed_boot_ids.pop(boot_id, None)
        self._unnamed_boot_ids[boot_id] = None
        if len(self._unnamed_boot_ids) > _MAX_BOOT_ID_COUNT:
            del self._unnamed_boot_ids[next(iter(self._unnamed_boot_ids))]
        changed = [other for other in self._named_workers if other.host.boot_id == boot_id]
        for other in changed:
            other.registration = self.convert_registration(other.registration)
            self._named_workers.remove(other)
        return changed
