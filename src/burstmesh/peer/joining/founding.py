"""Before a run's first start: its founders are part of its identity, so all wait for that list."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    JOIN_FILE_NAME,
    MEMBERS_FILE_NAME,
    format_founders,
    format_members,
    load_corpus_digest,
    load_founders_id,
    load_members,
    load_numerics_version,
)
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.invitations import (
    FOUNDING_FILE_NAME,
    accepts_founders,
    list_joined_founders,
    load_invitations,
)
from burstmesh.directory.sockets import PeerNotRunningError, connect_socket
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError, UnavailableError
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.status import SOCKET_NAME, serve_status
from burstmesh.net.identity import load_member_credential
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.relay_founders import sign_founders
from burstmesh.peer.control.client import lock_peer_directory
from burstmesh.peer.joining.admission import describe_founding
from burstmesh.peer.joining.client import adopt_copied_founders, awaits_founders, fetch_founders
from burstmesh.peer.joining.server import GuestServer

RELOAD_INTERVAL_S = 0.25
FETCH_INTERVAL_S = 2.0
FETCH_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


def is_founding(directory: Path) -> bool:
    return (directory / JOIN_FILE_NAME).exists() or accepts_founders(directory)


async def complete_founding(directory: Path) -> bool:
    """Return True once the directory has the final founders. The caller holds no lock."""
    with (
        contextlib.suppress(PeerNotRunningError),
        connect_socket(directory / SOCKET_NAME, FETCH_TIMEOUT_S),
    ):
        raise InputError(f"{directory} is in use by another burstmesh process")
    status = ""

    def report_wait(wait: str) -> None:
        nonlocal status
        if wait != status:
            logger.info("%s", status := wait)

    wait_for_founders = _collect_founders if accepts_founders(directory) else _wait_for_inviter
    async with serve_status(directory, lambda: status):
        with serve_metrics(directory, load_peer_config(directory).metrics.listen):
            await wait_for_founders(directory, report_wait)
    adopt_copied_founders(directory)
    return True


async def _wait_for_inviter(directory: Path, report_wait: Callable[[str], None]) -> None:
    while awaits_founders(directory):  # `doctor` may fetch them too.
        try:
            if (wait := await fetch_founders(directory, FETCH_TIMEOUT_S)) is None:
                return
        except UnavailableError as error:
            wait = str(error)
        report_wait(wait)
        await asyncio.sleep(FETCH_INTERVAL_S)


async def _collect_founders(directory: Path, report_wait: Callable[[str], None]) -> None:
    logger.info(
        "collecting founders; if this is a backup of a run that has started, stop this peer, and "
        "copy founders.toml and members.toml from a member"
    )
    config = load_peer_config(directory)
    network = MemberNetwork(load_member_credential(directory), directory, config.relays)
    try:
        network.set_members(load_members(directory / MEMBERS_FILE_NAME), 0)
        guests = GuestServer(directory, network)
        if config.listen:
            network.transport.listen(config.listen)
        while accepts_founders(directory):
            guests.set_invitations(load_invitations(directory).values())
            report_wait(describe_founding(directory))
            await asyncio.sleep(RELOAD_INTERVAL_S)
            if _have_all_joined(directory) and not guests.is_sending_files:
                await asyncio.to_thread(_save_founders, directory)
    finally:
        network.close()


def _have_all_joined(directory: Path) -> bool:
    invitations = load_invitations(directory).values()
    return bool(invitations) and all(i.redemption for i in invitations)


def _save_founders(directory: Path) -> None:
    """members.toml ends the founding, so no guest gets founders.toml before both are durable."""
    with lock_peer_directory(directory):
        if accepts_founders(directory) and _have_all_joined(directory):
            founders, path = list_joined_founders(directory), directory / FOUNDERS_FILE_NAME
            version, corpus_digest = load_numerics_version(path), load_corpus_digest(path)
            signature = sign_founders(load_member_credential(directory), founders)
            text = format_founders(
                founders, "", version, None, corpus_digest, signature, load_founders_id(path)
            )
            replace_file(path, text.encode())
            replace_file(directory / MEMBERS_FILE_NAME, format_members(founders).encode())
            (directory / FOUNDING_FILE_NAME).unlink()
