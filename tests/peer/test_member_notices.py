"""Which notices stop a lone member."""

from types import SimpleNamespace

import pytest

from burstmesh.config.members import Member
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.peer.member_notices import MemberNotices, format_notice

RUN_KEY = bytes(32)
PINNED_STEP = 7


@pytest.mark.parametrize("notice_step", [PINNED_STEP, PINNED_STEP + 1])
@pytest.mark.parametrize("evidence", ["lost_record", "record_hash", None])
def test_notice_of_a_lone_members_own_change_does_not_stop_it(evidence, notice_step):
    """Without evidence, the step in members.toml is that of an earlier notice."""
    member, transport, stops = Member(name="a", certificate="a"), SimpleNamespace(), []
    record_hash = b"hash" if evidence == "record_hash" else b""
    membership = Membership(member, (member,), (member,), PINNED_STEP, None, record_hash)
    membership.advance(20, {PINNED_STEP: (member,)} if evidence == "lost_record" else {})
    node = SimpleNamespace(membership=membership, logged_membership_step=0)
    MemberNotices(node, transport, member, RUN_KEY, stops.append)
    transport.on_notice(format_notice(RUN_KEY, member, notice_step))
    assert stops == ([] if evidence and notice_step == PINNED_STEP else [notice_step])
