"""Trials with a Llama of 21M parameters in PyTorch, for a GPU. It needs no burstmesh.

Gaussian noise stands for the rounding of the gradient. With `precision=int8`, products have the
weights of the int8 engine, but bf16 activations. The sources and headers of the installed Python
packages enlarge the corpus. Each trial that results.jsonl in the current directory lacks adds a
line to it, for `benchmarks.learning.compare`.

Usage: python -m benchmarks.learning.pytorch [--timeout-s SECONDS] CORPUS_DIRECTORY TRIAL...
"""

import argparse
import hashlib
import json
import math
import re
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import torch
from tokenizers import Tokenizer
from torch import Tensor
from torch.nn import functional

from benchmarks.learning.emulation import (
    BLOCK_SIZE,
    add_rounding_error,
    compute_direction,
    round_weights,
)
from benchmarks.learning.trials import Trial, parse_trial

LAYERS, WIDTH, KV_WIDTH, FFN_WIDTH, HEAD_SIZE = 6, 512, 128, 1408, 64
VOCAB_SIZE, CONTEXT_LENGTH = 8192, 512
SHAPES = {
    "norms": (2 * LAYERS + 1, WIDTH),
    "embedding": (VOCAB_SIZE, WIDTH),
    "query_and_output": (2 * LAYERS, WIDTH, WIDTH),
    "key_and_value": (2 * LAYERS, KV_WIDTH, WIDTH),
    "gate_and_up": (2 * LAYERS, FFN_WIDTH, WIDTH),
    "down": (LAYERS, WIDTH, FFN_WIDTH),
}
ROUNDING_NOISE = 0.58
"""Over the resolution, and relative to Adam's denominator (journal/gradient-quantum.md)."""
SOURCE_SUFFIXES, MAX_SOURCE_TOKENS = (".py", ".pyi", ".pyx", ".h", ".hpp", ".cuh"), 180_000_000
EVALUATION_INTERVAL_STEPS, HELD_OUT_BATCH_COUNT = 100, 8
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"

Operand = tuple[Tensor, Tensor, Tensor]
"""The weights that receive a gradient, and those of the forward and of the backward product."""
Limits = tuple[Tensor | None, ...]
"""The largest integer of activations in forward products, backward products and scores."""


def tokenize_sources(directory: Path) -> None:
    """Add the distinct source files to the corpus. One in a hundred is held out."""
    if (directory / "held-out-sources.npy").exists():
        return
    tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
    paths = [p for p in Path(torch.__file__).parents[1].rglob("*") if p.suffix in SOURCE_SUFFIXES]
    paths = np.random.default_rng(0).permutation(sorted(filter(Path.is_file, paths)))
    hashes, parts = set(), []
    for start in range(0, len(paths), 2000):
        texts = (path.read_text(errors="ignore")[:100_000] for path in paths[start:][:2000])
        texts = [text for text in dict.fromkeys(texts) if hash(text) not in hashes]
        hashes.update(map(hash, texts))
        encodings = tokenizer.encode_batch_fast([re.sub("  +", " ", text) for text in texts])
        parts += [np.array(encoding.ids, np.uint16) for encoding in encodings]
        if sum(map(len, parts)) > MAX_SOURCE_TOKENS:
            break
    held_out = np.concatenate(parts[::100])
    del parts[::100]
    np.save(directory / "train-sources.npy", np.concatenate(parts))
    np.save(directory / "held-out-sources.npy", held_out)


def read_sequences(directory: Path, prefix: str) -> Tensor:
    tokens = np.concatenate([np.load(path) for path in sorted(directory.glob(f"{prefix}-*.npy"))])
    tokens = torch.from_numpy(tokens.astype(np.int16)).to(DEVICE)
    sequences = tokens.unfold(0, CONTEXT_LENGTH + 1, CONTEXT_LENGTH)
    return sequences[np.random.default_rng(0).permutation(len(sequences))]


