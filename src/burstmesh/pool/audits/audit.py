"""The results that a pool has for the shards of one task, and the vote among them."""

import itertools
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

from burstmesh.pool.audits.terms import TaskTerms, Term
from burstmesh.pool.context import Worker
from burstmesh.pool.sources import Assignment, Task
from burstmesh.training.partial import StepId
from burstmesh.training.projections import are_projections_close
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.digests import hash_attempt_input
from burstmesh.transfer.messages import AttemptInput

_NEGLIGIBLE_NORM_RATIO = 2.0**-12
"""Relative to a task's largest chunk. A chunk whose true gradient is 0 holds only PyTorch's
rounding noise, in which CPU types differ completely."""
_IRREPRODUCIBLE_COUNT = 3
"""See `Audit.is_reproducible`. Two differing results could be a faulty and a healthy one."""


@dataclass(eq=False)
class Result:
    worker: Worker | None = None
    """The worker of a repetition. None for the verifier and for the original."""
    terms: Mapping[int, Term] = field(default_factory=dict)
    failure: str | None = None
    """Describes a gradient that was not finite."""
    is_complete: bool = False
    cpu_type: str = ""
    """That of a repetition. The terms of the original may come from several."""


class Verdict(NamedTuple):
    winners: tuple[Result, Result]
    losers: list[Result]
    incomplete_losers: list[Result]
    """They count as evidence against the winners, but are not convicted."""

    @property
    def is_unanimous(self) -> bool:
        return not (self.losers or self.incomplete_losers)

    @property
    def has_worker(self) -> bool:
        """Whether a winner is a repetition on a worker of the pool."""
        return any(winner.worker for winner in self.winners)


