"""The sample of a custom model's function tolerates other kernels, but no other setting."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
import torch
from torch import nn

from burstmesh.model import function_sample
from burstmesh.model.function_sample import (
    FunctionSample,
    StageSample,
    compare_handshake_sample,
    describe_function_change,
    encode_handshake_sample,
    get_function_sample,
)
from burstmesh.model.pytorch.custom_sample import sample_stages
from tests.support.tasks import create_run

WIDTH, CONTEXT_LENGTH = 128, 256
SETTINGS = {"attention_scale": 0.125, "rotary_base": 1e4, "logit_scale": 1.0}
SETTINGS |= {"balance_weight": 1e-6, "gate_rate": 1.0, "max_gradient": 0.5}


class Attention(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        self.qkv, self.dtype = nn.Linear(WIDTH, 3 * WIDTH), dtype
        frequencies = SETTINGS["rotary_base"] ** -(torch.arange(WIDTH) / WIDTH)
        self.table = (8 * torch.arange(CONTEXT_LENGTH)[:, None] * frequencies).cos()

    def forward(self, hidden):
        projections = self.qkv(hidden * self.table)[None].to(self.dtype).chunk(3, -1)
        attend, scale = nn.functional.scaled_dot_product_attention, SETTINGS["attention_scale"]
        return hidden + attend(*projections, is_causal=True, scale=scale)[0]


class AuxiliaryLoss(torch.autograd.Function):
    @staticmethod
    def forward(context, hidden, loss):
        return hidden.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient, torch.tensor(SETTINGS["balance_weight"])


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.experts = nn.Linear(WIDTH, 16), nn.Linear(WIDTH, 16 * WIDTH)

    def forward(self, hidden):
        scores = self.router(hidden)
        selection = nn.functional.one_hot(scores.argmax(-1), 16)
        outputs = (self.experts(hidden).unflatten(-1, (16, -1)) * selection[..., None]).sum(-2)
        return AuxiliaryLoss.apply(outputs, scores.float().softmax(-1).mean(1).square().sum())


class GatedLayers(nn.Sequential):
    """Its settings change only gradients, and `gate_rate` only that of 1 of 33,025 values."""

    def __init__(self):
        super().__init__(nn.Linear(WIDTH, WIDTH), nn.GELU(), nn.Linear(WIDTH, WIDTH))
        self.gate = nn.Parameter(torch.ones(()))

    def forward(self, hidden):
        gate = self.gate.detach() + (self.gate - self.gate.detach()) * SETTINGS["gate_rate"]
        outputs, limit = super().forward(hidden) * gate, SETTINGS["max_gradient"]
        outputs.register_hook(lambda gradient: gradient.clamp(-limit, limit))
        return outputs


class QuantizedLinear(nn.Linear):
    def forward(self, hidden):
        return super().forward((hidden * 127).round() / 127)


class MaskedHead(nn.Linear):
    def forward(self, hidden):
        logits = super().forward(hidden) * SETTINGS["logit_scale"]
        return logits.masked_fill(torch.arange(self.out_features) == 3, -1e9)


def create_stages(model):
    return [
        nn.Embedding(model.vocab_size, WIDTH),
        Attention(torch.float32),
        Attention(torch.bfloat16),
        Experts(),
        nn.Sequential(*(QuantizedLinear(WIDTH, WIDTH) for _ in range(4))),
        GatedLayers(),
        nn.TransformerEncoderLayer(WIDTH, 4, 2 * WIDTH, batch_first=True),
        MaskedHead(WIDTH, model.vocab_size),
    ]


def create_sampled_run():
    factory = "tests.model.test_function_sample:create_stages"
    return create_run("mixed", family="custom", factory=factory, context_length=CONTEXT_LENGTH)


def test_sample_tolerates_the_kernels_of_another_instruction_set():
    program = (
        "from tests.model.test_function_sample import *\n"
        "print(msgspec.json.encode(get_function_sample(create_sampled_run())).decode())"
    )
    variables = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE"}
    variables |= {"ONEDNN_MAX_CPU_ISA": "SSE41", "OMP_NUM_THREADS": "2"}
    output = subprocess.check_output(
        [sys.executable, "-c", program], cwd=Path(__file__).parents[2], env=os.environ | variables
    )
    other_sample = msgspec.json.decode(output, type=FunctionSample)
    assert all(stage.values for stage in other_sample)
    assert describe_function_change(create_sampled_run(), other_sample) is None


@pytest.mark.parametrize(
    ("name", "index"), [("attention_scale", 1), ("rotary_base", 1), ("logit_scale", 7)]
)
def test_sample_names_the_stage_whose_setting_differs(monkeypatch, name, index):
    expected = get_function_sample(run := create_sampled_run())
    monkeypatch.setitem(SETTINGS, name, SETTINGS[name] * 1.1)
    assert describe_function_change(run, expected).startswith(f"stage {index} ")


@pytest.mark.parametrize(
    ("name", "index"), [("balance_weight", 3), ("gate_rate", 5), ("max_gradient", 5)]
)
def test_sample_names_the_stage_whose_gradient_differs(monkeypatch, name, index):
    expected = get_function_sample(run := create_sampled_run())
    monkeypatch.setitem(SETTINGS, name, SETTINGS[name] * 1.1)
    change = describe_function_change(run, expected)
    assert change.startswith(f"stage {index} ") and "another gradient" in change


def test_failed_backward_pass_is_no_difference_and_hides_no_other(monkeypatch):
    def fail_allocation(*arguments):
        raise RuntimeError("DefaultCPUAllocator: can't allocate memory")

    expected = get_function_sample(run := create_sampled_run())
    monkeypatch.setattr(AuxiliaryLoss, "backward", fail_allocation)
    actual = sample_stages(run, needs_tolerances=False)
    assert sum(not result.values for result in actual) == 2
    assert describe_function_change(run, expected, actual) is None
    monkeypatch.setitem(SETTINGS, "gate_rate", 2.0)
    assert describe_function_change(run, expected).startswith("stage 5 ")


def create_repeated_stages(model):
    blocks = [nn.LeakyReLU(0.1) for _ in range(model.layers)]
    scale = SETTINGS["gate_rate"]
    blocks[-1].register_full_backward_hook(lambda module, inputs, _: (inputs[0] * scale,))
    return [nn.Embedding(model.vocab_size, 8), *blocks, nn.Linear(8, model.vocab_size)]


def test_last_of_many_stages_is_compared_within_the_size_of_a_message(monkeypatch):
    factory = "tests.model.test_function_sample:create_repeated_stages"
    expected = get_function_sample(run := create_run(family="custom", factory=factory, layers=700))
    assert len(msgspec.msgpack.encode(expected)) < 0.9 * (1 << 20)
    monkeypatch.setitem(SETTINGS, "gate_rate", 1.1)
    assert describe_function_change(run, expected).startswith("stage 700 ")


@pytest.mark.parametrize("stage_count", [3, 100, 5000])
def test_handshake_sample_is_bounded_and_validated(monkeypatch, stage_count):
    def use_sample(value):
        sample = (StageSample((value,) * 64, 0.01),) * stage_count
        monkeypatch.setattr(function_sample, "get_function_sample", lambda run: sample)

    run = create_sampled_run()
    use_sample(1.0)
    assert len(content := encode_handshake_sample(run)) <= 30 << 10
    use_sample(1.001)
    assert compare_handshake_sample(run, content) is None
    assert all("malformed" in compare_handshake_sample(run, bad) for bad in (b"", content[:-1]))
    use_sample(1.1)
    assert compare_handshake_sample(run, content).startswith("stage 0 ")
