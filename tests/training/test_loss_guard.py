"""The verdict on series of losses."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS
from burstmesh.storage.thinning import MAX_CHECKPOINT_COUNT
from burstmesh.training.loss_guard import BLOCK_STEPS, HIGH_BLOCK_COUNT, LossGuard
from tests.support.runs import create_run

UNIFORM_LOSS = math.log(101)
NEW_MIXTURE = {"data": {"sources": [{"name": "code", "files": ["code.npy"], "weight": 1}]}}


def find_halting_step(tmp_path, losses, amendments=None):
    run = create_run(tmp_path, steps=len(losses), amendments=amendments)
    guard = LossGuard(lambda step: SimpleNamespace(loss=losses[step - 1]))
    return next((s for s in range(len(losses) + 1) if guard.find_divergence(run, s)), None)


@pytest.mark.parametrize("seed", range(5))
def test_the_noise_of_steps_with_one_target_is_no_rise_and_hides_no_divergence(tmp_path, seed):
    generator = np.random.default_rng(seed)
    losses = list(generator.gamma(2, 1.5, 4800) * (generator.random(4800) < 0.63))
    assert find_halting_step(tmp_path, losses) is None
    assert find_halting_step(tmp_path, losses[:480] + [UNIFORM_LOSS + 1.1] * 200) == 576


def test_steps_without_a_target_are_no_baseline(tmp_path):
    assert find_halting_step(tmp_path, [2.0] * 32 + [0.0] * 32 + [2.0] * 200) is None


@pytest.mark.parametrize(
    ("losses", "expected_step"),
    [
        ([3.9] * 160 + [740.0] * 400, 256),
        ([2.0] * 160 + [3.1] * 400, 256),
        ([2.0] * 160 + [2.9] * 400, None),
        ([2.0] * 160 + [740.0] * 80 + [2.0] * 400, None),
        ([2.0] * 160 + [2 + 20 * 0.96**index for index in range(400)], None),
        ([2.0] * 160 + [740.0, 740.0, 740.0, 2.0] * 100, 256),
        ([2.0 + index / 1000 for index in range(3000)], 1104),
        ([UNIFORM_LOSS] + [740.0] * 400, 96),
        ([300.0 - index / 10 for index in range(400)], None),
        (list(np.random.default_rng(0).lognormal(0, 1, 10_000)), None),
        ([3.9] * 160 + [740.0] * 96, None),
    ],
    ids=[
        "jump",
        "lasting rise",
        "small rise",
        "long spike",
        "decaying spike",
        "easy batches",
        "slow rise",
        "from the start",
        "bad initial weights",
        "noise",
        "finished run",
    ],
)
def test_only_a_lasting_rise_halts(tmp_path, losses, expected_step):
    assert find_halting_step(tmp_path, losses) == expected_step


@pytest.mark.parametrize(
    ("later_loss", "amendment", "expected_step"),
    [
        (4.0, {"from_step": 161} | NEW_MIXTURE, None),
        (740.0, {"from_step": 161} | NEW_MIXTURE, 256),
        (4.0, {"from_step": 257, "max_loss_increase": 4}, None),
        (4.0, {"from_step": 258, "max_loss_increase": 4}, 256),
        (1.5, {"from_step": 1, "max_loss_increase": 0.25}, 256),
    ],
)
def test_amendments_change_the_verdict(tmp_path, later_loss, amendment, expected_step):
    losses = [1.0] * 160 + [later_loss] * 400
    assert find_halting_step(tmp_path, losses, [amendment]) == expected_step


def test_default_checkpoints_reach_back_before_the_rise():
    reach_steps = (MAX_CHECKPOINT_COUNT + 1) * DEFAULT_SNAPSHOT_INTERVAL_STEPS
    assert reach_steps >= (HIGH_BLOCK_COUNT + 1) * BLOCK_STEPS


@pytest.mark.parametrize("later_loss", [2.0, 3.1])
def test_verdict_after_a_log_repair_equals_that_of_an_intact_log(tmp_path, later_loss):
    run, losses = create_run(tmp_path, steps=400), [2.0] * 160 + [later_loss] * 96
    # What remains of each block gives the opposite verdict.
    losses[160::BLOCK_STEPS] = [5.1 - later_loss] * HIGH_BLOCK_COUNT
    intact = {step: SimpleNamespace(loss=loss) for step, loss in enumerate(losses, 1)}
    records = {s: record for s, record in intact.items() if s <= 160 or s % BLOCK_STEPS == 1}
    guard, expected = LossGuard(records.get), LossGuard(intact.get).find_divergence(run, 256)
    assert bool(guard.find_divergence(run, 256)) != bool(expected)
    records.update(intact)
    assert guard.find_divergence(run, 256) == expected
