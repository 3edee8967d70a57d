"""Runs a mesh on this machine and measures it from outside."""

import argparse
import shutil
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.harness import accounting, aggregators
from benchmarks.harness.network import Host, Network
from benchmarks.harness.report import Figures, get_pool_config, summarize_commits
from benchmarks.harness.workloads import get_reference_checksum
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.run import RunConfig
from burstmesh.launch.cgroups import OWNED_PREFIX, Cgroup
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import StepReader
from burstmesh.testbed.local_workers import inject_worker_faults, read_worker_events
from burstmesh.testbed.schedule import FaultSchedule
from burstmesh.testbed.worker_faults import STANDARD_FAULTS, WorkerFaults

POLL_INTERVAL_S = 0.02
STEP_TIMEOUT_S = 600


@dataclass(frozen=True, kw_only=True)
class Deployment:
    worker_counts: list[int]
    """One entry for each peer."""
    worker_memory: str = "2GiB"
    worker_cpus: float = 1.0
    peer_megabits_per_s: float | None = None
    slow_worker_cpus: dict[int, float] = field(default_factory=dict)
    slow_peer_megabits_per_s: dict[int, float] = field(default_factory=dict)
    """These two replace `worker_cpus` and `peer_megabits_per_s` for some peer indices."""
    worker_megabits_per_s: float | None = None
    """If set, each worker has a host of its own. Otherwise the workers of a pool share one."""
    workers_accept_connections: bool = True
    aggregator_count: int = 0
    """Processes of `burstmesh aggregator` for the first peer, under the workers' faults."""
    faults: WorkerFaults = field(default_factory=WorkerFaults)
    pool_overrides: dict[str, object] = field(default_factory=dict)


def get_standard_faults(arguments: argparse.Namespace, fault_free: Figures | None) -> WorkerFaults:
    """Return the standard faults. Without a step time, the injector measures one by itself."""
    step_seconds = fault_free["median_step_s"] if fault_free else arguments.step_seconds
    return msgspec.structs.replace(STANDARD_FAULTS, step_seconds=step_seconds)


def check_checksums(
    arguments: argparse.Namespace, run: RunConfig, step: int, checksums: Iterable[str]
) -> Figures:
    """End the benchmark unless `checksums` and the reference's are all equal."""
    distinct = set(checksums)
    if not arguments.skip_reference:
        distinct.add(get_reference_checksum(arguments.directory, run, step))
    if len(distinct) != 1:
        raise SystemExit(f"the checksums of step {step} differ: {sorted(distinct)}")
    is_checked = not arguments.skip_reference
    return {"checksum": distinct.pop()[:16], "equals_reference": is_checked or None}


