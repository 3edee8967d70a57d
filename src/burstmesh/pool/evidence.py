"""What a pool knows about its hosts' faults. It outlives workers and the peer's process."""

import uuid
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.pool.boots import BootLog
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import (
    ExclusionKey,
    Level,
    is_related,
    is_same_host,
    is_same_kernel,
    list_exclusion_keys,
)
from burstmesh.transfer.messages import Host, Registration

INCOMPLETE_REASON = (
    "may have been listed in an unreadable hosts.json; add another host, or stop the peer and run "
    "`burstmesh readmit PEER_DIR --unlisted`"
)
_UNLISTED_HOSTS = ""
_MAX_CONFIRMED_DOMAIN_COUNT = 4096


class Exclusion(msgspec.Struct, frozen=True):
    host: Host
    reason: str
    keys: frozenset[ExclusionKey]
    exempt_domains: frozenset[str] = frozenset()
    """The pool's other failure domains at the verdict, or its only one. A suspect in any further
    domain may be `host` itself, so it needs another host's confirmation."""
    clone_set_ids: frozenset[str] = frozenset()
    """The CPU sets of the other machines with the name and boot id of `host`, at the verdict."""
    sibling_names: frozenset[str] = frozenset()
    """The other containers of that kernel, which keep their names after a reboot."""

    def get_level(self, worker: Worker) -> Level:
        """Return the narrowest level at which a suspect `worker` can be told from this host."""
        is_healthy_clone = worker.host == self.host and worker.cpu_set.set_id in self.clone_set_ids
        if is_healthy_clone or not _may_apply(self, worker):
            return Level.NONE
        # `exempt_domains` may hold the domain that this kernel had before the peer's start.
        host = self.host if is_same_kernel(self.host, worker) else worker.host
        if host.failure_domain not in self.exempt_domains:
            return Level.FAILURE_DOMAIN
        is_new_set = self.clone_set_ids and worker.cpu_set.set_id not in self.clone_set_ids
        return Level.MACHINE if is_new_set and worker.host == self.host else Level.NONE


class Suspicion(msgspec.Struct, frozen=True):
    host: Host
    reason: str
    level: Level
    """The narrowest level at which a result of `host` can be confirmed."""
    failure_domains: frozenset[str]
    """Those of all accused workers."""
    sibling_names: frozenset[str] = frozenset()
    """See `Exclusion`."""
    has_shared_name: bool = False
    """Two machines have had its name or a sibling's at the same time. The confirmation of a machine
    with that name then says nothing about `host`, so it does not deactivate this suspicion."""


def _may_apply(record: Exclusion | Suspicion, worker: Worker) -> bool:
    return is_related(record.host, worker) or worker.host.name in record.sibling_names


