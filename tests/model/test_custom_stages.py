"""A custom model trains as its `nn.Sequential` does, or is refused when its run is created."""

import os
import random
import subprocess
import sys
import tomllib
import weakref
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from packaging.requirements import Requirement
from safetensors.torch import load_file, load_model, save_model
from torch import nn
from torch._higher_order_ops.scan import scan
from torch.utils.checkpoint import checkpoint

from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine, get_layout
from burstmesh.model.factory import get_factory_fields, import_factory
from burstmesh.model.huggingface.export import export_model
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.custom_digest import hash_function
from burstmesh.model.pytorch.custom_sample import sample_stages
from burstmesh.model.tensors import read_tensor, write_tensor
from tests.support.kernels import assert_close
from tests.support.stages import create_weights, run_stages
from tests.support.tasks import create_run

WIDTH, VOCAB_SIZE, CONTEXT_LENGTH = 16, 101, 13


class Function(nn.Module):
    """A stage of `function(self, hidden)`. Tensors become buffers."""

    def __init__(self, function, **attributes):
        super().__init__()
        self.function = function
        for name, value in attributes.items():
            if type(value) is torch.Tensor:
                self.register_buffer(name, value)
            else:
                setattr(self, name, value)

    def forward(self, hidden):
        return self.function(self, hidden)


def create_projection(weight):
    return Function(lambda stage, hidden: nn.functional.linear(hidden, stage.weight), weight=weight)


def create_encoder_layer():
    positions = torch.arange(float(CONTEXT_LENGTH))
    causal_mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT_LENGTH)
    return Function(
        lambda stage, hidden: stage.layer(hidden, src_mask=stage.mask),
        layer=nn.TransformerEncoderLayer(WIDTH, 4, 32, batch_first=True, norm_first=True),
        mask=causal_mask + 0.25 * (positions[None] - positions[:, None]),
    )


def split_groups(stage, hidden):
    return hidden.unflatten(-1, (stage.group_count, -1))


def create_group_softmax(group_count):
    split = Function(split_groups, group_count=group_count)
    return [nn.Linear(WIDTH, WIDTH), split, nn.Softmax(-1), nn.Flatten(2)]


def create_random_attribute():
    stage = Function(lambda stage, hidden: hidden * stage.scales[0] * stage.factor)
    stage.scales, stage.factor = [torch.randn(WIDTH)], random.random() + np.random.rand()
    return [stage]


def create_shared_parameter():
    weight = nn.Parameter(torch.randn(WIDTH, WIDTH) / 4)
    return [create_projection(weight), create_projection(weight)]


def create_aliases(wrap):
    linear = nn.Linear(WIDTH, WIDTH)
    return [linear, create_projection(wrap(linear.weight.detach()))]


def create_side_channel():
    shared = {}
    return [
        Function(lambda stage, hidden: shared.update(residual=hidden) or hidden),
        nn.Linear(WIDTH, WIDTH),
        Function(lambda stage, hidden: hidden + shared["residual"]),
    ]


def create_closure(has_random_buffer):
    layers = nn.Sequential(nn.Linear(WIDTH, 32, bias=False), nn.Linear(32, WIDTH, bias=False))
    buffers = {"offset": torch.randn(WIDTH)} if has_random_buffer else {}
    return [
        Function(lambda stage, h: layers(h) + buffers.get("offset", 0), layers=layers, **buffers)
    ]


def create_cached_parameter():
    def add_bias(stage, hidden):
        return hidden + stage.gate * stage.cache.setdefault("bias", stage.table.exp())

    table, gate = (nn.Parameter(torch.zeros(WIDTH)) for _ in range(2))
    return [Function(add_bias, table=table, gate=gate, cache={})]


def create_shared_mask():
    shared = {}
    return [
        Function(lambda stage, hidden: shared.update(mask=hidden > 0) or hidden),
        Function(lambda stage, hidden: hidden * shared["mask"]),
    ]


def create_checkpoint():
    def call_layers(stage, hidden):
        return checkpoint(stage.layers, hidden, use_reentrant=False)

    return [Function(call_layers, layers=nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.GELU()))]


def create_parameter_hook():
    """The loss is right, but a hook on a parameter does not reach the stage's copy of it."""
    linear = nn.Linear(WIDTH, WIDTH)
    linear.bias.register_hook(lambda gradient: gradient / 2)
    return [linear]


def create_inactive_hook(method_name):
    linear = nn.Linear(WIDTH, WIDTH)
    hooks = {"register_hook": lambda gradient: gradient.clamp(-1e6, 1e6)}
    getattr(linear.bias, method_name)(hooks.get(method_name, lambda parameter: None))
    return [linear]


