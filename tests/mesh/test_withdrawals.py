"""A restarted peer withdraws the sums of its earlier processes. Only those cost an epoch."""

import itertools

import pytest
from msgspec.structs import replace

from burstmesh.mesh.holds import UNKNOWN_CONTRIBUTOR, StepHolds
from burstmesh.mesh.messages import FinishedChunk, Heartbeat, HoldSet, PoolSum, StepReport
from tests.support.lab_model import Lab, ModelMesh

UPTIME_S = 3.0
WITHDRAWALS = frozenset([("absent", 10)])


def create_holds():
    return StepHolds(zip(itertools.repeat("a"), itertools.count()))


@pytest.mark.parametrize("cause", ["new_container", "saved_retraction", "accusation"])
@pytest.mark.parametrize("worker_count", [0, 200])
@pytest.mark.parametrize("gradient_delay", [0, 1])
def test_a_crash_loop_does_not_stop_the_majority(gradient_delay, worker_count, cause):
    labs = [Lab(), Lab(), Lab(worker_count=worker_count)]
    mesh = ModelMesh(labs, 384, noise=0.0, gradient_delay=gradient_delay)
    step_s = max(mesh.run_steps(4)[2:])
    assert step_s > 2 * UPTIME_S
    peer, first_step, withdrawal_count = mesh.peers[2], mesh.step, 0
    deadline = mesh.world.time + 8 * step_s
    while mesh.world.time < deadline:
        peer.stop()
        if cause == "new_container":
            peer.vote_digest_disk.replace_contents({})
        peer.start()
        assert mesh.world.run_until(lambda: peer.node, UPTIME_S)
        if cause == "saved_retraction":
            peer.node.driver.repeat_retractions([mesh.step + 1])
        elif cause == "accusation":
            peer.node.driver.retract_sums("host", ())
        mesh.world.run_until(lambda: False, UPTIME_S)
        withdrawal_count += any(step._fresh_epoch for step in peer.node.steps)
    assert withdrawal_count > 8
    assert mesh.step - first_step >= 3


@pytest.mark.parametrize(
    "must_recover",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=TimeoutError))],
)
def test_a_crash_loop_that_delivers_sums_does_not_stop_the_majority(must_recover):
    """Each process of the lab gets shards of the step, and the next one withdraws their sums."""
    labs = [Lab(link_share=0.3, shard_s=2, transfer_s=0.5) for _ in range(3)]
    mesh = ModelMesh(labs, 384, noise=0.0)
    step_s = max(mesh.run_steps(4)[2:])
    peer, first_step = mesh.peers[2], mesh.step
    for _ in range(12):
        peer.stop()
        if must_recover:
            peer.vote_digest_disk.replace_contents({})
        peer.start()
        mesh.world.run_until(lambda: False, step_s)
    assert mesh.world.counters["retraction"] or not must_recover
    if mesh.step - first_step < 3:
        raise TimeoutError(f"only {mesh.step - first_step} steps have committed")


def test_a_withdrawal_covers_only_the_earlier_sums_of_its_member():
    holds = create_holds()
    holds.add_contributor("b")
    holds.merge_withdrawals(frozenset([("c", 10)]))
    holds.add_contributor("c")
    assert not holds.list_due_withdrawals(includes_unknown=True)
    for epoch in (20, 10):
        holds.merge_withdrawals(frozenset([("c", epoch)]))
        assert holds.list_due_withdrawals(includes_unknown=False) == [("c", 20)]
    assert holds.known.withdrawals == {("c", 20)}


@pytest.mark.parametrize("is_leader", [False, True])
def test_only_a_leader_without_a_record_replaces_an_epoch_of_unknown_contributors(is_leader):
    mesh = ModelMesh([Lab() for _ in range(3)], 384, noise=0.0)
    mesh.run_steps(2)
    node = next(peer.node for peer in mesh.peers if peer.node.consensus.is_leader == is_leader)
    step = node.steps.get_step(mesh.step + 2)
    step.holds.add_contributor(UNKNOWN_CONTRIBUTOR)
    step.holds.merge_withdrawals(frozenset([("absent", 10)]))
    node.driver.decide_step()
    assert step.epoch == (10 if is_leader else 0)


def start_mesh():
    mesh = ModelMesh([Lab(shard_s=2, transfer_s=0.5) for _ in range(3)], 384, noise=0.0)
    mesh.run_steps(2)
    return mesh, [peer.node for peer in mesh.peers]


