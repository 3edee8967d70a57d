"""Applies the requests of commands in a running peer, one at a time."""

import asyncio
import contextlib
import os
import socket
import struct
import time
from pathlib import Path

import msgspec

from burstmesh.directory.sockets import serve_socket
from burstmesh.errors import InputError
from burstmesh.mesh.node import MeshNode
from burstmesh.peer.control.requests import SOCKET_NAME, AnyRequest, Reply, encode_line

READ_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.05
_PEER_CREDENTIALS = struct.Struct("iII")


class ControlServer:
    def __init__(self, directory: Path, node: MeshNode) -> None:
        self.lock = asyncio.Lock()
        """Held from the start of a request until the lab's file has it."""
        self._directory, self._node = directory, node

    def serve_requests(self) -> contextlib.AbstractAsyncContextManager[None]:
        return serve_socket(self._directory / SOCKET_NAME, self._handle_client)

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
            decisions, is_saved = self._node.decisions, asyncio.Event()
            decisions.follow_log()
            decisions.save_file(request.apply_to(self._directory, decisions.own), is_saved.set)
            await is_saved.wait()
        return await self._wait_for_log(request)

    async def _wait_for_log(self, request: AnyRequest) -> Reply:
        node, deadline = self._node, time.monotonic() + request.timeout_s
        while request.request_id in dict((own := node.decisions.own).unlogged_requests):
            count, member_count = len(node.get_peers()), len(node.membership.members)
            if not node.membership.is_member:
                return Reply(unlogged_reason="its peer is not a member yet, or is catching up")
            is_late = time.monotonic() > deadline
            if 2 * count <= member_count and (is_late or not request.waits_for_majority):
                reason = f"its peer reaches {count} of {member_count} members, which is no majority"
                return Reply(unlogged_reason=reason)
            if is_late:
                reason = f"the mesh has not logged it within {request.timeout_s:.0f} s"
                return Reply(unlogged_reason=f"{reason}; see `burstmesh status`")
            await asyncio.sleep(POLL_INTERVAL_S)
        return Reply(error=own.state.results.get((own.member.name, request.request_id)) or None)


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