class Linear(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, inputs, limit, _: Tensor, forward: Tensor, backward: Tensor):
        context.save_for_backward(inputs, limit, backward)
        return inputs @ forward.T

    @staticmethod
    def backward(context: Any, gradient: Tensor):
        inputs, limit, backward = context.saved_tensors
        gradient = add_rounding_error(gradient, limit)
        weight_gradient = gradient.flatten(0, 1).T @ inputs.flatten(0, 1)
        return gradient @ backward, None, weight_gradient, None, None


class SampleGradient(torch.autograd.Function):
    """Of the values below `threshold`, a slice of 512 keeps every eighth token's, times 8."""

    @staticmethod
    def forward(context: Any, logits: Tensor, threshold: Tensor, phases: Tensor):
        context.save_for_backward(threshold, phases)
        return logits.view_as(logits)

    @staticmethod
    def backward(context: Any, gradient: Tensor):
        threshold, phases = context.saved_tensors
        tokens, rows = (torch.arange(size, device=DEVICE) for size in gradient.shape[1:])
        is_sampled = (phases[:, None, None] + tokens[:, None] + rows // 512) % 8 == 0
        return gradient.where(gradient.abs() >= threshold, 8 * gradient * is_sampled), None, None


def normalize(hidden: Tensor, weight: Tensor) -> Tensor:
    return functional.rms_norm(hidden, (WIDTH,), weight, 1e-5).bfloat16()


@torch.compile(dynamic=False)
def run_block(
    hidden: Tensor, rotations: Tensor, norms: Tensor, operands: list[Operand], limits: Limits
) -> Tensor:
    def multiply(inputs: Tensor, *operand: Tensor) -> Tensor:
        return Linear.apply(add_rounding_error(inputs, limits[0]), limits[1], *operand)

    def rotate(heads: Tensor) -> Tensor:
        (first, second), (cosines, sines) = heads.chunk(2, -1), rotations
        halves = first * cosines - second * sines, second * cosines + first * sines
        return add_rounding_error(torch.cat(halves, -1), limits[2]).bfloat16()

    query_output, key_value, gate_up, down = operands
    qkv = (torch.cat([q[0], *kv]) for q, kv in zip(query_output, key_value, strict=True))
    qkv = multiply(normalize(hidden, norms[0]), *qkv).unflatten(-1, (-1, HEAD_SIZE))
    query, key, value = qkv.split([width // HEAD_SIZE for width in (WIDTH, KV_WIDTH, KV_WIDTH)], 2)
    heads = (part.transpose(1, 2) for part in (rotate(query), rotate(key), value))
    attended = functional.scaled_dot_product_attention(*heads, is_causal=True, enable_gqa=True)
    attended = attended.transpose(1, 2).flatten(2)
    hidden = hidden + multiply(attended, *(weights[1] for weights in query_output))
    inputs = normalize(hidden, norms[1])
    gate, up = multiply(inputs, *(weights.flatten(0, 1) for weights in gate_up)).chunk(2, -1)
    return hidden + multiply(functional.silu(gate) * up, *(weights[0] for weights in down))


@torch.compile(dynamic=False)
def run_head(
    hidden: Tensor, norm: Tensor, head: Operand, targets: Tensor, threshold: Tensor, phases: Tensor
) -> Tensor:
    logits = Linear.apply(normalize(hidden, norm), None, *head)
    logits = SampleGradient.apply(logits, threshold, phases)
    return functional.cross_entropy(logits.flatten(0, 1).float(), targets)


def create_operand(trial: Trial, weights: Tensor) -> Operand:
    forward = backward = weights.detach().bfloat16()
    if trial.precision == "int8":
        backward = round_weights(forward.mT, 2 ** (trial.backward_bits - 1) - 1).mT.contiguous()
        forward = round_weights(forward, 2 ** (trial.forward_bits - 1) - 1)
    return weights.bfloat16(), forward, backward.clone()


def compute_loss(trial: Trial, weights: list[Tensor], sequences: Tensor) -> Tensor:
    (norms, embedding, *_), sequences = weights, sequences.long()
    head, *operands = (create_operand(trial, weight) for weight in weights[1:])
    positions = torch.arange(CONTEXT_LENGTH, device=DEVICE)
    angles = positions[:, None, None] * 1e4 ** (positions[:HEAD_SIZE:2] / -HEAD_SIZE)
    rotations = torch.stack([angles.cos(), angles.sin()])
    hidden = functional.embedding(sequences[:, :-1], embedding)
    groups = (zip(*(part.chunk(LAYERS) for part in operand), strict=True) for operand in operands)
    limits = tuple(
        torch.full((), 2.0 ** (bits - 1) - 1, device=DEVICE) if trial.backward_bits < 8 else None
        for bits in (trial.forward_bits, trial.backward_bits, trial.score_bits)
    )
    for block_norms, *block in zip(norms[:-1].chunk(LAYERS), *groups, strict=True):
        hidden = run_block(hidden, rotations, block_norms, block, limits)
    targets = sequences[:, 1:].flatten()
    threshold = torch.full((), trial.head_threshold / len(targets), device=DEVICE)
    phases = torch.randint(8, sequences.shape[:1], device=DEVICE)
    return run_head(hidden, norms[-1], head, targets, threshold, phases)


def add_rounding_noise(trial: Trial, gradient: Tensor, second_moment: Tensor) -> None:
    blocks, squares = gradient.view(-1, BLOCK_SIZE), second_moment.view(-1, BLOCK_SIZE)
    is_muon = trial.optimizer == "muon" and gradient.ndim == 3
    means = squares.mean(1, keepdim=True) if is_muon else squares.log().mean(1, keepdim=True).exp()
    blocks.addcmul_(torch.randn_like(blocks), means.sqrt(), value=ROUNDING_NOISE / trial.resolution)


def train_model(
    trial: Trial, train: Tensor, held_out: Tensor, corpus_directory: Path
) -> dict[str, Any]:
    def evaluate_weights(batch_count: int) -> Tensor:
        version = [weight.detach().requires_grad_() for weight in weights]  # For the compiled code.
        batches = held_out.split(trial.sequences)[:batch_count]
        return torch.stack([compute_loss(trunk, version, part).detach() for part in batches]).mean()

    trunk = trial.get_trunk()
    digest = hashlib.sha256(repr((trunk, trial.branch_step)).encode()).hexdigest()
    checkpoint = corpus_directory / f"{digest}.pt"
    torch.manual_seed(trial.seed)
    weights = [0.02 * torch.randn(shape, device=DEVICE) for shape in SHAPES.values()]
    weights[0].fill_(1)
    epoch_count = math.ceil(trial.steps * trial.sequences / len(train))
    order = torch.cat([torch.randperm(len(train), device=DEVICE) for _ in range(epoch_count)])
    firsts, seconds = ([torch.zeros_like(weight) for weight in weights] for _ in range(2))
    versions, curve, scales = [weights], {}, [torch.ones((), device=DEVICE)]
    if trial.branch_step and checkpoint.exists():
        weights, firsts, seconds, versions, curve, scales = torch.load(checkpoint)
    for step in range(len(scales), trial.steps + 1):
        settings = trial if step > trial.branch_step else trunk
        rows = order[(step - 1) * trial.sequences :][: trial.sequences]
        torch.manual_seed(trial.seed << 32 | step)
        version = [weight.detach().requires_grad_() for weight in versions[0]]
        gradients = torch.autograd.grad(compute_loss(settings, version, train[rows]), version)
        for gradient, second in zip(gradients, seconds, strict=True):
            add_rounding_noise(settings, gradient, second / scales[-1] ** 2)
        norm = torch.stack([gradient.norm() for gradient in gradients]).norm()
        scales.append((trial.clip_norm / norm).clamp(max=1))
        fractions = step / trial.warmup_steps, (trial.steps + 1 - step) / trial.decay_steps
        updated = []
        for name, weight, gradient, first, second in zip(
            SHAPES, weights, gradients, firsts, seconds, strict=True
        ):
            rate, clipped = trial.rate * min(1, *fractions), gradient * scales[-1]
            if trial.optimizer == "muon" and weight.ndim == 3:
                estimate = clipped
                if trial.muon_precision == "int8":
                    usual = (second.sum((1, 2), True) / (1 - 0.95 ** max(1, step - 1))).sqrt()
                    limit = usual.clamp(max=trial.clip_norm).where(scales[-2] < 1, trial.clip_norm)
                    own_norm = gradient.norm(dim=(1, 2), keepdim=True)
                    estimate = gradient * (limit / own_norm).clamp(max=1)
                blend = estimate.lerp(first, trial.momentum**2)
                direction = compute_direction(blend, trial.muon_precision, trial.muon_fit)
                first.lerp_(clipped, 1 - trial.momentum)
                second.lerp_(clipped.square(), 0.05)
            else:
                first.lerp_(clipped, 1 - trial.beta1)
                denominator = (second.lerp_(clipped.square(), 0.05) / (1 - 0.95**step)).sqrt()
                direction = first / (denominator + 1e-8) / (1 - trial.beta1**step)
                rate *= trial.adamw_rate_factor
            decayed = weight * (1 - rate * 0.1 * (name != "norms"))
            updated.append(decayed.sub_(direction, alpha=rate))
        if trial.delay == "none" or (trial.delay == "pipelined" and step <= trial.warmup_steps):
            versions[0] = updated
        else:
            pairs, delay = zip(weights, updated, strict=True), settings.delay_steps
            predicted = [old.lerp(new, 1 + trial.prediction * delay) for old, new in pairs]
            versions = [*versions[-delay:], predicted]
        weights = updated
        if step % EVALUATION_INTERVAL_STEPS == 0:
            curve[step] = evaluate_weights(1)
        if step == trial.branch_step:
            torch.save((weights, firsts, seconds, versions, curve, scales), checkpoint)
    return {
        "trial": asdict(trial),
        "held_out_loss": round(float(evaluate_weights(HELD_OUT_BATCH_COUNT)), 5),
        "held_out_losses": {step: round(float(loss), 4) for step, loss in curve.items()},
        "clipped_steps": int((torch.stack(scales) < 1).sum()),
        "epochs": round(trial.steps * trial.sequences / len(train), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timeout-s", type=float, default=math.inf, help="skip later trials")
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("trials", type=parse_trial, nargs="+")
    options, path = parser.parse_args(), Path("results.jsonl")
    deadline, step_s = time.monotonic() + options.timeout_s, 0.0
    torch.set_float32_matmul_precision("high")
    with ProcessPoolExecutor(1, get_context("spawn")) as executor:  # Compiles meanwhile.
        future = executor.submit(tokenize_sources, options.corpus_directory)
        zeros = torch.zeros(4096, CONTEXT_LENGTH + 1, dtype=torch.int16, device=DEVICE)
        train_model(replace(options.trials[0], steps=20, branch_step=0), zeros, zeros, Path())
        future.result()
    train, held_out = (read_sequences(options.corpus_directory, n) for n in ("train", "held-out"))
    held_out = held_out[: len(held_out) - len(held_out) % options.trials[0].sequences]
    lines = path.read_text().splitlines() if path.exists() else ()
    finished = {Trial(**json.loads(line)["trial"]) for line in lines}
    for trial in options.trials:
        if trial in finished or (start_time := time.monotonic()) + step_s * trial.steps > deadline:
            continue
        result = train_model(trial, train, held_out, options.corpus_directory)
        step_s = (time.monotonic() - start_time) / trial.steps
        with path.open("a") as stream:
            print(json.dumps(result | {"wall_s": round(step_s * trial.steps)}), file=stream)
        print(
            trial.format_name(),
            result["held_out_loss"],
            result["held_out_losses"].get(100),
            round(step_s, 4),
            flush=True,
        )


if __name__ == "__main__":
    main()
