"""A task's gradient agrees with Hugging Face's when every matrix spans several chunks."""

import pytest

from burstmesh.model import layout as layout_module
from burstmesh.model.huggingface.export import export_model
from tests.support.kernels import compute_on_every_isa
from tests.support.oracle import compute_loss, load_pretrained
from tests.support.pretrained import CONFIGS, create_import_run, save_model
from tests.support.tasks import TaskRunner, create_run


def assert_gradient_agrees(directory, runner, gradient, model, tolerance):
    # Exporting the gradient as a model gives it Hugging Face's names and shapes.
    export_model(runner.run, runner.layout, gradient, directory)
    actual = load_pretrained(directory)
    (compute_loss(model, runner.tokens[:2]) / runner.tokens[:2, 1:].size).backward()
    for name, parameter in model.named_parameters():
        error = (actual.get_parameter(name) - parameter.grad).norm() / parameter.grad.norm()
        assert error < tolerance, name


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize(("precision", "tolerance"), [("full", 1e-5), ("mixed", 0.03)])
@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize("is_tied", [True, False])
def test_each_tensor_agrees(tmp_path, monkeypatch, engine, precision, tolerance, family, is_tied):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    run = create_run(precision, 2, engine=engine, family=family, layers=2, tie_embeddings=is_tied)
    runner = TaskRunner(run)
    (tmp_path / "weights").mkdir()
    export_model(run, runner.layout, runner.state.weights, tmp_path / "weights")
    model = load_pretrained(tmp_path / "weights")
    assert_gradient_agrees(tmp_path, runner, runner.compute_gradient([0, 1]), model, tolerance)


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize(("precision", "tolerance"), [("full", 2e-5), ("mixed", 0.1)])
@pytest.mark.parametrize(
    ("name", "has_bias"),
    [("llama3", False), ("llama3", True), ("qwen2", True), ("qwen3", False), ("qwen3", True)],
)
def test_llama_variant_agrees_with_equal_bits_on_every_isa(
    tmp_path, monkeypatch, engine, precision, tolerance, name, has_bias
):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    model = save_model(tmp_path / "pretrained", CONFIGS[name] | {"attention_bias": has_bias})
    runner = TaskRunner(create_import_run(tmp_path, precision, engine=engine))
    (gradient,) = compute_on_every_isa(lambda: [runner.compute_gradient([0, 1])])
    assert_gradient_agrees(tmp_path, runner, gradient, model, tolerance)
