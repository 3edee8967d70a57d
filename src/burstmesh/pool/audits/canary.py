"""Computes each step's canary on the peer, and quarantines the hosts that get another answer."""

import logging
import math
from collections.abc import Callable
from functools import partial
from typing import TypeAlias

from burstmesh.config.run import Precision
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.listener import PoolListener
from burstmesh.pool.quarantine import HostMonitor
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import CanarySpec

logger = logging.getLogger(__name__)

ComputeCanary: TypeAlias = Callable[[int, Precision], bytes]
"""Returns the answer for a seed and a precision. It runs off the event thread."""

_MIN_INTERVAL_BLOCKS = 50
"""A seed lasts for at least this many blocks of the run's shards, which bounds the peer's cost."""


class CanaryMonitor:
    """Calls `on_decision` when a mismatch is decided. Without `compute`, there are no canaries."""

    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        hosts: HostMonitor,
        compute: ComputeCanary | None,
        listener: PoolListener,
        on_decision: Callable[[], None],
        on_peer_fault: Callable[[str], None],
    ) -> None:
        self.spec: CanarySpec | None = None
        """The latest canary whose answer the peer has."""
        self.failed_workers: list[Worker] = []
        """Their mismatch awaits the peer's second answer. No sum is delivered meanwhile."""
        self._context = context
        self._manager = manager
        self._hosts = hosts
        self._compute = compute
        self._listener = listener
        self._on_decision = on_decision
        self._on_peer_fault = on_peer_fault
        self._is_computing = False
        self._reported_step = -1
        self._callbacks: list[Callable[[], None]] = []

    def replace_function(self, compute: ComputeCanary | None) -> None:
        """Use the canary of another model, and discard the answers of the previous one."""
        self._compute, self.spec, self._is_computing = compute, None, False
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            self.call_with_spec(callback)

    def call_with_spec(self, callback: Callable[[], None]) -> None:
        """Run `callback` once `spec` can admit a worker."""
        if self.spec or not self._compute:
            callback()
        else:
            self._callbacks.append(callback)
            self.update_spec()

    def update_spec(self, is_fresh: bool = False) -> None:
        """Report the answer of the current step, or compute it. A busy peer skips steps.

        A step may be repeated because other labs dispute its answer, so that is computed again.
        """
        context, spec, key = self._context, self.spec, self._get_key()
        is_valid = is_fresh or context.step_id.step > self._reported_step
        if spec and (spec.seed, spec.precision) == key and is_valid:
            self._reported_step = context.step_id.step
            if context.generation:
                model = context.model
                variant = f"{spec.precision} {model.context_length} {model.rope_theta}".encode()
                self._listener.handle_pool_canary(context.step_id.step, spec.answer, variant)
        elif self._compute and not self._is_computing:
            self._is_computing = True
            on_done = partial(self._handle_answer, self._compute, *key)
            context.runtime.submit("canary", partial(self._compute, *key), on_done)

    def handle_mismatch(self, worker: Worker, spec: CanarySpec) -> None:
        """The peer computes the answer again, since its own may be the wrong one."""
        if not self._compute or worker in self.failed_workers:
            return
        logger.warning("worker %s on host %s has failed a canary", worker.name, worker.host.name)
        self._context.record_event("canary_mismatch", worker, host=worker.host.name)
        self.failed_workers.append(worker)
        compute = partial(self._compute, spec.seed, spec.precision)
        self._context.runtime.submit(
            "canary", compute, partial(self._decide_mismatch, worker, spec)
        )

    def _get_key(self) -> tuple[int, Precision]:
        run, step = self._context.run, self._context.step_id.step
        interval_steps = math.ceil(_MIN_INTERVAL_BLOCKS / (run.model.layers * run.batch.sequences))
        return step - step % interval_steps, run.get_settings(step).precision

    def _handle_answer(
        self, compute: ComputeCanary, seed: int, precision: Precision, answer: bytes
    ) -> None:
        if compute is not self._compute:
            return
        fraction = self._context.config.audit_fraction
        self.spec = CanarySpec(seed, precision, answer, 2 * fraction if fraction < 1 else 0.0)
        callbacks, self._callbacks, self._is_computing = self._callbacks, [], False
        for callback in callbacks:
            callback()
        self.update_spec(is_fresh=True)

    def _decide_mismatch(self, worker: Worker, spec: CanarySpec, answer: bytes) -> None:
        """The worker ends in any case. A host's second failure excludes it."""
        reason = "computed a wrong answer for a canary"
        if answer != spec.answer:
            self.spec = None
            self._on_peer_fault(f"the peer has computed two answers for canary {spec.seed}")
        elif self._listener.is_canary_disputed():
            logger.warning("other labs contradict the peer's canary, so no host is quarantined")
        elif self._manager.is_trusted(worker):
            self._hosts.quarantine_hosts([worker], reason)
        else:
            self._hosts.exclude_host(worker, f"{reason}, while in quarantine")
        self._manager.remove_worker(worker)
        self.failed_workers.remove(worker)
        self._on_decision()
