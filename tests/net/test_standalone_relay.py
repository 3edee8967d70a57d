"""Which keys a relay that is no member admits."""

import asyncio

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from burstmesh.config.members import Member, format_members, load_members
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.net.relay_client import POLL_INTERVAL_S
from burstmesh.net.relay_founders import SignedFounders, send_founders, sign_founders
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.standalone_relay import StandaloneRelay
from tests.net.nodes import run_on_loop
from tests.net.test_relay import RelayNode
from tests.support.deployment import reserve_address
from tests.support.guests import create_version_2_member
from tests.support.links import wait_until


def start_relay(directory, names):
    address = reserve_address()
    nodes = [RelayNode(name, standalone_addresses=[address]) for name in names]
    for file_name in ("founders.toml", "members.toml"):
        (directory / file_name).write_text(format_members(node.member for node in nodes))
    for node in nodes:
        node.set_members(*nodes)
    task = asyncio.create_task(StandaloneRelay(directory).serve(AsyncioRuntime(), address))
    return task, address, nodes


def copy_subject(member):
    """Return a member with another key, and with the subject of the certificate of `member`."""
    old = x509.load_pem_x509_certificate(member.certificate.encode())
    key, times = (
        ec.generate_private_key(ec.SECP256R1()),
        (old.not_valid_before_utc, old.not_valid_after_utc),
    )
    builder = x509.CertificateBuilder(old.subject, old.subject, key.public_key(), 1, *times)
    pem = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    return Member(name=member.name, certificate=pem.decode())


@run_on_loop
async def test_false_report_of_one_member_locks_nobody_out(tmp_path):
    task, address, (a, b, c) = start_relay(tmp_path, "abc")
    link = await a.dial_member("b")
    other_a = RelayNode("a", standalone_addresses=[address])
    false_members = [other_a.member, copy_subject(b.member), c.member]
    for node in (other_a, c):
        node.transport.set_members(false_members)
        node.client.set_members(false_members, 1000)
    assert (await c.dial_member("a")).is_open and other_a.opened
    assert link.is_open and (await a.dial_member("b")).is_open

    new_c = RelayNode("c", standalone_addresses=[address])
    members = (a.member, b.member, new_c.member)
    for node in (a, b, new_c):
        node.transport.set_members(members)
        node.client.set_members(members, 5)
    assert (await new_c.dial_member("b")).is_open
    await wait_until(lambda: c.client.errors and other_a.client.errors)
    assert load_members(tmp_path / "members.toml") == members
    assert not task.done()


@run_on_loop
async def test_only_the_inviters_signature_adds_founders_and_only_once(tmp_path):
    task, address, (inviter,) = start_relay(tmp_path, "a")
    await wait_until(lambda: inviter.client.is_registered(address))
    b, outsider = RelayNode("b"), RelayNode("c")
    founders, others = (inviter.member, b.member), (inviter.member, outsider.member)
    signature = sign_founders(inviter.transport.credential, founders)
    for false_signature in (signature, sign_founders(outsider.transport.credential, others), b""):
        await send_founders(address, SignedFounders(others, false_signature))
        assert load_members(tmp_path / "members.toml") == (inviter.member,)
    await send_founders(address, SignedFounders(founders, signature))
    assert load_members(tmp_path / "members.toml") == founders
    later_signature = sign_founders(inviter.transport.credential, others)
    await send_founders(address, SignedFounders(others, later_signature))
    assert load_members(tmp_path / "members.toml") == founders
    assert not task.done()


@run_on_loop
async def test_report_with_a_malformed_certificate_closes_only_its_link(tmp_path):
    task, address, (a, b, c) = start_relay(tmp_path, "abc")
    link = await a.dial_member("b")
    await wait_until(lambda: c.client.is_registered(address))
    c.client.set_members([a.member, b.member, c.member, create_version_2_member("d")], 5)
    await wait_until(lambda: c.client.errors or task.done())
    assert link.is_open and not task.done()


@run_on_loop
async def test_relay_forwards_on_a_full_disk_and_repeats_its_write(tmp_path, monkeypatch):
    def replace_unless_full(path, content):
        if is_full:
            failed_contents.add(content)
            raise InputError(f"{path}: No space left on device")
        replace_file(path, content)

    is_full, failed_contents = True, set()
    monkeypatch.setattr("burstmesh.net.standalone_relay.replace_file", replace_unless_full)
    task, _, (a, b, _) = start_relay(tmp_path, "abc")
    for node in (a, b):
        node.client.set_members((a.member, b.member), 5)
    await wait_until(lambda: len(failed_contents) == 2 or task.done())
    assert not task.done() and (await a.dial_member("b")).is_open
    is_full = False
    await wait_until(lambda: len(load_members(tmp_path / "members.toml")) == 2)


@run_on_loop
async def test_relay_of_two_members_follows_a_replacement_that_the_old_key_approves(tmp_path):
    task, address, (a, b) = start_relay(tmp_path, "ab")
    new_b = RelayNode("b", standalone_addresses=[address])
    b.client.set_approved_members((a.member, RelayNode("b").member))
    await wait_until(lambda: b.client.is_registered(address))
    for node in (a, new_b):
        node.transport.set_members(members := (a.member, new_b.member))
        node.client.set_members(members, 5)
    assert (await new_b.dial_member("a")).is_open
    assert load_members(tmp_path / "members.toml") == (a.member, b.member)
    b.client.set_approved_members(members)
    await wait_until(lambda: b.client.errors)
    assert load_members(tmp_path / "members.toml") == members
    assert not task.done()


@run_on_loop
async def test_two_names_of_one_relay_get_one_registration(tmp_path):
    task, address, (a, _) = start_relay(tmp_path, "ab")
    a.client._standalone_addresses = [address, address.replace("127.0.0.1", "localhost")]
    await wait_until(lambda: "the same relay as" in str(a.client.errors))
    link = await a.dial_member("b")
    await asyncio.sleep(4 * POLL_INTERVAL_S)
    assert link.is_open and not task.done()
