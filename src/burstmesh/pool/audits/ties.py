"""Decides between the peer's machine and a host that only this machine contradicts.

The verifier and the workers on the peer's machine may share a fault, so their results are one
vote. After a tie the host is suspect, and the peer's machine gets no task. The host loses once a
third machine agrees with the peer's on a whole task, which may be of a later step. If two hosts
have contradicted the peer's machine, that agreement only shows the end of its own fault.
"""

from collections.abc import Collection, Iterable
from itertools import chain, combinations, permutations

from burstmesh.pool.audits.audit import Audit, Result, Verdict
from burstmesh.pool.context import Worker
from burstmesh.pool.domains import is_independent, is_same_domain
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import Host


class TieBreaker:
    def __init__(self, manager: WorkerManager, chunk_count: int) -> None:
        self._chunk_count = chunk_count
        self._manager = manager
        self._deferred: dict[frozenset[Host], tuple[tuple[Worker, ...], str]] = {}
        """The lineage and the reason of each accusation that awaits a third machine, by hosts."""
        self._certain_opponents: set[Host] = set()
        """Those that cannot have inherited their difference with another host's boundary."""

    def is_tie(self, audit: Audit, verdict: Verdict) -> bool:
        losers = audit.list_workers(verdict.losers + verdict.incomplete_losers)
        is_one_vote = all(self._is_local(audit, winner) for winner in verdict.winners)
        return is_one_vote and not all(map(self._manager.is_on_peer_machine, losers))

    def can_decide(self, audit: Audit) -> bool:
        """Return whether the verifier's agreement with the original of `audit` would end a tie."""
        return bool(self._manager.ledger.list_opponents()) or any(
            _are_independent(audit.workers, lineage) for lineage, _ in self._deferred.values()
        )

    def add_tie(self, audit: Audit, verdict: Verdict, absent_voters: Collection[Worker]) -> None:
        """`absent_voters` are usable, but lack the weights of the step of `audit`.

        Without a remote one, the pool would repeat the host's work for ever. So the host loses at
        once, while the peer's machine stays suspect too. That excludes at most one host.
        """
        manager, losers = self._manager, verdict.losers + verdict.incomplete_losers
        lineages = {loser: audit.find_lineage(loser, verdict.winners[0]) for loser in losers}
        manager.suspect_peer_machine(chain.from_iterable(lineages.values()))
        has_voter = not all(map(manager.is_on_peer_machine, absent_voters))
        for loser, lineage in lineages.items():
            reason, hosts = audit.describe_loser(loser), frozenset(w.host for w in lineage)
            self._certain_opponents.update(hosts if len(hosts) == 1 else ())
            if not (lineage and loser.is_complete):
                manager.add_suspects(lineage, reason)
            elif has_voter or self._has_other_opponent(lineage[0].host):
                manager.add_suspects(lineage, reason)
                self._deferred[hosts] = lineage, reason
            else:
                manager.accuse_workers(lineage, reason)

    def add_undecided_audit(self, audit: Audit) -> None:
        results = (audit.original, *audit.repetitions.values())
        for own, other in permutations(results, 2) if audit.has_mismatch else ():
            if self._is_local(audit, own) and audit.do_results_differ(own, other):
                self._manager.suspect_peer_machine(audit.find_lineage(other, own))
        reason = "computed a result whose audit was not decided"
        self._manager.add_suspects(audit.list_workers(results), reason)

    def add_verdict(self, audit: Audit, verdict: Verdict) -> None:
        """Draw the conclusions about the peer's machine from a `verdict` that is no tie."""
        remote = [winner for winner in verdict.winners if not self._is_local(audit, winner)]
        witnesses = audit.list_workers(remote)
        if len(remote) == 2 and any(self._is_local(audit, loser) for loser in verdict.losers):
            self._deferred.clear()
            self._certain_opponents.update(worker.host for worker in witnesses)
            if not all(audit.list_workers([loser]) for loser in verdict.losers):
                self._manager.suspect_peer_machine(witnesses)
        elif (
            len(remote) == 1
            and audit.is_training
            and audit.tests_all_stages(remote[0], self._chunk_count)
        ):
            self._confirm_peer_machine(witnesses)

    def _confirm_peer_machine(self, witnesses: Collection[Worker]) -> None:
        self._manager.ledger.confirm_peer_machine()
        if not all(is_same_domain(*pair) for pair in combinations(self._certain_opponents, 2)):
            self._deferred.clear()
        self._certain_opponents.clear()
        for key, (lineage, reason) in list(self._deferred.items()):
            if _are_independent(witnesses, lineage):
                del self._deferred[key]
                self._manager.accuse_workers(lineage, reason)

    def _has_other_opponent(self, host: Host) -> bool:
        """Return whether another connected or excluded host contradicts the peer's machine too."""
        ledger = self._manager.ledger
        hosts = {e.host for e in ledger.evidence.exclusions if e.host.name != host.name}
        hosts &= set(ledger.list_opponents())
        hosts |= self._certain_opponents & {worker.host for worker in self._manager.ready}
        return not all(is_same_domain(other, host) for other in hosts)

    def _is_local(self, audit: Audit, result: Result) -> bool:
        """Return whether the peer's machine may have affected `result`."""
        workers = audit.list_workers([result])
        return not workers or any(map(self._manager.is_on_peer_machine, workers))


def _are_independent(workers: Iterable[Worker], lineage: Collection[Worker]) -> bool:
    return all(is_independent(worker, earlier) for worker in workers for earlier in lineage)
