"""Computes committed steps again that precede a change to or from a lone member.

A peer that knows of a later change of members may not vote, so no leader plans these steps, and no
member may be left that holds them. It uses its own pool instead. That needs no vote, since it
commits only a record whose hash its log or its members.toml names.
"""

from collections.abc import Iterable
from itertools import combinations, product

from msgspec.structs import replace

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendments
from burstmesh.mesh.consensus.membership import Members, Membership
from burstmesh.mesh.consensus.paxos import Ballot
from burstmesh.mesh.messages import Plan, ShardAssignment
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.replica import Replica
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.training.record import StepRecord, extend_fingerprint, hash_record
from burstmesh.training.shards import ChunkSet


class Recomputation:
    def __init__(
        self, log: RecordLog, replica: Replica, membership: Membership, neighbors: Neighbors
    ) -> None:
        self._log = log
        self._replica = replica
        self._membership = membership
        self._neighbors = neighbors

    @property
    def is_needed(self) -> bool:
        membership, step = self._membership, self._replica.step
        return (
            membership.is_outdated
            and 1 in (len(membership.members), len(membership.pinned_members))
            and (step <= self._log.head.step or bool(membership.get_pinned_record_hash(step)))
            and all(h.committed_step < step for h in self._neighbors.reachable.values())
        )

    def create_plan(self) -> Plan:
        """Give all of the next step to this peer. Any leader's plan has a higher version."""
        run, step, name = self._replica.run, self._replica.step, self._neighbors.name
        assignment = ShardAssignment(name, (0, run.get_shard_count(step)))
        chunks = ChunkSet((1 << len(self._replica.state.layout.gradient_chunks)) - 1)
        settings_id = get_settings_id(run.amendments, step)
        return Plan(step, (Ballot(), 0), (assignment,), {name: chunks}, settings_id)


def rebuild_record(
    computed: StepRecord,
    log: RecordLog,
    membership: Membership,
    amendment_lists: Iterable[Amendments],
    member_lists: Iterable[Members],
) -> StepRecord | None:
    """Return `computed` with the amendments and members that give its step's committed hash.

    No computation yields those two fields, so every known value of each is tried.
    """
    logged, successor = log.read_record(computed.step), log.read_record(computed.step + 1)
    if logged:
        record_hash = get_record_hash(logged)
    elif successor:
        record_hash = successor.parent_hash
    elif not (record_hash := membership.get_pinned_record_hash(computed.step)):
        return None
    fingerprints = {extend_fingerprint(computed.run_fingerprint, a) for a in amendment_lists}
    removals = combinations(membership.members, len(membership.members) - 1)
    known_members = {None, logged.members if logged else None, membership.pinned_members}
    entries = log.get_control_entries(computed.step - 1)
    records = (
        replace(computed, fingerprint=fingerprint, members=members, control_entries=entries)
        for fingerprint, members in product(
            fingerprints, {*known_members, *member_lists, *removals}
        )
    )
    return next((record for record in records if hash_record(record) == record_hash), None)
