"""The memory plan has what a custom model's import and first calls keep resident."""

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.model.engines import create_engine, get_layout
from tests.support.custom_models import write_custom_run

TABLE_BYTES = 400 << 20


def create_table_run(directory, monkeypatch, table, call="get_table"):
    source = (
        "import functools, numpy as np, torch\n"
        f"get_table = functools.cache(lambda: {table})\n"
        f"activate = (lambda call: lambda x: x * len(call()))({call})\n"
    )
    return load_run_config(write_custom_run(directory, monkeypatch, source))


@pytest.mark.parametrize("call", ["get_table", "(lambda table: lambda: table)(get_table())"])
def test_memory_plan_includes_a_table_that_a_cache_or_closure_keeps(tmp_path, monkeypatch, call):
    expected_bytes = create_engine(create_table_run(tmp_path, monkeypatch, "[1]")).base_bytes
    table = f"torch.from_numpy(np.ones({TABLE_BYTES}, np.uint8))"
    run = create_table_run(tmp_path, monkeypatch, table, call)
    base_bytes = create_engine(run).base_bytes
    assert base_bytes >= expected_bytes + TABLE_BYTES - (240 << 20)  # Less the allowances.
    assert create_engine(run).base_bytes == base_bytes


def test_untouched_table_is_not_in_the_memory_plan(tmp_path, monkeypatch):
    tables = ("[1]", f"np.zeros({TABLE_BYTES}, np.uint8)")
    runs = (create_table_run(tmp_path, monkeypatch, table) for table in tables)
    assert len({create_engine(run).base_bytes for run in runs}) == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the engine's calls are measured"
)
def test_memory_plan_includes_a_table_that_the_caller_has_filled(tmp_path, monkeypatch):
    expected_bytes = create_engine(create_table_run(tmp_path, monkeypatch, "[1]")).base_bytes
    table = f"np.ones({TABLE_BYTES}, np.uint8)"
    get_layout(
        run := create_table_run(tmp_path, monkeypatch, table, "len(get_table()) and get_table")
    )
    assert create_engine(run).base_bytes > expected_bytes
