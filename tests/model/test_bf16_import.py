"""It needs no PyTorch, so `.ci/check-package` runs it with the oldest allowed safetensors."""

import ml_dtypes
import numpy as np
from safetensors.numpy import load_file, save_file

from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface.checkpoint import import_weights
from burstmesh.model.huggingface.export import export_model
from burstmesh.model.initial_weights import create_initial_weights
from tests.support.runs import create_run


def test_bf16_checkpoint_is_imported_exactly(tmp_path):
    run = create_run(tmp_path)
    weights = create_initial_weights(run, layout := get_layout(run))
    (source := tmp_path / "pretrained").mkdir()
    export_model(run, layout, weights, source)
    tensors = load_file(path := source / "model.safetensors")
    save_file({name: values.astype(ml_dtypes.bfloat16) for name, values in tensors.items()}, path)
    expected = weights.astype(ml_dtypes.bfloat16).astype(np.float32)
    assert not np.array_equal(expected, weights)
    np.testing.assert_array_equal(import_weights(run.model, layout, str(source)), expected)
