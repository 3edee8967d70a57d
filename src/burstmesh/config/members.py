"""The members of a mesh."""

import ipaddress
import os
import re
import socket
import ssl
from collections.abc import Iterable, Sequence, Sized
from functools import lru_cache
from pathlib import Path
from typing import Annotated

import msgspec
from blake3 import blake3

from burstmesh.config.run import UNSTATED_NUMERICS_VERSION, NumericsVersion, Section
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.errors import InputError

MEMBERS_FILE_NAME = "members.toml"
FOUNDERS_FILE_NAME = "founders.toml"
JOIN_FILE_NAME = "join.toml"
"""Exists from the use of a token until the directory is complete, with founders.toml."""


class Member(Section, frozen=True, kw_only=True):
    name: str
    address: str | None = None
    """The advertised HOST:PORT, or None for a peer that can only dial out."""
    certificate: str
    """The member's self-signed certificate in PEM form."""

    def has_certificate(self, certificate: str) -> bool:
        return compact_certificate(self.certificate) == compact_certificate(certificate)


class ForkPoint(Section, frozen=True, kw_only=True):
    step: int
    """The last step that a fork shares with its parent."""
    departed: tuple[str, ...] = ()
    """The members at `step` whose keys the parent no longer had. This lab refuses those keys."""
    founding_step: int | None = None
    """The step of the latest `fork --members`, after which the founders took the run over."""


class _MemberFile(Section, frozen=True, kw_only=True):
    membership_step: int | None = None
    """Written by the peer: the committed step whose record named these members."""
    membership_record_hash: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")] | None = None
    fork_id: str | None = None
    """Written by `fork` into founders.toml. Peers whose ids differ refuse each other."""
    founders_id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{16}$")] | None = None
    """In founders.toml: random for each new mesh, since two meshes can have equal keys."""
    fork_point: ForkPoint | None = None
    numerics_version: NumericsVersion | None = None
    """In founders.toml, which every member has, even before its first start or without data/."""
    corpus_digest: str | None = None
    """In founders.toml: that of the run's first files, with which `init` compares a later scan."""
    inviter_signature: Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{2})+$")] | None = None
    """In founders.toml, if they have joined by token: of their keys, for standalone relays."""
    members: tuple[Member, ...]


def parse_address(address: str) -> tuple[str, int]:
    """Split HOST:PORT. An IPv6 host is written in brackets."""
    match = re.fullmatch(
        r"(?:\[([\w:.%]+)\]|((?:[\w-]{1,63}\.)*[\w-]{1,63})):(\d{1,5})", address, re.ASCII
    )
    if not match or int(match[3]) > 65535:
        raise InputError(f"invalid address {address!r}: expected HOST:PORT")
    return match[1] or match[2], int(match[3])


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def compact_certificate(certificate: str) -> str:
    """Return the PEM text without white space, which differs between copies of one certificate."""
    return "".join(certificate.split())


@lru_cache(maxsize=1024)
def get_approver_id(member: Member) -> str:
    """A member whose key has been replaced is another approver."""
    certificate = compact_certificate(member.certificate)
    return f"{member.name}/{blake3(certificate.encode()).hexdigest(4)}"


def hash_members(members: tuple[Member, ...]) -> bytes:
    return blake3(msgspec.json.encode(members)).digest()


def check_member_name(name: str) -> None:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", name):
        raise InputError(
            f"invalid member name {name!r}: expected up to 64 letters, digits, '_', '.' and '-'"
        )


def check_members(members: Sequence[Member]) -> None:
    """Raise InputError unless `members` can form a mesh."""
    if not members:
        raise InputError("the member list is empty")
    owners: dict[tuple[str, object], str] = {}
    for member in members:
        check_member_name(member.name)
        if member.address is not None and parse_address(member.address)[1] == 0:
            raise InputError(f"the address of member {member.name} has port 0")
        try:
            certificate = ssl.PEM_cert_to_DER_cert(member.certificate.strip())
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=certificate)
        except (ValueError, ssl.SSLError):
            raise InputError(f"the certificate of member {member.name} is not valid PEM") from None
        keys = [("name", member.name), ("certificate", certificate), ("address", member.address)]
        for key in keys:
            if key[1] is not None and key in owners:
                raise InputError(f"members {owners[key]} and {member.name} have the same {key[0]}")
            owners[key] = member.name


def changes_lone_status(members: Sized, new_members: Sized) -> bool:
    """A run has one member or several for life: a lone member's backup would commit alone."""
    return (len(members) == 1) != (len(new_members) == 1)


def check_lone_status(members: Sized, new_members: Sized) -> None:
    if changes_lone_status(members, new_members):
        raise InputError(
            f"the member count would change from {len(members)} to {len(new_members)}, but a run "
            "keeps one member or several for life; continue with other members by "
            "`burstmesh fork PEER_DIR --step K --dir NEW_DIR --members FILE`"
        )


