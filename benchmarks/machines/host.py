"""The `host` role: one pilot under the standard faults."""

import argparse
import math
import random
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.harness.mesh import get_standard_faults
from benchmarks.machines import bundle as files
from benchmarks.machines import processes
from benchmarks.machines.records import HostKill, append_record, create_role_directory
from burstmesh.config.members import parse_address
from burstmesh.config.toml import format_toml
from burstmesh.testbed.schedule import FaultSchedule
from burstmesh.testbed.worker_events import LOG_NAME, WorkerEvent, append_event, read_events


def run_host(arguments: argparse.Namespace) -> None:
    """Run the share of a lab's workers that the bundle gives to host `--index`.

    Return at `--time-limit`, or once the peer has been gone for `--idle-timeout`.
    """
    bundle = files.load_bundle(arguments.bundle)
    peer_index, worker_count = bundle.get_host_pool(arguments.index)
    results = create_role_directory(arguments, f"host-{arguments.index}")
    kill_step = dict(arguments.kill_host).get(arguments.index)
    peer_address = bundle.peer_addresses[peer_index]
    command = _build_pilot_command(arguments, results, peer_index, worker_count)
    output_path = results / "pilot.log"
    sampler = processes.Sampler(results, arguments.interface)
    deadline = time.time() + arguments.time_limit
    connected_at = restart_at = math.inf
    kill_times = _draw_kill_times(arguments, bundle.host_count)
    with ExitStack() as stack:
        stack.callback(sampler.record_sample)
        pilot = stack.enter_context(processes.run_child(command, output_path))
        while (now := time.time()) < min(deadline, connected_at + arguments.idle_timeout):
            if now >= min(kill_times, default=math.inf) and restart_at == math.inf:
                kill_times.remove(min(kill_times))
                process_count = processes.kill_process_tree(pilot)
                append_record(results / "kill.jsonl", HostKill(now, process_count))
                _log_missing_exits(results / LOG_NAME)
                restart_at = now + arguments.restart_delay
                connected_at = restart_at  # The run may end while the host is down.
            if now >= restart_at:
                pilot = stack.enter_context(processes.run_child(command, output_path))
                restart_at = math.inf
            if sampler.is_due:
                sampler.record_sample()
                if restart_at == math.inf:
                    processes.check_child(pilot, output_path)
                    if processes.has_connection_to(parse_address(peer_address)[1]):
                        connected_at = now
            if kill_step and (started_at := _find_step_start(results / LOG_NAME, kill_step)):
                kill_step = None
                kill_times.append(started_at + arguments.kill_delay)
            time.sleep(processes.POLL_INTERVAL_S)


def _draw_kill_times(arguments: argparse.Namespace, host_count: int) -> list[float]:
    """Return this host's Unix times in a schedule that all hosts draw alike from `--seed`."""
    if not (interval_s := arguments.host_kill_interval):
        return []
    generator, now = random.Random(arguments.seed), time.time()
    numbers = range(1, int(arguments.time_limit / interval_s) + 1)
    own_numbers = [n for n in numbers if generator.randrange(host_count) == arguments.index]
    return [now + number * interval_s for number in own_numbers]


def _build_pilot_command(
    arguments: argparse.Namespace, results: Path, peer_index: int, worker_count: int
) -> list[str]:
    bundle = files.load_bundle(arguments.bundle)
    faults: str | Path = "none"
    if not arguments.fault_free:
        worker_faults = msgspec.structs.replace(
            get_standard_faults(arguments, None),
            mean_lifetime_steps=arguments.lifetime_steps,
            permanently_slow_fraction=arguments.permanently_slow_fraction,
        )
        faults = results / "faults.toml"
        # Without the defaults filled in, the versions that --python names can read it too.
        schedule = FaultSchedule(seed=arguments.seed, workers=worker_faults)
        faults.write_text(format_toml(schedule, FaultSchedule()))
    peer_directory = files.get_peer_directory(arguments.bundle, peer_index)
    options = {
        "peer": bundle.peer_addresses[peer_index],
        "credential-file": peer_directory / files.CREDENTIAL_NAME,
        "workers": worker_count,
        "worker-memory": bundle.worker_memory,
        "worker-cpus": arguments.worker_cpus,
        "enforcement": arguments.enforcement,
        "faults": faults,
        "event-log": results / LOG_NAME,
    }
    command = [arguments.python, "-m", "burstmesh", "worker"]
    return command + [f"--{name}={value}" for name, value in options.items()]


def _find_step_start(log_path: Path, step: int) -> float | None:
    events = read_events(log_path)
    return next((e.time for e in events if e.event == "step" and e.step >= step), None)


def _log_missing_exits(log_path: Path) -> None:
    """Log the exits of the workers whose supervisor was killed with them."""
    events = read_events(log_path)
    started_ids, exited_ids = (
        {event.worker_id for event in events if event.event == name} for name in ("start", "exit")
    )
    for worker_id in sorted(started_ids - exited_ids):
        append_event(str(log_path), WorkerEvent(time.time(), "exit", worker_id, reason="killed"))
