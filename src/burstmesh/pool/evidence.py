"""What a pool knows about its hosts' faults. It outlives workers and the peer's process."""

import uuid
from collections.abc import Callable, Collection, Iterable
from functools import partial, reduce
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import (
    ExclusionKey,
    is_same_domain,
    list_exclusion_keys,
)
from burstmesh.transfer.messages import Host, Registration

INCOMPLETE_REASON = "may have been listed in an unreadable hosts.json"
_UNLISTED_HOSTS = ""
_MAX_ACCUSATION_COUNT = 1000
_MAX_RETRACTION_COUNT = 4
"""No more steps than this have sums while they are uncommitted."""


class Exclusion(msgspec.Struct, frozen=True):
    host: Host
    reason: str
    keys: frozenset[ExclusionKey]
    sibling_names: frozenset[str] = frozenset()
    """The other containers of that kernel, which keep their names after a reboot."""


class Suspicion(msgspec.Struct, frozen=True):
    host: Host
    reason: str
    sibling_names: frozenset[str] = frozenset()
    opponent: Host | None = None
    """If set, the suspect is the peer's machine, and this host has contradicted it."""
    is_conviction: bool = False


def _may_apply(record: Exclusion | Suspicion, host: Host) -> bool:
    """Return whether `host` may be that of `record`, even after a reboot."""
    names = (record.host.name, *record.sibling_names)
    return host.name in names or is_same_domain(record.host, host)