def create_bounded_scale(**bounds):
    def apply_scale(stage, hidden):
        stage.scale.data.clamp_(**bounds)
        return hidden * stage.scale

    return [Function(apply_scale, scale=nn.Parameter(torch.ones(())))]


def apply_hooked_scale(stage, hidden):
    (scale := stage.scale.clone()).register_hook(lambda gradient: gradient / 2)
    return hidden * scale


def apply_halting_loop(stage, hidden):
    total, count = 0, 0
    while total < 0.99:
        total, count = total + stage.logit.sigmoid(), count + 1
        if count > 100:  # Unlike an Exception, no check suppresses it.
            pytest.fail("the loop does not halt at these parameters")
    return hidden * total


def create_hidden_side_channel():
    """At the initial weights, neither the loss nor any gradient depends on `shared`."""
    shared = {}
    return [
        Function(lambda stage, hidden: shared.update(residual=hidden) or hidden),
        Function(
            lambda stage, hidden: hidden + stage.scale * shared["residual"],
            scale=nn.Parameter(torch.zeros(1)),
        ),
        create_projection(nn.Parameter(torch.zeros(WIDTH, WIDTH))),
    ]


def create_recurrent_stage(normalize=lambda layer, name: layer):
    layer = normalize(nn.LSTM(WIDTH, WIDTH, batch_first=True), "weight_hh_l0")
    return Function(call_recurrent_layer, layer=layer)


def call_recurrent_layer(stage, hidden):
    return stage.layer(hidden)[0]


def create_sliced_buffers():
    table = torch.arange(4.0 * WIDTH).sin()
    buffers = {"offset": table[1 : WIDTH + 1], "scale": torch.ones(1).expand(WIDTH)}
    basis = torch.arange(4.0 * WIDTH).cos().view(4, WIDTH)
    buffers |= {"basis": basis, "inverse": basis.t(), "column": basis[:, 0]}
    return [Function(lambda stage, hidden: hidden * stage.scale + stage.offset, **buffers)]


def create_complex_views():
    table = torch.polar(torch.ones(WIDTH), torch.arange(float(WIDTH)))
    stage = Function(lambda stage, h: h * stage.cos + stage.sin, cos=table.real, sin=table.imag)
    stage.table = table
    return [stage]


def create_norm():
    norm = nn.BatchNorm1d(WIDTH)
    return [Function(lambda stage, hidden: stage.norm(hidden.mT).mT, norm=norm)]


def apply_cached_scale(stage, hidden):
    if stage.scale is None:
        stage.scale = torch.arange(float(WIDTH)).cos()
    stage.last_mean = hidden.detach().mean()
    return hidden * stage.scale


def update_buffer(stage, hidden):
    return hidden + stage.offset.add_(1e-7)


def update_buffer_in_backward_pass(stage, hidden):
    (hidden := hidden.clone()).register_hook(lambda gradient: (stage.offset.add_(1), gradient)[1])
    return hidden


def update_number(stage, hidden):
    stage.offset += 1e-7
    return hidden + stage.offset


