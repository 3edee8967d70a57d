"""An extension of a decayed run that warms up again."""

import pytest

from burstmesh.errors import InputError
from burstmesh.reference.trainer import run_reference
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


def test_warmup_that_ends_before_its_amendment_is_refused_unless_the_run_may_be_stored(
    tmp_path, caplog
):
    settings = {"steps": 10, "amendments": [EXTENSION | {"optimizer": {"warmup_steps": 5}}]}
    with pytest.raises(InputError, match="use rewarmup_steps"):
        create_run(tmp_path, **settings)
    run_reference(create_run(tmp_path, numerics_version=2, **settings), tmp_path / "run", 1, 1)
    assert "use rewarmup_steps" in caplog.text
