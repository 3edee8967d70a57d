import asyncio
import ssl
import time
from functools import partial
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import utils
from msgspec.structs import replace

from burstmesh.cli.commands.credential import _revoke_credential
from burstmesh.directory import decisions
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import RevokeAll
from burstmesh.net import transport
from burstmesh.net.credential import Revocations, parse_token
from burstmesh.net.frames import encode_credential_update
from burstmesh.net.identity import (
    get_certificate_expiry,
    issue_worker_token,
    load_member_credential,
    renew_worker_certificate,
    save_member_credential,
)
from burstmesh.peer.control import requests
from burstmesh.peer.control.client import submit_decision
from tests.net.nodes import CREDENTIALS, Node, Note, create_worker, run_on_loop
from tests.support.decisions import load_revocations
from tests.support.links import wait_until
from tests.support.runs import run_cli, write_run


@pytest.fixture
def directory(tmp_path):
    """That of a lab with generation 0."""
    save_member_credential(CREDENTIALS["a"], tmp_path)
    return tmp_path


def issue_credential(lifetime_s=600, generation=0, **options):
    member = CREDENTIALS["a"]
    return parse_token(issue_worker_token(member, "pilot", lifetime_s, generation, **options))


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("revokes_all", [False, True])
@run_on_loop
async def test_peer_and_workers_close_and_refuse_a_revoked_worker(directory, revokes_all, is_local):
    credential = issue_credential()
    peer, revoked = Node(CREDENTIALS["a"]), Node(credential)
    if revokes_all:
        submit_decision(directory, RevokeAll.draw_generation())
    else:
        _revoke_credential(directory, credential)
    revocations = load_revocations(directory)
    running, later = (Node(issue_credential(generation=revocations.generation)) for _ in range(2))
    valid_link = await running.connect(peer, is_local=is_local)
    pairs = [(revoked, peer), (revoked, running), (running, revoked)]
    links = [await source.connect(target, is_local=is_local) for source, target in pairs]
    assert all(link.is_open for link in links)
    peer.transport.set_revocations(revocations)
    await wait_until(lambda: all(link.close_reason for link in links))
    await later.connect(peer, is_local=is_local)
    peer.opened[-1].send(Note(1))
    await wait_until(lambda: later.messages)
    for source, target in [*pairs, (revoked, later)]:
        link = await source.connect(target, is_local=is_local)
        assert link.close_reason.endswith("the worker credential is revoked")
    assert valid_link.is_open and (await later.connect(running)).is_open
    assert later.messages == [(Note(1), b"")] and not running.messages


def negate_signature(credential):
    """Return `credential` with (r, n - s) for the signature (r, s) of its certificate."""
    order = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
    old = x509.load_pem_x509_certificate(credential.certificate.encode()).signature
    r, s = utils.decode_dss_signature(old)
    new = utils.encode_dss_signature(r, order - s)
    content = ssl.PEM_cert_to_DER_cert(credential.certificate)[4 : -len(old) - 3]
    content += bytes([0x03, len(new) + 1, 0]) + new
    der = b"\x30\x82" + len(content).to_bytes(2) + content
    return replace(credential, certificate=ssl.DER_cert_to_PEM_cert(der))


@pytest.mark.parametrize("has_serial_number", [False, True])
@run_on_loop
async def test_both_forms_of_a_signature_are_revoked(directory, monkeypatch, has_serial_number):
    if not has_serial_number:  # As in credentials and revocations of an earlier release.
        create_name = x509.Name

        def remove_serial_number(attributes):
            return create_name([a for a in attributes if a.oid != x509.NameOID.SERIAL_NUMBER])

        monkeypatch.setattr(x509, "Name", remove_serial_number)
    credentials = [issue_credential() for _ in range(8)]  # The lengths of r and s vary.
    monkeypatch.undo()
    peer = Node(CREDENTIALS["a"])
    for credential in credentials:
        assert (await Node(negate_signature(credential)).connect(peer)).is_open
        _revoke_credential(directory, credential)
        peer.transport.set_revocations(load_revocations(directory))
        for form in (credential, negate_signature(credential)):
            link = await Node(form).connect(peer)
            assert not link.is_open and link.close_reason.endswith("credential is revoked")


@run_on_loop
async def test_only_a_workers_own_peer_can_send_revocations():
    peer, member = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    first, second = create_worker("a"), create_worker("a")
    for source, target in [(first, peer), (first, second), (member, peer)]:
        link = await source.connect(target)
        link.streams[0].connection.write(encode_credential_update(Revocations(generation=1)))
        await wait_until(lambda link=link: link.close_reason)
        assert target.transport.revocations == Revocations()


