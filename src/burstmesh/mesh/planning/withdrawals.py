"""Keeps a lab out of a step that its withdrawal has restarted, since it may withdraw again."""

from collections.abc import Mapping

from burstmesh.mesh.messages import Heartbeat

EXCLUSION_AGE_RATIO = 4.0
"""The nth exclusion from a step lasts n times this multiple of the step's age at the withdrawal.

It expires because the other labs may have workers and still deliver nothing.
"""


class WithdrawalMonitor:
    def __init__(self) -> None:
        self._deadlines: dict[int, dict[str, dict[int, float]]] = {}
        """By step, lab and each epoch that its withdrawals have started: the exclusion's end."""

    def close_steps(self, first_step: int) -> None:
        self._deadlines = {step: d for step, d in self._deadlines.items() if step >= first_step}

    def record_epoch(self, step: int, heartbeat: Heartbeat, age_s: float, now: float) -> None:
        """`heartbeat` is the leader's. A withdrawal that covers no sum starts no epoch."""
        report = heartbeat.get_step_report(step)
        for name, epoch in report.holds.withdrawals:
            if epoch == report.epoch:
                deadlines = self._deadlines.setdefault(step, {}).setdefault(name, {})
                duration_s = (len(deadlines) + 1) * EXCLUSION_AGE_RATIO * age_s
                deadlines.setdefault(epoch, now + duration_s)

    def find_excluded_labs(self, step: int, peers: Mapping[str, Heartbeat], now: float) -> set[str]:
        """A lab with n times the cores of the others stays until its nth withdrawal.

        By then the withdrawals have cost about as much time as the others need without it.
        """
        labs = self._deadlines.get(step, {})
        names = {n for n in labs.keys() & peers.keys() if now < max(labs[n].values())}
        capacities = {name: heartbeat.pool.capacity for name, heartbeat in peers.items()}
        core_counts = {n: c.core_count if c.worker_count else 0 for n, c in capacities.items()}
        other_count = sum(count for name, count in core_counts.items() if name not in names)
        return {n for n in names if len(labs[n]) * other_count >= max(1, core_counts[n])}
