"""Small labs as processes on one WAN. A step of the default model takes about 4 s."""

import argparse
import contextlib
import random
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import numpy as np
import tomli_w

from benchmarks.cliffs.hosts import Host, HostSettings, set_quota
from benchmarks.cliffs.wan import Wan, WanSettings
from benchmarks.harness.accounting import create_cgroup, get_cgroup_prefix
from benchmarks.harness.mesh import check_checksums
from benchmarks.harness.nat import configure_router
from benchmarks.harness.report import format_json
from benchmarks.machines.processes import check_child, run_child
from benchmarks.machines.records import create_empty_directory
from burstmesh.config.loader import load_run_config
from burstmesh.launch.cgroups import Cgroup
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import StepReader

MODEL = {"family": "gpt2", "layers": 8, "width": 128, "heads": 2}
MODEL |= {"vocab_size": 2048, "context_length": 512}
OPTIMIZER = {"name": "muon", "gradient_resolution": 16, "warmup_steps": 10}
SEQUENCES_PER_HOST = 8
CORPUS_TOKEN_COUNT = 4_000_000
PEER_PORT = 7000
POLL_INTERVAL_S = 0.04
LOG_POLL_INTERVAL_S = 0.15
WARM_UP_TIMEOUT_S = 240
STALL_TIMEOUT_S = 90


@dataclass(frozen=True, kw_only=True)
class MeshSettings:
    host_counts: Sequence[int] = (1,) * 8
    """One entry for each lab. A lab without a host has one worker beside its peer."""
    host: HostSettings = field(default_factory=HostSettings)
    wan: WanSettings = field(default_factory=WanSettings)
    address_count: int | None = None
    """If set, only the first labs have an address."""
    router_kinds: Sequence[str] = ()
    """Of the last labs. See `benchmarks.harness.nat`."""
    congestion_control: str | None = None
    """If set, the peers can select no other."""
    peer_cores: float | None = None
    """The CPU quota of each peer after step 1."""
    warm_up_steps: int = 6
    sequences: int | None = None
    model: dict[str, object] = field(default_factory=dict)
    optimizer: dict[str, object] = field(default_factory=dict)
    data: dict[str, object] | None = None


@dataclass(frozen=True)
class Measurement:
    step_s: float
    """Infinite if no step committed."""
    capacity: float
    """The mean number of cores that ready hosts could use."""
    used_fraction: float
    """Of `capacity`."""


def draw_tokens(count: int) -> np.ndarray:
    """Return skewed token ids, none of which is 0."""
    ranks = np.random.default_rng(0).zipf(1.3, count)
    return (ranks % (MODEL["vocab_size"] - 1) + 1).astype(np.uint16)


@contextlib.contextmanager
def run_mesh(arguments: argparse.Namespace, settings: MeshSettings) -> Iterator["Mesh"]:
    """Enter after the warm-up. On exit, compare the peers' checksums with the reference's."""
    with contextlib.ExitStack() as stack:
        mesh = Mesh(stack, arguments, settings)
        mesh.wait_for_step(1)
        for cgroup in mesh.peer_cgroups:
            set_quota(cgroup, settings.peer_cores)
        mesh.wait_for_step(settings.warm_up_steps)
        yield mesh
    if any(len(checksums) > 1 for checksums in mesh.checksums.values()):
        raise SystemExit("the peers' checksums differ")
    run = load_run_config(mesh.directory / "run.toml")
    check_checksums(arguments, run, mesh.step, mesh.checksums[mesh.step])


