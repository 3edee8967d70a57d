"""Passes a command's request to the running peer, or applies it under the directory's lock."""

import contextlib
import logging
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import msgspec

from burstmesh.directory.decisions import draw_request_id, read_decisions, save_request_file
from burstmesh.directory.sockets import PeerNotRunningError, connect_socket, read_held_socket
from burstmesh.directory.startup import DirectoryInUseError, lock_directory, retry_disk_operation
from burstmesh.durable_files import sync_path
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Decision, RevokeAll
from burstmesh.monitoring.status import STARTING_SOCKET_NAME
from burstmesh.peer.control.requests import (
    MAX_REQUEST_BYTES,
    SOCKET_NAME,
    AnyRequest,
    Reply,
    SubmitDecision,
    encode_line,
)

REQUEST_TIMEOUT_S = 300.0
"""A starting peer takes no request until it has restored its state."""
COMMAND_LOCK_TIMEOUT_S = 15.0
"""After this, a peer that waits for the lock logs that, unless the holder is a starting peer."""
RETRY_DELAY_S = 0.1
NOT_RUNNING_REASON = "its peer is not running"

logger = logging.getLogger(__name__)


def submit_request(peer_directory: Path, request: AnyRequest) -> Reply:
    """Return once `request` is logged or at least saved. Raise InputError if it is refused."""
    if (size := len(line := encode_line(request))) > MAX_REQUEST_BYTES:
        raise InputError(f"the decision takes {size} bytes, but the limit is {MAX_REQUEST_BYTES}")
    deadline = time.monotonic() + REQUEST_TIMEOUT_S
    while True:
        with contextlib.suppress(PeerNotRunningError):
            return _send_request(peer_directory, line)
        try:
            with lock_directory(peer_directory):
                revokes_all = isinstance(getattr(request, "decision", None), RevokeAll)
                own = read_decisions(peer_directory, revokes_all)
                save_request_file(peer_directory, request.apply_to(peer_directory, own))
            sync_path(peer_directory)  # A lease that outlasted a power loss would delay the start.
            return Reply(unlogged_reason=NOT_RUNNING_REASON)
        except DirectoryInUseError as error:
            if time.monotonic() > deadline:
                raise InputError(
                    f"{error}, which has not opened {SOCKET_NAME} within {REQUEST_TIMEOUT_S:.0f} "
                    "s; use the peer's own installation, once it has started"
                ) from None
        time.sleep(RETRY_DELAY_S)


def submit_decision(peer_directory: Path, decision: Decision) -> Reply:
    request = SubmitDecision(request_id=draw_request_id(), decision=decision)
    return submit_request(peer_directory, request)


@contextlib.contextmanager
def lock_peer_directory(peer_directory: Path) -> Iterator[None]:
    """Take the lock for a starting peer. Wait for a command, but not for a running peer."""
    started_at, is_logged = time.monotonic(), False
    with contextlib.ExitStack() as lock:
        while True:
            try:
                retry_disk_operation(lambda: lock.enter_context(lock_directory(peer_directory)))
                break
            except DirectoryInUseError as error:
                elapsed_s = time.monotonic() - started_at
                if elapsed_s > REQUEST_TIMEOUT_S or _is_peer_running(peer_directory):
                    raise
                if elapsed_s > COMMAND_LOCK_TIMEOUT_S:
                    if read_held_socket(peer_directory / STARTING_SOCKET_NAME) is not None:
                        raise
                    if not is_logged:
                        logger.warning("%s; waiting up to %.0f s", error, REQUEST_TIMEOUT_S)
                    is_logged = True
            time.sleep(RETRY_DELAY_S)
        yield


def _is_peer_running(peer_directory: Path) -> bool:
    try:
        with connect_socket(peer_directory / SOCKET_NAME, COMMAND_LOCK_TIMEOUT_S):
            return True
    except InputError as error:
        return not isinstance(error, PeerNotRunningError)


def _send_request(peer_directory: Path, line: bytes) -> Reply:
    with (
        connect_socket(peer_directory / SOCKET_NAME, REQUEST_TIMEOUT_S) as connection,
        connection.makefile("rb") as stream,
    ):
        # A paused peer would otherwise apply the request after its command had failed.
        _read_reply(stream)
        connection.sendall(line)
        connection.shutdown(socket.SHUT_WR)
        try:
            return _read_reply(stream)
        except TimeoutError:
            raise InputError(
                f"the peer in {peer_directory} has not saved the decision within "
                f"{REQUEST_TIMEOUT_S:.0f} s, but still may; see `burstmesh status`"
            ) from None


def _read_reply(stream: IO[bytes]) -> Reply:
    if not (line := stream.readline()).endswith(b"\n"):
        raise EOFError
    if (reply := msgspec.json.decode(line, type=Reply)).error:
        raise InputError(reply.error)
    return reply
