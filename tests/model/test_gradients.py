"""A task's gradient agrees with Hugging Face's when every matrix spans several chunks."""

import numpy as np
import pytest

from burstmesh.model import layout as layout_module
from burstmesh.model.huggingface import export_model
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.training.codec import unpack
from tests.support.oracle import compute_loss, load_pretrained
from tests.support.tasks import TaskRunner, create_run


@pytest.mark.parametrize("engine", ["native", "torch"])
@pytest.mark.parametrize(("precision", "tolerance"), [("full", 1e-5), ("mixed", 0.03)])
@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize("is_tied", [True, False])
def test_each_tensor_agrees(tmp_path, monkeypatch, engine, precision, tolerance, family, is_tied):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    run = create_run(precision, 2, engine=engine, family=family, layers=2, tie_embeddings=is_tied)
    runner = TaskRunner(run)
    layout = runner.layout
    sums = runner.run_task([0, 1]).sums
    gradient = np.zeros(layout.size, np.float32)
    for chunk, indices in zip(layout.chunks, layout.chunk_gradient_indices, strict=True):
        total = sum(unpack(sums[index], chunk.size) for index in indices)
        exponents = np.repeat(runner.state.get_exponents(chunk), BLOCK_SIZE)
        gradient[chunk.offset :][: chunk.size] = np.ldexp(total.astype(float), exponents)

    # Exporting the gradient as a model gives it Hugging Face's names and shapes.
    models = []
    for name, values in [("weights", runner.state.weights), ("gradient", gradient)]:
        (tmp_path / name).mkdir()
        export_model(run, layout, values, tmp_path / name)
        models.append(load_pretrained(tmp_path / name))
    (compute_loss(models[0], runner.tokens[:2]) / runner.tokens[:2, 1:].size).backward()
    for name, parameter in models[0].named_parameters():
        error = (models[1].get_parameter(name) - parameter.grad).norm() / parameter.grad.norm()
        assert error < tolerance, name
