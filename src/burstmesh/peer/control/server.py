"""Applies the requests of commands in a running peer, one at a time."""

import asyncio
import contextlib
import logging
import os
import socket
import struct
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from burstmesh.config.amendments import is_equivalent
from burstmesh.config.approvals import ApprovalSet
from burstmesh.config.members import Member
from burstmesh.directory.approval_files import load_all_approvals
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.directory.sockets import serve_socket
from burstmesh.directory.upgrades import UpgradeFile, load_upgrades
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStatus
from burstmesh.peer.control.requests import (
    SOCKET_NAME,
    AnyRequest,
    ConfirmApprovals,
    Reply,
    encode_line,
)
from burstmesh.peer.control.store import DecisionStore
from burstmesh.peer.core import PeerCore
from burstmesh.peer.token_markers import is_latest_upgrade
from burstmesh.peer.upgrade import Upgrader
from burstmesh.version import get_version

READ_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.1
_PEER_CREDENTIALS = struct.Struct("iII")

logger = logging.getLogger(__name__)


class RunningStore(DecisionStore):
    """Changes the peer's memory at once, and its files through the disk queue."""

    def __init__(self, directory: Path, core: PeerCore, upgrader: Upgrader) -> None:
        super().__init__(directory)
        self._node, self._pool, self._upgrader = core.node, core.pool, upgrader
        self._outstanding_sequence: int | None = None
        upgrades = load_upgrades(directory)
        is_suspended = not is_latest_upgrade(directory, upgrades)
        upgrader.stage_upgrade(upgrades.get_staged(get_version()), upgrades.sequence, is_suspended)
        self.add_approvals(load_all_approvals(directory))

    def write_file(self, path: Path, content: bytes) -> None:
        self._queue_write(partial(super().write_file, path, content))

    def get_approvals(self) -> ApprovalSet:
        return self._node.ledger.approvals

    def add_approvals(self, approvals: ApprovalSet) -> None:
        self._node.ledger.add_approvals(approvals)

    def has_current_approvals(self) -> bool:
        return self._node.ledger.is_current

    def is_recovered(self) -> bool:
        return self._node.consensus.state.is_recovered

    def is_synchronized(self) -> bool:
        return self._node.ledger.is_synchronized

    def get_membership(self) -> tuple[int, tuple[Member, ...]]:
        membership = self._node.membership
        if membership.pinned_members_step > membership.step:
            return membership.pinned_members_step, membership.pinned_members
        return membership.step, membership.members

    def save_upgrades(self, upgrades: UpgradeFile, version: str) -> None:
        self._upgrader.stage_upgrade(upgrades.get_staged(version), upgrades.sequence)
        self._upgrader.reported_version = version
        super().save_upgrades(upgrades, version)

    def readmit_host(self, host_name: str | None) -> None:
        self._pool.readmit_host(host_name)

    async def wait_for_writes(self) -> None:
        is_written = asyncio.Event()
        self._node.disk.submit(lambda: None, is_written.set)
        await is_written.wait()

    def report_lapse(self, own_member: Member) -> None:
        """Call this periodically."""
        history = self._node.amendments.history
        if not (approval := self.get_approvals().get_decisions(own_member)[0]):
            return
        if approval.is_outstanding(history):
            self._outstanding_sequence = approval.sequence
        elif self._outstanding_sequence == approval.sequence:
            self._outstanding_sequence = None
            if not is_equivalent(approval.amendments, history.amendments):
                logger.warning("this lab's approval of amendments has lapsed without a majority")

    def _queue_write(self, write: Callable[[], None]) -> None:
        def run_write() -> None:
            with convert_write_errors(self.directory):
                write()

        self._node.disk.submit(run_write)


class ControlServer:
    def __init__(
        self,
        store: RunningStore,
        get_status: Callable[[], PeerStatus],
        reload_files: Callable[[], None],
    ) -> None:
        """`reload_files` puts into effect what a request has written with `write_file`."""
        self.lock = asyncio.Lock()
        """Held from the start of a request until its effect is durable."""
        self._store, self._get_status, self._reload_files = store, get_status, reload_files

    def serve_requests(self) -> contextlib.AbstractAsyncContextManager[None]:
        return serve_socket(self._store.directory / SOCKET_NAME, self._handle_client)

    async def _handle_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # Before Python 3.12, asyncio logs an error for a handler that the peer's exit cancels.
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            try:
                reply = await self._handle_request(reader, writer)
            except (InputError, msgspec.DecodeError, UnicodeDecodeError) as error:
                reply = Reply(error=str(error))
            await _send_reply(writer, reply)

    async def _handle_request(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> Reply:
        _check_client_user(writer.get_extra_info("socket"))
        async with self.lock:
            async with asyncio.timeout(READ_TIMEOUT_S):
                await _send_reply(writer, Reply())
                request: AnyRequest = msgspec.json.decode(await reader.read(), type=AnyRequest)
            request.apply_to(self._store)
            await self._store.wait_for_writes()
            self._reload_files()
        if isinstance(request, ConfirmApprovals):
            return Reply(status=await self._wait_for_replication(request))
        return Reply()

    async def _wait_for_replication(self, request: ConfirmApprovals) -> PeerStatus | None:
        """Also wait for the steps that the members had by then, which may hold the change."""
        deadline, required_step = time.monotonic() + request.timeout_s, None
        while True:
            status = self._get_status()
            approvals, members = status.approvals, status.members
            if request.is_optional and not status.reaches_majority:
                return None
            is_replicated = self._store.is_synchronized() and not approvals.outdated_members
            if required_step is None and status.reaches_majority and is_replicated:
                required_step = approvals.known_step
            if required_step is not None and status.step >= required_step:
                return status
            if time.monotonic() > deadline:
                reachable_count = sum(member.is_reachable for member in members)
                suffix = "" if approvals.has_latest_members else " of an outdated list"
                raise InputError(
                    f"the decision is saved, but the peer in {self._store.directory}, which "
                    f"reaches {reachable_count} of {len(members)} members{suffix}, has not "
                    f"confirmed within {request.timeout_s:.0f} s that it came in time; "
                    "see `burstmesh status`"
                )
            await asyncio.sleep(POLL_INTERVAL_S)


def _check_client_user(connection: socket.socket) -> None:
    option = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    if (user_id := _PEER_CREDENTIALS.unpack(option)[1]) not in (0, os.geteuid()):
        raise InputError(
            f"the running peer takes decisions only from root and from its own user id "
            f"{os.geteuid()}, not from user id {user_id}"
        )


async def _send_reply(writer: asyncio.StreamWriter, reply: Reply) -> None:
    if writer.is_closing():  # uvloop would raise RuntimeError.
        raise ConnectionResetError
    writer.write(encode_line(reply))
    await writer.drain()
