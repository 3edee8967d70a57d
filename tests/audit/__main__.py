"""python -m tests.audit DIR [--seed N] [--seconds S] [--workload NAME] [--scenario NAME ...]

Exits with status 1 if the history in DIR/history.jsonl violates a promise.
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

from tests.audit import faults, faulty_machines, paths, threads
from tests.audit.checker import find_violations
from tests.audit.faults import back_up_disk, inject_fault
from tests.audit.mesh import NAMES, WORKLOADS, Mesh, ProgressError
from tests.audit.processes import list_workers, read_process_file

SCENARIOS = {
    "short": faults.SCENARIOS,
    "long": paths.LONG_SCENARIOS,
    "wide": paths.WIDE_SCENARIOS,
    "evicting": paths.EVICTING_SCENARIOS,
    "threads": threads.SCENARIOS,
    "faulty": faulty_machines.SCENARIOS,
}
MESH_TYPES = {"threads": threads.ThreadedMesh, "faulty": faulty_machines.FaultyMesh}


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
    await asyncio.gather(mesh.start_pilot(), *map(mesh.start_peer, NAMES))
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


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("directory", type=Path, help="A directory that does not exist yet.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="Start scenarios for this long.")
    parser.add_argument("--workload", choices=WORKLOADS, default="short")
    parser.add_argument("--scenario", action="append", default=[])
    options = parser.parse_args()
    names = sorted({scenario.__name__ for scenario in SCENARIOS[options.workload]})
    if not set(options.scenario) <= set(names):
        parser.error(f"the scenarios of --workload {options.workload} are {', '.join(names)}")
    directory = options.directory.resolve()
    directory.mkdir(parents=True)
    mesh_type = MESH_TYPES.get(options.workload, Mesh)
    asyncio.run(run_audit(mesh_type(directory, options.seed, WORKLOADS[options.workload]), options))
    events = list(map(json.loads, (directory / "history.jsonl").read_text().splitlines()))
    fault_counts = Counter(event["fault"] for event in events if event["kind"] == "fault")
    print("faults:", json.dumps(fault_counts, sort_keys=True))
    print("paths:", *(f"{e['path']}={e['count']}" for e in events if e.get("count")))
    print("observations:", json.dumps(Counter(event["kind"] for event in events), sort_keys=True))
    violations = list(find_violations(events))
    print(*violations, f"{len(violations)} violations", sep="\n")
    if not violations:
        for path in [*directory.glob("backup-*"), *directory.glob("*/data")]:
            shutil.rmtree(path)
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
