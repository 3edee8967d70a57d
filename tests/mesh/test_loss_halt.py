"""When a peer exits after the verdict on a diverged loss, in simulated time."""

from types import SimpleNamespace

import pytest

from burstmesh.mesh.divergence import CATCH_UP_TIMEOUT_S
from burstmesh.mesh.loss_halt import MEMBER_TIMEOUT_S, LossHalt
from burstmesh.mesh.messages import FetchReport, Heartbeat
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.training.loss_guard import LossDivergence

VERDICT_STEP = 96
FETCHING_S = 1000


def measure_halt_s(get_heartbeat, damaged_steps=()):
    """`get_heartbeat` returns that of the other member at a given time, or None."""
    world, messages = World(0), []
    log = SimpleNamespace(read_record=None, list_damaged_steps=lambda: damaged_steps)
    loss_halt = LossHalt(Process(world, "a"), log, messages.append)
    loss_halt.verdict = LossDivergence(VERDICT_STEP, 9.0, 2.0)
    while not messages and world.time < 10 * FETCHING_S:
        heartbeat = get_heartbeat(world.time)
        peers = {"b": heartbeat} if heartbeat else {}
        loss_halt.check_deadline(None, [heartbeat.committed_step if heartbeat else -1], [], peers)
        world.run_until(lambda: False, 1.0)
    return world.time


def create_heartbeat(committed_step, fetched_item_count=0, last_step=1000):
    fetch = FetchReport(fetched_item_count=fetched_item_count)
    return Heartbeat(committed_step=committed_step, fetch=fetch, last_step=last_step)


def test_a_member_that_is_fetching_is_awaited_until_it_has_the_last_step():
    halt_s = measure_halt_s(
        lambda now: create_heartbeat(5 if now < FETCHING_S else VERDICT_STEP, now // 100)
    )
    assert halt_s == pytest.approx(FETCHING_S, abs=5)


def test_a_member_that_keeps_restarting_its_fetch_is_awaited_for_a_bounded_time():
    halt_s = measure_halt_s(lambda now: create_heartbeat(5, int(now) % 10))
    assert halt_s == pytest.approx(10 + CATCH_UP_TIMEOUT_S + MEMBER_TIMEOUT_S, abs=5)


@pytest.mark.parametrize(
    ("heartbeat", "expected_s"),
    [
        (None, MEMBER_TIMEOUT_S),
        (create_heartbeat(5, last_step=5), MEMBER_TIMEOUT_S),
        (create_heartbeat(5), CATCH_UP_TIMEOUT_S + MEMBER_TIMEOUT_S),
    ],
    ids=["unreachable", "paused at an earlier step", "without progress"],
)
def test_the_wait_for_any_other_member_is_bounded(heartbeat, expected_s):
    assert measure_halt_s(lambda now: heartbeat) == pytest.approx(expected_s, abs=5)


def test_a_verdict_from_a_damaged_log_leaves_time_for_its_repair():
    halt_s = measure_halt_s(lambda now: create_heartbeat(VERDICT_STEP), damaged_steps=[90])
    assert halt_s == pytest.approx(MEMBER_TIMEOUT_S, abs=5)
