"""One real peer on its own cores, with one synthetic host and 15 synthetic members."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.harness.accounting import get_peak_resident_bytes
from benchmarks.harness.network import Host, Network
from benchmarks.harness.report import Figures, Report, create_parser, parse_settings, run_scenario
from benchmarks.harness.workloads import create_run
from benchmarks.machines.processes import check_child, run_child
from benchmarks.peer_load.figures import read_counters, summarize_counters, summarize_passes
from benchmarks.peer_load.workload import NAMES, compute_reference_checksum
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.peer import PeerConfig
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.directory.creation import NewPeer, create_peer_directories
from burstmesh.errors import InputError
from burstmesh.launch.launcher import build_worker_environment
from burstmesh.monitoring.status import fetch_status
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import StepReader
from burstmesh.worker.roles import AGGREGATOR_ROLE, ROLE_VARIABLE

SHAPE = {"family": "llama", "width": 1024, "heads": 16, "kv_heads": 4, "ffn_width": 3072}
SHAPE |= {"tie_embeddings": True, "context_length": 1024}
MODELS = {
    "341m": SHAPE | {"layers": 24, "vocab_size": 50257},
    "81m": SHAPE | {"layers": 6, "vocab_size": 8192},
    "1m": SHAPE | {"layers": 2, "vocab_size": 512, "width": 256, "ffn_width": 512},
}
OPTIMIZER = {"name": "muon", "gradient_resolution": 16, "gradient_delay": 1}
OPTIMIZER |= {"learning_rate": 2e-3, "warmup_steps": 150, "clip_norm": 1e-4}
"""The recipe's, except that `clip_norm` clips every synthetic gradient, as real early steps are."""
HOST_ROLES = (AGGREGATOR_ROLE, AGGREGATOR_ROLE, "", "")
"""With two aggregators, the pool holds two steps."""
FIRST_PORT = 7000
STEP_TIMEOUT_S = 150
POLL_INTERVAL_S = 0.1
MIN_RATES_MB_PER_S = {0: 115, 55: 70}
"""During a pass, by the stolen percentage."""


