"""Checks the link to each member and relay: from a running peer's status, or by opening them."""

import asyncio
import contextlib
import errno
import time
from collections.abc import Iterator
from typing import Any

import uvloop

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    load_fork_id,
    load_founders_id,
    load_members,
    load_membership_step,
)
from burstmesh.directory.invitations import load_invitations
from burstmesh.doctor.finding import Finding
from burstmesh.doctor.machine import MachineChecks
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStatus, describe_route
from burstmesh.net.link import SocketLink
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.relay_client import DUPLICATE_RELAY_PREFIX
from burstmesh.net.transport import Transport
from burstmesh.peer.joining.server import GuestServer
from burstmesh.peer.mesh_protocol import build_mesh_protocol
from burstmesh.runtime import Buffer, Identity, Link, LinkStatistics
from burstmesh.storage.identity import RunIdentity

PROBE_TIMEOUT_S = 8.0
"""A peer that starts meanwhile waits longer than this for the directory's lock."""
REDIAL_INTERVAL_S = 0.5
NO_ANSWER = "no answer"

# The first text that occurs in a link's error selects its remedy. True marks the causes that are
# normal while labs are still starting.
_REMEDIES = (
    ("does not accept this certificate", True, "a majority must first approve this lab"),
    ("certificate is not accepted", False, "compare `burstmesh members list` in both labs"),
    (DUPLICATE_RELAY_PREFIX, False, "remove that address from `relays` in peer.toml"),
    ("version differs", False, "install the same version of burstmesh in both labs"),
    ("differs", False, "both labs need the same run, so compare that setting or file"),
    ("BURSTMESH_PROXY", False, "the host must run, and the proxy must allow CONNECT to its port"),
    ("none has links to both", True, "its peer and one common relay must run"),
    ("has not dialled", True, "its peer must run, and must reach this lab's port or a relay"),
    (
        f"[Errno {errno.ECONNREFUSED}]",
        True,
        "nothing listens there, so its peer or relay must start",
    ),
    ("", False, "check the address and both firewalls, and set BURSTMESH_PROXY behind a proxy"),
)


def check_running_links(checks: MachineChecks, status: PeerStatus) -> Iterator[Finding]:
    statuses = {member.name: member for member in status.members}
    others = [m for m in checks.members if m != checks.own_member and m.name in statuses]
    dialled = {s.name for s in status.members if s.is_reachable and not (s.relay or s.is_punched)}
    direct = [member for member in others if member.name in dialled]
    closed_names = uvloop.run(_find_closed_addresses(checks, direct))
    for member in others:
        item = statuses[member.name]
        if member.name in closed_names:
            yield _describe_closed_address(member)
        elif item.is_reachable:
            yield _describe_link(
                checks.own_member, member, item.relay, item.is_punched, item.punch_error
            )
        else:
            error = item.error or _describe_silence(member)
            yield _describe_failure(f"link to {member.name}", error, is_strict=True)
    for address in checks.config.relays:
        if relay_error := status.relay_errors.get(address):
            yield _describe_failure(f"relay {address}", relay_error, is_strict=True)
    if status.lacks_workers:
        yield Finding(
            "error", "workers", "none is connected; start pilots, or see `burstmesh status`"
        )


async def _find_closed_addresses(checks: MachineChecks, members: list[Member]) -> set[str]:
    """Return the names of those that have an address, and do not answer there."""
    with contextlib.closing(Transport(checks.credential)) as transport:
        transport.set_members(checks.members)
        probes = {
            member.name: transport.probe_member(member.address, member.name, PROBE_TIMEOUT_S)
            for member in members
            if member.address
        }
        results = await asyncio.gather(*probes.values())
    return {name for name, is_open in zip(probes, results, strict=True) if not is_open}