class HostEvidence(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    version: Literal[1] = 1
    exclusions: tuple[Exclusion, ...] = ()
    suspicions: tuple[Suspicion, ...] = ()
    convictions: tuple[Suspicion, ...] = msgspec.field(default=(), name="inactive_suspicions")
    """The hosts that have miscomputed, and were not excluded because the pool had no other.

    Commit 4aa466f6 drops a file with an unknown field, and reads this one as further suspicions.
    Those of earlier versions lack `is_conviction`.
    """
    is_incomplete: bool = False
    """Earlier evidence was unreadable, so every machine begins as a suspect.

    Only an operator clears this, since an excluded host may return at any later time.
    """
    audited_steps: dict[str, int] = {}
    """See `SampleRotation`."""
    retracted_steps: tuple[int, ...] = ()
    """The latest steps whose sums the peer has retracted. No member may have heard of that."""
    revision: int = 0
    """The number of times that a peer has saved the evidence, when it was loaded."""
    readmissions: dict[str, str] = {}
    """The host name of each `readmit` by a random id. The name is empty for `--unlisted`."""
    accusations: dict[str, str] = {}
    """The same for the latest accusations. They show which readmissions a copy has made since."""
    confirmed_domains: tuple[str, ...] = ()
    failure_domains: tuple[str, ...] = ()
    """Only files of earlier versions fill these two fields."""

    def convert_earlier_fields(self) -> "HostEvidence":
        inactive = [record for record in self.convictions if not record.is_conviction]
        return replace(
            self,
            suspicions=tuple(dict.fromkeys([*self.suspicions, *inactive])),
            convictions=tuple(record for record in self.convictions if record.is_conviction),
            confirmed_domains=(),
            failure_domains=(),
        )

    def select_accusations(self) -> "HostEvidence":
        """Return the evidence without the fields that change in a healthy pool."""
        return replace(self, audited_steps={}, retracted_steps=(), revision=0)

    @classmethod
    def create_incomplete(cls) -> "HostEvidence":
        """Return the replacement of evidence that is unreadable."""
        return cls(is_incomplete=True).record_accusations([_UNLISTED_HOSTS])

    def record_accusations(self, names: Iterable[str]) -> "HostEvidence":
        items = [*self.accusations.items(), *((uuid.uuid4().hex, name) for name in names)]
        return replace(self, accusations=dict(items[-_MAX_ACCUSATION_COUNT:]))

    def record_retractions(self, steps: Collection[int]) -> "HostEvidence":
        merged = [*(step for step in self.retracted_steps if step not in steps), *steps]
        return replace(self, retracted_steps=tuple(merged[-_MAX_RETRACTION_COUNT:]))

    def merge_copy(self, copy: "HostEvidence") -> "HostEvidence":
        """Return the accusations of both that no later readmission has ended."""
        own, other = self._apply_readmissions(copy), copy._apply_readmissions(self)
        return replace(
            self.record_retractions(copy.retracted_steps),
            exclusions=tuple(dict.fromkeys([*own.exclusions, *other.exclusions])),
            suspicions=tuple(dict.fromkeys([*own.suspicions, *other.suspicions])),
            convictions=tuple(dict.fromkeys([*own.convictions, *other.convictions])),
            is_incomplete=own.is_incomplete or other.is_incomplete,
            revision=max(self.revision, copy.revision),
            accusations=copy.accusations | self.accusations,
            readmissions=copy.readmissions | self.readmissions,
        )

    def list_new_hosts(self, earlier: "HostEvidence") -> list[Host]:
        """Return the hosts of the accusations that `earlier` lacks."""
        hosts = [e.host for e in self.exclusions if e not in earlier.exclusions]
        return hosts + [s.host for s in self.suspicions if s not in earlier.suspicions]

    def list_accused_names(self) -> list[str]:
        """Include the hosts that have since been readmitted or confirmed."""
        names = {host.name for host in self.list_new_hosts(HostEvidence())}
        return sorted(names.union(name or "(unlisted)" for name in self.accusations.values()))

    def readmit_host(self, name: str | None) -> "HostEvidence":
        """Return the evidence without host `name`. None ends `is_incomplete`."""
        names = {host.name for host in self._list_hosts()}
        if name is None and not self.is_incomplete:
            raise InputError("hosts.json is complete: no unlisted host is suspect")
        if name is not None and name not in names:
            problem = "is neither excluded nor suspect"
            if self.is_incomplete:
                problem = "is not listed, and --unlisted readmits all such hosts"
            listed = ", ".join(sorted(names)) or "no such host"
            raise InputError(f"hosts.json: host {name!r} {problem}; it lists {listed}")
        name = name or _UNLISTED_HOSTS
        readmissions = self.readmissions | {uuid.uuid4().hex: name}
        return replace(self._remove_host(name), readmissions=readmissions)

    def _list_hosts(self) -> list[Host]:
        return [*self.list_new_hosts(HostEvidence()), *(c.host for c in self.convictions)]

    def _apply_readmissions(self, other: "HostEvidence") -> "HostEvidence":
        """Apply those that only `other` records, unless it lacks an accusation of that host."""
        names = {name for key, name in other.readmissions.items() if key not in self.readmissions}
        names -= {name for key, name in self.accusations.items() if key not in other.accusations}
        return reduce(HostEvidence._remove_host, names, self)

    def _remove_host(self, name: str) -> "HostEvidence":
        if name == _UNLISTED_HOSTS:
            return replace(self, is_incomplete=False)
        domains = {host.failure_domain for host in self._list_hosts() if host.name == name}
        return replace(
            self,
            exclusions=tuple(e for e in self.exclusions if e.host.name != name),
            suspicions=tuple(s for s in self.suspicions if s.host.name != name),
            convictions=tuple(c for c in self.convictions if c.host.failure_domain not in domains),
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
    since it may be that host after a reboot or in another container. That ends once an audit has
    confirmed one of its tasks. The verifier cannot confirm its own machine, so a suspicion with
    an `opponent` ends only when another machine agrees with the verifier.
    """

    def __init__(
        self,
        context: PoolContext,
        storage: EvidenceStorage | None,
        on_saved: Callable[[], None],
        on_accusation: Callable[[Collection[Host]], None],
    ) -> None:
        self.evidence = self._saved = storage.initial if storage else HostEvidence()
        self.is_outdated: Callable[[], bool] = lambda: False
        """Whether other labs hold a copy of the evidence that has not been merged."""
        self._storage = storage
        self._on_saved = on_saved
        self._on_accusation = on_accusation
        self._write_count = 0
        self._confirmed_machine_ids: set[str] = set()
        """Since the latest accusation."""
        if storage and not storage.is_saved:
            self._saved = HostEvidence()
            context.runtime.call_later(0, self._write_evidence)

    @property
    def is_saved(self) -> bool:
        """Whether a restarted peer would know every exclusion, suspicion and conviction."""
        evidence, saved = self.evidence, self._saved
        return {*evidence.exclusions, *evidence.suspicions, *evidence.convictions} <= {
            *saved.exclusions,
            *saved.suspicions,
            *saved.convictions,
        }

    def list_opponents(self) -> list[Host]:
        """Return the hosts that have contradicted the peer's machine since one agreed with it."""
        return [s.opponent for s in self.evidence.suspicions if s.opponent]

    def list_suspicions(self, ready: Collection[Worker]) -> list[Suspicion]:
        """Omit those whose failure domain is in `ready`, and has only confirmed machines there."""

        def is_dormant(suspicion: Suspicion) -> bool:
            workers = [w for w in ready if is_same_domain(w.host, suspicion.host)]
            return bool(workers) and not (suspicion.opponent or self.has_suspect(workers))

        return [s for s in self.evidence.suspicions if not is_dormant(s)]

    def update_evidence(self, **changes: object) -> None:
        self.evidence = replace(self.evidence, **changes)
        self._write_evidence()

    def readmit_host(self, name: str | None) -> None:
        """The write is submitted at once, so that the caller can wait for the disk queue."""
        self.evidence = self.evidence.readmit_host(name)
        self._write_evidence(is_urgent=True)

    def merge_copy(self, copy: HostEvidence) -> list[Host]:
        """Return the hosts of the accusations that only `copy` had."""
        earlier, self.evidence = self.evidence, self.evidence.merge_copy(copy)
        self._write_evidence()
        if hosts := self.evidence.list_new_hosts(earlier):
            self._confirmed_machine_ids.clear()
            self._on_accusation(hosts)
        return hosts

    def add_retraction(self, step: int) -> None:
        self.evidence = self.evidence.record_retractions([step])
        self._write_evidence()

    def add_exclusion(self, exclusion: Exclusion) -> None:
        self._confirmed_machine_ids.clear()
        self.evidence = self.evidence.record_accusations([exclusion.host.name])
        self.update_evidence(
            exclusions=(*self.evidence.exclusions, exclusion),
            suspicions=self._list_other_suspicions(exclusion.host),
        )
        self._on_accusation([exclusion.host])

    def add_suspicions(self, suspicions: Collection[Suspicion]) -> None:
        self._confirmed_machine_ids.clear()
        self.evidence = self.evidence.record_accusations(s.host.name for s in suspicions)
        merged = dict.fromkeys([*self.evidence.suspicions, *suspicions])
        self.update_evidence(suspicions=tuple(merged))
        self._on_accusation([suspicion.host for suspicion in suspicions])

    def add_conviction(self, suspicion: Suspicion) -> None:
        """One write saves the conviction and `suspicion`. Only a readmission ends the former."""
        convictions = dict.fromkeys(
            [*self.evidence.convictions, replace(suspicion, is_conviction=True)]
        )
        self.evidence = replace(self.evidence, convictions=tuple(convictions))
        self.add_suspicions([suspicion])

    def is_convicted(self, host: Host) -> bool:
        return any(c.host.failure_domain == host.failure_domain for c in self.evidence.convictions)

    def add_confirmation(self, worker: Worker, ready: Collection[Worker]) -> None:
        """A suspicion ends with the last of its machines among `ready`.

        One with another name or boot id remains, since `worker` may be a clone of that machine.
        """
        if not self.is_suspect(worker):
            return
        self._confirmed_machine_ids.add(worker.machine_id)
        if not self.has_suspect(w for w in ready if is_same_domain(w.host, worker.host)):
            self.update_evidence(suspicions=self._list_other_suspicions(worker.host))

    def confirm_peer_machine(self) -> None:
        suspicions = tuple(s for s in self.evidence.suspicions if not s.opponent)
        self.update_evidence(suspicions=suspicions)

    def find_exclusion_reason(self, registration: Registration) -> str | None:
        keys, exclusions = list_exclusion_keys(registration), self.evidence.exclusions
        return next((e.reason for e in exclusions if not e.keys.isdisjoint(keys)), None)

    def is_suspect(self, worker: Worker) -> bool:
        return self.has_suspect([worker])

    def has_suspect(self, workers: Iterable[Worker]) -> bool:
        evidence = self.evidence
        records: tuple[Exclusion | Suspicion, ...] = (*evidence.exclusions, *evidence.suspicions)
        return bool(evidence.is_incomplete or records) and any(
            evidence.is_incomplete or any(_may_apply(record, worker.host) for record in records)
            for worker in workers
            if worker.machine_id not in self._confirmed_machine_ids
        )

    def _list_other_suspicions(self, host: Host) -> tuple[Suspicion, ...]:
        return tuple(s for s in self.evidence.suspicions if s.host != host or s.opponent)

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