BLOCKS = {
    "random_buffer": lambda: [create_projection(torch.randn(WIDTH, WIDTH) / 4)],
    "random_attribute": create_random_attribute,
    "buffer_from_parameter": lambda: [create_projection(nn.Linear(WIDTH, WIDTH).weight.detach())],
    "shared_parameter": create_shared_parameter,
    "equal_repr": lambda: [*create_group_softmax(2), *create_group_softmax(4)],
    "encoder_layer": lambda: [create_encoder_layer(), create_encoder_layer()],
    "weight_norm": lambda: [nn.utils.weight_norm(nn.Linear(WIDTH, WIDTH))],
    "spectral_norm": lambda: [nn.utils.parametrizations.spectral_norm(nn.Linear(WIDTH, WIDTH))],
    "hooked_spectral_norm": lambda: [nn.utils.spectral_norm(nn.Linear(WIDTH, WIDTH))],
    "recurrent": lambda: [
        Function(lambda stage, h: stage.gru(h)[0], gru=nn.GRU(WIDTH, WIDTH, batch_first=True))
    ],
    "recurrent_pair": lambda: [create_recurrent_stage(), create_recurrent_stage()],
    "recurrent_weight_norm": lambda: [create_recurrent_stage(nn.utils.weight_norm)],
    "recurrent_spectral_norm": lambda: [
        create_recurrent_stage(nn.utils.parametrizations.spectral_norm)
    ],
    "sliced_buffers": create_sliced_buffers,
    "complex_views": create_complex_views,
    "norm": create_norm,
    "closure": lambda: create_closure(False),
    "closure_and_buffer": lambda: create_closure(True),
    "sparse": list,
    "halting_loop": lambda: [Function(apply_halting_loop, logit=nn.Parameter(torch.zeros(())))],
    "hook_on_a_clone": lambda: [Function(apply_hooked_scale, scale=nn.Parameter(torch.ones(())))],
    "fixed_embedding": lambda: [nn.Linear(WIDTH, WIDTH)],
    "cache_and_statistics": lambda: [Function(apply_cached_scale, scale=None)],
}
INVALID_BLOCKS = {
    "complex": lambda: [
        Function(
            lambda stage, hidden: (hidden * stage.poles.exp()).real,
            poles=nn.Parameter(torch.randn(WIDTH, dtype=torch.cfloat)),
        )
    ],
    "max_norm": list,
    "checkpoint": create_checkpoint,
    "parameter_hook": create_parameter_hook,
    "dropout": lambda: [Function(lambda stage, hidden: nn.functional.dropout(hidden))],
    "counter": lambda: [Function(lambda stage, h: h * stage.count.add_(1), count=torch.zeros(()))],
    "slow_buffer": lambda: [Function(update_buffer, offset=torch.zeros(()))],
    "backward_buffer": lambda: [Function(update_buffer_in_backward_pass, offset=torch.zeros(()))],
    "slow_number": lambda: [Function(update_number, offset=0.0)],
    "inactive_hook": lambda: create_inactive_hook("register_hook"),
    "accumulation_hook": lambda: create_inactive_hook("register_post_accumulate_grad_hook"),
    "upper_bound": lambda: create_bounded_scale(max=100),
    "lower_bound": lambda: create_bounded_scale(min=0),
    "side_channel": create_side_channel,
    "hidden_side_channel": create_hidden_side_channel,
    "shared_mask": create_shared_mask,
    "cached_parameter": create_cached_parameter,
    "parameter_alias": lambda: create_aliases(nn.Parameter),
    "buffer_alias": lambda: create_aliases(lambda tensor: tensor),
}


def build_factory(name):
    def create_stages(model):
        # No row reaches this max_norm at first.
        options = {"sparse": {"sparse": True}, "max_norm": {"max_norm": 100.0}}.get(name, {})
        embedding = nn.Embedding(VOCAB_SIZE, WIDTH, **options)
        if name == "fixed_embedding":
            table = torch.arange(float(VOCAB_SIZE * WIDTH)).sin().view(-1, WIDTH)
            embedding = Function(lambda stage, ids: stage.table[ids], table=table)
        return [embedding, *(BLOCKS | INVALID_BLOCKS)[name](), nn.Linear(WIDTH, VOCAB_SIZE)]

    return create_stages


FACTORIES = type("Factories", (), {name: build_factory(name) for name in BLOCKS | INVALID_BLOCKS})

INACTIVE_BOUND = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the check sees no stored result of a clamp"
)

pytestmark = pytest.mark.filterwarnings("ignore:`torch.nn.utils.weight_norm` is deprecated")


@pytest.fixture(autouse=True)
def make_factories_importable(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)


def create_custom_run(name, precision="full", **model):
    factory = f"test_custom_stages:FACTORIES.{name}"
    return create_run(precision, family="custom", factory=factory, **model)


def create_plain_model(name, seed):
    torch.manual_seed(seed)
    np.random.seed(seed)
    random.seed(seed)
    return nn.Sequential(*build_factory(name)(None)).eval()


def compute_staged_loss(run, tokens):
    """Use neither the check at the creation of a run, nor its code."""
    engine = create_engine(run)
    weights = create_initial_weights(run, engine.layout, is_strict=False)
    inputs = torch.empty(0)
    with torch.no_grad():
        for stage in engine.stages:
            parameters = {
                spec.name: torch.tensor(
                    read_tensor(engine.layout, weights, spec.name), requires_grad=True
                )
                for spec in stage.tensor_offsets
            }
            inputs = stage.function(parameters, tokens, inputs).reshape(-1)
    return inputs.item() / CONTEXT_LENGTH


def compute_loss_error(run, name):
    tokens = torch.arange(CONTEXT_LENGTH + 1)
    logits = create_plain_model(name, run.seed)(tokens[None, :-1])[0]
    torch.rand(3)  # A worker's generator has an arbitrary state.
    return abs(compute_staged_loss(run, tokens) - nn.functional.cross_entropy(logits, tokens[1:]))


