"""Scenarios that repeat a fault until the mesh shows that it took a particular code path.

One that does not reach its path in time counts as a violation.
"""

import asyncio
import contextlib
import itertools
import os
import signal
from functools import partial

from tests.audit import faults
from tests.audit.mesh import NAMES, Mesh, ProgressError
from tests.audit.processes import list_runnable_threads, list_workers, read_cpu_ticks

MIN_OWNER_BYTES = 100_000
"""Far more than the heartbeats and votes of a few steps."""
DIRECT_WEIGHT_BYTES = 38_000_000
"""A direct attempt of the evicting workload reads the weights twice, except for its last window."""


def send_signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


async def signal_busy_worker(mesh: Mesh, name: str) -> bool:
    """Kill or terminate one of the workers of `name` that compute. Return whether any does.

    On a loaded machine such a worker gets little CPU time, but its compute thread stays runnable.
    The main thread does not count, since it is also busy while the worker starts.
    """
    pids = list_workers(mesh.processes[name].pid)
    threads = {pid: list_runnable_threads(pid) - {f"task/{pid}"} for pid in pids}
    ticks = {pid: read_cpu_ticks(pid) for pid in pids}
    await asyncio.sleep(0.05)
    if busy := [
        pid
        for pid in pids
        if read_cpu_ticks(pid) >= ticks[pid] + 3 or threads[pid] & list_runnable_threads(pid)
    ]:
        number = mesh.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        send_signal(mesh.random.choice(busy), number)
        mesh.record_event("fault", fault=f"worker_{number.name}", names=name)
    return bool(busy)


async def signal_worker_with_moved_shards(mesh: Mesh, name: str) -> None:
    """Pause the other pools' workers until one of `name` computes, and signal that one.

    The planner gives no shards to a pool that loses workers, if another can take them.
    """
    others = [process for other, process in mesh.processes.items() if other != name]
    pids = [pid for process in others for pid in list_workers(process.pid)]
    try:
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        await mesh.wait_until(f"a busy worker of {name}", partial(signal_busy_worker, mesh, name))
    finally:
        for pid in pids:
            send_signal(pid, signal.SIGCONT)


async def restart_peers(mesh: Mesh, names, *options: str) -> None:
    await asyncio.gather(*map(mesh.stop_process, names))
    await asyncio.gather(*(mesh.start_peer(name, *options) for name in names))


async def repeat_until_event(mesh: Mesh, name: str, event: str, count: int, fault) -> None:
    """Await `fault()` again and again, until the pool of `name` has `count` more of `event`."""
    before = (await mesh.fetch_pool_events(name))[event]

    async def has_events() -> bool:
        await fault()
        return (await mesh.fetch_pool_events(name))[event] >= before + count

    await mesh.wait_until(f"{count} more of {event} in the pool of {name}", has_events)
    after = (await mesh.fetch_pool_events(name))[event]
    mesh.record_event("path", path=event, count=after - before)


async def kill_resumed_attempts(mesh: Mesh, names) -> None:
    """The second signal often hits the attempt that has resumed from a checkpoint."""

    async def signal_workers() -> None:
        if not await signal_busy_worker(mesh, "a"):
            await signal_worker_with_moved_shards(mesh, "a")
        if mesh.random.random() < 0.5:
            await faults.sleep_randomly(mesh, 0.15)
            await signal_busy_worker(mesh, "a")
        await faults.sleep_randomly(mesh, 0.8)

    other = next(name for name in names if name != "a")
    await asyncio.gather(
        repeat_until_event(mesh, "a", "resume", 10, signal_workers),
        faults.inject_fault(mesh, mesh.random.choice(faults.PEER_FAULTS), other),
    )


async def slow_large_tasks(mesh: Mesh, names) -> None:
    """One pool of three computes all shards, and loses workers while one runs at half speed."""
    name = next(name for name in names if name in "ab")

    async def slow_worker() -> None:
        workers = list_workers(mesh.processes[name].pid)
        for pid in mesh.random.sample(workers, min(1, len(workers))):
            mesh.record_event("fault", fault="worker_slowed", names=name)
            for number in [signal.SIGSTOP, signal.SIGCONT] * 40:
                send_signal(pid, number)
                await asyncio.sleep(0.02)
        if mesh.random.random() < 0.3:
            await signal_busy_worker(mesh, name)

    await asyncio.gather(*map(mesh.stop_process, [*"abcd", "pilot"]))
    for other in "abcd":
        await mesh.start_peer(other, f"--workers={3 * (other == name)}")
    await mesh.wait_for_step(mesh.reported_step + 2)
    await repeat_until_event(mesh, name, "retry", 2, slow_worker)
    await asyncio.gather(*map(mesh.stop_process, "abcd"))
    await asyncio.gather(mesh.start_pilot(), *map(mesh.start_peer, "abcd"))


async def find_idle_owners(mesh: Mesh) -> list[str]:
    """Return the peers that computed nothing for two steps, but sent bulk data to all others."""
    await mesh.wait_for_step(mesh.reported_step + 1)
    before = await asyncio.gather(*map(mesh.fetch_pool_events, NAMES))
    mesh.network.forwarded_bytes.clear()
    await mesh.wait_for_step(mesh.reported_step + 2)
    sent_bytes = mesh.network.forwarded_bytes.copy()
    after = await asyncio.gather(*map(mesh.fetch_pool_events, NAMES))
    return [
        name
        for name, old, new in zip(NAMES, before, after, strict=True)
        if old["attempt"] == new["attempt"]
        if all(sent_bytes[name, other] > MIN_OWNER_BYTES for other in NAMES if other != name)
    ]


