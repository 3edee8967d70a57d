"""An extension of a decayed run that warms up again."""

import pytest

from burstmesh.peer.reference import run_reference
from burstmesh.storage.reader import read_steps
from burstmesh.training.schedule import get_learning_rate
from tests.support.runs import create_run

EXTENSION = {"from_step": 11, "steps": 30}


def test_rate_rises_linearly_to_that_of_the_schedule(tmp_path):
    sudden = create_run(tmp_path, steps=10, amendments=[EXTENSION])
    run = create_run(tmp_path, steps=10, amendments=[EXTENSION | {"rewarmup_steps": 4}])
    run_reference(run, tmp_path / "run", 1, 16)
    steps = read_steps(tmp_path / "run")
    factors = [step.learning_rate / get_learning_rate(sudden, step.step) for step in steps]
    assert factors == pytest.approx([1] * 10 + [0.25, 0.5, 0.75, 1, 1, 1])
