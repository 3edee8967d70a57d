"""Runs a local mesh to its last step while injecting the faults of a schedule."""

import asyncio
import contextlib
import itertools
import math
import random
import resource
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from pathlib import Path

import msgspec

from burstmesh.config.members import parse_address
from burstmesh.config.peer import load_peer_config
from burstmesh.local.mesh import POLL_INTERVAL_S, LocalMesh, LocalPeer
from burstmesh.local.processes import get_process_state, list_children, signal_processes
from burstmesh.storage.reader import StepSummary
from burstmesh.testbed import faulty_peer
from burstmesh.testbed import schedule as kinds
from burstmesh.testbed.disk_faults import back_up_disk, damage_disk
from burstmesh.testbed.history import FaultRecord, History
from burstmesh.testbed.local_workers import read_worker_events
from burstmesh.testbed.monitor import MeshMonitor
from burstmesh.testbed.proxy import ProxyNetwork

STALL_REPORT_INTERVAL_S = 15.0
FAULT_POINT_TIMEOUT_S = 60.0


class FaultRunner:
    """Also restarts a peer that somebody else kills. Without faults it only supervises."""

    def __init__(
        self,
        mesh: LocalMesh,
        schedule: kinds.FaultSchedule,
        report: Callable[[str], None] = print,
        report_step: Callable[[StepSummary], None] = lambda summary: None,
    ) -> None:
        self._mesh = mesh
        self._faults = schedule.faults
        self._steps_after_faults = schedule.steps_after_faults
        self._generator = random.Random(schedule.seed)
        self._report = report
        self._monitor = MeshMonitor(mesh, report_step)
        self._network = ProxyNetwork()
        self._peer_locks = [asyncio.Lock() for _ in mesh.peers]
        self._killed: set[LocalPeer] = set()

    async def run(self) -> History:
        """Start the mesh, and stop it once the faults have ended and all hold the last step."""
        with contextlib.closing(self._network):
            await self._instrument_peers()
            with self._mesh:
                coroutines = [self._watch_peers(), self._report_dashboard(), self._run_schedule()]
                tasks = list(map(asyncio.create_task, coroutines))
                try:
                    done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                    done.pop().result()
                except ExceptionGroup as group:
                    raise group.exceptions[0] from None
                finally:
                    for task in tasks:
                        task.cancel()
        history = self._monitor.history
        for peer in self._mesh.peers:
            events = read_worker_events(peer)
            history.worker_events += [e for e in events if e.event in ("supervisor", "exit")]
        return history

    async def _instrument_peers(self) -> None:
        peers = self._mesh.peers
        has_cuts = any(isinstance(fault, kinds.Split | kinds.Cut) for fault in self._faults)
        addresses = [load_peer_config(peer.directory).listen or "" for peer in peers]
        ports = [parse_address(address)[1] for address in addresses] if has_cuts else []
        for index, peer in enumerate(peers if self._faults else ()):
            for name in faulty_peer.CONTROL_FILE_NAMES:
                (peer.directory / name).unlink(missing_ok=True)
            redirects = msgspec.json.encode(await self._network.open_proxies(index, ports))
            peer.command = [sys.executable, "-P", "-m", faulty_peer.__name__, redirects.decode()]

    async def _watch_peers(self) -> None:
        monitor = self._monitor
        reported_at = time.monotonic()
        while True:
            monitor.read_logs()
            for peer in self._mesh.peers:
                if peer not in self._killed and peer.check_exit():
                    self._report(f"{peer.name} was ended from outside; restarting it")
                    peer.start()
            stall_s = time.monotonic() - monitor.advanced_at
            if min(stall_s, time.monotonic() - reported_at) > STALL_REPORT_INTERVAL_S:
                self._report(f"no commit for {stall_s:.0f} s\n{await monitor.describe_stall()}")
                reported_at = time.monotonic() + stall_s / 2
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _report_dashboard(self) -> None:
        """Each start of the first peer can select another port."""
        peer, reported_pid = self._mesh.peers[0], None
        while True:
            is_new = peer.process and peer.process.pid != reported_pid
            if is_new and (status := await asyncio.to_thread(peer.get_status)):
                self._report(f"dashboard of {peer.name}: {status.metrics_url}/")
                reported_pid = peer.process.pid if peer.process else None
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _run_schedule(self) -> None:
        monitor = self._monitor
        async with asyncio.TaskGroup() as group:
            running: list[asyncio.Task[None]] = []
            for fault in self._faults:
                while running and not fault.overlaps:
                    await running.pop()
                await monitor.wait_for_step(fault.step)
                if fault.waits_for_recovery:
                    await monitor.wait_for_recovery(monitor.highest_step)
                    if isinstance(fault, kinds.PoolFault):
                        await asyncio.gather(*map(self._wait_for_workers, fault.peers))
                await asyncio.sleep(fault.delay_s)
                running.append(group.create_task(self._run_fault(fault)))
        history = monitor.history
        if self._steps_after_faults is not None:
            last_step = monitor.highest_step + self._steps_after_faults
            history.last_step = min(history.last_step, last_step)
        await monitor.wait_for_recovery(history.last_step)

    async def _wait_for_workers(self, index: int) -> None:
        """Return once no worker of peer `index` is launching, or is disconnected and exiting."""
        peer = self._mesh.peers[index]
        while True:
            supervisor_pids = list_children(peer.process.pid) if peer.process else []
            process_count = sum(len(list_children(pid)) for pid in supervisor_pids)
            if status := await asyncio.to_thread(peer.get_status):
                counts = status.pool["workers"]
                if not counts["launching"] and sum(counts.values()) >= process_count:
                    return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _run_fault(self, fault: kinds.Fault) -> None:
        monitor = self._monitor
        indices = () if isinstance(fault, kinds.Split | kinds.Cut) else sorted(set(fault.peers))
        async with contextlib.AsyncExitStack() as stack:
            for index in indices:
                await stack.enter_async_context(self._peer_locks[index])
            record = FaultRecord(fault, time.time())
            monitor.history.faults.append(record)
            peers = [self._mesh.peers[index] for index in indices]
            await stack.enter_async_context(self._inject_fault(record, peers))
            monitor.read_logs()
            record.start_step = monitor.highest_step
            description = msgspec.json.encode(fault).decode()
            outcome = "fault" if record.has_happened else "fault did not happen"
            self._report(f"{outcome} at step {record.start_step}: {description}")
            await asyncio.sleep(fault.duration_s)
            await monitor.wait_for_step(record.start_step + fault.duration_steps)
            if fault.duration_s:
                states = [p.process and get_process_state(p.process.pid) for p in self._mesh.peers]
                running = [index for index, state in enumerate(states) if state not in (None, "T")]
                record.explanations = await monitor.fetch_explanations(running)
            monitor.read_logs()
            record.end_steps, record.ended_at = list(monitor.steps), time.time()

    @contextlib.asynccontextmanager
    async def _inject_fault(
        self, record: FaultRecord, peers: Sequence[LocalPeer]
    ) -> AsyncIterator[None]:
        pids = [peer.process.pid for peer in peers if peer.process]
        match fault := record.fault:
            case kinds.Kill():
                self._killed.update(peers)
                await self._end_peers(record, fault, peers)
                for peer in peers:
                    damage_disk(peer.directory, fault, self._generator)
                yield
                for peer in peers:
                    peer.start()
                self._killed.difference_update(peers)
            case kinds.Pause() | kinds.Backup():
                signal_processes(pids, signal.SIGSTOP)
                while any(get_process_state(pid) not in ("T", None) for pid in pids):
                    await asyncio.sleep(0.001)
                for peer in peers if isinstance(fault, kinds.Backup) else ():
                    back_up_disk(peer.directory)
                yield
                signal_processes(pids, signal.SIGCONT)
            case kinds.FullDisk():
                for peer in peers:  # A first start has to write the data directory.
                    while not await asyncio.to_thread(peer.get_status):
                        await asyncio.sleep(POLL_INTERVAL_S)
                _limit_file_size(pids, faulty_peer.FULL_DISK_FILE_BYTES)
                yield
                _limit_file_size(pids, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
            case kinds.SlowDisk():
                paths = [peer.directory / faulty_peer.FSYNC_DELAY_NAME for peer in peers]
                for path in paths:
                    path.write_text(str(fault.fsync_s))
                yield
                for path in paths:
                    path.unlink()
            case kinds.BitFlip():
                triggers = [peer.directory / faulty_peer.FLIP_TRIGGER_NAME for peer in peers]
                for trigger in triggers:
                    trigger.write_text(f"{fault.point} {fault.target} {self._generator.random()}")
                await _wait_until(lambda: not any(trigger.exists() for trigger in triggers))
                record.has_happened = _remove_triggers(triggers)
                yield
            case kinds.ClockJump():
                for peer in peers:
                    (peer.directory / faulty_peer.CLOCK_NAME).write_text(str(fault.offset_s))
                yield
                for peer in peers:
                    (peer.directory / faulty_peer.CLOCK_NAME).unlink()
            case kinds.PoolFault():
                victims = []
                for supervisor_pid in itertools.chain(*map(list_children, pids)):
                    workers = list_children(supervisor_pid)
                    count = math.ceil(len(workers) * fault.fraction)
                    victims += self._generator.sample(workers, count)
                record.has_happened = bool(victims)
                task = asyncio.create_task(_disturb_workers(victims, fault.action))
                yield
                task.cancel()
                record.pool_counters = dict(await self._monitor.fetch_pool_counters(fault.peers))
                signal_processes(victims if fault.action != "kill" else (), signal.SIGCONT)
            case kinds.Split() | kinds.Cut():
                blocked_counts = self._network.blocked_counts.copy()
                with self._network.cut_links(fault.links):
                    yield
                new_counts = self._network.blocked_counts - blocked_counts
                record.has_happened = any(link in new_counts for link in fault.links)

    async def _end_peers(
        self, record: FaultRecord, fault: kinds.Kill, peers: Sequence[LocalPeer]
    ) -> None:
        processes = [peer.process for peer in peers if peer.process]
        if fault.point:
            triggers = [peer.directory / faulty_peer.TRIGGER_NAME for peer in peers]
            for trigger in triggers:
                trigger.write_text(f"{fault.point} {fault.occurrence}")
            await _wait_until(lambda: all(process.poll() is not None for process in processes))
            record.has_happened = _remove_triggers(triggers)
        for peer, process in zip(peers, processes, strict=True):
            if process.poll() not in (None, -signal.SIGKILL):
                peer.check_exit()
            peer.send_signal(signal.Signals[f"SIG{fault.signal}"])
        exits = [asyncio.to_thread(peer.wait_for_exit) for peer in peers]
        record.exit_statuses = await asyncio.gather(*exits)


async def _wait_until(condition: Callable[[], bool]) -> None:
    """Also return after FAULT_POINT_TIMEOUT_S."""
    deadline = time.monotonic() + FAULT_POINT_TIMEOUT_S
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.01)


def _remove_triggers(triggers: Sequence[Path]) -> bool:
    """Return whether every trigger had fired."""
    have_fired = not any(trigger.exists() for trigger in triggers)
    for trigger in triggers:
        trigger.unlink(missing_ok=True)
    return have_fired


async def _disturb_workers(pids: list[int], action: str) -> None:
    signal_processes(pids, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    while action == "slow":
        for delay_s, signal_number in ((0.045, signal.SIGCONT), (0.005, signal.SIGSTOP)):
            await asyncio.sleep(delay_s)
            signal_processes(pids, signal_number)


def _limit_file_size(pids: Iterable[int], size_bytes: int) -> None:
    """Make the kernel fail every write of these processes beyond offset `size_bytes`."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, hard_limit))
