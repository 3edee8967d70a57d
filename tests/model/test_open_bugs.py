"""Open bugs of exports and custom models. docs/known-issues.md has a row for each."""

import ctypes

import pytest
from torch import nn

from burstmesh.config.loader import load_run_config
from burstmesh.model.engines import create_engine
from tests.model import test_export_settings as chats
from tests.model.test_export import FINE_TUNING, export_run
from tests.support.custom_models import write_custom_run
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run

SCRATCH_BYTES = 32 << 20


class NativeBlock(nn.Module):
    def forward(self, hidden):
        libc = ctypes.CDLL(None)
        libc.malloc.restype = ctypes.c_void_p
        ctypes.memset(address := libc.malloc(SCRATCH_BYTES), 1, SCRATCH_BYTES)
        libc.free(ctypes.c_void_p(address))
        return hidden.tanh()


def create_native_stages(model):
    return [nn.Embedding(model.vocab_size, 8), NativeBlock(), nn.Linear(8, model.vocab_size)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no tracer sees a library's malloc")
def test_memory_plan_includes_a_custom_stages_native_allocations(tmp_path):
    model = {"family": "custom", "factory": "tests.model.test_open_bugs:create_native_stages"}
    memory = create_engine(create_run(tmp_path, model=model)).stages[1].memory
    assert memory.unplanned_bytes >= SCRATCH_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="closures are not searched")
def test_memory_plan_includes_a_table_that_a_closure_keeps(tmp_path, monkeypatch):
    def get_base_bytes(size):
        source = (
            "import numpy as np\n"
            f"activate = (lambda table: lambda x: x * len(table))(np.empty({size}, np.uint8))\n"
        )
        return create_engine(
            load_run_config(write_custom_run(tmp_path, monkeypatch, source))
        ).base_bytes

    assert get_base_bytes(200 << 20) > get_base_bytes(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 4 does not count text pairs")
def test_text_pairs_of_prepare_format_4_do_not_select_the_template(tmp_path):
    chats.save_tokenizer(tmp_path / "source")
    save_model(tmp_path / "source", CONFIGS["llama"] | {"vocab_size": chats.VOCAB_SIZE})
    chats.prepare_chats(tmp_path, chats.OWN_TEMPLATE)
    chats.prepare_records(tmp_path, "pairs", {"prompt": "A", "completion": "B"}, format="chat")
    chat = {"template": chats.BASE_TEMPLATE, "token_variables": {}, "stop_tokens": ["<turn>"]}
    chats.update_json(tmp_path / "pairs/prepare.json", version=4, chat_format=chat)
    data = {"files": None, "sources": chats.create_sources(chats=1, pairs=1)}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    assert chats.render_chats(output) == chats.render_chats(tmp_path / "templates")
