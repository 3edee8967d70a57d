"""A member's transport, with its relay and its registrations at other relays."""

from collections.abc import Sequence

from burstmesh.config.members import Member
from burstmesh.net.credential import Credential
from burstmesh.net.relay_client import RelayClient
from burstmesh.net.relay_protocol import create_relay_protocol
from burstmesh.net.relay_server import RelayServer
from burstmesh.net.transport import Transport


class MemberNetwork:
    def __init__(
        self, credential: Credential, fork_id: str, relay_addresses: Sequence[str]
    ) -> None:
        self.transport = Transport(credential)
        protocol = create_relay_protocol(fork_id)
        self.relay_server = RelayServer(self.transport, protocol)
        self.relays = RelayClient(self.transport, protocol, relay_addresses)

    def set_members(self, members: Sequence[Member], membership_step: int) -> None:
        self.transport.set_members(members)
        self.relays.set_members(members, membership_step)

    def close(self) -> None:
        self.relays.close()
        self.transport.close()
