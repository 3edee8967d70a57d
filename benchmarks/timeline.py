"""Print one line for each step in a peer's timeline, to show what limited the step.

Times are in seconds since the previous step's complete gradient. `ends` has the 10th, 50th and 90th
percentile and the maximum of the attempts' end times. `cpu` is their median CPU time. `last` has
the start, end and CPU time of the last ones. A pool event has its count, first and last times.
"""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np

from burstmesh.monitoring.timeline import DIRECTORY_NAME, TimelineEvent, read_timeline

OMITTED_EVENTS = {"attempt", "attempt_cancelled", "pool_done", "optimizer", "repeated_optimizer"}


def format_step(events: list[TimelineEvent], started_at: float, time_count: int) -> str:
    times = defaultdict(list)
    for event in events:
        times[event.name].append(f"{event.unix_time - started_at:.1f}")
    words = []
    if attempts := [event for event in events if event.name == "attempt"]:
        ends = np.percentile([a.unix_time - started_at for a in attempts], (10, 50, 90, 100))
        words.append("ends " + "/".join(f"{end:.1f}" for end in ends))
        words.append(f"cpu {np.median([a.fields.get('cpu_s', 0) for a in attempts]):.2f}")
        for last in attempts[-time_count:]:
            end_s = last.unix_time - started_at
            start_s, cpu_s = end_s - last.fields["duration_s"], last.fields.get("cpu_s", 0)
            words.append(f"last {start_s:.1f}-{end_s:.1f}/{cpu_s:.2f}")
    words += [f"{name} {times[name][-1]}" for name in ("pool_done", "apply") if name in times]
    for name in sorted({e.name for e in events if "track" in e.fields} - OMITTED_EVENTS):
        shown = times[name][:-time_count][:1] + times[name][-time_count:]
        words.append(f"{name} {len(times[name])}@{','.join(shown)}")
    return " ".join(words)


def print_steps(peer_directory: Path, first_step: int, time_count: int) -> None:
    names = (path.name for path in (peer_directory / DIRECTORY_NAME).iterdir())
    started_at = None
    for step in sorted(int(name) for name in names if name.isdecimal()):
        events = read_timeline(peer_directory, step)
        completions = [event.unix_time for event in events if event.name == "gradient_complete"]
        if completions and step >= first_step:
            print(f"{step}: {format_step(events, started_at or events[0].unix_time, time_count)}")
        started_at = max(completions, default=None)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--peer-directory", type=Path, default=Path("runs/benchmarks/mesh/peer-0"))
    add("--first-step", type=int, default=1)
    add("--times", type=int, default=3, help="how many times to print for each kind of event")
    arguments = parser.parse_args()
    print_steps(arguments.peer_directory, arguments.first_step, arguments.times)
