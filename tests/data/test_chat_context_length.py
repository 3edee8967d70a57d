"""A source that an amendment adds is checked at the context length of its first step."""

from pathlib import Path

import numpy as np

from burstmesh.data.corpus import open_corpus
from tests.data.test_chats import generate_chats, prepare_records, tokenizer, wrap_messages
from tests.support.runs import create_run, run_cli, write_run

__all__ = ["tokenizer"]


def get_settings(pattern, context_length):
    source = {"name": "added", "files": [pattern], "weight": 1}
    change = {"model": {"context_length": context_length}, "data": {"sources": [source]}}
    model = {"family": "llama", "vocab_size": 273, "context_length": 512}
    return {"model": model, "amendments": [{"from_step": 3, **change}]}


def test_divided_conversations_are_counted_at_the_new_length(caplog):
    conversations = prepare_records(wrap_messages(generate_chats(100)))
    run = create_run(Path.cwd(), **get_settings("chats/train-*", 64))
    open_corpus(run, Path("manifest.bin"), is_new_run=True).pin_amendments(run.amendments, (), 0)
    long_count = sum(len(ids) > 65 for ids, _ in conversations)
    assert f"{long_count} of 100 conversations exceed model.context_length = 64" in caplog.text


def test_source_may_be_shorter_than_the_first_context_length():
    np.random.default_rng(0).integers(0, 256, 200).astype("<u2").tofile("short.bin")
    run_path = write_run(Path.cwd(), **get_settings("short.bin", 64))
    output = run_cli("manifest", run_path, "--output", "manifest.bin").stdout
    assert "source added: 200 tokens, 3 sequences" in output
