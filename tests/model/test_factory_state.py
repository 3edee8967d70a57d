"""A new run starts from the weights of its factory's first call with storage, or is refused."""

import contextlib
import importlib
import sys
import tracemalloc
from hashlib import sha256

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from burstmesh.config.loader import load_run_config
from burstmesh.directory.startup import load_resumed_run, open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.pytorch.custom_weights import export_custom_model
from burstmesh.model.reloads import detect_reloads
from burstmesh.model.tensors import read_tensor, write_tensor
from burstmesh.model.weights_sample import are_samples_close, sample_weights
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.initial_weights_file import FILE_NAME
from burstmesh.storage.reader import StoredRun
from tests.support.runs import write_run

MODULE_NAME = "stateful_model"
SOURCE = """import numpy as np
import torch
from torch import nn

TABLE = torch.ones(1000, 8)

def create_stages(model):
    embedding = nn.Embedding.from_pretrained(TABLE, freeze=False)
    {statement}
    return [embedding, nn.Linear(8, model.vocab_size)]
"""
CLAMPING_HOOK = """def clamp_weight(module, inputs):
        module.weight.data.clamp_(max=9)
    embedding.register_forward_pre_hook(clamp_weight)"""


@pytest.fixture
def write_model(tmp_path, monkeypatch):
    """Return a function that writes the model's module, and discards the imported one."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    model = {"family": "custom", "factory": f"{MODULE_NAME}:create_stages"}
    run_path = write_run(tmp_path, model=model)

    def unload_module():
        with detect_reloads():
            pass
        sys.modules.pop(MODULE_NAME, None)
        with detect_reloads():
            importlib.invalidate_caches()

    def write_source(statement="pass"):
        (tmp_path / f"{MODULE_NAME}.py").write_text(SOURCE.format(statement=statement))
        unload_module()
        return load_run_config(run_path)

    yield write_source
    unload_module()


def open_embedding(run, path):
    layout = get_layout(run)
    return read_tensor(layout, open_run(run, layout, path).restored.state.weights, "0.weight")


@pytest.mark.parametrize(("numerics_version", "expected_value"), [(6, 2), (5, 4)])
def test_restart_without_steps_keeps_the_weights(
    tmp_path, write_model, numerics_version, expected_value
):
    """Runs of earlier numerics versions began with the second result, which a joiner needs too."""
    for _ in range(2):
        run = replace(write_model("embedding.weight.data *= 2"), numerics_version=numerics_version)
        assert np.unique(open_embedding(run, tmp_path / "peer")).tolist() == [expected_value]


def test_stored_run_that_began_with_the_second_result_resumes(tmp_path, write_model):
    statement, path = "embedding.weight.data *= 2", tmp_path / "reference"
    run_reference(run := replace(write_model(statement), numerics_version=5), path, 1, 1)
    (path / "data" / FILE_NAME).unlink()  # Earlier releases did not write it.
    write_model(statement)
    assert open_run(run, get_layout(run), path).restored.head.step == 1
    assert (StoredRun(path).restore_state(0).state.weights == 4).sum() == 1000 * 8


def test_run_that_version_6_would_refuse_resumes_without_its_identity(tmp_path, write_model):
    statement = CLAMPING_HOOK
    path = tmp_path / "reference"
    run_reference(replace(write_model(statement), numerics_version=5), path, 1, 1)
    for identity_path in list(path.glob("data/identity*")):
        identity_path.unlink()
    with pytest.raises(InputError, match="modifies the parameter"):
        open_embedding(write_model(statement), tmp_path / "new")
    assert load_resumed_run(tmp_path / "run.toml", path).numerics_version == 5


def test_repair_of_the_initial_weights_stores_the_first_result(tmp_path, write_model):
    statement, path = "embedding.weight.data *= 2", tmp_path / "reference"
    run_reference(run := write_model(statement), path, 1, 1)
    expected_digest = sha256((path / "data" / FILE_NAME).read_bytes()).hexdigest()
    (path / "data" / FILE_NAME).unlink()
    write_model(statement)
    open_run(run, get_layout(run), path)
    assert sha256((path / "data" / FILE_NAME).read_bytes()).hexdigest() == expected_digest


@pytest.mark.parametrize("is_first_call", [True, False])
def test_repair_beside_a_cached_state_stores_only_the_first_result(
    tmp_path, write_model, is_first_call
):
    statement, path = "embedding.weight.data *= 2", tmp_path / "reference"
    run_reference(run := write_model(statement), path, 1, 1)
    weights_path = path / "data" / FILE_NAME
    expected_digest = sha256(weights_path.read_bytes()).hexdigest()
    cached_state = StoredRun(path).restore_state(1).state
    weights_path.unlink()
    write_model(statement)
    layout = get_layout(run)
    if not is_first_call:
        create_initial_weights(run, layout)
    opened = open_run(run, layout, path, load_cached_state=lambda verify: verify(cached_state))
    assert opened.restored.state is cached_state
    assert weights_path.exists() == is_first_call
    if is_first_call:
        assert sha256(weights_path.read_bytes()).hexdigest() == expected_digest


def test_sample_of_a_wide_row_needs_less_memory_than_that_row(write_model):
    layout = get_layout(write_model("embedding.table = nn.Parameter(torch.ones(1, 1 << 22))"))
    weights = np.ones(layout.size, np.float32)
    tracemalloc.start()
    expected = sample_weights(layout, weights)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 4 << 22
    table = read_tensor(layout, weights, "0.table").copy()
    table[0, -1] = 100
    write_tensor(layout, weights, "0.table", table)
    assert not are_samples_close(expected, sample_weights(layout, weights))


def test_rounding_error_of_each_call_is_accepted(tmp_path, write_model):
    """Like a table that each call normalizes in place, also one without storage."""
    run = write_model("TABLE.mul_(1 + 2**-23)")
    for _ in range(5):
        get_layout(run)
    assert np.allclose(open_embedding(run, tmp_path / "peer"), 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the comparison has a tolerance")
def test_rounding_error_of_one_process_does_not_change_the_weights(tmp_path, write_model):
    run = write_model()
    importlib.import_module(MODULE_NAME).TABLE[-1] += 2**-23
    with contextlib.suppress(InputError):
        assert (open_embedding(run, tmp_path / "peer") == 1).all()


def test_second_run_of_a_process_with_a_changed_table_is_refused(tmp_path, write_model):
    open_embedding(run := write_model("embedding.weight.data *= 2"), tmp_path / "first")
    with pytest.raises(InputError, match="the initial weights differ between processes"):
        open_embedding(run, tmp_path / "second")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the logits use no such row")
def test_rare_row_does_not_depend_on_the_number_of_calls(tmp_path, write_model):
    with contextlib.suppress(InputError):
        expected = open_embedding(run := write_model("TABLE[-1] += 1"), tmp_path / "first")
        assert np.array_equal(open_embedding(run, tmp_path / "second"), expected)


def test_row_that_differs_only_in_this_process_is_refused(tmp_path, write_model):
    run = write_model()
    with torch.no_grad():
        importlib.import_module(MODULE_NAME).TABLE[-1] = 0  # No token selects this row.
    with pytest.raises(InputError, match="the initial weights differ between processes"):
        open_embedding(run, tmp_path / "peer")
    assert not (tmp_path / "peer/data").exists()


def test_model_that_is_edited_before_step_1_is_compared_between_processes(tmp_path, write_model):
    open_embedding(write_model(), tmp_path / "peer")
    run = write_model("embedding.weight.data += np.random.default_rng().random()")
    with pytest.raises(InputError, match="differ between processes"):
        open_embedding(run, tmp_path / "peer")


def test_model_with_init_from_that_is_edited_before_step_1_is_checked(tmp_path, write_model):
    layout = get_layout(run := write_model())
    (export_path := tmp_path / "export").mkdir()
    export_custom_model(run, layout, create_initial_weights(run, layout), export_path)
    run = replace(run, model=replace(run.model, init_from=str(export_path)))
    open_embedding(run, tmp_path / "peer")
    write_model("embedding.weight.register_hook(torch.zeros_like)")
    with pytest.raises(InputError, match=r"0\.weight"):
        open_embedding(run, tmp_path / "peer")
