"""Cases whose shards have unequal numbers of targets or unequal costs."""

import argparse
import json
import random
import subprocess
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from benchmarks.cliffs.hosts import HostSettings
from benchmarks.cliffs.mesh import Measurement, MeshSettings, draw_tokens, run_mesh
from benchmarks.cliffs.outcome import Outcome, compare_steps
from benchmarks.machines.records import create_empty_directory

WORD_COUNT = 300
CHAT_WORDS = 480
CHAT_COUNT = 4000


def measure_unequal_masks(arguments: argparse.Namespace) -> Outcome:
    """Of chats with one length, a fifth have answers of 400 words, and the rest of one word."""
    directory = create_empty_directory(arguments.directory / "cliffs-chats")
    generator = random.Random(0)
    words = ["".join(generator.choices("abcdefghijklmnop", k=4)) for _ in range(WORD_COUNT)]
    weights = [1 / (rank + 1) for rank in range(WORD_COUNT)]

    def draw_text(word_count: int) -> str:
        return "".join(f" {word}" for word in generator.choices(words, weights, k=word_count))

    def prepare_records(name: str, records: Iterable[dict[str, str]], *options: str) -> None:
        path = directory / f"{name}.jsonl"
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        command = [arguments.python, "-m", "burstmesh", "prepare", path, *options]
        subprocess.run([*command, f"--output={directory / name}"], check=True, capture_output=True)

    def measure_chats(name: str, draw_answer_words: Callable[[], int]) -> Measurement:
        counts = (draw_answer_words() for _ in range(CHAT_COUNT))
        chats = ({"prompt": draw_text(CHAT_WORDS - n), "completion": draw_text(n)} for n in counts)
        prepare_records(name, chats, "--format=chat", f"--tokenizer={directory}/text")
        data = {"files": [f"{directory}/{name}/train-*.npy"]}
        settings = MeshSettings(host_counts=(4, 4), data=data, warm_up_steps=4)
        with run_mesh(arguments, settings) as mesh:
            return mesh.measure_steps(name, 8)

    prepare_records("text", ({"text": draw_text(400)} for _ in range(500)), "--vocab-size=1000")
    control = measure_chats("equal", lambda: 100)
    result = measure_chats("unequal", lambda: 400 if generator.random() < 0.2 else 1)
    return compare_steps(control, result, 1.0)


def measure_long_documents(arguments: argparse.Namespace) -> Outcome:
    """With document masks, a fifth of the shards are one document, and cost several times more.

    The share is that of the hosts' used capacity.
    """

    def measure_documents(name: str, lengths: Sequence[int]) -> Measurement:
        tokens, path = draw_tokens(sum(lengths)), arguments.directory / f"cliffs-{name}.bin"
        tokens[np.cumsum(lengths) - 1] = 0
        tokens.tofile(path)
        data = {"files": [str(path)], "dtype": "uint16"}
        settings = MeshSettings(
            host=HostSettings(worker_memory="320MiB"),
            warm_up_steps=4,
            sequences=32,
            model={"family": "llama", "width": 64, "context_length": 4096},
            data=data | {"document_masking": True, "separator_token_id": 0},
        )
        with run_mesh(arguments, settings) as mesh:
            return mesh.measure_steps(name, 12)

    control = measure_documents("equal", [1024] * 8000)
    result = measure_documents("unequal", ([128] * 1280 + [40960]) * 40)
    return Outcome(result.used_fraction / control.used_fraction, 1.0)