@run_on_loop
async def test_links_close_when_the_credential_expires():
    peer, other = Node(CREDENTIALS["a"]), create_worker("a")
    expiring = create_worker("a", lifetime_s=3)
    links = [await expiring.connect(peer), await other.connect(expiring)]
    valid_link = await other.connect(peer)
    await wait_until(lambda: all(link.close_reason for link in links))
    assert peer.closed[0].close_reason == links[1].close_reason == "its credential expired"
    assert valid_link.is_open


@run_on_loop
async def test_renewal_needs_a_renewable_credential_and_inherits_its_revocation(directory):
    def renew_early(der, expiry_time):
        renewed_ders.append(der)
        return renew_worker_certificate(CREDENTIALS["a"], der, expiry_time + 60)

    credential, renewed_ders = issue_credential(is_renewable=True), []
    peer, worker, other = Node(CREDENTIALS["a"]), Node(credential), Node(issue_credential())
    await worker.connect(peer)
    await other.connect(peer)
    await wait_until(lambda: len(peer.opened) == 2)
    peer.transport.renew_credentials(renew_early)
    assert not renewed_ders
    for link in peer.opened:
        link.set_expiry(link.expiry_time - 300)
    for _ in range(2):
        peer.transport.renew_credentials(renew_early)
    assert renewed_ders == [ssl.PEM_cert_to_DER_cert(credential.certificate)]
    await wait_until(lambda: worker.transport.credential != credential)
    expiry_time = get_certificate_expiry(worker.transport.credential.certificate).timestamp()
    assert (await other.connect(worker)).expiry_time == expiry_time
    _revoke_credential(directory, credential)
    peer.transport.set_revocations(load_revocations(directory))
    assert (await worker.connect(peer)).close_reason.endswith("credential is revoked")


@pytest.mark.parametrize("is_renewed", [False, True])
@run_on_loop
async def test_renewed_link_outlasts_its_first_expiry(monkeypatch, is_renewed):
    peer, worker = Node(CREDENTIALS["a"]), Node(issue_credential(is_renewable=True))
    await worker.connect(peer)
    await wait_until(lambda: peer.opened)
    link, now = peer.opened[0], time.time()
    monkeypatch.setattr(transport, "time", SimpleNamespace(**vars(time) | {"time": lambda: now}))
    link.set_expiry(now + 0.01)
    if is_renewed:
        peer.transport.renew_credentials(partial(renew_worker_certificate, CREDENTIALS["a"]))
    await asyncio.sleep(0.1)  # Timers run in the order of their deadlines.
    assert link.is_open == is_renewed


def test_revocation_outlasts_the_renewals_of_an_expired_file(directory, monkeypatch):
    """Expired ones are dropped only from a full list, since the clock may be ahead."""
    for module in (decisions, requests):
        monkeypatch.setattr(module, "MAX_REVOKED_COUNT", 2)
    credential = issue_credential(is_renewable=True)
    der = ssl.PEM_cert_to_DER_cert(credential.certificate)
    expired = replace(credential, certificate=renew_worker_certificate(CREDENTIALS["a"], der, 0))
    for count, revoked in [(1, expired), (2, issue_credential(-10)), (2, issue_credential())]:
        _revoke_credential(directory, revoked)
        assert len(load_revocations(directory).digests) == count
    with pytest.raises(InputError, match="use --revoke-all"):
        _revoke_credential(directory, issue_credential())
    submit_decision(directory, RevokeAll.draw_generation())
    assert not load_revocations(directory).digests


def test_credential_of_another_pool_is_not_revoked(tmp_path):
    save_member_credential(CREDENTIALS["a"], tmp_path)
    (tmp_path / "peer.toml").touch()
    (path := tmp_path / "credential").write_text(issue_worker_token(CREDENTIALS["b"], "pilot"))
    result = run_cli("credential", tmp_path, "--revoke", path, expected_status=2)
    assert "not a credential for the pool of a" in result.stderr


@pytest.mark.parametrize(
    ("fork_id", "generation_offset"), [("", 0), ("", 1), ("0123456789abcdef", 0)]
)
def test_revoking_a_credential_of_another_directory_warns(tmp_path, fork_id, generation_offset):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path, "--peer", "a")
    member = load_member_credential(directory := tmp_path / "a")
    generation = load_revocations(directory).generation + generation_offset
    token = issue_worker_token(member, "pilot", 600, generation, fork_id=fork_id)
    (path := tmp_path / "credential").write_text(token)
    result = run_cli("credential", directory, "--revoke", path)
    assert ("revoke it there too" in result.stderr) == bool(fork_id or generation_offset)
    assert len(load_revocations(directory).digests) == 1
