"""Stops a peer that takes itself for the only member, although others have joined since.

A lone member needs nobody's reply, and a restored members.toml refuses the certificates of those
who could tell it better. So they send the step of their latest change of members as the server
name of a TLS handshake. A keyed hash keeps strangers and other runs from doing that, and a replayed
notice is still true.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable

from blake3 import blake3

from burstmesh.config.members import Member, format_address, get_approver_id, parse_address
from burstmesh.mesh.node import MeshNode
from burstmesh.net.transport import Transport

NOTICE_INTERVAL_S = 0.5
CONNECT_TIMEOUT_S = 1.0
"""Shorter than TCP's backoff, which would otherwise delay a notice to a machine that was off."""
LISTENING_PERIOD_S = 2.0
"""How long a lone member waits for a notice after its start, before it leads."""


def compute_notice_key(run_key: bytes, founders_id: str) -> bytes:
    """A mesh of an earlier release has no `founders_id`, and keeps its key."""
    return blake3(founders_id.encode(), key=run_key).digest() if founders_id else run_key


def format_notice(run_key: bytes, recipient: Member, membership_step: int) -> str:
    content = f"{get_approver_id(recipient)} {membership_step}".encode()
    return f"{membership_step}-{blake3(content, key=run_key).hexdigest(16)}"


def parse_notice(run_key: bytes, recipient: Member, notice: str) -> int | None:
    """Return the membership step of `notice`, unless it is invalid or for another recipient."""
    step_text = notice.partition("-")[0]
    if not step_text.isdecimal():
        return None
    return int(step_text) if notice == format_notice(run_key, recipient, int(step_text)) else None


class MemberNotices:
    def __init__(
        self,
        node: MeshNode,
        transport: Transport,
        own_member: Member,
        run_key: bytes,
        on_outdated: Callable[[int], None],
    ) -> None:
        """`on_outdated` receives the step of the change that this lone member lacks."""
        self._node = node
        self._transport = transport
        self._own_member = own_member
        self._run_key = run_key
        self._on_outdated = on_outdated
        self._announced_step = 0
        self._listening_deadline = time.monotonic() + LISTENING_PERIOD_S
        transport.on_notice = self._handle_notice
        self.check_members()

    def check_members(self) -> None:
        """Call this also when the pinned members change, since they may have become one."""
        node, step = self._node, self._announced_step
        if len(members := node.membership.pinned_members) > 1:
            return
        membership = node.membership
        # A lab that joins repeats the step of this member's own change, whose record may be lost.
        # The step that an earlier notice has left in members.toml has no record hash.
        own_step = max(node.members.logged_membership_step, membership.step)
        is_own_change = step <= own_step or membership.get_pinned_record_hash(step)
        if not is_own_change and step >= membership.pinned_members_step:
            self._on_outdated(step)
        elif members[0].address and (wait_s := self._listening_deadline - time.monotonic()) > 0:
            node.election.resign(wait_s)

    async def send_notices(self) -> None:
        """Repeat a notice to each member without heartbeats that has ever been the only one."""
        membership, neighbors = self._node.membership, self._node.neighbors
        while True:
            lone_ids = set(map(get_approver_id, membership.list_lone_members()))
            sends = [
                self._send_notice(member, membership.pinned_members_step)
                for member in membership.list_dial_targets()
                if get_approver_id(member) in lone_ids and member.name not in neighbors.received
            ]
            await asyncio.gather(*sends, asyncio.sleep(NOTICE_INTERVAL_S))

    async def _send_notice(self, member: Member, membership_step: int) -> None:
        if not (member.address and membership_step):
            return
        notice = format_notice(self._run_key, member, membership_step)
        host, port = parse_address(member.address)
        # A lookup cannot be cancelled, so it has no timeout, lest they pile up.
        with contextlib.suppress(OSError, UnicodeError):
            loop = asyncio.get_running_loop()
            results = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            addresses = {format_address(str(result[4][0]), port) for result in results}
            await asyncio.gather(
                *(self._transport.send_notice(a, notice, CONNECT_TIMEOUT_S) for a in addresses)
            )

    def _handle_notice(self, notice: str) -> None:
        step = parse_notice(self._run_key, self._own_member, notice)
        if step is not None and step > self._announced_step:
            self._announced_step = step
            self.check_members()