def check_new_members(
    members: Sequence[Member], previous: Sequence[Member] = (), relays: Sequence[str] = ()
) -> None:
    """Raise InputError unless `members` can found a mesh, or take one over from `previous`.

    What `previous` has is not refused, so a list that an earlier release accepted can be repaired.
    `relays` is that of peer.toml.
    """
    check_members(members)
    for member in members:
        if member.address and member.address not in (old.address for old in previous):
            check_dialable_address(member.address)
    if not relays and _count_isolated_members(members) > max(1, _count_isolated_members(previous)):
        raise InputError(
            "without a relay, peers without an address cannot reach each other: "
            f"{', '.join(member.name for member in members)}; give a member a HOST:PORT, or name "
            "a host for `burstmesh relay`, with `init --relay` or `relays` in each peer.toml"
        )
    if previous:
        check_lone_status(previous, members)
    has_kept_key = any(old.has_certificate(m.certificate) for old in previous for m in members)
    if previous and not has_kept_key:
        raise InputError(
            "no member would keep its key, so the new one could not fetch the run; put the new key "
            "into a copy of the directory, and fork that with `burstmesh fork --members FILE`"
        )


def _count_isolated_members(members: Sequence[Member]) -> int:
    """A member with an address relays for all others."""
    return 0 if any(member.address for member in members) else len(members)


def check_relay_addresses(addresses: Sequence[str]) -> None:
    for address in addresses:
        check_dialable_address(address)
        if parse_address(address)[1] == 0:
            raise InputError(f"the relay address {address} has port 0")
        if addresses.count(address) > 1:
            raise InputError(f"two relays have the same address, {address}")


def check_dialable_address(address: str) -> None:
    host = parse_address(address)[0]
    try:
        if address.startswith("["):
            ipaddress.ip_address(host)
    except ValueError:
        raise InputError(f"invalid address {address!r}: {host!r} is no IP address") from None
    if host in ("0.0.0.0", "::"):
        raise InputError(f"{address} is not an address that other peers can dial")


def get_listen_address(advertised_address: str) -> str:
    """Bind every interface, because a forwarder may own the address; but keep loopback local."""
    check_dialable_address(advertised_address)
    host, port = parse_address(advertised_address)
    if is_loopback_host(host):
        return format_address(host, port)
    return format_address("::" if is_ipv6_only(host) else "0.0.0.0", port)


def is_ipv6_only(host: str) -> bool:
    """False for a name that this machine cannot resolve."""
    try:
        return all(item[0] == socket.AF_INET6 for item in socket.getaddrinfo(host, None))
    except (OSError, UnicodeError):
        return ":" in host


def is_loopback_host(host: str) -> bool:
    return host in ("localhost", "::1") or host.startswith("127.")


def _load_member_file(path: Path) -> _MemberFile:
    if os.path.exists(path.parent / JOIN_FILE_NAME) and not os.path.exists(path):
        raise InputError(
            f"{path} does not exist yet; `burstmesh peer` or `burstmesh doctor` fetches it once "
            "all invited founders have joined"
        )
    return load_toml(path, _MemberFile)


def load_members(path: Path) -> tuple[Member, ...]:
    members = _load_member_file(path).members
    try:
        check_members(members)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    return members


def load_membership_step(path: Path) -> int:
    return _load_member_file(path).membership_step or 0


def load_membership_record_hash(path: Path) -> bytes:
    return bytes.fromhex(_load_member_file(path).membership_record_hash or "")


def load_fork_id(founders_path: Path) -> str:
    return _load_member_file(founders_path).fork_id or ""


def load_founders_id(founders_path: Path) -> str:
    return _load_member_file(founders_path).founders_id or ""


def load_fork_point(founders_path: Path) -> ForkPoint | None:
    return _load_member_file(founders_path).fork_point


def load_founding_step(founders_path: Path) -> int:
    fork_point = load_fork_point(founders_path)
    return (fork_point.founding_step or 0) if fork_point else 0


def load_corpus_digest(founders_path: Path) -> str | None:
    return _load_member_file(founders_path).corpus_digest


def load_founders_signature(founders_path: Path) -> bytes:
    return bytes.fromhex(_load_member_file(founders_path).inviter_signature or "")


def load_numerics_version(founders_path: Path) -> NumericsVersion:
    return _load_member_file(founders_path).numerics_version or UNSTATED_NUMERICS_VERSION


def format_members(
    members: Iterable[Member], membership_step: int | None = None, record_hash: bytes = b""
) -> str:
    return format_toml(
        _MemberFile(
            membership_step=membership_step,
            membership_record_hash=record_hash.hex() or None,
            members=tuple(members),
        )
    )


def format_founders(
    founders: Iterable[Member],
    fork_id: str,
    numerics_version: NumericsVersion,
    fork_point: ForkPoint | None = None,
    corpus_digest: str | None = None,
    inviter_signature: bytes = b"",
    founders_id: str = "",
) -> str:
    return format_toml(
        _MemberFile(
            fork_id=fork_id or None,
            founders_id=founders_id or None,
            fork_point=fork_point,
            numerics_version=numerics_version,
            corpus_digest=corpus_digest,
            inviter_signature=inviter_signature.hex() or None,
            members=tuple(founders),
        )
    )
