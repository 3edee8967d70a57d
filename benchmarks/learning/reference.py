"""Trains a Llama of 2.2M parameters with the reference trainer, on one core.

Usage: python -m benchmarks.learning.reference DIRECTORY TRIAL
"""

import json
import sys
import tempfile
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any

import tomli_w

from benchmarks.learning.trials import Trial, parse_trial
from burstmesh.config.loader import load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.data.corpus import open_corpus
from burstmesh.kernels.selected import kernels
from burstmesh.reference.shard_processes import ShardProcesses
from burstmesh.reference.trainer import LocalTrainer
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.record import ChainHead
from burstmesh.training.versions import WeightVersion

VOCAB_SIZE = 2048
PYTORCH_KEYS = (
    *("adamw_rate_factor", "muon_fit", "delay_steps", "score_bits"),
    *("head_threshold", "branch_step"),
)
SHAPES = {
    "2m": {"layers": 4, "width": 192, "heads": 3, "ffn_width": 512, "context_length": 256},
    "1m": {"layers": 4, "width": 128, "heads": 2, "ffn_width": 384, "context_length": 256},
    "240k": {"layers": 2, "width": 64, "heads": 2, "ffn_width": 192, "context_length": 128},
}


def create_run(trial: Trial, corpus_directory: Path, directory: Path) -> RunConfig:
    table: dict[str, Any] = {
        "seed": trial.seed,
        "steps": trial.steps,
        "numerics_version": 7 if trial.backward_bits == 7 else 6,
        "precision": trial.precision,
        "model": {
            "family": "llama",
            "vocab_size": VOCAB_SIZE,
            "tie_embeddings": True,
            **SHAPES[trial.model],
        },
        "data": {"files": [f"{corpus_directory}/train-*.npy"]},
        "batch": {"sequences": trial.sequences},
        "optimizer": {
            "name": trial.optimizer,
            "learning_rate": trial.rate,
            "betas": [trial.beta1, 0.95],
            "momentum": trial.momentum,
            "muon_precision": trial.muon_precision,
            "clip_norm": trial.clip_norm,
            "gradient_delay": int(trial.delay == "always"),
            "gradient_resolution": trial.resolution,
            "warmup_steps": trial.warmup_steps,
            "schedule": "wsd",
            "decay_steps": trial.decay_steps,
        },
        "evaluation": {
            "files": [f"{corpus_directory}/held-out-*.npy"],
            "interval_steps": 200,
            "sequences": 1024,
        },
    }
    if trial.delay == "pipelined":
        change = {"from_step": trial.warmup_steps + 1, "optimizer": {"gradient_delay": 1}}
        table["amendments"] = [change]
    (directory / "run.toml").write_text(tomli_w.dumps(table))
    return load_run_config(directory / "run.toml")


def run_trial(directory: Path, trial: Trial) -> None:
    """Append the result to results.jsonl in `directory`, which holds the corpus."""
    for key in PYTORCH_KEYS:
        if getattr(trial, key) != getattr(Trial, key):
            raise SystemExit(f"only benchmarks.learning.pytorch can change {key}")
    if (trial.forward_bits, trial.backward_bits) not in ((7, 7), (8, 8)):
        raise SystemExit("forward_bits and backward_bits must both be 7 or both be 8")
    if trial.prediction != 1:  # No setting selects this, and the process ends afterward.
        predict_buffer = WeightVersion.predict_buffer

        def scale_prediction(version, chunk, previous, weights, exponents):
            kernels.finish_batch()  # Computes `weights`.
            previous = weights - trial.prediction * (weights - previous)
            kernels.start_batch()
            return predict_buffer(version, chunk, previous, weights, exponents)

        WeightVersion.predict_buffer = scale_prediction
    start_time, records, byte_count = time.monotonic(), [], 0
    with tempfile.TemporaryDirectory() as name:
        run = create_run(trial, directory.resolve() / "corpus", Path(name))
        corpus = open_corpus(run, Path(name) / "manifest.bin")
        with ShardProcesses(run, 1) as processes:
            state = create_initial_state(run, processes.layout)
            state.set_amendments(run.amendments)
            trainer = LocalTrainer(state, ChainHead.from_fingerprint(b""), corpus, processes)
            for _ in range(run.steps):
                record, transition = trainer.train_step(b"")
                records.append(record)
                byte_count += sum(map(len, transition.gradient))
    result = {
        "trial": asdict(trial),
        "held_out_loss": records[-1].held_out_loss,
        "held_out_losses": {r.step: round(r.held_out_loss, 4) for r in records if r.held_out_loss},
        "clipped_steps": sum(r.gradient_norm > run.optimizer.clip_norm for r in records),
        "bits_per_value": round(8 * byte_count / run.steps / state.layout.size, 2),
        "wall_s": round(time.monotonic() - start_time),
    }
    with (directory / "results.jsonl").open("a") as stream:
        stream.write(json.dumps(result) + "\n")


if __name__ == "__main__":
    run_trial(Path(sys.argv[1]), parse_trial(sys.argv[2]))
