"""The quantum exponents are in no checksum, so their reference copies must not come from memory."""

from types import SimpleNamespace

import numpy as np
import pytest

from burstmesh.mesh.replication.verified_state import VerifiedState
from burstmesh.training import optimizer
from burstmesh.training.record import hash_bytes
from burstmesh.training.transition import Transition
from tests.support.tasks import TaskRunner, create_run


def run_job(queue, function, on_done, on_error):
    try:
        result = function()
    except Exception as error:
        on_error(error)
    else:
        on_done(result)


@pytest.mark.parametrize("flipped_at", [None, "start", "apply"])
def test_an_exponent_that_changes_before_its_first_hash_is_detected(flipped_at, monkeypatch):
    runner, faults = TaskRunner(create_run(layers=1)), []
    state, sums = runner.state, runner.run_task(range(4)).sums
    gradient = [sums[index] for index in range(len(sums))]
    apply_chunk = optimizer.apply_chunk

    def apply_and_flip(state, update, chunk, *inputs):
        apply_chunk(state, update, chunk, *inputs)
        state.get_exponents(chunk)[0] ^= np.int8(flipped_at == "apply")

    monkeypatch.setattr(optimizer, "apply_chunk", apply_and_flip)
    state.exponents[0] ^= np.int8(flipped_at == "start")
    verified = VerifiedState(SimpleNamespace(submit=run_job), state, faults.append)
    transition, digests = Transition(state, gradient), list(map(hash_bytes, gradient))
    verified.preview_transition(transition, digests, lambda *_: None, lambda: None)
    assert bool(faults) == (flipped_at == "start")
    verified.apply_transition(transition, lambda: None)
    verified.build_weights(lambda *_: None)
    assert bool(faults) == bool(flipped_at)
