"""A workload whose attempts have threads, with complete audits and a pilot that miscomputes."""

import asyncio
import os
import re
import shutil
import signal
import time

from tests.audit import faults
from tests.audit.amendments import AMENDMENT
from tests.audit.mesh import Mesh, ProgressError
from tests.audit.paths import send_signal
from tests.audit.processes import list_workers, read_cpu_ticks, read_helper_ticks, read_process_file
from tests.audit.proxy import PROXY_PORT

PILOTS = {
    "pilot": (4, 1, "cgroup"),
    "threaded": (1, 2, "cgroup"),
    "rlimit": (2, 1, "rlimit"),
    "faulty": (1, 2, "rlimit"),
}
"""The workers, the cores of each and the enforcement. All belong to the pool of e."""
LOCAL_WORKER_COUNTS = {"a": 2}
SAMPLE_INTERVAL_S = 1.0
SITE_CUSTOMIZATION = """import os
if os.environ.get("BURSTMESH_HOST") == "faulty" and "BURSTMESH_WORKER_ID" in os.environ:
    from burstmesh.worker import executor
    quantize_gradient = executor.quantize_gradient
    def quantize_wrong_gradient(run, step, shard, chunk, values, *arguments):
        if (step + shard + chunk.index) % 29 == 0:
            values = values * values.dtype.type(1.05)
        return quantize_gradient(run, step, shard, chunk, values, *arguments)
    executor.quantize_gradient = quantize_wrong_gradient
"""


class ThreadedMesh(Mesh):
    pilots = PILOTS
    pool_settings = "audit_fraction = 1.0"
    site_customization = SITE_CUSTOMIZATION

    async def create_directories(self, seed: int) -> None:
        await super().create_directories(seed)
        (self.directory / "site").mkdir()
        (self.directory / "site/sitecustomize.py").write_text(self.site_customization)
        os.environ["PYTHONPATH"] = str(self.directory / "site")

    def write_peer_config(self, name: str) -> None:
        super().write_peer_config(name)
        shutil.copy(self.directory / "held-out.bin", self.directory / name)
        path = self.directory / name / "peer.toml"
        pool = f"pool = {{workers = {LOCAL_WORKER_COUNTS.get(name, 0)}, {self.pool_settings}}}"
        path.write_text(re.sub(r"(?m)^pool = .*$", pool, path.read_text()))

    async def start_pilot(self) -> None:
        await self.run_command("credential", "e", "--output", "credential")
        for name in self.pilots:
            await self.start_host(name)

    async def start_host(self, name: str) -> None:
        worker_count, cpus, enforcement = self.pilots[name]
        await self._start_process(
            name,
            "worker",
            f"--peer={self.hosts['e']}:{PROXY_PORT}",
            "--credential-file=credential",
            f"--workers={worker_count}",
            f"--worker-cpus={cpus}",
            f"--worker-memory={self.workload.memory_cap_mib}MiB",
            f"--enforcement={enforcement}",
        )
        self.tasks.append(asyncio.create_task(self._sample_cores(name, worker_count * cpus)))

    async def _sample_cores(self, name: str, core_count: int) -> None:
        """Record the cores that the workers used, without the aggregator, and the busiest one's."""
        previous_ticks, previous_at, process = {}, time.monotonic(), self.processes.get(name)
        while process and self.processes.get(name) is process:
            pids = list_computing_workers(self, name)
            started_at = time.monotonic()
            ticks = {pid: read_cpu_ticks(pid) for pid in pids}
            interval_ticks = (time.monotonic() - previous_at) * os.sysconf("SC_CLK_TCK")
            cores = [
                (ticks[p] - previous_ticks[p]) / interval_ticks
                for p in ticks.keys() & previous_ticks
            ]
            self.record_event(
                "cores",
                name=name,
                used=round(sum(max(0, value) for value in cores), 2),
                busiest=round(max(cores, default=0), 2),
                helper_s=max(map(read_helper_ticks, pids), default=0) / os.sysconf("SC_CLK_TCK"),
                limit=core_count,
            )
            previous_ticks, previous_at = ticks, started_at
            await asyncio.sleep(SAMPLE_INTERVAL_S)


