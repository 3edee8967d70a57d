"""`generate` agrees with transformers, and runs without PyTorch."""

import sys

import numpy as np
import pytest
import torch
import transformers

from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from burstmesh.generation import decoder
from burstmesh.generation.text import Sampling, _decode_pieces, generate_text, sample_token
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from tests.support import runs
from tests.support.oracle import load_pretrained
from tests.support.pretrained import CONFIGS, create_import_run, save_model
from tests.support.runs import run_cli, write_run

WITHOUT_TORCH = (
    "import sys; sys.modules.update(torch=None, transformers=None); "
    "from burstmesh.cli.main import main; main()"
)
GREEDY = Sampling(max_tokens=100, temperature=0, top_k=0, seed=None)


@pytest.mark.parametrize("name", CONFIGS)
def test_logits_of_a_prompt_and_of_each_later_token_are_those_of_transformers(
    tmp_path, monkeypatch, name
):
    monkeypatch.setattr(decoder, "MAX_BATCH_TOKENS", 5)
    model = save_model(tmp_path / "pretrained", CONFIGS[name])
    run = create_import_run(tmp_path, context_length=32)
    layout = get_layout(run)
    native = decoder.Decoder(run.model, layout, create_initial_weights(run, layout))
    ids = np.random.default_rng(0).integers(101, size=32).tolist()
    actual = [native.append_tokens(piece) for piece in [ids[:13], *([i] for i in ids[13:])]]
    with torch.no_grad():
        expected = model(torch.tensor([ids])).logits[0, 12:].numpy()
    np.testing.assert_allclose(actual, expected, atol=1e-4)
    assert native.is_full


def test_samples_follow_the_distribution_of_the_top_logits_at_the_temperature():
    logits, generator = np.float32([0, 2, -1, 1]), np.random.default_rng(0)
    sampling = Sampling(max_tokens=1, temperature=2.0, top_k=3, seed=None)
    counts = np.bincount([sample_token(logits, sampling, generator) for _ in range(8000)])
    weights = np.exp(logits / 2) * [1, 1, 0, 1]
    np.testing.assert_allclose(counts / 8000, weights / weights.sum(), atol=0.02)
    with pytest.raises(InputError, match="not finite"):
        sample_token(logits * np.nan, sampling, generator)


def test_character_of_several_tokens_is_printed_whole():
    tokenizer = train_tokenizer(["a"], 257)
    prompt_ids, ids = (tokenizer.encode(text).ids for text in ("é", " 東京"))
    assert list(_decode_pieces(tokenizer, prompt_ids, iter(ids))) == [" ", "東", "京", ""]


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trained")
    lines = (f'{{"text": "Item {index} has the size {index % 7}."}}\n' for index in range(2000))
    (directory / "text.jsonl").write_text("".join(lines))
    options = ("--vocab-size", 280, "--output", directory / "tokens")
    assert "llama.cpp" in run_cli("prepare", directory / "text.jsonl", *options).stderr
    data = {"files": ["tokens/train-*.npy"], "dtype": None}
    model = {"family": "llama", "vocab_size": 320, "context_length": 24}
    run_path = write_run(directory, steps=40, data=data, model=model)
    run_cli("reference", run_path, "--dir", directory / "run", "--processes", 1)
    return directory / "run"


@pytest.mark.parametrize("step", [16, 40])
def test_command_prints_the_greedy_text_of_the_export_without_pytorch(
    trained, tmp_path, monkeypatch, step
):
    run_cli("export", trained, "--step", step, "--output", tmp_path / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "model")
    ids = tokenizer("Item 12", return_tensors="pt").input_ids
    output = load_pretrained(tmp_path / "model").generate(ids, max_new_tokens=15, do_sample=False)
    monkeypatch.setattr(runs, "CLI_COMMAND", (sys.executable, "-c", WITHOUT_TORCH))
    options = ("--step", step, "--temperature", 0, "--max-tokens", 15)
    text = run_cli("generate", trained, "--prompt", "Item 12", *options).stdout
    assert text == tokenizer.decode(output[0], skip_special_tokens=True) + "\n" != "Item 12\n"
    assert step < 40 or output[0, -1] == tokenizer.eos_token_id


def test_seed_repeats_a_text_that_ends_at_the_context_length(trained, caplog):
    def sample_text(seed):
        sampling = Sampling(max_tokens=100, temperature=100, top_k=0, seed=seed)
        return "".join(generate_text(trained, None, "", sampling, None))

    assert sample_text(1) == sample_text(1) != sample_text(2)
    assert "stopping at model.context_length = 24" in caplog.text


def test_character_outside_the_output_encoding_is_replaced(trained):
    environment = {"PYTHONIOENCODING": "ascii"}
    result = run_cli("generate", trained, "--prompt", "Item \u65e5", environment=environment)
    assert result.stdout.startswith("Item ?")


def test_bad_input_names_its_cause(trained, tmp_path):
    for step, prompt, tokenizer, message in [
        (7, "a", None, "does not keep step 7"),
        (None, "é" * 20, None, "--prompt has 40 tokens"),
        (None, "a", str(tmp_path / "absent.json"), "absent.json"),
    ]:
        with pytest.raises(InputError, match=message):
            list(generate_text(trained, step, prompt, GREEDY, tokenizer))
    run_cli("reference", write_run(tmp_path, steps=1), "--dir", tmp_path / "run", "--processes", 1)
    assert "--tokenizer" in run_cli("generate", tmp_path / "run", expected_status=2).stderr
