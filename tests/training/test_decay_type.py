import pytest
import torch
from transformers import get_wsd_schedule

from burstmesh.training.schedule import get_learning_rate
from tests.support.runs import create_run


@pytest.mark.parametrize("is_amended", [False, True])
@pytest.mark.parametrize(
    ("decay_type", "transformers_name"),
    [("linear", "linear"), ("sqrt", "1-sqrt"), ("cosine", "cosine")],
)
def test_decay_equals_that_of_transformers(tmp_path, decay_type, transformers_name, is_amended):
    optimizer = {"schedule": "wsd", "decay_steps": 12, "warmup_steps": 0, "min_learning_rate": 1e-3}
    change = {"decay_type": decay_type}
    amendments = [{"from_step": 5, "optimizer": change}] if is_amended else None
    optimizer |= {} if is_amended else change
    run = create_run(tmp_path, steps=30, optimizer=optimizer, amendments=amendments)
    schedule = get_wsd_schedule(
        torch.optim.SGD([torch.zeros(1)]), 0, 12, 30, decay_type=transformers_name, min_lr_ratio=0.1
    )
    expected = [1e-2 * schedule.lr_lambdas[0](index) for index in range(30)]
    assert [get_learning_rate(run, step) for step in range(1, 31)] == pytest.approx(expected)
