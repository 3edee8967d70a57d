"""One peer and three real hosts under the standard faults. In each step one loses 30% of its CPU.

It shows how far apart the hosts' last attempts end. Like `cliffs`, it needs cgroups v1. Each host's
core is a real one, since threads with a small CPU quota each are slower than a single thread.
"""

import argparse
import statistics
import sys
from collections import defaultdict

from msgspec.structs import replace

from benchmarks.cliffs.hosts import HostSettings
from benchmarks.cliffs.mesh import MeshSettings, run_mesh
from benchmarks.harness.report import Figures, Report, create_parser, run_scenario
from burstmesh.config.toml import format_toml
from burstmesh.data.parallel import get_core_count
from burstmesh.errors import InputError
from burstmesh.monitoring.timeline import TimelineEvent, read_timeline
from burstmesh.testbed.schedule import FaultSchedule
from burstmesh.testbed.worker_faults import STANDARD_FAULTS

MODEL = {"family": "llama", "layers": 8, "width": 384, "heads": 6, "context_length": 4096}
SLOW_HOST_SPEED = 0.7
SHARDS_PER_CORE = 26 / 24
WORKERS_PER_CORE = 11 / 8
MAX_SPREAD_S = 3.0


def summarize_attempts(events: list[TimelineEvent]) -> Figures:
    """Return one step's figures. Times count from the end of its first host."""
    end_times: defaultdict[str, list[float]] = defaultdict(list)
    for event in events:
        if event.name == "attempt":
            end_times[event.fields["host"]].append(event.unix_time)
    host_times = [max(times) for _, times in sorted(end_times.items())]
    return {
        "host_ends_s": [end_time - min(host_times) for end_time in host_times],
        "spread_s": max(host_times) - min(host_times),
        "attempt_spread_s": max(max(times) - min(times) for times in end_times.values()),
        "attempt_cpu_s": sum(e.fields["cpu_s"] for e in events if e.name == "attempt"),
        "cancelled_cpu_s": sum(e.fields["cpu_s"] for e in events if e.name == "attempt_cancelled"),
        "moves": sum(event.name == "move" for event in events),
        "retries": sum(event.name == "retry" for event in events),
    }


def measure_hosts(arguments: argparse.Namespace, report: Report) -> None:
    core_count, host_count = arguments.host_cores, arguments.hosts
    if host_count * core_count > get_core_count():
        raise InputError(
            f"--hosts {host_count} with --host-cores {core_count} exceed the "
            f"{get_core_count()} cores of this process"
        )
    faults = replace(STANDARD_FAULTS, step_seconds=arguments.step_seconds or 6.0)
    faults_path = arguments.directory / "hosts-local-faults.toml"
    schedule = FaultSchedule(seed=arguments.seed, workers=faults)
    faults_path.write_text(format_toml(schedule, FaultSchedule()))
    host = HostSettings(
        core_count=core_count,
        compute_cores=core_count,
        worker_count=round(WORKERS_PER_CORE * core_count),
        worker_memory="768MiB",
        faults=str(faults_path),
    )
    sequences = arguments.sequences or round(SHARDS_PER_CORE * core_count * host_count)
    settings = MeshSettings(
        host_counts=(host_count,), host=host, sequences=sequences, model=MODEL, warm_up_steps=3
    )
    with run_mesh(arguments, settings) as mesh:
        first_step = slowed_step = mesh.step

        def disturb(elapsed_s: float) -> None:
            nonlocal slowed_step
            if mesh.step >= slowed_step and host_count > 1:
                slowed_step, slow_host = mesh.step + 1, mesh.random.choice(mesh.hosts)
                for other in mesh.hosts:
                    other.set_speed(SLOW_HOST_SPEED if other is slow_host else 1.0)

        result = mesh.measure_steps("run", arguments.steps, disturb=disturb)
        steps = range(first_step + 1, mesh.step)
        rows = [summarize_attempts(read_timeline(mesh.peer_directories[0], s)) for s in steps]
    for step, row in zip(steps, rows, strict=True):
        print(f"step {step}: hosts end at", *(f"{s:.1f}" for s in row.pop("host_ends_s")))
    means = {key: statistics.mean(row[key] for row in rows) for key in rows[0]}
    report.add_part("run", vars(result) | means)
    report.add_target("spread of the hosts' ends, s", means["spread_s"], MAX_SPREAD_S, True)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=10)
    add = parser.add_argument
    add("--hosts", type=int, default=3, help="of the lab. A single one is not slowed")
    add("--host-cores", type=int, default=8, help="of each host")
    add("--sequences", type=int, help="of one step, if not 26 for 24 cores")
    add("--python", default=sys.executable, help="of the peer and the pilots")
    run_scenario("hosts-local", parser, measure_hosts)