class HostEvidence(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    version: Literal[1] = 1
    exclusions: tuple[Exclusion, ...] = ()
    suspicions: tuple[Suspicion, ...] = ()
    inactive_suspicions: tuple[Suspicion, ...] = ()
    """A host with only their name, or only their boot id, has been confirmed. If an accused host
    returns, it may be another machine than the confirmed one, so its suspicions apply again."""
    is_incomplete: bool = False
    """Earlier evidence was unreadable, so every machine is suspect until another host confirms it.

    Only an operator clears this, since an excluded host may return at any later time.
    """
    confirmed_domains: tuple[str, ...] = ()
    """The failure domains that have been confirmed since then, oldest first."""
    failure_domains: tuple[str, ...] = ()
    """Those of the pool, if it has several."""
    audited_steps: dict[str, int] = {}
    """See `AuditSampler`."""
    revision: int = 0
    """The number of times that a peer has saved the evidence, when it was loaded."""
    readmissions: dict[str, str] = {}
    """The host name of each `readmit` by a random id. The name is empty for `--unlisted`."""

    def readmit_host(self, name: str | None) -> "HostEvidence":
        """Return the evidence without host `name`. None ends `is_incomplete`."""
        names = {e.host.name for e in self.exclusions} | {s.host.name for s in self.suspicions}
        if name is None and not self.is_incomplete:
            raise InputError("hosts.json is complete: no unlisted host is suspect")
        if name is not None and name not in names:
            problem = "is neither excluded nor suspect"
            if self.is_incomplete:
                problem = "is not listed, and --unlisted readmits all such hosts"
            listed = ", ".join(sorted(names)) or "no such host"
            raise InputError(f"hosts.json: host {name!r} {problem}; it lists {listed}")
        return self.apply_readmissions({uuid.uuid4().hex: name or _UNLISTED_HOSTS})

    def apply_readmissions(self, readmissions: dict[str, str]) -> "HostEvidence":
        """Apply those of `readmissions` that this evidence does not record yet."""
        evidence = self
        for name in (name for key, name in readmissions.items() if key not in self.readmissions):
            if name == _UNLISTED_HOSTS:
                evidence = replace(evidence, is_incomplete=False, confirmed_domains=())
            else:
                evidence = evidence.remove_host(name)
        return replace(evidence, readmissions=self.readmissions | readmissions)

    def remove_host(self, name: str) -> "HostEvidence":
        return replace(
            self,
            exclusions=tuple(e for e in self.exclusions if e.host.name != name),
            suspicions=tuple(s for s in self.suspicions if s.host.name != name),
            inactive_suspicions=tuple(s for s in self.inactive_suspicions if s.host.name != name),
        )


class EvidenceStorage(NamedTuple):
    initial: HostEvidence
    save: Callable[[HostEvidence, Callable[[], None]], None]
    """Repeats the write until the evidence is durable, and then calls its second argument."""
    is_saved: bool = True
    """Whether `initial` is durable."""


class EvidenceLedger:
    """Calls `on_saved` after each write of the evidence, and `on_accusation` after each accusation.

    A machine is suspect if it has the name or the failure domain of a suspect or excluded host,
    since it may be that host after a reboot or in another container. That ends once each chunk of
    its results has been confirmed.
    """

    def __init__(
        self,
        context: PoolContext,
        storage: EvidenceStorage | None,
        on_saved: Callable[[], None],
        on_accusation: Callable[[Collection[Host]], None],
    ) -> None:
        self.evidence = self._saved = storage.initial if storage else HostEvidence()
        self.boots = BootLog()
        self._context = context
        self._storage = storage
        self._on_saved = on_saved
        self._on_accusation = on_accusation
        self._write_count = 0
        self._all_positions = (1 << len(context.chunks)) - 1
        self._confirmed_positions: defaultdict[str, int] = defaultdict(int)
        """For each machine id, since the latest evidence against it."""
        if storage and not storage.is_saved:
            self._saved = HostEvidence()
            context.runtime.call_later(0, self._write_evidence)

    @property
    def is_saved(self) -> bool:
        """Whether a restarted peer would know every exclusion and suspicion."""
        evidence, saved = self.evidence, self._saved
        return {*evidence.exclusions, *evidence.suspicions} <= {
            *saved.exclusions,
            *saved.suspicions,
        }

    def update_evidence(self, **changes: object) -> None:
        self.evidence = replace(self.evidence, **changes)
        self._write_evidence()

    def readmit_host(self, name: str | None) -> None:
        """The write is submitted at once, so that the caller can wait for the disk queue."""
        self.evidence = self.evidence.readmit_host(name)
        self._write_evidence(is_urgent=True)

    def add_verdict(
        self,
        worker: Worker,
        reason: str,
        keys: Collection[ExclusionKey],
        other_domains: Collection[str],
        ready: Collection[Worker],
    ) -> None:
        """Without `keys`, the host keeps computing, as a suspect."""
        domain, exclusions = worker.host.failure_domain, self.evidence.exclusions
        suspicions, siblings = self.evidence.suspicions, self.boots.list_sibling_names(worker.host)
        if keys:
            exempt_domains = frozenset(other_domains or [domain])
            set_ids = {w.cpu_set.set_id for w in ready if w.host == worker.host}
            clone_set_ids = frozenset(set_ids.difference(keys) if set_ids & {*keys} else ())
            suspicions = tuple(s for s in suspicions if clone_set_ids or s.host != worker.host)
            exclusions += (
                Exclusion(
                    worker.host, reason, frozenset(keys), exempt_domains, clone_set_ids, siblings
                ),
            )
        else:
            suspicions += (self._create_suspicion(worker.host, reason, Level.NONE, [domain]),)
        self._confirmed_positions.clear()
        self.update_evidence(exclusions=exclusions, suspicions=tuple(dict.fromkeys(suspicions)))
        self._on_accusation([worker.host])

    def resolve_mismatches(self, excluded_host: Host) -> None:
        """`excluded_host` has lost a mismatch. A verdict for another fault would decide none.

        The other parties may be faulty too, so they stay suspect. If only one is left, it no longer
        needs another host, which the pool may now lack.
        """
        domain = excluded_host.failure_domain
        excluded = {domain, *(e.host.failure_domain for e in self.evidence.exclusions)}
        suspicions = (
            replace(s, level=Level.NONE)
            if domain in s.failure_domains and len(s.failure_domains - excluded) < 2
            else s
            for s in self.evidence.suspicions
        )
        self.update_evidence(suspicions=tuple(dict.fromkeys(suspicions)))

    def add_suspects(self, workers: Collection[Worker], reason: str, level: Level) -> None:
        """A level within one machine is not kept, since the pool may never have it again."""
        domains = frozenset(worker.host.failure_domain for worker in workers)
        level = level if level < Level.WORKER else Level.NONE
        added = (self._create_suspicion(w.host, reason, level, domains) for w in workers)
        for worker in workers:
            self._confirmed_positions.pop(worker.machine_id, None)
        self.update_evidence(suspicions=tuple(dict.fromkeys([*self.evidence.suspicions, *added])))
        if workers:
            self._on_accusation([worker.host for worker in workers])

    def add_confirmation(self, worker: Worker, position: int, ready: Collection[Worker]) -> None:
        """A suspicion ends with the last of its machines among `ready`."""
        if not self.is_suspect(worker):
            return
        self._confirmed_positions[worker.machine_id] |= 1 << position
        domain = worker.host.failure_domain
        members = (w for w in ready if w.host.failure_domain == domain)
        if self.is_suspect(worker) or any(map(self.is_suspect, members)):
            return
        others = [s for s in self.evidence.suspicions if not is_same_host(s.host, worker)]
        has_shared_name = worker.host.name in self.boots.list_shared_names()
        inactive = [
            s
            for s in others
            if not (has_shared_name or s.has_shared_name)
            if _may_apply(s, worker) and not any(is_same_host(s.host, w) for w in ready)
        ]
        confirmed_domains = self.evidence.confirmed_domains
        if self._is_unlisted(worker):
            confirmed_domains = (*confirmed_domains, domain)[-_MAX_CONFIRMED_DOMAIN_COUNT:]
        self.update_evidence(
            confirmed_domains=confirmed_domains,
            suspicions=tuple(s for s in others if s not in inactive),
            inactive_suspicions=(*self.evidence.inactive_suspicions, *inactive),
        )

    def restore_suspicions(self, worker: Worker) -> None:
        """Apply the inactive suspicions of the host of `worker` again."""
        inactive = self.evidence.inactive_suspicions
        if restored := [s for s in inactive if is_same_host(s.host, worker)]:
            self.update_evidence(
                suspicions=(*self.evidence.suspicions, *restored),
                inactive_suspicions=tuple(s for s in inactive if s not in restored),
            )
            self._on_accusation([worker.host])

    def find_exclusion_reason(self, registration: Registration) -> str | None:
        keys, exclusions = list_exclusion_keys(registration), self.evidence.exclusions
        return next((e.reason for e in exclusions if not e.keys.isdisjoint(keys)), None)

    def is_suspect(self, worker: Worker) -> bool:
        evidence = self.evidence
        records: tuple[Exclusion | Suspicion, ...] = (*evidence.exclusions, *evidence.suspicions)
        is_accused = self._is_unlisted(worker) or any(_may_apply(r, worker) for r in records)
        confirmed = self._confirmed_positions.get(worker.machine_id)
        return is_accused and confirmed != self._all_positions

    def get_level(self, workers: Collection[Worker]) -> Level:
        """Return the narrowest level at which a result of `workers` can be confirmed."""
        evidence = self.evidence
        levels: list[Level] = []
        for worker in filter(self.is_suspect, workers):
            levels += (exclusion.get_level(worker) for exclusion in evidence.exclusions)
            levels += (s.level for s in evidence.suspicions if _may_apply(s, worker))
            levels += [Level.FAILURE_DOMAIN] * self._is_unlisted(worker)
        return min(levels, default=Level.NONE)

    def list_unlisted_hosts(self, workers: Iterable[Worker]) -> list[str]:
        """Return the names of the hosts that are suspect because earlier evidence is lost."""
        suspects = (w for w in workers if self._is_unlisted(w) and self.is_suspect(w))
        return list(dict.fromkeys(worker.host.name for worker in suspects))

    def _create_suspicion(
        self, host: Host, reason: str, level: Level, domains: Iterable[str]
    ) -> Suspicion:
        siblings = self.boots.list_sibling_names(host)
        has_shared_name = not self.boots.list_shared_names().isdisjoint({host.name, *siblings})
        return Suspicion(host, reason, level, frozenset(domains), siblings, has_shared_name)

    def _is_unlisted(self, worker: Worker) -> bool:
        evidence, domain = self.evidence, worker.host.failure_domain
        return evidence.is_incomplete and domain not in evidence.confirmed_domains

    def _write_evidence(self, is_urgent: bool = False) -> None:
        if self._storage is None:
            self._saved = self.evidence
        elif is_urgent or (not self._write_count and self.evidence != self._saved):
            self._write_count += 1
            self._storage.save(self.evidence, partial(self._finish_write, self.evidence))

    def _finish_write(self, evidence: HostEvidence) -> None:
        self._saved, self._write_count = evidence, self._write_count - 1
        self._write_evidence()
        self._on_saved()
