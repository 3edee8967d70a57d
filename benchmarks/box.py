"""One machine with 32 cores: 4 peers with 7 one-core workers each, against other systems."""

import argparse
import contextlib
import shutil
import time

import msgspec

from benchmarks.baselines.environments import find_python
from benchmarks.baselines.runner import SystemRun
from benchmarks.baselines.settings import Settings, Tuning
from benchmarks.harness.accounting import create_cgroup
from benchmarks.harness.mesh import Deployment, get_standard_faults, measure_mesh
from benchmarks.harness.report import Report, create_parser, parse_settings, run_scenario
from benchmarks.harness.workloads import MODELS, create_run, prepare_corpus
from burstmesh.testbed.worker_faults import WorkerFaults

SHAPE = MODELS["30m"]
SEQUENCES_PER_WORKER = 4
QUICK_RESTART = Tuning(compiled=False, fused_attention=True, microbatch_sequences=4)
OTHER_SYSTEMS = {
    # part: (system, whether it also runs under faults, its best settings)
    "ddp": ("ddp", False, Tuning()),
    "torchrun": ("ddp", True, msgspec.structs.replace(QUICK_RESTART, checkpoint=True)),
    "torchft": ("torchft", True, QUICK_RESTART),
    "hivemind": ("hivemind", True, QUICK_RESTART),
}
PARTS = ["fault-free", "delayed", "standard", *OTHER_SYSTEMS]


def measure_other_system(arguments: argparse.Namespace, report: Report, part: str) -> None:
    system, has_faults, tuning = OTHER_SYSTEMS[part]
    directory = arguments.directory / part
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    settings = Settings(
        directory=str(directory),
        shape=SHAPE,
        token_file=str(prepare_corpus(arguments.directory, SHAPE["vocab_size"]) / "part-0.bin"),
        replica_count=arguments.peers * arguments.workers,
        replica_sequences=SEQUENCES_PER_WORKER,
        tuning=msgspec.structs.replace(tuning, **parse_settings(arguments.tuning)),
    )
    python = find_python(system, arguments.directory)
    started_at = time.time()
    with (
        create_cgroup() as cgroup,
        contextlib.closing(SystemRun(system, python, settings, cgroup)) as system_run,
    ):
        system_run.warm_up(arguments.warmup_steps)
        startup = {"startup_s": time.time() - started_at}
        step_count = min(arguments.steps, 4) if has_faults else arguments.steps
        figures = system_run.measure_steps(
            step_count, arguments.timeout, WorkerFaults(), arguments.seed
        )
        if has_faults:
            # The kill timers follow this system's own, longer step, so it is killed less often.
            startup["fault_free_tokens_per_s"] = figures["tokens_per_s"]
            faults = get_standard_faults(arguments, figures)
            figures = system_run.measure_steps(
                arguments.steps, arguments.timeout, faults, arguments.seed
            )
    (directory / "checkpoint.pt").unlink(missing_ok=True)
    report.add_part(part, figures | startup)


def measure_box(arguments: argparse.Namespace, report: Report) -> None:
    worker_counts = [arguments.workers] * arguments.peers
    sequences = SEQUENCES_PER_WORKER * sum(worker_counts)
    for part in arguments.parts:
        if part in OTHER_SYSTEMS:
            measure_other_system(arguments, report, part)
            continue
        faults = WorkerFaults()
        if part == "standard":
            faults = get_standard_faults(arguments, report.parts.get("fault-free"))
        optimizer: dict[str, object] = {"gradient_delay": int(part == "delayed")}
        settings = (arguments.engine, arguments.precision, optimizer)
        run = create_run(arguments.directory, SHAPE, sequences, *settings)
        deployment = Deployment(worker_counts=worker_counts, faults=faults)
        report.add_part(part, measure_mesh(arguments, run, deployment))
    report.add_goodput_target("fault-free", "ddp", 1.8 if arguments.precision == "int8" else 1.5)
    report.add_goodput_target("delayed", "ddp", 2.2)
    report.add_goodput_target("standard", "fault-free", 0.9)
    for part in ("torchrun", "torchft", "hivemind"):
        report.add_goodput_target("standard", part, 2.0)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=20)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS, help="what to run")
    parser.add_argument("--peers", type=int, default=4, help="the number of peers")
    parser.add_argument("--workers", type=int, default=7, help="for each peer")
    parser.add_argument("--timeout", type=float, default=180, help="seconds for another system")
    parser.add_argument("--tuning", nargs="+", default=[], help="KEY=VALUE for other systems")
    run_scenario("box", parser, measure_box)