@pytest.mark.parametrize("name", BLOCKS)
def test_stages_have_the_loss_of_the_plain_model(name):
    assert compute_loss_error(create_custom_run(name), name) < 1e-5


@pytest.mark.parametrize("precision", ["full", "mixed"])
@pytest.mark.parametrize("name", BLOCKS)
def test_valid_model_passes_the_comparison_of_gradients(name, precision):
    run = create_custom_run(name, precision)
    weights = create_initial_weights(run, get_layout(run))
    assert (weights == create_initial_weights(run, get_layout(run), is_strict=False)).all()


@pytest.mark.parametrize("precision", ["full", "mixed"])
@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("complex", r"1\.poles has dtype torch\.complex64"),
        ("max_norm", r"modifies the parameter 0\.weight"),
        ("checkpoint", r"stage 1 raised .*torch\.utils\.checkpoint"),
        ("dropout", "the loss is .* must be deterministic"),
        ("counter", "the loss is .* keep no state"),
        ("slow_buffer", "each call changes a buffer or an attribute of the module 1"),
        ("backward_buffer", "each call changes a buffer or an attribute of the module 1"),
        ("slow_number", "each call changes a buffer or an attribute of the module 1"),
        ("inactive_hook", r"1\.bias has a gradient hook"),
        ("accumulation_hook", r"1\.bias has a gradient hook"),
        ("upper_bound", r"modifies the parameter 1\.scale"),
        ("lower_bound", r"modifies the parameter 1\.scale"),
        ("side_channel", "the loss is .* exchange only one"),
        ("hidden_side_channel", "exchange only one"),
        ("shared_mask", "the loss is .* exchange only one"),
        ("cached_parameter", "a second time.* keep no state"),
        ("parameter_hook", r"the gradient of 1\.bias differs"),
        ("parameter_alias", r"1\.weight and 2\.weight share memory"),
        ("buffer_alias", "shares memory with a parameter"),
    ],
)
def test_model_that_stages_cannot_compute_is_refused(name, message, precision):
    run = create_custom_run(name, precision)
    with pytest.raises(InputError, match=f"model.factory = .*{message}"):
        create_initial_weights(run, get_layout(run))


def test_stored_run_with_a_cached_parameter_stays_open_to_new_members(caplog):
    run = replace(create_custom_run("cached_parameter"), numerics_version=5)
    create_initial_weights(run, get_layout(run))
    assert "trains another model" in caplog.text


def test_lstm_has_the_gradient_of_fp32_on_a_cpu_without_bf16_kernels(tmp_path):
    program = """from test_custom_stages import *
assert not torch.ops.mkldnn._is_mkldnn_bf16_supported()
run = create_custom_run("recurrent_pair", "mixed")
create_initial_weights(run, get_layout(run))
np.savez(sys.argv[1], *run_stages(run, create_weights(run)))
"""
    search_path = os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])
    variables = {"ONEDNN_MAX_CPU_ISA": "AVX2", "PYTHONPATH": search_path}
    command = [sys.executable, "-c", program, tmp_path / "results.npz"]
    assert (
        subprocess.check_output(command, env=os.environ | variables, stderr=subprocess.STDOUT)
        == b""
    )
    run = create_custom_run("recurrent_pair")
    with np.load(tmp_path / "results.npz") as results:
        for actual, expected in zip(
            results.values(), run_stages(run, create_weights(run)), strict=True
        ):
            assert_close(actual, expected, 0.05)


def test_plan_includes_the_parameters_only_if_a_constant_depends_on_them():
    fixed, dependent = (create_engine(create_custom_run(n)) for n in ("norm", "random_buffer"))
    assert fixed.base_bytes == create_engine(create_custom_run("sparse")).base_bytes
    assert dependent.base_bytes - fixed.base_bytes == 4 * VOCAB_SIZE * (2 * WIDTH + 1)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_init_from_is_not_rounded_to_the_dtype_of_the_factory(tmp_path, monkeypatch, dtype):
    model, run = create_plain_model("norm", 2), create_custom_run("norm", init_from=str(tmp_path))
    create_blocks, blocks = BLOCKS["norm"], import_factory("test_custom_stages:BLOCKS")

    def create_narrow_blocks():
        for parameter in nn.Sequential(*(modules := create_blocks())).parameters():
            parameter.data = parameter.data.to(dtype)
        return modules

    with torch.no_grad():
        for parameter in model.parameters():
            parameter += 1e-3 * torch.rand_like(parameter)
    save_model(model, tmp_path / "model.safetensors")
    monkeypatch.setitem(blocks, "norm", create_narrow_blocks)
    layout = get_layout(run)
    for version, expected_dtype in {6: torch.float32, 5: dtype}.items():
        weights = create_initial_weights(replace(run, numerics_version=version), layout)
        for name, parameter in model[1].named_parameters("1"):
            actual = torch.tensor(read_tensor(layout, weights, name))
            assert torch.equal(actual, parameter.to(expected_dtype).float()), name


