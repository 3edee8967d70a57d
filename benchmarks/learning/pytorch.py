"""The same trials with a Llama of 31M parameters in PyTorch, for a GPU. It needs no burstmesh.

Gaussian noise stands for the rounding, and products are always bf16. The installed Python sources
enlarge the training data, while the held-out data is that of the corpus.

Usage: python -m benchmarks.learning.pytorch CORPUS_DIRECTORY TRIAL...
"""

import json
import math
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

import numpy as np
import torch
from tokenizers import Tokenizer
from torch import Tensor
from torch.nn import functional

from benchmarks.learning.trials import Trial, parse_trial

LAYERS, WIDTH, FFN_WIDTH, HEAD_SIZE, VOCAB_SIZE, CONTEXT_LENGTH = 8, 512, 1536, 64, 8192, 512
SHAPES = {
    "embedding": (VOCAB_SIZE, WIDTH),
    "norms": (2 * LAYERS + 1, WIDTH),
    "attention": (4 * LAYERS, WIDTH, WIDTH),
    "ffn": (3 * LAYERS, WIDTH, FFN_WIDTH),
}
ROUNDING_NOISE = 0.58
"""Over the resolution, and relative to Adam's denominator (journal/gradient-quantum.md)."""
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def read_tokens(directory: Path) -> tuple[Tensor, Tensor]:
    """Return the training and the held-out sequences."""
    train, held_out = (
        [np.load(path) for path in sorted(directory.glob(f"{prefix}-*.npy"))]
        for prefix in ("train", "held-out")
    )
    if not (cache_path := directory / "sources.npy").exists():
        tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
        paths, parts = sorted(Path(torch.__file__).parents[1].rglob("*.py")), []
        for start in range(0, len(paths), 1000):
            texts = (path.read_text(errors="ignore")[:50_000] for path in paths[start:][:1000])
            encodings = tokenizer.encode_batch_fast([re.sub("  +", " ", text) for text in texts])
            parts += [np.array(encoding.ids, np.uint16) for encoding in encodings]
        np.save(cache_path, np.concatenate(parts))

    def split_sequences(arrays: list[np.ndarray]) -> Tensor:
        tokens = torch.from_numpy(np.concatenate(arrays).astype(np.int64)).to(DEVICE)
        return tokens.unfold(0, CONTEXT_LENGTH + 1, CONTEXT_LENGTH)

    return split_sequences([*train, np.load(cache_path)]), split_sequences(held_out)


def normalize(hidden: Tensor, weight: Tensor) -> Tensor:
    return functional.rms_norm(hidden, (WIDTH,), weight, 1e-5).bfloat16()


@torch.compile(dynamic=False)
def run_block(
    hidden: Tensor, rotations: Tensor, norms: Tensor, attention: Tensor, ffn: Tensor
) -> Tensor:
    def rotate(heads: Tensor) -> Tensor:
        (first, second), (cosines, sines) = heads.chunk(2, -1), rotations
        halves = first * cosines - second * sines, second * cosines + first * sines
        return torch.cat(halves, -1).bfloat16()

    qkv = normalize(hidden, norms[0]) @ attention[:3].flatten(0, 1).T
    query, key, value = qkv.unflatten(-1, (3, -1, HEAD_SIZE)).unbind(2)
    query, key, value = (heads.transpose(1, 2) for heads in (rotate(query), rotate(key), value))
    attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
    hidden = hidden + attended.transpose(1, 2).flatten(2) @ attention[3]
    inputs = normalize(hidden, norms[1])
    return hidden + (functional.silu(inputs @ ffn[0]) * (inputs @ ffn[1])) @ ffn[2].T


@torch.compile(dynamic=False)
def run_head(hidden: Tensor, norm: Tensor, embedding: Tensor, targets: Tensor) -> Tensor:
    logits = normalize(hidden, norm) @ embedding.bfloat16().T
    return functional.cross_entropy(logits.flatten(0, 1).float(), targets)


def compute_loss(weights: list[Tensor], sequences: Tensor) -> Tensor:
    embedding, norms, attention, ffn = weights
    positions = torch.arange(CONTEXT_LENGTH, device=DEVICE)
    angles = positions[:, None, None] * 1e4 ** (positions[:HEAD_SIZE:2] / -HEAD_SIZE)
    rotations = torch.stack([angles.cos(), angles.sin()])
    hidden = functional.embedding(sequences[:, :-1], embedding)
    groups = norms[:-1], attention.bfloat16(), ffn.bfloat16()
    for block in zip(*(group.chunk(LAYERS) for group in groups), strict=True):
        hidden = run_block(hidden, rotations, *block)
    return run_head(hidden, norms[-1], embedding, sequences[:, 1:].flatten())


