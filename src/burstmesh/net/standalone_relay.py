"""A relay on a host that is no member. Its directory holds two member lists, and no secret."""

import asyncio
import logging
import math
import os
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    check_members,
    format_members,
    load_fork_id,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import is_peer_directory
from burstmesh.durable_files import create_directories, replace_file
from burstmesh.errors import InputError, ProtocolError
from burstmesh.net.identity import create_member_credential, get_subject_id
from burstmesh.net.relay_founders import serve_founders
from burstmesh.net.relay_protocol import MemberList, create_relay_protocol, get_key_name
from burstmesh.net.relay_server import RelayServer
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.transport import Transport

WRITE_RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


def create_relay_directory(relay_directory: Path, peer_directory: Path) -> None:
    create_directories(relay_directory)
    for file_name in (FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME):
        replace_file(relay_directory / file_name, (peer_directory / file_name).read_bytes())


class StandaloneRelay:
    """It has no log, so it follows the reports of its members.

    One member's report admits further keys, which takes nothing from the others. Only the equal
    reports of half of the members, and of at least two, replace the list and so remove a key.

    A replaced member may never learn of its replacement. So in a list of two, its approval of the
    change counts as its report.
    """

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
        self._reports: dict[str, MemberList] = {}
        self._approved_key_names: dict[str, frozenset[str]] = {}
        self._write_retry: asyncio.TimerHandle | None = None
        if not os.access(directory, os.W_OK):
            raise InputError(f"{directory} is not writable, so the relay cannot save its members")

    async def serve(self, runtime: AsyncioRuntime, listen_address: str) -> NoReturn:
        # TLS requires a key of the server, but no member verifies this one.
        self._transport = Transport(create_member_credential("relay"))
        try:
            self._server = RelayServer(self._transport, self._protocol, self._handle_member_list)
            port = self._transport.listen(listen_address)
            self._adopt_members(self._member_list)
            self._pin_members()
            logger.info("the relay listens on port %d", port)
            if len(members := self._member_list.members) == 1:
                logger.info(
                    "the relay admits only %s until a founder reports the others; if none does, "
                    "copy a member's %s to %s, and start the relay again",
                    *(members[0].name, MEMBERS_FILE_NAME, self._members_path.parent),
                )
                serve_founders(self._server, members[0], self._handle_founders)
            await runtime.wait_for_failure()
        finally:
            self._transport.close()

    def _handle_founders(self, founders: tuple[Member, ...]) -> None:
        if len(self._member_list.members) == 1:
            self._adopt_members(MemberList(0, founders))
            self._pin_members()

    def _handle_member_list(self, key_name: str, report: MemberList) -> None:
        members, step = self._member_list.members, self._member_list.membership_step
        if key_name not in map(get_key_name, members) or report.membership_step < step:
            return
        try:
            check_members(report.members)
            for member in report.members:
                get_subject_id(member.certificate)
        except Exception as error:  # `cryptography` raises several types for a certificate.
            raise ProtocolError(str(error)) from None
        self._reports[key_name] = MemberList(report.membership_step, report.members)
        self._approved_key_names[key_name] = report.approved_key_names
        if member_list := next(filter(self._has_quorum, self._reports.values()), None):
            self._adopt_members(member_list)
        self._pin_members()

    def _has_quorum(self, new_list: MemberList) -> bool:
        member_count = len(self._member_list.members)
        new_key_names = frozenset(map(get_key_name, new_list.members))
        supporters = {key_name for key_name, report in self._reports.items() if report == new_list}
        if member_count == 2:
            supporters.update(
                key_name
                for key_name in self._reports.keys() - new_key_names
                if self._approved_key_names[key_name] == new_key_names
            )
        quorum = min(member_count, max(2, math.ceil(member_count / 2)))
        return new_list != self._member_list and len(supporters) >= quorum

    def _adopt_members(self, member_list: MemberList) -> None:
        members, step = member_list.members, member_list.membership_step
        self._member_list = member_list
        self._save_members()
        if len(members) > 1:
            self._server.set_guests(None, ())
        self._reports = {
            key_name: report
            for key_name, report in self._reports.items()
            if key_name in map(get_key_name, members) and report.membership_step >= step
        }
        logger.info("the members of step %d are %s", step, ", ".join(m.name for m in members))

    def _save_members(self) -> None:
        """The relay forwards with the list in its memory while its disk refuses the write."""
        members, step = self._member_list.members, self._member_list.membership_step
        if previous_retry := self._write_retry:
            previous_retry.cancel()
        try:
            replace_file(self._members_path, format_members(members, step).encode())
            self._write_retry = None
        except InputError as error:
            if not previous_retry:
                logger.error("cannot save the members, and retrying: %s", error)
            loop = asyncio.get_running_loop()
            self._write_retry = loop.call_later(WRITE_RETRY_DELAY_S, self._save_members)

    def _pin_members(self) -> None:
        """OpenSSL finds a trusted certificate by its subject, so an adopted one has precedence."""
        lists = [*set(self._reports.values()), self._member_list]
        by_subject = {get_subject_id(m.certificate): m for item in lists for m in item.members}
        self._transport.set_members(replace(m, name=get_key_name(m)) for m in by_subject.values())