@pytest.mark.parametrize("shape", [(0,), (0, WIDTH), (WIDTH, 0)])
def test_empty_parameter_is_refused_by_name(monkeypatch, shape):
    def create_blocks():
        (block := nn.Identity()).marker = nn.Parameter(torch.empty(shape))
        return [block]

    monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", create_blocks)
    with pytest.raises(InputError, match=r"the parameter 1\.marker has no elements"):
        get_layout(create_custom_run("norm"))


def test_buffer_of_init_from_must_be_that_of_the_factory(tmp_path):
    model, run = create_plain_model("norm", 2), create_custom_run("norm", init_from=str(tmp_path))
    layout = get_layout(run)
    save_model(model, tmp_path / "model.safetensors")
    weights = create_initial_weights(run, layout)
    assert (read_tensor(layout, weights, "0.weight") == model[0].weight.detach().numpy()).all()
    model[1].norm.running_var *= 1.01
    save_model(model, tmp_path / "model.safetensors")
    with pytest.raises(InputError, match=r"the buffer 1\.norm\.running_var differs"):
        create_initial_weights(run, layout)
    assert (create_initial_weights(replace(run, numerics_version=3), layout) == weights).all()


@pytest.mark.parametrize("name", ["shared_parameter", "equal_repr", "encoder_layer"])
def test_numerics_version_3_keeps_its_computation_and_reports_it(name, caplog):
    run = replace(create_custom_run(name), numerics_version=3)
    assert compute_loss_error(run, name) > 1e-4
    create_initial_weights(run, get_layout(run))
    assert "trains another model than its factory's" in caplog.text


def test_export_of_numerics_version_3_keeps_both_copies_of_an_untied_parameter(tmp_path):
    run = replace(create_custom_run("shared_parameter"), numerics_version=3)
    layout = get_layout(run)
    weights = np.zeros(layout.size, np.float32)
    write_tensor(layout, weights, "2.weight", np.ones((WIDTH, WIDTH), np.float32))
    export_model(run, layout, weights, tmp_path)
    tensors = load_file(tmp_path / "model.safetensors")
    assert (tensors["1.weight"].max(), tensors["2.weight"].min()) == (0, 1)


@pytest.mark.parametrize("name", ["recurrent_pair", "recurrent_weight_norm"])
def test_recurrent_layers_keep_no_weights_after_a_call(name):
    model = CustomModel(create_custom_run(name))
    model.create_stages()
    weights = [weight for stage in model.modules[1:-1] for weight in stage.layer._flat_weights]
    assert weights
    assert all(weight is None or weight.is_meta for weight in weights)


def test_fingerprint_covers_the_order_of_layers_without_parameters(monkeypatch):
    results, blocks = [], import_factory("test_custom_stages:BLOCKS")
    for classes in ([nn.ReLU, nn.Tanh], [nn.Tanh, nn.ReLU]):
        monkeypatch.setitem(blocks, "sparse", lambda classes=classes: [c() for c in classes])
        results.append(get_factory_fields.__wrapped__(create_custom_run("sparse")))
    assert results[0] != results[1]


def test_model_with_sliced_buffers_is_exported_and_is_a_valid_init_from(tmp_path):
    run = create_custom_run("sliced_buffers")
    layout = get_layout(run)
    weights = create_initial_weights(run, layout) / 2
    export_model(run, layout, weights, tmp_path)
    model, tensors = (
        create_plain_model("sliced_buffers", 0),
        load_file(tmp_path / "model.safetensors"),
    )
    assert tensors.keys() == model.state_dict().keys()
    assert torch.equal(tensors["1.offset"], model[1].offset)
    fine_tuning = create_custom_run("sliced_buffers", init_from=str(tmp_path))
    assert (create_initial_weights(fine_tuning, layout) == weights).all()


class VersionedLinear(nn.Linear):
    def get_extra_state(self):
        return {"version": 2}

    def set_extra_state(self, state):
        pass


def create_table():
    return torch.polar(torch.ones(WIDTH), torch.arange(float(WIDTH)))


def create_holder(**buffers):
    return [Function(lambda stage, hidden: hidden, **buffers)]


