"""Serves the guests of this lab's invitations."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from burstmesh.config.members import Member
from burstmesh.directory.invitations import Invitation, load_invitations
from burstmesh.errors import InputError, ProtocolError
from burstmesh.net.connection import TlsConnection
from burstmesh.net.handshake import HANDSHAKE, Refusal, Welcome
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.transport import start_task
from burstmesh.peer.joining.admission import admit_guest
from burstmesh.peer.joining.messages import (
    PIECE_BYTES,
    REPLY_PROTOCOL,
    REQUEST_PROTOCOL,
    FilePiece,
    Offer,
)
from burstmesh.peer.token_markers import create_marker, get_directory_inode, is_suspended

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
        self._logged_error = ""
        self._marked_invitations: set[Invitation] = set()
        self._marker_inode: int | None = None
        self._downloads: set[asyncio.Task[None] | None] = set()
        network.relay_server.on_own_guest = self._start_session

    @property
    def is_sending_files(self) -> bool:
        return bool(self._downloads)

    def reload_invitations(self) -> None:
        """Used and expired ones stay pinned, so that their holders are told the cause."""
        try:
            invitations = load_invitations(self._directory).values()
            if get_directory_inode() != self._marker_inode:  # systemd deletes them at a logout.
                for invitation in self._marked_invitations.intersection(invitations):
                    create_marker(invitation)
            self._marker_inode = get_directory_inode()
            self._marked_invitations.intersection_update(invitations)
            self._marked_invitations.update(item for item in invitations if not is_suspended(item))
            certificates = tuple(invitation.guest_certificate for invitation in invitations)
            if not self._redeems_tokens:
                unused = (item for item in invitations if not item.redemption)
                self._ignored_certificates = {item.guest_certificate for item in unused}
            for task, certificate in self._sessions.items():
                if certificate not in certificates:
                    task.cancel()
            self._relay_server.set_guests(None, certificates)
            self._relays.set_guests(certificates)
        except (InputError, ProtocolError) as error:
            if str(error) != self._logged_error:
                logger.warning("no lab can join: %s", error)
            self._logged_error = str(error)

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
        return bool(invitation and invitation.is_used_by([member]))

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
            was_bound = self._is_bound(request.member)
            try:
                arguments = self._directory, certificate, request
                offer, paths = await asyncio.to_thread(admit_guest, *arguments)
            except Exception as error:
                logger.warning("refused to let %a join: %s", request.member.name, error)
                # `join` deletes a new key after a refusal, but repeats a request without a reply.
                if self._is_bound(request.member) == was_bound:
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