class Mesh:
    """Starts the labs. `stack` owns their processes, namespaces and cgroups."""

    def __init__(
        self, stack: contextlib.ExitStack, arguments: argparse.Namespace, settings: MeshSettings
    ) -> None:
        self._stack, self._settings = stack, settings
        self._command = (arguments.python, "-P", "-m", "burstmesh")
        self.directory = create_empty_directory(arguments.directory / "cliffs-mesh")
        self.random = random.Random(arguments.seed)
        self.checksums: dict[int, set[str]] = {}
        self._commit_times: dict[int, float] = {}
        self._capacity_core_s, self._polled_at, self._read_at = 0.0, time.time(), 0.0
        lab_count = len(settings.host_counts)
        self.peer_directories = [self.directory / f"lab{index:02}" for index in range(lab_count)]
        self._readers = [StepReader(directory) for directory in self.peer_directories]
        owned_cgroup = stack.enter_context(create_cgroup())
        # The workers' memory has rlimits, so only the CPU controllers have further groups.
        directories = {name: owned_cgroup.directories[name] for name in ("cpu", "cpuacct")}
        self._cgroup = Cgroup(owned_cgroup.version, directories)
        self.peer_cgroups = [self._cgroup.create_child(d.name) for d in self.peer_directories]
        self.wan = Wan(stack, self.directory, lab_count, settings.wan)
        self.peer_hosts = [site.add_host(None) for site in self.wan.sites]
        for site, kind in zip(self.wan.sites[::-1], settings.router_kinds[::-1], strict=False):
            configure_router(site.router, kind)
        for host in self.peer_hosts if settings.congestion_control else ():
            host.lock_congestion_control(settings.congestion_control)
        self._addresses = [f"{host.address}:{PEER_PORT}" for host in self.peer_hosts]
        self._create_directories(self._write_run(arguments.directory), arguments.keep_data)
        self._peers = [self._start_peer(index) for index in range(lab_count)]
        self.hosts: list[Host] = []
        for index, host_count in enumerate(settings.host_counts):
            self._start_hosts(index, host_count)

    @property
    def step(self) -> int:
        return max(self._commit_times, default=0)

    def wait_for_step(self, step: int) -> None:
        deadline = time.time() + WARM_UP_TIMEOUT_S
        while self.step < step:
            self._poll()
            if time.time() > deadline:
                raise SystemExit(f"step {self.step + 1} took over {WARM_UP_TIMEOUT_S} s")

    def measure_steps(
        self,
        name: str,
        step_count: int = 1,
        duration_s: float = 0,
        disturb: Callable[[float], None] = lambda elapsed_s: None,
    ) -> Measurement:
        """Run until a commit after both `step_count` and `duration_s`, or until a stall.

        The number of steps is even, since long and short ones alternate with the gradient delay.
        """
        first_step, started_at = self.step, time.time()
        capacity_core_s, cpu_s = -self._capacity_core_s, -self._get_compute_seconds()
        while (
            (count := self.step - first_step) < step_count
            or count % 2
            or self._commit_times[self.step] < started_at + duration_s
        ) and time.time() < max(self._commit_times[self.step], started_at) + STALL_TIMEOUT_S:
            disturb(time.time() - started_at)
            self._poll()
        elapsed_s = time.time() - started_at
        capacity_core_s += self._capacity_core_s
        cpu_s += self._get_compute_seconds()
        result = Measurement(
            elapsed_s / count if count else float("inf"),
            capacity_core_s / elapsed_s,
            cpu_s / capacity_core_s if capacity_core_s else 0.0,
        )
        times = [self._commit_times[step] for step in range(first_step, self.step + 1)]
        gaps_s = [round(later - earlier, 1) for earlier, later in pairwise(times)]
        print(f"{name}: {format_json(vars(result) | {'gaps_s': gaps_s})}", flush=True)
        return result

    def _get_compute_seconds(self) -> float:
        return sum(host.compute_cgroup.get_cpu_seconds() for host in self.hosts)

    def _poll(self) -> None:
        time.sleep(POLL_INTERVAL_S)
        now = time.time()
        self._capacity_core_s += (now - self._polled_at) * sum(h.capacity for h in self.hosts)
        self._polled_at = now
        for host in self.hosts:
            host.assign_threads()
        if now < self._read_at + LOG_POLL_INTERVAL_S:
            return
        self._read_at = now
        for peer, directory in zip(self._peers, self.peer_directories, strict=True):
            check_child(peer, directory / "peer.log")
        for summary in (s for reader in self._readers for s in reader.read_new_steps()):
            earliest_time = self._commit_times.get(summary.step, summary.committed_at)
            self._commit_times[summary.step] = min(earliest_time, summary.committed_at)
            self.checksums.setdefault(summary.step, set()).add(summary.checksum)

    def _write_run(self, corpus_directory: Path) -> Path:
        settings, corpus_path = self._settings, corpus_directory / "cliffs-tokens.bin"
        draw_tokens(CORPUS_TOKEN_COUNT).tofile(corpus_path)
        sequences = settings.sequences or SEQUENCES_PER_HOST * sum(settings.host_counts)
        table = {
            "steps": 10000,
            "precision": "int8",
            "model": MODEL | settings.model,
            "data": settings.data or {"files": [str(corpus_path)], "dtype": "uint16"},
            "batch": {"sequences": sequences},
            "optimizer": OPTIMIZER | settings.optimizer,
            "amendments": [{"from_step": 2, "optimizer": {"gradient_delay": 1}}],
        }
        (run_path := self.directory / "run.toml").write_text(tomli_w.dumps(table))
        return run_path

    def _create_directories(self, run_path: Path, keeps_data: bool) -> None:
        settings = self._settings
        address_count = settings.address_count or len(self._addresses)
        options = [
            f"--peer={directory.name}" + f"={self._addresses[index]}" * (index < address_count)
            for index, directory in enumerate(self.peer_directories)
        ]
        self._run_command("init", str(run_path), f"--dir={self.directory}", *options)
        for index, directory in enumerate(self.peer_directories):
            launcher = {"worker_memory": settings.host.worker_memory, "enforcement": "rlimit"}
            table = tomllib.loads((directory / "peer.toml").read_text())
            if settings.host_counts[index]:
                table |= {"launcher": launcher | {"kind": "external"}}
            else:
                table |= {"launcher": launcher, "pool": {"workers": 1}}
            table["listen"] = self._addresses[index]
            (directory / "peer.toml").write_text(tomli_w.dumps(table))
            if settings.host_counts[index]:
                self._run_command("credential", str(directory), f"--output={directory}/credential")
            self._stack.callback(shutil.rmtree, get_vote_digest_path(directory), True)
            if not keeps_data:
                self._stack.callback(shutil.rmtree, directory / "data", True)

    def _run_command(self, *arguments: str) -> None:
        subprocess.run([*self._command, *arguments], check=True, stdout=subprocess.DEVNULL)

    def _start_peer(self, index: int) -> subprocess.Popen[bytes]:
        directory = self.peer_directories[index]
        command = [*get_cgroup_prefix(self.peer_cgroups[index])]
        command += [*self.peer_hosts[index].namespace.command_prefix, *self._command]
        command += ["peer", str(directory)]
        environment = {"BURSTMESH_HOST": directory.name}
        return self._stack.enter_context(run_child(command, directory / "peer.log", environment))

    def _start_hosts(self, lab_index: int, host_count: int) -> None:
        command = [*self._command, "worker", f"--peer={self._addresses[lab_index]}"]
        command.append(f"--credential-file={self.peer_directories[lab_index]}/credential")
        for _ in range(host_count):
            name = f"host-{len(self.hosts)}"
            namespace = self.wan.sites[lab_index].add_host(None).namespace
            cgroup = self._cgroup.create_child(name)
            host = Host(self.directory / name, cgroup, namespace, command, self._settings.host)
            self._stack.callback(host.kill)
            self.hosts.append(host)