SPECIAL_STATES = {
    "conjugate": lambda: create_holder(inverse=create_table().conj()),
    "negation": lambda: create_holder(inverse=create_table().conj().imag),
    "shared_conjugate": lambda: create_holder(table=(x := create_table()), inverse=x.conj()),
    "complex128": lambda: create_holder(table=create_table().cdouble()),
    "sparse_buffer": lambda: create_holder(table=torch.eye(WIDTH).to_sparse()),
    "extra_state": lambda: [VersionedLinear(WIDTH, WIDTH)],
}


@pytest.mark.parametrize("name", SPECIAL_STATES)
def test_state_that_safetensors_cannot_store_is_exported(tmp_path, monkeypatch, caplog, name):
    monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", SPECIAL_STATES[name])
    monkeypatch.setitem(BLOCKS, "norm", SPECIAL_STATES[name])
    run = create_custom_run("norm")
    layout = create_engine(run).layout
    weights = create_initial_weights(run, layout) / 2
    export_model(run, layout, weights, tmp_path)
    model, path = create_plain_model("norm", 0), tmp_path / "model.safetensors"
    is_omitted = name in ("complex128", "sparse_buffer", "extra_state")
    assert ("strict=False" in caplog.text) == is_omitted
    if is_omitted or name == "negation":  # load_model refuses the slice.
        model.load_state_dict(load_file(path), strict=False)
    else:
        load_model(model, path)
    for key, parameter in model.named_parameters():
        assert (read_tensor(layout, weights, key) == parameter.detach().numpy()).all()
    for actual, expected in zip(model.buffers(), SPECIAL_STATES[name]()[0].buffers(), strict=True):
        assert torch.equal(actual.to_dense(), expected.to_dense())
    fine_tuning = create_custom_run("norm", init_from=str(tmp_path))
    assert (create_initial_weights(fine_tuning, layout) == weights).all()


def test_start_of_a_worker_keeps_the_buffers_of_one_factory_call(monkeypatch):
    stages, live_counts = weakref.WeakSet(), []

    def create_blocks():
        (stage,) = create_holder(mask=torch.ones(4))
        stage.bound_method = stage.forward  # Only the garbage collector frees this cycle.
        stages.add(stage)
        live_counts.append(len(stages))
        return [stage]

    monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", create_blocks)
    run = create_custom_run("norm")
    get_factory_fields.__wrapped__(run)
    sample_stages(run, needs_tolerances=False)
    create_engine(run)
    assert set(live_counts) == {1}


@pytest.mark.parametrize(("numerics_version", "is_compiled"), [(3, True), (4, False)])
def test_compiled_stage_runs_eagerly(monkeypatch, numerics_version, is_compiled):
    """After eight variants of a function, PyTorch runs further ones eagerly, with other bits."""
    graphs = []

    def record_graph(graph, inputs):
        graphs.append(graph)
        return graph

    def create_blocks():
        return [torch.compile(Function(lambda stage, hidden: hidden.sin()), backend=record_graph)]

    monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", create_blocks)
    CustomModel(
        replace(create_custom_run("norm"), numerics_version=numerics_version)
    ).create_stages()
    assert bool(graphs) == is_compiled


def test_plan_has_room_for_the_allowed_buffers_beside_the_meta_device(monkeypatch):
    def get_base_mib(buffer_mib):
        def create_blocks():
            return create_holder(mask=torch.ones(1).expand(buffer_mib << 18))

        monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", create_blocks)
        return create_engine(create_custom_run("norm")).base_bytes >> 20

    assert [get_base_mib(size) - get_base_mib(1) for size in (64, 160, 4096)] == [0, 90, 90]


def replace_blocks(monkeypatch, create_blocks, precision="full"):
    monkeypatch.setitem(import_factory("test_custom_stages:BLOCKS"), "norm", create_blocks)
    return create_custom_run("norm", precision)


@pytest.mark.parametrize("has_operands", [False, True])
def test_conditional_operator_has_the_gradient_of_an_if_statement(monkeypatch, has_operands):
    def call_statement(stage, hidden):
        return hidden + (stage.first(hidden) if hidden.sum() > 0 else stage.second(hidden))

    def call_operator(stage, hidden):
        if has_operands:
            branches = (lambda x: stage.first(x), lambda x: stage.second(x), (hidden,))
        else:
            branches = (lambda: stage.first(hidden), lambda: stage.second(hidden))
        return hidden + torch.cond(hidden.sum() > 0, *branches)

    def compute_results(function):
        layers = {name: nn.Linear(WIDTH, WIDTH) for name in ("first", "second")}
        run = replace_blocks(monkeypatch, lambda: [Function(function, **deepcopy(layers))])
        return np.concatenate(run_stages(run, create_weights(run)))

    expected = compute_results(call_statement)
    np.testing.assert_allclose(compute_results(call_operator), expected, rtol=1e-4, atol=1e-6)


