from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM

from tests.support.runs import run_cli, write_run

ENVIRONMENT = {"PYTHONPATH": str(Path(__file__).parents[2] / "examples/custom_model")}


@pytest.mark.parametrize(
    "model",
    [{"family": "gpt2"}, {"family": "custom", "factory": "gated_convolution:create_stages"}],
)
def test_bfloat16_export_is_the_rounded_float32_export(tmp_path, model):
    path = write_run(tmp_path, steps=1, model=model)
    run_cli("reference", path, "--dir", tmp_path / "run", "--processes", 1, environment=ENVIRONMENT)
    tensors = {}
    for dtype in ("float32", "bfloat16"):
        options = ["--output", tmp_path / dtype, "--dtype", dtype]
        run_cli("export", tmp_path / "run", *options, environment=ENVIRONMENT)
        tensors[dtype] = load_file(tmp_path / dtype / "model.safetensors")
    expected = {name: values.bfloat16() for name, values in tensors["float32"].items()}
    torch.testing.assert_close(tensors["bfloat16"], expected, rtol=0, atol=0)
    if model["family"] != "custom":
        loaded = AutoModelForCausalLM.from_pretrained(tmp_path / "bfloat16", dtype="auto")
        assert loaded.dtype == torch.bfloat16
        run_cli("export", tmp_path / "run", *options[:3], "int8", expected_status=2)


def test_weights_that_are_not_finite_are_refused(tmp_path):
    overflow = {"from_step": 2, "optimizer": {"learning_rate": 1e29, "weight_decay": 1e29}}
    path, directory = write_run(tmp_path, steps=2, amendments=[overflow]), tmp_path / "run"
    run_cli("reference", path, "--dir", directory, "--processes", 1)
    result = run_cli("export", directory, "--output", tmp_path / "model", expected_status=2)
    assert "is not finite after step 2; export an earlier kept step" in result.stderr
    assert not (tmp_path / "model").exists()
