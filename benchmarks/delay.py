"""Three peers with local workers and a small model, with and without the gradient delay.

The round trip makes the exchange about as long as the computation.
"""

import argparse
import shutil

from benchmarks.harness.mesh import check_checksums
from benchmarks.harness.network import Network
from benchmarks.harness.report import (
    Figures,
    Report,
    create_parser,
    run_scenario,
    summarize_commits,
)
from benchmarks.harness.workloads import MODELS, create_run
from burstmesh.config.launcher import LauncherConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.peer.vote_digest import get_vote_digest_path

MEGABITS_PER_S = 1000


def measure_steps(arguments: argparse.Namespace, round_trip_s: float, delay: int) -> Figures:
    directory, last_step = arguments.directory / "mesh", arguments.warmup_steps + arguments.steps
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    settings = (arguments.sequences, arguments.engine, arguments.precision)
    run = create_run(arguments.directory, MODELS["1m"], *settings, {"gradient_delay": delay})
    with Network() as network:
        sites = [network.add_site(MEGABITS_PER_S, round_trip_s / 4) for _ in range(arguments.peers)]
        hosts = [site.add_host(None) for site in sites]
        mesh_settings = MeshSettings(
            worker_counts=[arguments.workers] * arguments.peers,
            launcher=LauncherConfig(worker_cpus=1.0),
            until_step=last_step + 2,
            peer_hosts=[host.address for host in hosts],
            get_peer_prefix=lambda index: hosts[index].namespace.command_prefix,
        )
        with LocalMesh(run, directory, mesh_settings) as mesh:
            mesh.wait_for_step(last_step)
    logs = [log[:last_step] for log in mesh.read_steps()]
    for peer in mesh.peers:
        shutil.rmtree(get_vote_digest_path(peer.directory), ignore_errors=True)
        if not arguments.keep_data:
            shutil.rmtree(peer.directory / "data")
    times = [summary.committed_at for summary in logs[0][arguments.warmup_steps - 1 :]]
    figures = summarize_commits(times, sum(s.tokens for s in logs[0][arguments.warmup_steps :]))
    return figures | check_checksums(arguments, run, last_step, [log[-1].checksum for log in logs])


def measure_delay(arguments: argparse.Namespace, report: Report) -> None:
    for delay, part in enumerate(("synchronous", "delayed")):
        report.add_part(part, measure_steps(arguments, arguments.round_trip_ms / 1000, delay))
    report.add_goodput_target("delayed", "synchronous", 1.6)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=30)
    add = parser.add_argument
    add("--peers", type=int, default=3, help="the number of peers")
    add("--workers", type=int, default=2, help="for each peer")
    add("--sequences", type=int, default=72, help="the shards of a step")
    add("--round-trip-ms", type=float, default=150, help="between two peers")
    parser.set_defaults(warmup_steps=10)
    run_scenario("delay", parser, measure_delay)
