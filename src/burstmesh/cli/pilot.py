"""What the `worker` and `aggregator` commands share: their options, and running a pilot."""

import math
import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.process import configure_logging, terminate_on_hangup
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import parse_address

DEFAULT_FAILURE_TIMEOUT_S = 600
IDLE_STATUS = 75
"""EX_TEMPFAIL of sysexits.h."""

PeerOption = Annotated[
    str, typer.Option(metavar="HOST:PORT", envvar="BURSTMESH_PEER", help="The peer to dial.")
]
CredentialFileOption = Annotated[
    Path | None,
    typer.Option(
        help="A file from `burstmesh credential`, or - for the first line of standard input. "
        "Default: the environment variable BURSTMESH_CREDENTIAL."
    ),
]
FailureTimeoutOption = Annotated[
    float | None,
    typer.Option(
        min=0,
        help="Exit once all workers have failed for this many seconds. "
        f"Default: {DEFAULT_FAILURE_TIMEOUT_S}, not counting outages of the peer.",
    ),
]
IdleTimeoutOption = Annotated[
    float | None,
    typer.Option(
        min=1,
        metavar="SECONDS",
        help=f"Exit with status {IDLE_STATUS} once the pool has had no shard for this long, as in "
        "a stall or an outage of the peer.",
    ),
]
FinishedStatusOption = Annotated[
    int, typer.Option(min=0, max=255, help="The exit status after the run's last step.")
]
EventLogOption = Annotated[
    Path | None, typer.Option(help="Append launches, faults and exits as JSON lines.")
]


def run_pilot(
    config: LauncherConfig,
    peer: str,
    credential_file: Path | None,
    *,
    worker_count: int,
    worker_id: str | None,
    has_aggregator: bool,
    adds_aggregators: bool = False,
    failure_timeout_s: float | None,
    idle_timeout_s: float | None,
    finished_status: int,
    faults: str,
    event_log: Path | None,
) -> None:
    # The frame parser imports NumPy, which would start a thread for each core.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from burstmesh.launch.environment import describe_job_overrun
    from burstmesh.launch.launcher import EXIT_STATUSES
    from burstmesh.launch.pilot import POOL_IDLE, RUN_FINISHED, Pilot, PilotSettings
    from burstmesh.launch.pilot_credential import PilotCredential
    from burstmesh.net.runtime import run_process

    parse_address(peer)
    if faults != "none" or event_log:
        from burstmesh.testbed.faulty_supervisor import InjectorSettings
        from burstmesh.testbed.schedule import load_schedule

        schedule = load_schedule(faults, peer_count=0)
        seed = f"{schedule.seed}/{os.uname().nodename}/{event_log}"
        log_path = str(event_log) if event_log else None
        config = InjectorSettings(schedule.workers, seed, log_path).apply_to(config)
    token = os.environ.get("BURSTMESH_CREDENTIAL")
    if credential_file == Path("-"):
        token, credential_file = sys.stdin.readline(), None
    waits_for_peer = failure_timeout_s is None
    settings = PilotSettings(
        peer_address=peer,
        credential=PilotCredential(credential_file, token),
        worker_count=worker_count,
        worker_id=worker_id,
        has_aggregator=has_aggregator,
        adds_aggregators=adds_aggregators,
        failure_timeout_s=DEFAULT_FAILURE_TIMEOUT_S if waits_for_peer else failure_timeout_s or 0,
        waits_for_peer=waits_for_peer,
        idle_timeout_s=idle_timeout_s or math.inf,
    )
    configure_logging()
    process_count = worker_count + has_aggregator
    if warning := describe_job_overrun(os.environ, process_count, config.memory_cap_bytes):
        print(f"warning: {warning}; lower --workers or --worker-memory", file=sys.stderr)
    if worker_id and sys.stdout:
        # ssh forwards no signals, and a frozen worker does not notice that its link has closed.
        terminate_on_hangup(sys.stdout.fileno())
    reason = run_process(lambda runtime: Pilot(runtime, config, settings).run())
    if reason == RUN_FINISHED:
        raise typer.Exit(finished_status)
    if reason:
        print(reason.detail, end="\n" if reason.detail else "", file=sys.stderr)
        raise typer.Exit(IDLE_STATUS if reason == POOL_IDLE else EXIT_STATUSES.get(reason.kind, 1))
