"""The commands of Slurm and HTCondor. Every method blocks, and raises InputError.

condor_submit runs in the directory of the jobs' files, so no path enters a syntax that expands it.
"""

import math
import os
import re
import shlex
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.batch.fleet import Job
from burstmesh.launch.environment import filter_environment

COMMAND_TIMEOUT_S = 60.0


class JobRequest(NamedTuple):
    name: str
    script: str
    """For /bin/sh. It holds the job's credential."""
    cpu_count: int
    memory_mib: int


class BatchSystem(ABC):
    def __init__(self, config: LauncherConfig, directory: Path) -> None:
        self.timeout_s = COMMAND_TIMEOUT_S
        self._config, self._directory = config, directory
        self._environment = filter_environment(os.environ, is_command=True)

    @abstractmethod
    def submit_job(self, request: JobRequest, *options: str) -> str:
        """Return the client's output. `options` are further arguments of it."""

    @abstractmethod
    def check_request(self, request: JobRequest) -> str | None:
        """Submit nothing. Return a warning if the job would not get what it requests."""

    @abstractmethod
    def list_jobs(self, prefix: str) -> list[Job]:
        """Return this user's jobs whose names start with `prefix`, without `worker_count`."""

    @abstractmethod
    def cancel_jobs(self, job_ids: Sequence[str]) -> None: ...

    def _run_command(self, *command: str, input_text: str = "", cwd: Path = Path("/")) -> str:
        try:
            result = subprocess.run(
                command,
                input=input_text,
                cwd=cwd,
                env=self._environment,
                capture_output=True,
                errors="surrogateescape",
                timeout=self.timeout_s,
            )
        except OSError as error:
            raise InputError(f"cannot run {command[0]}: {error}") from None
        except subprocess.TimeoutExpired:
            raise InputError(f"{command[0]} timed out after {self.timeout_s:g} s") from None
        if result.returncode:
            detail = " ".join((result.stderr or result.stdout).split())[-1000:]
            raise InputError(f"{command[0]} exited with status {result.returncode}: {detail!a}")
        return f"{result.stdout}\n{result.stderr}"


class Slurm(BatchSystem):
    _QUEUED_STATES = ("PENDING", "CONFIGURING", "SUSPENDED", "STOPPED", "REQUEUED")

    def submit_job(self, request: JobRequest, *options: str) -> str:
        """With --output, a job would fail on a node that lacks the peer's directory."""
        log_path = shlex.quote(str(self._directory / f"{request.name}.log"))
        redirection = f"{{ true >>{log_path}; }} 2>/dev/null && exec >>{log_path} 2>&1"
        user_options = self._config.submit_options
        if not any(option.startswith("--mem-per-") for option in user_options):
            options += (f"--mem={request.memory_mib}M",)  # sbatch refuses both together.
        return self._run_command(
            *("sbatch", *options, f"--job-name={request.name}"),
            *("--nodes=1", "--ntasks=1", f"--cpus-per-task={request.cpu_count}"),
            *("--chdir=/", "--output=/dev/null", "--no-requeue", "--propagate=NONE"),
            f"--time={math.ceil(self._config.walltime_s / 60)}",
            *user_options,  # Last, so that one without its value consumes no other.
            input_text=f"#!/bin/sh\n{redirection}\n{request.script}",
        )

    def check_request(self, request: JobRequest) -> str | None:
        match = re.search(r"using (\d+) processors", self.submit_job(request, "--test-only"))
        if not match or int(match[1]) <= request.cpu_count:
            return None
        return (
            f"it would allocate {match[1]} CPUs, as for whole nodes or under MaxMemPerCPU; "
            "change launcher.worker_memory or launcher.workers_per_job"
        )

    def list_jobs(self, prefix: str) -> list[Job]:
        options = ("--me", "--all", "--noheader", "--format=%j %A %T %L %r")
        pattern, jobs = rf"^({prefix}[\w-]+) (\d+) (\w+) (\S+) (.*)$", []
        for name, job_id, state, remaining, reason in re.findall(
            pattern, self._run_command("squeue", *options), re.MULTILINE
        ):
            if state == "RUNNING":
                parts = map(int, reversed(re.findall(r"\d+", remaining)))
                seconds = sum(map(int.__mul__, parts, (1, 60, 3600, 86400)))
                remaining_s = math.inf if remaining == "UNLIMITED" else seconds
                jobs.append(Job(name, job_id, "running", remaining_s, "", 0))
            elif "requeued held" in reason:
                jobs.append(Job(name, job_id, "failed", 0, reason, 0))
            elif state in self._QUEUED_STATES or state.endswith("_HOLD"):
                jobs.append(Job(name, job_id, "queued", 0, reason, 0))
        return jobs

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        self._run_command("scancel", "--quiet", *job_ids)


