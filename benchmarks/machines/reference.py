"""The `rate` and `reference` roles: `burstmesh reference` on all cores of one machine."""

import argparse
import shutil
import time
from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from benchmarks.harness.workloads import build_reference_command
from benchmarks.machines import processes, records
from benchmarks.machines.bundle import load_bundle, load_bundle_run
from burstmesh.config.run import RunConfig
from burstmesh.data.parallel import get_core_count
from burstmesh.storage.reader import StepReader, StepSummary

RATE_SEQUENCES_PER_CORE = 6
"""More sequences dilute the serial update, which lowers the rate, and take longer."""
RATE_STEP_COUNT = 2
"""The first step includes start-up, and is not timed."""


def run_rate(arguments: argparse.Namespace) -> None:
    """Record this machine's rate, from a run of the bundle's model with a small batch."""
    run, core_count = load_bundle_run(arguments.bundle), get_core_count()
    sequences = RATE_SEQUENCES_PER_CORE * core_count
    run = replace(run, batch=replace(run.batch, sequences=sequences))
    results = records.create_empty_directory(arguments.results / f"rate-{arguments.index}")
    for earlier, later in pairwise(_train_reference(arguments, run, RATE_STEP_COUNT)):
        tokens_per_s = later.tokens / (later.committed_at - earlier.committed_at)
        rate = records.ReferenceRate(tokens_per_s, sequences, core_count)
        records.append_record(results / "rates.jsonl", rate)


def run_reference(arguments: argparse.Namespace) -> None:
    """Record the checksums of as many of the bundle's steps as fit in `--time-limit`."""
    run, last_step = load_bundle_run(arguments.bundle), load_bundle(arguments.bundle).last_step
    results = records.create_role_directory(arguments, f"reference-{arguments.index}")
    for summary in _train_reference(arguments, run, last_step):
        records.append_record(results / "commits.jsonl", records.Commit(summary))


def _train_reference(
    arguments: argparse.Namespace, run: RunConfig, last_step: int
) -> Iterator[StepSummary]:
    parent = records.create_empty_directory(arguments.directory / f"reference-{arguments.index}")
    directory, output_path = parent / "run", parent / "output.log"
    reader, step = StepReader(directory), 0
    deadline = time.monotonic() + arguments.time_limit
    try:
        command = build_reference_command(directory, run, last_step)
        with processes.run_child(command, output_path) as process:
            while step < last_step and time.monotonic() < deadline:
                time.sleep(processes.POLL_INTERVAL_S)
                processes.check_child(process, output_path)
                for summary in reader.read_new_steps():
                    step = summary.step
                    yield summary
    finally:
        shutil.rmtree(parent)
