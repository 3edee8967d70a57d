"""A disk that may be a backup is no part of the majority that makes a ledger current."""

from unittest.mock import Mock

import pytest

from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.mesh.messages import Heartbeat


@pytest.mark.parametrize(
    ("names", "is_recovered", "ready_names", "recovering_names", "expected"),
    [
        ("a", True, "", "", True),
        ("ab", True, "", "b", True),
        ("abc", True, "", "", False),
        ("abc", True, "c", "", True),
        ("abc", True, "", "c", False),
        ("abcd", True, "c", "b", True),
        ("abcde", True, "c", "b", False),
        ("abc", False, "c", "", False),
        ("abc", False, "bc", "", True),
        ("abcde", False, "cd", "b", False),
        ("abcde", False, "cde", "b", True),
    ],
)
def test_majority_of_a_recovering_peer_has_only_recovered_members(
    names, is_recovered, ready_names, recovering_names, expected
):
    reachable = {n: Heartbeat(is_ready=n in ready_names) for n in ready_names + recovering_names}
    membership, neighbors = Mock(names=tuple(names)), Mock(reachable=reachable)
    consensus = Mock(state=VoteState(is_recovered=is_recovered))
    ledger = ApprovalLedger(Mock(), membership, consensus, neighbors, Mock(), Mock())
    assert ledger.is_current == expected
    assert ledger.is_synchronized == (2 * (len(reachable) + 1) > len(names))