def list_computing_workers(mesh: Mesh, name: str) -> list[int]:
    pids = list_workers(mesh.processes[name].pid)
    return [p for p in pids if "BURSTMESH_ROLE=aggregator" not in read_process_file(p, "environ")]


async def signal_pilot_workers(mesh: ThreadedMesh, _=None) -> None:
    """Kill, terminate or pause workers and the aggregator, in all pools at once."""
    paused = []
    for name in [*mesh.pilots, *LOCAL_WORKER_COUNTS]:
        if name not in mesh.processes:
            continue
        computing = list_computing_workers(mesh, name)
        for pid in list_workers(mesh.processes[name].pid):
            if mesh.random.random() < (0.2 if pid in computing else 0.5):
                number = mesh.random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
                send_signal(pid, number)
                paused += [pid] * (number == signal.SIGSTOP)
                role = "worker" if pid in computing else "aggregator"
                mesh.record_event("fault", fault=f"{role}_{number.name}", names=name)
    await faults.sleep_randomly(mesh, 3)
    for pid in paused:
        send_signal(pid, signal.SIGCONT)
    await faults.sleep_randomly(mesh, 3)


async def amend_precision(mesh: Mesh, names) -> None:
    """Change between mixed and int8, and between fewer and more shards than cores, twice."""
    path = mesh.directory / "run.toml"
    step = mesh.reported_step + 6
    text = path.read_text() + AMENDMENT.format(step, "int8", mesh.random.choice([2, 13]))
    text += AMENDMENT.format(step + 2, "int8", mesh.random.choice([3, 17]))
    text += AMENDMENT.format(step + 3, "mixed", 13)
    text += AMENDMENT.format(step + 4, mesh.random.choice(["mixed", "int8"]), 3)
    for directory in [".", *names[:3]]:
        (mesh.directory / directory / "run.toml").write_text(text)
    await asyncio.gather(*(mesh.run_command("amend", name) for name in names[:3]))
    for next_step in range(step - 5, step + 5):
        await asyncio.gather(mesh.wait_for_step(next_step), signal_pilot_workers(mesh))


async def fail_peers_and_workers(mesh: Mesh, names) -> None:
    for name in ("e", names[0]):
        fault = mesh.random.choice([faults.restart_peer, faults.pause_peer])
        await asyncio.gather(faults.inject_fault(mesh, fault, name), signal_pilot_workers(mesh))


async def readmit_host(mesh: ThreadedMesh, host: str) -> None:
    """Restart `host` and the peer e. `readmit` exits with 2 if e has no record of it."""
    await asyncio.gather(mesh.stop_process(host), mesh.stop_process("e"))
    await mesh.run_command("readmit", "e", host, expected=(0, 2))
    await asyncio.gather(mesh.start_host(host), mesh.start_peer("e"))


async def readmit_faulty_pilot(mesh: ThreadedMesh, _) -> None:
    """An exclusion outlasts a restart. After `readmit`, the peer must find the pilot again."""

    async def has_exclusion() -> bool:
        return (await mesh.fetch_pool_events("e"))["exclusion"] > 0

    await readmit_host(mesh, "faulty")
    await mesh.wait_for_step(mesh.reported_step)
    await mesh.wait_until("the exclusion of the faulty pilot", has_exclusion)
    mesh.record_event("path", path="exclusion", count=1)
    await mesh.wait_for_step(mesh.reported_step + 1)
    await faults.inject_fault(mesh, faults.restart_peer, "e")
    await mesh.wait_for_step(mesh.reported_step)
    if "faulty" not in (await mesh.fetch_status("e"))["pool"]["excluded_hosts"]:
        raise ProgressError("expected the exclusion of the faulty pilot to outlast a restart")


SCENARIOS = [amend_precision, fail_peers_and_workers, fail_peers_and_workers, readmit_faulty_pilot]