def deliver_report(node, sender, number, report):
    """Repeat the latest heartbeat of `sender`, with `report` for step `number`."""
    heartbeat = node.neighbors.reachable[sender.settings.name]
    links = replace(heartbeat.links, sequence=heartbeat.links.sequence + 1)
    heartbeat = replace(heartbeat, links=links, steps=heartbeat.steps | {number: report})
    node.handle_message(sender.settings.name, heartbeat, b"")


def list_immediate_withdrawals(mesh, node, number):
    """Return the withdrawals of step `number` in each heartbeat that leaves before any tick."""
    messages = []
    node.neighbors.send = lambda name, message, *_: messages.append(message)
    mesh.world.run_until(lambda: False, 1e-6)
    heartbeats = (message for message in messages if isinstance(message, Heartbeat))
    return [heartbeat.get_step_report(number).holds.withdrawals for heartbeat in heartbeats]


def skip_pending_heartbeats(mesh):
    mesh.world.run_until(lambda: False, 0.65)  # It ends between two ticks.


@pytest.mark.parametrize(("own_epoch", "sender_epoch"), [(0, 0), (1, 0), (0, 1)])
def test_a_heartbeat_of_any_epoch_propagates_a_withdrawal(own_epoch, sender_epoch):
    mesh, (node, sender, _) = start_mesh()
    step = node.steps.get_step(mesh.step + 2)
    step.request_epoch(own_epoch)
    node.driver.decide_step()
    report = StepReport(epoch=sender_epoch, holds=HoldSet(withdrawals=WITHDRAWALS))
    deliver_report(node, sender, step.number, report)
    assert step.epoch == max(own_epoch, sender_epoch)
    assert step.holds.known.withdrawals == WITHDRAWALS


def test_a_heartbeat_propagates_a_withdrawal_of_an_unknown_step():
    mesh, (node, sender, _) = start_mesh()
    number = mesh.step + 4
    assert not node.steps.find_step(number)
    deliver_report(node, sender, number, StepReport(holds=HoldSet(withdrawals=WITHDRAWALS)))
    assert node.steps.get_step(number).holds.known.withdrawals == WITHDRAWALS


def test_a_member_propagates_a_received_withdrawal_before_its_next_tick():
    mesh, (node, sender, _) = start_mesh()
    skip_pending_heartbeats(mesh)
    number = mesh.step + 2
    deliver_report(node, sender, number, StepReport(holds=HoldSet(withdrawals=WITHDRAWALS)))
    assert list_immediate_withdrawals(mesh, node, number) == [WITHDRAWALS] * 2


def test_a_member_propagates_its_own_withdrawal_before_its_next_tick():
    mesh, (node, *_) = start_mesh()
    skip_pending_heartbeats(mesh)
    step = node.steps.get_step(mesh.step + 2)
    node.driver.repeat_retractions([step.number])
    assert (withdrawals := step.holds.known.withdrawals)
    assert list_immediate_withdrawals(mesh, node, step.number) == [withdrawals] * 2


def test_a_propagated_withdrawal_replaces_the_epoch_in_the_same_event():
    mesh, (node, sender, _) = start_mesh()
    step = node.steps.get_step(mesh.step + 2)
    step.holds.add_contributor("absent")
    deliver_report(node, sender, step.number, StepReport(holds=HoldSet(withdrawals=WITHDRAWALS)))
    assert step.epoch == 10


@pytest.mark.parametrize("message_type", [PoolSum, FinishedChunk])
def test_a_chunk_propagates_a_withdrawal_without_heartbeats(message_type):
    mesh, (node, sender, _) = start_mesh()
    step, handle_message = node.steps.get_step(mesh.step + 1), node.handle_message

    def remove_other_withdrawals(name, message, payload):
        if isinstance(message, Heartbeat):
            reports = {
                number: replace(r, holds=replace(r.holds, withdrawals=frozenset()))
                for number, r in message.steps.items()
            }
            message = replace(message, steps=reports)
        elif isinstance(message, PoolSum | FinishedChunk) and type(message) is not message_type:
            message = replace(message, holds=replace(message.holds, withdrawals=frozenset()))
        handle_message(name, message, payload)

    node.handle_message = remove_other_withdrawals
    sender.steps.get_step(step.number).holds.merge_withdrawals(WITHDRAWALS)
    mesh.run_steps(1)
    assert step.holds.known.withdrawals == WITHDRAWALS
