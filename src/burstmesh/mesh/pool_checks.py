"""Responds to the faults that this lab's pool, or the other labs, find in its machines."""

from collections.abc import Collection

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.cross_check import CrossCheck
from burstmesh.mesh.messages import CheckResult, Heartbeat, RepetitionMismatch
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet


class PoolChecks:
    def __init__(self, context: MeshContext, pool: WorkerPool, driver: StepDriver) -> None:
        self.cross_check = CrossCheck(context.runtime)
        self._context, self._pool, self._driver = context, pool, driver
        self._contribution = driver.contribution
        self._contribution.on_weights_digest = self._handle_weights_digest
        driver.tokens.on_fault = self.handle_pool_fault

    def is_canary_disputed(self) -> bool:
        return self.cross_check.is_disputed("canary")

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes) -> None:
        """`variant` names the amendable inputs, which labs may learn of at different times."""
        self._add_own_result(CheckResult("canary", StepId(step, variant), answer))

    def handle_pool_quarantine(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """Retract the sums of `delivered_steps`. Nothing waits for that, so it may be too late."""
        self._driver.retract_sums(delivered_steps, f"host {host_names} is quarantined")
        self._driver.repeat_failed_shards()

    def handle_pool_fault(self, description: str) -> None:
        """This machine has computed the pool's weights, and has checked its workers."""
        self.cross_check.discard_results()
        for step in self._driver.steps:
            if step.has_own_sums:
                self._driver.retract_step(step, "this peer restores its state after a fault")
        self._driver.repeat_failed_shards()
        self._context.replica.report_fault(description)

    def handle_mismatch(self, mismatch: RepetitionMismatch) -> None:
        step, (start, stop) = mismatch.step, mismatch.shards
        reason = f"computed shards {start} to {stop - 1} of step {step} unlike another host"
        shards = ShardSet.from_range(start, stop)
        self._pool.quarantine_producers(
            step, shards, mismatch.gradient_index, mismatch.is_repetition, reason
        )

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        self._compare_results(sender, heartbeat)
        self.check_results()

    def check_results(self) -> None:
        if description := self.cross_check.find_fault():
            self.handle_pool_fault(description)
        if description := self.cross_check.take_canary_fault():
            self._pool.quarantine_peer_machine(description)
        for number in self.cross_check.take_tied_steps():
            if step := self._driver.steps.find_step(number):
                self._driver.retract_step(step, "another lab contradicts this peer's weights")
        self._update_contribution()

    def _handle_weights_digest(self, step_id: StepId, digest: bytes) -> None:
        """The pool's `digest` comes first, since the other labs compare only the first result."""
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
        if self.cross_check.is_disputed(result.kind):
            self._context.runtime.call_later(0, self.check_results)

    def _compare_results(self, name: str, heartbeat: Heartbeat) -> None:
        if name in self._context.membership.names:
            self.cross_check.compare_results(name, heartbeat.check_results)

    def _update_contribution(self) -> None:
        contribution, is_disputed = self._contribution, self.cross_check.is_disputed("weights")
        contribution.is_suspended = self.cross_check.has_failed_weights
        if is_disputed != contribution.are_weights_disputed:
            contribution.are_weights_disputed = is_disputed
            self._context.runtime.call_later(0, self._driver.decide_step)
