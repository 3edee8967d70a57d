"""A first start confirms the weights of state 0 before their hash becomes the run's identity."""

import weakref

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from burstmesh.directory import startup
from burstmesh.errors import MiscomputationError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.storage.initial_weights_file import read_initial_weights
from burstmesh.training.state import hash_arrays
from tests.support import tasks
from tests.support.runs import create_run

GENERATOR = torch.Generator()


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


def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), nn.Linear(8, model.vocab_size)]


def create_stages_with_generator(model):
    stages = create_stages(model)
    nn.init.normal_(stages[0].weight, generator=GENERATOR)
    return stages


def create_custom_run(factory_name):
    return tasks.create_run("full", family="custom", factory=f"{__name__}:{factory_name}")


def test_first_result_of_a_factory_with_its_own_generator_is_used(caplog):
    layout = get_layout(run := create_custom_run("create_stages_with_generator"))
    GENERATOR.manual_seed(0)
    expected = create_initial_weights(run, layout)
    assert (create_initial_weights(run, layout) != expected).any()
    GENERATOR.manual_seed(0)
    assert (startup._create_confirmed_weights(run, layout)[0] == expected).all()
    assert "faulty" not in caplog.text


def test_first_result_of_a_factory_is_stored(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "check_factory_is_reproducible", lambda run: None)
    run = create_run(tmp_path)
    model = replace(
        run.model,
        family="custom",
        engine="torch",
        source_files=("tests/peer/test_initial_state.py",),
    )
    run = replace(run, model=replace(model, factory=f"{__name__}:create_stages_with_generator"))
    opened = startup.open_run(run, get_layout(run), tmp_path / "peer")
    weights_hash = opened.identity.fields["initial_weights"]
    assert read_initial_weights(opened.directory.path, weights_hash) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the weights are created only once")
def test_wrong_creation_of_a_custom_model_is_discarded(monkeypatch):
    layout = get_layout(run := create_custom_run("create_stages"))
    expected = create_initial_weights(run, layout)
    change_creations(monkeypatch, (0,))
    assert (startup._create_confirmed_weights(run, layout)[0] == expected).all()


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
