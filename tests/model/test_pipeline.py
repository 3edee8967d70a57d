"""From text to `pipeline("text-generation")`: the trained ids, logits and separator.

`make test-export` sets TRANSFORMERS4_PYTHON. That adds transformers 4, and the Hub's tokenizers.
"""

import json
import os
import re
import subprocess
import sys

import numpy as np
import pytest
import tomli_w
import transformers
from tokenizers import normalizers, pre_tokenizers

from burstmesh.data.tokenizer import load_tokenizer, train_tokenizer
from burstmesh.storage.reader import StoredRun
from tests.model.test_export import FINE_TUNING, export_run
from tests.support import pipeline_probe
from tests.support.pretrained import CONFIGS, LLAMA3_SCALING, compute_logits, save_model
from tests.support.runs import create_run, run_cli

TRANSFORMERS4_PYTHON = os.environ.get("TRANSFORMERS4_PYTHON")
PROMPT = "The barge left"
DOCUMENT = f"{PROMPT} quay nine at dawn."
IRREGULAR_TEXT = "It's 12345 cafe\u0301s,  naïve  東京 🙂\n\n\tif x<=0: return"
SHAPE = {"layers": 1, "width": 32, "heads": 2, "context_length": 48}
SCALING = {key: value for key, value in LLAMA3_SCALING.items() if key != "rope_type"}
MODELS = {"gpt2": {"family": "gpt2"}, "llama": {"family": "llama", "tie_embeddings": True}}
QWEN2_BIASES = {"family": "llama", "attention_bias": True, "attention_output_bias": False}
VARIANTS = {
    "llama3": {"family": "llama", "head_dim": 24, "rope_scaling": SCALING, "rope_theta": 300.0},
    "qwen2": QWEN2_BIASES,
    "qwen3": QWEN2_BIASES | {"qk_norm": True, "head_dim": 24},
}
HUB_TOKENIZERS = [
    "openai-community/gpt2",
    "HuggingFaceTB/SmolLM2-135M-Instruct",  # Its eos_token ends a turn, not a document.
    "FacebookAI/xlm-roberta-base",  # Unigram, with special tokens around each text.
]
needs_hub = pytest.mark.skipif(not TRANSFORMERS4_PYTHON, reason="run `make test-export`")


def prepare_documents(directory, documents, *options):
    """Return the printed tables of the run config, and the tokens."""
    path = directory.with_suffix(".jsonl")
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in documents))
    result = run_cli("prepare", path, *options, "--held-out-fraction", 0, "--output", directory)
    return result.stdout, np.load(directory / "train-000000.npy").tolist()


@pytest.mark.parametrize(
    ("options", "models"),
    [
        (["--vocab-size", 300], MODELS | VARIANTS),
        *(pytest.param(["--tokenizer", name], MODELS, marks=needs_hub) for name in HUB_TOKENIZERS),
    ],
    ids=["own", *HUB_TOKENIZERS],
)
def test_pipeline_gives_the_trained_ids_and_logits_and_stops(tmp_path, options, models):
    tables, tokens = prepare_documents(tmp_path / "corpus", [DOCUMENT] * 200, *options)
    document_ids = tokens[: len(tokens) // 200]
    _, text_ids = prepare_documents(
        tmp_path / "text", [IRREGULAR_TEXT], "--tokenizer", tmp_path / "corpus"
    )
    assert document_ids[-1] == text_ids.pop()
    expected_logits = {}
    for name, model in models.items():
        settings = {
            "steps": 80,
            "precision": "full",
            "batch": {"sequences": 2},
            "optimizer": {"learning_rate": 0.01, "warmup_steps": 10},
            "model": SHAPE | model | {"vocab_size": int(re.search(r"size = (\d+)", tables)[1])},
        }
        (tmp_path / "run.toml").write_text(tomli_w.dumps(settings) + tables)
        directory = tmp_path / f"{name}-run"
        run_cli("reference", tmp_path / "run.toml", "--dir", directory, "--processes", 1)
        run_cli("export", directory, "--output", tmp_path / name)
        state = StoredRun(directory).restore_kept_state().state
        expected_logits[name] = compute_logits(state, np.array(tokens[:49]))

    for python, major_version in ((sys.executable, 5), (TRANSFORMERS4_PYTHON, 4)):
        if not python:
            continue
        command = [python, "-P", pipeline_probe.__file__, PROMPT, IRREGULAR_TEXT, *models]
        output = subprocess.check_output(command, cwd=tmp_path)
        for name, result in zip(models, json.loads(output), strict=True):
            assert result["major_version"] == major_version
            assert result["text_ids"] == text_ids, name
            assert result["generated_ids"] == document_ids, name
            assert result["generated_text"] == DOCUMENT, name
            prompt_length = len(result["prompt_ids"])
            assert 3 <= prompt_length < len(document_ids) - 3
            logits = np.load(tmp_path / f"{name}-logits.npy")
            np.testing.assert_allclose(logits, expected_logits[name][:prompt_length], atol=2e-4)


@pytest.mark.parametrize("name", ["gpt2", "llama"])
@pytest.mark.parametrize(
    "python", [sys.executable, pytest.param(TRANSFORMERS4_PYTHON, marks=needs_hub)], ids=["5", "4"]
)
def test_base_that_transformers_5_saved_gives_the_ids_of_its_file(tmp_path, python, name):
    backend = train_tokenizer([IRREGULAR_TEXT], 290)
    backend.normalizer = normalizers.NFKC()
    backend.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="<|endoftext|>", extra_special_tokens=["<tool>"]
    ).save_pretrained(tmp_path / "source")
    save_model(tmp_path / "source", CONFIGS[name] | {"vocab_size": 300})
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    program = (
        "import sys, transformers\n"
        "print(transformers.AutoTokenizer.from_pretrained('.').encode(sys.argv[1]))"
    )
    text = f"{IRREGULAR_TEXT}<tool>"
    actual_ids = json.loads(
        subprocess.check_output([python, "-P", "-c", program, text], cwd=output)
    )
    assert actual_ids == load_tokenizer(str(tmp_path / "source")).encode(text).ids
