"""A first start confirms the weights of state 0 before their hash becomes the run's identity."""

import weakref

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.directory import startup
from burstmesh.errors import InputError, MiscomputationError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.training.state import hash_arrays
from tests.support.runs import create_run


def change_creations(monkeypatch, faulty_indices):
    """Return a weak reference to each result. No earlier result may exist during a creation."""
    references = []

    def create_wrongly(*arguments, **options):
        assert not any(reference() is not None for reference in references)
        weights = create_initial_weights(*arguments, **options)
        weights[len(references)] += len(references) in faulty_indices
        references.append(weakref.ref(weights))
        return weights

    monkeypatch.setattr(startup, "create_initial_weights", create_wrongly)
    return references


@pytest.mark.parametrize("faulty_indices", [(), (0,), (1,)])
def test_one_wrong_creation_is_discarded(tmp_path, monkeypatch, caplog, faulty_indices):
    layout = get_layout(run := create_run(tmp_path))
    expected_hash = hash_arrays([create_initial_weights(run, layout)]).hex()
    references = change_creations(monkeypatch, faulty_indices)
    opened = startup.open_run(run, layout, tmp_path / "peer")
    assert len(references) == 2 + len(faulty_indices)
    assert opened.identity.fields["initial_weights"] == expected_hash
    assert hash_arrays([opened.restored.state.weights]).hex() == expected_hash
    assert ("this machine is faulty" in caplog.text) == bool(faulty_indices)


def test_three_different_creations_store_nothing(tmp_path, monkeypatch):
    run = create_run(tmp_path)
    change_creations(monkeypatch, (0, 1))
    with pytest.raises(MiscomputationError, match="3 creations of the initial weights"):
        startup.open_run(run, get_layout(run), tmp_path / "peer")
    assert not (tmp_path / "peer/data").exists()


def test_factory_whose_weights_differ_in_each_call_is_named(tmp_path, monkeypatch):
    layout = get_layout(run := create_run(tmp_path))
    run = replace(run, model=replace(run.model, factory="models:create"))
    results = iter(np.eye(3, dtype=np.float32))
    monkeypatch.setattr(startup, "create_initial_weights", lambda *_, is_strict: next(results))
    with pytest.raises(InputError, match="'models:create': 3 creations"):
        startup._create_confirmed_weights(run, layout)


def test_state_0_of_a_start_and_of_a_restore_knows_its_hash(tmp_path):
    layout = get_layout(run := create_run(tmp_path))
    opened = startup.open_run(run, layout, path := tmp_path / "peer")
    weights_hash = opened.identity.fields["initial_weights"]
    for state in (
        opened.restored.state,
        startup.load_starting_state(run, layout, path, weights_hash),
    ):
        assert not state.is_changed_initial_state()
        state.weights[0] += 1
        assert state.is_changed_initial_state()