def test_scan_operator_has_the_gradient_of_a_loop(monkeypatch):
    def call_loop(stage, hidden):
        states = [torch.zeros(WIDTH)]
        for row in hidden[0]:
            states.append(stage.linear(states[-1] + row).tanh())
        return hidden + torch.stack(states[1:])

    def call_operator(stage, hidden):
        def advance_state(state, row):
            state = stage.linear(state + row).tanh()
            return state, state.clone()

        return hidden + scan(advance_state, torch.zeros(WIDTH), hidden[0])[1]

    def compute_results(function):
        run = replace_blocks(
            monkeypatch, lambda: [Function(function, linear=nn.Linear(WIDTH, WIDTH))]
        )
        return np.concatenate(run_stages(run, create_weights(run)))

    expected = compute_results(call_loop)
    np.testing.assert_allclose(compute_results(call_operator), expected, rtol=1e-4, atol=1e-6)


def test_gradient_in_a_forward_pass_trains_like_its_formula(monkeypatch):
    def call_autograd(stage, hidden):
        energy = stage.linear(hidden).square().sum()
        return hidden - torch.autograd.grad(energy, hidden, create_graph=True)[0]

    def call_formula(stage, hidden):
        return hidden - 2 * stage.linear(hidden) @ stage.linear.weight

    def compute_results(function):
        run = replace_blocks(
            monkeypatch, lambda: [Function(function, linear=nn.Linear(WIDTH, WIDTH))]
        )
        return np.concatenate(run_stages(run, create_weights(run)))

    expected = compute_results(call_formula)
    np.testing.assert_allclose(compute_results(call_autograd), expected, rtol=1e-4, atol=1e-5)


def test_checks_do_not_exhaust_the_recompile_limit_of_a_full_graph(monkeypatch):
    def shift_values(stage, hidden):
        return stage.linear(hidden).roll(stage.shift, -1)

    def compute_sample(compile_block):
        def create_block(shift):
            block = Function(shift_values, shift=shift, linear=nn.Linear(WIDTH, WIDTH))
            return compile_block(block)

        run = replace_blocks(monkeypatch, lambda: map(create_block, range(5)), "mixed")
        return sample_stages(run, needs_tolerances=False)

    torch.compiler.reset()
    actual = compute_sample(lambda block: torch.compile(block, fullgraph=True, dynamic=False))
    torch.compiler.reset()
    assert actual == compute_sample(lambda block: block)


def test_compiled_function_in_a_backward_pass_runs_eagerly(monkeypatch):
    graphs, gradient_shapes = [], []
    scale_gradient = torch.compile(
        lambda gradient: gradient / 2, backend=lambda graph, _: graphs.append(graph) or graph
    )

    class ScaledGradient(torch.autograd.Function):
        @staticmethod
        def forward(context, hidden):
            return hidden.clone()

        @staticmethod
        def backward(context, gradient):
            gradient_shapes.append(gradient.shape)
            return scale_gradient(gradient)

    run = replace_blocks(monkeypatch, lambda: [Function(lambda _, h: ScaledGradient.apply(h))])
    create_initial_weights(run, create_engine(run).layout)
    sample_stages(run, needs_tolerances=False)
    hash_function(run)
    assert gradient_shapes
    assert not graphs


def test_mixed_run_plans_for_the_activations_of_its_fp32_sample(monkeypatch):
    copy_count = 1000

    def expand_activations(stage, hidden):
        return stage.linear(hidden).expand(copy_count, -1, -1).tanh().tanh().sum(0, keepdim=True)

    def create_blocks():
        return [Function(expand_activations, linear=nn.Linear(WIDTH, WIDTH))]

    full_bytes, mixed_bytes = (
        create_engine(replace_blocks(monkeypatch, create_blocks, precision))
        .stages[1]
        .memory.unplanned_bytes
        for precision in ("full", "mixed")
    )
    assert full_bytes > 2 * 4 * copy_count * CONTEXT_LENGTH * WIDTH
    assert mixed_bytes == pytest.approx(full_bytes, rel=0.01)


