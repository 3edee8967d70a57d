"""Who the members are, and whom this peer dials."""

import logging
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.config.members import ForkPoint, Member
from burstmesh.mesh.consensus.departures import Departures
from burstmesh.mesh.messages import Heartbeat
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import get_record_hash

Members = tuple[Member, ...]

logger = logging.getLogger(__name__)


def list_fork_members(
    fork_point: ForkPoint | None, founders: Members, changes: Mapping[int, Members], step: int
) -> Members:
    """Return the members at a fork's step that are unchanged after `step`."""
    if fork_point is None or step < fork_point.step:
        return ()
    first = changes.get(max((s for s in changes if s <= fork_point.step), default=0), founders)
    later = [members for s, members in changes.items() if fork_point.step < s <= step]
    return tuple(member for member in first if all(member in members for members in later))


def list_absent_members(
    fork_point: ForkPoint | None, founders: Members, changes: Mapping[int, Members], step: int
) -> Members:
    """Return the members after `step` that a fork excludes, since they had left its parent."""
    members = list_fork_members(fork_point, founders, changes, step)
    return tuple(member for member in members if fork_point and member.name in fork_point.departed)


def keep_local_addresses(members: Members, previous: Members, pinned: Members) -> Members:
    """Return `members` with the addresses of `pinned`, except those changed since `previous`."""
    committed = {(member.name, member.address) for member in previous}
    local = {member.name: member.address for member in pinned}
    return tuple(
        replace(member, address=local.get(member.name, member.address))
        if (member.name, member.address) in committed
        else member
        for member in members
    )


class MemberChange(NamedTuple):
    """The committed `members` of `step`, which replace the committed `previous` ones."""

    members: Members
    previous: Members
    step: int
    record_hash: bytes


