"""Holds or retracts this lab's sums when its pool, or the other labs, doubt them."""

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.cross_check import CrossCheck
from burstmesh.mesh.messages import CheckResult, Heartbeat
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.training.partial import StepId


class DoubtTracker:
    def __init__(self, context: MeshContext, driver: StepDriver) -> None:
        self.cross_check = CrossCheck(context.runtime)
        self._context = context
        self._driver = driver
        self._contribution = driver.contribution
        self._contribution.on_weights_digest = self._handle_weights_digest
        self._contribution.on_fault = self.handle_pool_fault
        self._is_pool_held = False

    def handle_pool_hold(self, is_held: bool) -> None:
        self._is_pool_held = is_held
        self._update_contribution()

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes) -> None:
        """`variant` names the amendable inputs, which labs may learn of at different times."""
        self._add_own_result(CheckResult("canary", StepId(step, variant), answer))

    def handle_pool_fault(self, description: str) -> None:
        """This machine has computed the pool's weights, and has judged its workers."""
        self.cross_check.discard_results()
        for step in self._driver.steps:
            if step.has_own_sums:
                self._driver.retract_step(step, "this peer restores its state after a fault")
        self._driver.repeat_failed_shards()
        self._context.replica.report_fault(description)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        self._compare_results(sender, heartbeat)
        self.check_results()

    def check_results(self) -> None:
        if description := self.cross_check.find_fault():
            self.handle_pool_fault(description)
        for number in self.cross_check.take_tied_steps():
            if step := self._driver.steps.find_step(number):
                self._driver.retract_step(step, "another lab contradicts a result of this peer")
        self._update_contribution()

    def _handle_weights_digest(self, step_id: StepId, digest: bytes) -> None:
        """The pool's `digest` comes first, since the other labs judge only the first result."""
        self._add_own_result(CheckResult("weights", step_id, digest))
        second_digest = self._context.replica.get_second_digest(step_id)
        if second_digest and second_digest != digest:
            self._add_own_result(CheckResult("weights", step_id, second_digest))

    def _add_own_result(self, result: CheckResult) -> None:
        """The pool may be the caller, so a fault is reported only in the next event."""
        self.cross_check.add_own_result(result)
        for name, heartbeat in self._context.neighbors.received.items():
            self._compare_results(name, heartbeat)
        self._update_contribution()
        if self._contribution.is_in_doubt:
            self._context.runtime.call_later(0, self.check_results)

    def _compare_results(self, name: str, heartbeat: Heartbeat) -> None:
        if name in self._context.membership.names:
            self.cross_check.compare_results(name, heartbeat.check_results)

    def _update_contribution(self) -> None:
        contribution = self._contribution
        contribution.is_suspended = bool(self.cross_check.failed_kinds)
        is_in_doubt = self._is_pool_held or bool(self.cross_check.list_disputed_kinds())
        if is_in_doubt != contribution.is_in_doubt:
            contribution.is_in_doubt = is_in_doubt
            self._context.runtime.call_later(0, self._driver.decide_step)
