"""The peers compare their canary answers and their weights digests."""

import pytest

from burstmesh.mesh.cross_check import TIE_TIMEOUT_S
from tests.mesh.test_gross_errors import ROLES
from tests.support.norm_model import start_mesh


def report_answers(mesh, answers):
    """Let each peer in `answers` report that answer and variant for every step that it starts."""
    for peer in answers:

        def report_answer(peer=peer):
            step = peer.node.contribution.working_step
            peer.node.pool_checks.handle_pool_canary(step, *answers[peer])

        def handle_event(name, peer=peer, report_answer=report_answer):
            if name == "step_start":
                peer.process.call_later(0.5, report_answer)

        peer.on_event = handle_event
    mesh.run_steps(4)


def list_faulty_peers(peers):
    return [peer for peer in peers if peer.node.replica.fault_count]


def change_weights_digest(peer):
    """Return a function that ends the fault. The second conversion is equally wrong."""
    pool, replica = peer.node.contribution._pool, peer.node.replica
    get_digest = pool.get_weights_digest
    pool.get_weights_digest = lambda step_id: get_digest(step_id) and b"wrong"
    replica.get_second_digest = lambda step_id: None
    return lambda: delattr(pool, "get_weights_digest")


@ROLES
def test_a_peer_whose_canary_most_labs_contradict_quarantines_its_machine(monkeypatch, peer_index):
    mesh, peers = start_mesh(monkeypatch)
    faulty = peers[peer_index]
    report_answers(mesh, {p: (b"wrong" if p is faulty else b"right", b"int8") for p in peers})
    for peer in peers:
        assert set(peer.lab.quarantines) == ({"peer"} if peer is faulty else set())
    assert faulty.node.pool_checks.is_canary_disputed()


@pytest.mark.parametrize("lab_count", [2, 3])
def test_a_tie_of_canary_answers_only_alerts(monkeypatch, caplog, lab_count):
    """A third lab has no answer, as if it only voted."""
    mesh, peers = start_mesh(monkeypatch, lab_count)
    report_answers(mesh, {peers[0]: (b"right", b"int8"), peers[1]: (b"wrong", b"int8")})
    assert f"{peers[1].name} contradicts this peer's canary digest" in caplog.text
    assert not (list_faulty_peers(peers) or any(peer.lab.quarantines for peer in peers))
    assert not mesh.world.counters["retraction"]


def test_answers_under_different_settings_are_not_compared(monkeypatch):
    mesh, peers = start_mesh(monkeypatch)
    report_answers(mesh, dict.fromkeys(peers, (b"a", b"int8")) | {peers[1]: (b"b", b"mixed")})
    assert not any(p.lab.quarantines or p.node.pool_checks.is_canary_disputed() for p in peers)


@ROLES
def test_a_peer_with_outvoted_weights_computes_again_once_it_agrees(monkeypatch, peer_index):
    mesh, peers = start_mesh(monkeypatch)
    peer = peers[peer_index]
    end_fault = change_weights_digest(peer)
    mesh.run_steps(4)
    assert list_faulty_peers(peers) == [peer]
    assert not mesh.plans[mesh.step].count_shards(peer.name)
    end_fault()
    mesh.run_steps(4)
    assert mesh.plans[mesh.step].count_shards(peer.name)


def test_two_labs_with_different_weights_commit_nothing_until_they_agree(monkeypatch):
    mesh, peers = start_mesh(monkeypatch, 2)
    end_fault, step = change_weights_digest(peers[1]), mesh.step + 1  # That one has its digest.
    assert not mesh.world.run_until(lambda: mesh.step > step, 15 * TIE_TIMEOUT_S)
    assert all("this peer's weights digest" in peer.describe_state() for peer in peers)
    end_fault()
    mesh.run_steps(2)
