"""One machine: 16 peers with uneven pools, on uneven or equal links without delay or loss."""

import argparse

from benchmarks.harness.mesh import Deployment, measure_mesh
from benchmarks.harness.report import Report, create_parser, run_scenario
from benchmarks.harness.workloads import create_run
from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import parse_size
from burstmesh.model.engines import create_engine
from burstmesh.monitoring.timeline import TimelineEvent, read_timeline
from burstmesh.planning.hardware import Hardware, Lab
from burstmesh.planning.kernel_speed import measure_gflops
from burstmesh.planning.roofline import predict_step
from burstmesh.worker.planner import plan_memory

MODEL = {"layers": 48, "width": 160, "heads": 5, "vocab_size": 4096, "context_length": 128}
"""Each layer is one chunk, so there are enough chunks to divide among 16 owners."""
SEQUENCES = 32
WORKER_COUNTS = [8, 1, 6, 1, 5, 2, 4, 2, 4, 2, 3, 2, 3, 3, 3, 1]
WORKER_CPUS = 0.15
"""A shard then takes about twice as long as a gradient on the fastest link."""
WORKER_MEMORY = "512MiB"
UNSHAPED_MEGABITS_PER_S = 10_000
MEGABITS_PER_S = {
    "uneven": [200, 200, 100, 200, 200, 50, 150, 200, 50, 150, 200, 100, 100, 200, 150, 200],
    "equal": [200] * len(WORKER_COUNTS),
}


def measure_wan_local(arguments: argparse.Namespace, report: Report) -> None:
    run = create_run(arguments.directory, MODEL, SEQUENCES, arguments.engine, arguments.precision)
    for part in arguments.parts:
        rates = MEGABITS_PER_S[part]
        deployment = Deployment(
            worker_counts=WORKER_COUNTS,
            worker_memory=WORKER_MEMORY,
            worker_cpus=WORKER_CPUS,
            slow_peer_megabits_per_s=dict(enumerate(rates)),
            # Pools of a realistic size select this by themselves.
            pool_overrides={"topology": "relayed"},
        )
        figures = measure_mesh(arguments, run, deployment)
        print_plans(arguments, rates)
        figures["predicted_step_s"] = predict_step_seconds(run, rates)
        report.add_part(part, figures)
        error = abs(figures["predicted_step_s"] / figures["median_step_s"] - 1)
        report.add_target(f"error of the prediction, {part}", error, 0.25, is_maximum=True)


def print_plans(arguments: argparse.Namespace, rates: list[int]) -> None:
    """Print each step's duration, link estimates and last plan, from the peers' timelines."""
    directories = [arguments.directory / "mesh" / f"peer-{index}" for index in range(len(rates))]
    print("For each peer: estimated Mbit/s, shards/owned chunks. The heading has the true rates.")
    print("step      s" + "".join(f"{rate:>5}{'':6}" for rate in rates))
    started_at = None
    for step in range(1, arguments.warmup_steps + arguments.steps + 1):
        timelines = [read_timeline(directory, step) for directory in directories]
        times = [(event.name, event.unix_time) for events in timelines for event in events]
        started_at = started_at or min(time for name, time in times if name == "plan")
        applied_at = min(time for name, time in times if name == "apply")
        cells = "".join(f"{_format_plan(events):11}" for events in timelines)
        print(f"{step:4}{applied_at - started_at:7.2f}{cells}")
        started_at = applied_at


def _format_plan(events: list[TimelineEvent]) -> str:
    if not (plans := [event.fields for event in events if event.name == "plan"]):
        return ""
    plan, rate = plans[-1], plans[-1]["link_bytes_per_s"]
    estimate = round(rate * 8e-6) if rate else "-"
    return f"{estimate:>5} {plan['shard_count']}/{plan['owned_chunk_count']}"


def predict_step_seconds(run: RunConfig, rates: list[int]) -> float:
    """Return what `burstmesh plan` predicts."""
    hardware = Hardware(
        labs=list(map(Lab, WORKER_COUNTS, rates)),
        worker_gflops=WORKER_CPUS * measure_gflops(run),
        worker_megabits_per_s=UNSHAPED_MEGABITS_PER_S,
        worker_memory_bytes=parse_size(WORKER_MEMORY),
        worker_cpus=WORKER_CPUS,
    )
    engine = create_engine(run)
    memory_plan = plan_memory(run, engine, hardware.worker_memory_bytes)
    return predict_step(run, engine.layout, memory_plan, hardware).step_s


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=16)
    parts = list(MEGABITS_PER_S)
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts, help="what to run")
    run_scenario("wan-local", parser, measure_wan_local)
