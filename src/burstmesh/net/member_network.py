"""A member's transport, with its relay and its registrations at other relays."""

from collections.abc import Sequence
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, Member, load_fork_id
from burstmesh.net.credential import Credential
from burstmesh.net.hole_punch import HolePuncher
from burstmesh.net.link import SocketLink
from burstmesh.net.relay_client import RelayClient
from burstmesh.net.relay_founders import load_signed_founders
from burstmesh.net.relay_protocol import create_relay_protocol
from burstmesh.net.relay_server import RelayServer
from burstmesh.net.transport import Transport


class MemberNetwork:
    def __init__(
        self,
        credential: Credential,
        peer_directory: Path,
        relay_addresses: Sequence[str],
        hole_punching: bool = False,
    ) -> None:
        self.transport = Transport(credential)
        founders_path = peer_directory / FOUNDERS_FILE_NAME
        protocol = create_relay_protocol(load_fork_id(founders_path))
        self.relay_server = RelayServer(self.transport, protocol)
        self.relays = RelayClient(self.transport, protocol, relay_addresses)
        self.relays.signed_founders = load_signed_founders(founders_path)
        self.puncher = HolePuncher(self.transport, self.relays, hole_punching)

    def set_members(self, members: Sequence[Member], membership_step: int) -> None:
        self.transport.set_members(members)
        self.relays.set_members(members, membership_step)

    def add_streams(self, link: SocketLink, count: int) -> None:
        (self.puncher if link.is_punched else self.transport).add_streams(link, count)

    def close(self) -> None:
        self.puncher.close()
        self.relays.close()
        self.transport.close()