class HTCondor(BatchSystem):
    _REMOVED, _COMPLETED, _HELD = "3", "4", "5"
    _USER_HOLD_CODE = "1"

    def submit_job(self, request: JobRequest, *options: str) -> str:
        """The script is an input file, since HTCondor makes an executable readable for all."""
        script_name = f"{request.name}.sh"
        descriptor = os.open(self._directory / script_name, os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb") as stream:
            stream.write(os.fsencode(request.script))
        commands = [
            f"request_cpus = {request.cpu_count}",
            f"request_memory = {request.memory_mib}MB",
            "request_disk = 100MB",
            "job_max_vacate_time = 10",
            f"error = {request.name}.log",
            *self._config.submit_options,
            "executable = /bin/sh",
            "transfer_executable = false",
            "should_transfer_files = yes",
            f"arguments = {script_name}",
            f"transfer_input_files = {script_name}, $(transfer_input_files)",
            f"encrypt_input_files = {script_name}",
            f"batch_name = {request.name}",
            f"allowed_job_duration = {self._config.walltime_s}",
            "queue\n",
        ]
        return self._run_command(
            "condor_submit", *options, "-", input_text="\n".join(commands), cwd=self._directory
        )

    def check_request(self, request: JobRequest) -> str | None:
        self.submit_job(request, "-dry-run", "job.ad")
        fits = f"TotalSlotCpus >= {request.cpu_count} && TotalSlotMemory >= {request.memory_mib}"
        if self._run_command("condor_status", "-constraint", fits, "-autoformat", "Name").strip():
            return None
        return "no slot of the pool is that large now; lower launcher.workers_per_job"

    def list_jobs(self, prefix: str) -> list[Job]:
        remaining = "int(AllowedJobDuration - (time() - JobCurrentStartDate)) ?: 0"
        columns = ("JobBatchName", "ClusterId", "JobStatus", remaining, "HoldReasonCode")
        constraint = f'regexp("^{prefix}", JobBatchName)'
        options = ("-constraint", constraint, "-autoformat", *columns, "HoldReason")
        pattern, jobs = rf"^({prefix}[\w-]+) (\d+) (\d) (-?\d+) (\w+) (.*)$", []
        for name, job_id, status, remaining, hold_code, reason in re.findall(
            pattern, self._run_command("condor_q", *options), re.MULTILINE
        ):
            if status == "2":
                jobs.append(Job(name, job_id, "running", int(remaining), "", 0))
            elif status == self._HELD and hold_code != self._USER_HOLD_CODE:
                jobs.append(Job(name, job_id, "failed", 0, reason, 0))
            elif status not in (self._REMOVED, self._COMPLETED):
                reason = reason if status == self._HELD else "no slot matches yet"
                jobs.append(Job(name, job_id, "queued", 0, reason, 0))
        return jobs

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        self._run_command("condor_rm", *job_ids)


BATCH_SYSTEMS: dict[str, type[Slurm | HTCondor]] = {"slurm": Slurm, "htcondor": HTCondor}
