"""Tensors that outlive a factory's call keep their values, and no two threads call a factory."""

import threading

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.pytorch.custom_weights import export_custom_model, sample_initial_logits
from burstmesh.model.pytorch.private_modules import create_private_modules
from burstmesh.planning import kernel_speed
from tests.model.test_custom_stages import VOCAB_SIZE, WIDTH, Function
from tests.support.tasks import create_run

SHARED = {}


def create_stages(_):
    embedding = nn.Embedding.from_pretrained(SHARED["table"], freeze=False)
    stage = Function(
        lambda stage, hidden: hidden * stage.scale + stage.offset,
        scale=SHARED["scale"],
        offset=SHARED["offset"],
    )
    return [embedding, stage, nn.Linear(WIDTH, VOCAB_SIZE)]


@pytest.fixture
def run():
    SHARED["table"] = torch.arange(float(VOCAB_SIZE * WIDTH)).sin().view(-1, WIDTH)
    SHARED["scale"] = nn.Parameter(torch.ones(WIDTH, dtype=torch.bfloat16))
    SHARED["offset"] = torch.ones(WIDTH)
    return create_run("full", family="custom", factory=f"{__name__}:create_stages")


def describe_shared_tensors():
    return [(t.data_ptr(), t.dtype, t.tolist(), t.grad is None) for t in SHARED.values()]


def test_check_export_and_load_change_no_shared_tensor(run, tmp_path):
    layout, expected = get_layout(run), describe_shared_tensors()
    weights = create_initial_weights(run, layout)
    assert describe_shared_tensors() == expected
    offset = SHARED["offset"]
    SHARED["offset"] = offset + 1e-6
    export_custom_model(run, layout, 2 * weights, tmp_path)
    SHARED["offset"] = offset
    assert describe_shared_tensors() == expected
    tuned_run = replace(run, model=replace(run.model, init_from=str(tmp_path)))
    assert sample_initial_logits(tuned_run)
    assert np.array_equal(create_initial_weights(tuned_run, layout), 2 * weights)
    assert describe_shared_tensors() == expected
    assert np.array_equal(create_initial_weights(run, layout), weights)


def test_only_the_used_rows_of_a_larger_table_are_copied(run):
    table = torch.arange(100.0 * VOCAB_SIZE * WIDTH).view(-1, WIDTH)
    SHARED["table"] = table[3 : 3 + VOCAB_SIZE]
    with create_private_modules(run) as modules:
        weight = modules[0].weight
        assert torch.equal(weight, SHARED["table"])
        assert weight.data_ptr() != SHARED["table"].data_ptr()
        assert weight.untyped_storage().nbytes() < 2 * weight.nbytes


def create_stages_with_sliced_buffers(_):
    positions = torch.arange(100.0 * WIDTH).sin().view(-1, WIDTH)
    blocks = [
        Function(lambda stage, hidden: hidden + stage.offset, offset=positions[:1]) for _ in "ab"
    ]
    return [nn.Embedding(VOCAB_SIZE, WIDTH), *blocks, nn.Linear(WIDTH, VOCAB_SIZE)]


def test_export_with_two_equal_slices_as_buffers_loads(tmp_path):
    factory = f"{__name__}:create_stages_with_sliced_buffers"
    layout = get_layout(run := create_run("full", family="custom", factory=factory))
    export_custom_model(run, layout, weights := create_initial_weights(run, layout), tmp_path)
    tuned_run = replace(run, model=replace(run.model, init_from=str(tmp_path)))
    assert np.array_equal(create_initial_weights(tuned_run, layout), weights)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one copy spans both slices")
def test_rows_between_two_slices_of_a_table_are_not_copied(run):
    table = torch.ones(100 * VOCAB_SIZE, WIDTH)
    SHARED["table"], SHARED["scale"] = table[:VOCAB_SIZE], nn.Parameter(table[-1])
    with create_private_modules(run) as modules:
        assert modules[0].weight.untyped_storage().nbytes() < table.nbytes / 2


def create_stages_with_slices(_):
    values = np.ones(3 * WIDTH, np.float32)
    scale, offset = (torch.from_numpy(values[index]) for index in SHARED["slices"])
    stage = Function(
        lambda stage, hidden: hidden * stage.scale + stage.offset,
        scale=nn.Parameter(scale),
        offset=offset if SHARED["is_buffer"] else nn.Parameter(offset),
    )
    return [nn.Embedding(VOCAB_SIZE, WIDTH), stage, nn.Linear(WIDTH, VOCAB_SIZE)]


