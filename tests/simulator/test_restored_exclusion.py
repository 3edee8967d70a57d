"""A restored lab gets its exclusions back. The checker sees every committed term."""

import msgspec
import pytest

from burstmesh.config.approvals import ApprovalSet, EvidenceCopy, get_approver_id
from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from tests.support.faulty_lab import FaultyLab


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_restored_pool_delivers_nothing_before_it_has_its_exclusions(is_leader, monkeypatch):
    lab = FaultyLab(3, is_leader, is_healthy=True)
    peer = lab.peer
    peer.pool.hosts.exclude_host(lab.worker, "is faulty")
    lab.wait_until(lambda: all(other.approvals.hosts for other in lab.others))
    peer.stop(loses_power=True)
    peer.approvals, peer.fault_records = ApprovalSet(), FaultRecords()
    add_approvals = ApprovalLedger.add_approvals
    other_ledgers = [other.node.ledger for other in lab.others]
    monkeypatch.setattr(
        ApprovalLedger,
        "add_approvals",
        lambda ledger, approvals: ledger in other_ledgers and add_approvals(ledger, approvals),
    )
    for other in lab.others:
        other.launcher.refuses_launches = True
        for worker in list(other.launcher.workers.values()):
            worker.stop("killed")
    peer.start()
    lab.wait_until(lambda: "other labs' copy" in (peer.pool.get_status().waiting_for or ""))
    lab.world.run_until(lambda: False, 3)
    assert "pool_done" not in peer.pool.get_status().counters
    monkeypatch.undo()
    lab.wait_until(lambda: peer.fault_records.exclusions)
    assert list(peer.pool.get_status().excluded_hosts) == [lab.worker.host.name]
    lab.simulation.require_step("after the restore", 8, lambda: [peer, *lab.others])


def test_lone_member_merges_the_copy_in_its_own_ledger():
    """`fork --members` carries that copy over, and a lone member gets no heartbeat."""
    lab = FaultyLab(1, is_leader=True, is_healthy=True)
    peer = lab.peer
    peer.pool.hosts.exclude_host(lab.worker, "is faulty")
    lab.wait_until(lambda: peer.fault_records.exclusions)
    peer.stop(loses_power=True)
    copy = EvidenceCopy(sequence=1, content=msgspec.json.encode(peer.fault_records))
    peer.approvals = ApprovalSet(hosts={get_approver_id(peer.member): copy})
    peer.fault_records = FaultRecords()
    peer.start()
    lab.simulation.require_step("after the restart", 8, lambda: [peer])
    assert list(peer.pool.get_status().excluded_hosts) == [lab.worker.host.name]


@pytest.mark.parametrize("is_same_name", [False, True])
def test_lab_with_a_new_key_gets_the_exclusions_of_its_earlier_key(is_same_name):
    lab = FaultyLab(3, is_leader=False, is_healthy=True)
    peer, host = lab.peer, lab.worker.host
    evidence = FaultRecords(exclusions=(FaultRecord(host, "failed", frozenset([(host.name, "")])),))
    copy = EvidenceCopy(sequence=2**62, content=msgspec.json.encode(evidence))
    key = f"{peer.name if is_same_name else peer.name + '0'}/00000000"
    lab.others[0].add_approvals(ApprovalSet(hosts={key: copy, f"{key}/revocations": copy}))
    lab.simulation.require_step("with the copy", 8, lambda: [peer, *lab.others])
    assert peer.fault_records.exclusions == (evidence.exclusions if is_same_name else ())
