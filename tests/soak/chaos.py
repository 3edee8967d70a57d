"""Sixteen peers under load and `standard` worker faults, with a random schedule of peer faults.

Usage: python -m tests.soak.chaos DIRECTORY [--faults 200] [--seed 1] [--peers 16] [--workers 2]

With more than 16 workers a peer, pools relay and reduce, and most faults hit them.
"""

import argparse
import json
import random
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any, get_args

from burstmesh.testbed.history import History
from burstmesh.testbed.schedule import KillPoint, Split, get_fault_kind
from burstmesh.testbed.worker_events import count_faults, read_events
from tests.support.meshes import STANDARD_TABLE, run_schedule
from tests.support.runs import write_run

Table = dict[str, Any]


def draw_split(generator: random.Random, peer_count: int, side_size: int) -> Table:
    order = generator.sample(range(peer_count), peer_count)
    return {"kind": "split", "sides": [order[:side_size], order[side_size:]]}


def draw_transient_fault(generator: random.Random, peer_count: int) -> Table:
    """Return a fault that leaves every disk intact and ends after a time."""
    count = generator.choice(
        [1, 1, 1, 2, min(3, peer_count - 1), (peer_count - 1) // 2, peer_count // 2 + 1]
    )
    peers = generator.sample(range(peer_count), count)
    others = [index for index in range(peer_count) if index not in peers]
    candidates = [
        {"kind": "kill", "peers": peers},
        {"kind": "kill", "peers": peers, "reboot": True},
        {"kind": "kill", "peers": peers, "signal": generator.choice(["TERM", "INT"])},
        {"kind": "pause", "peers": peers},
        {"kind": "full_disk", "peers": peers},
        {"kind": "cut", "links": [[peer, other] for peer in peers for other in others]},
        {"kind": "cut", "links": [[other, peer] for peer in peers for other in others]},
        {"kind": "cut", "links": [[peers[0], others[0]], [others[0], peers[0]]]},
        draw_split(generator, peer_count, generator.randint(1, peer_count // 2)),
        {"kind": "clock_jump", "peers": peers, "offset_s": generator.randint(-(10**8), 10**8)},
    ]
    return generator.choice(candidates) | {"duration_s": round(generator.uniform(1.2, 4), 1)}


def draw_episode(generator: random.Random, peer_count: int) -> list[Table]:
    """Return faults that start on a recovered mesh, and stay within the tolerated bad disks."""
    peers = generator.sample(range(peer_count), generator.randint(1, 3 if peer_count >= 7 else 1))
    kill = {"kind": "kill", "peers": peers}
    point = generator.choice([name for name in get_args(KillPoint) if name != "catch_up"])
    transient = [draw_transient_fault(generator, peer_count) for _ in range(3)]
    episodes: list[list[Table]] = [
        [transient[0], transient[1] | {"overlaps": True, "delay_s": 0.5}, transient[2]],
        [kill | {"peers": peers[:1], "point": point}, transient[0]],
        [kill | {"disk": generator.choice(["wipe", "corrupt", "restore"])}, transient[0]],
        [kill | {"disk": "wipe"}, kill | {"point": "catch_up"}],
        [{"kind": "pool", "peers": list(range(peer_count)), "action": "kill", "fraction": 0.7}],
        [kill | {"peers": list(range(peer_count)), "reboot": generator.random() < 0.5}],
    ]
    first, *rest = generator.choices(episodes, [8, 6, 4, 1, 1, 1])[0]
    return [first | {"waits_for_recovery": True, "delay_s": generator.random()}, *rest]


def draw_pool_fault(generator: random.Random, peer_count: int) -> Table:
    return {
        "kind": "pool",
        "peers": list(range(peer_count)),
        "action": generator.choice(["kill", "pause", "slow"]),
        "fraction": generator.choice([0.05, 0.2, 0.7]),
        "waits_for_recovery": True,
        "delay_s": generator.uniform(2, 3),
        "duration_steps": 2,
    }


def build_faults(
    generator: random.Random, peer_count: int, worker_count: int, fault_count: int
) -> list[Table]:
    settled, half = {"step": 5, "waits_for_recovery": True}, peer_count // 2
    faults = [
        {"kind": "backup", "peers": list(range(peer_count)), **settled},
        draw_split(generator, peer_count, half) | {"duration_s": 30, **settled},
        draw_split(generator, peer_count, half + 1) | {"duration_steps": 20, **settled},
    ]
    while sum(fault["kind"] not in ("backup", "pool") for fault in faults) < fault_count:
        faults += draw_episode(generator, peer_count)
        if worker_count > 16:
            faults += [draw_pool_fault(generator, peer_count) for _ in range(3)]
    return faults


def summarize_history(history: History) -> Table:
    first_times: dict[int, float] = {}
    for seen in history.observations:
        first_times.setdefault(seen.step, seen.time)
    gaps_s = [later - earlier for earlier, later in pairwise(sorted(first_times.values()))]
    splits = [
        {
            "sizes": list(map(len, record.fault.sides)),
            "new_steps": [
                max(record.end_steps[peer] for peer in side) - record.start_step
                for side in record.fault.sides
            ],
            "explanation": record.explanations.get(0),
        }
        for record in history.faults[:3]
        if isinstance(record.fault, Split)
    ]
    kinds = Counter(get_fault_kind(record.fault) for record in history.faults)
    return {
        "steps": history.last_step,
        "faults": kinds,
        "pool_counters": max((record.pool_counters for record in history.faults), key=len),
        "first_splits": splits,
        "longest_gaps_s": [round(gap_s, 1) for gap_s in sorted(gaps_s)[-5:]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for name, default in {"faults": 200, "seed": 1, "peers": 16, "workers": 2}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    batch = {"sequences": options.peers * options.workers + 5}
    run_path = write_run(options.directory, steps=10**6, batch=batch)
    faults = build_faults(
        random.Random(options.seed), options.peers, options.workers, options.faults
    )
    schedule = {"seed": options.seed, "workers": STANDARD_TABLE, "faults": faults}
    schedule["steps_after_faults"] = 20
    started_at = time.monotonic()
    sizes = ["--peers", options.peers, "--workers", options.workers]
    history = run_schedule(run_path, options.directory, schedule, *sizes, timeout_s=7200)
    paths = options.directory.glob("mesh/peer-*/workers.jsonl")
    counts = count_faults(event for path in paths for event in read_events(path))
    figures = {"worker_kills": counts.kills, "seconds": round(time.monotonic() - started_at)}
    print(json.dumps(summarize_history(history) | figures))


if __name__ == "__main__":
    main()
