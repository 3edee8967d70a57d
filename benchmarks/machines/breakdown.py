"""Print where the time of a run on separate machines went, as Markdown tables.

RUN has the results directories of all peers and hosts. Times are seconds since the median peer
began the step, averaged over the steps.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.machines.records import Sample, read_records
from burstmesh.monitoring.timeline import TimelineEvent, read_timeline
from burstmesh.testbed.worker_events import LOG_NAME, read_events

TICK_S = 0.25
HOST_PHASES = ("weights_received", "attempt")
PEER_PHASES = ("pool_done", "gradient_complete", "optimizer", "commit")
COMPUTE_EVENTS = ("attempt", "attempt_cancelled")
WAITS_BY_END_EVENT = {
    "pool_done": "other labs' pools",
    "gradient_complete": "the exchange",
    "commit": "the update and the vote",
}

Values = NDArray[np.float64]


class RunRecords:
    def __init__(self, directory: Path) -> None:
        self.samples = {
            path.parent.name: read_records(path, Sample)
            for path in directory.glob("*/samples.jsonl")
        }
        self.peers = sorted(name for name in self.samples if name.startswith("peer-"))
        self.labs_by_host: dict[str, str] = {}
        self.events: defaultdict[tuple[int, str, str], list[TimelineEvent]] = defaultdict(list)
        """By step, machine and event name. A host's events are also those of its peer."""
        hosts_by_worker = {
            event.worker_id: path.parent.name
            for path in directory.glob(f"*/{LOG_NAME}")
            for event in read_events(path)
        }
        for peer in self.peers:
            for path in (directory / peer).glob("timeline/[0-9]*"):
                for event in read_timeline(directory / peer, int(path.name)):
                    self.events[int(path.name), peer, event.name].append(event)
                    if host := hosts_by_worker.get(event.fields.get("track", "")):
                        self.labs_by_host[host] = peer
                        self.events[int(path.name), host, event.name].append(event)
        self.steps = sorted({step for step, _, _ in self.events})

    def get_end_times(self, step: int, name: str) -> dict[str, float]:
        """Return when each machine finished a phase. A restart or a new cache repeats a start."""
        select = min if name in ("step_start", "weights_received") else max
        return {
            machine: select(event.unix_time for event in events)
            for machine in (self.labs_by_host if name in HOST_PHASES else self.peers)
            if (events := self.events.get((step, machine, name)))
        }

    def get_percentile(self, step: int, name: str, percent: float) -> float:
        times = list(self.get_end_times(step, name).values())
        return float(np.percentile(times, percent, method="inverted_cdf")) if times else np.inf

    def get_increases(self, machine: str, field: str, times: Sequence[float] | Values) -> Values:
        samples = self.samples[machine]
        values = [getattr(sample, field) for sample in samples]
        return np.diff(np.interp(times, [sample.time for sample in samples], values))


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    cells = [[f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in r] for r in rows]
    lines = (f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *cells])
    return "\n".join(lines)


def summarize_phases(run: RunRecords, steps: range) -> list[tuple[str, float, float, float, float]]:
    rows = []
    for name in (*HOST_PHASES, *PEER_PHASES):
        median_s, percentile_90_s, last_s = (
            float(np.mean([
                run.get_percentile(step, name, percent) - run.get_percentile(step, "step_start", 50)
                for step in steps
            ]))
            for percent in (50, 90, 100)
        )  # fmt: skip
        rows.append((name, median_s, percentile_90_s, last_s, last_s - percentile_90_s))
    return rows


def list_attempt_spans(run: RunRecords, host: str, name: str) -> list[tuple[float, float, float]]:
    """Return the start, end and CPU time of the events `name` of `host` in all steps."""
    events = (event for step in run.steps for event in run.events.get((step, host, name), ()))
    return [
        (event.unix_time - event.fields["duration_s"], event.unix_time, event.fields["cpu_s"])
        for event in events
    ]


def classify_waits(run: RunRecords, host: str, times: Values, ends: dict) -> NDArray[np.object_]:
    """Return what the idle cores of `host` waited for at each of `times`. Later rules override."""
    lab, waits = run.labs_by_host[host], np.full(len(times), "the next step", dtype=object)
    for step in reversed(run.steps):
        for name, wait in reversed(WAITS_BY_END_EVENT.items()):
            waits[times < ends[step, name, "mesh"]] = wait
        waits[times < ends[step, "pool_done"].get(lab, 0)] = "other hosts of its lab, and its sum"
    for name in COMPUTE_EVENTS:
        for start_time, end_time, _ in list_attempt_spans(run, host, name):
            waits[(start_time <= times) & (times < end_time)] = "its own running attempts"
    for step in run.steps:
        start_time = ends[step, "step_start"].get(lab, np.inf)
        waits[(start_time <= times) & (times < ends[step, "weights_received"].get(host, 0))] = (
            "weights"
        )
    for step in run.steps[1:]:
        if lab not in ends[step, "pool_done"]:
            start_time, end_time = (ends[s, "commit", "mesh"] for s in (step - 1, step))
            waits[(start_time <= times) & (times < end_time)] = "shards for its lab"
    return waits


