"""Renders a peer's status for a terminal."""

from datetime import timedelta

from msgspec.structs import replace
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from burstmesh.cli.work_tables import format_latency
from burstmesh.config.sizes import format_size
from burstmesh.monitoring.status import MemberStatus, PeerStatus, describe_route
from burstmesh.monitoring.step_metrics import CORE_USES

SEVERITY_STYLES = {"healthy": "green", "warning": "yellow", "error": "bold red"}


def render_status(status: PeerStatus) -> RenderableType:
    last_step = status.run_last_step or status.last_step  # An earlier release omits the first.
    share = f" ({status.step / last_step:.0%})" if last_step else ""
    headline, severity = status.describe_state()
    title = Text.assemble(
        (status.name, "bold"),
        f"  {status.role}  step {status.step:,} of {last_step:,}{share}  ",
        (headline, SEVERITY_STYLES[severity]),
    )
    summary = Table.grid(padding=(0, 2))
    summary.add_column(style="cyan", no_wrap=True)
    summary.add_column(overflow="fold")
    for label, text in _describe_status(status).items():
        summary.add_row(label, Text(text))
    members = Table(box=None, pad_edge=False, header_style="cyan")
    for header in ("Member", "Step", "Workers", "Shards", "Version", "State"):
        is_text = header in ("Member", "Version", "State")
        members.add_column(header, justify="left" if is_text else "right", overflow="fold")
    for member in status.members:
        counts = (member.step, member.worker_count, member.shard_count)
        cells = ("-" if count is None else f"{count:,}" for count in counts)
        version = Text(member.version or "-")
        members.add_row(member.name, *cells, version, _describe_member(member, status.leader))
    return Group(title, "", summary, "", members, "", _render_core_use(status.members))


def render_links(status: PeerStatus) -> RenderableType:
    table = Table(f"From {status.name} to", box=None, pad_edge=False, header_style="cyan")
    for header in ("Sent, Mbit/s", "Received, Mbit/s", "Round trip, ms", "Sent", "Received"):
        table.add_column(header, justify="right")
    table.add_column("Its capacity up/down, Mbit/s", justify="right")
    table.add_column("State", overflow="fold")
    table.add_column("Route", overflow="fold")
    for member in status.members:
        cells = ["-"] * 5
        if link := member.link:
            cells = [
                f"{link.sent_bytes_per_second * 8e-6:,.1f}",
                f"{link.received_bytes_per_second * 8e-6:,.1f}",
                "-" if link.round_trip_s is None else f"{link.round_trip_s * 1e3:,.1f}",
                format_size(link.sent_bytes),
                format_size(link.received_bytes),
            ]
        rates = (member.uplink_bytes_per_second, member.downlink_bytes_per_second)
        cells.append("/".join(f"{rate * 8e-6:,.1f}" if rate else "-" for rate in rates))
        if member.name != status.name:
            route = describe_route(member.relay, member.is_punched, member.punch_error)
            state = _describe_member(replace(member, relay=None), status.leader)
            table.add_row(member.name, *cells, state, Text(route if member.is_reachable else "-"))
    return table


def _render_core_use(members: list[MemberStatus]) -> Table:
    table = Table("Member", box=None, pad_edge=False, header_style="cyan")
    for header in ("Cores", *map(str.title, CORE_USES)):
        table.add_column(header, justify="right")
    for member in members:
        shares = member.core_shares
        cores = "-" if member.core_count is None else f"{member.core_count:,g}"
        cells = (f"{shares[use]:.0%}" if shares else "-" for use in CORE_USES)
        table.add_row(member.name, cores, *cells)
    return table


def _describe_status(status: PeerStatus) -> dict[str, str]:
    latest, pool = status.latest_step, status.pool
    waiting_for = status.waiting_for
    if status.state == "paused":
        waiting_for = f"nothing: paused at --until-step {status.last_step}"
    rows = {"Waiting for": f"{waiting_for} ({status.seconds_since_commit:.1f} s)"}
    rows |= {f"Step {step.step:,}": step.describe_progress() for step in status.open_steps}
    if status.loss is not None:
        held_out = ""
        if status.held_out_loss is not None:
            held_out = f", held-out {status.held_out_loss:.4f} at step {status.held_out_step}"
        rows |= {"Loss": f"{status.loss:.4f}{held_out}", "Checksum": f"{status.checksum:.16}"}
    if losses := status.held_out_losses:
        rows["Held-out"] = ", ".join(f"{name} {loss:.4f}" for name, loss in losses.items())
    if status.state == "training" and status.tokens_per_second:
        rows["Goodput"] = f"{status.tokens_per_second:,.0f} tokens/s"
        if status.remaining_s:
            rows["Goodput"] += f", {timedelta(seconds=round(status.remaining_s))} remaining"
    if latest and latest.is_timed:
        phases = ", ".join(f"{name} {value:.2f}" for name, value in latest.phase_seconds.items())
        rows["Last step"] = f"{latest.duration_s:.2f} s: {phases}"
    if pace := status.pace:
        rows |= {"Latency": format_latency(pace), "Pace set by": f"{pace.limit}: {pace.reason}"}
    rows["Workers"] = f"{_format_counts(pool['workers'])} ({pool['topology']})"
    if status.pool_limit and status.pool_limit.suspension:
        rows["Workers"] += f"; {status.pool_limit.suspension}"
    elif status.is_pool_idle:
        rows["Workers"] += "; released after pool.idle_timeout_s without a shard"
    if jobs := status.jobs:
        rows["Jobs"] = f"{jobs.running_count:,} running, {jobs.queued_count:,} queued"
        rows["Jobs"] += f" ({jobs.queue_reason})" if jobs.queue_reason else ""
        rows["Jobs"] += f"; backing off after: {jobs.error}" if jobs.error else ""
    if error := pool.get("audit_worker_error"):
        rows["Audits"] = f"the only host confirms its own results; no audit worker: {error}"
    rows["Pool events"] = _format_counts(
        {k: v for k, v in pool["counters"].items() if "bytes" not in k}
    )
    sent, received = format_size(status.sent_bytes), format_size(status.received_bytes)
    rows["Traffic"] = f"{sent} sent, {received} received"
    if count := status.approvals.unlogged_count:
        rows["Decisions"] = f"{count} of this lab's are not logged yet"
    if status.refusals:
        rows["Refused"] = "\n".join(f"{name}: {reason}" for name, reason in status.refusals.items())
    return rows | {"Dashboard": status.metrics_url, "Metrics": f"{status.metrics_url}/metrics"}


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items() if count) or "none"


def _describe_member(member: MemberStatus, leader: str | None) -> Text:
    if not member.is_reachable:
        return Text(f"unreachable: {member.error or 'no connection yet'}", "red")
    faults = f", hardware faults: {member.fault_count}" if member.fault_count else ""
    route = f", through relay {member.relay}" if member.relay else ""
    if batch := member.min_batch_sequences:
        faults += f", lagging: needs {member.shortfall}, or batch.sequences = {batch}"
    if not member.is_voting:
        return Text(f"not voting{route}{faults}", "yellow")
    role = "leader" if member.name == leader else "voting"
    return Text(f"{role}{route}{faults}", "yellow" if faults else "green")
