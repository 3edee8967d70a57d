"""Amendments that are approved or voted for, but not committed, at the run's last step."""

from burstmesh.config.run import Amendment, BatchConfig
from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.mesh.stall import describe_wait
from tests.support.mesh_simulation import start_simulation

LAST_STEP = 4
EXTENSION = (Amendment(from_step=LAST_STEP + 1, steps=LAST_STEP + 3),)
FINISHED = "nothing: the last step is committed"


def is_finished(peer):
    return peer.node is not None and describe_wait(peer.node, "") == FINISHED


def finish_mesh():
    simulation, peers = start_simulation(3, LAST_STEP)
    assert simulation.world.run_until(lambda: all(map(is_finished, peers)), 60)
    return simulation, peers


def test_majority_finds_the_step_of_an_extension_that_only_a_dead_peer_has_logged():
    simulation, (first, second, third) = finish_mesh()
    world = simulation.world
    third.stop()
    handle_message = first.node.consensus.handle_message
    first.node.consensus.handle_message = lambda sender, message: (
        None if isinstance(message, Accepted) else handle_message(sender, message)
    )
    simulation.operators.approve_list([first, second], EXTENSION)
    assert world.run_until(lambda: second.committed_step > LAST_STEP, 60)
    assert first.node.context.store.log.head.step == LAST_STEP
    second.stop()
    first.stop()

    first.start()
    third.start()
    assert world.run_until(lambda: third.node and third.node.neighbors.reachable, 60)
    assert world.run_until(lambda: third.committed_step == LAST_STEP + 3, 60)


def test_restarted_peer_needs_a_majority_to_call_the_run_finished():
    simulation, (first, second, third) = finish_mesh()
    world = simulation.world
    first.stop()
    second.stop()
    assert not world.run_until(lambda: not is_finished(third), 10)

    third.stop()
    third.start()
    assert not world.run_until(lambda: is_finished(third), 10)
    assert third.node.is_ready
    assert not third.node.decisions.is_run_finished
    first.start()
    assert world.run_until(lambda: is_finished(third), 10)


def test_approval_of_a_disconnected_lab_voids_the_confirmation():
    simulation, (first, second, third) = finish_mesh()
    first.stop()
    second.stop()
    simulation.operators.approve_list([third], EXTENSION)
    simulation.world.run_until(lambda: False, 10)
    assert not is_finished(third)


def revoke_extension_at_last_step():
    simulation, peers = start_simulation(3, LAST_STEP)
    world, checker = simulation.world, simulation.checker
    simulation.operators.approve_list(peers, EXTENSION)
    assert world.run_until(lambda: len(checker.records) == LAST_STEP, 60)
    for peer in peers:
        peer.stop()
    assert checker.run.amendments == EXTENSION
    simulation.operators.approve_list(peers[:2], ())
    for peer in peers:
        peer.start()
    assert world.run_until(lambda: all(map(is_finished, peers)), 60)
    return simulation, peers


def test_revoked_extension_stays_revoked_until_another_has_a_majority():
    simulation, peers = revoke_extension_at_last_step()
    world, checker = simulation.world, simulation.checker
    lists = [(Amendment(from_step=LAST_STEP + 1, steps=LAST_STEP + count),) for count in (1, 2)]
    for peer, amendments in zip(peers[:2], lists, strict=True):
        simulation.operators.approve_list([peer], amendments)
        assert not world.run_until(lambda: len(checker.records) > LAST_STEP, 30)
        assert all(map(is_finished, peers))

    simulation.operators.approve_list(peers[:1], lists[1])
    assert world.run_until(lambda: len(checker.records) == LAST_STEP + 2, 60)
    assert checker.run.amendments == lists[1]


def test_revoked_extension_stays_revoked_when_an_approver_stops():
    simulation, peers = revoke_extension_at_last_step()
    world, checker = simulation.world, simulation.checker
    peers[0].stop()
    assert not world.run_until(lambda: len(checker.records) > LAST_STEP, 30)
    assert all(map(is_finished, peers[1:]))


def test_follower_that_missed_an_election_drops_the_dead_leaders_amendments():
    simulation, peers = start_simulation(5, worker_counts=[0, 0, 0, 0, 2])
    world, follower = simulation.world, peers[-1]
    leader = next(peer for peer in peers if peer.node.consensus.is_leader)
    others = [peer for peer in peers if peer not in (leader, follower)]
    for peer in others:
        consensus = peer.node.consensus
        consensus._can_accept = lambda proposal, can_accept=consensus._can_accept: (
            not getattr(proposal.record, "amendments", ()) and can_accept(proposal)
        )
    first_step = len(simulation.checker.records) + 1  # Its record may be proposed already.
    assert world.run_until(lambda: follower.committed_step == first_step, 60)
    for peer in peers:
        peer.process.pause()
    step = len(simulation.checker.records) + 1
    amendments = (Amendment(from_step=step, batch=BatchConfig(sequences=3)),)
    simulation.operators.approve_list([leader, others[0], follower], amendments)
    for peer in peers:
        peer.process.resume()
    assert world.run_until(lambda: follower.node.consensus.accepted_step == step, 60)
    assert follower.node.consensus.state.accepted.record.amendments == amendments

    follower.process.pause()
    for peer in (leader, *others):
        peer.stop()
    for peer in others:
        peer.start()
    assert world.run_until(lambda: any(p.node and p.node.consensus.is_leader for p in others), 60)
    follower.process.resume()
    assert world.run_until(lambda: follower.committed_step > step, 60)


def test_approved_extension_is_trained_while_an_approver_is_down():
    simulation, (first, second, third) = finish_mesh()
    world = simulation.world
    simulation.operators.approve_list([first, second], EXTENSION)
    assert world.run_until(lambda: third.node.decisions.state.amendments == EXTENSION, 60)
    first.stop()
    assert not is_finished(third)
    assert world.run_until(lambda: third.committed_step == LAST_STEP + 3, 60)