class Membership:
    def __init__(
        self,
        own_member: Member,
        founders: Members,
        pinned_members: Members,
        pinned_members_step: int,
        fork_point: ForkPoint | None = None,
        pinned_record_hash: bytes = b"",
        saved_members_step: int | None = None,
    ) -> None:
        """`saved_members_step` is that of members.toml, if it is older than `pinned_members`."""
        self.members = founders
        """The members that decide the next step."""
        self.step = 0
        """The step whose record named `members`."""
        self._latest_members = pinned_members
        self.pinned_members_step = pinned_members_step
        """The step whose record named `pinned_members`. It outlives the data directory."""
        self._pinned_record_hash = pinned_record_hash
        self._saved_step = pinned_members_step if saved_members_step is None else saved_members_step
        self.fork_point = fork_point
        self.absent_members: Members = ()
        """Those of `members` that had left the parent when this lab forked."""
        self._fork_members: Members = ()
        self._reported_names: set[str] = set()
        self._refused_members: list[Member] = []
        self.announced_step = 0
        """See `VoteState.announced_membership_step`."""
        self._changes: Mapping[int, Members] = {}
        self.own_member = own_member
        self.founders = founders

    @property
    def pinned_members(self) -> Members:
        """The latest members that this peer knows of. It has links to these only."""
        if not self._refused_members:
            return self._latest_members
        return tuple(
            member
            for member in self._latest_members
            if not any(
                member.name == refused.name and member.has_certificate(refused.certificate)
                for refused in self._refused_members
            )
        )

    @property
    def departures(self) -> Departures:
        fork_names = tuple(member.name for member in self._fork_members)
        return Departures(fork_names, self.fork_point.departed if self.fork_point else ())

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def is_member(self) -> bool:
        """A member whose key has been replaced is another member, even under the same name."""
        own = self.own_member
        present = (member for member in self.members if member not in self.absent_members)
        return any(m.name == own.name and m.has_certificate(own.certificate) for m in present)

    @property
    def is_outdated(self) -> bool:
        """Whether this peer knows of a change of members in a step that it does not hold.

        Only a lone member needs `announced_step`. Recovery replies show the change to any other.
        """
        announced_step = self.announced_step if len(self.members) == 1 else 0
        return self.step < max(self.pinned_members_step, announced_step)

    def get_pinned_record_hash(self, step: int) -> bytes:
        """Return the hash of the record that named `pinned_members`, if it is that of `step`."""
        return self._pinned_record_hash if step == self.pinned_members_step else b""

    def advance(self, committed_step: int, changes: Mapping[int, Members]) -> None:
        self._changes = changes = dict(changes)  # The log's thread may add to the original.
        self.step = max((step for step in changes if step <= committed_step), default=0)
        self.members = changes.get(self.step, self.founders)
        arguments = self.fork_point, self.founders, changes, committed_step
        self._fork_members = list_fork_members(*arguments)
        self.absent_members = list_absent_members(*arguments)

    def refuse_members(self, absent_names: Collection[str]) -> bool:
        """Unpin the keys that another lab has found departed. Return whether that is a change."""
        previous, own_name = self.pinned_members, self.own_member.name
        self._refused_members = [
            m for m in self._fork_members if m.name in absent_names and m.name != own_name
        ]
        return self.pinned_members != previous

    def warn_of_present_members(self, absent_names: Collection[str]) -> None:
        """Name, once, each of `absent_members` that the labs which forked earlier admit."""
        for member in self.absent_members:
            if member.name not in absent_names and member.name not in self._reported_names:
                self._reported_names.add(member.name)
                logger.warning(
                    "this fork began with %s, whose key the parent has dropped since; this peer "
                    "refuses that key, but the labs that forked earlier accept its votes until a "
                    "majority runs `burstmesh members remove` or `members replace`",
                    member.name,
                )

    def list_missed_changes(self, heartbeats: Iterable[Heartbeat]) -> dict[int, bytes]:
        """Return the record hashes of committed changes of members that this peer lacks, by step.

        Peers pass these on, since the voters of such a record may have no link to the one peer
        that has logged it, and that peer may have lost everything but its pinned members.
        """
        changes = {
            s: digest for h in heartbeats for s, digest in h.membership.missed_changes.items()
        }
        if self._pinned_record_hash:
            changes[self.pinned_members_step] = self._pinned_record_hash
        return {step: digest for step, digest in changes.items() if step > self.step}

    def update_pinned_members(
        self, heartbeats: Iterable[Heartbeat], log: RecordLog
    ) -> MemberChange | None:
        """Pin the committed members, unless they may be older than the pinned ones.

        Return the change, which the caller must make durable before any later vote.
        """
        steps = [heartbeat.membership.step for heartbeat in heartbeats]
        is_latest = not self.is_outdated and self.step >= max(steps, default=0)
        if self.step > self._saved_step and self.is_member and is_latest:
            present = tuple(m for m in self.members if m not in self.absent_members)
            previous = self._changes.get(self._saved_step, self.founders)
            self._latest_members = keep_local_addresses(present, previous, self._latest_members)
            self.pinned_members_step = self._saved_step = self.step
            record = log.read_record(self.step)
            record_hash = self._pinned_record_hash = get_record_hash(record) if record else b""
            return MemberChange(present, previous, self.step, record_hash)
        return None

    def list_lone_members(self) -> list[Member]:
        """Return those that have been the only member at some step."""
        lists = (self.founders, *self._changes.values())
        return [members[0] for members in lists if len(members) == 1]

    def list_dial_targets(self) -> list[Member]:
        """Two members without an address dial each other through a relay."""
        own = self._find_own_entry()
        others = [member for member in self.pinned_members if member.name != own.name]
        return [member for member in others if member.address or not own.address]

    def is_first_dialer(self, target: Member) -> bool:
        """Of two peers that can dial each other, the one with the lower name dials first."""
        own = self._find_own_entry()
        return bool(target.address and not own.address) or own.name < target.name

    def _find_own_entry(self) -> Member:
        return next(
            (m for m in self.pinned_members if m.name == self.own_member.name), self.own_member
        )
