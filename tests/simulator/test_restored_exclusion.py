"""A restored lab gets its exclusions back. The checker sees every committed term."""

import pytest

from burstmesh.mesh.decisions.requests import RequestFile
from tests.support.faulty_lab import FaultyLab


def exclude_host(lab):
    lab.peer.pool.hosts.exclude_host(lab.worker, "is faulty")
    peers = [lab.peer, *lab.others]
    lab.wait_until(
        lambda: all(p.node.decisions.state.get_lab(lab.peer.name).exclusions for p in peers)
    )


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_wiped_pool_delivers_nothing_before_it_has_its_exclusions(is_leader):
    lab = FaultyLab(3, is_leader, is_healthy=True)
    peer, exclusions_at_sums = lab.peer, []
    exclude_host(lab)
    peer.stop(loses_power=True)
    lab.simulation.checker.record_disk_damage(peer)
    peer.request_file = RequestFile()
    peer.disk.replace_contents({})
    peer.start()
    lab.wait_until(lambda: peer.node)
    assert not peer.pool.get_status().excluded_hosts
    handle_pool_sum = peer.node.handle_pool_sum

    def record_sum(pool_sum):
        exclusions_at_sums.append(list(peer.pool.get_status().excluded_hosts))
        handle_pool_sum(pool_sum)

    peer.node.handle_pool_sum = record_sum
    lab.wait_until(lambda: exclusions_at_sums)
    assert exclusions_at_sums[0] == [lab.worker.host.name]


def test_exclusion_without_a_majority_outlasts_a_restart_and_is_logged_later():
    lab = FaultyLab(3, is_leader=False, is_healthy=True)
    peer = lab.peer
    for other in lab.others:
        other.stop()
    peer.pool.hosts.exclude_host(lab.worker, "is faulty")
    lab.wait_until(lambda: peer.pool.manager.ledger.is_saved)
    peer.stop()
    peer.start()
    lab.wait_until(lambda: peer.node)
    assert list(peer.pool.get_status().excluded_hosts) == [lab.worker.host.name]
    (other := lab.others[0]).start()
    lab.wait_until(lambda: other.node and other.node.decisions.state.get_lab(peer.name).exclusions)
