"""Peers in memory cgroups train a Llama with Muon and the delay, and one of them is killed."""

import argparse
import contextlib
import math
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from benchmarks.harness import accounting
from benchmarks.harness.report import Figures, Report, create_parser, divide_figures, run_scenario
from benchmarks.harness.workloads import build_reference_command, create_run
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import StorageConfig, load_peer_config
from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import parse_size
from burstmesh.launch.cgroups import Cgroup
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.model.engines import get_layout
from burstmesh.monitoring.step_metrics import read_step_metrics
from burstmesh.monitoring.timeline import read_timeline
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.planning.roofline import count_forward_flops
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.worker_events import count_faults, read_events

_SHAPE_KEYS = ("layers", "width", "heads", "ffn_width", "vocab_size", "context_length")
SHAPES = {
    "18m": (23, 256, 4, 768, 512, 32),
    "77m": (24, 512, 8, 1536, 8192, 128),
    "355m": (24, 1024, 16, 3200, 50257, 1024),
    "1.3b": (24, 2048, 16, 6400, 50257, 1024),
}
POLL_INTERVAL_S = 0.25
STEP_TIMEOUT_S = 1800
COMMAND = (sys.executable, "-m", "burstmesh")


class MemoryMeter:
    """Samples the peaks of processes that are each in a cgroup of their own."""

    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self.peak_bytes = Counter[str]()
        self._directory, self._min_free_bytes = directory, min_free_bytes

    def add_sample(self, cgroup: Cgroup, pid: int) -> None:
        if shutil.disk_usage(self._directory).free < self._min_free_bytes:
            raise SystemExit(f"{self._directory} has less free space than --min-free-disk")
        lines = (cgroup.directories["memory"] / "memory.stat").read_text().splitlines()
        values = {key: int(value) for key, value in map(str.split, lines)}
        sample = Counter(unreclaimable=sum(values.get(key, 0) for key in ("rss", "anon", "shmem")))
        with contextlib.suppress(OSError, IndexError):  # The process or a file has gone.
            sample["resident"] = accounting.get_peak_resident_bytes(pid)
            files = [path.stat() for path in Path(f"/proc/{pid}/fd").iterdir()]
            device = self._directory.stat().st_dev
            spilled = {
                f.st_ino: f.st_blocks for f in files if (f.st_dev, f.st_nlink) == (device, 0)
            }
            sample["spilled"] = 512 * sum(spilled.values())
        self.peak_bytes |= sample

    def take_figures(self) -> Figures:
        peak_bytes, self.peak_bytes = self.peak_bytes, Counter()
        return {f"peak_{name}_gb": value / 1e9 for name, value in peak_bytes.items()}


