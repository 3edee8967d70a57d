"""The `ddp` role. Its gloo backend has no authentication or encryption."""

import argparse
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.baselines.runner import ENVIRONMENT
from benchmarks.baselines.settings import Settings, Tuning
from benchmarks.harness.report import parse_settings
from benchmarks.harness.workloads import MODELS
from benchmarks.machines import processes, records
from benchmarks.machines.bundle import load_bundle
from burstmesh.config.members import parse_address
from burstmesh.config.toml import convert_table
from burstmesh.data.parallel import get_core_count
from burstmesh.errors import InputError

DDP_WARMUP_STEPS = 1


def run_ddp(arguments: argparse.Namespace) -> None:
    """Run host `--index`'s ranks of fault-free DDP on one lab's hosts. Host 0 logs the steps."""
    bundle = load_bundle(arguments.bundle)
    rank_count = bundle.host_counts[0] * arguments.processes
    if not arguments.rendezvous:
        raise InputError("ddp needs --rendezvous HOST:PORT, an address of host 0")
    if arguments.ddp_sequences % rank_count:
        raise InputError(f"{rank_count} ranks do not divide --ddp-sequences")
    threads = arguments.threads or max(1, get_core_count() // arguments.processes)
    table = parse_settings(arguments.tuning) | {"threads": threads}
    label_parts = [f"{arguments.processes}x{threads}", f"devices={arguments.gloo_devices}"]
    label = ",".join([*label_parts, *arguments.tuning])
    results = records.create_empty_directory(arguments.results / f"ddp-{label}-{arguments.index}")
    settings = Settings(
        directory=str(results),
        shape=MODELS[bundle.model],
        token_file=str(arguments.bundle / "corpus/part-0.bin"),
        replica_count=rank_count,
        replica_sequences=arguments.ddp_sequences // rank_count,
        tuning=convert_table(table, Tuning, Path("--tuning")),
        last_step=DDP_WARMUP_STEPS + arguments.ddp_steps,
    )
    records.append_record(results / "settings.jsonl", settings)
    host, port = parse_address(arguments.rendezvous)
    environment = ENVIRONMENT | {
        "GLOO_SOCKET_IFNAME": ",".join([arguments.interface] * arguments.gloo_devices),
        "OMP_NUM_THREADS": str(threads),
        "TORCHINDUCTOR_COMPILE_THREADS": str(threads),
        "MASTER_ADDR": host,
        "MASTER_PORT": str(port),
        "WORLD_SIZE": str(rank_count),
    }
    command = [sys.executable, "-m", "benchmarks.baselines", "ddp"]
    command.append(msgspec.json.encode(settings).decode())
    output_path, first_rank = results / "output.log", arguments.index * arguments.processes
    sampler = processes.Sampler(results, arguments.interface)
    deadline = time.monotonic() + arguments.time_limit
    with ExitStack() as stack:
        ranks = [
            stack.enter_context(
                processes.run_child(command, output_path, environment | {"RANK": str(rank)})
            )
            for rank in range(first_rank, first_rank + arguments.processes)
        ]
        while any(rank.poll() != 0 for rank in ranks) and time.monotonic() < deadline:
            time.sleep(processes.SAMPLE_INTERVAL_S)
            sampler.record_sample()
            for rank in ranks:
                processes.check_child(rank, output_path)
