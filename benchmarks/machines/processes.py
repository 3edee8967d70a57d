"""A role's child processes, and the machine's counters as /proc reports them."""

import contextlib
import os
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

from benchmarks.harness.accounting import get_peak_resident_bytes
from benchmarks.harness.network import parse_byte_counts
from benchmarks.machines.records import Sample, append_record
from burstmesh.parent_death import set_parent_death_signal

POLL_INTERVAL_S = 0.1
SAMPLE_INTERVAL_S = 1.0
STOP_TIMEOUT_S = 8.0
TCP_ESTABLISHED = "01"


def start_child(
    command: Sequence[str],
    output_path: Path,
    environment: Mapping[str, str] | None = None,
    pass_fds: Sequence[int] = (),
) -> subprocess.Popen[bytes]:
    """Start `command`, which does not outlive this process."""
    with output_path.open("ab") as output:
        return subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env={**os.environ, **(environment or {})},
            pass_fds=pass_fds,
            preexec_fn=partial(set_parent_death_signal, signal.SIGKILL, os.getpid()),
        )


@contextlib.contextmanager
def run_child(
    command: Sequence[str],
    output_path: Path,
    environment: Mapping[str, str] | None = None,
    pass_fds: Sequence[int] = (),
) -> Iterator[subprocess.Popen[bytes]]:
    """Run `command` until the block ends."""
    process = start_child(command, output_path, environment, pass_fds)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            kill_process_tree(process)


def check_child(process: subprocess.Popen[bytes], output_path: Path) -> None:
    """End the role with the end of the child's output if the child has failed."""
    if process.poll():
        tail = "\n".join(output_path.read_text(errors="replace").splitlines()[-20:])
        raise SystemExit(f"{output_path}: exit status {process.returncode}:\n{tail}")


def read_process_stat(pid: int) -> list[bytes]:
    """Return the fields of /proc/PID/stat that follow the command's name."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()


def read_disk_busy_s() -> float:
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return max((int(row[12]) / 1000 for row in rows), default=0.0)


def list_descendants(root_pid: int) -> list[int]:
    """Return the ids of the processes below `root_pid`, parents first."""
    children = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children[int(read_process_stat(int(name))[1])].append(int(name))
    pids = [root_pid]
    for pid in pids:
        pids.extend(children[pid])
    return pids[1:]


def kill_process_tree(process: subprocess.Popen[bytes]) -> int:
    """SIGKILL `process` and its descendants, and return their count."""
    pids = [process.pid, *list_descendants(process.pid)]
    # Stopping all of them first keeps any from reacting to the death of another.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
    process.wait()
    return len(pids)


def has_connection_to(port: int) -> bool:
    """Return whether this network namespace has an established connection to remote `port`."""
    tables = [path.read_text() for path in Path("/proc/net").glob("tcp*")]
    rows = (line.split() for table in tables for line in table.splitlines()[1:])
    return any(row[3] == TCP_ESTABLISHED and row[2].endswith(f":{port:04X}") for row in rows)


class Sampler:
    """Appends to `directory`/samples.jsonl. The first sample marks the start of the role."""

    def __init__(self, directory: Path, interface: str) -> None:
        self._path = directory / "samples.jsonl"
        self._interface = interface
        self.record_sample()

    @property
    def is_due(self) -> bool:
        return time.monotonic() - self._sampled_at >= SAMPLE_INTERVAL_S

    def record_sample(self) -> None:
        self._sampled_at, now = time.monotonic(), round(time.time(), 3)
        byte_counts = parse_byte_counts(Path("/proc/net/dev").read_text(), self._interface)
        ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
        seconds = (int(count) / os.sysconf("SC_CLK_TCK") for count in ticks)
        user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen = seconds
        cpu_times = (user + nice, system + interrupts + soft_interrupts)
        peak_bytes = 0
        role_ticks = sum(map(int, read_process_stat(os.getpid())[13:15]))  # cutime and cstime
        for pid in list_descendants(os.getpid()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):  # Exited.
                role_ticks += sum(map(int, read_process_stat(pid)[11:15]))
                peak_bytes = max(peak_bytes, get_peak_resident_bytes(pid))
        sample = Sample(
            now,
            *byte_counts,
            *cpu_times,
            peak_bytes,
            idle_cpu_s=idle + io_wait,
            stolen_cpu_s=stolen,
            io_wait_cpu_s=io_wait,
            disk_busy_s=read_disk_busy_s(),
            role_cpu_s=role_ticks / os.sysconf("SC_CLK_TCK"),
        )
        append_record(self._path, sample)
