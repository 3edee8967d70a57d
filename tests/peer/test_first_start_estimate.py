"""The smallest budget covers the temporary arrays of a custom model's check."""

from torch import nn

from burstmesh.model.engines import create_engine
from burstmesh.peer.memory_use import estimate_first_start_bytes
from tests.support.tasks import create_run

WIDTH, ROW_COUNT = 64, 65536


def create_stages(model, table_count=1):
    embedding = nn.Embedding(model.vocab_size, WIDTH)
    embedding.tables = nn.ParameterList(
        nn.Embedding(ROW_COUNT // table_count, WIDTH).weight for _ in range(table_count)
    )
    return [embedding, nn.Linear(WIDTH, model.vocab_size)]


def create_stages_with_four_tables(model):
    return create_stages(model, 4)


def estimate_bytes(factory_name):
    run = create_run("full", family="custom", factory=f"{__name__}:{factory_name}")
    return estimate_first_start_bytes(run, create_engine(run))


def test_one_large_parameter_needs_more_than_four_of_the_same_total_size():
    excess_bytes = estimate_bytes("create_stages") - estimate_bytes(
        "create_stages_with_four_tables"
    )
    assert excess_bytes >= 4 * WIDTH * ROW_COUNT // 2
