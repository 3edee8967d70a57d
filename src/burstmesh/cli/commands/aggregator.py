"""The `aggregator` command."""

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

app = typer.Typer()


@app.command("aggregator")
@exit_on_signal(0)
def run_aggregator(
    peer: PeerOption,
    credential_file: CredentialFileOption = None,
    worker_memory: WorkerMemoryOption = "2GiB",
    worker_cpus: WorkerCpusOption = 1.0,
    enforcement: EnforcementOption = "auto",
    failure_timeout: FailureTimeoutOption = None,
    idle_timeout: IdleTimeoutOption = None,
    finished_status: FinishedStatusOption = 0,
    faults: FaultsOption = "none",
    event_log: EventLogOption = None,
) -> None:
    """Serve weights to, and sum for, workers that accept no connections. It is capped like one."""
    run_pilot(
        create_launcher_config(worker_memory, worker_cpus, enforcement),
        peer,
        credential_file,
        worker_count=0,
        worker_id=None,
        has_aggregator=True,
        failure_timeout_s=failure_timeout,
        idle_timeout_s=idle_timeout,
        finished_status=finished_status,
        faults=faults,
        event_log=event_log,
    )
