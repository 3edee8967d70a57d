"""python -m tests.audit DIR [--seed N] [--seconds S] [--workload NAME] [--scenario NAME ...]

Exits with status 1 if the history in DIR/history.jsonl violates a promise, or if the checker
accepts a tampered copy of it. With --check-only, it checks the history of an earlier run.
"""

import argparse
import asyncio
import hashlib
import json
import re
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from tests.audit import faults, faulty_machines, paths, pipelined, soak, threads
from tests.audit.checker import find_violations, measure_growth
from tests.audit.faults import back_up_disk, inject_fault
from tests.audit.mesh import NAMES, WORKLOADS, Mesh, ProgressError
from tests.audit.processes import list_workers, read_process_file
from tests.audit.tampering import check_tampered_histories

SCENARIOS = {
    "short": faults.SCENARIOS,
    "long": paths.LONG_SCENARIOS,
    "wide": paths.WIDE_SCENARIOS,
    "evicting": paths.EVICTING_SCENARIOS,
    "threads": threads.SCENARIOS,
    "faulty": faulty_machines.SCENARIOS,
    "pipelined": pipelined.SCENARIOS,
    "soak": soak.SCENARIOS,
}
MESH_TYPES = {
    "threads": threads.ThreadedMesh,
    "faulty": faulty_machines.FaultyMesh,
    "pipelined": pipelined.PipelinedMesh,
    "soak": soak.SoakMesh,
}


async def export_model(mesh: Mesh, name: str) -> tuple[int, str]:
    """Return the exported step and the digest of its weights, or step -1 on failure."""
    output = mesh.directory / "export"
    match = re.search(r"step (\d+)", await mesh.run_command("export", name, "--output", output))
    if not match:
        return -1, ""
    return int(match[1]), hashlib.sha256((output / "model.safetensors").read_bytes()).hexdigest()


async def sample_resources(mesh: Mesh) -> None:
    while True:
        for name, process in mesh.processes.items():
            peaks = [
                int(match[1]) // 1024
                for pid in list_workers(process.pid)
                if (match := re.search(r"VmHWM:\s+(\d+)", read_process_file(pid, "status")))
            ]
            peak_mib, cap_mib = max(peaks, default=0), mesh.workload.memory_cap_mib
            mesh.record_event("memory", name=name, peak_mib=peak_mib, cap_mib=cap_mib)
        await asyncio.sleep(2)


async def run_scenarios(mesh: Mesh, scenarios, seconds: float) -> list[tuple[int, str]]:
    """Return the exports of running peers."""
    await mesh.start_processes()
    await mesh.wait_for_step(2)
    exports, queue, deadline = [], [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        queue = queue or mesh.random.sample(scenarios, len(scenarios))
        names = mesh.random.sample(NAMES, len(NAMES))
        for name in names:
            if not (mesh.directory / f"backup-{name}").exists() or mesh.random.random() < 0.3:
                back_up_disk(mesh, name)
            count = len(list((mesh.directory / name).glob("data/gradient-*")))
            mesh.record_event("disk", name=name, gradient_count=count)
        metrics = dict(
            zip(names, await asyncio.gather(*map(mesh.fetch_metrics, names)), strict=True)
        )
        if mesh.random.random() < 0.5:
            names.sort(key=lambda name: -metrics[name]["leader"])
        print(f"step {mesh.reported_step}: {queue[-1].__name__} {''.join(names)}", flush=True)
        await inject_fault(mesh, queue.pop(), names)
        await mesh.wait_for_step(mesh.reported_step + 2)
        if mesh.random.random() < 0.3:
            exports.append(await export_model(mesh, names[0]))
            if names[0] not in mesh.damaged_names:
                await mesh.run_command("verify", names[0])
    return exports


async def run_audit(mesh: Mesh, options: argparse.Namespace) -> None:
    await mesh.create_directories(options.seed + 2)
    sampler, exports = asyncio.create_task(sample_resources(mesh)), []
    scenarios = SCENARIOS[options.workload]
    scenarios = [s for s in scenarios if not options.scenario or s.__name__ in options.scenario]
    try:
        exports = await run_scenarios(mesh, scenarios, options.seconds)
        if options.workload == "soak":
            await inject_fault(mesh, faults.check_durability, mesh.random.sample(NAMES, len(NAMES)))
            await mesh.wait_for_step(mesh.reported_step + 2)
    except ProgressError as error:
        mesh.record_event("timeout", message=str(error))
    finally:
        sampler.cancel()
        await asyncio.gather(*(mesh.stop_process(n, signal.SIGTERM) for n in list(mesh.processes)))
        for name in NAMES:
            mesh.remove_vote_digest(name)
    mesh.record_totals()
    await asyncio.gather(*map(mesh.read_log, NAMES))
    for step, digest in [*sorted(exports), (mesh.reported_step, "")]:
        await mesh.run_command("reference", "run.toml", "--dir=reference", f"--until-step={step}")
        if digest:
            expected = (await export_model(mesh, "reference"))[1]
            mesh.record_event("export", step=step, digest=digest, expected=expected)
    await mesh.read_log("reference")
    names = sorted(set(NAMES) - mesh.damaged_names)
    await mesh.run_command("verify", "reference", *names, f"--recompute={mesh.reported_step}")


def check_history(path: Path) -> bool:
    """Print the history's counts and violations, and return whether it passes."""
    events = list(map(json.loads, path.read_text().splitlines()))
    steps = [event["step"] for event in events if event["kind"] == "step"]
    print(f"{max(steps, default=0)} steps in {events[-1]['time']:.0f} s")
    fault_counts = Counter(event["fault"] for event in events if event["kind"] == "fault")
    print("faults:", json.dumps(fault_counts, sort_keys=True))
    print(
        "stops:", dict(Counter(signal.Signals(e["signal"]).name for e in events if "signal" in e))
    )
    print("paths:", *(f"{e['path']}={e['count']}" for e in events if "path" in e and e["count"]))
    print("features:", *(f"{e['feature']}={e['count']}" for e in events if "feature" in e))
    print("observations:", json.dumps(Counter(event["kind"] for event in events), sort_keys=True))
    for growth in measure_growth(events):
        print(f"{growth.key} of {growth.name}: from {growth.early:g} to {growth.late:g}")
    violations = list(find_violations(events))
    rejections = {} if violations else check_tampered_histories(events)
    print("tampered copies rejected:", json.dumps(rejections))
    print(*violations, f"{len(violations)} violations", sep="\n")
    return not violations and all(rejections.values())


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("directory", type=Path, help="A directory that does not exist yet.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="Start scenarios for this long.")
    parser.add_argument("--workload", choices=WORKLOADS, default="short")
    parser.add_argument("--scenario", action="append", default=[])
    parser.add_argument("--check-only", action="store_true")
    options = parser.parse_args()
    names = sorted({scenario.__name__ for scenario in SCENARIOS[options.workload]})
    if not set(options.scenario) <= set(names):
        parser.error(f"the scenarios of --workload {options.workload} are {', '.join(names)}")
    directory = options.directory.resolve()
    if not options.check_only:
        # A shell's background job ignores SIGINT, and so would each peer until its imports end.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        directory.mkdir(parents=True)
        mesh_type = MESH_TYPES.get(options.workload, Mesh)
        mesh = mesh_type(directory, options.seed, WORKLOADS[options.workload])
        asyncio.run(run_audit(mesh, options))
    has_passed = check_history(directory / "history.jsonl")
    if has_passed and not options.check_only:
        for path in [*directory.glob("backup-*"), *directory.glob("*/data")]:
            shutil.rmtree(path)
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
