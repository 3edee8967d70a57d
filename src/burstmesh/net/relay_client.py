"""A member's registrations with relays, and its links through them.

A new circuit takes about ten round trips to a relay whose link is saturated. So each link has an
idle standby through another relay, which takes over without any. See journal/relays.md.
"""

import asyncio
import logging
import math
import os
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace

from burstmesh.config.members import Member
from burstmesh.errors import ProtocolError
from burstmesh.net.connection import TlsConnection
from burstmesh.net.frames import WireProtocol
from burstmesh.net.handshake import CircuitRequest
from burstmesh.net.link import SocketLink
from burstmesh.net.relay_founders import SignedFounders, send_founders
from burstmesh.net.relay_protocol import GuestList, MemberList, RegisteredNames, get_key_name
from burstmesh.net.transport import SocketOpener, Transport, start_task
from burstmesh.runtime import Buffer, Identity, Link, LinkHandler

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.5
SLOW_DIAL_S = 5.0
"""After this, a pending dial gets a second one through another relay."""
STANDBY_RETRY_S = 5.0
"""A route that has failed gets no standby link for this long."""
MIN_BACKOFF_S = 30.0
MAX_BACKOFF_S = 3600.0
"""A link resets the backoff of its route after this long, or after ten times that backoff."""
DUPLICATE_RELAY_PREFIX = "it is the same relay as"


@dataclass
class Backoff:
    """When a route to one member is tried again."""

    failure_time: float = -math.inf
    retry_time: float = 0.0
    delay_s: float = 0.0
    """The first failure has no delay, since it is usually the other member's restart."""

    def record_failure(self, now: float, link_age_s: float) -> None:
        delay_s = self.delay_s if link_age_s < min(MAX_BACKOFF_S, 10 * self.delay_s) else 0.0
        self.failure_time, self.retry_time = now, now + delay_s
        self.delay_s = min(MAX_BACKOFF_S, max(MIN_BACKOFF_S, 2 * delay_s))


