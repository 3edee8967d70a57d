"""Chooses the tasks that the verifier repeats as samples, for one machine after another."""

import math
from collections.abc import Collection, Iterable
from weakref import WeakKeyDictionary

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.evidence import EvidenceLedger

_MAX_KEY_COUNT = 8192
"""Beyond this, the steps of the machines and failure domains that were added first are dropped."""
_UNCONFIRMED_STEP = -(1 << 40)
"""Makes a machine overdue at its first task."""
_MAX_SAMPLE_STEPS = 16
"""How long a slow verifier may take for a sample of a pool's only machine."""
MAX_TIMEOUT_FACTOR = 16
"""A host that needs even longer for an audit counts as hung."""


class SampleRotation:
    """Held-out tasks have no backward pass, so a machine has a separate turn for those."""

    def __init__(self, context: PoolContext, ledger: EvidenceLedger) -> None:
        self.local_timeout_factor = 1
        """Multiplies a remote host's timeout for an overdue audit of the peer's machine."""
        self._context = context
        self._ledger = ledger
        self._credit_shards = 0.0
        self._machine_steps: dict[tuple[str, bool], int] = {}
        """The step of the latest confirmed sample, or the one before the first task."""
        self._domain_steps = dict.fromkeys(ledger.evidence.audited_steps, _UNCONFIRMED_STEP)
        """The same by failure domain. Machine ids last only as long as a pilot and the peer.

        The saved steps may be of a backup from before an exclusion, so they confirm nothing.
        """
        self._confirmed_at: WeakKeyDictionary[Worker, int] = WeakKeyDictionary()
        """Each worker's `heard_at` at its latest confirmed audit."""
        self._slow_verdict: tuple[str, int] | None = None
        """The machine id and the step of the latest verdict of a verifier that is too slow."""

    def get_turn_steps(self, machine_count: int, shard_count: int) -> int:
        return math.ceil(machine_count / (self._context.config.audit_fraction * shard_count))

    def is_overdue(
        self, worker: Worker, audit: Audit, machine_count: int, shard_count: int
    ) -> bool:
        """Return whether the step of `audit` must wait for an audit of `worker`'s machine.

        If other labs do not wait for the verifier, a pool of one machine would deliver nothing.
        """
        turn_steps = self.get_turn_steps(machine_count, shard_count)
        if machine_count == 1 and self._slow_verdict:
            machine_id, verdict_step = self._slow_verdict
            is_recent = audit.step_id.step <= verdict_step + turn_steps + _MAX_SAMPLE_STEPS
            if is_recent and machine_id == worker.machine_id:
                return False
        return self.count_unsampled_steps(worker, audit) > turn_steps

    def extend_local_timeout(self) -> bool:
        """Return False at the limit. Otherwise the peer's machine stays overdue."""
        is_below_limit = self.local_timeout_factor < MAX_TIMEOUT_FACTOR
        self.local_timeout_factor = min(2 * self.local_timeout_factor, MAX_TIMEOUT_FACTOR)
        return is_below_limit

    def add_sample_verdict(self, audit: Audit, was_cancelled: bool) -> None:
        """The verifier counts as slow once a required audit has outlasted its assignment."""
        if was_cancelled or self._slow_verdict:
            self._slow_verdict = next(iter(audit.workers)).machine_id, self._context.step_id.step

    def get_priority(self, audit: Audit) -> tuple[int, int]:
        """Lower is earlier. A fault can be in one process, so a machine's workers take turns."""
        return len(audit.workers), self._get_confirmed_at(list(audit.workers)[-1])

    def is_next_worker(self, worker: Worker, workers: Iterable[Worker]) -> bool:
        """Return whether none of `workers` on the machine of `worker` has an earlier turn."""
        siblings = (other for other in workers if other.machine_id == worker.machine_id)
        return min(siblings, key=self._get_confirmed_at, default=worker) is worker

    def count_unsampled_steps(self, worker: Worker, audit: Audit) -> int:
        """Return the steps from the latest confirmed sample of `worker`'s machine to `audit`."""
        step, key = audit.step_id.step, (worker.machine_id, audit.is_training)
        domain_step = self._domain_steps.get(
            _get_domain_key(worker, audit), self._get_initial_step(step)
        )
        return step - self._machine_steps.get(key, domain_step)

    def choose_samples(
        self,
        audits: Iterable[Audit],
        step: int,
        shard_count: int,
        limit: int,
        skipped: Collection[Audit] = (),
    ) -> list[Audit]:
        """Return at most `limit` of an assignment's `audits`, which have `shard_count` shards.

        The credit paces the samples. A machine whose turn has passed needs none, since it may have
        no task in the steps that have credit. An overdue one has a required audit instead.
        The audits in `skipped` only begin their machine's turn.
        """
        if not (rate := self._context.config.audit_fraction * shard_count):
            return []
        self._credit_shards = min(self._credit_shards + rate, 1 + rate)
        candidates: dict[tuple[str, bool], list[Audit]] = {}
        for audit in sorted(audits, key=self.get_priority):
            worker = audit.terms.get_lineage(max(audit.terms))[0]
            candidates.setdefault(self._add_machine(worker, audit), []).append(audit)
        turn_steps = self.get_turn_steps(len(candidates), shard_count)
        ranked = [
            (index, self._machine_steps[key], audit)
            for key, machine_audits in candidates.items()
            if not any(audit.is_overdue for audit in machine_audits)
            for index, audit in enumerate(machine_audits)
            if audit not in skipped
        ]
        samples: list[Audit] = []
        for index, sampled_step, audit in sorted(ranked, key=lambda entry: entry[:2])[:limit]:
            if self._credit_shards < 1 and (index or step - sampled_step < turn_steps):
                break
            self._credit_shards = max(0.0, self._credit_shards) - len(audit.indices)
            samples.append(audit)
        return samples

    def add_confirmation(self, audit: Audit) -> None:
        """Restart the turn of a machine that has computed all of the confirmed `audit`."""
        step, worker = audit.step_id.step, next(iter(audit.workers))
        self._confirmed_at[worker] = worker.heard_at
        if self.count_unsampled_steps(worker, audit) < 0:
            return  # A required audit of a later step has overtaken this sample.
        self._machine_steps[worker.machine_id, audit.is_training] = step
        self._domain_steps[_get_domain_key(worker, audit)] = step

    def _get_confirmed_at(self, worker: Worker) -> int:
        return self._confirmed_at.get(worker, worker.ready_at)

    def _add_machine(self, worker: Worker, audit: Audit) -> tuple[str, bool]:
        """Return the machine's key. A new failure domain is saved."""
        key, domain_key = (worker.machine_id, audit.is_training), _get_domain_key(worker, audit)
        if self._domain_steps.get(domain_key, math.inf) > audit.step_id.step:
            self._domain_steps[domain_key] = self._get_initial_step(audit.step_id.step - 1)
            self._save_steps()
        self._machine_steps[key] = self._machine_steps.pop(key, self._domain_steps[domain_key])
        if len(self._machine_steps) > _MAX_KEY_COUNT:
            del self._machine_steps[next(iter(self._machine_steps))]
        return key

    def _get_initial_step(self, step: int) -> int:
        """An unknown failure domain may be an excluded host with another name and boot id."""
        return _UNCONFIRMED_STEP if self._ledger.evidence.exclusions else step

    def _save_steps(self) -> None:
        self._domain_steps = dict(list(self._domain_steps.items())[-_MAX_KEY_COUNT:])
        self._ledger.update_evidence(audited_steps=dict(self._domain_steps))


def _get_domain_key(worker: Worker, audit: Audit) -> str:
    return f"{'training' if audit.is_training else 'held-out'} {worker.host.failure_domain}"
