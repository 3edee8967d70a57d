"""A starting peer repeats a replay that gives another checksum."""

from contextlib import nullcontext

import pytest

from burstmesh.directory.startup import open_run
from burstmesh.errors import MiscomputationError
from burstmesh.mesh.replication.replica import MAX_RESTORE_COUNT
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.training.transition import Transition
from tests.support.runs import create_run


@pytest.mark.parametrize("failure_count", [1, MAX_RESTORE_COUNT - 1, MAX_RESTORE_COUNT])
def test_start_ends_only_after_repeated_wrong_replays(tmp_path, monkeypatch, failure_count):
    run, failed_steps, apply_transition = create_run(tmp_path), [], Transition.apply
    run_reference(run, tmp_path / "run", 1, 1)

    def apply_wrongly(transition):
        apply_transition(transition)
        if len(failed_steps) < failure_count:
            failed_steps.append(transition.state.step)
            transition.state.weights[0] += 1

    monkeypatch.setattr(Transition, "apply", apply_wrongly)
    is_fatal = failure_count == MAX_RESTORE_COUNT
    with pytest.raises(MiscomputationError) if is_fatal else nullcontext():
        opened = open_run(run, get_layout(run), tmp_path / "run", member_count=1)
        assert opened.restored.head.step == 1
    assert len(failed_steps) == failure_count
