"""Finds the faulty party when a received value contradicts its producer's checksum.

A mismatch accuses both sender and receiver. The sender's own copy decides if it is corrupt. If it
is intact, the value has changed in either party's buffers, and a third party decides:

- A receiver is faulty once it has contradicted the intact copies of two senders.
- A sender that is contradicted repeatedly sends to the peer. It is faulty if the peer contradicts
  it too.

A party is a memory domain, or the peer, for which None stands.
"""

import logging
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import SumCheckRequest, SumCheckResult

logger = logging.getLogger(__name__)


class _Dispute(NamedTuple):
    sender: Worker | None
    receiver: Worker | None


class DisputeResolver:
    def __init__(
        self, context: PoolContext, manager: WorkerManager, on_peer_fault: Callable[[str], None]
    ) -> None:
        self._context = context
        self._manager = manager
        self._on_peer_fault = on_peer_fault
        self._pending: dict[tuple[Worker, int, int], list[Worker | None]] = {}
        """The receivers that await a sender's check, by sender, role id and chunk."""
        self._open: Counter[_Dispute] = Counter()
        """The mismatches in which the sender's copy was intact, until a party is found faulty."""

    def list_bypassing(self) -> set[Worker]:
        """Return the workers whose next receiver must be the peer."""
        senders = Counter(dispute.sender for dispute in self._open.elements())
        return {sender for sender, count in senders.items() if sender and count > 1}

    def handle_sum_mismatch(
        self, sender: Worker, receiver: Worker | None, role_id: int, gradient_index: int
    ) -> None:
        self._report_mismatch("sum", _Dispute(sender, receiver))
        self._pending = {k: v for k, v in self._pending.items() if k[0] in self._manager.ready}
        self._pending.setdefault((sender, role_id, gradient_index), []).append(receiver)
        sender.link.send(SumCheckRequest(role_id, gradient_index))

    def handle_check_result(self, sender: Worker, result: SumCheckResult) -> None:
        for receiver in self._pending.pop((sender, result.role_id, result.gradient_index), ()):
            if result.is_intact:
                self._add_dispute(_Dispute(sender, receiver))

    def handle_boundary_mismatch(self, sender: Worker | None, receiver: Worker | None) -> None:
        """The sender of a boundary has hashed its own copy just before sending it."""
        self._report_mismatch("stage boundary", _Dispute(sender, receiver))
        self._add_dispute(_Dispute(sender, receiver))

    def declare_faulty(self, worker: Worker | None, reason: str) -> None:
        """The fault explains all open disputes of that party, so they accuse nobody any more."""
        party = _get_party(worker)
        for dispute in [d for d in self._open if party in map(_get_party, d)]:
            del self._open[dispute]
        for receivers in self._pending.values():
            receivers[:] = [receiver for receiver in receivers if _get_party(receiver) != party]
        if worker is None:
            self._on_peer_fault(f"the peer {reason}")
        else:
            self._manager.exclude_host(worker, reason, is_always_detected=True)

    def _add_dispute(self, dispute: _Dispute) -> None:
        if any(map(self._is_excluded, dispute)):
            return
        self._open[dispute] += 1
        sender, receiver = map(_get_party, dispute)
        pairs = {(_get_party(d.sender), _get_party(d.receiver)) for d in self._open}
        senders = {first for first, second in pairs if second == receiver}
        receivers = {second for first, second in pairs if first == sender}
        if sender == receiver:
            self.declare_faulty(dispute.receiver, "received a value that changed within its host")
        elif len(senders) > 1:
            reason = "received corrupt values from two senders whose own copies were intact"
            self.declare_faulty(dispute.receiver, reason)
        elif None in receivers and len(receivers) > 1:
            reason = "sent corrupt values to both the peer and another host"
            self.declare_faulty(dispute.sender, reason)

    def _is_excluded(self, worker: Worker | None) -> bool:
        return worker is not None and self._manager.is_excluded(worker)

    def _report_mismatch(self, subject: str, dispute: _Dispute) -> None:
        self._context.record_event("checksum_mismatch", dispute.receiver)
        names = (f"worker {w.name} on host {w.host.name}" if w else "the peer" for w in dispute)
        logger.warning(
            "step %d: a %s from %s contradicts its checksum at %s, and is discarded",
            self._context.step_id.step,
            subject,
            *names,
        )


def _get_party(worker: Worker | None) -> str | None:
    return worker.memory_domain if worker else None
