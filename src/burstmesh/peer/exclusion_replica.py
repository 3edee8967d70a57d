"""Keeps a copy of the pool's excluded hosts at the other members, in the approval ledger.

A restored hosts.json lacks the later exclusions. The pool delivers no sum while a reachable member
holds a copy that it has not merged, and it replaces that copy only after a majority has answered.
The latest copy counts, also if an earlier key of the lab has written it.
"""

import msgspec
from msgspec.structs import replace

from burstmesh.config.approvals import (
    ApprovalSequences,
    ApprovalSet,
    EvidenceCopy,
    get_approver_id,
    is_approver_id,
)
from burstmesh.config.members import Member
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.node import MeshNode
from burstmesh.pool.fault_records import FaultRecords
from burstmesh.pool.pool import Pool


class ExclusionReplica:
    def __init__(self, node: MeshNode, pool: Pool, own_member: Member) -> None:
        self._node = node
        self._pool = pool
        self._key = get_approver_id(own_member)
        self._name = own_member.name
        self._sequence, self._shared = 0, FaultRecords()
        """Of the latest copy that this process has merged or published."""
        self._announced_keys = {self._key}
        """Includes this lab's earlier keys for which a heartbeat has named a copy."""
        node.ledger.on_heartbeat = self._handle_heartbeat
        node.ledger.on_tick = self._update_lone_copy
        pool.manager.ledger.is_outdated = self._is_outdated

    def _list_own_keys(self, sequences: ApprovalSequences) -> list[str]:
        return [key for key in sequences.hosts if is_approver_id(key, self._name)]

    def _is_outdated(self) -> bool:
        known = [h.approvals.sequences for h in self._node.neighbors.reachable.values()]
        known.append(self._node.ledger.sequences)
        keys = self._announced_keys.union(self._list_own_keys(known[-1]))
        return any(s.hosts.get(key, 0) > self._sequence for s in known for key in keys)

    def _handle_heartbeat(self, heartbeat: Heartbeat) -> None:
        self._announced_keys.update(self._list_own_keys(heartbeat.approvals.sequences))
        self._update_copy()

    def _update_lone_copy(self) -> None:
        """A lone member gets no heartbeat, but a fork's ledger has the copy from its parent."""
        node = self._node
        if len(node.membership.members) == 1 and self._list_own_keys(node.ledger.sequences):
            self._update_copy()

    def _update_copy(self) -> None:
        ledger = self._node.ledger
        key = max(
            self._list_own_keys(ledger.sequences),
            key=ledger.sequences.hosts.__getitem__,
            default=self._key,
        )
        copy = ledger.approvals.hosts.get(key)
        if copy and copy.sequence > self._sequence:
            self._sequence, self._shared = copy.sequence, _decode_records(copy.content)
            if key != self._key:  # That key may have been replaced for a leak.
                self._shared = replace(self._shared, readmission_events={})
            self._pool.hosts.merge_records(self._shared)
        records = replace(self._pool.manager.ledger.records, quarantines=())
        if records != self._shared and ledger.is_current:
            now_ns = int(1e9 * self._node.context.ports.get_wall_time())
            self._sequence, self._shared = max(now_ns, self._sequence + 1), records
            copy = EvidenceCopy(sequence=self._sequence, content=msgspec.json.encode(records))
            ledger.add_approvals(ApprovalSet(hosts={self._key: copy}))


def _decode_records(content: bytes) -> FaultRecords:
    try:
        return FaultRecords.decode_json(content)
    except (msgspec.DecodeError, ValueError):
        return FaultRecords.create_incomplete()
