"""What ends a guest's session or a `join`, and what neither may end or delete."""

import asyncio
import contextlib

import pytest

from burstmesh.config.members import load_members
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.invitations import load_invitations
from burstmesh.errors import InputError
from burstmesh.net.handshake import Refusal
from burstmesh.net.identity import load_member_credential
from burstmesh.net.invitation import connect_to_inviter, parse_invitation_token
from burstmesh.net.member_network import MemberNetwork
from burstmesh.peer.joining import admission, server
from burstmesh.peer.joining.client import join_mesh
from burstmesh.peer.joining.messages import REPLY_PROTOCOL, REQUEST_PROTOCOL, Offer
from tests.net.nodes import run_on_loop
from tests.support.deployment import reserve_address
from tests.support.guests import call_command, create_guest, create_request, create_version_2_member
from tests.support.links import wait_until


@pytest.fixture
def inviter(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    return deployment.directory / "a"


@contextlib.contextmanager
def serve_guests(directory):
    """Assert that no exception reaches the loop's handler, which ends a peer."""
    fatal_errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, item: fatal_errors.append(item))
    network = MemberNetwork(load_member_credential(directory), directory, ())
    with contextlib.closing(network):
        network.set_members(load_members(directory / "members.toml"), 0)
        guests = server.GuestServer(directory, network)
        guests.set_invitations(load_invitations(directory).values())
        network.transport.listen(load_peer_config(directory).listen)
        yield guests
    assert not fatal_errors


async def send_request(token, guest):
    connection = await connect_to_inviter(parse_invitation_token(token), 60)
    await connection.send_message(REQUEST_PROTOCOL, create_request(guest))
    return connection


@run_on_loop
async def test_malformed_certificate_is_refused(inviter):
    token = call_command("invite", inviter, "b")
    with serve_guests(inviter):
        for guest, reply_type in [
            (create_version_2_member("b"), Refusal),
            (create_guest("b"), Offer),
        ]:
            connection = await send_request(token, guest)
            with connection.socket:
                assert isinstance(await connection.receive_message(REPLY_PROTOCOL), reply_type)


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
@run_on_loop
async def test_download_ends_with_its_token(inviter, options):
    token, file_bytes, received_bytes = call_command("invite", inviter, "b"), 1 << 28, 0
    with open(inviter / "manifest.bin", "r+b") as stream:
        stream.truncate(file_bytes)
    with serve_guests(inviter) as guests:
        connection = await send_request(token, create_guest("b"))
        with connection.socket:
            assert isinstance(await connection.receive_message(REPLY_PROTOCOL), Offer)
            assert guests.is_sending_files
            call_command("invite", inviter, "b", *options)
            guests.set_invitations(load_invitations(inviter).values())
            with pytest.raises(OSError):
                while received_bytes < file_bytes:
                    received_bytes += len((await connection.receive_message(REPLY_PROTOCOL)).data)
        assert not guests.is_sending_files


@run_on_loop
async def test_second_join_is_refused_while_the_first_waits(inviter, tmp_path):
    token, directory = call_command("invite", inviter, "b"), tmp_path / "b"
    joins = [asyncio.create_task(join_mesh(token, directory, None, None, 60)) for _ in range(2)]
    await wait_until(joins[1].done)
    with pytest.raises(InputError, match="another `burstmesh join`"):
        joins[1].result()
    with serve_guests(inviter):
        await joins[0]
    certificate = load_invitations(inviter)["b"].redemption.member.certificate
    assert load_member_credential(directory).certificate == certificate


@run_on_loop
async def test_error_after_the_use_of_a_token_keeps_the_guests_key(inviter, tmp_path, monkeypatch):
    def describe_founding(_):
        raise InputError("injected read error")

    token, directory = call_command("invite", inviter, "b"), tmp_path / "b"
    with serve_guests(inviter):
        with monkeypatch.context() as patch, pytest.raises(InputError, match="injected"):
            patch.setattr(admission, "describe_founding", describe_founding)
            await join_mesh(token, directory, None, None, 60)
        assert load_invitations(inviter)["b"].redemption
        assert (await join_mesh(token, directory, None, None, 60)).run


@run_on_loop
async def test_download_lasts_until_the_guest_has_closed(inviter):
    """The end of the founding closes the circuits, whose buffers may hold the end of a file."""
    token = call_command("invite", inviter, "b")
    with serve_guests(inviter) as guests:
        connection = await send_request(token, create_guest("b"))
        with connection.socket:
            for _ in (await connection.receive_message(REPLY_PROTOCOL)).run.file_names:
                while (await connection.receive_message(REPLY_PROTOCOL)).data:
                    pass
            await asyncio.sleep(0.2)
            assert guests.is_sending_files
        await wait_until(lambda: not guests.is_sending_files)
