"""Open bugs of exports and custom models. docs/known-issues.md has a row for each."""

import ctypes
import json

import pytest
import transformers
from tokenizers import processors
from torch import nn

from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.model.engines import create_engine
from tests.model.test_export import FINE_TUNING, export_run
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


@pytest.mark.skipif(transformers.__version__.startswith("4."), reason="version 4 applies the key")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="transformers 5 ignores the key")
def test_export_of_a_base_with_a_contradictory_add_bos_token_has_its_first_token(tmp_path):
    save_model(source := tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 300})
    tokenizer = train_tokenizer(["The barge left the quay."], 270)
    tokenizer.add_special_tokens(["<unk>", "<s>", "</s>"])
    tokenizer.model.byte_fallback = True
    special_tokens = [("<s>", bos_id := tokenizer.token_to_id("<s>"))]
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", None, special_tokens)
    tokenizer.save(str(source / "tokenizer.json"))
    config = {"tokenizer_class": "LlamaTokenizer", "add_bos_token": False}
    (source / "tokenizer_config.json").write_text(json.dumps(config))
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    expected, exported = map(transformers.AutoTokenizer.from_pretrained, (source, output))
    assert (bos_id in exported.encode("quay")) == (bos_id in expected.encode("quay"))
