"""The tables that `report` prints: each lab's work, the pace, and what ended the steps last."""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

from burstmesh.monitoring.pace import LIMITS_BY_RESOURCE, Pace
from burstmesh.monitoring.step_metrics import (
    CORE_USES,
    LabWork,
    LastPool,
    StepMetrics,
    compute_core_shares,
)

LISTED_ROW_COUNT = 10


def format_work_table(steps: Sequence[StepMetrics]) -> str:
    """Return each lab's totals over `steps`."""
    labs: defaultdict[str, list[LabWork]] = defaultdict(list)
    for step in steps:
        for name, work in step.labs.items():
            labs[name].append(work)
    shard_counts = Counter({name: sum(w.shard_count for w in labs[name]) for name in labs})
    duration_s = sum(s.duration_s for s in steps if any(w.core_seconds for w in s.labs.values()))
    rows = [["Lab", "Shards", "Share", "Worker GB-seconds", "Cores", *map(str.title, CORE_USES)]]
    for name, count in shard_counts.most_common():
        shares = compute_core_shares(labs[name])
        core_seconds = sum(work.core_seconds for work in labs[name])
        rows.append(
            [
                name,
                f"{count:,}",
                f"{count / max(1, shard_counts.total()):.1%}",
                f"{sum(work.worker_gb_seconds for work in labs[name]):,.0f}",
                f"{core_seconds / duration_s:,.1f}" if duration_s else "-",
                *(f"{shares[use]:.1%}" if shares else "-" for use in CORE_USES),
            ]
        )
    return format_table(f"Work in the {len(steps):,} steps that this peer saw:", rows, 1)


def format_latency(pace: Pace) -> str:
    phases = ", ".join(f"{name} {value:.2f}" for name, value in pace.latency_seconds.items())
    return f"{sum(pace.latency_seconds.values()):.2f} s from weights to commit: {phases}"


def format_pace_table(pace: Pace) -> str:
    header = [*map(str.title, LIMITS_BY_RESOURCE), "Sent, Mbit/s", "Received, Mbit/s"]
    rows = [["Lab", "Peer's busiest thread", *header]]
    for name, load in pace.labs.items():
        shares = (load.busy_shares.get(resource) for resource in LIMITS_BY_RESOURCE)
        rates = (load.sent_bytes_per_second, load.received_bytes_per_second)
        cells = ["-" if share is None else f"{share:.0%}" for share in shares]
        rows.append([name, load.peer_thread, *cells, *(f"{rate * 8e-6:,.1f}" for rate in rates)])
    lines = [
        f"Steps {pace.first_step:,} to {pace.last_step:,} took {pace.step_s:.2f} s each, "
        f"and {format_latency(pace)}",
        f"The pace is set by {pace.limit}: {_escape_text(pace.reason)}",
        format_table("The share of that time for which each resource was busy:", rows, 2),
    ]
    return "\n".join(lines)


def format_delay_tables(last_pools: Collection[LastPool]) -> str:
    """Return the latest steps, and the causes with the longest total delay in all steps."""
    header = ["Lab", "Machine", "Cause"]
    latest = sorted(last_pools, key=lambda pool: pool.step)[-LISTED_ROW_COUNT:]
    step_rows = [[p.lab, p.machine, p.cause, f"{p.step:,}", f"{p.delay_s:,.2f}"] for p in latest]
    delays: defaultdict[tuple[str, ...], list[float]] = defaultdict(list)
    for pool in last_pools:
        delays[pool.lab, pool.machine, pool.cause].append(pool.delay_s)
    longest = sorted(delays, key=lambda key: -sum(delays[key]))[:LISTED_ROW_COUNT]
    total_rows = [[*key, f"{len(delays[key]):,}", f"{sum(delays[key]):,.2f}"] for key in longest]
    tables = [
        ("What ended the latest steps last:", [[*header, "Step", "Delay, s"], *step_rows]),
        ("The longest delays in all steps:", [[*header, "Steps", "Delay, s"], *total_rows]),
    ]
    return "\n".join(format_table(title, rows, len(header)) for title, rows in tables)


def _escape_text(text: str) -> str:
    """Other machines choose some names, which must not control the terminal."""
    return text if text.isprintable() else ascii(text)


def format_table(title: str, rows: list[list[str]], text_column_count: int) -> str:
    rows = [list(map(_escape_text, row)) for row in rows]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = [
        "  ".join(
            cell.ljust(width) if index < text_column_count else cell.rjust(width)
            for index, (cell, width) in enumerate(zip(row, widths, strict=True))
        )
        for row in rows
    ]
    return "\n".join([title, *lines])
