"""The `worker` command."""

import re
from typing import Annotated

import typer

from burstmesh.cli.pilot import (
    CredentialFileOption,
    EventLogOption,
    FailureTimeoutOption,
    FinishedStatusOption,
    IdleTimeoutOption,
    PeerOption,
    run_pilot,
)
from burstmesh.cli.process import exit_on_signal
from burstmesh.cli.worker_options import (
    EnforcementOption,
    FaultsOption,
    WorkerCpusOption,
    WorkerMemoryOption,
    create_launcher_config,
)
from burstmesh.config.launcher import MIN_AGGREGATED_WORKERS
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("worker")
@exit_on_signal(0)
def run_workers(
    peer: PeerOption,
    credential_file: CredentialFileOption = None,
    workers: Annotated[int, typer.Option(min=1, help="How many workers to keep running.")] = 1,
    worker_id: Annotated[
        str | None,
        typer.Option(
            envvar="BURSTMESH_WORKER_ID", help="Run this one worker for a launcher, then exit."
        ),
    ] = None,
    worker_memory: WorkerMemoryOption = "2GiB",
    worker_cpus: WorkerCpusOption = 1.0,
    enforcement: EnforcementOption = "auto",
    aggregator: Annotated[
        bool,
        typer.Option(
            help=f"With {MIN_AGGREGATED_WORKERS} or more workers, run one more capped process "
            "that receives the weights and sums the gradients for them. Run further ones if "
            "the run needs them, and they fit in memory."
        ),
    ] = True,
    failure_timeout: FailureTimeoutOption = None,
    idle_timeout: IdleTimeoutOption = None,
    finished_status: FinishedStatusOption = 0,
    faults: FaultsOption = "none",
    event_log: EventLogOption = None,
) -> None:
    """Run capped workers for a peer, on any host, and replace those that die."""
    if worker_id is not None and not re.fullmatch(r"[\w.-]{1,64}", worker_id, re.ASCII):
        raise InputError(f"--worker-id {worker_id!r}: expected letters, digits, '_', '.' and '-'")
    if worker_id and workers > 1:
        raise InputError(f"--worker-id names one worker, but --workers is {workers}")
    if worker_id and idle_timeout:
        raise InputError("--idle-timeout is for pilots; the peer ends a worker with a --worker-id")
    run_pilot(
        create_launcher_config(worker_memory, worker_cpus, enforcement),
        peer,
        credential_file,
        worker_count=workers,
        worker_id=worker_id,
        has_aggregator=aggregator and workers >= MIN_AGGREGATED_WORKERS,
        adds_aggregators=aggregator,
        failure_timeout_s=failure_timeout,
        idle_timeout_s=idle_timeout,
        finished_status=finished_status,
        faults=faults,
        event_log=event_log,
    )
