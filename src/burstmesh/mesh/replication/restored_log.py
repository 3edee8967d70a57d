"""Withholds a restored log until a recovery quorum contradicts none of its records.

The backup may be of a history that the mesh has abandoned. A recovery quorum intersects the voters
of every committed step. Any neighbor's quorum suffices, since a requester may have links, or a list
of members, that this peer lacks.
"""

from collections.abc import Mapping
from functools import cache

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import get_recovery_counts
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat, MemberHead, VoteSummary
from burstmesh.mesh.replication.head_comparison import HEAD_HASH_BYTES
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.training.record import hash_record


def get_member_head(heartbeat: Heartbeat) -> MemberHead:
    fetch, vote = heartbeat.fetch, heartbeat.vote.accepted
    return MemberHead(heartbeat.committed_step, fetch.head_hash, heartbeat.is_ready, vote)


def summarize_vote(consensus: Consensus) -> VoteSummary | None:
    """See `VoteReport.accepted`."""
    if (accepted := consensus.state.accepted) is None:
        return None
    record_hash = hash_record(accepted.record)[:HEAD_HASH_BYTES]
    return VoteSummary(accepted.record.step, accepted.ballot, record_hash)


class RestoredLog:
    def __init__(self, context: MeshContext) -> None:
        self._context = context
        self._log = context.store.log
        self._read_record = cache(self._log.read_record)

    @property
    def is_withheld(self) -> bool:
        """Only the longest log of a quorum can be compared with all heads, so only it is served."""
        if not self._context.consensus.is_restored or self._is_member_change_needed():
            return False
        return not any(
            max(head.step for head in heads.values()) <= self._log.head.step
            and not self._find_opponents(heads)
            for heads in self._list_quorums()
        )

    def list_opponents(self) -> list[str]:
        """Return the members that contradict this peer's log, while that is a restored one."""
        if not self._context.consensus.is_restored:
            return []
        heads = {name: get_member_head(h) for name, h in self._context.neighbors.received.items()}
        return sorted(set().union(*map(self._find_opponents, [heads, *self._list_quorums()])))

    def list_reported_opponents(self) -> list[str]:
        """Return the members that report a contradiction with this log, while it is withheld."""
        name, reachable = self._context.settings.name, self._context.neighbors.reachable
        reporters = sorted(n for n, h in reachable.items() if name in h.fetch.opponents)
        return reporters if reporters and self.is_withheld else []

    def is_reply_ignored(self, sender: str) -> bool:
        """Return whether a RecoverReply must not count, since recovery ends the withholding."""
        is_unknown = sender not in self._context.neighbors.received
        return self._context.consensus.is_restored and (
            is_unknown or sender in self.list_opponents()
        )

    def build_quorum_heads(self) -> dict[str, MemberHead]:
        """See `FetchReport.quorum_heads`."""
        context, consensus = self._context, self._context.consensus
        reachable, head = context.neighbors.reachable, context.replica.head
        if not (consensus.is_restored or any(h.fetch.is_restored for h in reachable.values())):
            return {}
        absent_names = set(consensus.absent_names)
        names = absent_names.union(member.name for member in context.membership.pinned_members)
        ready_names = absent_names.union(name for name, h in reachable.items() if h.is_ready)
        recovered_count, any_count = get_recovery_counts(len(names))
        if (
            len(ready_names) + consensus.state.is_recovered < recovered_count
            and len(absent_names.union(reachable)) < any_count
        ):
            return {}
        vote = summarize_vote(consensus)
        own_head = MemberHead(head.step, head.record_hash, consensus.state.is_recovered, vote)
        return {consensus.name: own_head} | {n: get_member_head(h) for n, h in reachable.items()}

    def _is_member_change_needed(self) -> bool:
        """A quorum may have its links only once an unrecovered neighbor has fetched that change."""
        step = max(dict(self._log.member_changes), default=0)
        heartbeats = self._context.neighbors.reachable.values()
        is_missing = any(not h.is_ready and h.membership.step < step for h in heartbeats)
        return is_missing and not self.list_opponents()

    def _list_quorums(self) -> list[dict[str, MemberHead]]:
        relayed = (h.fetch.quorum_heads for h in self._context.neighbors.reachable.values())
        return [heads for heads in (self.build_quorum_heads(), *relayed) if heads]

    def _find_opponents(self, heads: Mapping[str, MemberHead]) -> list[str]:
        """A lost vote also differs, but is never the highest one of a recovered majority."""
        names = [name for name, h in heads.items() if self._is_different(h.step, h.record_hash)]
        member_names = self._context.membership.names
        ready = {name: h for name, h in heads.items() if h.is_ready and name in member_names}
        if len(ready) < get_majority(len(member_names)):
            return names
        logged_step = max(h.step for h in ready.values())
        votes = {name: h.vote for name, h in ready.items() if h.vote and h.vote.step > logged_step}
        voters = [name for name, v in votes.items() if self._is_different(v.step, v.record_hash)]
        is_contradicted = voters and max(votes, key=votes.__getitem__) in voters
        return names + voters if is_contradicted else names

    def _is_different(self, step: int, hash_prefix: bytes) -> bool:
        record = self._read_record(step) if 0 < step <= self._log.head.step else None
        return record is not None and not get_record_hash(record).startswith(hash_prefix)
