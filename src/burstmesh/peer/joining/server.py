"""Serves the guests of this lab's invitations."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from burstmesh.config.members import Member
from burstmesh.directory.invitations import load_invitations
from burstmesh.errors import ProtocolError
from burstmesh.mesh.decisions.commands import Invitation
from burstmesh.net.connection import TlsConnection
from burstmesh.net.handshake import HANDSHAKE, Refusal, Welcome
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.relay_protocol import MAX_GUEST_COUNT
from burstmesh.net.transport import start_task
from burstmesh.peer.joining.admission import admit_guest
from burstmesh.peer.joining.messages import (
    PIECE_BYTES,
    REPLY_PROTOCOL,
    REQUEST_PROTOCOL,
    FilePiece,
    Offer,
)

MAX_SESSIONS_PER_GUEST = 8

logger = logging.getLogger(__name__)


class GuestServer:
    def __init__(
        self, directory: Path, network: MemberNetwork, redeems_tokens: bool = True
    ) -> None:
        """Without `redeems_tokens`, the holder of an unused token finds the inviter unreachable."""
        self._directory, self._redeems_tokens = directory, redeems_tokens
        self._ignored_certificates: set[str] = set()
        self._relay_server, self._relays = network.relay_server, network.relays
        self._sessions: dict[asyncio.Task[None], str] = {}
        self._downloads: set[asyncio.Task[None] | None] = set()
        network.relay_server.on_own_guest = self._start_session

    @property
    def is_sending_files(self) -> bool:
        return bool(self._downloads)

    def set_invitations(
        self, invitations: Iterable[Invitation], members: tuple[Member, ...] = ()
    ) -> None:
        """Used and expired ones stay pinned, so that their holders are told the cause."""
        pinned = sorted(invitations, key=lambda item: item.is_used_by(members))[:MAX_GUEST_COUNT]
        certificates = tuple(invitation.guest_certificate for invitation in pinned)
        if not self._redeems_tokens:
            self._ignored_certificates = {i.guest_certificate for i in pinned if not i.redemption}
        for task, certificate in self._sessions.items():
            if certificate not in certificates:
                task.cancel()
        self._relay_server.set_guests(None, certificates)
        self._relays.set_guests(certificates)

    def _start_session(self, certificate: str, connection: TlsConnection) -> bool:
        if certificate in self._ignored_certificates:
            return False
        if Counter(self._sessions.values())[certificate] >= MAX_SESSIONS_PER_GUEST:
            return False
        task = start_task(self._serve_guest(certificate, connection))
        task.add_done_callback(lambda _: connection.socket.close())
        task.add_done_callback(self._sessions.pop)
        task.add_done_callback(self._downloads.discard)
        self._sessions[task] = certificate
        return True

    def _is_bound(self, member: Member) -> bool:
        invitation = load_invitations(self._directory).get(member.name)
        return bool(invitation and invitation.is_used_by((member,)))

    async def _serve_guest(self, certificate: str, connection: TlsConnection) -> None:
        async def send_reply(message: Refusal | Offer | FilePiece) -> None:
            async with asyncio.timeout(REPLY_PROTOCOL.timeout_s):
                await connection.send_message(REPLY_PROTOCOL, message)

        with _contain_errors():
            async with asyncio.timeout(REQUEST_PROTOCOL.timeout_s):
                await connection.send_message(HANDSHAKE, Welcome(REQUEST_PROTOCOL.timeout_s))
                request = await connection.receive_message(REQUEST_PROTOCOL)
            if request.needs_run:
                self._downloads.add(asyncio.current_task())
            was_bound = await asyncio.to_thread(self._is_bound, request.member)
            try:
                arguments = self._directory, certificate, request
                offer, paths = await asyncio.to_thread(admit_guest, *arguments)
            except Exception as error:
                logger.warning("refused to let %a join: %s", request.member.name, error)
                # `join` deletes a new key after a refusal, but repeats a request without a reply.
                if await asyncio.to_thread(self._is_bound, request.member) == was_bound:
                    await send_reply(Refusal(str(error).encode(errors="replace").decode()))
                return
            if offer.run:
                logger.info("%s has used its token, and receives the run", request.member.name)
            await send_reply(offer)
            for path in paths:
                with await asyncio.to_thread(path.open, "rb") as stream:
                    while data := await asyncio.to_thread(stream.read, PIECE_BYTES):
                        await send_reply(FilePiece(data))
                await send_reply(FilePiece(b""))
            if paths:  # Until the guest closes, a relay may hold the end of the last file.
                async with asyncio.timeout(REPLY_PROTOCOL.timeout_s):
                    await connection.receive_message(REQUEST_PROTOCOL)


@contextlib.contextmanager
def _contain_errors() -> Iterator[None]:
    """A guest's session changes no training state, so none of its exceptions ends the peer."""
    try:
        yield
    except (OSError, ProtocolError):
        pass
    except Exception:
        logger.exception("the session of a guest has failed")
