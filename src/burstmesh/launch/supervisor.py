"""The parent process of one launcher's workers.

It is separate from the peer so that forks and cgroup writes never delay the peer's event loop, and
so that something survives the peer's SIGKILL: at end of file on its socket it ends every worker and
removes every cgroup. If it is killed itself, the kernel kills the workers and their children, and
the next supervisor empties and removes the cgroups.

A worker writes "ready" and "step K" lines to its standard output, and its errors to standard error.
The status lines of a pilot's worker are passed on to the launcher.
"""

import asyncio
import contextlib
import os
import resource
import signal
import socket
import sys
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from burstmesh.launch.caps import RLIMIT_NAMES, Caps, CgroupCaps, RlimitCaps
from burstmesh.launch.cgroups import Cgroup, get_own_cgroup, read_enclosing_memory_limit
from burstmesh.launch.environment import filter_environment
from burstmesh.launch.launcher import EXIT_STATUSES, ExitKind, WorkerExit
from burstmesh.launch.spawn import spawn_process
from burstmesh.launch.supervisor_protocol import (
    ExitReport,
    LaunchRequest,
    StatusReport,
    SupervisorSetup,
    TerminateRequest,
    encode_line,
)
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.parent_death import EXEC_FAILED_STATUS, kill_process_group_at_exit
from burstmesh.transfer.cpu_set import CPU_SET_VARIABLE, WORKER_CPUS_VARIABLE
from burstmesh.transfer.shared_memory import measure_allocated_bytes
from burstmesh.worker.address_limit import LACKS_CGROUP_VARIABLE, RLIMIT_VARIABLE
from burstmesh.worker.roles import ROLE_VARIABLE, TOTALS_VARIABLE, computes_shards
from burstmesh.worker.status_lines import parse_status_line

TERMINATION_GRACE_S = 10.0
SHUTDOWN_GRACE_S = 3.0
OUTPUT_TAIL_BYTES = 4096
THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")


@dataclass(eq=False)
class WorkerProcess:
    worker_id: str
    pid: int
    caps: Caps
    cpu_quota: float | None
    """In cores. None if the worker has no quota of its own."""
    descriptors: tuple[int, int, int]
    """This process's ends of the worker's standard input, output and error."""
    partial_line: bytes = b""
    error_tail: bytes = b""
    kill_timer: asyncio.TimerHandle | None = None


