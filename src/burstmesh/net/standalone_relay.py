"""A relay on a host that is no member. Its directory holds two member lists, and no secret."""

import logging
from pathlib import Path
from typing import NoReturn

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    check_members,
    format_members,
    load_fork_id,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import is_peer_directory
from burstmesh.durable_files import create_directories, replace_file
from burstmesh.errors import InputError, ProtocolError
from burstmesh.net.identity import create_member_credential
from burstmesh.net.relay_protocol import MemberList, create_relay_protocol
from burstmesh.net.relay_server import RelayServer
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.transport import Transport

logger = logging.getLogger(__name__)


def create_relay_directory(relay_directory: Path, peer_directory: Path) -> None:
    create_directories(relay_directory)
    for file_name in (FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME):
        replace_file(relay_directory / file_name, (peer_directory / file_name).read_bytes())


class StandaloneRelay:
    """It has no log, so it adopts the latest members that any of its current members reports."""

    def __init__(self, directory: Path) -> None:
        if is_peer_directory(directory):
            raise InputError(
                f"{directory} is a peer's directory; a relay needs its own, with copies of "
                f"{FOUNDERS_FILE_NAME} and {MEMBERS_FILE_NAME}"
            )
        self._protocol = create_relay_protocol(load_fork_id(directory / FOUNDERS_FILE_NAME))
        self._members_path = directory / MEMBERS_FILE_NAME
        self._member_list = MemberList(
            load_membership_step(self._members_path), load_members(self._members_path)
        )

    async def serve(self, runtime: AsyncioRuntime, listen_address: str) -> NoReturn:
        # TLS requires a key of the server, but no member verifies this one.
        self._transport = Transport(create_member_credential("relay"))
        try:
            RelayServer(self._transport, self._protocol, self._handle_member_list)
            port = self._transport.listen(listen_address)
            self._pin_members()  # A read-only directory fails now, and not at a change of members.
            logger.info("the relay listens on port %d", port)
            await runtime.wait_for_failure()
        finally:
            self._transport.close()

    def _handle_member_list(self, member_list: MemberList) -> None:
        if member_list.membership_step > self._member_list.membership_step:
            try:
                check_members(member_list.members)
            except InputError as error:
                raise ProtocolError(str(error)) from None
            self._member_list = member_list
            self._pin_members()

    def _pin_members(self) -> None:
        members, step = self._member_list.members, self._member_list.membership_step
        replace_file(self._members_path, format_members(members, step).encode())
        self._transport.set_members(members)
        logger.info("the members of step %d are %s", step, ", ".join(m.name for m in members))
