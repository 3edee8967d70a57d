"""Keeps a machine in one failure domain if only some of its processes have BURSTMESH_HOST."""

from weakref import WeakSet

from msgspec.structs import replace

from burstmesh.pool.context import Worker

_MAX_BOOT_ID_COUNT = 4096
"""This many of the latest boot ids of computing workers without a given name are kept."""


class KernelLog:
    """A worker without a given name may be on any named host that has its boot id.

    So from its registration on, the boot id is the failure domain of all of them. Their
    registrations stay unchanged, since an exclusion outlasts this log.
    """

    def __init__(self) -> None:
        self._unnamed_boot_ids: dict[str, None] = {}
        self._named_workers: WeakSet[Worker] = WeakSet()
        """Includes disconnected ones, whose results may still await an audit."""

    def add_worker(self, worker: Worker) -> list[Worker]:
        """Return the other workers whose failure domain has changed."""
        boot_id = worker.host.boot_id
        if boot_id in self._unnamed_boot_ids:
            _convert_host(worker)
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
            _convert_host(other)
            self._named_workers.remove(other)
        return changed


def _convert_host(worker: Worker) -> None:
    worker.converted_host = replace(worker.host, is_named=False)
