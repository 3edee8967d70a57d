"""Runs five peers through the command line, and records all that they show to a client."""

import asyncio
import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import time
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from tests.audit.processes import list_descendants, list_descriptor_targets, read_process_file
from tests.audit.proxy import METRICS_PORT, PEER_PORT, PROXY_PORT, Network

COMMAND = [sys.executable, "-m", "burstmesh"]
NAMES = "abcde"
RELAY = "relay"
"""The name of the `burstmesh relay` process, in the workloads that have one."""
WORKER_COUNTS = {"a": 10, "b": 2, "c": 1, "d": 1, "e": 0}
"""The pool of a is relayed, and that of e consists of pilot workers behind its proxy."""
SNAPSHOT_INTERVALS = {"a": 3, "b": 4, "c": 5, "d": 7, "e": 16}
TIMEOUT_S = 60
RUN_CONFIG = """seed = {seed}
steps = 100000
precision = "{precision}"
model = {{family = "gpt2", width = {width}, heads = 3, vocab_size = 5503, {shape}}}
data = {{files = ["corpus.bin"], dtype = "uint16"}}
evaluation = {{files = ["held-out.bin"], interval_steps = 5, sequences = 3}}
batch = {{sequences = {sequence_count}}}
"""


class Workload(NamedTuple):
    shape: str
    sequence_count: int
    memory_cap_mib: int
    precision: str = "mixed"
    pilot_count: int = 2
    relayed_names: str = "a"
    width: int = 96


WORKLOADS = {
    "short": Workload("layers = 1, ffn_width = 2801, context_length = 13", 17, 160),
    # A shard needs over 0.1 CPU-seconds, and there are more weight chunks than unconfirmed seeds.
    "long": Workload(
        "layers = 21, ffn_width = 307, context_length = 769",
        sequence_count=7,
        memory_cap_mib=224,
        pilot_count=3,
        relayed_names="ae",
    ),
    # The gradient overfills the socket buffers, so peers measure the rates of their links.
    "wide": Workload("layers = 7, ffn_width = 2801, context_length = 13", 7, 256, "full"),
    # A worker holds 3 of the weights' 21 MB, and its cap is near the smallest.
    "evicting": Workload(
        "layers = 17, ffn_width = 2801, context_length = 193",
        sequence_count=11,
        memory_cap_mib=165,
        pilot_count=10,
        relayed_names="ae",
    ),
    # The memory plan allows an attempt several threads.
    "threads": Workload("layers = 5, ffn_width = 1531, context_length = 2039", 3, 512, width=384),
    "faulty": Workload("layers = 5, ffn_width = 601, context_length = 523", 5, 384, width=192),
    "pipelined": Workload("layers = 2, context_length = 37", 13, 160, "int8", width=48),
}
WORKLOADS["soak"] = WORKLOADS["pipelined"]


class ProgressError(Exception):
    """A condition that the documents promise was still false at its timeout."""


