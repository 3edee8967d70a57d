"""Operators' approvals of amendments and of changes of members.

An approval names the committed state that it changes, and is void once that state has changed.
A lab has at most one approval of each subject: that with the highest `sequence`.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import accumulate, islice
from typing import Literal, NamedTuple, Self, TypeAlias, TypeVar

import msgspec
from blake3 import blake3
from msgspec.structs import astuple, replace

from burstmesh.config.amendments import (
    MAX_LIST_BYTES,
    find_past_change,
    get_settings_id,
    hash_amendments,
    is_equivalent,
    select_effective,
)
from burstmesh.config.members import Member, compact_certificate
from burstmesh.config.run import Amendments, RunConfig, Section


class AmendmentHistory(NamedTuple):
    """The committed lists of amendments up to `step`."""

    step: int
    amendments: Amendments
    changes: Mapping[int, Amendments]
    """Each list by the step that committed it. Step 0 has the empty list."""
    fork_step: int | None = None


class Approval(Section, frozen=True, kw_only=True):
    version: Literal[1, 2] = 1
    sequence: int = 1
    """Orders one lab's decisions. It is a Unix time in ns, so a restored backup reuses none."""
    is_withdrawn: bool = False


class AmendmentApproval(Approval, frozen=True, kw_only=True):
    """An operator's consent that `amendments` replaces the whole committed list."""

    base_step: int | None = None
    """The last step that was committed, or voted for, at the time. Version 1 lacks it."""
    base_digests: tuple[str, ...]
    """The digests of the lists that were committed, or voted for, at the time."""
    amendments: Amendments

    @classmethod
    def from_lists(
        cls, base_step: int, bases: Iterable[Amendments], amendments: Amendments
    ) -> Self:
        digests = sorted({hash_amendments(base).hex() for base in bases})
        return cls(base_step=base_step, base_digests=tuple(digests), amendments=amendments)

    @property
    def digest(self) -> str:
        return get_amendments_digest(self.amendments)

    @property
    def is_change(self) -> bool:
        """False if the operator approved the list that was committed at the time."""
        return self.base_digests != (hash_amendments(self.amendments).hex(),)

    def is_outstanding(self, history: AmendmentHistory) -> bool:
        """A fork has no approvals of an earlier state, and needs one even to keep its list."""
        return (
            not self.is_withdrawn
            and (history.step == history.fork_step or self._changes_present_state(history))
            and not find_past_change(history.amendments, self.amendments, history.step)
        )

    def _changes_present_state(self, history: AmendmentHistory) -> bool:
        """An approval never revokes an amendment that its operator has not seen."""
        committed, base_step = history.amendments, self.base_step
        if base_step is None:
            steps = (step for step, base in history.changes.items() if self._has_base(base))
            base_step = min(steps, default=-1)
        if max(history.changes) > base_step or is_equivalent(self.amendments, committed):
            return False
        # A lone member that has lost steps commits them again from a list before its base.
        is_extension = is_equivalent(self.amendments[: len(committed)], committed)
        return is_extension or self._has_base(committed)

    def _has_base(self, amendments: Amendments) -> bool:
        return hash_amendments(amendments).hex() in self.base_digests


class MemberApproval(Approval, frozen=True, kw_only=True):
    """An operator's consent that `members` replaces those that `membership_step` named."""

    membership_step: int
    members: tuple[Member, ...]

    @property
    def digest(self) -> str:
        return get_members_digest(self.members)

    def is_outstanding(self, membership_step: int) -> bool:
        return not self.is_withdrawn and self.membership_step == membership_step


class EvidenceCopy(Section, frozen=True, kw_only=True):
    """A lab's evidence against its hosts. The other labs only store it."""

    sequence: int
    content: bytes


AnyApproval: TypeAlias = AmendmentApproval | MemberApproval
ApprovalT = TypeVar("ApprovalT", AmendmentApproval, MemberApproval)
_EntryT = TypeVar("_EntryT", AmendmentApproval, MemberApproval, EvidenceCopy, Approval)


