"""Member lists that could never train are refused before anybody approves them."""

import asyncio

import pytest

from burstmesh.config.members import Member, check_new_members, format_members, load_members
from burstmesh.directory.members import save_members
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.membership import MemberChange
from burstmesh.net.identity import create_member_credential
from burstmesh.net.sockets import open_connection

MALFORMED_ADDRESS = "[::ffff:127.0..1]:7000"


def create_member(name, address=None):
    return Member(
        name=name, address=address, certificate=create_member_credential(name).certificate
    )


@pytest.mark.parametrize(
    ("address", "message"),
    [
        (MALFORMED_ADDRESS, "is no IP address"),
        ("0.0.0.0:7000", "not an address that other peers can dial"),
    ],
)
def test_unreachable_member_is_refused(address, message):
    members = [create_member("a", "a.example:7000"), create_member("b")]
    check_new_members([*members, create_member("c", "[fe80::1%eth0]:7000")], members)
    with pytest.raises(InputError, match=message):
        check_new_members([*members, create_member("c", address)], members)


def test_last_relay_is_not_removed():
    members = [create_member("a", "a.example:7000"), *map(create_member, "bc")]
    check_new_members(members, members[:2])
    check_new_members(members[1:], members, relays=["relay.example:7000"])
    with pytest.raises(InputError, match="cannot reach each other: b, c"):
        check_new_members(members[1:], members)


def test_list_that_an_earlier_release_accepted_can_be_repaired():
    members = [create_member("a", MALFORMED_ADDRESS), *map(create_member, "bcd")]
    check_new_members(members[:-1], members)


def test_lone_members_key_is_not_replaced():
    with pytest.raises(InputError, match="fork --members"):
        check_new_members([create_member("a", "a.example:1")], [create_member("a", "a.example:1")])


def test_committed_malformed_address_is_only_unreachable():
    with pytest.raises(OSError, match="invalid host"):
        asyncio.run(open_connection(MALFORMED_ADDRESS, None))


def test_address_edited_while_the_peer_runs_outlasts_a_change_of_members(tmp_path):
    members = tuple(create_member(name, f"{name}.example:7000") for name in "abc")
    edited_text = format_members(members).replace("b.example", "localhost")
    (tmp_path / "members.toml").write_text(edited_text)
    save_members(tmp_path, MemberChange(members[:2], members, 5, bytes(32)), members)
    addresses = [member.address for member in load_members(tmp_path / "members.toml")]
    assert addresses == ["a.example:7000", "localhost:7000"]
