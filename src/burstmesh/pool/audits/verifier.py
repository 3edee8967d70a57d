"""The verifier: a worker on the peer's machine that only repeats tasks, one at a time.

It is started on demand, maps the peer's weights, and is no member of the pool.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from burstmesh.launch.launcher import Launcher, WorkerExit
from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.terms import Term
from burstmesh.pool.context import PoolContext
from burstmesh.pool.launches import ID_PREFIX
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.runtime import Link
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer import messages
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.sums import decode_terms

logger = logging.getLogger(__name__)

VERIFIER_ID_PREFIX = f"{ID_PREFIX}verifier-"
_REPORT_INTERVAL_S = 1.0
_PROGRESS_TIMEOUT_S = 60.0
"""For the launch, and for each stage. It doubles with each expiry, since a stage may need more."""
_IDLE_TIMEOUT_S = 600.0
_BACKOFF_RANGE_S = (0.5, 60.0)


@dataclass(eq=False)
class _Job:
    audit: Audit
    role_id: int
    fraction: float | None = None
    """None until the verifier has reported the attempt."""


class Verifier:
    """Implements LauncherListener. Calls `on_result` after it has added anything to an audit."""

    def __init__(
        self,
        context: PoolContext,
        launcher: Launcher,
        publisher: WeightPublisher,
        on_result: Callable[[Audit], None],
        on_peer_fault: Callable[[str], None],
    ) -> None:
        self.worker_id: str | None = None
        self.link: Link | None = None
        self.last_error: str | None = None
        """Why the latest process has ended, until a repetition finishes."""
        self._context = context
        self._plan = context.plan
        """A model's first plan fits every task, also after the workers take a smaller one."""
        self._launcher = launcher
        self._publisher = publisher
        self._on_result = on_result
        self._on_peer_fault = on_peer_fault
        self._job: _Job | None = None
        self._is_urgent = False
        self._is_report_due = False
        """Whether no report has arrived since the start of an audit."""
        self._core_count, self._cpu_type = 1, ""
        self._sent: messages.DesiredState | None = None
        """None until the process is ready."""
        self._timer = DeferredCall(context.runtime, self._update_process)
        self._timeout_s = _PROGRESS_TIMEOUT_S
        self._backoff_s = self._advanced_at = 0.0
        self._launch_at = -math.inf
        launcher.start(self)

    @property
    def audit(self) -> Audit | None:
        return self._job.audit if self._job else None

    def set_audit(self, audit: Audit | None, is_urgent: bool = False) -> None:
        """Repeat `audit` instead of the current one. Only an urgent one gets several threads."""
        if audit is not self.audit:
            self._job = _Job(audit, self._context.create_id()) if audit else None
            if not self._is_report_due:  # Otherwise new audits would keep a paused process.
                self._advanced_at = self._context.get_time()
            self._is_report_due |= audit is not None
        self._is_urgent = is_urgent
        self._update_process()

    def describe_progress(self) -> str:
        if self._job and self._job.fraction is not None:
            return f"is at {self._job.fraction:.0%} in the verifier"
        cause = f", which has failed: {self.last_error}" if self.last_error else ""
        return f"waits for the start of the verifier{cause}"

    def replace_model(self) -> None:
        """End the process. The next one gets the context's model and its first plan."""
        self._plan = self._context.plan
        self.replace_process()

    def replace_process(self) -> None:
        """End the process, so that a fault in its memory affects no further repetition."""
        self._end_process(None)

    def close(self) -> None:
        self._timer.close()
        self._launcher.close()
        self._job = self.worker_id = None
        self._disconnect_process()

    def handle_registration(
        self, link: Link, registration: messages.Registration, setup: messages.Setup
    ) -> None:
        """A verifier of the peer's previous process may still be starting."""
        if self.link or registration.worker_id != self.worker_id:
            link.close()
            return
        self.link, self._core_count = link, registration.cpu_set.core_count
        link.send(replace(setup, plan=self._plan))

    def handle_message(self, link: Link, message: Any) -> None:
        job, context = self._job, self._context
        match message:
            case messages.Report():
                self._handle_report(message)
            case messages.WeightRequest():
                self._publisher.handle_request(link, message)
            case messages.AuditResult() if job:
                for role_id, *fields in decode_terms(message.term).tolist()[:1]:
                    if role_id == job.role_id:
                        self._handle_term(job, message.gradient_index, Term(*fields))
            case messages.AttemptFailure() if job and message.role_id == job.role_id:
                if message.shard is None:
                    self._end_process(message.detail)
                else:
                    context.record_event("range_error", shard=message.shard)
                    failure = f"shard {message.shard}: {message.detail}"
                    job.audit.add_repeated_failure(job.role_id, None, failure)
                    self._finish_job(job)
            case messages.CorruptWeights() if job and message.generation == job.audit.generation:
                self._end_process("its weights contradict their digests")
                self._on_peer_fault(f"weight chunk {message.chunk_index} changed in the verifier")

    def handle_close(self, link: Link) -> None:
        """The process exits by itself, and its launcher reports the reason."""
        if link is self.link:
            self._disconnect_process()

    def handle_worker_exit(self, worker_id: str, reason: WorkerExit) -> None:
        if worker_id == self.worker_id:
            self._end_process(reason.detail or reason.kind.replace("_", " "))

    def _handle_report(self, report: messages.Report) -> None:
        context, job = self._context, self._job
        if self._is_report_due:
            self._is_report_due, self._advanced_at = False, context.get_time()
        if self._sent is None:
            self._cpu_type = report.cpu_type
            fields = (context.step_id, _REPORT_INTERVAL_S, messages.WeightSpec(), (), ())
            self._sent, self._advanced_at = messages.DesiredState(0, 0, *fields), context.get_time()
        for attempt in report.attempts:
            if job and attempt.role_id == job.role_id and attempt.fraction != job.fraction:
                job.fraction, self._advanced_at = attempt.fraction, context.get_time()
        self._update_process()

    def _handle_term(self, job: _Job, gradient_index: int, term: Term) -> None:
        if job.audit.add_repeated_term(job.role_id, None, gradient_index, term, self._cpu_type):
            self._finish_job(job)
        else:
            self._on_result(job.audit)

    def _finish_job(self, job: _Job) -> None:
        self._context.record_event("verification", shards=list(job.audit.indices))
        self.last_error, self._backoff_s = None, 0.0
        self.set_audit(None)
        if job.audit.do_results_differ(job.audit.original, job.audit.repetitions[job.role_id]):
            self.replace_process()  # Its second result would repeat a fault of its own.
        self._on_result(job.audit)

    def _update_process(self) -> None:
        """Launch, instruct or end the process, as the current job and the timeouts require."""
        context, now = self._context, self._context.get_time()
        if self._job and not self.worker_id:
            if now < self._launch_at:
                self._timer.schedule(self._launch_at - now)
                return
            self.worker_id = context.create_launch_id(VERIFIER_ID_PREFIX, "verifier_launch")
            self._advanced_at = now
            self._launcher.launch(self.worker_id)
        if not self.worker_id:
            return
        remaining_s = self._advanced_at + (self._timeout_s if self._job else _IDLE_TIMEOUT_S) - now
        if remaining_s > 0:
            self._timer.schedule(remaining_s)
            self._send_state()
        elif self._job:
            self._end_process(f"no progress for {self._timeout_s:.0f} s")
            self._timeout_s *= 2
        else:
            self._end_process(None)

    def _send_state(self) -> None:
        if not (self.link and self._sent):
            return
        state = replace(self._sent, attempts=())
        if job := self._job:
            audit, max_threads = job.audit, self._plan.max_threads
            gradient_indices = ChunkSet(audit.assignment.gradient_indices)
            attempt = messages.AttemptSpec(
                messages.SourceSpec(job.role_id, job.role_id, gradient_indices, ()),
                ShardSet.from_range(audit.indices.start, audit.indices.stop),
                is_audit=True,
                checkpoint=None,
                input=audit.attempt_input if job.fraction is None else None,
                thread_count=min(self._core_count, max_threads) if self._is_urgent else 1,
            )
            state = replace(
                state,
                generation=audit.generation,
                step_id=audit.step_id,
                weights=messages.WeightSpec((None,)),
                attempts=(attempt,),
            )
        if state != self._sent:
            self._sent = replace(state, sequence=state.sequence + 1)
            self.link.send(self._sent)

    def _end_process(self, error: str | None) -> None:
        if self.worker_id:
            self._launcher.terminate(self.worker_id)
        self.worker_id = None
        self._disconnect_process()
        if error:
            summary = error.strip().rpartition("\n")[2]
            if summary != self.last_error:
                logger.error("the verifier has failed: %s", error.strip())
            shortest_s, longest_s = _BACKOFF_RANGE_S
            self.last_error = summary
            self._backoff_s = min(max(2 * self._backoff_s, shortest_s), longest_s)
            self._launch_at = self._context.get_time() + self._backoff_s
        self._timer.schedule()

    def _disconnect_process(self) -> None:
        if self.link:
            self.link.close()
        self.link = self._sent = None
        if self._job:
            self._job = _Job(self._job.audit, self._context.create_id())