def create_large_run(arguments: argparse.Namespace, model: str) -> RunConfig:
    shape = dict(zip(_SHAPE_KEYS, SHAPES[model], strict=True))
    table = {"family": "llama", "kv_heads": shape["heads"] // 4, "tie_embeddings": True, **shape}
    optimizer = {"name": "muon", "gradient_resolution": 16, "warmup_steps": 100}
    directory = arguments.directory
    create_run(directory, table, arguments.sequences, None, arguments.precision, optimizer)
    with (path := directory / "run.toml").open("a") as file:  # As in the recipe.
        file.write("\n[[amendments]]\nfrom_step = 2\noptimizer = { gradient_delay = 1 }\n")
    return load_run_config(path)


def start_pilot(
    arguments: argparse.Namespace, peer: LocalPeer, cgroup: Cgroup, cleanups: contextlib.ExitStack
) -> None:
    credential_path = peer.directory / "credential"
    command = [*COMMAND, "credential", str(peer.directory), f"--output={credential_path}"]
    subprocess.run(command, check=True, capture_output=True)
    options = {
        "peer": load_peer_config(peer.directory).listen,
        "credential-file": credential_path,
        "workers": arguments.workers,
        "worker-memory": arguments.worker_memory,
        "enforcement": "cgroup",
        "event-log": peer.directory / "pilot.jsonl",
    }
    prefix = [*accounting.get_cgroup_prefix(cgroup), "env", f"BURSTMESH_HOST=host-{peer.name}"]
    command = [*prefix, *COMMAND, "worker", *(f"--{key}={value}" for key, value in options.items())]
    cleanups.callback(cleanups.enter_context(subprocess.Popen(command)).terminate)


def train_through_kill(
    arguments: argparse.Namespace, mesh: LocalMesh, sample_memory: Callable[[], None]
) -> Figures:
    def wait_for_step(step: int, peers: list[LocalPeer]) -> None:
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while not all(peer.has_step(step) for peer in peers):
            mesh.check_peers()
            sample_memory()
            if time.monotonic() > deadline:
                raise SystemExit(f"step {step} was not committed within {STEP_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)

    figures, victim = {}, mesh.peers[-1]
    for step in range(1, arguments.steps + 1):
        wait_for_step(step, mesh.peers)
        if step == arguments.kill_step:
            victim.send_signal(signal.SIGKILL)
            figures["peer_kills"] = int(victim.wait_for_exit() == -signal.SIGKILL)
            if arguments.wipe:
                shutil.rmtree(victim.directory / "data")
            restarted_at = time.monotonic()
            victim.start()
            wait_for_step(step, [victim])
            figures["restore_s"] = round(time.monotonic() - restarted_at)
    return figures | {"fetched_snapshot": "fetching the snapshot" in victim.read_output()}


def measure_overlaps(directory: Path, last_step: int) -> list[float]:
    """Return how long each step from 2 on began before the previous gradient was complete."""
    timelines = (read_timeline(directory, step) for step in range(1, last_step + 1))
    first_times = [{event.name: event.unix_time for event in events[::-1]} for events in timelines]
    return [
        max(0, times.get("gradient_complete", 0) - later_times.get("step_start", math.inf))
        for times, later_times in pairwise(first_times)
    ]


def summarize_work(run: RunConfig, mesh: LocalMesh) -> Figures:
    metrics = read_step_metrics(mesh.peers[0].directory)
    works = [work for step in metrics for work in step.labs.values()]
    gflop = 3e-9 * count_forward_flops(run, get_layout(run)) * sum(w.shard_count for w in works)
    useful_s = sum(work.useful_core_seconds for work in works)
    transfer_s = sum(work.transfer_core_seconds for work in works)
    events = [event for peer in mesh.peers for event in read_events(peer.directory / "pilot.jsonl")]
    return {
        "overlap_s": measure_overlaps(mesh.peers[0].directory, len(metrics)),
        "step_s": [step.duration_s for step in metrics],
        "optimizer_s": [step.phase_seconds["optimizer"] for step in metrics],
        "compute_gflops_per_core": divide_figures(gflop, useful_s or None),
        "gflops_per_core": divide_figures(gflop, useful_s + transfer_s or None),
        "worker_memory_kills": count_faults(events).out_of_memory,
    }


def measure_command(command: list[str], cgroup: Cgroup, meter: MemoryMeter) -> Figures:
    started_at, prefix = time.monotonic(), accounting.get_cgroup_prefix(cgroup)
    with subprocess.Popen([*prefix, *command], stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                meter.add_sample(cgroup, process.pid)
                time.sleep(POLL_INTERVAL_S)
        finally:
            process.terminate()
    if process.returncode:
        raise SystemExit(f"{' '.join(command)} exited with status {process.returncode}")
    return {"seconds": time.monotonic() - started_at, **meter.take_figures()}


def measure_model(arguments: argparse.Namespace, model: str, limit: str) -> Figures:
    run, directory = create_large_run(arguments, model), arguments.directory / f"large-{model}"
    shutil.rmtree(directory, ignore_errors=True)
    meter = MemoryMeter(arguments.directory, parse_size(arguments.min_free_disk))
    with accounting.create_cgroup() as parent:
        cgroups = [parent.create_child(f"peer-{index}") for index in range(arguments.peers)]
        for cgroup in cgroups:
            cgroup.set_memory_cap(parse_size(limit))
        settings = MeshSettings(
            worker_counts=[0] * len(cgroups),
            launcher=LauncherConfig(kind="external", worker_memory=arguments.worker_memory),
            storage=StorageConfig(snapshot_interval_steps=arguments.snapshot_interval_steps),
            until_step=arguments.steps,
            get_peer_prefix=lambda index: accounting.get_cgroup_prefix(cgroups[index]),
        )

        def sample_memory() -> None:
            for peer, cgroup in zip(mesh.peers, cgroups, strict=True):
                if peer.process:
                    meter.add_sample(cgroup, peer.process.pid)

        with LocalMesh(run, directory / "mesh", settings) as mesh, contextlib.ExitStack() as pilots:
            for peer in mesh.peers:
                host = parent.create_child(f"host-{peer.name}")
                if arguments.host_memory:
                    host.set_memory_cap(parse_size(arguments.host_memory))
                for _ in range(arguments.pilots):
                    start_pilot(arguments, peer, host, pilots)
            figures = train_through_kill(arguments, mesh, sample_memory)
        figures |= meter.take_figures() | summarize_work(run, mesh)
        print(f"{model} mesh: {figures}", flush=True)
        logs, source = mesh.read_steps(), str(mesh.peers[-1].directory)
        for peer in mesh.peers:
            shutil.rmtree(get_vote_digest_path(peer.directory), ignore_errors=True)
        for peer in () if arguments.keep_data else mesh.peers[:-1]:
            shutil.rmtree(peer.directory / "data")
        output, step = directory / "output", arguments.steps
        commands = {
            "reference": build_reference_command(output, run, step),
            "verify": [*COMMAND, "verify", source],
            "export": [*COMMAND, "export", source, f"--output={output}", "--no-tokenizer"],
            "fork": [*COMMAND, "fork", source, f"--dir={output}", f"--step={step}"],
        }
        for name in ["reference"] * (not arguments.skip_reference) + arguments.commands:
            figures[name] = measure_command(commands[name], cgroups[0], meter)
            print(f"{model} {name}: {figures[name]}", flush=True)
            logs += [read_steps(output)] if name == "reference" else []
            shutil.rmtree(output, ignore_errors=True)
        figures["peer_memory_kills"] = sum(cgroup.get_oom_kill_count() for cgroup in cgroups)
    if len(checksums := {log[step - 1].checksum for log in logs}) != 1:
        raise SystemExit(f"the checksums of step {step} differ: {sorted(checksums)}")
    if not arguments.keep_data:
        shutil.rmtree(Path(source, "data"))
    is_checked = not arguments.skip_reference
    return figures | {"checksum": checksums.pop()[:16], "equals_reference": is_checked or None}


def measure_large(arguments: argparse.Namespace, report: Report) -> None:
    for model, _, limit in (part.partition("=") for part in arguments.parts):
        if model not in SHAPES:
            raise SystemExit(f"--parts: expected one of the models {', '.join(SHAPES)}")
        report.add_part(model, figures := measure_model(arguments, model, limit))
        kill_count = figures["peer_memory_kills"] + figures["worker_memory_kills"]
        report.add_target(f"{model}: memory kills", kill_count, 0, is_maximum=True)
    rates = (report.parts.get(model, {}).get("gflops_per_core") for model in ("1.3b", "355m"))
    report.add_target("FLOP/s a core: 1.3b / 355m", divide_figures(*rates), 0.8)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=5)
    add = parser.add_argument
    add("--parts", nargs="+", default=["355m=12GB", "1.3b=16GB"], metavar="MODEL=PEER_MEMORY")
    add("--peers", type=int, default=3)
    add("--pilots", type=int, default=1, help="in the cgroup of each peer's one host")
    add("--workers", type=int, default=4, help="of each pilot")
    add("--host-memory", help="the limit of each host's cgroup")
    add("--worker-memory", default="2GB")
    add("--sequences", type=int, default=12)
    add("--kill-step", type=int, default=2, help="the last peer is killed after this step")
    add("--wipe", action="store_true", help="also delete the killed peer's data directory")
    add("--snapshot-interval-steps", type=int)
    commands = ["verify", "export", "fork"]
    add("--commands", nargs="*", choices=commands, default=commands, help="run in a peer's cgroup")
    add("--min-free-disk", default="1GB", help="stop below this free space")
    parser.set_defaults(precision="int8")
    run_scenario("large", parser, measure_large)