class Supervisor:
    """Fault injection and benchmarks override the public methods."""

    def __init__(self, setup: SupervisorSetup) -> None:
        self.config = config = setup.config
        self.loop = asyncio.get_running_loop()
        self.workers: dict[str, WorkerProcess] = {}
        uses_cgroups = config.kind == "local" and config.enforcement == "cgroup"
        self.cgroup = get_own_cgroup().create_owned_child() if uses_cgroups else None
        self._cpu_set_cgroup: Cgroup | None = None
        if self.cgroup:
            self._cpu_set_cgroup = self.cgroup.create_child("cpu-set")
            cpus = max(1, setup.worker_count) * config.worker_cpus
            # A quota that the affinity already implies would only throttle at period boundaries.
            if self.cgroup.has_cpu_controller and cpus < len(os.sched_getaffinity(0)):
                self._cpu_set_cgroup.set_cpu_quota(cpus)
        self._has_enclosing_cap = (
            setup.worker_count <= 1
            and read_enclosing_memory_limit(is_hard=True) <= config.memory_cap_bytes
        )
        """Whether the cgroup of a job or a container holds its only worker to the cap."""
        self.is_stopping = False
        is_command = config.kind == "command"
        self._inherited_environment = filter_environment(os.environ, is_command=is_command)
        # With another seed, a worker must first compare a custom model with that of this seed.
        self._inherited_environment.setdefault("PYTHONHASHSEED", "0")
        self._stop_signal = signal.SIGKILL if config.kind == "local" else signal.SIGTERM

    def get_command(self, request: LaunchRequest) -> list[str]:
        if self.config.kind == "local":
            return [sys.executable, "-P", "-m", "burstmesh.worker"]
        return self.config.format_command(request.worker_id, request.environment["BURSTMESH_PEER"])

    def launch(self, request: LaunchRequest) -> None:
        try:
            self.workers[request.worker_id] = self._start_process(request)
        except OSError as error:
            if parent := self._get_parent_cgroup(request):
                parent.get_child(f"worker-{request.worker_id}").remove()
            self.report_exit(request.worker_id, WorkerExit("refused", str(error)))

    def terminate(self, worker_id: str) -> None:
        if (worker := self.workers.get(worker_id)) and not worker.kill_timer:
            os.kill(worker.pid, signal.SIGTERM)
            worker.kill_timer = self.loop.call_later(
                TERMINATION_GRACE_S, os.kill, worker.pid, signal.SIGKILL
            )

    def handle_line(self, worker: WorkerProcess, line: bytes) -> None:
        """Handle one line of the worker's standard output."""

    def handle_exit(
        self, worker: WorkerProcess, reason: WorkerExit, usage: resource.struct_rusage
    ) -> None:
        """Handle a reaped worker, whose cgroup can still be read."""
        self.report_exit(worker.worker_id, reason)

    def report_exit(self, worker_id: str, reason: WorkerExit) -> None:
        self._send_report(ExitReport(worker_id, reason))

    def _send_report(self, report: ExitReport | StatusReport) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_line(report))

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self.loop.add_signal_handler(signal.SIGCHLD, self._reap_workers)
        for number in (signal.SIGTERM, signal.SIGINT):
            self.loop.add_signal_handler(number, self._stop_gracefully)
        try:
            while (line := await reader.readline()).endswith(b"\n") and not writer.is_closing():
                request = msgspec.json.decode(line, type=LaunchRequest | TerminateRequest)
                if isinstance(request, LaunchRequest):
                    self.launch(request)
                else:
                    self.terminate(request.worker_id)
        except ConnectionError:
            pass  # The launcher's process ended with reports unread.
        finally:
            self.is_stopping = True
            writer.transport.abort()
            for number in (self._stop_signal, signal.SIGKILL):
                await self._stop_workers(number)
            if self.cgroup:
                self.cgroup.remove()

    def _stop_gracefully(self) -> None:
        """Batch systems signal every process of a job, and its workers need time to hand off."""
        self._stop_signal = signal.SIGTERM
        self._writer.transport.abort()

    async def _stop_workers(self, signal_number: int) -> None:
        for worker in self.workers.values():
            os.kill(worker.pid, signal_number)
        deadline = self.loop.time() + SHUTDOWN_GRACE_S
        while self.workers and self.loop.time() < deadline:
            await asyncio.sleep(0.005)

    def _get_parent_cgroup(self, request: LaunchRequest) -> Cgroup | None:
        return self._cpu_set_cgroup if _shares_cpu_set(request) else self.cgroup

    def _get_cpu_quota(self, request: LaunchRequest) -> float | None:
        """Without a cpu controller, only the number of compute threads limits one core or more."""
        cpus, has_controller = (
            self.config.worker_cpus,
            self.cgroup and self.cgroup.has_cpu_controller,
        )
        return cpus if cpus < 1 or (has_controller and not _shares_cpu_set(request)) else None

    def _create_caps(self, request: LaunchRequest) -> Caps:
        cap_bytes = self.config.memory_cap_bytes
        if parent := self._get_parent_cgroup(request):
            # A dead aggregator's group keeps the charge for the segment that this one takes over.
            cap_bytes -= measure_allocated_bytes(request.environment.get(TOTALS_VARIABLE, ""))
            return CgroupCaps(parent.create_child(f"worker-{request.worker_id}"), cap_bytes)
        is_local = self.config.kind == "local"
        return RlimitCaps(self.config.enforcement, cap_bytes) if is_local else Caps()

    def _start_process(self, request: LaunchRequest) -> WorkerProcess:
        environment = {
            **self._inherited_environment,
            **dict.fromkeys(THREAD_VARIABLES, "1"),
            "BURSTMESH_MEMORY_CAP": str(self.config.memory_cap_bytes),
            WORKER_CPUS_VARIABLE: str(self.config.worker_cpus),
            **request.environment,
        }
        caps = self._create_caps(request)
        if isinstance(caps, RlimitCaps):
            environment[RLIMIT_VARIABLE] = RLIMIT_NAMES[self.config.enforcement]
            if not self._has_enclosing_cap:
                environment[LACKS_CGROUP_VARIABLE] = "1"
        with contextlib.ExitStack() as child_ends, contextlib.ExitStack() as own_ends:
            pipes = []
            for index in range(3):
                child_end, own_end = os.pipe()[:: 1 if index == 0 else -1]
                child_ends.callback(os.close, child_end)
                own_ends.callback(os.close, own_end)
                os.set_blocking(own_end, False)
                pipes.append((child_end, own_end))
            stdin, stdout, stderr = (own_end for _, own_end in pipes)
            if self.config.kind == "command":  # For commands such as ssh that drop the environment.
                os.write(stdin, request.environment["BURSTMESH_CREDENTIAL"].encode() + b"\n")
            command, descriptors = self.get_command(request), [end for end, _ in pipes]
            pid = spawn_process(command, environment, descriptors, self._stop_signal, caps.enter)
            own_ends.pop_all()
        if cpu_quota := self._get_cpu_quota(request):
            caps.set_cpu_quota(pid, cpu_quota)
        worker = WorkerProcess(request.worker_id, pid, caps, cpu_quota, (stdin, stdout, stderr))
        for descriptor in (stdout, stderr):
            self.loop.add_reader(descriptor, self._read_output, worker, descriptor)
        return worker

    def _read_output(self, worker: WorkerProcess, descriptor: int) -> None:
        try:
            output = os.read(descriptor, 1 << 16)
        except BlockingIOError:
            return
        if not output:
            self.loop.remove_reader(descriptor)
        elif descriptor == worker.descriptors[2]:
            worker.error_tail = (worker.error_tail + output)[-OUTPUT_TAIL_BYTES:]
        else:
            *lines, rest = (worker.partial_line + output).split(b"\n")
            worker.partial_line = rest[-OUTPUT_TAIL_BYTES:]
            for line in lines:
                if status := parse_status_line(line):
                    self._send_report(StatusReport(worker.worker_id, status))
                else:
                    self.handle_line(worker, line)

    def _reap_workers(self) -> None:
        while self.workers:
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            if not pid:
                return
            worker = next(worker for worker in self.workers.values() if worker.pid == pid)
            del self.workers[worker.worker_id]
            for descriptor in worker.descriptors[1:]:
                self._read_output(worker, descriptor)
                self.loop.remove_reader(descriptor)
            for descriptor in worker.descriptors:
                os.close(descriptor)
            if worker.kill_timer:
                worker.kill_timer.cancel()
            reason = self._classify_exit(worker, os.waitstatus_to_exitcode(status))
            self.handle_exit(worker, reason, usage)
            worker.caps.release()

    def _classify_exit(self, worker: WorkerProcess, exit_code: int) -> WorkerExit:
        errors = worker.error_tail.decode(errors="replace").strip()
        if exit_code == 0:
            return WorkerExit("exited")
        if worker.caps.is_out_of_memory(errors):
            return WorkerExit("out_of_memory", f"exceeded its cap of {self.config.worker_memory}")
        # Shells and batch systems report signal N as status 128 + N.
        if (-exit_code if exit_code < 0 else exit_code - 128) in (signal.SIGKILL, signal.SIGTERM):
            return WorkerExit("killed")
        kind: ExitKind = "refused" if exit_code == EXEC_FAILED_STATUS else "error"
        if self.config.kind == "command":
            kinds = {status: kind for kind, status in EXIT_STATUSES.items()}
            kind = kinds.get(exit_code, "refused")
        cause = f"signal {-exit_code}" if exit_code < 0 else f"exit status {exit_code}"
        return WorkerExit(kind, errors or cause)


def _shares_cpu_set(request: LaunchRequest) -> bool:
    """An aggregator has a quota of its own, in addition to the CPU set's."""
    environment = request.environment
    return CPU_SET_VARIABLE in environment and computes_shards(environment.get(ROLE_VARIABLE, ""))


def run_supervisor(create_supervisor: Callable[[SupervisorSetup], Supervisor]) -> None:
    """Serve the launcher whose socket is this process's standard input."""

    async def serve_launcher() -> None:
        reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=os.dup(0)))
        if line := await reader.readline():
            setup = msgspec.json.decode(line, type=SupervisorSetup)
            if setup.config.kind == "local":  # A launch command needs SIGTERM to cancel its job.
                with contextlib.suppress(OSError):  # A sandbox may lack signal-driven I/O.
                    kill_process_group_at_exit()
            await create_supervisor(setup).serve(reader, writer)

    raise_descriptor_limit()
    asyncio.run(serve_launcher())


if __name__ == "__main__":
    run_supervisor(Supervisor)
