"""Meshes of up to 64 peers that lose their leader, and a pool of which half stops at once."""

import argparse
import contextlib
import os
import shutil
import signal
import statistics
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness import accounting
from benchmarks.harness.mesh import check_checksums, wait_for_commit
from benchmarks.harness.network import Namespace, parse_byte_counts
from benchmarks.harness.report import (
    Figures,
    Report,
    create_parser,
    get_pool_config,
    run_scenario,
)
from benchmarks.harness.workloads import MODELS, create_run
from benchmarks.timeline import print_steps
from burstmesh.config.run import RunConfig
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.monitoring.status import PeerStatus
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.local_workers import inject_worker_faults, read_worker_events
from burstmesh.testbed.worker_faults import WorkerFaults

IDLE_S = 10.0
STATUS_TIMEOUT_S = 900.0


@contextlib.contextmanager
def run_mesh(
    arguments: argparse.Namespace, run: RunConfig, **settings: object
) -> Iterator[LocalMesh]:
    """The mesh has a network namespace of its own, whose counters show only its traffic."""
    directory = arguments.directory / "mesh"
    shutil.rmtree(directory, ignore_errors=True)
    raise_descriptor_limit()
    with contextlib.closing(Namespace()) as namespace:
        settings["pool"] = get_pool_config(arguments)
        settings["get_peer_prefix"] = lambda _: namespace.command_prefix
        mesh = LocalMesh(run, directory, MeshSettings(**settings))  # type: ignore[arg-type]
        try:
            with mesh:
                yield mesh
        finally:
            for peer in mesh.peers:
                shutil.rmtree(get_vote_digest_path(peer.directory), ignore_errors=True)
                if not arguments.keep_data:
                    shutil.rmtree(peer.directory / "data", ignore_errors=True)


