"""Compares the results that every lab's peer computes by itself: canary answers and weights.

A result that has no more support than another is disputed. A peer is faulty if it contradicts
itself, or if its weights digest is disputed and no other lab breaks the tie in its favor in time.
Its weights then stay disputed until another lab confirms a new digest.
"""

import logging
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

logger = logging.getLogger(__name__)


@dataclass
class _Comparison:
    own_digest: bytes
    other_digests: dict[str, bytes] = field(default_factory=dict)
    """By member. They outlast that member's report, so that its restart ends no dispute."""
    disputed_since: float | None = None
    is_handled: bool = False
    """The peer has computed tied weights again, or has quarantined its machine for a canary."""
    is_self_contradicted: bool = False

    @property
    def is_disputed(self) -> bool:
        return self.is_self_contradicted or self.disputed_since is not None

    @property
    def differing_names(self) -> str:
        names = (name for name, digest in self.other_digests.items() if digest != self.own_digest)
        return ", ".join(sorted(names))

    @property
    def margin(self) -> int:
        """The labs with this peer's digest, minus those with the most common other one."""
        counts = Counter(self.other_digests.values())
        return 1 + counts.pop(self.own_digest, 0) - max(counts.values(), default=0)


class CrossCheck:
    def __init__(self, runtime: Runtime) -> None:
        self.has_failed_weights = False
        """The peer has restored its state after a dispute, and no lab has confirmed it since."""
        self._runtime = runtime
        self._comparisons: dict[tuple[CheckKind, StepId], _Comparison] = {}

    def is_disputed(self, kind: CheckKind) -> bool:
        has_failed = kind == "weights" and self.has_failed_weights
        return has_failed or any(c.is_disputed for _, c in self._list_comparisons(kind))

    def list_results(self) -> tuple[CheckResult, ...]:
        return tuple(CheckResult(*key, c.own_digest) for key, c in self._comparisons.items())

    def add_own_result(self, result: CheckResult) -> None:
        comparisons = self._comparisons
        own = comparisons.setdefault((result.kind, result.step_id), _Comparison(result.digest))
        own.is_self_contradicted |= result.digest != own.own_digest
        for key in [key for key in comparisons if key[0] == result.kind][:-KEPT_RESULT_COUNT]:
            if result.kind == "canary" or not comparisons[key].is_disputed:
                del comparisons[key]

    def compare_results(self, name: str, results: Iterable[CheckResult]) -> None:
        for result in results:
            if comparison := self._comparisons.get((result.kind, result.step_id)):
                comparison.other_digests[name] = result.digest
                if result.digest == comparison.own_digest and comparison.disputed_since is None:
                    self.has_failed_weights &= result.kind != "weights"
                elif comparison.margin > 0:
                    comparison.disputed_since = None
                elif comparison.disputed_since is None:
                    comparison.disputed_since = self._runtime.get_time()
                    logger.warning(
                        "%s contradicts this peer's %s digest of step %d",
                        name,
                        result.kind,
                        result.step_id.step,
                    )

    def discard_results(self) -> None:
        """Call this after a fault. The peer then computes its results again."""
        comparisons = self._list_comparisons("weights")
        self.has_failed_weights |= any(c.disputed_since is not None for _, c in comparisons)
        self._comparisons = {}

    def take_tied_steps(self) -> list[int]:
        """Return the steps whose weights are due to be computed again."""
        steps = []
        for step, comparison in self._list_comparisons("weights"):
            if self._get_disputed_s(comparison) > REPEAT_DELAY_S and not comparison.is_handled:
                comparison.is_handled = True
                steps.append(step)
        return steps

    def take_canary_fault(self) -> str | None:
        """Describe a canary answer that more labs contradict than confirm, once for each answer."""
        for step, comparison in self._list_comparisons("canary"):
            if comparison.margin < 0 and not comparison.is_handled:
                comparison.is_handled = True
                return f"its canary digest of step {step} contradicts {comparison.differing_names}"
        return None

    def find_fault(self) -> str | None:
        """Return why this peer must restore its state, if it must."""
        for (kind, step_id), comparison in self._comparisons.items():
            prefix = f"its {kind} digest of step {step_id.step} contradicts"
            if comparison.is_self_contradicted:
                return f"{prefix} its earlier one"
            is_overdue = self._get_disputed_s(comparison) > TIE_TIMEOUT_S
            if (
                kind == "weights"
                and comparison.is_disputed
                and (comparison.margin < 0 or is_overdue)
            ):
                return f"{prefix} {comparison.differing_names}"
        return None

    def _list_comparisons(self, kind: CheckKind) -> list[tuple[int, _Comparison]]:
        return [(key[1].step, c) for key, c in self._comparisons.items() if key[0] == kind]

    def _get_disputed_s(self, comparison: _Comparison) -> float:
        since = comparison.disputed_since
        return 0.0 if since is None else self._runtime.get_time() - since
