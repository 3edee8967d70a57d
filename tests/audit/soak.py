"""The pipelined workload for hours. Two peers, the relay and the pilot are never restarted.

They are paused and cut off, and the checker limits the growth of their resources.
"""

import asyncio
import contextlib
import itertools
import os
import re
from pathlib import Path

from tests.audit import faults, pipelined
from tests.audit.mesh import NAMES, RELAY, TIMEOUT_S
from tests.audit.processes import list_descendants, list_descriptor_targets, read_process_file

PERSISTENT_NAMES = "ad"
"""a relays for others and loses workers. d has no address, and no fault aims at its worker."""
SAMPLE_INTERVAL_S = 5
UNCOUNTED_DIRECTORY_NAMES = ("timeline", "tensorboard")
"""They have a file for each of the last 200 steps, and for each start, and so their own limits."""
STATE_FILE_NAME = re.compile(r"(snapshot|checkpoint|gradient|partial)-")


def measure_process(pid: int) -> dict[str, int]:
    fields = dict(re.findall(r"(\w+):\s+(\d+)", read_process_file(pid, "status")))
    return {
        "memory_kib": int(fields.get("RssAnon", 0)) + int(fields.get("RssShmem", 0)),
        "descriptor_count": len(list_descriptor_targets(pid)),
        "thread_count": int(fields.get("Threads", 0)),
    }


def measure_directory(directory: Path) -> dict[str, int]:
    """Snapshots, checkpoints and gradients are pruned. The other files hold a record a step."""
    sizes = {"state_kib": 0, "records_kib": 0, "file_count": 0}
    with contextlib.suppress(FileNotFoundError):
        for path in list(directory.rglob("*")):
            with contextlib.suppress(FileNotFoundError):
                key = "state_kib" if STATE_FILE_NAME.match(path.name) else "records_kib"
                sizes[key] += path.stat().st_size // 1024
                sizes["file_count"] += path.parent.name not in UNCOUNTED_DIRECTORY_NAMES
    return sizes


class SoakMesh(pipelined.PipelinedMesh):
    reference_timeout_s = 30 * TIMEOUT_S
    """The reference run repeats an hour of steps."""

    async def start_processes(self) -> None:
        await super().start_processes()
        self.tasks.append(asyncio.create_task(self._sample_usage()))

    async def _sample_usage(self) -> None:
        processes = {name: self.processes[name] for name in [*PERSISTENT_NAMES, RELAY, "pilot"]}
        while all(process.returncode is None for process in processes.values()):
            usages = {name: measure_directory(self.directory / name) for name in NAMES}
            for name, process in processes.items():
                pids = list_descendants(process.pid)
                usages[name] = usages.get(name, {}) | measure_process(process.pid)
                usages[name]["descendant_count"] = len(pids)
                for usage in map(measure_process, pids):
                    largest = usages.setdefault(f"largest descendant of {name}", usage)
                    largest.update({key: max(largest[key], usage[key]) for key in usage})
            self.record_event("usage", step=self.reported_step, usages=usages)
            for name, directory_name in itertools.product(NAMES, UNCOUNTED_DIRECTORY_NAMES):
                with contextlib.suppress(FileNotFoundError):
                    count = len(os.listdir(self.directory / name / directory_name))
                    self.record_event("files", name=name, directory=directory_name, count=count)
            await asyncio.sleep(SAMPLE_INTERVAL_S)


def divide_names(names) -> tuple[list[str], list[str]]:
    """Return the peers that may be restarted, and the others."""
    persistent = [name for name in names if name in PERSISTENT_NAMES]
    return [name for name in names if name not in persistent], persistent


async def fail_peers(mesh: SoakMesh, names) -> None:
    restartable, persistent = divide_names(names)
    await asyncio.gather(
        faults.repeat_faults(mesh, restartable),
        faults.inject_fault(mesh, faults.restart_peer, restartable[2]),
        faults.inject_fault(mesh, faults.pause_peer, persistent[0]),
        faults.inject_fault(mesh, pipelined.pause_relay, ""),
    )


async def lose_two_relays(mesh: SoakMesh, names) -> None:
    await pipelined.lose_two_relays(mesh, divide_names(names)[0])


async def amend_pipeline(mesh: SoakMesh, names) -> None:
    restartable, persistent = divide_names(names)
    await pipelined.amend_pipeline(mesh, [restartable[0], *persistent, *restartable[1:]])


async def remove_and_add_member(mesh: SoakMesh, names) -> None:
    restartable, persistent = divide_names(names)
    await faults.remove_and_add_member(mesh, [restartable[0], *persistent, *restartable[1:]])


SCENARIOS = [
    *[fail_peers] * 10,
    *[faults.split_mesh, faults.cut_links_partially, lose_two_relays] * 2,
    pipelined.lose_all_relays,
    pipelined.stall_connections,
    faults.outlast_timeouts,
    amend_pipeline,
    remove_and_add_member,
]