def measure_mesh(arguments: argparse.Namespace, run: RunConfig, deployment: Deployment) -> Figures:
    directory = arguments.directory / "mesh"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    raise_descriptor_limit()
    first_step, last_step = arguments.warmup_steps, arguments.warmup_steps + arguments.steps
    has_separate_machines = deployment.worker_megabits_per_s is not None
    with Network() as network, accounting.create_cgroup() as parent_cgroup:
        hosts = [
            network.add_host(
                deployment.slow_peer_megabits_per_s.get(index, deployment.peer_megabits_per_s)
            )
            for index in range(len(deployment.worker_counts))
        ]
        cgroups = [parent_cgroup.create_child(f"peer-{index}") for index in range(len(hosts))]
        worker_prefixes = _add_worker_hosts(network, directory, deployment)
        if not deployment.workers_accept_connections:
            worker_prefixes = [("env", "BURSTMESH_PORTS=none", *p) for p in worker_prefixes]
        aggregator_cgroup = parent_cgroup.create_child("aggregators")
        aggregator_prefixes = [
            (
                *accounting.get_cgroup_prefix(aggregator_cgroup.create_child(str(index))),
                *network.add_host(aggregators.MEGABITS_PER_S).namespace.command_prefix,
            )
            for index in range(deployment.aggregator_count)
        ]
        schedule = FaultSchedule(seed=arguments.seed, workers=deployment.faults)
        settings = MeshSettings(
            worker_counts=deployment.worker_counts,
            launcher=LauncherConfig(
                worker_memory=deployment.worker_memory,
                worker_cpus=deployment.worker_cpus,
                enforcement="cgroup",
            ),
            worker_cpus=deployment.slow_worker_cpus,
            pool=get_pool_config(arguments, **deployment.pool_overrides),
            configure_launcher=inject_worker_faults(
                deployment.faults,
                arguments.seed,
                worker_prefixes.__getitem__,
                has_separate_machines,
            ),
            # The last measured step also overlaps a following one.
            until_step=last_step + 1,
            peer_hosts=[host.address for host in hosts],
            get_peer_prefix=lambda index: (
                *accounting.get_cgroup_prefix(cgroups[index]),
                *hosts[index].namespace.command_prefix,
            ),
        )
        mesh = LocalMesh(run, directory, settings)
        started_at = time.time()
        with (
            aggregators.run_aggregators(
                mesh.peers[0], aggregator_prefixes, deployment.worker_memory, schedule
            ),
            mesh,
        ):
            wait_for_commit(mesh, first_step)
            first_counters = _read_counters(hosts, cgroups)
            # Steps that are shorter than a poll may have committed before the counters were read.
            counted_step_count = max(1, last_step - len(mesh.read_steps()[0]))
            aggregator_cpu_s = -aggregator_cgroup.get_cpu_seconds()
            first_threads = _read_thread_seconds(mesh)
            wait_for_commit(mesh, last_step)
            counters = _read_counters(hosts, cgroups) - first_counters
            aggregator_cpu_s += aggregator_cgroup.get_cpu_seconds()
            last_threads = _read_thread_seconds(mesh)
            mesh.wait_for_step(last_step)
            pids = [peer.process.pid for peer in mesh.peers if peer.process]
            total_peak_bytes = parent_cgroup.get_peak_memory_bytes() or 0
            peer_peak_bytes = max(map(accounting.get_peak_resident_bytes, pids))

    logs = [log[:last_step] for log in mesh.read_steps()]
    commit_times = [min(log[index].committed_at for log in logs) for index in range(last_step)]
    measured_times = commit_times[first_step - 1 :]
    token_count = sum(summary.tokens for summary in logs[0][first_step:])
    shard_count = arguments.steps * run.batch.sequences
    received_bytes, sent_bytes, total_cpu_s, worker_cpu_s = counters.T
    worker_logs = [read_worker_events(peer) for peer in mesh.peers]
    for peer in mesh.peers:
        shutil.rmtree(get_vote_digest_path(peer.directory), ignore_errors=True)
        if not arguments.keep_data:
            shutil.rmtree(peer.directory / "data")
    interval = (deployment.worker_memory, measured_times[0], measured_times[-1], token_count)
    transfer_fraction = None
    if has_separate_machines:  # The workers of a CPU set may have several compute threads.
        transfer_fraction = accounting.get_transfer_fraction(first_threads, last_threads)
    aggregator_figures = {}
    if deployment.aggregator_count:
        aggregator_logs = aggregators.read_aggregator_events(mesh.peers[0])
        aggregator_figures["aggregators"] = {
            "cpu_s_per_step": aggregator_cpu_s / arguments.steps,
            **accounting.summarize_workers(aggregator_logs, *interval),
        }
    return {
        **summarize_commits(measured_times, token_count),
        "first_commit_s": commit_times[0] - started_at,
        "startup_s": measured_times[0] - started_at,
        "peer_received_mb_per_step": received_bytes.max() / counted_step_count / 1e6,
        "peer_sent_mb_per_step": sent_bytes.max() / counted_step_count / 1e6,
        "peer_mb_per_million_tokens": (received_bytes + sent_bytes).sum() / token_count,
        "cpu_s_per_shard": (total_cpu_s.sum() + aggregator_cpu_s) / shard_count,
        "worker_cpu_s_per_shard": worker_cpu_s.sum() / shard_count,
        "transfer_cpu_fraction": transfer_fraction,
        "peer_peak_mib": peer_peak_bytes >> 20,
        "total_peak_mib": total_peak_bytes >> 20,
        **accounting.summarize_workers(worker_logs, *interval),
        **aggregator_figures,
        "loss": logs[0][-1].loss,
        **check_checksums(arguments, run, last_step, [log[-1].checksum for log in logs]),
    }


def _add_worker_hosts(
    network: Network, directory: Path, deployment: Deployment
) -> list[tuple[str, ...]]:
    """Return the command prefix of each peer's workers."""
    if not deployment.worker_megabits_per_s:
        return [network.add_host(None).namespace.command_prefix for _ in deployment.worker_counts]
    prefixes = []
    for index, worker_count in enumerate(deployment.worker_counts):
        link_directory = directory / f"hosts-{index}"
        link_directory.mkdir()
        # A replacement may start before the worker that it replaces has ended.
        for slot in range(worker_count + worker_count // 4 + 1):
            network.add_host(deployment.worker_megabits_per_s, link_directory / str(slot))
        host_variable = f"BURSTMESH_HOST=host-{index}-{{slot}}"
        prefixes.append(("env", host_variable, "nsenter", f"--net={link_directory}/{{slot}}"))
    return prefixes


def wait_for_commit(mesh: LocalMesh, last_step: int) -> int:
    """Return the first running peer's step once it has logged `last_step`. No peer is disturbed."""
    reader = StepReader(next(peer for peer in mesh.peers if peer.process).directory)
    step, deadline = 0, time.monotonic() + STEP_TIMEOUT_S
    while step < last_step:
        mesh.check_peers()
        if time.monotonic() > deadline:
            raise TimeoutError(f"step {step + 1} was not committed within {STEP_TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
        for summary in reader.read_new_steps():
            step, deadline = summary.step, time.monotonic() + STEP_TIMEOUT_S
    return step


def _read_thread_seconds(mesh: LocalMesh) -> dict[int, list[float]]:
    events = [event for peer in mesh.peers for event in read_worker_events(peer)]
    return accounting.read_thread_seconds(events)


def _read_counters(hosts: list[Host], cgroups: list[Cgroup]) -> NDArray[np.float64]:
    """Return for each peer: bytes received and sent, CPU seconds in all and of its workers."""
    rows = []
    for host, cgroup in zip(hosts, cgroups, strict=True):
        paths = cgroup.directories["cpuacct"].glob(f"{OWNED_PREFIX}[0-9]*")
        worker_cpu_s = sum(cgroup.get_child(path.name).get_cpu_seconds() for path in paths)
        rows.append([*host.namespace.get_byte_counts(), cgroup.get_cpu_seconds(), worker_cpu_s])
    return np.array(rows, np.float64)