class Mesh:
    worker_counts = WORKER_COUNTS
    addressed_names = NAMES
    reference_timeout_s = 10 * TIMEOUT_S

    def __init__(self, directory: Path, seed: int, workload: Workload) -> None:
        self.directory, self.random, self.workload = directory, random.Random(seed), workload
        subnet = f"127.{os.getpid() // 250 % 250 + 1}.{os.getpid() % 250}"
        self.hosts = {name: f"{subnet}.{index}" for index, name in enumerate([*NAMES, RELAY], 1)}
        self.processes: dict[str, Process] = {}
        self.network = Network(
            lambda: {name: p.pid for name, p in self.processes.items() if name in NAMES}
        )
        self.reported_step = 0
        self.damaged_names: set[str] = set()
        """Peers whose disks may still hold a corrupt file that they no longer need."""
        self.rejected_record_count = 0
        self.tasks: list[asyncio.Task] = []
        self._started_at = time.monotonic()
        self._history = (directory / "history.jsonl").open("w", buffering=1)

    def record_event(self, kind: str, **fields) -> None:
        event = {"time": round(time.monotonic() - self._started_at, 2), "kind": kind, **fields}
        print(json.dumps(event), file=self._history)

    def record_totals(self) -> None:
        """Called once all processes have ended."""

    def record_step(self, name: str, step: int, checksum: str | None, **fields) -> None:
        self.reported_step = max(self.reported_step, step)
        if checksum:
            self.record_event("step", name=name, step=step, checksum=checksum[:16], **fields)

    async def run_command(self, *arguments, expected=(0,)) -> str:
        arguments = list(map(str, arguments))
        process = await asyncio.create_subprocess_exec(
            *COMMAND, *arguments, cwd=self.directory, stdout=PIPE, stderr=PIPE
        )
        timeout_s = self.reference_timeout_s if arguments[0] == "reference" else TIMEOUT_S
        timer = asyncio.get_running_loop().call_later(timeout_s, process.kill)
        output, error = (data.decode() for data in await process.communicate())
        timer.cancel()
        status = process.returncode
        self.record_event(
            "command",
            arguments=arguments,
            status=status,
            expected=expected,
            output=output[-4000:],
            error=error,
        )
        return output

    async def create_run(self, seed: int) -> None:
        """Write the corpus and run.toml."""
        for file_name in ("corpus.bin", "held-out.bin"):
            tokens = [int(5503 * self.random.random() ** 3) for _ in range(50_001)]
            data = b"".join(token.to_bytes(2, "little") for token in tokens)
            (self.directory / file_name).write_bytes(data)
        run_config = RUN_CONFIG.format(seed=seed, **self.workload._asdict())
        (self.directory / "run.toml").write_text(run_config)

    async def create_directories(self, seed: int) -> None:
        await self.create_run(seed)
        await self.run_command("init", "run.toml", "--dir=.", *self.list_init_options(NAMES))
        for name, host in self.hosts.items():
            await self.network.add_proxy(name, host)
        for name in NAMES:
            self.write_peer_config(name)

    def list_init_options(self, names) -> list[str]:
        return [
            f"--peer={name}" + f"={self.hosts[name]}:{PROXY_PORT}" * (name in self.addressed_names)
            for name in names
        ]

    def create_lab_settings(self, name: str) -> str:
        """Copy the corpus, and return the lines of peer.toml that depend on the workload."""
        shutil.copy(self.directory / "corpus.bin", self.directory / name)
        return 'data.files = ["corpus.bin"]\n'

    def write_peer_config(self, name: str) -> None:
        host = self.hosts[name]
        topology = "relayed" if name in self.workload.relayed_names else "auto"
        worker_count = self.worker_counts[name]
        (self.directory / name / "peer.toml").write_text(
            f'name = "{name}"\nlisten = "{host}:{PEER_PORT}"\n'
            f'pool = {{workers = {worker_count}, topology = "{topology}", fan_in = 3}}\n'
            f'launcher.worker_memory = "{self.workload.memory_cap_mib}MiB"\n'
            f"{self.create_lab_settings(name)}"
            f"storage.snapshot_interval_steps = {SNAPSHOT_INTERVALS[name]}\n"
            f'metrics.listen = "{host}:{METRICS_PORT}"\n'
        )

    async def start_processes(self) -> None:
        await asyncio.gather(self.start_pilot(), *map(self.start_peer, NAMES))

    async def start_peer(self, name: str, *options: str) -> None:
        await self._start_process(name, "peer", name, *options)

    async def start_pilot(self) -> None:
        await self.run_command("credential", "e", "--output", "credential")
        options = [
            f"--workers={self.workload.pilot_count}",
            f"--worker-memory={self.workload.memory_cap_mib}MiB",
        ]
        address = f"--peer={self.hosts['e']}:{PROXY_PORT}"
        await self._start_process(
            "pilot", "worker", address, "--credential-file=credential", *options
        )

    async def _start_process(self, name: str, *arguments: str) -> None:
        process = self.processes[name] = await asyncio.create_subprocess_exec(
            *COMMAND,
            *arguments,
            cwd=self.directory,
            env=os.environ | {"BURSTMESH_HOST": name},  # The pilot must not map its peer's memory.
            stdout=DEVNULL,
            stderr=PIPE,
            process_group=0,
        )
        self.record_event("start", name=name, arguments=arguments)
        self.tasks.append(asyncio.create_task(self._read_output(name, process)))

    async def _read_output(self, name: str, process: Process) -> None:
        async for data in process.stderr:
            line = data.decode().rstrip()
            if match := re.search(r"step (\d+)  loss .* checksum (\w+)", line):
                self.record_step(name, int(match[1]), match[2], is_printed=True)
            else:
                self.rejected_record_count += "BAD_RECORD_MAC" in line
                self.record_event("output", name=name, line=line)
        status = await process.wait()
        if self.processes.get(name) is process:
            self.record_event("crash", name=name, status=status)

    async def stop_process(self, name: str, number: int = signal.SIGKILL) -> None:
        """Send signal `number`, and wait until the process and its descendants have ended."""
        process, sent_at = self.processes.pop(name), time.monotonic()
        pids = [process.pid, *list_descendants(process.pid)]
        if number == signal.SIGKILL:  # The remover of the state cache then waits for a restart.
            pids = [p for p in pids if "rm -rf" not in read_process_file(p, "cmdline")]
        is_initialized = "socket" in " ".join(list_descriptor_targets(process.pid))
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if number == signal.SIGINT else os.kill)(process.pid, number)
        while (left := [p for p in pids if read_process_file(p, "cmdline")]) and (
            time.monotonic() < sent_at + 15
        ):
            await asyncio.sleep(0.02)
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        status = await process.wait()
        self.record_event(
            "stop", name=name, signal=number, status=status, left=left, ready=is_initialized
        )

    def remove_vote_digest(self, name: str) -> None:
        """Simulate a reboot, as docs/internals/formats.md describes."""
        for link in Path(f"/dev/shm/burstmesh-{os.getuid()}").glob("*/peer-directory"):
            with contextlib.suppress(OSError):
                if link.readlink() == self.directory / name:
                    shutil.rmtree(link.parent)

    async def fetch_page(self, name: str, path: str) -> str:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(3):
                reader, writer = await asyncio.open_connection(self.hosts[name], METRICS_PORT)
                with contextlib.closing(writer):
                    writer.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
                    return (await reader.read()).decode()
        return ""

    async def fetch_metrics(self, name: str) -> dict[str, float]:
        """Return the metrics without labels. The step is -1 if the peer does not answer."""
        pairs = re.findall(
            r"^burstmesh_(\w+) (\S+)$", await self.fetch_page(name, "/metrics"), re.M
        )
        metrics = {"step": -1, "healthy": 0, "leader": 0} | {k: float(v) for k, v in pairs}
        self.record_step(name, int(metrics["step"]), None)
        return metrics

    async def fetch_pool_events(self, name: str) -> Counter[str]:
        """Return the pool's counts of events, and of bytes."""
        pattern = r'^burstmesh_pool_(?:events|bytes)_total{\w+="(\w+)"} (\S+)$'
        pairs = re.findall(pattern, await self.fetch_page(name, "/metrics"), re.M)
        return Counter({event: int(float(count)) for event, count in pairs})

    async def fetch_status(self, name: str) -> dict:
        status = json.loads(
            await self.run_command("status", name, "--json", expected=(0, 2)) or "{}"
        )
        if status:
            self.record_step(name, status["step"], status["checksum"])
        return status

    async def read_log(self, name: str) -> list[dict]:
        output = await self.run_command("log", name, "--json")
        local_fields = {"committed_at": None, "labs": None, "last_pool": None}
        steps = [json.loads(line) | local_fields for line in output.splitlines()]
        self.record_event("log", name=name, steps=steps)
        self.record_step(name, len(steps), None)
        return steps

    async def wait_until(self, description: str, predicate) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not await predicate():
            if time.monotonic() > deadline:
                statuses = await asyncio.gather(*map(self.fetch_status, NAMES))
                waits = [(status.get("step"), status.get("waiting_for")) for status in statuses]
                raise ProgressError(f"expected {description} within {TIMEOUT_S} s: {waits}")
            await asyncio.sleep(0.2)

    async def wait_for_step(self, step: int, names=NAMES) -> None:
        async def has_step() -> bool:
            results = await asyncio.gather(*map(self.fetch_metrics, names))
            return all(metrics["healthy"] and metrics["step"] >= step for metrics in results)

        await self.wait_until(f"{''.join(names)} healthy at step {step}", has_step)
