"""A workload in which bits flip while threads, precisions and amendments change and processes fail.

Audits are sampled, as by default, so only the checksums between processes can catch a flip.
"""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

from tests.audit import amendments, faults, threads
from tests.audit.hooks import PEER_TARGETS
from tests.audit.mesh import NAMES, Mesh
from tests.audit.paths import restart_peers, send_signal, signal_busy_worker
from tests.audit.processes import list_descendants, list_workers

PILOTS = {"pilot": (4, 1, "cgroup"), "large": (4, 1, "cgroup"), "threaded": (1, 2, "rlimit")}
TRANSFER_TARGETS = ["received_sum", "retained_sum", "received_boundary", "stored_boundary"]


class FaultyMesh(threads.ThreadedMesh):
    pilots = PILOTS
    pool_settings = "checkpoint_interval_s = 0.01"
    site_customization = Path(__file__).with_name("hooks.py").read_text()

    def record_totals(self) -> None:
        path = self.directory / "site/thread-changes"
        path.touch()
        self.record_event("path", path="thread_change", count=path.stat().st_size)


async def request_flip(mesh: Mesh, host: str, target: str) -> None:
    """Return once a process of `host` has flipped a bit of `target`."""
    path = mesh.directory / "site" / f"{host}-{target}"

    async def is_flipped() -> bool:
        if target == "stored_boundary":
            await faults.sleep_randomly(mesh, 1)
            await signal_busy_worker(mesh, host)
        return not path.exists()

    path.touch()
    await mesh.wait_until(f"a flip of {target} on {host}", is_flipped)
    mesh.record_event("fault", fault=f"flip_{target}", names=host)


async def flip_shared_weights(mesh: Mesh, host: str) -> None:
    """Flip bits in the segments that the host's processes have created, until it is found."""

    async def count_detections() -> int:
        if host not in NAMES:
            return (await mesh.fetch_pool_events("e"))["checksum_mismatch"]
        members = (await mesh.fetch_status(host)).get("members", [])
        return sum(member["fault_count"] for member in members if member["name"] == host)

    async def flip_segments() -> bool:
        pid, segments = mesh.processes[host].pid, {}
        for owner in [pid] if host in NAMES else list_workers(pid):
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{owner}/fd").iterdir():
                    if str(path.readlink()).startswith("/memfd:burstmesh-"):
                        segments[path.readlink()] = path
        for path in segments.values():
            if flip_file_bit(mesh, path):
                mesh.record_event("fault", fault="flip_shared_weights", names=host)
        return await count_detections() > 0

    await mesh.wait_until(f"the detection of the changed weights of {host}", flip_segments)


