"""The cores that the workers of one pilot or launcher share."""

import os
import secrets

from burstmesh.transfer.messages import CpuSet

CPU_SET_VARIABLE = "BURSTMESH_CPU_SET"
"""A launcher passes ID:CORES to its workers."""
WORKER_CPUS_VARIABLE = "BURSTMESH_WORKER_CPUS"


def format_cpu_set(cpu_set: CpuSet) -> str:
    return f"{cpu_set.set_id}:{cpu_set.core_count}"


def read_cpu_set() -> CpuSet:
    """Return the launcher's set. A worker without one is alone on one core, or on a part of one."""
    set_id, _, core_count = os.environ.get(CPU_SET_VARIABLE, "").partition(":")
    if core_count:
        return CpuSet(set_id, int(core_count))
    return CpuSet(secrets.token_hex(8), 1, min(1.0, float(os.environ.get(WORKER_CPUS_VARIABLE, 1))))
