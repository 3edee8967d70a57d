import msgspec
import numpy as np
import pytest
from blake3 import blake3

from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.tensors import read_tensor, write_tensor
from tests.support.tasks import create_run


def test_bits_are_pinned_and_depend_on_the_seed():
    run = create_run()
    layout = get_layout(run)
    weights = create_initial_weights(run, layout)
    assert blake3(weights.tobytes()).hexdigest(8) == "1bda9e6d30b516c9"
    other = create_initial_weights(msgspec.structs.replace(run, seed=2), layout)
    assert not np.array_equal(weights, other)


@pytest.mark.parametrize(("family", "residual_deviation"), [("gpt2", 0.01), ("llama", 0.02)])
def test_scales_follow_the_family_and_padding_is_zero(family, residual_deviation):
    run = create_run(family=family, layers=2, width=200, ffn_width=301, vocab_size=7001)
    layout = get_layout(run)
    weights = create_initial_weights(run, layout)
    for name, tensor in layout.tensors.items():
        values = read_tensor(layout, weights, name)
        if tensor.is_matrix:
            is_residual = "attention_output" in name or "ffn_down" in name
            assert values.std() == pytest.approx(residual_deviation if is_residual else 0.02, 0.05)
            assert abs(values.mean()) < 5 * 0.02 / values.size**0.5
            assert len(np.unique(values, axis=0)) == tensor.row_count
        else:
            assert (values == name.endswith(".weight")).all()
        write_tensor(layout, weights, name, np.zeros_like(values))
    assert not weights.any()