@dataclass(eq=False)
class Audit:
    """Chunk sets are bit masks of gradient indices.

    A result depends only on its shards, so a repetition applies to every attempt at `indices`.
    """

    assignment: Assignment
    indices: range
    step_id: StepId
    generation: int
    """That of the weights which the verifier uses. A copy for a sample has a negative one."""
    attempt_input: AttemptInput
    is_exact: bool
    """Whether healthy hosts compute equal bits. Otherwise only those of one CPU type do."""
    is_custom: bool = False
    """Only a custom model may be irreproducible. Otherwise differing results show a fault."""
    is_reproducible: bool = True
    """False once several results of one CPU type all differ, so that only the tolerance counts."""
    terms: TaskTerms = field(default_factory=TaskTerms)
    """Those in the totals."""
    original: Result = field(init=False)
    workers: dict[Worker, None] = field(default_factory=dict)
    """All that may have affected the original."""
    verified_workers: set[Worker] = field(default_factory=set)
    """The remote ones, once the verifier has agreed. Their hosts may then repeat the task."""
    repetitions: dict[int, Result] = field(default_factory=dict)
    """By role id."""
    confirmed: int = 0
    is_reported: bool = False
    """A worker has reported an attempt, which shows who was connected together with it."""
    has_mismatch: bool = False
    is_mismatch_logged: bool = False
    is_decided: bool = False
    is_outlier: bool = False
    is_overdue: bool = False
    """The totals wait for it, since its machine's turn has passed without a confirmed sample."""
    has_overdue_repetition: bool = False
    """A worker was chosen instead of the verifier only because of `is_overdue`."""
    awaits_host: bool = False
    """The original is of the peer's machine, and the other hosts may not compute its step yet,
    restart their workers, or have had a part in it."""
    is_deferred: bool = False
    """The verifier has not refuted such an original. A hold would keep the older step open."""
    reason: str | None = None
    """Why the totals wait for it, although nothing points at its own result."""
    task: Task | None = None
    """The repetition on a worker of the pool."""
    deadline: float | None = None
    """When the awaited repetition is late."""
    failure_deadline: float | None = None
    """Until then, a failure that only the peer's machine has computed waits for a remote host."""
    restart_deadline: float | None = None
    """When it stops waiting for remote workers to restart. Later restarts do not postpone that."""

    def __post_init__(self) -> None:
        self.original = Result(terms=self.terms)

    @property
    def is_training(self) -> bool:
        return self.indices.start < self.attempt_input.settings.sequence_count

    @property
    def is_disputed(self) -> bool:
        return not self.is_decided and (self.has_mismatch or self.original.failure is not None)

    @property
    def is_doubted(self) -> bool:
        """Whether there is evidence against a result, for which the pool holds its sums."""
        has_evidence = self.is_disputed or (self.is_outlier and not self.is_decided)
        return has_evidence and not self.is_deferred

    @property
    def needs_repetition(self) -> bool:
        """Whether a verdict would need a further result, and not only the rest of the original."""
        return not self.is_decided and (self.original.is_complete or not self.list_complete())

    @property
    def is_undecidable(self) -> bool:
        """Whether two hosts differ by less than the verifier of another CPU type can resolve."""
        own = [result for result in self.list_complete() if not result.worker]
        is_settled = any(self._do_results_agree(*pair) for pair in itertools.combinations(own, 2))
        return is_settled and self.original.is_complete and not self.find_verdict()

    def are_tokens_intact(self) -> bool:
        """Check the verifier's copy, and the assignment's, from which each worker gets its own."""
        inputs, step = self.attempt_input, self.assignment.step
        shards = ShardSet.from_range(self.indices.start, self.indices.stop)
        copies = inputs.tokens, self.assignment.get_tokens(self.indices).astype("<i4").tobytes()
        digests = {hash_attempt_input(step, inputs.settings, shards, tokens) for tokens in copies}
        return digests == {inputs.digest}

    def tests_all_stages(self, result: Result, chunk_count: int) -> bool:
        """Return whether `result` would show a fault in any stage.

        A task without targets has only zeros, whatever its machine computes.
        """
        terms = (term for index, term in result.terms.items() if bool(index) == self.is_training)
        return len(result.terms) == chunk_count and any(term.norm for term in terms)

    def list_complete(self) -> list[Result]:
        return [result for result in self.repetitions.values() if result.is_complete]

    def list_parties(self) -> list[Worker]:
        """Return the workers of the original and of the complete repetitions."""
        workers = (worker for worker in self.workers if worker not in self.verified_workers)
        return [*workers, *(r.worker for r in self.list_complete() if r.worker)]

    def list_workers(self, results: Iterable[Result]) -> list[Worker]:
        """Return the workers that may have affected `results`. The verifier is none."""
        groups = (self.workers if r is self.original else [r.worker] for r in results)
        return [worker for workers in groups for worker in workers if worker]

    def add_repeated_term(
        self,
        role_id: int,
        worker: Worker | None,
        gradient_index: int,
        term: Term,
        cpu_type: str = "",
    ) -> bool:
        """Return whether that repetition is complete."""
        result = self.repetitions.setdefault(role_id, Result(worker, cpu_type=cpu_type))
        if self.assignment.gradient_indices >> gradient_index & 1:
            assert isinstance(result.terms, dict)
            result.terms[gradient_index] = term
            self.compare_chunk(gradient_index)
        if len(result.terms) == self.assignment.gradient_indices.bit_count():
            result.is_complete, self.deadline = True, None
        return result.is_complete

    def add_repeated_failure(self, role_id: int, worker: Worker | None, failure: str) -> None:
        self.repetitions[role_id] = Result(worker, failure=failure, is_complete=True)
        self.has_mismatch, self.deadline = True, None

    def find_verdict(self) -> Verdict | None:
        """Return two complete results that agree, and those that contradict both."""
        results = [self.original, *self.list_complete()] if self.original.is_complete else []
        if self.is_custom:
            self._update_reproducibility(results)
        for pair in itertools.combinations(results, 2):
            if self._do_results_agree(*pair):
                losers = [
                    result
                    for result in (self.original, *self.repetitions.values())
                    if all(self.do_results_differ(result, winner) for winner in pair)
                ]
                if self._has_contradiction(losers):
                    continue
                complete = [result for result in losers if result.is_complete]
                return Verdict(pair, complete, [r for r in losers if not r.is_complete])
        return None

    def do_results_differ(self, first: Result, second: Result) -> bool:
        """An incomplete result may still reach the failure of the other one."""
        if (first.failure or second.failure) and not (first.is_complete and second.is_complete):
            return False
        return not self._do_results_agree(first, second)

    def describe_loser(self, loser: Result) -> str:
        if loser.failure:
            return "computed a gradient that is not finite, and two other attempts did not"
        return f"computed a result of step {self.step_id.step} that two other attempts contradict"

    def find_lineage(self, loser: Result, winner: Result) -> tuple[Worker, ...]:
        """Return the workers that may have caused the first difference of `loser` from `winner`."""
        if loser is not self.original:
            return tuple(self.list_workers([loser]))
        indices = self._list_differences(self.original, winner)
        return self.terms.get_lineage(min(indices)) if indices else tuple(self.workers)

    def compare_chunk(self, gradient_index: int) -> None:
        """A chunk that is negligible beside the present ones stays so in the complete results."""
        results = [r for r in self.repetitions.values() if gradient_index in r.terms]
        if results and (original := self.original.terms.get(gradient_index)):
            if all(
                self._do_terms_agree(original, result.terms[gradient_index])
                or not self._list_differences(self.original, result, [gradient_index])
                for result in results
            ):
                self.confirmed |= 1 << gradient_index
            else:
                self.has_mismatch = True

    def _has_contradiction(self, losers: Collection[Result]) -> bool:
        """Return whether results of one CPU type differ, although none is among `losers`."""
        results = [r for r in (self.original, *self.repetitions.values()) if r not in losers]
        return not self.is_exact and any(
            self._requires_equal_bits(first, second, index)
            for first, second in itertools.combinations(results, 2)
            for index in self._list_differences(first, second)
        )

    def _do_terms_agree(self, first: Term, second: Term) -> bool:
        return first.checksum == second.checksum

    def _do_results_agree(self, first: Result, second: Result) -> bool:
        if first.failure or second.failure:
            return bool(first.failure and second.failure)
        return not self._list_differences(first, second)

    def _list_differences(
        self, first: Result, second: Result, gradient_indices: Iterable[int] | None = None
    ) -> list[int]:
        """Return the chunks, by default of all that both have, which rounding does not explain."""
        get_largest_norm = cache(partial(_get_largest_norm, first, second))

        def is_rounding(index: int, a: Term, b: Term) -> bool:
            if self._requires_equal_bits(first, second, index):
                return False
            if are_projections_close(a.projections, b.projections):
                return True
            if not index:  # The losses' norm has another unit.
                return False
            return max(a.norm, b.norm) <= _NEGLIGIBLE_NORM_RATIO * get_largest_norm()

        return [
            index
            for index, a, b in _pair_terms(first, second, gradient_indices)
            if not (self._do_terms_agree(a, b) or is_rounding(index, a, b))
        ]

    def _requires_equal_bits(self, first: Result, second: Result, gradient_index: int) -> bool:
        if self.is_exact:
            return True
        cpu_type = self.is_reproducible and (second.cpu_type or first.cpu_type)
        return bool(cpu_type and self._has_type((first, second), [gradient_index], cpu_type))

    def _update_reproducibility(self, results: Collection[Result]) -> None:
        """Without this, a model that is not deterministic would be repeated without end."""
        for cpu_type in {result.cpu_type for result in results} - {""}:
            checksums = [
                tuple(result.terms[index].checksum for index in sorted(result.terms))
                for result in results
                if not result.failure and self._has_type([result], result.terms, cpu_type)
            ]
            if len(set(checksums)) == len(checksums) >= _IRREPRODUCIBLE_COUNT:
                self.is_reproducible = False

    def _has_type(self, results: Iterable[Result], indices: Iterable[int], cpu_type: str) -> bool:
        """Return whether only `cpu_type` has computed the chunks `indices` of `results`."""
        return all(
            all(w.cpu_type == cpu_type for index in indices for w in self.terms.get_lineage(index))
            if result is self.original
            else result.cpu_type == cpu_type
            for result in results
        )


def _pair_terms(
    first: Result, second: Result, gradient_indices: Iterable[int] | None = None
) -> Iterator[tuple[int, Term, Term]]:
    for index in first.terms if gradient_indices is None else gradient_indices:
        if index in second.terms:
            yield index, first.terms[index], second.terms[index]


def _get_largest_norm(first: Result, second: Result) -> float:
    """Chunk 0 holds the losses, whose norm has another unit."""
    norms = (min(a.norm, b.norm) for index, a, b in _pair_terms(first, second) if index)
    return max(norms, default=0.0)
