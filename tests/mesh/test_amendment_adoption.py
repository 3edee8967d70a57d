"""A leader's list while one of its approvers keeps restarting during one step."""

from itertools import pairwise
from unittest.mock import Mock

import pytest

from burstmesh.config.approvals import AmendmentApproval, ApprovalSet
from burstmesh.config.members import Member
from burstmesh.config.run import Amendment
from burstmesh.mesh.consensus.amendments import AmendmentSelector
from burstmesh.net.identity import create_member_credential
from tests.support.runs import create_run


@pytest.mark.parametrize("up_s", [3, 12])
def test_leader_stops_following_a_restarting_approver_until_it_stays_up(tmp_path, up_s):
    amendments = (Amendment(from_step=3, skip_batches=1),)
    approval = AmendmentApproval.from_lists(2, [()], amendments)
    replica = Mock(run=create_run(tmp_path, steps=9), step=3, committed_amendments=())
    log, ledger = Mock(last_reported_step=2), Mock(approvals=ApprovalSet())
    replica.head.step = log.head.step = 2
    log.list_amendment_changes.return_value = {0: ()}
    membership = Mock(fork_point=None)
    membership.members = membership.pinned_members = tuple(
        Member(name=name, certificate=create_member_credential(name).certificate) for name in "abc"
    )
    ledger.list_counted.side_effect = lambda _: list(ledger.list_counted.return_value)
    selector, lists = AmendmentSelector(log, replica, membership, ledger), []
    for time_s, is_up in enumerate([*[True] * up_s, False] * 20 + [True] * 30):
        ledger.get_time.return_value = time_s
        ledger.list_counted.return_value = [approval] * (1 + is_up)
        ledger.list_unreachable.return_value = [approval] * (not is_up)
        lists.append(selector.select_amendments("a", {}))
    assert lists[0] == lists[up_s + 1] == lists[-1] == amendments  # One restart delays nothing.
    assert sum(earlier != later for earlier, later in pairwise(lists)) <= 8
