"""Issues worker credentials, and dials a running peer with them."""

import asyncio
import contextlib
import shutil

import uvloop

from burstmesh.config.peer import load_peer_config
from burstmesh.launch.pilot_link import PILOT_PROTOCOL
from burstmesh.net.credential import parse_token
from burstmesh.net.transport import DEFERRED_REASON, REVOKED_REASON, Transport
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.runtime import Identity
from tests.support.guests import call_command
from tests.support.links import RecordingHandler
from tests.support.running_peers import get_status, wait_for_status


def issue_credential(directory, path, *options):
    call_command("credential", directory, "--output", path, *options)
    return path


def remove_boot_files(directory):
    """Remove the vote digest and the copies beside it, as a reboot does."""
    shutil.rmtree(get_vote_digest_path(directory), ignore_errors=True)


def dial_pool(peer, path, reports_deferral=False):
    """Return "admitted", "revoked", "deferred", or another reason for closing the link."""

    async def dial_peer():
        credential, handler = parse_token(path.read_text().strip()), RecordingHandler()
        remote, address = (
            Identity("member", credential.peer_name),
            load_peer_config(peer.directory).listen,
        )
        with contextlib.closing(Transport(credential)) as transport:
            link = transport.connect(address, remote, PILOT_PROTOCOL, handler)
            while not (handler.opened or handler.closed):
                await asyncio.sleep(0.02)
                if reports_deferral and DEFERRED_REASON in get_status(peer).refusals.values():
                    return "deferred"
            if handler.opened:
                return "admitted"
            return "revoked" if link.close_reason.endswith(REVOKED_REASON) else link.close_reason

    wait_for_status(peer, bool)
    return uvloop.run(dial_peer())