async def fail_idle_owners(mesh: Mesh, _) -> None:
    """Behind slow links, peers own chunks without computing. The others must outlast two."""
    owners: list[str] = []

    async def has_owners() -> bool:
        owners[:] = await find_idle_owners(mesh)
        return bool(owners)

    mesh.network.has_slow_uplinks = True
    await mesh.wait_until("a peer that owns chunks without computing", has_owners)
    mesh.record_event("path", path="idle_owner", count=len(owners))
    choices = faults.PEER_FAULTS + faults.BAD_DISK_FAULTS
    await asyncio.gather(
        *(faults.inject_fault(mesh, mesh.random.choice(choices), name) for name in owners[:2]),
        mesh.wait_for_step(mesh.reported_step + 2, [n for n in NAMES if n not in owners[:2]]),
    )
    mesh.network.has_slow_uplinks = False


async def kill_delta_relays(mesh: Mesh, _) -> None:
    """Only the pilot workers compute. Their deltas wait for a slow link, and they share them."""

    def kill_worker(pid: int) -> None:
        send_signal(pid, signal.SIGKILL)
        mesh.record_event("fault", fault="worker_SIGKILL", names="pilot")

    async def kill_relay_and_reducer() -> None:
        """A reducer exists only during a group, and nothing shows which worker it is."""
        await faults.sleep_randomly(mesh, 2)
        for pid in list_workers(mesh.processes["pilot"].pid):
            if mesh.random.random() < 0.15:
                kill_worker(pid)
        before = await mesh.fetch_pool_events("e")

        async def has_new_event(event: str) -> bool:
            return (await mesh.fetch_pool_events("e"))[event] > before[event]

        await mesh.wait_until("a reduction group in the pool of e", partial(has_new_event, "group"))
        pids = list_workers(mesh.processes["pilot"].pid)
        for pid in mesh.random.sample(pids, len(pids)):
            if not await has_new_event("reducer_replaced"):
                kill_worker(pid)
                await asyncio.sleep(0.05)

    await restart_peers(mesh, "abcd", "--workers=0")
    await mesh.wait_for_step(mesh.reported_step + 1)
    mesh.network.has_slow_uplinks = True
    await repeat_until_event(mesh, "e", "reducer_replaced", 2, kill_relay_and_reducer)
    mesh.network.has_slow_uplinks = False
    await restart_peers(mesh, "abcd")


async def check_evicted_relaying(mesh: Mesh, _) -> None:
    """Weights exceed the cap, yet the pilot's pool needs fewer bytes than direct fan-out."""
    cap = f"--worker-memory={mesh.workload.memory_cap_mib}MiB"
    if "fetched again" not in await mesh.run_command("plan", "run.toml", cap, "--gflops=100"):
        raise ProgressError("expected weights that exceed the memory cap")

    async def is_relaying() -> bool:
        before = await mesh.fetch_pool_events("e")
        await mesh.wait_for_step(mesh.reported_step + 3)
        counts = await mesh.fetch_pool_events("e") - before
        percent = round(100 * counts["weight_bytes_sent"] / counts["attempt"] / DIRECT_WEIGHT_BYTES)
        mesh.record_event("path", path="percent_of_direct_weight_bytes", count=percent)
        return percent < 60

    # The other pools map their peers' memory, and would take most shards.
    await restart_peers(mesh, "abcd", "--workers=0")
    await mesh.wait_until("under 60% of a direct pool's weight bytes an attempt", is_relaying)
    await restart_peers(mesh, "abcd")


async def fail_evicting_relays(mesh: Mesh, _) -> None:
    """Kill attempts, so that late ones need relays, while other workers are paused or killed."""

    async def signal_workers() -> None:
        await asyncio.gather(signal_busy_worker(mesh, "a"), signal_busy_worker(mesh, "pilot"))
        await faults.sleep_randomly(mesh, 0.3)
        paused, fraction = [], mesh.random.choice([0.1, 0.3, 0.6, 1.0])
        for name in ("a", "pilot"):
            for pid in list_workers(mesh.processes[name].pid):
                if mesh.random.random() < fraction:
                    number = mesh.random.choice([signal.SIGKILL, *[signal.SIGSTOP] * 4])
                    send_signal(pid, number)
                    paused += [pid] * (number == signal.SIGSTOP)
                    mesh.record_event("fault", fault=f"worker_{number.name}", names=name)
        await faults.sleep_randomly(mesh, 2)
        for pid in paused:
            send_signal(pid, signal.SIGCONT)
        await faults.sleep_randomly(mesh, 2)

    await repeat_until_event(mesh, "a", "retry", 6, signal_workers)


async def corrupt_records(mesh: Mesh, _) -> None:
    links = [*itertools.permutations(NAMES, 2), ("pilot", "e"), ("e", "pilot")]
    before = mesh.rejected_record_count

    async def has_rejections() -> bool:
        with faults.apply_link_fault(mesh.network.corrupted, mesh.random.sample(links, 4)):
            await faults.sleep_randomly(mesh, 0.5)
        return mesh.rejected_record_count >= before + 20

    await mesh.wait_until("20 rejected TLS records", has_rejections)
    mesh.record_event("path", path="rejected_record", count=mesh.rejected_record_count - before)


LONG_SCENARIOS = [
    kill_resumed_attempts,
    slow_large_tasks,
    kill_delta_relays,
    corrupt_records,
    faults.repeat_faults,
    faults.check_durability,
]
WIDE_SCENARIOS = [fail_idle_owners, fail_idle_owners, corrupt_records, faults.overlap_faults]
EVICTING_SCENARIOS = [
    check_evicted_relaying,
    fail_evicting_relays,
    fail_evicting_relays,
    faults.repeat_faults,
]