def flip_file_bit(mesh: Mesh, path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("r+b", buffering=0) as stream:
        offset = mesh.random.randint(0, path.stat().st_size)
        if any(data := os.pread(stream.fileno(), 1, offset)):
            flipped = data[0] ^ 1 << mesh.random.randrange(8)
            return bool(os.pwrite(stream.fileno(), bytes([flipped]), offset))
    return False


async def flip_in_pilot(mesh: FaultyMesh, target: str) -> None:
    """One host of e's pool is faulty until its pilot has been restarted and readmitted."""
    host, other_host = mesh.random.sample(["pilot", "large"], 2)
    mesh.record_event("suspect", name=host, is_suspect=True)
    await mesh.stop_process(other_host)  # It could do all the work, and leave `host` idle.
    if target == "shared_weights":
        await flip_shared_weights(mesh, host)
    else:
        await request_flip(mesh, host, target)
    await mesh.start_host(other_host)
    await mesh.wait_for_step(mesh.reported_step + 3)
    await record_pool_events(mesh, "e")
    await threads.readmit_host(mesh, host)
    mesh.record_event("suspect", name=host, is_suspect=False)


async def flip_in_peer(mesh: Mesh, name: str, target: str) -> None:
    mesh.record_event("suspect", name=name, is_suspect=True)
    if target == "shared_weights":
        await flip_shared_weights(mesh, name)
    else:
        await request_flip(mesh, name, target)
    await mesh.wait_for_step(mesh.reported_step + 3)
    await record_pool_events(mesh, name)
    await mesh.stop_process(name, signal.SIGTERM)
    await mesh.run_command("readmit", name, name, expected=(0, 2))
    mesh.record_event("suspect", name=name, is_suspect=False)
    await mesh.start_peer(name)


async def record_pool_events(mesh: Mesh, name: str) -> None:
    counts = await mesh.fetch_pool_events(name)
    for event in ("checksum_mismatch", "quarantine", "resume", "retry_part"):
        mesh.record_event("path", path=event, count=counts[event])


async def flip_bits(mesh: FaultyMesh, names) -> None:
    """Flip a bit of each kind in a pilot, while bits flip in two peers and workers fail."""

    async def flip_in_pilots() -> None:
        for target in mesh.random.sample([*TRANSFER_TARGETS, "shared_weights"], 5):
            await asyncio.gather(flip_in_pilot(mesh, target), threads.signal_pilot_workers(mesh))

    async def flip_in_peers() -> None:
        name = next(name for name in names if name not in "ae")
        for target in mesh.random.sample(PEER_TARGETS, 3):
            await flip_in_peer(mesh, name, target)

    # The planner may give all shards to one pool, so the pool of each flip is the only one.
    await restart_peers(mesh, "a", "--workers=0")
    await asyncio.gather(flip_in_pilots(), flip_in_peers())
    await asyncio.gather(restart_peers(mesh, "a"), *map(mesh.stop_process, mesh.pilots))
    for target in ("shared_weights", "received_sum"):
        await mesh.wait_for_step(mesh.reported_step + 1)
        await flip_in_peer(mesh, "a", target)
    await asyncio.gather(*map(mesh.start_host, mesh.pilots))


async def fail_pilot(mesh: FaultyMesh, host: str) -> None:
    """Kill a whole host, pause it, or cut all pilots off from their peer."""
    kind = mesh.random.choice(["killed", "paused", "cut_off"])
    mesh.record_event("fault", fault=f"pilot_{kind}", names=host)
    pids = [mesh.processes[host].pid, *list_descendants(mesh.processes[host].pid)]
    if kind == "killed":
        await mesh.stop_process(host)
        await faults.sleep_randomly(mesh, 3)
        await mesh.start_host(host)
    elif kind == "paused":
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                send_signal(pid, number)
            await faults.sleep_randomly(mesh, 6)
    else:
        links = faults.list_crossing_links("e", ["pilot"])
        with faults.apply_link_fault(mesh.network.stalled, links):
            await faults.sleep_randomly(mesh, 6)


async def amend_under_faults(mesh: FaultyMesh, names) -> None:
    """Run each scenario of amendments while a host has a flipped bit, and the others fail."""
    for scenario in mesh.random.sample(amendments.SCENARIOS, len(amendments.SCENARIOS)):
        names = mesh.random.sample(names, len(names))
        faulty_host, host = mesh.random.sample(["pilot", "large"], 2)
        mesh.record_event("suspect", name=faulty_host, is_suspect=True)
        await request_flip(mesh, faulty_host, mesh.random.choice(TRANSFER_TARGETS[:3]))
        await asyncio.gather(
            faults.inject_fault(mesh, scenario, names),
            fail_pilot(mesh, host),
            threads.signal_pilot_workers(mesh),
        )
        await threads.readmit_host(mesh, faulty_host)
        mesh.record_event("suspect", name=faulty_host, is_suspect=False)
        await mesh.wait_for_step(mesh.reported_step + 1)


async def fail_peers_and_pilots(mesh: FaultyMesh, names) -> None:
    """Two peers fail, and later the mesh splits, while whole hosts and single workers fail."""

    async def fail_hosts() -> None:
        for host in mesh.pilots:
            await asyncio.gather(fail_pilot(mesh, host), threads.signal_pilot_workers(mesh))

    choices = faults.PEER_FAULTS + faults.BAD_DISK_FAULTS
    failures = [faults.inject_fault(mesh, mesh.random.choice(choices), name) for name in names[:2]]
    await asyncio.gather(*failures, fail_hosts())
    await mesh.wait_for_step(mesh.reported_step + 1)
    # The side of three must have workers.
    minority = [name for name in names if name != "e"][:2]
    await faults.inject_fault(mesh, faults.split_mesh, [*minority, *set(names) - set(minority)])


SCENARIOS = [flip_bits, amend_under_faults, fail_peers_and_pilots]
