"""The peers compare their canary answers."""

import pytest

from burstmesh.mesh.cross_check import TIE_TIMEOUT_S
from tests.support.lab_model import Lab, ModelMesh


def start_mesh(lab_count):
    """Each peer reports `answers[name]` for every step that it starts."""
    mesh = ModelMesh([Lab(is_streaming=True) for _ in range(lab_count)], 128 * lab_count)
    answers = {peer.name: (b"right", b"int8") for peer in mesh.peers}
    for peer in mesh.peers:

        def report_answer(peer=peer):
            step = peer.node.contribution.working_step
            peer.node.doubts.handle_pool_canary(step, *answers[peer.name])

        def handle_event(name, peer=peer, report_answer=report_answer):
            if name == "step_start":
                peer.process.call_later(0.5, report_answer)

        peer.on_event = handle_event
    mesh.run_steps(2)
    mesh.world.run_until(lambda: False, 2.0)
    return mesh, answers


def list_faulty_names(mesh):
    return [peer.name for peer in mesh.peers if peer.node.replica.fault_count]


@pytest.mark.parametrize("is_leader", [False, True])
def test_an_outvoted_peer_is_faulty_and_computes_again_once_it_agrees(is_leader):
    mesh, answers = start_mesh(3)
    peer = next(peer for peer in mesh.peers if peer.node.consensus.is_leader == is_leader)
    answers[peer.name] = (b"wrong", b"int8")
    mesh.run_steps(1)
    last_step = mesh.step + 3

    def is_done():
        assert not any(step.has_own_sums for step in peer.node.steps if step.number > mesh.step)
        return mesh.step >= last_step

    assert mesh.world.run_until(is_done, 300)
    assert list_faulty_names(mesh) == [peer.name]
    answers[peer.name] = (b"right", b"int8")
    mesh.run_steps(4)
    assert mesh.plans[mesh.step].count_shards(peer.name)


def test_two_labs_that_disagree_commit_nothing_until_they_agree():
    mesh, answers = start_mesh(2)
    answers["p01"] = (b"wrong", b"int8")
    mesh.run_steps(1)
    step = mesh.step
    named_count = 0
    for _ in range(150):  # After each tie, the peers restore their state and elect a leader.
        assert not mesh.world.run_until(lambda: mesh.step > step, TIE_TIMEOUT_S / 10)
        states = [peer.describe_state() for peer in mesh.peers]
        assert all("canary digest" in state or "no majority" in state for state in states)
        named_count += all("this peer's canary digest" in state for state in states)
    assert named_count > 140
    assert all("this peer's canary digest" in peer.describe_state() for peer in mesh.peers)
    answers["p01"] = answers["p00"]
    mesh.run_steps(2)


def test_answers_under_different_settings_are_not_compared():
    mesh, answers = start_mesh(3)
    answers["p01"] = (b"other", b"mixed")
    mesh.run_steps(3)
    assert not list_faulty_names(mesh)