class ApprovalSequences(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    """The `sequence` of each approval of an ApprovalSet."""

    amendments: dict[str, int] = msgspec.field(default_factory=dict)
    members: dict[str, int] = msgspec.field(default_factory=dict)
    hosts: dict[str, int] = msgspec.field(default_factory=dict)
    void_upgrades: dict[str, int] = msgspec.field(default_factory=dict)

    def includes(self, other: Self) -> bool:
        pairs = zip(astuple(self), astuple(other), strict=True)
        return all(own.get(key, 0) >= n for own, others in pairs for key, n in others.items())


class ApprovalSet(Section, frozen=True, kw_only=True):
    """The latest known approvals of any labs, by `get_approver_id`."""

    version: Literal[1] = 1
    amendments: dict[str, AmendmentApproval] = msgspec.field(default_factory=dict)
    members: dict[str, MemberApproval] = msgspec.field(default_factory=dict)
    hosts: dict[str, EvidenceCopy] = msgspec.field(default_factory=dict)
    void_upgrades: dict[str, Approval] = msgspec.field(default_factory=dict)
    """The latest staged upgrade that each lab has withdrawn or replaced. Only that lab reads it."""

    @classmethod
    def from_member(cls, member: Member, *approvals: AnyApproval | None) -> Self:
        pairs = [(get_approver_id(member), approval) for approval in approvals]
        return cls(
            amendments={key: a for key, a in pairs if isinstance(a, AmendmentApproval)},
            members={key: a for key, a in pairs if isinstance(a, MemberApproval)},
        )

    @property
    def sequences(self) -> ApprovalSequences:
        return ApprovalSequences(
            amendments={key: approval.sequence for key, approval in self.amendments.items()},
            members={key: approval.sequence for key, approval in self.members.items()},
            hosts={key: copy.sequence for key, copy in self.hosts.items()},
            void_upgrades={key: approval.sequence for key, approval in self.void_upgrades.items()},
        )

    def get_decisions(
        self, member: Member
    ) -> tuple[AmendmentApproval | None, MemberApproval | None]:
        key = get_approver_id(member)
        return self.amendments.get(key), self.members.get(key)

    def contains(self, other: Self) -> bool:
        pairs = (self.amendments, other.amendments), (self.members, other.members)
        return all(own.get(key) == others[key] for own, others in pairs for key in others)

    def select_newer(self, known: ApprovalSequences) -> Self:
        return type(self)(
            amendments=_select_newer(self.amendments, known.amendments),
            members=_select_newer(self.members, known.members),
            hosts=_select_newer(self.hosts, known.hosts),
            void_upgrades=_select_newer(self.void_upgrades, known.void_upgrades),
        )

    def limit_size(self) -> Self:
        """Keep the first approvals of amendments that fit in MAX_LIST_BYTES, and at least one."""
        sizes = accumulate(len(msgspec.json.encode(a)) for a in self.amendments.values())
        count = max(1, sum(size <= MAX_LIST_BYTES for size in sizes))
        return replace(self, amendments=dict(islice(self.amendments.items(), count)))

    def merge(self, other: Self) -> Self:
        newer = other.select_newer(self.sequences)
        return type(self)(
            amendments=self.amendments | newer.amendments,
            members=self.members | newer.members,
            hosts=self.hosts | newer.hosts,
            void_upgrades=self.void_upgrades | newer.void_upgrades,
        )


def find_ending_list(
    run: RunConfig, history: AmendmentHistory, approvals: ApprovalSet, members: tuple[Member, ...]
) -> Amendments | None:
    """Return the list that ends `run` at `history.step`, if a majority has revoked its extension.

    No record can hold that list, and a lab's approval of another extension replaces its
    revocation. So all approvals without the committed extension count, even if their lists differ.
    """
    step = history.step
    ending_list = select_effective(history.amendments, step)
    if replace(run, amendments=ending_list).last_step > step:
        return None
    extension_id = get_settings_id(history.amendments, step + 1)
    revocations = [
        approval
        for member in members
        if (approval := approvals.amendments.get(get_approver_id(member)))
        and approval.is_outstanding(history)
        and get_settings_id(approval.amendments, step + 1) != extension_id
        # The first step of a fork waits for a majority of equal lists anyway.
        and (step != history.fork_step or is_equivalent(approval.amendments, ending_list))
    ]
    # Edits of the extension that all date from before `step` have replaced no such revocation.
    has_ended = any(
        (a.base_step or 0) >= step or is_equivalent(a.amendments, ending_list) for a in revocations
    )
    return ending_list if has_ended and 2 * len(revocations) > len(members) else None


@lru_cache(maxsize=1024)
def get_approver_id(member: Member) -> str:
    """A member whose key has been replaced is another approver."""
    certificate = compact_certificate(member.certificate)
    return f"{member.name}/{blake3(certificate.encode()).hexdigest(4)}"


def is_approver_id(key: str, name: str) -> bool:
    """Return whether `key` is the id of any present or earlier key of member `name`."""
    return key.rpartition("/")[0] == name


def get_amendments_digest(amendments: Amendments) -> str:
    """Return the name by which operators refer to a list."""
    return hash_amendments(amendments).hex()[:8] or "none"


def get_members_digest(members: tuple[Member, ...]) -> str:
    return blake3(msgspec.json.encode(members)).hexdigest(4)


def _select_newer(approvals: Mapping[str, _EntryT], known: Mapping[str, int]) -> dict[str, _EntryT]:
    return {key: a for key, a in approvals.items() if a.sequence > known.get(key, 0)}