def orthogonalize(matrices: Tensor) -> Tensor:
    x = (matrices / matrices.norm(dim=(1, 2), keepdim=True).clamp(min=1e-7)).bfloat16()
    for _ in range(5):
        gram = x @ x.mT
        x = x.baddbmm(gram.baddbmm(gram, gram, beta=-4.7750, alpha=2.0315), x, beta=3.4445)
    return x.float() * (0.2 * math.sqrt(x.shape[2]))


def train_model(trial: Trial, train: Tensor) -> tuple[list[Tensor], int]:
    """Return the final weights, and the number of clipped steps."""
    torch.manual_seed(trial.seed)
    weights = [0.02 * torch.randn(shape, device=DEVICE) for shape in SHAPES.values()]
    weights[1].fill_(1)
    epoch_count = math.ceil(trial.steps * trial.sequences / len(train))
    order = torch.cat([torch.randperm(len(train), device=DEVICE) for _ in range(epoch_count)])
    firsts, seconds = ([torch.zeros_like(weight) for weight in weights] for _ in range(2))
    queue, clipped_count = [weights], torch.zeros((), device=DEVICE)
    for step, rows in enumerate(order.split(trial.sequences)[: trial.steps], 1):
        version = [weight.detach().requires_grad_() for weight in queue[0]]
        gradients = torch.autograd.grad(compute_loss(version, train[rows]), version)
        noise = ROUNDING_NOISE / trial.resolution
        for gradient, second in zip(gradients, seconds, strict=True):
            deviations = second.view(-1, 64).mean(1, keepdim=True).sqrt()
            blocks = gradient.view(-1, 64)
            blocks.addcmul_(torch.randn_like(blocks), deviations, value=noise)
        norm = torch.stack([gradient.norm() for gradient in gradients]).norm()
        clipped_count += norm > trial.clip_norm
        fractions = step / trial.warmup_steps, (trial.steps + 1 - step) / trial.decay_steps
        rate, updated = trial.rate * min(1, *fractions), []
        for name, weight, gradient, first, second in zip(
            SHAPES, weights, gradients, firsts, seconds, strict=True
        ):
            gradient.div_((norm / trial.clip_norm).clamp(min=1))
            second.lerp_(gradient.square(), 0.05)
            if trial.optimizer == "muon" and weight.ndim == 3:
                first.lerp_(gradient, 1 - trial.momentum)
                direction = orthogonalize(gradient.lerp(first, trial.momentum))
            else:
                first.lerp_(gradient, 1 - trial.beta1)
                denominator = (second / (1 - 0.95**step)).sqrt() + 1e-8
                direction = first / denominator / (1 - trial.beta1**step)
            updated.append(
                (weight * (1 - rate * 0.1 * (name != "norms"))).sub_(direction, alpha=rate)
            )
        if trial.delay == "none" or (trial.delay == "pipelined" and step <= trial.warmup_steps):
            queue = [updated]
        else:
            pairs = zip(weights, updated, strict=True)
            queue = [queue[-1], [old.lerp(new, 1 + trial.prediction) for old, new in pairs]]
        weights = updated
    return weights, int(clipped_count)


def main() -> None:
    trials = list(map(parse_trial, sys.argv[2:]))
    with ThreadPoolExecutor() as executor:  # Compiles while the sources are tokenized.
        future = executor.submit(read_tokens, Path(sys.argv[1]))
        zeros = torch.zeros(4096, CONTEXT_LENGTH + 1, dtype=torch.long, device=DEVICE)
        train_model(Trial(steps=20, sequences=trials[0].sequences), zeros)
        train, held_out = future.result()
    for trial in trials:
        start_time = time.monotonic()
        weights, clipped_count = train_model(trial, train)
        weights = [weight.requires_grad_() for weight in weights]  # Reuses the compiled code.
        losses = [
            compute_loss(weights, part).item() for part in held_out[:512].split(trial.sequences)
        ]
        result = {
            "trial": asdict(trial),
            "held_out_loss": round(sum(losses) / len(losses), 4),
            "clipped_steps": clipped_count,
            "epochs": round(trial.steps * trial.sequences / len(train), 2),
            "wall_s": round(time.monotonic() - start_time),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
