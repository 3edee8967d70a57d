"""Checks that launched workers can start, and can reach the peer."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from burstmesh.config.peer import LISTEN_ADVICE, PeerConfig
from burstmesh.doctor.finding import Finding
from burstmesh.launch.batch.pilot_job import PilotJobTemplate
from burstmesh.launch.batch.systems import BATCH_SYSTEMS
from burstmesh.launch.environment import PASS_VARIABLE, describe_job_overrun, filter_environment
from burstmesh.launch.host_plan import HostPlan


def check_launcher(
    directory: Path, config: PeerConfig, advertised_address: str | None, plan: HostPlan
) -> Iterator[Finding]:
    launcher = config.launcher.resolve_paths(directory)
    if launcher.kind == "local":
        if text := describe_job_overrun(os.environ, config.pool.workers, launcher.memory_cap_bytes):
            yield Finding("warning", "launcher", f"{text}; lower pool.workers")
        return
    if not config.listen:
        yield Finding("error" if config.needs_listen else "warning", "ports", LISTEN_ADVICE)
        return
    address = config.get_worker_address(advertised_address, config.listen)
    if warning := config.describe_loopback_dial(address):
        yield Finding("warning", "launcher", warning)
    if launcher.command and "SLURM_JOB_ID" in filter_environment(os.environ, is_command=True):
        text = f"{PASS_VARIABLE} passes on SLURM_JOB_ID, so srun starts steps of the peer's own job"
        yield Finding("warning", "launcher", text)
    if system_type := BATCH_SYSTEMS.get(launcher.kind):
        template = PilotJobTemplate(launcher, address, config.pool.idle_timeout_s, plan)
        worker_count = max(1, min(launcher.workers_per_job, config.pool.workers))
        request = template.create_request("burstmesh-doctor", worker_count, "")
        with tempfile.TemporaryDirectory() as jobs_directory:
            system = system_type(launcher, Path(jobs_directory))
            system.list_jobs(request.name)
            warning = system.check_request(request)
        text = (
            f"{launcher.kind} accepts a job with {request.cpu_count} CPUs and "
            f"{request.memory_mib}MiB, whose workers dial {address}"
        )
        text += f", but {warning}" if warning else ""
        yield Finding("warning" if warning else "ok", "launcher", text)
