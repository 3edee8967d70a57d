"""The order of gradient chunks."""

from burstmesh.model.layout import Layout, TensorSpec


def test_gradient_chunks_are_in_emission_order_and_records_keep_theirs():
    tied, matrix = TensorSpec("tied", (3, 64)), TensorSpec("matrix", (3, 64))
    vector, norm = TensorSpec("vector", (64,)), TensorSpec("norm", (64,))
    layout = Layout([[tied], [matrix, vector], [norm, tied]], chunk_size=64)
    emitted = tuple(gradient.chunk and gradient.chunk.index for gradient in layout.gradient_chunks)
    assert emitted == (None, 0, 1, 2, 6, 4, 3, 5, 2, 1, 0)
    recorded = layout.convert_to_record_order(emitted)
    assert recorded == (None, 6, 2, 1, 0, 5, 4, 3, 2, 1, 0)
    assert layout.convert_from_record_order(recorded) == emitted
