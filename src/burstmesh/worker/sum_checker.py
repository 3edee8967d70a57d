"""Checks a worker's own copy of a sum that a receiver has found corrupt (`pool.disputes`)."""

from collections.abc import Sequence

from burstmesh.model.layout import GradientChunk
from burstmesh.runtime import Link, Runtime
from burstmesh.training.partial import has_checksum
from burstmesh.transfer.messages import HostFault, SumCheckRequest, SumCheckResult
from burstmesh.transfer.outbox import OutboxSource, RetainedSum
from burstmesh.transfer.sums import add_term_checksums


class SumChecker:
    """The peer acknowledges a sum before it adds it, so a request may find the sum released.

    After such a request, the worker checks every sum before releasing it.
    """

    def __init__(self, runtime: Runtime, chunks: Sequence[GradientChunk], peer_link: Link) -> None:
        self._runtime = runtime
        self._chunks = chunks
        self._peer_link = peer_link
        self._checks_on_release = False
        self._checked: set[tuple[int, int]] = set()
        """The role id and chunk of each sum of this generation that was checked on release."""

    def start_generation(self) -> None:
        self._checked.clear()

    def handle_request(self, request: SumCheckRequest, source: OutboxSource | None) -> None:
        key = (request.role_id, request.gradient_index)
        if retained := source.sums.get(request.gradient_index) if source else None:
            self._check_sum(*key, retained)
        result = SumCheckResult(*key, is_intact=key in self._checked)
        self._checks_on_release |= not result.is_intact
        # The queue puts this after the check. The peer ignores a result that follows a HostFault.
        self._runtime.submit("reduce", lambda: result, self._peer_link.send)

    def handle_release(self, role_id: int, gradient_index: int, retained: RetainedSum) -> None:
        if self._checks_on_release:
            self._check_sum(role_id, gradient_index, retained)

    def _check_sum(self, role_id: int, gradient_index: int, retained: RetainedSum) -> None:
        size, checksum = self._chunks[gradient_index].size, add_term_checksums(retained.terms)

        def finish_check(is_intact: bool) -> None:
            retained.drop_reference()
            if not is_intact:
                self._peer_link.send(HostFault("sum"))

        self._checked.add((role_id, gradient_index))
        retained.reference_count += 1
        self._runtime.submit(
            "reduce", lambda: has_checksum(retained.packed, size, checksum), finish_check
        )