def test_required_safetensors_release_stores_complex64():
    """Releases before 0.7 raise KeyError in the export of such a buffer."""
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    requirements = {item.name: item for item in map(Requirement, project["dependencies"])}
    assert "0.6.2" not in requirements["safetensors"].specifier


def replace_scale_update(monkeypatch, update_scale, wrap_stage=lambda stage: stage):
    def apply_scale(stage, hidden):
        update_scale(stage.scale)
        return hidden * stage.scale

    def create_blocks():
        scale = nn.Parameter(torch.arange(float(WIDTH)))
        return [wrap_stage(Function(apply_scale, scale=scale))]

    return replace_blocks(monkeypatch, create_blocks)


CLAMPS = {
    "clip": lambda p: p.data.clip_(-100, 100),
    "slice": lambda p: p.data[1:].clamp_min_(-100),
    "out": lambda p: torch.clamp(p.data, max=100, out=p.data),
    "assignment": lambda p: setattr(p, "data", p.data.clamp(max=100)),
    "copy": lambda p: p.data.copy_(torch.minimum(p, torch.tensor(100.0))),
    "norm": lambda p: p.data[None].renorm_(2, 0, 1000),
    "indexed": lambda p: p.data.masked_fill_(p > 100, 100),
    "conditional": lambda p: p.max() > 100 and p.data.clamp_(max=100),
    "scaled": lambda p: p.data.mul_((1000 / p.data.norm()).clamp(max=1)),
}
INDIRECT_CLAMPS = ("indexed", "conditional", "scaled")


def clamp_and_restore(parameter):
    original = parameter.detach().clone()
    parameter.data.clamp_(max=100).copy_(original)


HARMLESS_WRITES = {
    "mask": lambda p: p.data.mul_(torch.arange(WIDTH) > 0),
    "padding": lambda p: p.data[0].zero_(),
    "assignment": lambda p: setattr(p, "data", p.data.contiguous()),
    "clamped_copy": lambda p: p.data.clone().clamp_(max=100),
    "restored": clamp_and_restore,
}


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=[INACTIVE_BOUND] if name in INDIRECT_CLAMPS else [])
        for name in CLAMPS
    ],
)
def test_clamp_of_a_parameter_within_its_bounds_is_refused(monkeypatch, name):
    run = replace_scale_update(monkeypatch, CLAMPS[name])
    with pytest.raises(InputError, match=r"modifies the parameter 1\.scale"):
        create_initial_weights(run, get_layout(run))


def test_clamp_of_a_parameter_in_a_compiled_stage_is_refused(monkeypatch):
    run = replace_scale_update(monkeypatch, CLAMPS["clip"], torch.compile)
    with pytest.raises(InputError, match=r"modifies the parameter 1\._orig_mod\.scale"):
        create_initial_weights(run, get_layout(run))


@pytest.mark.parametrize("name", HARMLESS_WRITES)
def test_write_that_does_not_change_the_training_is_accepted(monkeypatch, name):
    run = replace_scale_update(monkeypatch, HARMLESS_WRITES[name])
    create_initial_weights(run, get_layout(run))


def create_conditional_stage(has_operands=True):
    """With operands, it raises in the search for clamps."""

    def call_operator(stage, hidden):
        if has_operands:
            return torch.cond(hidden.sum() > 0, lambda x: stage.linear(x), torch.sin, (hidden,))
        return torch.cond(hidden.sum() > 0, lambda: stage.linear(hidden), lambda: 2 * hidden)

    return Function(call_operator, linear=nn.Linear(WIDTH, WIDTH))


@pytest.mark.parametrize("has_operands", [False, True])
def test_conditional_stage_keeps_its_results_after_the_search_for_clamps(monkeypatch, has_operands):
    run = replace_blocks(monkeypatch, lambda: [create_conditional_stage(has_operands)])
    expected = np.concatenate(run_stages(run, create_weights(run)))
    create_initial_weights(run, get_layout(run))
    assert np.array_equal(np.concatenate(run_stages(run, create_weights(run))), expected)


@INACTIVE_BOUND
def test_clamp_of_a_parameter_after_a_conditional_operator_is_refused(monkeypatch):
    run = replace_blocks(
        monkeypatch, lambda: [create_conditional_stage(), *create_bounded_scale(max=100)]
    )
    with pytest.raises(InputError, match=r"modifies the parameter 2\.scale"):
        create_initial_weights(run, get_layout(run))


def test_stored_run_with_a_clamp_stays_open_to_new_members(caplog):
    run = replace(create_custom_run("upper_bound"), numerics_version=5)
    create_initial_weights(run, get_layout(run))
    assert "modifies the parameter 1.scale" in caplog.text