class RelayClient:
    """The LinkHandler of registrations. A relay that is no member is named by its address."""

    def __init__(
        self, transport: Transport, protocol: WireProtocol, standalone_addresses: Sequence[str] = ()
    ) -> None:
        self.errors: dict[str, str] = {}
        """Why the latest registration with each relay has failed, until one opens."""
        self.is_relay_needed: Callable[[str], bool] = lambda member_name: False
        """Whether to register with that member. Several members without an address always do."""
        self.signed_founders: SignedFounders | None = None
        """Sent to each standalone relay that refuses this member."""
        self._founder_tasks: dict[str, asyncio.Task[None]] = {}
        self._transport = transport
        self._protocol = protocol
        self._own_name = transport.credential.name
        self._standalone_addresses = standalone_addresses
        self._member_list = MemberList(0, ())
        self._approved_key_names: frozenset[str] = frozenset()
        self._guest_list = GuestList(())
        self._members: dict[str, Member] = {}
        self._key_names: dict[str, str] = {}
        self._addresses: dict[str, str] = {}
        self._relay_certificates: dict[str, bytes] = {}
        """That which has last answered at each of `standalone_addresses`, in DER form."""
        self._registrations: dict[str, SocketLink] = {}
        self._registered_names: dict[str, frozenset[str]] = {}
        self._suspected_at_bytes: dict[str, int] = {}
        """A relay is suspect until its registration has received more bytes than this."""
        self._dials: dict[SocketLink, float] = {}
        """When each relayed or punched link was dialled."""
        self._backoffs: dict[tuple[str, str | None], Backoff] = defaultdict(Backoff)
        """By the names of the remote member and the relay, which is used only if no other is."""
        self._timer = asyncio.get_running_loop().call_soon(self._poll_links)

    @property
    def has_guests(self) -> bool:
        return bool(self._guest_list.certificates)

    def is_registered(self, relay_name: str) -> bool:
        return relay_name in self._registered_names

    def set_members(self, members: Sequence[Member], membership_step: int) -> None:
        self._members = {m.name: m for m in sorted(members, key=lambda member: member.name)}
        self._key_names = {member.name: get_key_name(member) for member in members}
        keys = tuple(replace(member, address=None) for member in self._members.values())
        self._member_list = MemberList(membership_step, keys)
        self._relay_certificates = {  # A relay may have taken over the address of a member.
            address: der
            for address, der in self._relay_certificates.items()
            if self.is_registered(address)
        }
        self._update_addresses()
        for link in self._registrations.values():
            self._send_member_list(link)

    def set_approved_members(self, members: Sequence[Member]) -> None:
        if (key_names := frozenset(map(get_key_name, members))) != self._approved_key_names:
            self._approved_key_names = key_names
            for link in self._registrations.values():
                self._send_member_list(link)

    def set_guests(self, certificates: tuple[str, ...]) -> None:
        if certificates != self._guest_list.certificates:
            self._guest_list = GuestList(certificates)
            for link in self._registrations.values():
                link.send(self._guest_list)

    def suspect_relay(self, relay_name: str) -> None:
        """Move its links to other relays. They stay open until then, so an error is cheap."""
        if registration := self._registrations.get(relay_name):
            self._suspected_at_bytes[relay_name] = registration.received_bytes
            self._rebalance_links()

    def connect(
        self, name: str, protocol: WireProtocol, handler: LinkHandler, bulk_stream_count: int = 0
    ) -> SocketLink:
        """Like `Transport.connect`, to a member without an address.

        `handler` receives another link to the member when this one fails and has a standby, and
        when a preferred relay becomes usable. It must send a message on that link.
        """
        self._record_failures()
        relay_name = next(iter(self._rank_relays(name)), None)
        link = self.open_link(name, protocol, handler, bulk_stream_count, relay_name)
        return self._track_link(link) if relay_name else link

    def list_relayed_links(self) -> list[SocketLink]:
        """Return those that this end has dialled, open or not yet, except the standbys."""
        self._record_failures()
        return [k for k in self._dials if k.relay_name and not k.is_standby]

    def get_punch_backoff(self, name: str) -> Backoff:
        return self._backoffs[name, None]

    def replace_link(self, link: SocketLink, open_socket: SocketOpener) -> SocketLink:
        """Dial a punched link, of which `link` becomes the standby."""
        arguments = link.remote, link.protocol, link.handler, link.bulk_stream_count, open_socket
        direct = self._transport.connect("the punched link", *arguments, is_replacement=True)
        direct.is_punched = True
        return self._track_link(direct)

    def get_address(self, relay_name: str | None) -> str:
        if relay_name not in self._addresses:
            raise ConnectionError(f"{self._own_name} is not registered with relay {relay_name}")
        return self._addresses[relay_name]

    def close_registrations(self) -> None:
        """They are dialled again."""
        for link in list(self._registrations.values()):
            link.close()

    def close(self) -> None:
        self._timer.cancel()
        self._addresses, self.signed_founders = {}, None
        for task in self._founder_tasks.values():
            task.cancel()

    def handle_open(self, link: Link) -> None:
        if (relay_name := link.remote.name) in self._standalone_addresses:
            connection = self._registrations[relay_name].streams[0].connection
            assert isinstance(connection, TlsConnection)
            self._relay_certificates[relay_name] = connection.get_remote_der()
        self.errors.pop(relay_name, None)
        self._send_member_list(link)
        link.send(self._guest_list)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        relay_name = link.remote.name
        if isinstance(message, RegisteredNames):
            self._registered_names[relay_name] = message.names
        elif isinstance(message, CircuitRequest) and message.is_answer:
            self._transport.accept_circuit(relay_name, self._addresses[relay_name], message)
        else:
            raise ProtocolError(f"a member accepts no such {type(message).__name__} from a relay")

    def handle_close(self, link: Link) -> None:
        relay_name = link.remote.name
        is_refused = self._registrations.pop(relay_name).is_refused
        if is_refused and relay_name in self._standalone_addresses:
            self._send_founders(relay_name)
        self._registered_names.pop(relay_name, None)
        self._suspected_at_bytes.pop(relay_name, None)
        # A relay is not authenticated, so its text must not reach a terminal unescaped.
        reason = ascii(link.close_reason)[1:-1]
        if relay_name in self._addresses:
            self._record_error(relay_name, reason)
        elif relay_name not in self._standalone_addresses:
            self.errors.pop(relay_name, None)
        for relayed_link in self._dials:
            if relayed_link.relay_name == relay_name:
                relayed_link.abort(f"the link to relay {relay_name} has closed")

    def _record_error(self, relay_name: str, reason: str) -> None:
        if self.errors.get(relay_name) != reason:
            self.errors[relay_name] = reason
            logger.info("no link to relay %s: %s", relay_name, reason)

    def _find_original_relay(self, address: str) -> str | None:
        """Return another name of the host at `address`, under which it relays already."""
        if not (der := self._relay_certificates.get(address)):
            return None
        if name := self._transport.get_member_name(der):
            return f"member {name}"
        names = [n for n in self._registered_names if self._relay_certificates.get(n) == der]
        return names[0] if names and address not in names else None

    def _update_addresses(self) -> None:
        addresses = []
        for address in self._standalone_addresses:
            # A relay keeps one registration of each member, so two would keep closing each other.
            if original := self._find_original_relay(address):
                self._record_error(address, f"{DUPLICATE_RELAY_PREFIX} {original}")
            else:
                addresses.append(address)
        outbound_names = [name for name, member in self._members.items() if not member.address]
        needs_all = self._own_name in outbound_names and len(outbound_names) > 1
        # Every member registers with a standalone relay, which has no other source of the members.
        self._addresses = {address: address for address in addresses} | {
            name: member.address
            for name, member in self._members.items()
            if member.address and name != self._own_name
            if needs_all or self.is_relay_needed(name)
        }
        for relay_name in self._registrations.keys() - self._addresses.keys():
            self._registrations[relay_name].close()

    def _send_founders(self, address: str) -> None:
        task = self._founder_tasks.get(address)
        if self.signed_founders and (task is None or task.done()):
            self._founder_tasks[address] = start_task(send_founders(address, self.signed_founders))

    def _send_member_list(self, link: Link) -> None:
        if link.remote.name in self._standalone_addresses:
            link.send(replace(self._member_list, approved_key_names=self._approved_key_names))

    def open_link(
        self,
        name: str,
        protocol: WireProtocol,
        handler: LinkHandler,
        bulk_stream_count: int,
        relay_name: str | None,
        is_standby: bool = False,
    ) -> SocketLink:
        """Unlike `connect`, this keeps the link on one relay, without a standby."""
        link = self._transport.connect(
            f"through relay {relay_name}" if relay_name else "no relay",
            Identity("member", name),
            protocol,
            handler,
            bulk_stream_count,
            partial(self._open_circuit, name, relay_name, is_standby),
            is_standby,
        )
        link.relay_name = relay_name
        return link

    def _track_link(self, link: SocketLink) -> SocketLink:
        self._dials[link] = time.monotonic()
        return link

    async def _open_circuit(
        self, name: str, relay_name: str | None, is_standby: bool
    ) -> socket.socket:
        """Return a socket whose other end member `name` accepts, if the relay is honest."""
        if relay_name not in self._addresses:
            causes = "".join(f"; {error}" for _, error in sorted(self.errors.items())[:1])
            raise ConnectionError(f"none has links to both {self._own_name} and {name}{causes}")
        remote_name = self._get_name_at(relay_name, name)
        request = CircuitRequest(remote_name, os.urandom(16), is_standby=is_standby)
        return await self._transport.open_circuit(self._addresses[relay_name], request)

    def list_relays(self, name: str) -> list[str]:
        """Return the relays with which both this member and `name` are registered, best first.

        Pairs of members take turns in their first choice, and also in their second, so that links
        spread evenly with all relays and after the loss of one.
        """
        pair = (self._own_name, name)
        names = sorted(self._members, key=lambda other: bool(self._members[other].address))
        turn = sum(index for index, other in enumerate(names) if other in pair)
        remaining, ordered = sorted(self._addresses), []
        while remaining:
            turn, index = divmod(turn, len(remaining))
            ordered.append(remaining.pop(index))
        return [
            relay_name
            for relay_name in ordered
            if self._get_name_at(relay_name, name) in self._registered_names.get(relay_name, ())
        ]

    def _get_name_at(self, relay_name: str, name: str) -> str:
        return self._key_names.get(name, name) if relay_name in self._standalone_addresses else name

    def _rank_relays(self, name: str) -> list[str]:
        now = time.monotonic()
        slow_relays = {
            link.relay_name
            for link, start_time in self._dials.items()
            if link.remote.name == name and not link.is_open and now - start_time > SLOW_DIAL_S
        }

        def get_rank(relay_name: str) -> tuple[bool, float]:
            received_bytes = self._registrations[relay_name].received_bytes
            is_suspect = self._suspected_at_bytes.get(relay_name) == received_bytes
            retry_time = max(now, self._backoffs[name, relay_name].retry_time)
            return is_suspect or relay_name in slow_relays, retry_time

        return sorted(self.list_relays(name), key=get_rank)

    def _record_failures(self) -> None:
        now = time.monotonic()
        for link in [link for link in self._dials if link.close_reason is not None]:
            backoff = self._backoffs[link.remote.name, link.relay_name]
            backoff.record_failure(now, now - self._dials.pop(link))

    def _poll_links(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._poll_links)
        self._update_addresses()
        for relay_name in self._addresses.keys() - self._registrations.keys():
            self._registrations[relay_name] = self._transport.connect(
                self._addresses[relay_name], Identity("relay", relay_name), self._protocol, self
            )
        self._rebalance_links()

    def _rebalance_links(self) -> None:
        """Give each link a standby through the best other relay, and move it if that is better.

        Otherwise the relay that starts first, or fails least, ends up with every link.
        """
        self._record_failures()
        now = time.monotonic()
        standbys = {link.remote.name: link for link in self._dials if link.is_standby}
        pending = [k for k, start_time in self._dials.items() if now - start_time <= SLOW_DIAL_S]
        pending = [link for link in pending if not link.is_open]
        for link in list(self._dials):
            name = link.remote.name
            if link.is_standby or any(other.remote.name == name for other in pending):
                continue
            relay_names = [
                relay_name
                for relay_name in self._rank_relays(name)
                if relay_name == link.relay_name
                or now - self._backoffs[name, relay_name].failure_time > STANDBY_RETRY_S
            ]
            target = next((other for other in relay_names if other != link.relay_name), None)
            standby, is_better = standbys.get(name), target in relay_names[:1]
            if link.is_punched:  # Its standby stays, since it may still carry earlier messages.
                target, is_better = standby.relay_name if standby else target, False
            if standby and standby.relay_name == target:
                if is_better and standby.is_open:
                    self._close_link(link)
            elif target and (is_better or not pending):
                if standby:
                    self._close_link(standby)
                arguments = link.protocol, link.handler, link.bulk_stream_count, target, True
                pending.append(self._track_link(self.open_link(name, *arguments)))

    def _close_link(self, link: SocketLink) -> None:
        """Only a link that has not opened counts as a failure of its relay."""
        if link.is_open:
            del self._dials[link]
        link.close()