def divide_core_time(run: RunRecords, steps: range) -> tuple[Counter[str], Counter[str]]:
    """Return the hosts' and the peers' core-seconds until 90% of the hosts finished each step."""
    ends: dict = {}
    for step in run.steps:
        for name in ("step_start", "weights_received", "pool_done"):
            ends[step, name] = run.get_end_times(step, name)
        for name in WAITS_BY_END_EVENT:
            ends[step, name, "mesh"] = run.get_percentile(
                step, name, 100 if name == "pool_done" else 50
            )
    hosts, peers = Counter(), Counter()
    for step in steps:
        start_time = run.get_percentile(step, "step_start", 50)
        edges = np.arange(start_time, run.get_percentile(step, "attempt", 90) + TICK_S, TICK_S)
        for machine in (*run.labs_by_host, *run.peers):
            user, kernel, role, idle, io_wait, stolen = (
                run.get_increases(machine, f"{state}_cpu_s", edges)
                for state in ("user", "kernel", "role", "idle", "io_wait", "stolen")
            )
            seconds = peers if machine in run.peers else hosts
            seconds["other work of burstmesh"] += role.sum()
            seconds["kernel and other processes"] += (user + kernel - role).sum()
            seconds["waiting for a disk"] += io_wait.sum()
            seconds["taken by the hypervisor"] += stolen.sum()
            if machine in run.peers:
                seconds["idle"] += (idle - io_wait).sum()
                continue
            for name in COMPUTE_EVENTS:
                for begin, end, cpu_s in list_attempt_spans(run, machine, name):
                    overlap_s = max(0, min(end, edges[-1]) - max(begin, edges[0]))
                    window_cpu_s = cpu_s * overlap_s / max(end - begin, 1e-9)
                    seconds[f"computing: {name}"] += window_cpu_s
                    seconds["other work of burstmesh"] -= window_cpu_s
            waits = classify_waits(run, machine, edges[:-1], ends)
            for wait in set(waits):
                seconds[f"idle, waiting for {wait}"] += (idle - io_wait)[waits == wait].sum()
    return hosts, peers


def describe_last_pool(run: RunRecords, step: int) -> tuple[object, ...]:
    ends, start_time = (
        run.get_end_times(step, "pool_done"),
        run.get_percentile(step, "step_start", 50),
    )
    lab = max(ends, key=ends.__getitem__)
    attempts = run.events[step, lab, "attempt"]
    shard_count = sum(len(attempt.fields["shards"]) for attempt in attempts)
    stolen_s, disk_s = (
        float(run.get_increases(lab, field, [start_time, ends[lab]])[0]) / (ends[lab] - start_time)
        for field in ("stolen_cpu_s", "disk_busy_s")
    )
    return (
        step,
        lab,
        run.get_percentile(step, "pool_done", 50) - start_time,
        attempts[-1].unix_time - start_time,
        ends[lab] - start_time,
        shard_count,
        sum(attempt.fields["cpu_s"] for attempt in attempts) / shard_count,
        len(run.events[step, lab, "retry"]),
        stolen_s,
        f"{disk_s:.1%}",
    )


def format_breakdown(run: RunRecords, steps: range) -> str:
    phase_header = ("Last event", "Half, s", "90%, s", "Last, s", "Tail, s")
    tables = [format_table(phase_header, summarize_phases(run, steps))]
    for machines, seconds in zip(("Hosts", "Peers"), divide_core_time(run, steps), strict=True):
        rows = [(use, f"{s / seconds.total():.1%}") for use, s in seconds.most_common()]
        tables.append(format_table((f"{machines}' core time", "Share"), rows))
    pool_header = (
        *("Step", "Last pool", "Median pool, s", "Its last attempt, s", "Its sum, s"),
        *("Its shards", "CPU s a shard", "Retries", "Peer's stolen cores", "Peer's disk busy"),
    )
    tables.append(format_table(pool_header, (describe_last_pool(run, step) for step in steps)))
    return "\n\n".join(tables)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, metavar="RUN")
    parser.add_argument("first_step", type=int)
    parser.add_argument("last_step", type=int)
    arguments = parser.parse_args()
    step_range = range(arguments.first_step, arguments.last_step + 1)
    print(format_breakdown(RunRecords(arguments.run), step_range))