class Processes(ExitStack):
    """Runs this package's modules, each with a log file in `directory`."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self._directory, self._children = directory, []

    def start_module(self, module, *arguments, cores, host=None, environment=None) -> int:
        command = ["taskset", "-c", ",".join(map(str, cores))]
        command += host.namespace.command_prefix if host else ()
        command += [sys.executable, "-m", f"{__package__}.{module}", *map(str, arguments)]
        path = self._directory / f"{module}-{len(self._children)}.log"
        self._children.append((self.enter_context(run_child(command, path, environment)), path))
        return self._children[-1][0].pid

    def check_children(self) -> None:
        for child in self._children:
            check_child(*child)


def create_directories(run: RunConfig, directory: Path, peer_host: Host, other_host: Host) -> None:
    launcher = LauncherConfig(kind="external", worker_memory="4GB")  # A whole sum fits.
    pool = PoolConfig(audit_fraction=0)
    addresses = [
        f"{(other_host if index else peer_host).address}:{FIRST_PORT + index}"
        for index in range(len(NAMES))
    ]
    peers = [
        NewPeer(PeerConfig(name=name, listen=address, launcher=launcher, pool=pool), address)
        for name, address in zip(NAMES, addresses, strict=True)
    ]
    shutil.rmtree(directory, ignore_errors=True)
    create_peer_directories(run, directory, peers)


def wait_for_start(peer_directory: Path, processes: Processes) -> None:
    while True:
        processes.check_children()
        try:
            fetch_status(peer_directory, 1.0)
            return
        except InputError:
            time.sleep(0.2)


def measure_peer(arguments: argparse.Namespace, run: RunConfig, stolen_percent: int) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    peer_cores, other_cores = cores[: arguments.cores], cores[arguments.cores :]
    if len(other_cores) < 2:
        raise InputError(f"--cores {arguments.cores} needs two more cores; there are {len(cores)}")
    directory = arguments.directory / "peer-load"
    peer_directory = directory / NAMES[0]
    first_step, last_step = arguments.warmup_steps, arguments.warmup_steps + arguments.steps
    steps = range(first_step + 1, last_step + 1)
    with Network() as network, Processes(directory) as processes:
        os.sched_setaffinity(0, other_cores)
        processes.callback(os.sched_setaffinity, 0, cores)
        peer_host, other_host = network.add_host(arguments.peer_mbit), network.add_host(None)
        create_directories(run, directory, peer_host, other_host)
        processes.callback(shutil.rmtree, get_vote_digest_path(peer_directory), ignore_errors=True)
        if not arguments.keep_data:
            processes.callback(shutil.rmtree, peer_directory / "data", ignore_errors=True)
        pid = processes.start_module(
            "peer", "peer", peer_directory, cores=peer_cores, host=peer_host
        )
        wait_for_start(peer_directory, processes)
        placement = {"cores": other_cores, "host": other_host}
        for index in range(1, len(NAMES)):
            processes.start_module("member", directory, index, **placement)
        command = [sys.executable, "-m", "burstmesh", "credential", str(peer_directory)]
        subprocess.run([*command, f"--output={directory / 'credential'}"], check=True)
        token = (directory / "credential").read_text().strip()
        for index, role in enumerate(HOST_ROLES):
            address = f"{peer_host.address}:{FIRST_PORT}"
            environment = build_worker_environment(address, token, f"host-{index}")
            environment |= {ROLE_VARIABLE: role, "BURSTMESH_HOST": "host"}
            environment["BURSTMESH_CPU_SET"] = f"host:{len(other_cores)}"
            processes.start_module("worker", environment=environment, **placement)

        reader, summaries, samples = StepReader(peer_directory), [], []

        def wait_for_commit(step: int) -> None:
            deadline = time.monotonic() + STEP_TIMEOUT_S
            while len(summaries) < step:
                processes.check_children()
                if time.monotonic() > deadline:
                    raise TimeoutError(f"step {len(summaries) + 1} was not committed")
                time.sleep(POLL_INTERVAL_S)
                samples.append(read_counters(pid, peer_host.namespace.get_byte_counts()))
                for summary in reader.read_new_steps():
                    summaries.append(summary)
                    deadline = time.monotonic() + STEP_TIMEOUT_S

        wait_for_commit(first_step - 1)
        for core in peer_cores if stolen_percent else ():
            processes.start_module("stolen_time", core, stolen_percent / 100, cores=[core])
        wait_for_commit(first_step)
        print(f"measuring process {pid}", flush=True)
        del samples[:-1]
        wait_for_commit(last_step)
        peak_bytes = get_peak_resident_bytes(pid)
        while True:  # The timeline of an open step is written at intervals.
            processes.check_children()
            try:
                passes = summarize_passes(peer_directory, steps, samples)
                break
            except (KeyError, InputError):
                time.sleep(POLL_INTERVAL_S)
    return {
        **summarize_counters(samples[0], samples[-1], arguments.steps),
        **passes,
        "peak_gb": peak_bytes / 1e9,
        "checksum": summaries[last_step - 1].checksum,
    }


def measure_peer_load(arguments: argparse.Namespace, report: Report) -> None:
    run = create_run(
        arguments.directory,
        MODELS[arguments.model],
        len(NAMES),
        precision=arguments.precision,
        optimizer=OPTIMIZER | parse_settings(arguments.optimizer),
    )
    for percent in arguments.stolen:
        report.add_part(
            name := f"stolen-{percent}", figures := measure_peer(arguments, run, percent)
        )
        if percent in MIN_RATES_MB_PER_S:
            rate = figures["pass_received_mb_per_s"]
            report.add_target(f"{name}: MB/s during a pass", rate, MIN_RATES_MB_PER_S[percent])
        maxima = {"data_cpu_s_per_gb": 5, "cpu_s_per_step": 25, "gradient_to_record_s": 7}
        for key, maximum in (maxima | {"peak_gb": 12}).items() if not percent else ():
            report.add_target(key, figures[key], maximum, is_maximum=True)
    checksums = {figures["checksum"] for figures in report.parts.values()}
    if not arguments.skip_reference:
        checksums.add(compute_reference_checksum(run, arguments.warmup_steps + arguments.steps))
    if len(checksums) != 1:
        raise SystemExit(f"the final checksums differ: {sorted(checksums)}")


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=3)
    add = parser.add_argument
    add("--model", choices=MODELS, default="341m", help="a Llama")
    add("--cores", type=int, default=4, help="the peer gets this process's first ones")
    add("--stolen", type=int, nargs="+", default=[0, 25, 55], help="percent of each of those")
    add("--peer-mbit", type=float, default=1000, help="in each direction; 0 is unlimited")
    add("--optimizer", nargs="+", default=[], metavar="KEY=VALUE", help="[optimizer] settings")
    parser.set_defaults(warmup_steps=3, precision="int8")
    run_scenario("peer-load", parser, measure_peer_load)