def read_counters(mesh: LocalMesh) -> NDArray[np.float64]:
    """Return the time, and for a running peer the mean CPU ms, TCP segments and kB sent."""
    paths = [Path(f"/proc/{peer.process.pid}") for peer in mesh.peers if peer.process]
    threads = [thread for path in paths for thread in (path / "task").iterdir()]
    cpu_ns = sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads)
    lines = (paths[0] / "net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    sent_bytes = parse_byte_counts((paths[0] / "net/dev").read_text(), "lo")[1]
    totals = cpu_ns / 1e6, int(tcp["OutSegs"]), sent_bytes / 1e3
    return np.array([time.monotonic(), *(total / len(paths) for total in totals)])


def wait_for_status(peer: LocalPeer, condition: Callable[[PeerStatus], object]) -> PeerStatus:
    deadline = time.monotonic() + STATUS_TIMEOUT_S
    while not ((status := peer.get_status()) and condition(status)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{peer.name} still has this status: {status}")
        time.sleep(1.0)
    return status


def list_commit_gaps(peer: LocalPeer, first_step: int, last_step: int) -> list[float]:
    summaries = read_steps(peer.directory)[first_step - 1 : last_step]
    return [later.committed_at - earlier.committed_at for earlier, later in pairwise(summaries)]


def measure_peers(arguments: argparse.Namespace, peer_count: int, delay: int) -> Figures:
    """Each peer has one worker and one shard a step, so the mesh's own cost dominates."""
    run = create_run(
        *(arguments.directory, MODELS[arguments.model], peer_count),
        *(arguments.engine, arguments.precision, {"gradient_delay": delay}),
    )
    last_step = arguments.warmup_steps + 2 * arguments.steps
    with run_mesh(arguments, run, worker_counts=[1] * peer_count, until_step=last_step) as mesh:
        started_at = time.time()
        first_step = wait_for_commit(mesh, arguments.warmup_steps)
        counters = -read_counters(mesh)
        fault_step = wait_for_commit(mesh, first_step + arguments.steps)
        counters += read_counters(mesh)
        leader_name = wait_for_status(mesh.peers[0], lambda status: status.leader).leader
        leader = next(peer for peer in mesh.peers if peer.name == leader_name)
        leader.send_signal(signal.SIGKILL)
        leader.wait_for_exit()
        if len(read_steps(leader.directory)) >= last_step - 1:
            raise SystemExit("the run ended before its leader was killed; raise --steps")
        wait_for_commit(mesh, last_step)
        leader.start()
        mesh.wait_for_step(last_step)
        time.sleep(IDLE_S)
        idle_counters = -read_counters(mesh)
        time.sleep(IDLE_S)
        idle_counters += read_counters(mesh)
        survivor, logs = next(peer for peer in mesh.peers if peer is not leader), mesh.read_steps()
        keys = ("cpu_ms", "tcp_segments", "sent_kb")
        figures = {
            "first_commit_s": logs[0][0].committed_at - started_at,
            "step_s": counters[0] / (fault_step - first_step),
            "failover_gap_s": max(list_commit_gaps(survivor, fault_step, last_step)),
            "per_step": dict(zip(keys, counters[1:] / (fault_step - first_step), strict=True)),
            "per_idle_second": dict(zip(keys, idle_counters[1:] / idle_counters[0], strict=True)),
        }
    return figures | check_checksums(arguments, run, last_step, [log[-1].checksum for log in logs])


def measure_workers(arguments: argparse.Namespace, stop_signal: signal.Signals) -> Figures:
    """Each worker is a host of its own, and has one shard a step until the fault."""
    worker_count, step_count = arguments.workers, arguments.worker_steps
    run = create_run(
        *(arguments.directory, MODELS[arguments.model], worker_count),
        *(arguments.engine, arguments.precision),
    )
    host_prefix = ("env", "BURSTMESH_HOST=host-{slot}")
    injector = inject_worker_faults(WorkerFaults(), arguments.seed, lambda _: host_prefix, True)
    with run_mesh(
        arguments, run, worker_counts=[worker_count], configure_launcher=injector
    ) as mesh:
        (peer,) = mesh.peers
        status = wait_for_status(peer, lambda s: s.members[0].worker_count >= worker_count)
        first_step = wait_for_commit(mesh, status.step + arguments.warmup_steps)
        counters = -read_counters(mesh)
        fault_step = wait_for_commit(mesh, first_step + step_count)
        counters += read_counters(mesh)
        step_s = statistics.median(list_commit_gaps(peer, first_step, fault_step))
        time.sleep(step_s / 2)
        pids = accounting.list_ready_pids(read_worker_events(peer))
        for pid in pids[::2]:
            os.kill(pid, stop_signal)
        last_step = wait_for_commit(mesh, fault_step + step_count)
        checksum = read_steps(peer.directory)[last_step - 1].checksum
        print_steps(peer.directory, fault_step, 3)
        figures = {
            "workers": len(pids),
            "stopped_workers": len(pids[::2]),
            "step_s": step_s,
            "peer_cpu_ms_per_shard": counters[1] / (fault_step - first_step) / worker_count,
            "later_steps_s": list_commit_gaps(peer, fault_step, last_step),
        }
    return figures | check_checksums(arguments, run, last_step, [checksum])


def measure_scale(arguments: argparse.Namespace, report: Report) -> None:
    peer_counts = sorted(arguments.peers)
    for delay in arguments.delays:
        names = [f"{count} peers, delay {delay}" for count in peer_counts]
        for name, peer_count in zip(names, peer_counts, strict=True):
            report.add_part(name, measure_peers(arguments, peer_count, delay))
        if len(names) > 1:
            smallest, largest = (report.parts[names[i]]["per_step"]["cpu_ms"] for i in (0, -1))
            name = f"CPU time a peer and step, {names[-1]} / {peer_counts[0]} peers"
            report.add_target(name, largest / smallest, peer_counts[-1] / peer_counts[0], True)
    for signal_name in arguments.signals:
        figures = measure_workers(arguments, signal.Signals[f"SIG{signal_name}"])
        report.add_part(name := f"{arguments.workers} workers, SIG{signal_name}", figures)
        gap_steps = max(figures["later_steps_s"]) / figures["step_s"]
        report.add_target(f"longest gap in steps, {name}", gap_steps, 3, is_maximum=True)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=20)
    add = parser.add_argument
    add("--model", choices=MODELS, default="50k", help="small, so that overhead dominates")
    add("--peers", type=int, nargs="*", default=[16, 64], help="mesh sizes")
    add("--delays", type=int, nargs="+", choices=[0, 1], default=[0, 1], help="gradient delays")
    add("--workers", type=int, default=1000, help="of the lone peer")
    add("--worker-steps", type=int, default=5, help="steps before and after half of them stop")
    add("--signals", nargs="*", choices=["STOP", "KILL"], default=["STOP", "KILL"], help="to them")
    parser.set_defaults(warmup_steps=5)
    run_scenario("scale", parser, measure_scale)