class LinkProbe:
    """Takes the place of the stopped peer in the real handshakes, and sends nothing after them."""

    def __init__(self, checks: MachineChecks, identity_fields: dict[str, str]) -> None:
        self._checks = checks
        founders_path = checks.directory / FOUNDERS_FILE_NAME
        identity = RunIdentity(identity_fields, checks.run, load_fork_id(founders_path))
        self._protocol = build_mesh_protocol(
            identity,
            load_members(founders_path),
            checks.engine.layout,
            load_founders_id(founders_path),
        )
        self._others = [member for member in checks.members if member != checks.own_member]
        self._routes: dict[str, LinkStatistics] = {}
        """Of the best link that has opened to each member."""
        self._dials: dict[tuple[str, bool], SocketLink] = {}
        self._errors: dict[tuple[str, bool], str] = {}
        """These two are by the member's name, and by whether the dial is direct."""
        self._untested_names: set[str] = set()
        """The members whose own address must still answer. A link that they dial does not count."""

    async def probe_links(self, wait_s: float | None) -> list[Finding]:
        """With `wait_s`, stay that long for the other labs' probes, and expect every link."""
        checks = self._checks
        network = MemberNetwork(
            checks.credential, checks.directory, checks.config.relays, checks.config.hole_punching
        )
        with contextlib.closing(network):
            step = load_membership_step(checks.directory / MEMBERS_FILE_NAME)
            network.relays.is_relay_needed = lambda name: name in self._routes
            network.set_members(checks.members, step)
            network.transport.serve("member", self._protocol, self)
            # A founder may still lack founders.toml, and takes an unknown token for a withdrawal.
            guests = GuestServer(checks.directory, network, redeems_tokens=False)
            with contextlib.suppress(InputError):  # The check of the directory has reported it.
                guests.set_invitations(load_invitations(checks.directory).values())
            if checks.config.listen:
                with contextlib.suppress(InputError):  # The check of the ports has reported it.
                    network.transport.listen(checks.config.listen)
            self._untested_names = {m.name for m in self._others if m.address and wait_s}
            deadline = time.monotonic() + (wait_s or PROBE_TIMEOUT_S)
            while time.monotonic() < deadline and (wait_s or not self._is_complete(network)):
                self._dial_members(network)
                await asyncio.sleep(REDIAL_INTERVAL_S)
            return list(self._list_findings(network, is_strict=bool(wait_s)))

    def handle_open(self, link: Link) -> None:
        if link is self._dials.get((link.remote.name, True)):
            self._untested_names.discard(link.remote.name)
        new = link.get_statistics()
        routes = new, self._routes.get(link.remote.name, new)
        self._routes[link.remote.name] = min(
            routes, key=lambda r: (bool(r.relay_name), r.is_punched)
        )

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        pass

    def handle_close(self, link: Link) -> None:
        for key in [key for key, dial in self._dials.items() if dial is link]:
            self._errors[key] = self._dials.pop(key).close_reason or NO_ANSWER

    def _is_complete(self, network: MemberNetwork) -> bool:
        are_registered = all(map(network.relays.is_registered, self._checks.config.relays))
        names = [
            n for n, r in self._routes.items() if not r.relay_name or n in network.puncher.errors
        ]
        return are_registered and len(names) >= len(self._others)

    def _dial_members(self, network: MemberNetwork) -> None:
        for member in self._others:
            if (name := member.name) in self._routes and name not in self._untested_names:
                continue
            if member.address and (name, True) not in self._dials:
                self._dials[name, True] = network.transport.connect(
                    member.address, Identity("member", name), self._protocol, self
                )
            if name not in self._routes and (name, False) not in self._dials:
                self._dials[name, False] = network.relays.connect(name, self._protocol, self)

    def _list_findings(self, network: MemberNetwork, is_strict: bool) -> Iterator[Finding]:
        own_member = self._checks.own_member
        for member in self._others:
            if member.name in self._routes:
                route, error = self._routes[member.name], network.puncher.errors.get(member.name)
                if member.name in self._untested_names and not (
                    route.relay_name or route.is_punched
                ):
                    yield _describe_closed_address(member)
                else:
                    yield _describe_link(
                        own_member, member, route.relay_name, route.is_punched, error
                    )
                continue
            error = network.transport.refusals.get(member.name)
            if member.address or not own_member.address:
                error = error or self._errors.get((member.name, bool(member.address)))
            error = error or _describe_silence(member)
            yield _describe_failure(f"link to {member.name}", error, is_strict)
        for address in self._checks.config.relays:
            if network.relays.is_registered(address):
                yield Finding("ok", f"relay {address}", "it admits this lab")
            else:
                error = network.relays.errors.get(address, NO_ANSWER)
                yield _describe_failure(f"relay {address}", error, is_strict)


def _describe_silence(member: Member) -> str:
    return f"{member.address}: {NO_ANSWER}" if member.address else "it has not dialled this lab"


def _describe_closed_address(member: Member) -> Finding:
    text = (
        f"direct, but only {member.name} can dial, since {member.address} did not "
        "accept a link; check its `listen` and both firewalls"
    )
    return Finding("warning", f"link to {member.name}", text)


def _describe_link(
    own_member: Member,
    member: Member,
    relay_name: str | None,
    is_punched: bool,
    punch_error: str | None,
) -> Finding:
    subject, text = f"link to {member.name}", describe_route(relay_name, is_punched, punch_error)
    addresses = " or ".join(filter(None, (own_member.address, member.address)))
    if addresses and (relay_name or is_punched):
        return Finding("warning", subject, f"{text}; open {addresses} in the firewall")
    return Finding("ok", subject, text)


def _describe_failure(subject: str, error: str, is_strict: bool) -> Finding:
    _, is_normal, remedy = next(item for item in _REMEDIES if item[0] in error)
    return Finding(
        "warning" if is_normal and not is_strict else "error", subject, f"{error}; {remedy}"
    )