def create_run_with_slices(monkeypatch, slices, is_buffer=False):
    monkeypatch.setitem(SHARED, "slices", slices)
    monkeypatch.setitem(SHARED, "is_buffer", is_buffer)
    return create_run("full", family="custom", factory=f"{__name__}:create_stages_with_slices")


OVERLAPPING_SLICES = [
    np.s_[1 : WIDTH + 1, :WIDTH],
    np.s_[:WIDTH, WIDTH - 1 : 2 * WIDTH - 1],
    np.s_[::3, 1 : 2 * WIDTH : 2],
]


@pytest.mark.parametrize("is_buffer", [False, True])
@pytest.mark.parametrize("slices", OVERLAPPING_SLICES)
def test_parameters_from_overlapping_slices_of_an_array_are_refused(monkeypatch, slices, is_buffer):
    run = create_run_with_slices(monkeypatch, slices, is_buffer)
    with pytest.raises(InputError, match=r"1\.scale and 1\.offset share memory"):
        create_initial_weights(run, get_layout(run))


@pytest.mark.parametrize("is_buffer", [False, True])
@pytest.mark.parametrize("slices", [np.s_[:WIDTH, WIDTH : 2 * WIDTH], np.s_[::3, 1::3]])
def test_adjacent_or_interleaved_slices_of_an_array_are_accepted(monkeypatch, slices, is_buffer):
    run = create_run_with_slices(monkeypatch, slices, is_buffer)
    create_initial_weights(run, get_layout(run))


def create_stages_with_overlapping_attribute(model):
    stages = create_stages_with_slices(model)
    vars(stages[1])["offset"] = stages[1]._buffers.pop("offset")
    return stages


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only buffers are compared")
def test_attribute_that_overlaps_a_parameter_through_numpy_is_refused(monkeypatch):
    run = create_run_with_slices(monkeypatch, OVERLAPPING_SLICES[0], is_buffer=True)
    factory = f"{__name__}:create_stages_with_overlapping_attribute"
    run = replace(run, model=replace(run.model, factory=factory))
    with pytest.raises(InputError, match="memory"):
        create_initial_weights(run, get_layout(run))


def test_stored_run_with_overlapping_slices_keeps_its_initial_weights(monkeypatch, caplog):
    layout = get_layout(run := create_run_with_slices(monkeypatch, OVERLAPPING_SLICES[0]))
    expected = create_initial_weights(run, layout, is_strict=False)
    assert np.array_equal(
        create_initial_weights(replace(run, numerics_version=5), layout), expected
    )
    assert "share memory" in caplog.text


def test_refusal_changes_no_shared_tensor(run):
    SHARED["offset"] = SHARED["table"][0]
    expected = describe_shared_tensors()
    with pytest.raises(InputError, match="shares memory with a parameter"):
        create_initial_weights(run, get_layout(run))
    assert describe_shared_tensors() == expected


def test_speed_measurement_creates_its_engines_in_one_thread(run, monkeypatch):
    create_engine, threads = kernel_speed.create_engine, []

    def record_thread(*arguments, **options):
        threads.append(threading.current_thread())
        return create_engine(*arguments, **options)

    monkeypatch.setattr(kernel_speed, "create_engine", record_thread)
    assert kernel_speed.measure_gflops(run, 2) > 0
    assert set(threads) == {threading.current_thread()}


def test_threads_of_speed_measurement_keep_the_eager_backend_between_calls(run, monkeypatch):
    backends = []

    def record_backend(*arguments):
        backends.append(torch._dynamo.eval_frame._stance.backend)
        run_task(*arguments)

    run_task = kernel_speed.Executor.run_task
    monkeypatch.setattr(kernel_speed.Executor, "run_task", record_backend)
    kernel_speed.measure_gflops(run, 2)
    assert set(backends) == {"eager"}
    assert torch._dynamo.eval_frame._stance.backend is None


def create_stages_with_cached_module(_):
    embedding = SHARED["cache"].setdefault("embedding", nn.Embedding(VOCAB_SIZE, WIDTH))
    return [embedding, nn.Linear(WIDTH, VOCAB_SIZE)]


def test_module_that_the_factory_caches_is_refused(monkeypatch):
    monkeypatch.setitem(SHARED, "cache", {})
    factory = f"{__name__}:create_stages_with_cached_module"
    run = create_run("full", family="custom", factory=factory)
    with pytest.raises(InputError, match=r"the parameter 0\.weight is on the meta device"):
        create_initial_weights(run, get_layout(run))
