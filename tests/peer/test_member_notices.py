"""Which notices stop a lone member."""

import asyncio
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
    node = SimpleNamespace(membership=membership, members=SimpleNamespace(logged_membership_step=0))
    MemberNotices(node, transport, member, RUN_KEY, stops.append)
    transport.on_notice(format_notice(RUN_KEY, member, notice_step))
    assert stops == ([] if evidence and notice_step == PINNED_STEP else [notice_step])


def test_former_lone_member_is_notified_while_its_link_is_silent():
    founder, member = (
        Member(name="a", certificate="a", address="127.0.0.1:1"),
        Member(name="b", certificate="b"),
    )
    neighbors = SimpleNamespace(get_link=lambda name: "a dead link", received={})
    membership = Membership(member, (founder,), (founder, member), PINNED_STEP)

    async def receive_notice():
        notices = asyncio.Queue()
        transport = SimpleNamespace(send_notice=lambda address, notice, _: notices.put(notice))
        node = SimpleNamespace(membership=membership, neighbors=neighbors)
        task = asyncio.create_task(
            MemberNotices(node, transport, member, RUN_KEY, None).send_notices()
        )
        try:
            return await asyncio.wait_for(notices.get(), 30)
        finally:
            task.cancel()

    assert asyncio.run(receive_notice()) == format_notice(RUN_KEY, founder, PINNED_STEP)
