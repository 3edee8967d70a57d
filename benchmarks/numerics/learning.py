"""Trains one model and prints its held-out loss, as Hugging Face's float32 model computes it.

    python -m benchmarks.numerics.learning CORPUS_DIRECTORY TRAINER [--model NAME] [--seed N]

`pytorch` is a plain fp32 loop with its own initialization, sampling and optimizer, and
`pytorch-bf16` adds autocast. The other trainers are the reference run in that precision.
"""

import argparse
import json
import math
import sys
import tempfile
import time
from pathlib import Path
from typing import get_args

import numpy as np
import tomli_w
import torch
from transformers import AutoConfig, AutoModelForCausalLM

from burstmesh.config.loader import load_run_config
from burstmesh.config.run import Precision
from burstmesh.data.corpus import open_corpus
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface.export import export_model
from burstmesh.reference.shard_processes import ShardProcesses
from burstmesh.reference.trainer import LocalTrainer
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.record import ChainHead

HELD_OUT_SEQUENCES = 256
_TINY = {"layers": 4, "width": 128, "heads": 4, "vocab_size": 50257, "context_length": 128}
_30M = {"layers": 8, "width": 512, "heads": 8, "vocab_size": 10240, "context_length": 512}
_LLAMA = {"family": "llama", "kv_heads": 4, "ffn_width": 1536, "tie_embeddings": True}
EXPERIMENTS = {
    "tiny": ({"family": "gpt2", **_TINY}, 500, 16, 2e-3),
    "gpt2-30m": ({"family": "gpt2", **_30M}, 600, 16, 1e-3),
    "llama-30m": (_LLAMA | _30M, 600, 16, 1e-3),
    "smollm2": (
        {"init_from": "HuggingFaceTB/SmolLM2-135M-Instruct", "context_length": 256},
        100,
        8,
        2e-4,
    ),
}
"""The model, the steps, the sequences of a step and the learning rate."""


def create_run(options, directory):
    model, step_count, sequence_count, learning_rate = EXPERIMENTS[options.model]
    step_count = options.steps or step_count
    table = {
        "seed": options.seed,
        "steps": step_count,
        "precision": "full" if options.trainer.startswith("pytorch") else options.trainer,
        "model": model,
        "data": {"files": [f"{options.corpus_directory.resolve()}/train-*.npy"]},
        "batch": {"sequences": sequence_count},
        "optimizer": {"learning_rate": learning_rate, "warmup_steps": step_count // 10},
    }
    (directory / "run.toml").write_text(tomli_w.dumps(table))
    return load_run_config(directory / "run.toml")


def load_sequences(corpus_directory, prefix, context_length):
    paths = sorted(corpus_directory.glob(f"{prefix}-*.npy"))
    tokens = torch.from_numpy(np.concatenate([np.load(path) for path in paths]).astype(np.int64))
    return tokens.unfold(0, context_length + 1, context_length)


def compute_loss(model, sequences):
    logits = model(sequences[:, :-1], use_cache=False).logits.float()
    return torch.nn.functional.cross_entropy(logits.flatten(0, 1), sequences[:, 1:].flatten())


def load_model(run, state, directory):
    export_model(run, state.layout, state.weights, directory)
    return AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


def load_checkpoint(options):
    """Return the completed steps and the values that `iterate_steps` saved, if there are any."""
    if options.checkpoint and options.checkpoint.exists():
        return torch.load(options.checkpoint, weights_only=False)
    return 0, None


def iterate_steps(run, options, first_index, get_values):
    """Yield the remaining steps' indices. After `--max-seconds`, save a checkpoint and exit."""
    deadline = time.monotonic() + options.max_seconds
    for index in range(first_index, run.steps):
        if options.checkpoint and time.monotonic() > deadline:
            torch.save((index, get_values()), options.checkpoint, pickle_protocol=5)
            sys.exit(f"stopped after step {index} of {run.steps}; run again to resume")
        yield index


def train_pytorch(run, options, directory):
    settings = run.optimizer
    model = load_model(run, create_initial_state(run, get_layout(run)), directory)
    torch.manual_seed(run.seed)
    if not run.model.init_from:
        model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(directory))
    model.eval()  # Disables dropout.
    groups = [
        {"params": [parameter], "weight_decay": settings.weight_decay * (parameter.ndim > 1)}
        for parameter in model.parameters()
    ]
    adamw = torch.optim.AdamW(
        groups, settings.learning_rate, settings.betas, settings.eps, fused=True
    )

    def get_rate_factor(index):
        progress = (index - settings.warmup_steps) / (run.steps - settings.warmup_steps)
        if progress < 0:
            return (index + 1) / settings.warmup_steps
        return (1 + math.cos(math.pi * progress)) / 2

    scheduler = torch.optim.lr_scheduler.LambdaLR(adamw, get_rate_factor)
    sequences = load_sequences(options.corpus_directory, "train", run.model.context_length)
    batches = torch.randperm(len(sequences)).split(run.batch.sequences)
    parts = (model, adamw, scheduler)
    first_index, saved = load_checkpoint(options)
    for part, values in zip(parts, saved or (), strict=False):
        part.load_state_dict(values)
    for index in iterate_steps(run, options, first_index, lambda: [p.state_dict() for p in parts]):
        rows = batches[index]
        for part in rows.split(4):
            with torch.autocast("cpu", torch.bfloat16, options.trainer == "pytorch-bf16"):
                loss = compute_loss(model, sequences[part])
            (loss * len(part) / len(rows)).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), settings.clip_norm)
        adamw.step()
        adamw.zero_grad()
        scheduler.step()
    return model


def train_reference(run, options, directory):
    corpus = open_corpus(run, directory / "manifest.bin")
    with ShardProcesses(run, options.threads) as processes:
        first_index, saved = load_checkpoint(options)
        state, head = saved or (
            create_initial_state(run, processes.layout),
            ChainHead.from_fingerprint(b""),
        )
        trainer = LocalTrainer(state, head, corpus, processes)
        for _ in iterate_steps(run, options, first_index, lambda: (state, trainer.head)):
            trainer.train_step(b"")
    return load_model(run, state, directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("trainer", choices=["pytorch", "pytorch-bf16", *get_args(Precision)])
    parser.add_argument("--model", choices=EXPERIMENTS, default="tiny")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--checkpoint", type=Path, help="a file to resume from and to save to")
    parser.add_argument("--max-seconds", type=float, default=math.inf, help="for this process")
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    train_model = train_pytorch if options.trainer.startswith("pytorch") else train_reference
    with tempfile.TemporaryDirectory() as directory:
        run = create_run(options, Path(directory))
        model = train_model(run, options, Path(directory))
    held_out = load_sequences(options.corpus_directory, "held-out", run.model.context_length)
    rows = np.linspace(0, len(held_out) - 1, HELD_OUT_SEQUENCES).astype(int)
    with torch.no_grad():
        loss = np.mean([float(compute_loss(model, held_out[row, None])) for row in rows])
    print(json.dumps(vars(options) | {"held_out_loss": round(loss, 4)}, default=str))


if __name__ == "__main__":
    main()
