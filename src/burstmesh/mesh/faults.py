"""Collects the labs' reports of faults, and halts a peer whose run has diverged."""

import contextlib
import logging
from collections.abc import Mapping

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.mesh.divergence import Divergence
from burstmesh.mesh.loss_halt import LossHalt
from burstmesh.mesh.messages import FaultReport, Heartbeat

MAX_REPORTED_KEPT_STEPS = 64

logger = logging.getLogger(__name__)


class FaultMonitor:
    def __init__(self, context: MeshContext, decisions: DecisionTracker) -> None:
        halt = context.ports.on_divergence
        self.divergence = Divergence(context.runtime, context.consensus, halt)
        self.loss_halt = LossHalt(context.runtime, context.store.log, halt)
        self.member_kept_steps: dict[str, tuple[int, ...]] = {}
        """See `FaultReport.kept_steps`. They outlast the links of members that halt first."""
        self._context = context
        self._replica = context.replica
        self._decisions = decisions

    def start_step(self, run: RunConfig) -> None:
        self.divergence.start_step(self._replica.next_step_id)
        self.loss_halt.judge_step(run, self._replica.head.step)

    def handle_report(self, sender: str, report: FaultReport, previous: FaultReport | None) -> None:
        self.divergence.withdraw_failures(report.withdrawn_failures)
        self.divergence.add_failures(report.failures)
        self.member_kept_steps[sender] = report.kept_steps
        if previous and report.fault_count > previous.fault_count:
            logger.error("the machine of %s is faulty; it restores its state from disk", sender)

    def check_divergence(
        self, run: RunConfig, peers: Mapping[str, Heartbeat], accepted_step: int
    ) -> None:
        """`accepted_step` is the latest step for which one of `peers` holds a vote."""
        context, committed_step = self._context, self._replica.head.step
        self.divergence.check_step(context.membership.names, peers)
        if committed_step < context.settings.step_limit:
            others = (name for name in context.membership.names if name != context.settings.name)
            member_steps = [peers[name].committed_step if name in peers else -1 for name in others]
            if accepted_step > committed_step:
                member_steps.append(accepted_step)
            approved_lists = self._decisions.list_possible_lists()
            self.loss_halt.check_deadline(run, member_steps, approved_lists, peers)

    def build_report(self) -> FaultReport:
        return FaultReport(
            failures=self.divergence.failures,
            withdrawn_failures=self.divergence.withdrawn_failures,
            divergence_verdict=self.divergence.verdict,
            kept_steps=self._list_kept_steps(),
            fault_count=self._replica.fault_count,
        )

    def _list_kept_steps(self) -> tuple[int, ...]:
        if self.divergence.failures or self.loss_halt.verdict:
            with contextlib.suppress(InputError):
                steps = self._context.store.snapshots.list_all_steps()
                return tuple(steps[-MAX_REPORTED_KEPT_STEPS:])
        return ()
