"""Cases in which hosts end and start."""

import argparse
import statistics
import time

from benchmarks.cliffs.hosts import HostSettings
from benchmarks.cliffs.mesh import MeshSettings, run_mesh
from benchmarks.cliffs.outcome import Outcome, compare_steps
from burstmesh.monitoring.timeline import read_timeline


def measure_pool_resize(arguments: argparse.Namespace) -> Outcome:
    """Of labs with 10, 1 and 1 hosts, the first loses 9, and then gets 2. The worse counts."""
    with run_mesh(arguments, MeshSettings(host_counts=(10, 1, 1))) as mesh:
        control = mesh.measure_steps("control", 8)
        for host in mesh.hosts[1:10]:
            host.kill()
        outcomes = [compare_steps(control, mesh.measure_steps("lost 90%", 4))]
        for host in mesh.hosts[1:3]:
            host.start()
        outcomes.append(compare_steps(control, mesh.measure_steps("tripled", 6)))
    return min(outcomes, key=lambda outcome: outcome.share / outcome.ideal)


def measure_host_churn(arguments: argparse.Namespace, lifetime_steps: float) -> Outcome:
    """Four labs have two hosts each, which are replaced after exponential lifetimes."""
    with run_mesh(arguments, MeshSettings(host_counts=(2,) * 4)) as mesh:
        control = mesh.measure_steps("control", 8)
        rate = 1 / (lifetime_steps * control.step_s)
        end_times = {host: mesh.random.expovariate(rate) for host in mesh.hosts}

        def disturb(elapsed_s: float) -> None:
            for host in mesh.hosts:
                if elapsed_s >= end_times[host]:
                    host.restart()
                    end_times[host] = elapsed_s + mesh.random.expovariate(rate)

        result = mesh.measure_steps("churn", duration_s=26 * control.step_s, disturb=disturb)
        print("hosts killed:", sum(host.start_count - 1 for host in mesh.hosts))
    return compare_steps(control, result)


def measure_short_lived_workers(arguments: argparse.Namespace, lifetime_shards: float) -> Outcome:
    """Two labs have four functions each, which end `lifetime_shards` after they are ready."""
    function = HostSettings(
        core_count=1,
        compute_cores=0.15,
        worker_count=1,
        worker_memory="320MiB",
        accepts_connections=False,
    )
    model = {"context_length": 2048}
    settings = MeshSettings(
        host_counts=(4, 4), host=function, warm_up_steps=3, sequences=16, model=model
    )
    with run_mesh(arguments, settings) as mesh:
        control = mesh.measure_steps("control", 4)
        lifetime_s = lifetime_shards * statistics.median(
            event.fields["duration_s"] / len(event.fields["shards"])
            for step in (4, 5)
            for event in read_timeline(mesh.peer_directories[0], step)
            if event.name == "attempt"
        )
        for host in mesh.hosts:
            host.ready_at = time.time() - mesh.random.random() * lifetime_s

        def disturb(elapsed_s: float) -> None:
            for host in mesh.hosts:
                if host.ready_at and time.time() > host.ready_at + lifetime_s:
                    host.restart()

        result = mesh.measure_steps(f"lifetime of {lifetime_s:.1f} s", 4, 60, disturb)
    return compare_steps(control, result)
