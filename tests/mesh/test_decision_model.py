"""Every order of a set of requests and steps, through the real log, replay and simulator's checker.

The model check of Paxos shows that all members log the same slots, whatever their values. This one
covers what those values decide.
"""

from collections import Counter
from itertools import permutations

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.config.members import Member, get_approver_id
from burstmesh.config.run import Amendment
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    ApproveMembers,
    ExcludeHost,
    Invitation,
    Invite,
    ReadmitHost,
    Redeem,
    Redemption,
    Revocation,
    Revoke,
    RevokeAll,
    Withdraw,
)
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.mesh.decisions.state import (
    DecisionState,
    LogReplay,
    apply_entry,
    apply_step,
    record_decision,
)
from burstmesh.storage.log import RecordLog
from burstmesh.testbed.simulator.decision_checker import DecisionChecker
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.training.record import ControlEntry, StepRecord, extend_fingerprint
from tests.support.decisions import EXCLUSION

MEMBERS = tuple(Member(name=name, certificate="0") for name in "abc")
FINGERPRINT = bytes(32)
FIRST, SECOND = (
    ApproveAmendments.from_list((0, 0), (Amendment(from_step=s, skip_batches=1),)) for s in (2, 9)
)
REMOVAL = ApproveMembers(base=(0, 0), members=MEMBERS[:2])
NEW_KEY = ApproveMembers(base=(0, 0), members=(replace(MEMBERS[0], certificate="1"), *MEMBERS[1:]))
STEP = None


def create_withdrawal(approval, *replaced_ids):
    fields = {"subject": approval.subject, "base": approval.base, "digest": approval.digest}
    return Withdraw(**fields, replaced_ids=replaced_ids)


def list_final_states(requests):
    """Each request is STEP, or a member and a decision. Its index is its id."""
    for order in permutations(range(len(requests))):
        log = RecordLog(SimulatedDisk(), FINGERPRINT)
        checker, replay = (
            DecisionChecker(DecisionState(members=MEMBERS)),
            LogReplay(log, MEMBERS, None),
        )
        for index in order:
            head, state = log.get_last_slot(log.head.step), checker.state
            if requests[index] is STEP:
                record = StepRecord(
                    *(
                        head.step + 1,
                        log.head.record_hash,
                        extend_fingerprint(FINGERPRINT, state.amendments),
                    ),
                    *(1, (b"a", b"b"), 0.0, None, 0.0, 0.0, b""),
                    members=next(
                        (change.members for change in state.list_majority_changes()), None
                    ),
                    control_entries=log.get_control_entries(head.step),
                )
                log.append([record], 0.0)
                checker.add_record(record)
            else:
                name, decision = requests[index]
                decision = replace(
                    decision, approver_id=get_approver_id(Member(name=name, certificate="0"))
                )
                command = msgspec.msgpack.encode(decision)
                entry = ControlEntry(head.step, head.index + 1, head.digest, index, name, command)
                log.append_control_entries((entry,))
                checker.add_entry(entry)
            assert replay.read_state(log.member_changes.copy) == checker.state
        assert LogReplay(log, MEMBERS, None).read_state(log.member_changes.copy) == checker.state
        yield order, checker.state


@pytest.mark.parametrize("approval", [FIRST, REMOVAL], ids=["amendments", "members"])
def test_withdrawal_succeeds_exactly_if_the_change_has_not_committed(approval):
    requests = [("a", approval), ("b", approval), ("a", create_withdrawal(approval, 0)), STEP, STEP]
    outcomes = Counter()
    for _, state in list_final_states(requests):
        is_committed = bool(state.amendments or state.membership_step)
        assert is_committed == ("too late" in state.results["a", 2])
        outcomes[is_committed] += 1
    assert len(outcomes) == 2


def test_one_of_two_rival_lists_commits_and_none_changes_a_committed_step():
    requests = [("a", FIRST), ("b", FIRST), ("b", SECOND), ("c", SECOND), STEP, STEP]
    lists = set()
    for _, state in list_final_states(requests):
        assert len(state.committed_at) <= 1
        assert all(amendment.from_step > state.amended_at[0] for amendment in state.amendments)
        lists.add(state.amendments)
    assert lists == {(), FIRST.amendments, SECOND.amendments}


def test_one_of_two_rival_member_lists_commits_and_a_replaced_key_approves_nothing():
    requests = [("a", SECOND), ("c", SECOND), ("b", NEW_KEY), ("c", NEW_KEY), ("a", REMOVAL), STEP]
    for order, state in list_final_states(requests):
        is_replaced_first = state.membership_step and order.index(5) < max(map(order.index, (0, 1)))
        assert bool(state.amendments) != bool(is_replaced_first)
        assert state.members in (MEMBERS, NEW_KEY.members)


def test_default_approval_replaces_no_decision_and_lapses_with_the_first_step():
    requests = [
        ("a", replace(SECOND, is_default=True)),
        ("a", create_withdrawal(FIRST)),
        ("b", SECOND),
        STEP,
    ]
    for order, state in list_final_states(requests):
        assert bool(state.amendments) == (set(order[:2]) == {0, 2})


def test_no_order_revives_a_credential_or_readmits_a_host():
    """A restored lab can submit a request again after the one that has replaced it."""
    revocations = {"digest": Revocation(2, 0.0)}
    requests = [
        ("a", RevokeAll(generation=1)),
        ("a", RevokeAll(generation=2, replaced_ids=(0,))),
        ("a", Revoke(revocations=revocations)),
        ("a", ReadmitHost(host_name="faulty")),
        ("a", ExcludeHost(host_name="faulty", records=(EXCLUSION,), replaced_ids=(3,))),
        ("a", RevokeAll(generation=3, is_default=True)),
    ]
    for order, state in list_final_states(requests):
        lab = state.get_lab("a")
        assert (lab.generation, lab.exclusions) == (2, (EXCLUSION,))
        assert lab.revocations == revocations, order


def test_token_binds_one_key_and_its_withdrawal_leaves_no_approval():
    redemptions = (Redemption(member=Member(name="d", certificate=c), proof_digest=c) for c in "12")
    requests = [
        ("a", Invite(name="d", invitation=Invitation(guest_certificate="g", expiry_time=0.0))),
        *(
            ("a", Redeem(guest_certificate="g", redemption=r, is_for_founder=False))
            for r in redemptions
        ),
        ("a", Invite(name="d", invitation=None, replaced_ids=(0,))),
    ]
    counts = Counter()
    for _, state in list_final_states(requests):
        counts[sum(not state.results["a", index] for index in (1, 2))] += 1
        assert not (state.get_lab("a").invitations or state.list_pending_changes())
    assert set(counts) == {0, 1}


def test_new_key_keeps_the_exclusions_of_its_lab_but_none_of_its_tokens():
    invite = Invite(name="d", invitation=Invitation(guest_certificate="g", expiry_time=0.0))
    exclusion = ExcludeHost(host_name="faulty", records=(EXCLUSION,))
    state = DecisionState(members=MEMBERS)
    for name in "ab":
        state = record_decision(record_decision(state, name, 0, invite), name, 1, exclusion)
    state = apply_step(state, 1, (), NEW_KEY.members)
    assert [list(state.get_lab(name).invitations) for name in "ab"] == [[], ["d"]]
    assert LabDecisions(NEW_KEY.members[0], state, RequestFile()).lab.exclusions == (EXCLUSION,)


def test_unknown_command_has_no_effect():
    state = apply_entry(DecisionState(members=MEMBERS), ControlEntry(0, 1, 0, 7, "a", b"\x80"))
    assert "does not know" in state.results["a", 7] and not (state.approvals or state.labs)
