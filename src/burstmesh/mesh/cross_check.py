"""Compares the results that every lab's peer computes by itself: canary answers and weights.

A peer whose result has no more support than another is disputed. It is faulty if more labs
contradict it than agree, if it contradicts itself, or if no third lab breaks the tie in time. It
then stays disputed until another lab confirms a new result of that kind.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from burstmesh.mesh.messages import CheckKind, CheckResult
from burstmesh.runtime import Runtime
from burstmesh.training.partial import StepId

REPEAT_DELAY_S = 3.0
"""After a tie of this duration both sides compute again, which exposes a transient fault."""
TIE_TIMEOUT_S = 10.0
KEPT_RESULT_COUNT = 3
"""Of each kind, since labs work on adjacent steps."""


@dataclass
class _Comparison:
    own_digest: bytes
    other_digests: dict[str, bytes] = field(default_factory=dict)
    """By member. They outlast that member's report, so that its restart ends no dispute."""
    disputed_since: float | None = None
    is_repeated: bool = False
    is_self_contradicted: bool = False

    @property
    def is_disputed(self) -> bool:
        return self.is_self_contradicted or self.disputed_since is not None

    @property
    def margin(self) -> int:
        """The labs with this peer's digest, minus those with the most common other one."""
        counts = Counter(self.other_digests.values())
        return 1 + counts.pop(self.own_digest, 0) - max(counts.values(), default=0)


class CrossCheck:
    def __init__(self, runtime: Runtime) -> None:
        self.failed_kinds: set[CheckKind] = set()
        self._runtime = runtime
        self._comparisons: dict[tuple[CheckKind, StepId], _Comparison] = {}

    def list_disputed_kinds(self) -> list[CheckKind]:
        kinds = (kind for (kind, _), c in self._comparisons.items() if c.is_disputed)
        return sorted(self.failed_kinds.union(kinds))

    def list_results(self) -> tuple[CheckResult, ...]:
        return tuple(CheckResult(*key, c.own_digest) for key, c in self._comparisons.items())

    def add_own_result(self, result: CheckResult) -> None:
        comparisons = self._comparisons
        own = comparisons.setdefault((result.kind, result.step_id), _Comparison(result.digest))
        own.is_self_contradicted |= result.digest != own.own_digest
        for key in [key for key in comparisons if key[0] == result.kind][:-KEPT_RESULT_COUNT]:
            if not comparisons[key].is_disputed:
                del comparisons[key]

    def compare_results(self, name: str, results: Iterable[CheckResult]) -> None:
        for result in results:
            if comparison := self._comparisons.get((result.kind, result.step_id)):
                comparison.other_digests[name] = result.digest
                if result.digest == comparison.own_digest and comparison.disputed_since is None:
                    self.failed_kinds.discard(result.kind)
                elif comparison.margin > 0:
                    comparison.disputed_since = None
                elif comparison.disputed_since is None:
                    comparison.disputed_since = self._runtime.get_time()

    def discard_results(self) -> None:
        """Call this after a fault. The peer then computes its results again."""
        items = self._comparisons.items()
        self.failed_kinds.update(key[0] for key, c in items if c.disputed_since is not None)
        self._comparisons = {}

    def take_tied_steps(self) -> list[int]:
        """Return the steps whose results are due to be computed again."""
        steps, now = [], self._runtime.get_time()
        for (_, step_id), comparison in self._comparisons.items():
            since = comparison.disputed_since
            if since is not None and now - since > REPEAT_DELAY_S and not comparison.is_repeated:
                comparison.is_repeated = True
                steps.append(step_id.step)
        return steps

    def find_fault(self) -> str | None:
        """Return why this peer is faulty, if it is."""
        for (kind, step_id), comparison in self._comparisons.items():
            if opponents := self._find_opponents(comparison):
                return f"its {kind} digest of step {step_id.step} contradicts {opponents}"
        return None

    def _find_opponents(self, comparison: _Comparison) -> str | None:
        if comparison.is_self_contradicted:
            return "its earlier one"
        if comparison.disputed_since is None:
            return None
        is_overdue = self._runtime.get_time() - comparison.disputed_since > TIE_TIMEOUT_S
        if comparison.margin == 0 and not is_overdue:
            return None
        digests = comparison.other_digests
        return ", ".join(sorted(name for name in digests if digests[name] != comparison.own_digest))
