"""The checks accept and measure custom models that use autograd or the compiler themselves."""

import torch
from torch import nn

from burstmesh.model.engines import create_engine
from tests.support.runs import create_run, run_cli, write_run

COMPILED_SOURCE = """import torch
from torch import nn

torch._dynamo.config.cache_size_limit = 32

class Block(nn.Linear):
    def __init__(self, index):
        super().__init__(8, 8)
        self.index = index

    @torch.compile(fullgraph=True, backend="eager")
    def forward(self, hidden):
        return hidden + (hidden @ self.weight + self.bias) / (self.index + 1)

def create_stages(model):
    size = model.vocab_size
    return [nn.Embedding(size, 8), *map(Block, range(24)), nn.Linear(8, size)]
"""
REPEAT_COUNT = 4096


class GradientBlock(nn.Module):
    def forward(self, hidden):
        energy = (hidden[0] @ hidden[0].T).square().sum()
        return torch.autograd.grad(energy, hidden, create_graph=True)[0]


class CondBlock(nn.Module):
    def forward(self, hidden):
        def compute_mean(values):
            return values.repeat(REPEAT_COUNT, 1, 1).tanh().mean(0, keepdim=True)

        return torch.cond(hidden.isfinite().all(), compute_mean, compute_mean, (hidden,))


def create_gradient_stages(model):
    return [nn.Embedding(model.vocab_size, 8), GradientBlock(), nn.Linear(8, model.vocab_size)]


def create_cond_stages(model):
    return [nn.Embedding(model.vocab_size, 8), CondBlock(), nn.Linear(8, model.vocab_size)]


def measure_block(directory, factory_name):
    model = {"family": "custom", "factory": f"tests.model.test_custom_limits:{factory_name}"}
    return create_engine(create_run(directory, model=model)).stages[1].memory


def test_stage_may_compute_a_gradient_in_its_forward_pass(tmp_path):
    assert measure_block(tmp_path, "create_gradient_stages").output_size


def test_memory_plan_includes_the_branches_of_cond(tmp_path):
    memory = measure_block(tmp_path, "create_cond_stages")
    assert memory.unplanned_bytes >= 4 * REPEAT_COUNT * memory.output_size


def test_checks_do_not_exhaust_the_recompile_limit(tmp_path, monkeypatch):
    (tmp_path / "compiled_model.py").write_text(COMPILED_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    model = {"family": "custom", "factory": "compiled_model:create_stages"}
    run_path = write_run(tmp_path, model=model)
    run_cli("reference", run_path, "--dir", tmp_path / "run", "--processes", 1, "--until-step", 1)
